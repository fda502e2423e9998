package ledger_test

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// completeLedger has a configuration change at height 50, and serves its history to pruned ledgers.
type completeLedger struct {
	*ledger.Store
	t         testing.TB
	genesis   *proof.Genesis
	isOffline bool
}

func newCompleteLedger(t testing.TB, height proof.Height) *completeLedger {
	genesis := prooftest.NewGenesis(3, 1, 1)
	complete := &completeLedger{Store: ledgertest.OpenStore(t, genesis), t: t, genesis: genesis}
	change, err := prooftest.ApproveAction(complete.Membership().Latest(), proof.ConfigAction{RemoveParty: new(proof.PartyID(3))})
	require.NoError(t, err)
	for complete.Height() < height {
		if complete.Height() == 49 {
			ledgertest.CommitBatch(t, complete.Store, change)
		}
		require.NoError(t, complete.Append(ledgertest.BuildBatch(complete.Store, nil, []byte("body"))))
	}
	return complete
}

func (complete *completeLedger) getPrunedOptions(disk vfs.FS) ledger.Options {
	return ledger.Options{
		FS: disk, Directory: "/ledger", Genesis: complete.genesis, SegmentBytes: 16 << 10, CacheBytes: 1, IsPrunable: true,
		History: func(request []byte) ([]byte, error) {
			if complete.isOffline {
				return nil, errors.New("connection refused")
			}
			return complete.ServeHistory(request)
		},
	}
}

func (complete *completeLedger) openStore(options ledger.Options) *ledger.Store {
	store, err := ledger.Open(options)
	require.NoError(complete.t, err)
	complete.t.Cleanup(func() { require.NoError(complete.t, store.Close()) })
	return store
}

func (complete *completeLedger) copyBatches(store *ledger.Store, lastHeight proof.Height) {
	for store.Height() < lastHeight {
		batch, err := complete.ReadBatch(store.Height() + 1)
		require.NoError(complete.t, err)
		require.NoError(complete.t, store.AppendCommitted([]*proof.Batch{batch}, nil))
	}
	require.NoError(complete.t, store.SetCheckpoint(ledgertest.SignCheckpoint(complete.t, complete.Store, lastHeight)))
	require.NoError(complete.t, store.SyncRepairs())
}

// requireEqualReads requires that only the pruned heights need the complete ledger.
func (complete *completeLedger) requireEqualReads(store *ledger.Store) {
	t := complete.t
	readAll := func(source *ledger.Store, height proof.Height) []any {
		batch, batchErr := source.ReadBatch(height)
		header, headerErr := source.ReadHeader(height)
		path, pathErr := source.ProveInclusion(height, store.Height())
		heightByPosition, positionErr := source.FindHeightByPosition(header.FirstPosition)
		heightByTime, timeErr := source.FindHeightByTime(header.Timestamp)
		require.NoError(t, errors.Join(batchErr, headerErr, pathErr, positionErr, timeErr), "height=%d", height)
		return []any{batch.Encoded, header, path, heightByPosition, heightByTime, source.Membership().At(height).Hash}
	}
	for _, height := range []proof.Height{1, 2, 51, store.PrunedHeight() / 2, max(store.PrunedHeight(), 1) - 1, store.PrunedHeight(), store.PrunedHeight() + 1, store.Height()} {
		height = max(height, 1)
		complete.isOffline = height > store.PrunedHeight()
		require.Equal(t, readAll(complete.Store, height), readAll(store, height))
		_, err := store.VerifyBatch(height, store.Checkpoint())
		require.NoError(t, err)
	}
	complete.isOffline = false
}

func measureDirectory(t *testing.T, disk vfs.FS, directory string) (totalBytes int64) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if info, err := disk.Stat(disk.PathJoin(directory, name)); err == nil {
			totalBytes += info.Size()
		}
	}
	return totalBytes
}

func TestPrunedLedgerStaysFlatAndAnswersEveryRead(t *testing.T) {
	complete, disk := newCompleteLedger(t, 4000), vfs.NewMem()
	// The ledger starts with single files, as after an upgrade.
	store := complete.openStore(ledger.Options{FS: disk, Directory: "/ledger", Genesis: complete.genesis})
	complete.copyBatches(store, 2000)
	for store.Height() < complete.Height() {
		require.NoError(t, store.Close())
		store = complete.openStore(complete.getPrunedOptions(disk))
		complete.copyBatches(store, store.Height()+200)
		require.NoError(t, store.Prune(store.Height()-100))
		require.Equal(t, store.Height()-101, store.PrunedHeight())
		require.Less(t, measureDirectory(t, disk, "/ledger"), int64(90<<10))
		complete.requireEqualReads(store)
	}
	complete.isOffline = true
	_, err := store.ReadBatch(3000)
	require.ErrorIs(t, err, readthrough.ErrUnavailable)
	require.Empty(t, store.DamageReports())
}

// captureDiskImages returns a disk, and its state after a power loss before every interval-th operation.
func captureDiskImages(isCapturing *atomic.Bool, interval uint64) (vfs.FS, chan vfs.FS) {
	disk, images := crashfs.New(), make(chan vfs.FS, 10_000)
	var operationCount atomic.Uint64
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isCapturing.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileWriteAt {
			if count := operationCount.Add(1); count%interval == 0 {
				images <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(count%2) * 50, RNG: rand.New(rand.NewPCG(count, 0))})
			}
		}
		return nil
	})), images
}

func TestLedgerPruningSurvivesPowerLoss(t *testing.T) {
	var isCapturing atomic.Bool
	isCapturing.Store(true)
	complete := newCompleteLedger(t, 900)
	disk, images := captureDiskImages(&isCapturing, 5)
	store := complete.openStore(complete.getPrunedOptions(disk))
	for store.Height() < 600 {
		complete.copyBatches(store, store.Height()+150)
		require.NoError(t, store.Prune(store.Height()))
	}
	require.Greater(t, len(images), 20)
	for range len(images) {
		recovered := complete.openStore(complete.getPrunedOptions(<-images))
		complete.copyBatches(recovered, recovered.Height()+100)
		complete.requireEqualReads(recovered)
		require.NoError(t, recovered.Prune(recovered.Height()))
		complete.requireEqualReads(recovered)
	}
}

func (complete *completeLedger) encodeJoinPoint(height proof.Height) []byte {
	root, err := complete.RootAt(height)
	require.NoError(complete.t, err)
	membership := complete.Membership().At(height)
	statement := proof.Statement{Epoch: membership.Epoch, FirstHeight: height, LastHeight: height, LogRoot: root, MembershipHash: membership.Hash}
	encoded, err := complete.EncodeJoinPoint(new(prooftest.SignStatement(membership, statement)))
	require.NoError(complete.t, err)
	return encoded
}

func TestLedgerStartsAtAJoinPoint(t *testing.T) {
	complete := newCompleteLedger(t, 1000)
	for _, height := range []proof.Height{1, 49, 50, 51, 512, 777} {
		point, err := ledger.VerifyJoinPoint(complete.genesis, complete.encodeJoinPoint(height))
		require.NoError(t, err)
		options := complete.getPrunedOptions(vfs.NewMem())
		require.NoError(t, point.CreateLedger(options))
		require.NoError(t, complete.openStore(options).Close())
		store := complete.openStore(options)
		require.Equal(t, height, store.PrunedHeight())
		complete.copyBatches(store, height+100)
		complete.requireEqualReads(store)
	}
}

func FuzzVerifyJoinPoint(f *testing.F) {
	complete := newCompleteLedger(f, 70)
	authentic := complete.encodeJoinPoint(70)
	for offset := 0; offset < len(authentic); offset += 3 {
		edited := append([]byte{}, authentic...)
		edited[offset] ^= 1
		f.Add(edited)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := ledger.VerifyJoinPoint(complete.genesis, encoded); err == nil {
			require.Equal(t, authentic, encoded)
		}
	})
}

func TestPrunedLedgerOpensWithoutItsSourceAfterACatchUp(t *testing.T) {
	complete, disk := newCompleteLedger(t, 400), crashfs.New()
	store := complete.openStore(complete.getPrunedOptions(disk))
	complete.copyBatches(store, 11)
	for store.Height() < 390 {
		batch, err := complete.ReadBatch(store.Height() + 1)
		require.NoError(t, err)
		require.NoError(t, store.AppendCommitted([]*proof.Batch{batch}, nil))
	}
	require.NoError(t, store.SyncRepairs()) // This sync point has the checkpoint of height 11.
	require.NoError(t, store.SetCheckpoint(ledgertest.SignCheckpoint(t, complete.Store, store.Height())))
	require.NoError(t, errors.Join(store.Sync(), store.Prune(store.Height())))
	require.Greater(t, store.PrunedHeight(), proof.Height(11))
	complete.isOffline = true
	require.Equal(t, store.Checkpoint(), complete.openStore(complete.getPrunedOptions(disk.CrashClone(vfs.CrashCloneCfg{}))).Checkpoint())
}

func TestLedgerIsPrunedDuringACatchUpWithoutCheckpoints(t *testing.T) {
	for _, checkpointHeight := range []proof.Height{0, 11} {
		complete, disk := newCompleteLedger(t, 1000), crashfs.New()
		store := complete.openStore(complete.getPrunedOptions(disk))
		if checkpointHeight > 0 {
			complete.copyBatches(store, checkpointHeight)
		}
		for store.Height() < 900 {
			batch, err := complete.ReadBatch(store.Height() + 1)
			require.NoError(t, err)
			require.NoError(t, store.AppendCommitted([]*proof.Batch{batch}, nil))
			if height := store.Height(); height%300 == 0 {
				complete.isOffline = true
				require.NoError(t, errors.Join(store.SyncRepairs(), store.Prune(height)))
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				store = complete.openStore(complete.getPrunedOptions(disk))
				require.Equal(t, height-1, store.PrunedHeight())
				require.Equal(t, checkpointHeight, store.CheckpointHeight())
			}
		}
		complete.copyBatches(store, complete.Height())
		complete.isOffline = false
		complete.requireEqualReads(store)
	}
}
