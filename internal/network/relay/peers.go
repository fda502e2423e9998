package relay

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// listPartyNodesByRank returns the replica nodes of party by ID, and then its verifiers.
func listPartyNodesByRank(membership *proof.Membership, party proof.PartyID) []proof.Node {
	member, _ := membership.FindParty(party)
	return slices.SortedFunc(slices.Values(member.Nodes), compareRanks)
}

func compareRanks(left, right proof.Node) int {
	switch left.Role {
	case right.Role:
		return cmp.Compare(left.ID, right.ID)
	case proof.RoleVerifier:
		return 1
	}
	return -1
}

// listLogNodesByPreference spreads the first choices of the parties evenly, and also the second choices of those with the
// same first. So a change of the leader moves only the streams that it must.
func listLogNodesByPreference(membership *proof.Membership, party proof.PartyID) []proof.Node {
	nodes := membership.LogNodes
	partyIndex := max(0, slices.IndexFunc(membership.Parties, func(member proof.Party) bool { return member.ID == party }))
	first := partyIndex % len(nodes)
	others := slices.Concat(nodes[first+1:], nodes[:first])
	second := partyIndex / len(nodes) % max(1, len(others))
	return slices.Concat(nodes[first:first+1], others[second:], others[:second])
}
