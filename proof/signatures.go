package proof

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// beginMessage starts a signed message in the membership's epoch.
func (membership *Membership) checkEpoch(epoch Epoch) error {
	if epoch != membership.Epoch {
		return NewInvalidError("expected epoch=%d, actual %d", membership.Epoch, epoch)
	}
	return nil
}

// verifyNodeSignature checks that a current node with role signed message, and returns that node.
func (membership *Membership) verifyNodeSignature(role Role, message []byte, signature NodeSignature) (Node, error) {
	node, err := membership.findSigner(role, signature.Node)
	if err != nil {
		return Node{}, err
	}
	return node, membership.verifyMessage(node.Name, node.PublicKey, message, signature.Signature)
}

func (membership *Membership) findSigner(role Role, id NodeID) (Node, error) {
	node, found := membership.FindNode(id)
	if !found || node.Role != role {
		return Node{}, NewInvalidError("signer node=%d is not a current %s node", id, role)
	}
	return node, nil
}

// verifyNodeSignatures is verifyNodeSignature for a list in strictly ascending order of node ID.
func (membership *Membership) verifyNodeSignatures(role Role, message []byte, signatures []NodeSignature) ([]Node, error) {
	const typicalCount = 3 // A longer list is not yet known to be valid.
	signers, checks := make([]Node, 0, typicalCount), make([]SignatureCheck, 0, typicalCount)
	for index, signature := range signatures {
		if index > 0 && signature.Node <= signatures[index-1].Node {
			return nil, NewInvalidError("signer node=%d is repeated or out of order", signature.Node)
		}
		signer, err := membership.findSigner(role, signature.Node)
		if err != nil {
			return nil, err
		}
		signers, checks = append(signers, signer), append(checks, SignatureCheck{Key: signer.PublicKey, Message: message, Signature: signature.Signature})
	}
	membership.verifyChecks(checks)
	for index := range checks {
		if !checks[index].IsValid {
			return nil, newSignatureError(signers[index].Name, checks[index].Key)
		}
	}
	return signers, nil
}

func sortSignatures(signatures []NodeSignature) []NodeSignature {
	return slices.SortedFunc(slices.Values(signatures), func(left, right NodeSignature) int {
		return cmp.Compare(left.Node, right.Node)
	})
}

func readNodeSignatures(reader *canon.Reader) []NodeSignature {
	return readList(reader, len(Signature{}), ReadNodeSignature)
}

// ListSigningParties returns the name of each signer's party, for verified signatures.
func (membership *Membership) ListSigningParties(signatures []NodeSignature) []string {
	names := make([]string, len(signatures))
	for index, signature := range signatures {
		node, _ := membership.FindNode(signature.Node)
		party, _ := membership.FindParty(node.Party)
		names[index] = party.Name
	}
	return names
}
