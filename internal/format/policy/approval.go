package policy

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// Approval describes the votes that the commands of one transaction need. The zero value needs none.
type Approval struct {
	NeedsQuorum bool
	// approvers must each vote. For dropApprovers, the votes of a quorum suffice too.
	approvers, dropApprovers []proof.PartyID
	hasApprovers             bool
}

// NeedsVotes reports whether the commands count as a vote.
func (approval *Approval) NeedsVotes() bool { return approval.NeedsQuorum || approval.hasApprovers }

// AddApprovers adds the ALTER BY ALL OF of one table, and reports whether the vote of voter can count for it. A quorum
// acts for an approver that is no party, and may drop any table.
func (approval *Approval) AddApprovers(membership *proof.Membership, approvers []proof.PartyID, voter proof.PartyID, isDrop bool) (canVote bool) {
	approval.hasApprovers = true
	members := slices.DeleteFunc(slices.Clone(approvers), func(id proof.PartyID) bool {
		_, isMember := membership.FindParty(id)
		return !isMember
	})
	required, hasFormerParty := &approval.approvers, len(members) < len(approvers)
	if isDrop {
		required = &approval.dropApprovers
	}
	*required = slices.Compact(slices.Sorted(slices.Values(slices.Concat(*required, members))))
	approval.NeedsQuorum = approval.NeedsQuorum || hasFormerParty
	return isDrop || hasFormerParty || slices.Contains(members, voter)
}

// CountMissingVotes returns the fewest further votes that complete the approval. voters are distinct parties.
func (approval *Approval) CountMissingVotes(membership *proof.Membership, voters []proof.PartyID) int {
	countAbsent := func(required ...[]proof.PartyID) int {
		parties := slices.Compact(slices.Sorted(slices.Values(slices.Concat(required...))))
		return len(slices.DeleteFunc(parties, func(id proof.PartyID) bool { return slices.Contains(voters, id) }))
	}
	withQuorum := max(membership.Quorum()-len(voters), countAbsent(approval.approvers))
	if approval.NeedsQuorum {
		return withQuorum
	}
	return min(withQuorum, countAbsent(approval.approvers, approval.dropApprovers))
}
