package state

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A sync point first flushes the logs and then commits, in one atomic change of the LSM, the index and
// bitmap changes with the manifests that say how much of each log is valid. Nothing is updated in
// place, so a crash at any moment leaves the previous sync point intact.
//
// In spaceManifest, the empty key holds the storeFormat and the extent of the result log. Each other
// key is a big-endian table ID and holds a tableManifest.

// The versions of the layout of the whole state directory.
const (
	initialFormatVersion uint64 = 1
	// prunedFormatVersion allows logs of several files, shared values and the spaces of pruning.
	prunedFormatVersion uint64 = 2
)

type storeFormat struct {
	version uint64
	// sharingHeight is the first height whose versions share large values. It is 0, and not stored, in initialFormatVersion.
	sharingHeight proof.Height
}

type tableManifest struct {
	id         table.ID
	extent     recordlog.Extent
	rowCount   uint64
	bitmapRoot proof.Hash
}

func (manifest *tableManifest) encode() []byte {
	return append(canon.AppendUvarint(recordlog.AppendExtent(nil, &manifest.extent), manifest.rowCount), manifest.bitmapRoot[:]...)
}

func readTableManifest(reader *canon.Reader, id table.ID) tableManifest {
	return tableManifest{id, recordlog.ReadExtent(reader), reader.ReadUvarint(), proof.ReadHash(reader)}
}

func (manifest *tableManifest) getSummary() proof.TableSummary {
	extent := &manifest.extent
	return proof.TableSummary{Table: manifest.id, VersionCount: extent.RecordCount(), VersionRoot: extent.Frontier.Root(), BitmapRoot: manifest.bitmapRoot}
}

// manifestSet describes one sync point.
type manifestSet struct {
	format       storeFormat
	resultExtent recordlog.Extent
	tables       []tableManifest // In ascending order of ID.
}

func (store *Store) readManifests() (manifests manifestSet, err error) {
	var decodeErr error
	err = store.lsm.VisitRange(newSpace(spaceManifest, 0, 0), nil, nil, func(key, value []byte) {
		if decodeErr == nil {
			decodeErr = manifests.decodeEntry(key, value)
		}
	})
	return manifests, errors.Join(err, decodeErr)
}

func (manifests *manifestSet) decodeEntry(key, value []byte) error {
	keyReader, reader := canon.NewReader(key), canon.NewReader(value)
	if len(key) > 0 {
		manifests.tables = append(manifests.tables, readTableManifest(&reader, table.ID(keyReader.ReadUint64())))
	} else if version := reader.ReadUvarint(); version == initialFormatVersion || version == prunedFormatVersion {
		manifests.format.version, manifests.resultExtent = version, recordlog.ReadExtent(&reader)
		if version == prunedFormatVersion {
			manifests.format.sharingHeight = proof.Height(reader.ReadUvarint())
		}
	} else {
		return fmt.Errorf("%w: the state has version=%d, this binary reads up to version=%d", durable.ErrUnsupportedVersion, version, prunedFormatVersion)
	}
	if err := errors.Join(keyReader.Finish(), reader.Finish()); err != nil {
		return fmt.Errorf("%w: manifest key=%x: %w", ErrCorrupt, key, err)
	}
	return nil
}

func (store *Store) loadSyncPoint() error {
	manifests, err := store.readManifests()
	if err != nil {
		return err
	}
	pruning, err := store.readPruning()
	if err != nil {
		return err
	}
	snapshot := &Snapshot{height: proof.Height(manifests.resultExtent.RecordCount()), superseded: make(chan struct{}), resultRoot: manifests.resultExtent.Frontier.Root()}
	if err := store.lsm.LoadFilters(uint64(snapshot.height)); err != nil {
		return err
	}
	for _, manifest := range manifests.tables {
		target := store.addTable(manifest, pruning.tables[manifest.id])
		if err := target.loadObjects(); err != nil {
			return err
		}
		store.digestTree.setTable(&target.summary)
		snapshot.tables = append(snapshot.tables, target.getCounts())
	}
	store.results = recordlog.Open(store.getResultLogOptions(), pruning.resultPrefix, manifests.resultExtent)
	store.syncedHeight.Store(uint64(snapshot.height))
	store.layers.Store(&indexLayers{active: &indexBuffer{baseHeight: snapshot.height, number: 1}, previous: &indexBuffer{baseHeight: snapshot.height}})
	store.snapshot.Store(snapshot)
	if err := store.baseRuns.load(store); err != nil {
		return err
	}
	base, err := store.readBasePoint(pruning.baseHeight)
	if err != nil {
		return err
	}
	store.base.Store(base)
	snapshot.catalog, err = snapshot.loadCatalog()
	if err != nil {
		return err
	}
	return store.selectFormatVersion(&manifests)
}

// selectFormatVersion raises the stored version before a log gets its second file, and if the earlier release has no
// use for the state, because that is new or has a batch of format version 2. Nothing else needs a migration.
func (store *Store) selectFormatVersion(manifests *manifestSet) error {
	store.format = manifests.format
	allowsDowngrade := store.options.ChunkBytes == 0 && store.format.version == initialFormatVersion && store.Snapshot().VersionCount(catalog.UsageID) == 0
	if allowsDowngrade || store.format.version == prunedFormatVersion {
		return nil
	}
	store.format = storeFormat{prunedFormatVersion, store.Height() + 1}
	if store.Height() == 0 && store.options.ChunkBytes == 0 {
		return nil // The first sync point stores it.
	}
	return store.commitBetweenSyncPoints(func(writer *lsm.Writer) { writeResultManifest(writer, store.format, &manifests.resultExtent) })
}

func writeResultManifest(writer *lsm.Writer, format storeFormat, extent *recordlog.Extent) {
	encoded := recordlog.AppendExtent(canon.AppendUvarint(nil, format.version), extent)
	if format.version == prunedFormatVersion {
		encoded = canon.AppendUvarint(encoded, format.sharingHeight)
	}
	writer.Set(newSpace(spaceManifest, 0, 0), nil, encoded)
}

func writeBitmapChanges(writer *lsm.Writer, space lsm.Space, changes []bitmap.Change) {
	for _, change := range changes {
		writer.Set(space, change.Key, change.Value)
	}
}

// logExtent is a prefix of a log.
type logExtent struct {
	log    *recordlog.Log
	extent recordlog.Extent
}

// syncPoint is an immutable copy of the changes since the previous sync point.
type syncPoint struct {
	height          proof.Height
	resultExtent    recordlog.Extent
	tables          []tableSyncPoint // In ascending order of ID.
	indexes         *indexBuffer
	bitmapChangeSet uint64
	bases           baseExtent
}

type tableSyncPoint struct {
	table         *tableStore
	manifest      tableManifest
	bitmapChanges []bitmap.Change
}

// Sync makes the newest applied height durable. It must not be called between Begin and Commit.
func (store *Store) Sync() error {
	defer store.SuspendPacing()()
	return store.runSyncPoint()
}

// SuspendPacing makes sync points and compactions run at full speed until resume is called.
func (store *Store) SuspendPacing() (resume func()) {
	store.syncWaiterCount.Add(1)
	return func() { store.syncWaiterCount.Add(-1) }
}

// canPauseDiskWork reports whether nothing waits for a sync point or a compaction.
func (store *Store) canPauseDiskWork() bool {
	select {
	case <-store.closing:
		return false
	default:
		return store.syncWaiterCount.Load() == 0
	}
}

func (store *Store) runSyncPoint() error {
	snapshot := store.Snapshot()
	if err := store.syncChanges(); err != nil {
		return err
	}
	store.unloadDroppedTables(snapshot)
	return nil
}

func (store *Store) syncChanges() error {
	store.syncMutex.Lock()
	defer store.syncMutex.Unlock()
	store.dropIdleBuffers()
	point, err := store.captureSyncPoint()
	if point == nil {
		return err
	}
	if err := store.writeSyncPoint(point); err != nil {
		store.setFailure(fmt.Errorf("sync state %s: height=%d: %w", store.options.Directory, point.height, err))
		return store.Err()
	}
	store.bitmapPool.MarkDurable(point.bitmapChangeSet)
	store.syncedHeight.Store(uint64(point.height))
	store.cacheParentHints(point)
	return nil
}

// IsSyncLate reports whether the next sync point is half due while one is still running, so that more writes may have to wait.
func (store *Store) IsSyncLate() bool {
	return store.isSyncLate.Load() && store.SyncedHeight() < store.layers.Load().active.baseHeight
}

// captureSyncPoint returns nil if nothing changed.
func (store *Store) captureSyncPoint() (*syncPoint, error) {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	snapshot := store.Snapshot()
	if err := store.Err(); err != nil || snapshot.height == store.SyncedHeight() {
		return nil, err
	}
	bases, err := store.boundaries.captureExtent(snapshot)
	if err != nil {
		return nil, store.skipSyncPointIfClosing(err)
	}
	point := &syncPoint{bases: bases, height: snapshot.height, resultExtent: store.results.CopyExtent(), indexes: store.layers.Load().active}
	for _, counts := range snapshot.tables {
		if target := counts.table; target.isUnsynced {
			manifest := tableManifest{target.id, target.log.CopyExtent(), target.rowCount, target.summary.BitmapRoot}
			point.tables = append(point.tables, tableSyncPoint{target, manifest, target.bitmap.CollectChanges()})
			target.isUnsynced, target.unflushedBytes = false, 0
		}
	}
	point.bitmapChangeSet = store.bitmapPool.EndChangeSet()
	store.layers.Store(&indexLayers{active: &indexBuffer{baseHeight: snapshot.height, number: point.indexes.number + 1}, previous: point.indexes})
	store.unsyncedBytes = 0
	select {
	case <-store.syncRequests:
	default:
	}
	close(store.captured)
	store.captured = make(chan struct{})
	return point, nil
}

func (store *Store) writeSyncPoint(point *syncPoint) error {
	const maxConcurrentFlushes, tablesPerFlusher = 8, 32
	var flushes errgroup.Group
	flushes.SetLimit(maxConcurrentFlushes)
	if store.canPauseDiskWork() {
		// Each flush keeps a core busy in the kernel, so many at once stall the commits.
		flushes.SetLimit(min(1+len(point.tables)/tablesPerFlusher, maxConcurrentFlushes))
	}
	if store.options.BeforeSync != nil {
		flushes.Go(func() error { return store.options.BeforeSync(point.height) })
	}
	flushes.Go(func() error { return store.results.Flush(&point.resultExtent) })
	for _, changed := range point.tables {
		flushes.Go(func() error { return changed.table.log.Flush(&changed.manifest.extent) })
	}
	if err := flushes.Wait(); err != nil {
		return err
	}
	if err := durable.SyncDirectory(store.options.FS, store.getLogDirectory()); err != nil {
		return err
	}
	return store.lsm.Commit(uint64(point.height), func(writer *lsm.Writer) {
		store.beginCommit(writer, point.bases)
		point.writeChanges(writer, store.format)
	})
}

func (point *syncPoint) writeChanges(writer *lsm.Writer, format storeFormat) {
	manifestSpace := newSpace(spaceManifest, 0, 0)
	writeResultManifest(writer, format, &point.resultExtent)
	for _, changed := range point.tables {
		writer.Set(manifestSpace, canon.AppendUint64(nil, changed.table.id), changed.manifest.encode())
	}
	for _, changed := range point.tables {
		writeBitmapChanges(writer, newSpace(spaceBitmap, changed.table.id, 0), changed.bitmapChanges)
	}
	point.indexes.writeChanges(writer, point.bases.FirstBase != point.bases.LastBase)
}

func (store *Store) runSyncLoop() {
	timer := time.NewTimer(store.options.SyncInterval)
	defer timer.Stop()
	for {
		select {
		case <-store.closing:
			return
		case <-store.syncRequests:
		case <-timer.C:
		}
		if store.runSyncPoint() != nil {
			return
		}
		store.lsm.StartDueMerges()
		timer.Reset(store.options.SyncInterval)
	}
}

// runFlushLoop writes the logs out in small steps between sync points. One large write per sync
// point would delay the fsyncs of other files on the same disk.
func (store *Store) runFlushLoop() {
	for {
		select {
		case <-store.closing:
			return
		case request := <-store.flushQueue:
			if err := request.log.Flush(&request.extent); err != nil {
				store.setFailure(fmt.Errorf("flush state %s: %w", store.options.Directory, err))
				return
			}
		}
	}
}
