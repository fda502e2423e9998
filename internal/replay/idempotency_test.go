package replay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestExpiringKeyCommitsAtMostOnce(t *testing.T) {
	const day = 24 * time.Hour
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: 1})
	commitWithKey := func(key string) proof.Outcome {
		transaction := replaytest.NewTransaction(1, new(txbody.Body))
		transaction.IdempotencyKey = []byte(key)
		return ledger.CommitTransaction(transaction).Outcome
	}
	isKnown := func(key string) bool {
		_, isFound, err := catalog.LookUpIdempotencyKey(ledger.Store.Snapshot().GetData, 1, []byte(key))
		require.NoError(t, err)
		return isFound
	}
	version1Key, key, fencedKey := proof.FormatExpiringKey(ledger.Now, "a"), proof.FormatExpiringKey(ledger.Now, "b"), proof.FormatExpiringKey(ledger.Now, "c")
	ledger.RequireCommitted(commitWithKey(version1Key))
	ledger.ActivateFormat(2)
	ledger.RequireCommitted(commitWithKey(key))
	ledger.RequireCommitted(ledger.RunCommands(1, txbody.FenceIdempotencyKey{Key: []byte(fencedKey)}))
	requireAbort(t, proof.OutcomeExpired, replay.DetailExpiredKey, commitWithKey(proof.FormatExpiringKey(ledger.Now.Add(2*day), "future")))
	require.EqualValues(t, 1, ledger.Store.Snapshot().VersionCount(catalog.IdempotencyKeysID))

	ledger.Now = ledger.Now.Add(day)
	requireAbort(t, proof.OutcomeDuplicateRequest, "", commitWithKey(version1Key))
	requireAbort(t, proof.OutcomeDuplicateRequest, "", commitWithKey(key))
	requireAbort(t, proof.OutcomeExpired, "fenced", commitWithKey(fencedKey))
	require.True(t, isKnown(key))

	ledger.Now = ledger.Now.Add(day)
	requireAbort(t, proof.OutcomeDuplicateRequest, "", commitWithKey(version1Key))
	requireAbort(t, proof.OutcomeExpired, replay.DetailExpiredKey, commitWithKey(key))
	requireAbort(t, proof.OutcomeExpired, replay.DetailExpiredKey, ledger.RunCommands(1, txbody.FenceIdempotencyKey{Key: []byte(key)}))
	require.False(t, isKnown(key))
	requireReproducible(t, ledger, 1)
}
