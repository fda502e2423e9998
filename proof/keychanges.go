package proof

import (
	"fmt"
	"slices"
)

// KeyChanges is a subsequence of a ledger's ConfigChanges that leads from the genesis file to the
// keys of some signers. It holds a prefix of the quorum's chain and any SetPartyNodes changes.
type KeyChanges []ConfigChange

// CheckpointProof is a Checkpoint that the genesis file alone can verify, unless KeyChangesAfter is set.
type CheckpointProof struct {
	Checkpoint
	KeyChangesAfter Hash       `json:"key_changes_after,omitzero"`
	KeyChanges      KeyChanges `json:"key_changes,omitempty"`
}

// StatementProof is a QuorumStatement that the genesis file alone can verify, unless KeyChangesAfter is set.
type StatementProof struct {
	QuorumStatement
	KeyChangesAfter Hash       `json:"key_changes_after,omitzero"`
	KeyChanges      KeyChanges `json:"key_changes,omitempty"`
}

// ProveCheckpoint keeps a majority of the signatures of a verified checkpoint and adds the key
// changes that they need.
func (history *MembershipHistory) ProveCheckpoint(checkpoint Checkpoint) CheckpointProof {
	count := history.countChangesBelow(checkpoint.Height)
	target := history.getMembership(count)
	checkpoint.Signatures = checkpoint.Signatures[:min(len(checkpoint.Signatures), target.Majority())]
	return CheckpointProof{checkpoint, Hash{}, history.selectKeyChanges(count, checkpoint.Signatures, func(membership *Membership) bool {
		return membership.Epoch == target.Epoch
	})}
}

// ProveForeignCheckpoint is ProveCheckpoint for an unverified checkpoint that may belong to another
// branch, whose log keys can be those of any height of this one.
func (history *MembershipHistory) ProveForeignCheckpoint(checkpoint Checkpoint) (CheckpointProof, error) {
	err := checkpoint.Verify(history.At(checkpoint.Height))
	if err == nil {
		return history.ProveCheckpoint(checkpoint), nil
	}
	for count := range len(history.changes) + 1 {
		if count > 0 {
			if action := &history.changes[count-1].Change.Action; action.ReplaceLogNode == nil && action.GetBranchChange() == nil {
				continue
			}
		}
		if target := history.getMembership(count); checkpoint.Verify(target) == nil {
			return CheckpointProof{checkpoint, Hash{}, history.selectKeyChanges(count, nil, func(*Membership) bool { return false })}, nil
		}
	}
	return CheckpointProof{}, err
}

// ProveStatement keeps a quorum of the signatures of a verified statement and adds the key changes
// that they need.
func (history *MembershipHistory) ProveStatement(statement QuorumStatement) StatementProof {
	count := history.countChangesBelow(statement.LastHeight)
	target := history.getMembership(count)
	statement.Signatures = statement.Signatures[:min(len(statement.Signatures), target.Quorum())]
	return StatementProof{statement, Hash{}, history.selectKeyChanges(count, statement.Signatures, func(membership *Membership) bool {
		return membership.Epoch == target.Epoch && membership.Quorum() == target.Quorum()
	})}
}

// ProveMembership is ProveStatement with every change, so that the result also proves the exact
// membership at the statement's height.
func (history *MembershipHistory) ProveMembership(statement QuorumStatement) StatementProof {
	result := history.ProveStatement(statement)
	result.KeyChanges = nil
	for index := range history.countChangesBelow(statement.LastHeight) {
		result.KeyChanges = append(result.KeyChanges, history.getTrimmedChange(index))
	}
	return result
}

// ProveNodeKey returns the key changes that lead to the key that node has at height.
func (history *MembershipHistory) ProveNodeKey(height Height, node NodeID) KeyChanges {
	return history.selectKeyChanges(history.countChangesBelow(height), []NodeSignature{{Node: node}}, func(*Membership) bool { return true })
}

// selectKeyChanges selects, among the first count changes, those after which the signers have their
// final keys and isSufficient holds. Only changes in the quorum's chain may affect isSufficient.
func (history *MembershipHistory) selectKeyChanges(count int, signatures []NodeSignature, isSufficient func(*Membership) bool) (selected KeyChanges) {
	target := history.getMembership(count)
	quorumCount := history.findEarliestCount(count, isSufficient)
	partyCounts := map[PartyID]int{}
	for _, signature := range signatures {
		signer, _ := target.FindNode(signature.Node)
		keyCount := history.findEarliestCount(count, func(membership *Membership) bool {
			node, _ := membership.FindNode(signer.ID)
			return node.PublicKey == signer.PublicKey
		})
		if keyCount > 0 && history.changes[keyCount-1].Change.Action.SetPartyNodes != nil {
			partyCounts[signer.Party] = max(partyCounts[signer.Party], keyCount)
			// That change verifies only in its epoch, with the administration key of its time.
			approving := history.getMembership(keyCount)
			approver, _ := approving.FindParty(signer.Party)
			keyCount = history.findEarliestCount(keyCount, func(membership *Membership) bool {
				party, _ := membership.FindParty(signer.Party)
				return membership.Epoch == approving.Epoch && party.AdminKey == approver.AdminKey
			})
		}
		quorumCount = max(quorumCount, keyCount)
	}
	for index, applied := range history.changes[:count] {
		if own := applied.Change.Action.SetPartyNodes; own == nil && index < quorumCount || own != nil && partyCounts[own.Party] == index+1 {
			selected = append(selected, history.getTrimmedChange(index))
		}
	}
	return selected
}

// findEarliestCount returns the lowest number of changes from which condition holds up to count.
func (history *MembershipHistory) findEarliestCount(count int, condition func(*Membership) bool) int {
	for count > 0 && condition(history.getMembership(count-1)) {
		count--
	}
	return count
}

// getTrimmedChange returns a change without its surplus approvals. It keeps the one that shows that a key was not imposed.
func (history *MembershipHistory) getTrimmedChange(index int) ConfigChange {
	change := *history.changes[index].Change
	lastIndex := history.getMembership(index).CountRequiredApprovals(&change) - 1
	change.Approvals = slices.Concat(change.Approvals[:lastIndex], []Approval{change.Approvals[max(lastIndex, change.findOwnApproval())]})
	return change
}

// Extend returns the membership after those of changes that are newer than it, which its own administration
// keys must have approved. As with Trust.ResolveKeys, use the result only to check signatures.
func (membership *Membership) Extend(changes KeyChanges) (_ *Membership, err error) {
	for index := 0; index < len(changes) && err == nil; index++ {
		if !membership.HasApplied(&changes[index]) {
			membership, err = membership.applyKeyChange(&changes[index])
		}
	}
	return membership, err
}

// VerifyFrom checks that the checkpoint is of the epoch of membership, and that its signers are the log nodes of
// membership or of its extension by KeyChanges. Keys that membership has retired cannot satisfy it.
func (checkpoint *CheckpointProof) VerifyFrom(membership *Membership) error {
	if err := membership.checkEpoch(checkpoint.Epoch); err != nil {
		return err
	}
	if checkpoint.Verify(membership) == nil {
		return nil
	}
	extended, err := membership.Extend(checkpoint.KeyChanges)
	if err != nil {
		return err
	}
	return checkpoint.Verify(extended)
}

// applyKeyChange is Apply for an element of KeyChanges. Names and keys need not be unique in the
// result, because an omitted change may have released them.
func (membership *Membership) applyKeyChange(change *ConfigChange) (*Membership, error) {
	next, err := membership.deriveNext(change, true)
	if err == nil {
		err = membership.verifyAuthorization(change)
	}
	if err != nil {
		return nil, fmt.Errorf("key change sequence=%d: %w", change.Sequence, err)
	}
	return next, nil
}
