package state_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const bucketDirectory = "/bucket"

// bucket is the archive of a party.
type bucket struct {
	vfs.FS
	t *testing.T
	// failsReads makes every read of an object fail, and readCount counts them.
	failsReads atomic.Bool
	readCount  atomic.Int64
	// readLatency, in nanoseconds, delays each of those reads. overlappedReadCount counts the ones that began during another's delay.
	readLatency, delayedReadCount, overlappedReadCount atomic.Int64
}

func newBucket(t *testing.T) *bucket {
	shared := &bucket{FS: vfs.NewMem(), t: t}
	require.NoError(t, shared.MkdirAll(bucketDirectory, 0o700))
	return shared
}

func (shared *bucket) listObjects(kind string) (paths []string, totalBytes int64) {
	names, err := shared.List(bucketDirectory)
	require.NoError(shared.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if info, err := shared.Stat(bucketDirectory + "/" + name); strings.HasPrefix(name, kind) && err == nil {
			paths, totalBytes = append(paths, bucketDirectory+"/"+name), totalBytes+info.Size()
		}
	}
	return paths, totalBytes
}

// mountedBucket is a node's disk with bucketDirectory on another file system.
type mountedBucket struct {
	vfs.FS
	bucket vfs.FS
}

func (disk mountedBucket) selectFS(path string) vfs.FS {
	if strings.HasPrefix(path, bucketDirectory) {
		return disk.bucket
	}
	return disk.FS
}

func (disk mountedBucket) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return disk.selectFS(path).Create(path, category)
}

func (disk mountedBucket) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return disk.selectFS(path).Open(path)
}
func (disk mountedBucket) OpenDir(path string) (vfs.File, error) {
	return disk.selectFS(path).OpenDir(path)
}
func (disk mountedBucket) Stat(path string) (vfs.FileInfo, error) {
	return disk.selectFS(path).Stat(path)
}
func (disk mountedBucket) Rename(path, newPath string) error {
	return disk.selectFS(path).Rename(path, newPath)
}

type coldStore struct {
	*state.Store
	t       *testing.T
	options state.Options
}

func (shared *bucket) addArchive(options state.Options) state.Options {
	var err error
	options.MaxLocalBytes = 1 << 20
	options.Archive, err = archive.New(archive.Options{Directory: "/local", URL: "file://" + bucketDirectory, FS: errorfs.Wrap(mountedBucket{options.FS, shared.FS}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(operation.Path, ".frames") {
			return nil
		}
		if latency := shared.readLatency.Load(); latency > 0 {
			if shared.delayedReadCount.Add(1) > 1 {
				shared.overlappedReadCount.Add(1)
			}
			time.Sleep(time.Duration(latency))
			shared.delayedReadCount.Add(-1)
		}
		if shared.readCount.Add(1); shared.failsReads.Load() {
			return errorfs.ErrInjected
		}
		return nil
	}))})
	require.NoError(shared.t, err)
	shared.t.Cleanup(options.Archive.Close)
	return options
}

func (shared *bucket) openStore(options state.Options) *coldStore {
	options = shared.addArchive(options)
	return &coldStore{statetest.OpenWithOptions(shared.t, options), shared.t, options}
}

func (shared *bucket) openSealedStore(disk vfs.FS) *coldStore {
	return shared.openStore(statetest.NewPrunedOptions(disk, nil))
}

func (store *coldStore) offloadAll() {
	require.NoError(store.t, store.Sync())
	for isDone := false; !isDone; {
		var err error
		isDone, err = store.Offload(store.t.Context(), state.OffloadOptions{IsUrgent: true})
		require.NoError(store.t, err)
	}
}

// evictAll leaves only the last versions of each table, and empties the caches.
func (store *coldStore) evictAll() {
	store.offloadAll()
	require.NoError(store.t, store.Evict(store.Height(), true))
	require.NoError(store.t, store.Close())
	store.options.Archive.ClearCache()
	store.Store = statetest.OpenWithOptions(store.t, store.options)
}

func (store *coldStore) sealAll() {
	sealingStore{store.Store, store.t, store.options.Archive}.sealAll()
}

func (store *coldStore) countLocalBytes() int64 {
	_, byteCount := listLogFiles(store.t, store.options.FS, "table-6")
	return byteCount
}

func TestEvictedStoresShareObjectsAndMatchModel(t *testing.T) {
	t.Parallel()
	complete, shared := newCompleteStore(t, 4000), newBucket(t)
	writer, sibling := shared.openSealedStore(vfs.NewMem()), shared.openStore(complete.getPrunedOptions(vfs.NewMem()))
	for _, height := range []proof.Height{1500, 3000, complete.Height()} {
		complete.copyHeights(writer.Store, height)
		complete.copyHeights(sibling.Store, height)
		require.NoError(t, sibling.Sync())
		_, err := sibling.Offload(t.Context(), state.OffloadOptions{IsUrgent: true, WriteDelay: time.Hour})
		require.NoError(t, err)
		writer.offloadAll()
		sibling.offloadAll()
		require.Equal(t, state.OffloadCounts{Adopted: writer.GetOffloadCounts().Written}, sibling.GetOffloadCounts())
		if height > 1500 { // The first step leaves segments for the next to evict.
			writer.evictAll()
			sibling.evictAll()
		}
		writer.sealAll()
		statetest.PruneAll(t, sibling.Store)
		complete.model.RequireStore(writer.Store)
		complete.requireEqualReads(sibling.Store)
	}
	_, completeBytes := listLogFiles(t, complete.GetFS(), "table-6")
	require.Less(t, max(writer.countLocalBytes(), sibling.countLocalBytes()), completeBytes/2)
	require.NoError(t, scrubStore(writer.Store, nil))
	complete.model.RequireSnapshot(complete.joinStore(vfs.NewMem(), statetest.Peer{Store: writer.Store}).Snapshot())

	// Without the limit, the objects stay in use.
	require.NoError(t, writer.Close())
	writer.options.MaxLocalBytes = 0
	writer.Store = statetest.OpenWithOptions(t, writer.options)
	writer.sealAll()
	complete.model.RequireHeight(writer.Store, 700)
}

func TestSealedPrunedAndJoinedStoresMigrateToObjects(t *testing.T) {
	t.Parallel()
	complete := newCompleteStore(t, 3500)
	for name, prepare := range map[string]func(shared *bucket, disk vfs.FS) state.Options{
		"sealed": func(shared *bucket, disk vfs.FS) state.Options {
			options := shared.addArchive(statetest.NewPrunedOptions(disk, nil))
			options.MaxLocalBytes = 0
			store := sealingStore{statetest.OpenWithOptions(t, options), t, options.Archive}
			defer store.Close()
			complete.copyHeights(store.Store, 3000)
			store.sealAll()
			return options
		},
		"pruned": func(_ *bucket, disk vfs.FS) state.Options {
			store := complete.openPruned(disk)
			defer store.Close()
			complete.copyHeights(store, 3000)
			statetest.PruneAll(t, store)
			return complete.getPrunedOptions(disk)
		},
		"joined": func(_ *bucket, disk vfs.FS) state.Options {
			require.NoError(t, complete.joinStore(disk, statetest.Peer{Store: complete.Store}).Close())
			return complete.getPrunedOptions(disk)
		},
	} {
		for _, sealsLastVersions := range []bool{false, true} {
			shared, disk := newBucket(t), vfs.NewMem()
			options, removedSuffixes := shared.addArchive(prepare(shared, disk)), []string{recordlog.SegmentSuffix}
			if !sealsLastVersions { // No new stub appears, so any is left from before the migration.
				options.MaxLocalBytes, removedSuffixes = 16<<20, append(removedSuffixes, ".sealed")
			}
			store := &coldStore{statetest.OpenWithOptions(t, options), t, options}
			complete.copyHeights(store.Store, complete.Height())
			store.evictAll()
			for _, suffix := range removedSuffixes {
				paths, _ := listLogFiles(t, disk, suffix)
				require.False(t, slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, "table-6") }), "%s: %q", name, paths)
			}
			complete.model.RequireStore(store.Store)
			require.NoError(t, scrubStore(store.Store, nil), name)
		}
	}
}

func TestDamagedObjectsFailReadsUntilAnotherPartyRepairsThem(t *testing.T) {
	t.Parallel()
	complete, shared := newCompleteStore(t, 3000), newBucket(t)
	store, other := shared.openSealedStore(vfs.NewMem()), newBucket(t).openSealedStore(vfs.NewMem())
	for _, each := range []*coldStore{store, other} {
		complete.copyHeights(each.Store, complete.Height())
		each.evictAll()
	}
	for _, kind := range []string{"versions", "values"} {
		paths, _ := shared.listObjects(kind)
		for index, path := range paths {
			if index%2 == 0 {
				require.NoError(t, shared.Remove(path))
			} else {
				statetest.EditFile(t, shared.FS, path, statetest.FlipMiddleBit)
			}
		}
		store.options.Archive.ClearCache()
		var readErr error
		for _, readErr = range store.ReadVersions(testTableID, 0, 4096) {
		}
		require.ErrorIs(t, readErr, archive.ErrUnavailable)
		require.NotErrorIs(t, readErr, state.ErrCorrupt, "the local state needs no rebuild")
		damage := <-store.Damage()
		require.False(t, store.IsRepaired(damage))
		require.ErrorIs(t, store.Repair(damage, statetest.Peer{Store: other.Store, Edit: statetest.FlipMiddleBit}), state.ErrUnauthentic)
		require.NoError(t, scrubStore(store.Store, func(damage *state.DamageError) error {
			return store.Repair(damage, statetest.Peer{Store: other.Store})
		}))
		require.True(t, store.IsRepaired(damage))
		complete.model.RequireStore(store.Store)
	}
}

func TestWriterWaitsForTheArchiveOrAPeer(t *testing.T) {
	t.Parallel()
	shared, complete := newBucket(t), statetest.Open(t, vfs.NewMem())
	store := shared.openSealedStore(vfs.NewMem())
	schema := createTable(t, store.Store)
	createTable(t, complete)
	commitBeforeWindow(t, []*state.Store{store.Store, complete}, schema, listInserts(schema, 10_000))
	store.evictAll()

	shared.failsReads.Store(true)
	_, _, err := store.Snapshot().Get(schema.ID, statetest.NewWrite(schema, 5, 0, nil).Key)
	require.ErrorIs(t, err, archive.ErrUnavailable)
	store.SetFallbackSource(func(record state.SealedRecord) bool {
		request, _ := store.FindSealedGroup(record.Table, record.Index)
		patch, err := complete.ExportPatch(request)
		return errors.Join(err, store.AddFallbackRecords(request, patch)) == nil
	})
	update := statetest.NewWrite(schema, 5, 6, nil)
	require.Equal(t, commitWrites(t, complete, schema, update), commitWrites(t, store.Store, schema, update))

	var waitCount atomic.Int64
	store.SetFallbackSource(func(state.SealedRecord) bool {
		shared.failsReads.Store(waitCount.Add(1) < 3)
		return false
	})
	writer, err := store.Begin()
	require.NoError(t, err)
	rows, rowCount := writer.Scan(schema.ID, schema, state.Range{}), 0
	for rows.Next() {
		rowCount++
	}
	rows.Close()
	writer.Abort(state.ErrClosed)
	require.NoError(t, rows.Err())
	require.Equal(t, 10_000, rowCount)
	require.GreaterOrEqual(t, waitCount.Load(), int64(3))
}

func TestScansAndJoinsReadObjectsWithFewRequests(t *testing.T) {
	t.Parallel()
	const rowCount = 1 << 16
	shared := newBucket(t)
	options := shared.addArchive(statetest.NewPrunedOptions(vfs.NewMem(), nil))
	options.MaxLocalBytes = 512 << 20
	store := &coldStore{statetest.OpenWithOptions(t, options), t, options}
	schema := createTable(t, store.Store)
	commitBeforeWindow(t, []*state.Store{store.Store}, schema, listInserts(schema, rowCount))
	store.evictAll()
	requireScan := func(scanned *state.Store, isReverse bool) {
		options.Archive.ClearCache()
		shared.readCount.Store(0)
		rows, actualCount := scanned.Snapshot().Scan(schema.ID, state.Range{IsReverse: isReverse}), 0
		defer rows.Close()
		for rows.Next() {
			actualCount++
		}
		require.NoError(t, rows.Err())
		require.Equal(t, rowCount, actualCount)
		require.Less(t, shared.readCount.Load(), int64(rowCount/recordlog.GroupLength/20))
	}
	requireScan(store.Store, false)
	requireScan(store.Store, true)

	root, err := store.ResultRootAt(store.Height())
	require.NoError(t, err)
	joinOptions := shared.addArchive(statetest.NewPrunedOptions(vfs.NewMem(), store.ServeHistory))
	joinOptions.MaxLocalBytes = 8 << 20
	joined, err := state.Join(t.Context(), joinOptions, state.JoinOptions{RootHeight: store.Height(), ResultRoot: root, Peers: []state.Peer{statetest.Peer{Store: store.Store}}})
	require.NoError(t, err)
	defer joined.Close()
	paths, _ := listLogFiles(t, joinOptions.FS, recordlog.SegmentSuffix)
	require.Empty(t, paths)
	requireScan(joined, false)
	require.NoError(t, scrubStore(joined, nil))
}

func TestJoinWritesTheObjectsThatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	const rowCount = 10_000
	shared, otherParty := newBucket(t), statetest.Open(t, vfs.NewMem())
	verifier := shared.openSealedStore(vfs.NewMem())
	schema := createTable(t, verifier.Store)
	createTable(t, otherParty)
	commitBeforeWindow(t, []*state.Store{verifier.Store, otherParty}, schema, listInserts(schema, rowCount))
	verifier.evictAll()
	paths, _ := shared.listObjects("versions")
	for _, path := range paths {
		require.NoError(t, shared.Remove(path))
	}
	root, err := otherParty.ResultRootAt(otherParty.Height())
	require.NoError(t, err)

	for name, source := range map[string]struct {
		bucket *bucket
		peers  []state.Peer
	}{
		"lost objects":   {shared, []state.Peer{statetest.Peer{Store: verifier.Store}, statetest.Peer{Store: otherParty}}},
		"unused archive": {newBucket(t), []state.Peer{statetest.Peer{Store: otherParty}}},
	} {
		options := source.bucket.addArchive(statetest.NewPrunedOptions(vfs.NewMem(), otherParty.ServeHistory))
		joined, err := state.Join(t.Context(), options, state.JoinOptions{RootHeight: otherParty.Height(), ResultRoot: root, Peers: source.peers})
		require.NoError(t, err, name)
		segmentPaths, _ := listLogFiles(t, options.FS, recordlog.SegmentSuffix)
		require.Empty(t, segmentPaths, name)
		require.EqualValues(t, rowCount, joined.Snapshot().RowCount(schema.ID), name)
		require.NoError(t, errors.Join(scrubStore(joined, nil), joined.Close()), name)
	}
}

func TestObjectsStoreAnUnchangedLargeValueOnce(t *testing.T) {
	t.Parallel()
	shared, value := newBucket(t), make([]byte, 20_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	store := shared.openSealedStore(vfs.NewMem())
	schema := createTable(t, store.Store)
	commitWrites(t, store.Store, schema, statetest.NewWrite(schema, 1, 0, value))
	for step := range 3 {
		var updates []state.Write
		for category := range recordlog.PrefixAlignment {
			updates = append(updates, statetest.NewCategoryUpdate(schema, 1, step+category, value))
		}
		commitBeforeWindow(t, []*state.Store{store.Store}, schema, updates)
		store.evictAll()
		actual, err := store.Snapshot().GetData(schema.ID, updates[0].Key)
		require.NoError(t, err)
		require.Equal(t, updates[len(updates)-1].Data, actual)
	}
	paths, valueBytes := shared.listObjects("values")
	require.Len(t, paths, 1)
	require.Less(t, valueBytes, int64(2*len(value)))
	require.NoError(t, scrubStore(store.Store, nil))
}

func TestEvictionSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	complete, shared, images := newCompleteStore(t, 3000), newBucket(t), make(chan vfs.FS, 10_000)
	var isEvicting atomic.Bool
	store := shared.openSealedStore(captureDiskImages(crashfs.New(), &isEvicting, 17, images))
	for _, height := range []proof.Height{1500, complete.Height()} {
		complete.copyHeights(store.Store, height)
		require.NoError(t, store.Sync())
		isEvicting.Store(true)
		store.offloadAll()
		require.NoError(t, store.Evict(store.Height(), height > 1500))
		store.sealAll()
		isEvicting.Store(false)
	}
	require.Greater(t, len(images), 10)
	for range len(images) {
		recovered := shared.openSealedStore(<-images)
		complete.model.RequireSnapshot(recovered.Snapshot())
		recovered.evictAll()
		require.NoError(t, scrubStore(recovered.Store, nil))
		require.NoError(t, recovered.Close())
	}
}

func TestJoinFromABaseBuildsNoIndex(t *testing.T) {
	t.Parallel()
	shared, model := newBucket(t), statetest.NewModel(t, 8)
	model.BaseLength, model.WindowLength = 250, windowLength
	options := statetest.NewPrunedOptions(vfs.NewMem(), nil)
	options.BaseRunRole = state.BuildsBaseRuns
	verifier := shared.openStore(options)
	advance := func(batchCount int) {
		model.ApplyBatches(verifier.Store, batchCount)
		statetest.BuildBaseRuns(t, verifier.Store)
		model.EffectiveRuns = verifier.BaseRuns().ListActive()
		model.ApplyBatches(verifier.Store, 2*windowLength)
		verifier.evictAll()
	}
	join := func(nearPeerCount int, edit func([]byte) []byte) (*state.Store, error) {
		root, err := verifier.ResultRootAt(verifier.Height())
		require.NoError(t, err)
		options := shared.addArchive(statetest.NewPrunedOptions(vfs.NewMem(), func(request []byte) ([]byte, error) { return verifier.ServeHistory(request) }))
		options.BaseRunRole, options.MaxLocalBytes = state.AdoptsBaseRuns, 8<<10 // The indexes would exceed it.
		peers := []state.Peer{statetest.Peer{Store: verifier.Store, Edit: edit}}
		return state.Join(t.Context(), options, state.JoinOptions{RootHeight: verifier.Height(), ResultRoot: root, Peers: peers, NearPeerCount: nearPeerCount})
	}
	advance(3100)
	_, err := join(0, nil)
	require.ErrorContains(t, err, "exceeds max_row_count", "another party must refuse the plan before it sends a table")
	_, err = join(1, func(response []byte) []byte { return response[:len(response)-1] })
	require.Error(t, err)

	joined, err := join(1, nil)
	require.NoError(t, err)
	defer joined.Close()
	require.Equal(t, verifier.BaseRuns().ListActive(), joined.BaseRuns().ListActive())
	require.Equal(t, joined.BaseRuns().GetLastHeight(), joined.Height())
	model.RequireSnapshot(joined.Snapshot())
	require.ErrorIs(t, joined.CheckJoinedRuns(), state.ErrUnauthentic, "no imported height has the runs yet")
	statetest.ImportHeights(t, joined, verifier.Store, verifier.Height())
	require.NoError(t, joined.CheckJoinedRuns())
	model.RequireStore(joined)

	advance(500)
	statetest.ImportHeights(t, joined, verifier.Store, verifier.Height())
	require.NoError(t, errors.Join(joined.Sync(), joined.BaseRuns().Adopt(t.Context())))
	require.Equal(t, verifier.BaseRuns().ListActive(), joined.BaseRuns().ListActive())
	(&coldStore{Store: joined, t: t}).offloadAll()
	require.NoError(t, joined.Evict(joined.Height(), true))
	statetest.PruneAll(t, joined)
	model.RequireStore(joined)
	require.NoError(t, scrubStore(joined, nil))
}

func TestChangesReadTheirColdPredecessorsAhead(t *testing.T) {
	t.Parallel()
	const updateCount = 50
	shared := newBucket(t)
	store := shared.openSealedStore(vfs.NewMem())
	schema := createTable(t, store.Store)
	commitBeforeWindow(t, []*state.Store{store.Store}, schema, listInserts(schema, 10_000))
	var updates []state.Write
	for ordinal := range updateCount { // The order hides the frames from the detection of sequential readers.
		updates = append(updates, statetest.NewWrite(schema, ordinal*37%updateCount*150, 1, nil))
	}
	commitWrites(t, store.Store, schema, updates...)
	store.evictAll()
	_, err := store.ReadVersion(schema.ID, 8000) // Only a store that has waited for its archive reads ahead.
	require.NoError(t, err)

	changeCount := 0
	for change, err := range store.ReadChanges([]table.ID{schema.ID}, store.Height(), store.Height()) {
		require.NoError(t, err)
		require.NotNil(t, change.OldRow)
		changeCount++
		shared.failsReads.Store(true)
	}
	require.Equal(t, updateCount, changeCount)
}

func TestImportReadsColdPredecessorsConcurrently(t *testing.T) {
	t.Parallel()
	const updateCount = 100
	shared, source := newBucket(t), statetest.Open(t, vfs.NewMem())
	store := shared.openSealedStore(vfs.NewMem())
	schema := createTable(t, source)
	createTable(t, store.Store)
	commitBeforeWindow(t, []*state.Store{source, store.Store}, schema, listInserts(schema, 20_000))
	store.evictAll()
	for ordinal := range updateCount { // The order hides the frames from the detection of sequential readers.
		commitWrites(t, source, schema, statetest.NewWrite(schema, ordinal*37%updateCount*150, 1, nil))
	}

	shared.readLatency.Store(int64(20 * time.Millisecond))
	importer := store.NewImporter()
	for height := store.Height() + 1; height <= source.Height(); height++ {
		exported, err := source.ExportHeight(nil, height)
		require.NoError(t, err)
		leaf, err := source.ReadResultLeaf(height)
		require.NoError(t, errors.Join(err, importer.AddHeight(exported, leaf.Hash())))
	}
	require.NoError(t, importer.Finish())
	require.Equal(t, source.Height(), store.Height())
	require.Greater(t, shared.overlappedReadCount.Load(), int64(updateCount/2))
}

func TestTableWithFewLargeVersionsIsEvicted(t *testing.T) {
	t.Parallel()
	shared := newBucket(t)
	store, complete := shared.openSealedStore(vfs.NewMem()), statetest.Open(t, vfs.NewMem())
	schema := createTable(t, store.Store)
	createTable(t, complete)
	var inserts []state.Write
	for id := range 8 {
		inserts = append(inserts, statetest.NewWrite(schema, id, 0, make([]byte, store.options.MaxLocalBytes/4)))
	}
	requireEvicted := func(writes []state.Write) {
		commitBeforeWindow(t, []*state.Store{store.Store, complete}, schema, writes)
		store.evictAll()
		store.sealAll()
		require.NoError(t, store.options.Archive.Upload(t.Context()))
		require.Less(t, uint64(store.countLocalBytes()), store.options.MaxLocalBytes/4)
		for expected, err := range complete.ReadVersions(schema.ID, 0, proof.VersionIndex(complete.Snapshot().VersionCount(schema.ID))) {
			actual, readErr := store.ReadVersion(schema.ID, expected.Index)
			require.NoError(t, errors.Join(err, readErr))
			require.Equal(t, expected.Encoded, actual.Encoded)
		}
		require.NoError(t, scrubStore(store.Store, nil))
	}
	requireEvicted(inserts[:5])
	requireEvicted(inserts[5:])

	paths, _ := shared.listObjects("")
	for _, path := range paths {
		if strings.HasSuffix(path, ".zst") {
			require.NoError(t, shared.Remove(path))
		}
	}
	store.evictAll()
	repairCount := 0
	require.NoError(t, scrubStore(store.Store, func(damage *state.DamageError) error {
		repairCount++
		return store.Repair(damage, statetest.Peer{Store: complete})
	}))
	require.Positive(t, repairCount)

	requireEvicted(listInserts(schema, recordlog.PrefixAlignment+8)[8:])
	stubs, _ := listLogFiles(t, store.options.FS, "table-64.records.sealed")
	require.Empty(t, stubs, "an object has the versions now")
}

func TestVersionScanReadsWholeObjects(t *testing.T) {
	t.Parallel()
	const rowCount = 40_000
	shared := newBucket(t)
	store := shared.openSealedStore(vfs.NewMem())
	schema := createTable(t, store.Store)
	writes := listInserts(schema, rowCount)
	rand.New(rand.NewPCG(1, 1)).Shuffle(rowCount, func(left, right int) { writes[left], writes[right] = writes[right], writes[left] })
	commitBeforeWindow(t, []*state.Store{store.Store}, schema, writes)
	store.evictAll()
	scan, visitedCount := store.Snapshot().NewVersionScan(t.Context(), schema.ID, nil), 0
	visitRow := func(key, _ []byte) error {
		require.Equal(t, writes[visitedCount].Key, key)
		visitedCount++
		return nil
	}
	// Without a latency, the scan would read hundreds of frames itself while a busy machine delays the prefetcher.
	shared.readLatency.Store(int64(5 * time.Millisecond))
	shared.readCount.Store(0)
	require.NoError(t, scan.VisitRows(0, rowCount, 1, visitRow))
	require.Equal(t, rowCount, visitedCount)
	require.Less(t, shared.readCount.Load(), int64(rowCount/200))

	// The scan requests again what other readers have evicted.
	store.options.Archive.ClearCache()
	shared.readCount.Store(0)
	visitedCount = 0
	require.NoError(t, scan.VisitRows(0, rowCount, 1, func(key, row []byte) error {
		if visitedCount == rowCount/4 {
			store.options.Archive.ClearCache()
		}
		return visitRow(key, row)
	}))
	require.Less(t, shared.readCount.Load(), int64(rowCount/100))

	store.options.Archive.ClearCache()
	shared.failsReads.Store(true)
	require.ErrorIs(t, scan.VisitRows(0, rowCount, 1, visitRow), archive.ErrUnavailable)
}

func TestHistoryReaderPreloadsColdVersions(t *testing.T) {
	t.Parallel()
	const keyCount, versionCount = 256, 160
	shared := newBucket(t)
	store := shared.openSealedStore(vfs.NewMem())
	schema := createTable(t, store.Store)
	commitBeforeWindow(t, []*state.Store{store.Store}, schema, slices.Repeat(listInserts(schema, keyCount), versionCount))
	store.evictAll()
	version, _, err := store.Snapshot().GetVersion(schema.ID, listInserts(schema, 1)[0].Key)
	require.NoError(t, err)
	reader, waitCount := state.HistoryReader{Store: store.Store}, 0
	for ordinal := versionCount - 2; ordinal >= 0; ordinal-- {
		readCount := shared.readCount.Load()
		version, err = reader.ReadPrevious(schema.ID, &version.Version)
		require.NoError(t, err)
		require.EqualValues(t, ordinal*keyCount, version.Index)
		if shared.readCount.Load() > readCount {
			waitCount++
		}
	}
	require.Positive(t, waitCount)
	require.Less(t, waitCount, versionCount/8)
}
