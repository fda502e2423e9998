package anchor

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// ProveStatement returns the proof of a verified statement that other nodes' machines accept. Each change of
// branch keeps all its approvals, because a node of another branch can need more of them.
func ProveStatement(history *proof.MembershipHistory, statement proof.QuorumStatement) *proof.StatementProof {
	proven := history.ProveStatement(statement)
	for _, applied := range history.Changes() {
		index := slices.IndexFunc(proven.KeyChanges, func(change proof.ConfigChange) bool {
			return change.Action.GetBranchChange() != nil && change.Epoch == applied.Change.Epoch
		})
		if index >= 0 && applied.Change.Action.GetBranchChange() != nil {
			proven.KeyChanges[index] = *applied.Change
		}
	}
	return &proven
}

// LacksStatement reports whether the node is on a later branch than the first, and knows no quorum statement of it.
func (machine *Machine) LacksStatement() bool {
	return machine.chain.Membership.Epoch > 1 && machine.record.Statement == nil
}

// AcceptStatement takes an unverified quorum statement of any branch, and reports whether it changed the record.
func (machine *Machine) AcceptStatement(statement *proof.StatementProof) (isNew bool, _ error) {
	signing, err := machine.trust.VerifyStatement(statement)
	if err != nil {
		return false, err
	}
	branchID := signing.GetBranchID()
	if branchID == machine.chain.Membership.GetBranchID() && machine.LacksStatement() {
		machine.record.Statement = statement
		return true, nil
	}
	conflicts := machine.listConflicts()
	if machine.IsDecided(branchID) || slices.ContainsFunc(conflicts, func(known Conflict) bool { return known.BranchID == branchID }) {
		return false, nil
	}
	conflict, err := machine.newConflict(branchID, statement.KeyChanges)
	switch {
	case err != nil:
		return false, err
	case !conflict.HasAuthorityOver(machine.chain.Membership):
		return false, fmt.Errorf("no majority of the current administration keys approved the branch %s", branchID)
	case len(conflicts) == maxConflictCount:
		return false, fmt.Errorf("the node has already stopped for %d branches", maxConflictCount)
	}
	machine.record.Conflicts = append(conflicts, conflict)
	return true, nil
}

// maxConflictCount bounds what retired keys can make a node store while it catches up.
const maxConflictCount = 16

// Conflict is another branch that a quorum of its own members has countersigned.
type Conflict struct {
	BranchID proof.Hash `json:"branch_id"`
	// QuorumHashes is the quorum's chain of that branch, from the network ID on.
	QuorumHashes []proof.Hash `json:"quorum_hashes"`
	// ApproverKeys are the administration keys that approved the change of branch.
	ApproverKeys []proof.PublicKey `json:"approver_keys"`
}

// newConflict takes the verified changes that lead to branchID.
func (machine *Machine) newConflict(branchID proof.Hash, changes proof.KeyChanges) (Conflict, error) {
	conflict := Conflict{BranchID: branchID, QuorumHashes: []proof.Hash{machine.trust.NetworkID()}}
	for index, change := range changes {
		if change.Action.SetPartyNodes != nil {
			continue
		}
		if conflict.QuorumHashes = append(conflict.QuorumHashes, change.ProposalHash()); change.ProposalHash() != branchID {
			continue
		}
		approving, err := machine.trust.ResolveKeys(changes[:index])
		if err != nil {
			return Conflict{}, err
		}
		for _, approval := range change.Approvals {
			approver, _ := approving.FindParty(approval.Party)
			conflict.ApproverKeys = append(conflict.ApproverKeys, approver.AdminKey)
		}
	}
	return conflict, nil
}

// HasAuthorityOver reports whether the branch has the newest quorum change of current, or the approvals of most of its parties. Otherwise former
// members or retired keys could stop every node. A quorum would be too many for a branch that abandons an admission.
// A node that is catching up learns of their retirement later, so it asks again each time.
func (conflict Conflict) HasAuthorityOver(current *proof.Membership) bool {
	approvalCount := 0
	for _, party := range current.Parties {
		if slices.Contains(conflict.ApproverKeys, party.AdminKey) {
			approvalCount++
		}
	}
	return 2*approvalCount > len(current.Parties) || slices.Contains(conflict.QuorumHashes, current.GetQuorumHash())
}

// IsDecided reports whether the node's branch descends from branchID, or its anchor abandons that.
func (machine *Machine) IsDecided(branchID proof.Hash) bool {
	return machine.chain.Membership.DescendsFrom(branchID) || machine.anchor != nil && slices.Contains(machine.anchor.Abandoned, branchID)
}

func (machine *Machine) listConflicts() []Conflict {
	return slices.DeleteFunc(slices.Clone(machine.record.Conflicts), func(conflict Conflict) bool {
		return machine.IsDecided(conflict.BranchID) || !conflict.HasAuthorityOver(machine.chain.Membership)
	})
}

// ListConflicts returns the IDs of the countersigned branches on which the operator has not decided.
func (machine *Machine) ListConflicts() (branchIDs []proof.Hash) {
	for _, conflict := range machine.listConflicts() {
		branchIDs = append(branchIDs, conflict.BranchID)
	}
	return branchIDs
}
