package integrity

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

// startQueryingNode is startComparer with the address of holder for every peer.
func startQueryingNode(t *testing.T, keyName string, store *ledger.Store, holder *Comparer) *Comparer {
	addresses := map[string]string{}
	for peer := range store.Membership().Latest().Nodes() {
		addresses[peer.Name] = holder.runtime.Self.Address
	}
	return startComparer(t, keyName, store, addresses)
}

func TestPeerQueryFindsALongerLedgerDespiteDifferentKeys(t *testing.T) {
	for name, test := range map[string]struct {
		ownActions, foreignActions []proof.ConfigAction
		ownKeyName, foreignKeyName string
		expectedHeight             proof.Height
	}{
		"the holder rotated its key":        {nil, []proof.ConfigAction{rotateVerifierKey}, "party1-verifier", "rotated", 9},
		"the querying node rotated its key": {[]proof.ConfigAction{rotateVerifierKey}, nil, "rotated", "party1-verifier", 8},
		"a log node was replaced":           {nil, []proof.ConfigAction{replaceLogNode}, "party1-verifier", "party3-verifier", 9},
	} {
		t.Run(name, func(t *testing.T) {
			holder := startComparer(t, test.foreignKeyName, newComparedLedger(t, "foreign", 8, test.foreignActions...), nil)
			own := startQueryingNode(t, test.ownKeyName, newComparedLedger(t, "own", 2, test.ownActions...), holder)
			history := own.store.Membership()
			checkpoints := QueryBranches(t.Context(), own.runtime.Endpoint, history.ProveNodeKey(math.MaxUint64, own.runtime.Self.ID), history.Latest())
			require.Equal(t, test.expectedHeight, checkpoints.Highest.Height)
		})
	}
}

func TestRelayQueryTakesACheckpointButNoConfirmationFromAnUnknownKey(t *testing.T) {
	holder := startComparer(t, "rotated", newComparedLedger(t, "foreign", 8, rotateVerifierKey), nil)
	relay.NewServer(relay.ServerConfig{Endpoint: holder.runtime.Endpoint, Store: holder.store, Logger: holder.runtime.Logger})
	endpoint := startQueryingNode(t, "party1-verifier", newComparedLedger(t, "own", 2), holder).runtime.Endpoint
	checkpoints := relay.QueryCheckpoints(t.Context(), endpoint, endpoint.Membership())
	require.EqualValues(t, 9, checkpoints.Highest.Height)
	require.Zero(t, checkpoints.PartyCount)
}
