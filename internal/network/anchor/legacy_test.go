package anchor_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// emptyLedger has no batch.
type emptyLedger struct{ *testLedger }

func (emptyLedger) Height() proof.Height { return 0 }

func TestLegacyBranchMovesOnlyAnEmptyNodeWithoutAnAnchor(t *testing.T) {
	oldGenesis := prooftest.NewGenesis(3, 1, 3)
	oldGenesis.Version, oldGenesis.Limits = 3, oldGenesis.Limits.ConvertToVersion(3)
	history, err := proof.NewMembershipHistory(oldGenesis)
	require.NoError(t, err)
	parent := (&testLedger{t: t, history: history}).extend(start, nil)
	recovered, competing := parent.startBranch(100), parent.startBranch(101)
	withoutNode := parent.apply(start, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 1, Nodes: oldGenesis.Parties[0].Nodes[1:]}}).startBranch(100)
	changes, empty := anchor.GetChain(recovered.history).Changes, emptyLedger{parent}
	genuine := anchor.LegacyBranch{Changes: changes, Statement: recovered.countersign()}
	initial := anchor.Knowledge{Chain: anchor.GetChain(parent.history)}
	anchored := anchor.Knowledge{Chain: initial.Chain, Anchor: anchor.Sign(anchor.Decision{Party: 1}, initial.Chain, prooftest.DeriveKey("party1"))}
	for name, test := range map[string]struct {
		ledger    anchor.Ledger
		knowledge anchor.Knowledge
		branch    anchor.LegacyBranch
		isAdopted bool
	}{
		"empty node":             {empty, initial, genuine, true},
		"node with a batch":      {parent, initial, genuine, false},
		"node with an anchor":    {empty, anchored, genuine, false},
		"node of another branch": {empty, anchor.Knowledge{Chain: anchor.GetChain(competing.history)}, genuine, false},
		"no statement":           {empty, initial, anchor.LegacyBranch{Changes: changes}, false},
		"foreign statement":      {empty, initial, anchor.LegacyBranch{Changes: changes, Statement: competing.countersign()}, false},
		"without the node":       {empty, initial, anchor.LegacyBranch{Changes: anchor.GetChain(withoutNode.history).Changes, Statement: withoutNode.countersign()}, false},
	} {
		machine := anchor.NewMachine(anchor.Config{Genesis: oldGenesis, Self: oldGenesis.Parties[0].Nodes[0], Knowledge: test.knowledge, Ledger: test.ledger}, start)
		isAdopted, err := machine.AcceptLegacyBranch(test.branch)
		require.Equal(t, test.isAdopted, isAdopted, "%s: %v", name, err)
		require.Equal(t, test.isAdopted, machine.GetState(start) == anchor.RollingBack, name)
		restarted, err := anchor.NewKnowledge(oldGenesis, initial.Chain, nil, machine.GetRecord())
		require.NoError(t, err, name)
		require.Equal(t, test.isAdopted, restarted.Chain.Membership.GetBranchID() == recovered.getBranchID(), name)
	}
}
