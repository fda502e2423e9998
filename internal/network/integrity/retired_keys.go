package integrity

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// hasCurrentQuorum reports whether a verified statement has a quorum without the keys that this node knows to be
// retired. The statement's own key changes do not show that, because its author can omit any change of a party's nodes.
func (detector *ForkDetector) hasCurrentQuorum(statement *proof.StatementProof) bool {
	signing, err := detector.trust.ResolveKeys(statement.KeyChanges)
	if err != nil {
		return false
	}
	signerCount := 0
	for _, signature := range statement.Signatures {
		if signer, found := signing.FindNode(signature.Node); found && !detector.isKeyRetired(signer, signing, statement.KeyChanges) {
			signerCount++
		}
	}
	return signerCount >= signing.Quorum()
}

// isSignedUnderMembershipFile reports whether the changes before a verified statement, which may be nil, are a prefix of
// the node's membership file. A file that ends there would make its keys current, so later rotations need not void it.
func (detector *ForkDetector) isSignedUnderMembershipFile(statement *DatedStatement) bool {
	changes := detector.runtime.InitialChanges
	if statement == nil || len(statement.KeyChanges) > len(changes) {
		return false
	}
	return slices.EqualFunc(statement.KeyChanges, changes[:len(statement.KeyChanges)], func(actual proof.ConfigChange, expected *proof.ConfigChange) bool {
		return actual.ProposalHash() == expected.ProposalHash()
	})
}

// isKeyRetired reports whether this node has retired the key of signer, or the administration key that approved it.
// changes lead to signing, which has signer.
func (detector *ForkDetector) isKeyRetired(signer proof.Node, signing *proof.Membership, changes proof.KeyChanges) bool {
	current, history := detector.runtime.Endpoint.Membership(), detector.store.Membership()
	hasSigner := func(membership *proof.Membership) bool {
		node, found := membership.FindNodeByKey(signer.PublicKey)
		return found && node.Party == signer.Party
	}
	if hasSigner(current) {
		return false
	}
	if hasSigner(history.At(1)) || slices.ContainsFunc(history.Changes(), func(applied proof.AppliedChange) bool { return hasSigner(applied.Membership) }) {
		return true
	}
	for _, change := range slices.Backward(changes) {
		if own := change.Action.SetPartyNodes; own != nil && own.Party == signer.Party {
			return current.VerifyApprovals(&change) != nil && signing.VerifyApprovals(&change) != nil
		}
	}
	return false
}
