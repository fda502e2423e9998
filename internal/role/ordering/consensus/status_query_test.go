package consensus

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestExcludedVotersAccumulate(t *testing.T) {
	store := ledgertest.OpenStore(t, prooftest.NewGenesis(1, 1, 5))
	node, err := New(Config{
		Self: 1, PrivateKey: prooftest.DeriveKey("log1"), Membership: store.Membership().Latest(), Log: store,
		Environment: new(testNode), Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, node.ExcludeVoters([]string{"log4"}))
	require.NoError(t, node.ExcludeVoters([]string{"log5"}))
	require.Equal(t, []string{"log2", "log3"}, node.ListAwaitedVoters())
	require.ErrorContains(t, node.ExcludeVoters([]string{"log3"}), "a majority is 3")
}
