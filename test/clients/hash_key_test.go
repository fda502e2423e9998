package clients

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// A consumer of the change feed can use an event's transaction hash as the idempotency key of its reaction.
func TestKeyThatIsATransactionHashIsNotTakenForThatTransaction(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	ctx := t.Context()
	db, err := client.Open(ctx, client.Config{DSNs: []string{network.GetNode("party1-replica1").DSN}})
	require.NoError(t, err)
	defer db.Close()
	event, err := db.Exec(ctx, "CREATE TABLE reactions (id INT PRIMARY KEY)")
	require.NoError(t, err)
	key, errSoldOut := event.Receipt.TransactionHash.String(), errors.New("sold out")

	_, err = db.RunTransactionWithKey(ctx, key, func(*client.Transaction) error { return errSoldOut })
	require.Equal(t, errSoldOut, err)
	_, err = db.ResolveKey(ctx, key)
	require.ErrorIs(t, err, client.ErrNotCommitted)
	receipt, err := db.ResolveOutcome(ctx, key)
	require.NoError(t, err)
	require.Equal(t, event.Receipt.Position, receipt.Position)

	reaction, err := db.ExecWithKey(ctx, key, "INSERT INTO reactions VALUES (1)")
	require.NoError(t, err)
	require.Greater(t, reaction.Receipt.Position, event.Receipt.Position)
	receipt, err = db.ResolveKey(ctx, key)
	require.NoError(t, err)
	require.Equal(t, reaction.Receipt.Position, receipt.Position)
}
