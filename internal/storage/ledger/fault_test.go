package ledger_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

const firstSegmentPath = "/ledger/0000000001.segment"

func commitBatches(t *testing.T, store *ledger.Store, count int) (batches []*proof.Batch) {
	for range count {
		batches = append(batches, ledgertest.CommitBatch(t, store, nil, fmt.Appendf(nil, "price=%-2000d", store.Height()+1)))
	}
	return batches
}

// createClosedLedger returns the batches of a new ledger that ends with a sync point.
func createClosedLedger(t *testing.T, options ledger.Options, batchCount int) []*proof.Batch {
	store := openStore(t, options)
	batches := commitBatches(t, store, batchCount)
	require.NoError(t, store.Close())
	return batches
}

func editFile(t *testing.T, fileSystem vfs.FS, path string, edit func(content []byte)) {
	content, err := durable.ReadFile(fileSystem, path)
	require.NoError(t, err)
	edit(content)
	require.NoError(t, durable.WriteFile(fileSystem, path, content))
}

func editPrice(content []byte) { content[bytes.Index(content, []byte("price=3"))+6] = '9' }

func countOperations(fileSystem vfs.FS, count *atomic.Int64, isCounted func(errorfs.Op) bool) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isCounted(operation) {
			count.Add(1)
		}
		return nil
	}))
}

func TestAppendAndSyncCostOneWriteAndOneSync(t *testing.T) {
	var syncCount, writeCount atomic.Int64
	fileSystem := countOperations(vfs.NewMem(), &syncCount, func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
	})
	store := openStore(t, newOptions(countOperations(fileSystem, &writeCount, func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileWriteAt && !strings.HasSuffix(operation.Path, "syncmark")
	})))
	syncCount.Store(0)
	writeCount.Store(0)
	for range 10 {
		require.NoError(t, store.Append(ledgertest.BuildBatch(store, nil)))
		require.NoError(t, store.Sync())
		require.NoError(t, store.Sync())
	}
	require.EqualValues(t, 10, syncCount.Load())
	require.EqualValues(t, 10, writeCount.Load())
}

func TestOpenCostDoesNotGrowWithLength(t *testing.T) {
	var operationCounts [2]atomic.Int64
	for index, batchCount := range []int{64, 1024} {
		memory := vfs.NewMem()
		createClosedLedger(t, newOptions(memory), batchCount)
		openStore(t, newOptions(countOperations(memory, &operationCounts[index], func(errorfs.Op) bool { return true })))
	}
	require.Equal(t, operationCounts[0].Load(), operationCounts[1].Load())
}

func TestFailedWriteStopsTheStoreAndLosesNothingSynced(t *testing.T) {
	for failingIndex := range int64(70) {
		memory := crashfs.New()
		var remainingCount atomic.Int64
		store, err := ledger.Open(newOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingCount.Add(-1) == 0 {
				return syscall.ENOSPC
			}
			return nil
		}))))
		require.NoError(t, err)
		remainingCount.Store(failingIndex + 1)
		var batches []*proof.Batch
		for err == nil {
			require.Less(t, len(batches), 1000, "the injected error was ignored")
			batches = append(batches, ledgertest.BuildBatch(store, nil, make([]byte, 7000)))
			if err = store.AppendCommitted(batches[len(batches)-1:], nil); err == nil {
				err = store.Sync()
			}
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.ErrorIs(t, store.Sync(), syscall.ENOSPC, "a second Sync must not report success")
		require.NoError(t, store.Close())

		store = openStore(t, newOptions(memory.CrashClone(vfs.CrashCloneCfg{})))
		require.GreaterOrEqual(t, int(store.Height()), len(batches)-1)
		requireBatches(t, store, batches[:store.Height()])
	}
}

func TestOpenTellsDamageFromTornTail(t *testing.T) {
	for _, isSynced := range []bool{false, true} {
		memory, copied := vfs.NewMem(), vfs.NewMem()
		store := openStore(t, newOptions(memory))
		batches := commitBatches(t, store, 3)
		if isSynced {
			require.NoError(t, store.Sync())
		}
		_, err := vfs.Clone(memory, copied, "/ledger", "/ledger")
		require.NoError(t, err)
		editFile(t, copied, firstSegmentPath, editPrice)
		if !isSynced {
			requireBatches(t, openStore(t, newOptions(copied)), batches[:2])
			continue
		}
		_, err = ledger.Open(newOptions(copied))
		require.ErrorIs(t, err, durable.ErrCorrupt)
		require.ErrorContains(t, err, "0000000001.segment offset=")
	}
}

func TestDeferredRecordsAreWrittenWithoutASync(t *testing.T) {
	options := newOptions(vfs.NewMem())
	options.DefersSmallWrites = true
	store := openStore(t, options)
	for range 2 {
		batch := commitBatches(t, store, 1)[0]
		require.Eventually(t, func() bool {
			content, _ := durable.ReadFile(options.FS, firstSegmentPath)
			return bytes.Contains(content, batch.Encoded)
		}, 30*time.Second, time.Millisecond)
	}
	commitBatches(t, store, 1)
	_, err := store.VerifyBatch(store.Height(), store.Checkpoint())
	require.NoError(t, err, "the scrub must not take a deferred record for damage")
}

func TestZeroFilledTailSurvivesRestartsAndPowerLoss(t *testing.T) {
	memory, random := crashfs.New(), rand.New(rand.NewPCG(1, 2))
	var batches []*proof.Batch
	for round := range 40 {
		options := newOptions(memory)
		options.SyncsEachBatch = true
		store := openStore(t, options)
		require.GreaterOrEqual(t, int(store.Height()), len(batches)-3, "round=%d", round)
		batches = batches[:store.Height()]
		requireBatches(t, store, batches)
		batches = append(batches, commitBatches(t, store, 1+round%12)...)
		require.NoError(t, store.Sync())
		if round == 0 {
			info, err := memory.Stat(firstSegmentPath)
			require.NoError(t, err)
			require.Equal(t, options.SegmentBytes, info.Size())
			restarted := memory.CrashClone(vfs.CrashCloneCfg{})
			requireBatches(t, openStore(t, newOptions(restarted)), batches)
			_, err = restarted.Stat("/ledger/0000000002.segment")
			require.ErrorIs(t, err, fs.ErrNotExist, "zeros are not a torn tail")
		}
		batches = append(batches, commitBatches(t, store, 3)...)
		memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
	}
}

func TestInvalidInputChangesNothing(t *testing.T) {
	options := newOptions(vfs.NewMem())
	store := openStore(t, options)
	batches := commitBatches(t, store, 2)
	batches = append(batches, ledgertest.BuildBatch(store, nil))
	require.NoError(t, store.Append(batches[2]))

	require.ErrorIs(t, store.Append(batches[1]), proof.ErrInvalid)
	unapproved, err := store.Membership().Latest().Propose(proof.ConfigAction{SetLimits: new(proof.DefaultLimits())})
	require.NoError(t, err)
	require.ErrorIs(t, store.Append(ledgertest.BuildBatch(store, unapproved)), proof.ErrInvalid)
	require.ErrorIs(t, store.SetCheckpoint(&proof.Checkpoint{LogHead: proof.LogHead{Height: 3}}), proof.ErrInvalid)
	require.ErrorIs(t, store.SetCheckpoint(&proof.Checkpoint{LogHead: proof.LogHead{Height: 4}}), ledger.ErrNotFound)
	require.ErrorContains(t, store.TruncateAfter(1), "below the committed height 2")
	require.NoError(t, store.Close())
	require.ErrorIs(t, store.Sync(), ledger.ErrClosed)

	otherNetwork := options
	otherNetwork.Genesis = prooftest.NewGenesis(2, 1, 1)
	_, err = ledger.Open(otherNetwork)
	require.ErrorContains(t, err, "belongs to network")
	requireBatches(t, openStore(t, options), batches)
}

func TestRewindSurvivesPowerLoss(t *testing.T) {
	for _, height := range []proof.Height{0, 7} {
		memory := crashfs.New()
		batches := createClosedLedger(t, newOptions(memory), 30)[:height]
		store := openStore(t, newOptions(memory))
		require.NoError(t, store.Rewind(height))
		require.Nil(t, store.Checkpoint())
		requireBatches(t, openStore(t, newOptions(memory.CrashClone(vfs.CrashCloneCfg{}))), batches)
		batches = append(batches, ledgertest.CommitBatch(t, store, nil, []byte("surviving")))
		require.NoError(t, store.Sync())
		requireBatches(t, openStore(t, newOptions(memory.CrashClone(vfs.CrashCloneCfg{}))), batches)
	}
}

func TestVerifyFindsDamageAndRepairRemovesIt(t *testing.T) {
	flipByte := func(offset int) func([]byte) {
		return func(content []byte) { content[durable.FileHeaderSize+offset] ^= 1 }
	}
	for name, damage := range map[string]struct {
		path string
		edit func([]byte) // nil removes the file
	}{
		"edited byte":     {firstSegmentPath, editPrice},
		"missing segment": {firstSegmentPath, nil},
		"index entry":     {"/ledger/index", flipByte(100)},
		"tree leaf":       {"/ledger/tree", flipByte(3 * 32)},
		"interior node":   {"/ledger/tree", flipByte(6 * 32)},
		"edit with a matching checksum": {firstSegmentPath, func(content []byte) {
			for len(content) > 0 {
				payload, remainder, _ := durable.DecodeRecord(content)
				if bytes.Contains(payload, []byte("price=3")) {
					editPrice(payload)
					durable.SealRecord(content[:len(content)-len(remainder)])
				}
				content = remainder
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(vfs.NewMem())
			batches := createClosedLedger(t, options, 30)
			peer := openStore(t, newOptions(vfs.NewMem()))
			require.NoError(t, peer.AppendCommitted(batches, nil))
			if damage.edit == nil {
				require.NoError(t, options.FS.Remove(damage.path))
			} else {
				editFile(t, options.FS, damage.path, damage.edit)
			}
			repairAll := func(store *ledger.Store) (repairCount int) {
				for _, batch := range batches {
					height := batch.Header.Height
					if _, err := store.VerifyBatch(height, store.Checkpoint()); err != nil {
						require.ErrorIs(t, err, durable.ErrCorrupt)
						_, err = store.ReadEncodedBatch(height)
						require.ErrorIs(t, err, durable.ErrCorrupt)
						hashes, err := peer.ProveBatch(height, 30)
						require.NoError(t, err)
						forged := *batch
						forged.Header.Timestamp++
						require.ErrorIs(t, store.RepairBatch(&forged, store.Checkpoint(), hashes), proof.ErrInvalid)
						require.NoError(t, store.RepairBatch(batch, store.Checkpoint(), hashes))
						repairCount++
					}
				}
				requireBatches(t, store, batches)
				require.NoError(t, store.Close())
				return repairCount
			}
			require.Positive(t, repairAll(openStore(t, options)))
			require.Zero(t, repairAll(openStore(t, options)))
		})
	}
}

func TestSealedBatchesStayProvable(t *testing.T) {
	memory := crashfs.New()
	openWithArchive := func(disk vfs.FS) (*ledger.Store, *archive.Archive) {
		options := newOptions(disk)
		var err error
		options.Archive, err = archive.New(archive.Options{FS: disk, Directory: "/archive", URL: "file:///remote"})
		require.NoError(t, err)
		return openStore(t, options), options.Archive
	}
	batches := createClosedLedger(t, newOptions(memory), 400)
	store, sealed := openWithArchive(memory)
	requireBatches(t, store, batches)
	require.NoError(t, store.SealBefore(t.Context(), batches[350].Header.Timestamp, store.Height()))
	require.NoError(t, sealed.Upload(t.Context()))
	requireBatches(t, store, batches)

	recovered, _ := openWithArchive(memory.CrashClone(vfs.CrashCloneCfg{}))
	for _, batch := range batches {
		_, err := recovered.VerifyBatch(batch.Header.Height, recovered.Checkpoint())
		require.NoError(t, err)
	}

	require.NoError(t, store.Close())
	require.NoError(t, memory.Rename("/remote", "/unmounted"))
	store, _ = openWithArchive(memory)
	_, err := store.ReadBatch(330)
	require.ErrorIs(t, err, archive.ErrUnavailable)
	_, err = store.ReadBatch(351)
	require.NoError(t, err)
}

func TestSegmentsThatAnEarlierReleaseArchivedAreRead(t *testing.T) {
	options := newOptions(vfs.NewMem())
	batches := createClosedLedger(t, options, 100)
	require.NoError(t, options.FS.MkdirAll("/archive", 0o700))
	require.NoError(t, options.FS.Rename(firstSegmentPath, "/archive/0000000001.segment"))
	for _, directory := range []string{"/ledger", "/archive"} {
		require.NoError(t, durable.Format{Name: "vinterdb ledger archive ID", Version: 1}.WriteFile(options.FS, directory+"/archive-id", []byte("id")))
	}
	options.ArchiveDirectory = "/archive"
	store := openStore(t, options)
	requireBatches(t, store, batches)
	require.NoError(t, store.Close())
	options.ArchiveDirectory = "/unmounted"
	_, err := openStore(t, options).ReadBatch(1)
	require.ErrorIs(t, err, archive.ErrUnavailable)
}

// Whatever record follows the intact ones, Open either keeps those or reports corruption.
func FuzzRecoverRecord(f *testing.F) {
	f.Add([]byte{1, 1, 1})
	f.Add([]byte{2})
	f.Add([]byte{3, 0, 0, 0, 0, 0, 0, 0, 9})
	f.Add([]byte{4})
	f.Fuzz(func(t *testing.T, payload []byte) {
		options := newOptions(vfs.NewMem())
		batches := createClosedLedger(t, options, 2)
		content, err := durable.ReadFile(options.FS, firstSegmentPath)
		require.NoError(t, err)
		require.NoError(t, durable.WriteFile(options.FS, firstSegmentPath, durable.AppendRecord(content, payload)))
		store, err := ledger.Open(options)
		if err != nil {
			require.ErrorIs(t, err, durable.ErrCorrupt)
			return
		}
		requireBatches(t, store, batches[:store.Height()])
		require.NoError(t, store.Close())
	})
}

func TestDamagedTreeNodeGivesNoWrongRoot(t *testing.T) {
	const batchCount = 21
	options := newOptions(vfs.NewMem())
	batches := createClosedLedger(t, options, batchCount)
	editFile(t, options.FS, options.Directory+"/tree", func(content []byte) {
		leaf := batches[2].Header.Hash()
		content[bytes.Index(content, leaf[:])] ^= 1
	})
	store := openStore(t, options)
	_, err := store.RootAt(3)
	require.ErrorIs(t, err, durable.ErrCorrupt)
	_, err = store.RootAt(17)
	require.NoError(t, err)
}
