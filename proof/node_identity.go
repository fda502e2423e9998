package proof

import (
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// partyNodeIDCount is the size of each party's own range of node IDs. The ranges lie above MaxNodeID.
const partyNodeIDCount = 1 << 12

func getFirstPartyNodeID(party PartyID) uint64 { return MaxNodeID + partyNodeIDCount*uint64(party) }

func (node *Node) hasOwnPartysID() bool {
	return node.Party != 0 && uint64(node.ID)/partyNodeIDCount == getFirstPartyNodeID(node.Party)/partyNodeIDCount
}

// FindUnusedPartyNodeID returns the lowest ID with which party can add a node, or 0 if it has none left.
func (membership *Membership) FindUnusedPartyNodeID(party PartyID) NodeID {
	if !membership.Rules().HasPartyNodeIdentities() {
		return membership.ListUnusedNodeIDs(1)[0]
	}
	for id := getFirstPartyNodeID(party); id < getFirstPartyNodeID(party)+partyNodeIDCount && id <= math.MaxUint32; id++ {
		if !membership.isNodeIDUsed(NodeID(id)) {
			return NodeID(id)
		}
	}
	return 0
}

func buildPossessionMessage(partyName string) []byte {
	return canon.AppendString(canon.AppendString(nil, contextNodeKey), partyName)
}

// ProvePossession returns the signature with which the party named partyName can give nodeKey to one of its nodes.
func ProvePossession(nodeKey ed25519.PrivateKey, partyName string) Signature {
	return signMessage(nodeKey, buildPossessionMessage(partyName))
}

// ListUnprovenNodes returns, in order, the nodes of change that need an element of PossessionProofs.
func (membership *Membership) ListUnprovenNodes(change *PartyNodes) []Node {
	party, _ := membership.FindParty(change.Party)
	return slices.DeleteFunc(slices.Clone(change.Nodes), func(node Node) bool {
		return !membership.Rules().HasPartyNodeIdentities() || slices.ContainsFunc(party.Nodes, func(old Node) bool { return old.PublicKey == node.PublicKey })
	})
}

// checkNodeIdentities checks the IDs and keys that action adds to this membership, which results in next. It needs every
// earlier change, so a document's key changes skip it.
func (membership *Membership) checkNodeIdentities(action *ConfigAction, next *Membership) error {
	own := action.SetPartyNodes
	needsOwnID := own != nil && membership.Rules().HasPartyNodeIdentities()
	for node := range next.Nodes() {
		if _, wasMember := membership.FindNode(node.ID); wasMember || node.hasOwnPartysID() == needsOwnID {
			continue
		}
		if firstID := getFirstPartyNodeID(node.Party); needsOwnID {
			return NewInvalidError("node %q: id=%d is outside [%d, %d]", node.Name, node.ID, firstID, firstID+partyNodeIDCount-1)
		}
		return NewInvalidError("node %q: id=%d is outside [1, %d]", node.Name, node.ID, MaxNodeID)
	}
	if own == nil {
		return nil
	}
	party, _ := membership.FindParty(own.Party)
	unproven := membership.ListUnprovenNodes(own)
	if len(own.PossessionProofs) != len(unproven) {
		return NewInvalidError("expected %d possession_proofs under format version=%d, actual %d", len(unproven), membership.FormatVersion, len(own.PossessionProofs))
	}
	for index, node := range unproven {
		if membership.verifyMessage(node.Name, node.PublicKey, buildPossessionMessage(party.Name), own.PossessionProofs[index]) != nil {
			return NewInvalidError("node %q: the possession proof is not that of key=%s for party %s", node.Name, node.PublicKey, party.Name)
		}
	}
	return nil
}

func appendSignatures(buffer []byte, signatures []Signature) []byte {
	return appendList(buffer, signatures, func(signature *Signature, buffer []byte) []byte { return append(buffer, signature[:]...) })
}

func readPossessionProofs(reader *canon.Reader) []Signature {
	signatures := readList(reader, len(Signature{}), func(reader *canon.Reader) (signature Signature) {
		reader.ReadInto(signature[:])
		return signature
	})
	if len(signatures) == 0 {
		reader.Failf("action tag=%d has no possession proof, expected tag=%d", tagSetProvenPartyNodes, tagSetPartyNodes)
	}
	return signatures
}
