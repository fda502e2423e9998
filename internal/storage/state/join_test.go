package state_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (complete *completeStore) tryJoin(disk vfs.FS, peers ...state.Peer) (*state.Store, error) {
	root, err := complete.ResultRootAt(complete.Height())
	require.NoError(complete.t, err)
	join := state.JoinOptions{RootHeight: complete.Height(), ResultRoot: root, Peers: peers, NearPeerCount: len(peers)}
	return state.Join(complete.t.Context(), complete.getPrunedOptions(disk), join)
}

// joinStore returns a joined store at the newest height.
func (complete *completeStore) joinStore(disk vfs.FS, peers ...state.Peer) *state.Store {
	complete.isOffline.Store(true)
	defer complete.isOffline.Store(false)
	store, err := complete.tryJoin(disk, peers...)
	require.NoError(complete.t, err)
	complete.t.Cleanup(func() { require.NoError(complete.t, store.Close()) })
	complete.copyHeights(store, complete.Height())
	return store
}

func TestJoinedStoreMatchesModel(t *testing.T) {
	t.Parallel()
	complete := newCompleteStore(t, 10)
	require.Zero(t, complete.joinStore(vfs.NewMem(), statetest.Peer{Store: complete.Store}).BaseHeight())
	// Each store joins from the one before, which has been pruned since. The short steps reach an index build.
	source, jobCount := complete.Store, 0
	for _, batchCount := range []int{30, 7, 7, 7, 7, 2000, 1, 1500} {
		complete.applyBatches(batchCount)
		if source != complete.Store {
			complete.copyHeights(source, complete.Height())
			statetest.PruneAll(t, source)
			complete.requireEqualReads(source)
		}
		source = complete.joinStore(vfs.NewMem(), statetest.Peer{Store: source})
		require.Equal(t, complete.Height()-windowLength, source.BaseHeight())
		complete.requireEqualReads(source)
		complete.model.RequireHeight(source, source.BaseHeight())
		complete.model.RequireHeight(source, source.BaseHeight()-1)
		base, err := source.SnapshotAt(source.BaseHeight())
		require.NoError(t, err)
		jobCount += len(base.Catalog().ListJobs())
	}
	require.Positive(t, jobCount)
}

func TestJoinResumesAfterPowerLoss(t *testing.T) {
	t.Parallel()
	complete, images := newCompleteStore(t, 3000), make(chan vfs.FS, 10_000)
	var isJoining atomic.Bool
	var requestCount atomic.Int64
	peer := statetest.Peer{Store: complete.Store, Edit: func(response []byte) []byte {
		requestCount.Add(1)
		return response
	}}
	isJoining.Store(true)
	complete.joinStore(captureDiskImages(crashfs.New(), &isJoining, 19, images), peer)
	isJoining.Store(false)
	require.Greater(t, len(images), 20)
	requestCounts := map[int64]bool{}
	for range len(images) {
		requestCount.Store(0)
		store := complete.joinStore(<-images, peer)
		requestCounts[requestCount.Load()] = true
		complete.model.RequireSnapshot(store.Snapshot())
		require.NoError(t, scrubStore(store, nil))
	}
	require.True(t, requestCounts[0], "fetched segments are not fetched again")
}

// Release 2eb96b3 deleted the runs that it had merged, and recorded that under other names.
func TestJoinStartsOverIfItsRunsAreMissing(t *testing.T) {
	t.Parallel()
	complete, disk := newCompleteStore(t, 3000), vfs.NewMem()
	var responseCount atomic.Int64
	_, err := complete.tryJoin(disk, statetest.Peer{Store: complete.Store, Edit: func(response []byte) []byte {
		if responseCount.Add(1) > 1 {
			return nil
		}
		return response
	}})
	require.Error(t, err)
	const progressDirectory = statetest.Directory + "/join/"
	names, err := disk.List(progressDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if suffix, isLoad := strings.CutPrefix(name, "spaces-"); isLoad {
			require.NoError(t, disk.Rename(progressDirectory+name, progressDirectory+"space-"+suffix))
		}
	}
	peer := statetest.Peer{Store: complete.Store}
	_, err = complete.tryJoin(disk, peer)
	require.ErrorContains(t, err, "-run-")
	complete.model.RequireSnapshot(complete.joinStore(disk, peer).Snapshot())
}

// FuzzJoin changes one byte of one response, and corrects the checksums of a plan.
func FuzzJoin(f *testing.F) {
	complete := newCompleteStore(f, 1600)
	for seed := range uint(24) {
		f.Add(uint8(seed%3/2), seed*seed*seed*seed*seed/8+seed*1999, byte(1)<<(seed%8))
	}
	f.Fuzz(func(t *testing.T, editedResponse uint8, offset uint, difference byte) {
		var responseCount atomic.Int64
		dishonest := statetest.Peer{Store: complete.Store, Edit: func(response []byte) []byte {
			if responseCount.Add(1) != int64(editedResponse)+1 {
				return response
			}
			var records [][]byte
			for unread := response; editedResponse == 0 && len(unread) > 0; {
				_, remainder, err := durable.DecodeRecord(unread)
				require.NoError(t, err)
				records, unread = append(records, unread[:len(unread)-len(remainder)]), remainder
			}
			response[offset%uint(len(response))] ^= difference
			for _, record := range records {
				durable.SealRecord(record)
			}
			return response
		}}
		current := &completeStore{Store: complete.Store, t: t}
		store := current.joinStore(vfs.NewMem(), dishonest, dishonest, statetest.Peer{Store: complete.Store})
		require.NoError(t, scrubStore(store, nil))
		for _, id := range complete.Snapshot().ListTableIDs() {
			require.Equal(t, complete.Snapshot().RowCount(id), store.Snapshot().RowCount(id))
		}
		require.Equal(t, scanIndexes(t, complete.Snapshot(), state.Range{}), scanIndexes(t, store.Snapshot(), state.Range{}))
	})
}

func TestJoinBuildsIndexesAfterALongCatalogHistory(t *testing.T) {
	t.Parallel()
	complete := newCompleteStore(t, 0)
	schema := createTable(t, complete.Store)
	target := schema.Clone()
	target.Version++
	job := &catalog.Job{Table: schema.ID, Target: target}
	commitBeforeWindow(t, []*state.Store{complete.Store}, schema, listInserts(schema, 10), slices.Repeat([]catalog.Row{job.EncodeRow(), job.EncodeDeletion()}, recordlog.PrefixAlignment)...)
	joined := complete.joinStore(vfs.NewMem(), statetest.Peer{Store: complete.Store})
	require.Len(t, scanIndexes(t, joined.Snapshot(), state.Range{Index: schema.Indexes[0].ID}), 10)
}

func TestStateThatAnEarlierReleaseJoinedOpensOnlyWithCompleteIndexes(t *testing.T) {
	t.Parallel()
	complete, disk := newCompleteStore(t, 0), vfs.NewMem()
	schema := createTable(t, complete.Store)
	writes := listInserts(schema, 10)
	commitBeforeWindow(t, []*state.Store{complete.Store}, schema, writes)
	require.NoError(t, complete.joinStore(disk, statetest.Peer{Store: complete.Store}).Close())
	const markerPath = statetest.Directory + "/indexes-counted"

	require.NoError(t, disk.RemoveAll(markerPath))
	store := complete.openPruned(disk)
	require.NoError(t, store.DeleteStoredEntry(schema.ID, schema.Indexes[0].ID, slices.Concat(encodeCategory(schema, 7), writes[7].Key)))
	require.NoError(t, errors.Join(store.Close(), disk.RemoveAll(markerPath)))
	_, err := state.Open(complete.getPrunedOptions(disk))
	require.ErrorIs(t, err, state.ErrCorrupt)
}

func TestJoinedStoreHasTheRowCountOfADroppedTable(t *testing.T) {
	t.Parallel()
	complete := newCompleteStore(t, 0)
	schema, stores := createTable(t, complete.Store), []*state.Store{complete.Store}
	commitBeforeWindow(t, stores, schema, listInserts(schema, recordlog.PrefixAlignment))
	commitBeforeWindow(t, stores, schema, nil, (&catalog.Table{Schema: schema}).EncodeDeletion())
	joined := complete.joinStore(vfs.NewMem(), statetest.Peer{Store: complete.Store})
	for complete.Height() < 2*recordlog.GroupLength {
		commitWithWindow(t, complete.Store, schema, nil)
		commitWithWindow(t, joined, schema, nil)
	}
	request := state.PatchRequest{Table: state.ResultLog, FirstIndex: recordlog.GroupLength}
	expected, expectedErr := complete.ExportPatch(request)
	actual, err := joined.ExportPatch(request)
	require.NoError(t, errors.Join(expectedErr, err))
	require.True(t, slices.Equal(expected, actual), "the results of both stores are equal")
}

func TestJoinedStorePrunesALogThatStartsAtABlockBoundary(t *testing.T) {
	t.Parallel()
	complete := newCompleteStore(t, 0)
	schema := createTable(t, complete.Store)
	commitBeforeWindow(t, []*state.Store{complete.Store}, schema, listInserts(schema, 16*recordlog.PrefixAlignment+1))
	statetest.PruneAll(t, complete.joinStore(vfs.NewMem(), statetest.Peer{Store: complete.Store}))
}

func TestJoinCommitsTheBitmapsOfSmallTablesTogether(t *testing.T) {
	t.Parallel()
	// The log and the index of a table take 7 syncs. Committing its bitmaps or its index alone would take 4 more.
	const tableCount, maxSyncsPerTable = 300, 8
	countSyncs := func(droppedCount table.ID) int64 {
		complete := newCompleteStore(t, 0)
		for offset := range droppedCount {
			entry := &catalog.Table{Schema: statetest.NewSchema(t, testTableID+offset)}
			commitWithWindow(t, complete.Store, entry.Schema, listInserts(entry.Schema, 3), entry.EncodeRow())
			commitBeforeWindow(t, []*state.Store{complete.Store}, entry.Schema, nil, entry.EncodeDeletion())
		}
		var syncCount atomic.Int64
		joined := complete.joinStore(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
			}
			return nil
		})), statetest.Peer{Store: complete.Store})
		joinSyncCount := syncCount.Load()
		require.NoError(t, scrubStore(joined, nil))
		return joinSyncCount
	}
	require.LessOrEqual(t, countSyncs(1+tableCount)-countSyncs(1), int64(tableCount*maxSyncsPerTable))
}
