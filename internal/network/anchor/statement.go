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
	if machine.isDecided(branchID) || slices.Contains(machine.record.Conflicts, branchID) {
		return false, nil
	}
	if !machine.isApprovedByCurrentQuorum(signing, statement.KeyChanges) {
		return false, fmt.Errorf("no quorum of the current administration keys approved the branch %s", branchID)
	}
	machine.record.Conflicts = append(slices.Clip(machine.record.Conflicts), branchID)
	return true, nil
}

// isApprovedByCurrentQuorum reports whether the branch of signing, to which the verified changes lead, has the node's quorum
// changes or the approvals of its current quorum. Otherwise former members or retired keys could stop every node.
func (machine *Machine) isApprovedByCurrentQuorum(signing *proof.Membership, changes proof.KeyChanges) bool {
	current := machine.chain.Membership
	if signing.HasQuorumHash(current.GetQuorumHash()) {
		return true
	}
	index := slices.IndexFunc(changes, func(change proof.ConfigChange) bool { return change.ProposalHash() == signing.GetBranchID() })
	approving, err := machine.trust.ResolveKeys(changes[:index])
	if err != nil {
		return false
	}
	approvalCount := 0
	for _, party := range current.Parties {
		if slices.ContainsFunc(changes[index].Approvals, func(approval proof.Approval) bool {
			approver, _ := approving.FindParty(approval.Party)
			return approver.AdminKey == party.AdminKey
		}) {
			approvalCount++
		}
	}
	return approvalCount >= current.Quorum()
}

func (machine *Machine) isDecided(branchID proof.Hash) bool {
	return machine.chain.Membership.DescendsFrom(branchID) || machine.anchor != nil && slices.Contains(machine.anchor.Abandoned, branchID)
}

// ListConflicts returns the IDs of the countersigned branches on which the operator has not decided.
func (machine *Machine) ListConflicts() []proof.Hash {
	return slices.DeleteFunc(slices.Clone(machine.record.Conflicts), machine.isDecided)
}
