package integrity

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

// startSurveyor is startComparer with the address of holder for every peer.
func startSurveyor(t *testing.T, keyName string, store *ledger.Store, holder *Comparer) *Comparer {
	addresses := map[string]string{}
	for peer := range store.Membership().Latest().Nodes() {
		addresses[peer.Name] = holder.runtime.Self.Address
	}
	return startComparer(t, keyName, store, addresses)
}

func TestSurveyFindsALongerLedgerDespiteDifferentKeys(t *testing.T) {
	for name, test := range map[string]struct {
		ownActions, foreignActions []proof.ConfigAction
		ownKeyName, foreignKeyName string
		expectedHeight             proof.Height
	}{
		"the holder rotated its key":   {nil, []proof.ConfigAction{rotateVerifierKey}, "party1-verifier", "rotated", 9},
		"the surveyor rotated its key": {[]proof.ConfigAction{rotateVerifierKey}, nil, "rotated", "party1-verifier", 8},
		"a log node was replaced":      {nil, []proof.ConfigAction{replaceLogNode}, "party1-verifier", "party3-verifier", 9},
	} {
		t.Run(name, func(t *testing.T) {
			holder := startComparer(t, test.foreignKeyName, newComparedLedger(t, "foreign", 8, test.foreignActions...), nil)
			own := startSurveyor(t, test.ownKeyName, newComparedLedger(t, "own", 2, test.ownActions...), holder)
			history := own.store.Membership()
			survey := SurveyBranches(t.Context(), own.runtime.Endpoint, history.ProveNodeKey(math.MaxUint64, own.runtime.Self.ID), history.Latest())
			require.Equal(t, test.expectedHeight, survey.Highest.Height)
		})
	}
}

func TestRelaySurveyTakesACheckpointButNoConfirmationFromAnUnknownKey(t *testing.T) {
	holder := startComparer(t, "rotated", newComparedLedger(t, "foreign", 8, rotateVerifierKey), nil)
	relay.NewServer(relay.ServerConfig{Endpoint: holder.runtime.Endpoint, Store: holder.store, Logger: holder.runtime.Logger})
	endpoint := startSurveyor(t, "party1-verifier", newComparedLedger(t, "own", 2), holder).runtime.Endpoint
	survey := relay.SurveyCheckpoints(t.Context(), endpoint, endpoint.Membership())
	require.EqualValues(t, 9, survey.Highest.Height)
	require.Zero(t, survey.PartyCount)
}
