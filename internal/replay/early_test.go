package replay_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/tradeledger"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
)

func waitUntilIdle(replayer *replay.Replayer) {
	for !replayer.IsIdle() {
		runtime.Gosched()
	}
}

// offerBatches offers up to count batches from index first on. If isReplaced is set, they form another branch, whose first batch has the
// submissions of the first two.
func offerBatches(replayer *replay.Replayer, batches []*proof.Batch, membership *proof.Membership, first, count int, isReplaced bool) {
	previous := &batches[first-1].Header
	for index := first; index < min(first+count, len(batches)-1); index++ {
		batch := batches[index]
		if isReplaced {
			submissions := batches[index+1].Submissions
			if index == first {
				submissions = append(batch.Submissions[:len(batch.Submissions):len(batch.Submissions)], submissions...)
			}
			batch = proof.NewBatch(membership, previous, previous.Term, batch.Header.Timestamp+1, submissions, nil)
		}
		replayer.OfferEarlyBatch(batch, membership)
		previous = &batch.Header
	}
}

// offerEarlyBatches returns a source that first offers the next batches of the ledger, or sometimes others.
func offerEarlyBatches(ledger *replaytest.Ledger, replayer *replay.Replayer, source replay.BatchSource) replay.BatchSource {
	random := rand.New(rand.NewPCG(uint64(len(ledger.Batches)), 2))
	return func(ctx context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error) {
		if height > 1 && int(height) <= len(ledger.Batches) && random.IntN(3) == 0 {
			waitUntilIdle(replayer)
			offerBatches(replayer, ledger.Batches, ledger.History.At(height), int(height)-1, 1+random.IntN(5), random.IntN(3) == 0)
			if random.IntN(4) > 0 {
				waitUntilIdle(replayer)
			}
		}
		return source(ctx, height)
	}
}

func TestEarlyBatchesAreExecutedButInvisibleUntilReadAndUndoneIfReplaced(t *testing.T) {
	t.Parallel()
	generator, err := tradeledger.New(1, true)
	require.NoError(t, err)
	require.NoError(t, generator.AddRules())
	batches, expected := buildTradeLedger(t, generator)
	store, replayer := openReplayer(t, generator.Genesis)
	var actual []proof.ResultLeaf
	executedCount, rewindCount := 0, 0
	// The first run ends with executed early batches.
	for _, lastHeight := range []proof.Height{150, proof.Height(len(batches))} {
		readBatch := func(_ context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error) {
			if height > 100 && height%10 == 1 {
				waitUntilIdle(replayer)
				offerBatches(replayer, batches, generator.Membership, int(height)-1, 5, height%20 == 1)
				waitUntilIdle(replayer)
				require.Less(t, store.Height(), height)
			}
			if height > lastHeight {
				return nil, nil, nil
			}
			return batches[height-1], generator.Membership, nil
		}
		require.NoError(t, replayer.Run(t.Context(), readBatch, func(_ *proof.Batch, result *replay.Result) error {
			actual = append(actual, result.ResultLeaf)
			if result.WasExecutedEarly {
				executedCount++
			}
			if result.FollowsRewind {
				rewindCount++
			}
			return nil
		}))
		require.Equal(t, expected[:lastHeight], actual)
	}
	require.GreaterOrEqual(t, executedCount, 9)
	require.GreaterOrEqual(t, rewindCount, 11)
}
