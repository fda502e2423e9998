package ledger_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
)

type sealingLedger struct {
	*ledger.Store
	t       testing.TB
	archive *archive.Archive
}

func (complete *completeLedger) openSealing(disk vfs.FS) sealingLedger {
	sealed, err := archive.New(archive.Options{FS: disk, Directory: "/archive", URL: "file:///remote"})
	require.NoError(complete.t, err)
	options := ledger.Options{FS: disk, Directory: "/ledger", Genesis: complete.genesis, SegmentBytes: 16 << 10, CacheBytes: 1, Archive: sealed}
	return sealingLedger{complete.openStore(options), complete.t, sealed}
}

func (store sealingLedger) sealBelow(height proof.Height) {
	require.NoError(store.t, errors.Join(store.SealBefore(store.t.Context(), math.MaxInt64, height), store.archive.Upload(store.t.Context())))
}

// createSealedLedger returns the disk of a closed ledger that has packed 496 of 600 batches.
func (complete *completeLedger) createSealedLedger() vfs.FS {
	disk := vfs.NewMem()
	store := complete.openSealing(disk)
	complete.copyBatches(store.Store, 600)
	store.sealBelow(500)
	require.NoError(complete.t, store.Close())
	return disk
}

func (complete *completeLedger) requireAllBatches(store *ledger.Store) {
	complete.requireEqualReads(store)
	for height := range store.Height() {
		_, err := store.VerifyBatch(height+1, store.Checkpoint())
		require.NoError(complete.t, err)
	}
}

func TestSealingBeforeTheTailKeepsItsSegmentsLocal(t *testing.T) {
	const tailSegmentCount = 3
	complete, disk := newCompleteLedger(t, 2000), vfs.NewMem()
	store := complete.openSealing(disk)
	complete.copyBatches(store.Store, 2000)
	require.NoError(t, store.Close())
	store = complete.openSealing(disk)
	height, err := store.FindHeightBeforeTail(1 << 30)
	require.NoError(t, err)
	require.Zero(t, height)

	height, err = store.FindHeightBeforeTail(tailSegmentCount * 16 << 10)
	require.NoError(t, err)
	store.sealBelow(height)
	names, err := disk.List("/ledger")
	require.NoError(t, err)
	localNames := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".segment") })
	require.Len(t, localNames, tailSegmentCount+2, "the tail, the open segment and the segment of height=%d", height)
	complete.requireAllBatches(store.Store)
}

func TestSealedBatchesLeaveFewBytesOnTheLocalDisk(t *testing.T) {
	complete, disk := newCompleteLedger(t, 4000), vfs.NewMem()
	var sizes []int64
	for height := proof.Height(2000); height <= complete.Height(); height += 200 {
		store := complete.openSealing(disk)
		// Chunks of the index and the tree end at a flush. One flush per batch keeps them independent of the background sync points.
		for store.Height() < height {
			complete.copyBatches(store.Store, store.Height()+1)
		}
		store.sealBelow(height - 50)
		complete.requireEqualReads(store.Store)
		require.NoError(t, store.Close())
		sizes = append(sizes, measureDirectory(t, disk, "/ledger"))
	}
	require.Less(t, (sizes[10]-sizes[2])/1600, int64(16))
	complete.requireAllBatches(complete.openSealing(disk).Store)
}

func TestPackingAndRewindingSurvivePowerLoss(t *testing.T) {
	complete := newCompleteLedger(t, 700)
	var isCapturing atomic.Bool
	disk, images := captureDiskImages(&isCapturing, 7)
	store := complete.openSealing(disk)
	for _, commonHeight := range []proof.Height{383, 160, 7, 0} {
		complete.copyBatches(store.Store, 400)
		isCapturing.Store(true)
		store.sealBelow(400)
		require.NoError(t, store.Rewind(commonHeight))
		isCapturing.Store(false)
		// Another branch must replace the packed one.
		for range 150 {
			ledgertest.CommitBatch(t, store.Store, nil, []byte("abandoned"))
		}
		require.NoError(t, store.SyncRepairs())
		store.sealBelow(store.Height())
		_, err := store.VerifyBatch(commonHeight+1, store.Checkpoint())
		require.NoError(t, errors.Join(err, store.Rewind(commonHeight)))
	}
	require.Greater(t, len(images), 20)
	for range len(images) {
		recovered := complete.openSealing(<-images)
		complete.copyBatches(recovered.Store, recovered.Height()+100)
		recovered.sealBelow(recovered.Height())
		complete.requireAllBatches(recovered.Store)
	}
}

func TestDamageToPackedHeightsIsRepaired(t *testing.T) {
	complete := newCompleteLedger(t, 600)
	for _, path := range []string{"/ledger/packed-index", "/ledger/packed-offsets", "/ledger/packed-tree", "/remote"} {
		disk := complete.createSealedLedger()
		if names, err := disk.List(path); err == nil && len(names) > 0 {
			require.NoError(t, disk.Remove(disk.PathJoin(path, min(names[0], names[1]))))
		} else {
			editFile(t, disk, path, func(content []byte) { content[durable.FileHeaderSize+133] ^= 1 })
		}
		for _, isDamaged := range []bool{true, false} {
			store, repairCount := complete.openSealing(disk), 0
			for height := proof.Height(1); height <= store.Height(); height++ {
				if _, err := store.VerifyBatch(height, store.Checkpoint()); err != nil {
					require.ErrorIs(t, err, durable.ErrCorrupt)
					batch, readErr := complete.ReadBatch(height)
					hashes, proofErr := complete.ProveBatch(height, store.Height())
					require.NoError(t, errors.Join(readErr, proofErr, store.RepairBatch(batch, store.Checkpoint(), hashes)))
					repairCount++
				}
			}
			require.Equal(t, isDamaged, repairCount > 0, path)
			require.NoError(t, store.Close())
		}
	}
}

func TestBatchIsServedAgainAfterItsObjectReturns(t *testing.T) {
	complete := newCompleteLedger(t, 600)
	disk := complete.createSealedLedger()
	names, err := disk.List("/remote")
	require.NoError(t, err)
	objectPath := disk.PathJoin("/remote", slices.Min(names))
	require.NoError(t, disk.Rename(objectPath, "/moved"))
	store, height := complete.openSealing(disk), proof.Height(0)
	for err == nil {
		height++
		_, err = store.VerifyBatch(height, store.Checkpoint())
	}
	require.ErrorIs(t, err, durable.ErrCorrupt)

	require.NoError(t, disk.Rename("/moved", objectPath))
	_, err = store.VerifyBatch(height, store.Checkpoint())
	require.NoError(t, err)
	expected, err := complete.ReadEncodedBatch(height)
	require.NoError(t, err)
	encoded, err := store.ReadEncodedBatch(height)
	require.NoError(t, err)
	require.Equal(t, expected, encoded)
}

func TestFallbackRecordsReplaceAnUnavailableArchive(t *testing.T) {
	complete := newCompleteLedger(t, 600)
	disk := complete.createSealedLedger()
	require.NoError(t, disk.Rename("/remote", "/unmounted"))
	store := complete.openSealing(disk)
	for expectedHeight := proof.Height(97); expectedHeight <= 112; expectedHeight++ {
		_, err := store.RootAt(100)
		unavailable, isUnavailable := errors.AsType[*ledger.UnavailableError](err)
		require.True(t, isUnavailable)
		require.Equal(t, expectedHeight, unavailable.Height)
		batch, err := complete.ReadBatch(unavailable.Height)
		require.NoError(t, err)
		store.AddFallbackRecord(batch)
	}
	for _, height := range []proof.Height{100, 500} {
		_, err := store.ReadHeader(height)
		require.NoError(t, err)
		_, err = store.VerifyBatch(height, store.Checkpoint())
		require.NoError(t, err)
	}
}

func TestPackedLedgerCanBePrunedLater(t *testing.T) {
	complete := newCompleteLedger(t, 600)
	options := complete.getPrunedOptions(complete.createSealedLedger())
	for range 2 {
		store := complete.openStore(options)
		require.NoError(t, errors.Join(store.Prune(300), store.Prune(590)))
		require.EqualValues(t, 589, store.PrunedHeight())
		complete.requireEqualReads(store)
		require.NoError(t, store.Close())
	}
}
