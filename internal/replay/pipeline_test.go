package replay_test

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/tradeledger"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

func openReplayer(t *testing.T, genesis *proof.Genesis) (*state.Store, *replay.Replayer) {
	store, err := state.Open(state.Options{Directory: "state", FS: vfs.NewMem(), CacheBytes: 256 << 10, SyncBytes: 256 << 10})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	replayer, err := replay.New(store, genesis, replay.Options{MinOverlapBytes: 1, RewindPause: 2})
	require.NoError(t, err)
	return store, replayer
}

// buildTradeLedger returns a ledger that ends with 300 batches of trades, and the results of its serial replay.
func buildTradeLedger(t *testing.T, generator *tradeledger.Generator) (batches []*proof.Batch, results []proof.ResultLeaf) {
	for !generator.IsLoaded(1000) {
		batches = append(batches, generator.BuildLoadBatch())
	}
	for range 300 {
		batches = append(batches, generator.BuildTradeBatch(tradeledger.Shape{BatchSize: 20, SubmissionSize: 20}))
	}
	_, serial := openReplayer(t, generator.Genesis)
	for _, batch := range batches {
		result, err := serial.Apply(serial.Prepare(batch, generator.Membership))
		require.NoError(t, err)
		results = append(results, result.ResultLeaf)
	}
	return batches, results
}

// Trades write hot rows in consecutive batches, with hints that uncommitted batches have made stale.
func TestPipelineEqualsSerialReplayAndResumesAfterEachKindOfStop(t *testing.T) {
	t.Parallel()
	generator, err := tradeledger.New(1, false)
	require.NoError(t, err)
	batches, expected := buildTradeLedger(t, generator)
	var actual []proof.ResultLeaf
	store, replayer := openReplayer(t, generator.Genesis)
	errSource, errObserver := errors.New("source failed"), errors.New("observer failed")
	for _, expectedErr := range []error{errSource, context.Canceled, errObserver, nil} {
		ctx, cancel := context.WithCancel(t.Context())
		stopHeight := store.Height() + 70
		readBatch := func(_ context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error) {
			switch {
			case int(height) > len(batches):
				return nil, nil, nil
			case height == stopHeight && errors.Is(expectedErr, errSource):
				return nil, nil, errSource
			case height == stopHeight && errors.Is(expectedErr, context.Canceled):
				cancel()
			}
			return batches[height-1], generator.Membership, nil
		}
		err := replayer.Run(ctx, readBatch, func(_ *proof.Batch, result *replay.Result) error {
			actual = append(actual, result.ResultLeaf)
			if result.Height == stopHeight && errors.Is(expectedErr, errObserver) {
				return errObserver
			}
			return nil
		})
		cancel()
		require.ErrorIs(t, err, expectedErr)
		require.NoError(t, store.Err())
		if errors.Is(err, errObserver) {
			require.Len(t, actual, int(stopHeight))
			actual = append(actual, expected[stopHeight:store.Height()]...)
		}
		require.Equal(t, expected[:store.Height()], actual)
	}
	require.Len(t, actual, len(batches))
}
