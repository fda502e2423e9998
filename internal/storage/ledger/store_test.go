package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// newOptions selects small segments and no cache, so that tests cross segments and read from disk.
func newOptions(fileSystem vfs.FS) ledger.Options {
	return ledger.Options{FS: fileSystem, Directory: "/ledger", Genesis: prooftest.NewGenesis(1, 1, 1), SegmentBytes: 20_000, CacheBytes: 1}
}

func openStore(t *testing.T, options ledger.Options) *ledger.Store {
	store, err := ledger.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func requireBatches(t *testing.T, store *ledger.Store, expected []*proof.Batch) {
	t.Helper()
	require.EqualValues(t, len(expected), store.Height())
	var frontier merkle.Frontier
	changeCount := 0
	for _, batch := range expected {
		height := batch.Header.Height
		actual, err := store.ReadBatch(height)
		require.NoError(t, err)
		require.Equal(t, batch.Encoded, actual.Encoded)
		header, err := store.ReadHeader(height)
		require.NoError(t, err)
		require.Equal(t, batch.Header, header)
		frontier.Append(header.Hash())
		root, err := store.RootAt(height)
		require.NoError(t, err)
		require.Equal(t, frontier.Root(), root)
		foundHeight, err := store.FindHeightByTime(header.Timestamp)
		require.NoError(t, err)
		require.Equal(t, height, foundHeight)
		foundHeight, err = store.FindHeightByTime(header.Timestamp - 1)
		require.NoError(t, err)
		require.Equal(t, height-1, foundHeight)
		for position := header.FirstPosition; position < header.NextPosition(); position++ {
			foundHeight, err = store.FindHeightByPosition(position)
			require.NoError(t, err)
			require.Equal(t, height, foundHeight)
		}
		if batch.ConfigChange != nil {
			changeCount++
		}
	}
	require.Len(t, store.Membership().Changes(), changeCount)
	_, err := store.ReadBatch(store.Height() + 1)
	require.ErrorIs(t, err, ledger.ErrNotFound)
}

// After a power loss the ledger must equal one of its states since the last Sync.
func TestRandomOperationsSurvivePowerLoss(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			fileSystem := crashfs.New()
			reopenStore := func() *ledger.Store {
				options := newOptions(fileSystem)
				options.DefersSmallWrites, options.SyncsEachBatch = seed >= 25, seed >= 40
				return openStore(t, options)
			}
			store := reopenStore()
			var batches []*proof.Batch
			var syncedCheckpointHeight proof.Height
			allowedStates := [][]*proof.Batch{nil}
			pickUncommittedHeight := func() proof.Height {
				return store.CheckpointHeight() + proof.Height(random.Uint64N(uint64(store.Height()-store.CheckpointHeight())+1))
			}
			for step := range 200 {
				switch random.IntN(14) {
				case 0:
					require.NoError(t, store.Sync())
					require.Equal(t, store.Height(), store.SyncedHeight())
					allowedStates, syncedCheckpointHeight = nil, store.CheckpointHeight()
				case 1:
					if height := pickUncommittedHeight(); height > 0 {
						require.NoError(t, store.SetCheckpoint(ledgertest.SignCheckpoint(t, store, height)))
					}
				case 2:
					batches = slices.Clone(batches[:pickUncommittedHeight()])
					require.NoError(t, store.TruncateAfter(proof.Height(len(batches))))
					require.LessOrEqual(t, store.SyncedHeight(), store.Height())
				case 3:
					// The clone draws in map order, so it gets a generator of its own.
					crash := vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(5) * 25, RNG: rand.New(rand.NewPCG(seed, uint64(step)))}
					fileSystem = fileSystem.CrashClone(crash)
					store = reopenStore()
					index := slices.IndexFunc(allowedStates, func(state []*proof.Batch) bool {
						return len(state) == int(store.Height()) && (len(state) == 0 || state[len(state)-1].Header == store.LastHeader())
					})
					require.GreaterOrEqual(t, index, 0, "recovered height=%d is no state since the last Sync", store.Height())
					require.GreaterOrEqual(t, store.CheckpointHeight(), syncedCheckpointHeight)
					batches, allowedStates = slices.Clone(allowedStates[index]), nil
					requireBatches(t, store, batches)
				default:
					var change *proof.ConfigChange
					if random.IntN(20) == 0 {
						var err error
						change, err = prooftest.ApproveAction(store.Membership().Latest(), proof.ConfigAction{SetLimits: new(proof.DefaultLimits())})
						require.NoError(t, err)
					}
					body := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(3000))
					batches = append(batches, ledgertest.BuildBatch(store, change, slices.Repeat([][]byte{body}, random.IntN(3))...))
					require.NoError(t, store.Append(batches[len(batches)-1]))
					if step%50 == 0 {
						requireBatches(t, store, batches)
					}
				}
				allowedStates = append(allowedStates, batches)
			}
			require.NoError(t, store.Close())
			requireBatches(t, openStore(t, newOptions(fileSystem)), batches)
		})
	}
}
