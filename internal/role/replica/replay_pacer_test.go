package replica

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

func encodeDeletes(count int) []byte {
	writes := slices.Repeat([]txbody.Write{{Kind: txbody.Delete, Key: []byte("key")}}, count)
	return (&txbody.Body{Tables: []txbody.TableAccess{{ID: catalog.FirstUserTableID, Writes: writes}}}).AppendEncoding(nil)
}

func TestLargeTransactionsAreSubmittedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isDiskBehind, rowBytes := true, 0
		pacer, large := newReplayPacer(func() bool { return isDiskBehind }), encodeDeletes(100_000)
		admitBody := func(body []byte) (func(txn.CommitResult), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return pacer.admitBody(ctx, body, rowBytes, catalog.NewEmpty())
		}
		_, err := admitBody(large)
		require.ErrorIs(t, err, txn.ErrOverloaded)
		isDiskBehind = false
		release, err := admitBody(large)
		require.NoError(t, err)
		_, err = admitBody(encodeDeletes(10))
		require.NoError(t, err)
		_, err = admitBody(large)
		require.ErrorIs(t, err, txn.ErrOverloaded)
		rowBytes = 4_000_000
		_, err = admitBody(encodeDeletes(1))
		require.ErrorIs(t, err, txn.ErrOverloaded)

		release(txn.CommitResult{})
		release, err = admitBody(large)
		require.NoError(t, err)

		abortTime := time.Now()
		release(txn.CommitResult{Height: 1, Outcome: proof.Outcome{Code: proof.OutcomeLimitExceeded, Detail: replay.DetailWorkBudget}})
		_, err = admitBody(large)
		require.NoError(t, err)
		require.Greater(t, time.Since(abortTime), replay.BudgetRefillTime)
	})
}

func TestPauseAfterLargeTransactionGrowsWithReplayLoad(t *testing.T) {
	const largeDuration, batchInterval = 40 * time.Millisecond, 100 * time.Microsecond
	for loadPercent, expectedPause := range map[time.Duration]time.Duration{
		0: largeDuration, 50: (1 + maxPauseFactor) * largeDuration / 2, 100: maxPauseFactor * largeDuration,
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer, large := newReplayPacer(func() bool { return false }), encodeDeletes(20_000)
			release, err := pacer.admitBody(t.Context(), large, 0, catalog.NewEmpty())
			require.NoError(t, err)
			pacer.observeBatch(1, largeDuration, true)
			release(txn.CommitResult{Height: 1})
			var pause time.Duration
			for height := proof.Height(2); !pacer.inFlight.TryAcquire(1); height++ {
				time.Sleep(batchInterval)
				pacer.observeBatch(height, batchInterval*loadPercent/100, false)
				pause += batchInterval
			}
			require.InEpsilon(t, expectedPause, pause, 0.05, "load_percent=%d", loadPercent)
		})
	}
}

func TestLargeTransactionsAloneDoNotPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, large := newReplayPacer(func() bool { return false }), encodeDeletes(20_000)
		batch := &proof.Batch{Submissions: []proof.Submission{{Transactions: []proof.Transaction{{Body: large}}}}}
		pacer.observeBatch(1, time.Millisecond, true)
		time.Sleep(2 * minQuietTime)
		release, err := pacer.admitBody(t.Context(), large, 0, catalog.NewEmpty())
		require.NoError(t, err)
		pacer.observeBatch(2, 40*time.Millisecond, hasSmallTransaction(batch))
		release(txn.CommitResult{Height: 2})
		synctest.Wait()
		require.True(t, pacer.inFlight.TryAcquire(int64(maxReplayTimeInFlight)))
	})
}

func TestWindowIsWiderWithoutSmallTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := encodeDeletes(4000)
		countAdmitted := func(hasSmall bool) (admittedCount int) {
			pacer := newReplayPacer(func() bool { return false })
			pacer.observeBatch(1, time.Millisecond, hasSmall)
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for ; ; admittedCount++ {
				if _, err := pacer.admitBody(ctx, body, 0, catalog.NewEmpty()); err != nil {
					return admittedCount
				}
			}
		}
		require.GreaterOrEqual(t, countAdmitted(false), quietWindowFactor*max(1, countAdmitted(true)))
	})
}

func TestSporadicTransactionsOfUsersKeepALoadPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for user, isQuiet := range map[string]bool{"": true, "app": false} {
			pacer := newReplayPacer(func() bool { return false })
			batch := &proof.Batch{Submissions: []proof.Submission{{Transactions: []proof.Transaction{{User: user, Body: encodeDeletes(1)}}}}}
			pacer.observeBatch(1, time.Millisecond, hasSmallTransaction(batch))
			time.Sleep(500 * time.Millisecond)
			require.Equal(t, isQuiet, pacer.isQuiet(), "user=%q", user)
		}
	})
}
