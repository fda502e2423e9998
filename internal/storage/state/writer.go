package state

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// minParallelCount is the number of lookups from which they always run in parallel.
	minParallelCount = 512
	// logFlushBytes is the size of the steps in which a version log is written out. No commit waits for a
	// joining node, so it takes larger ones.
	logFlushBytes     = 512 << 10
	joinLogFlushBytes = 2 << 20
)

// Write is a new version of a row.
type Write struct {
	// Key is the encoded primary key. Data is the whole encoded row, or nil to delete it.
	Key, Data []byte
	Position  proof.Position
	// Columns must contain every column whose value differs from that of the previous version.
	Columns table.ColumnSet
	// HashesLargeValues gives the version its ValueHashes.
	HashesLargeValues bool
	// Entries, unless nil, are those of Data in the schema that Put receives.
	Entries RowEntries
	// Job is the table's running job, or nil. The old row lacks its new indexes unless the job has processed it.
	Job *catalog.Job
}

// Writer applies one batch. It is not safe for concurrent use, and ends with Commit or Abort.
type Writer struct {
	store   *Store
	height  proof.Height
	catalog *catalog.Catalog
	buffers *batchBuffers // nil once the batch has ended.
	// base is the newest snapshot at Begin, and previous has the batches above it, oldest first.
	base           *Snapshot
	previous       []*batchBuffers
	recentTables   [16]recentTable
	idleIterator   *Iterator    // May be nil.
	waitForVerdict func() error // Set for a tentative batch.

	hasWritten, holdsWriteMutex, isSealed, hasHashedResults bool
	// followsBoundary says that an earlier batch has ended base 0.
	followsBoundary bool
}

// Begin starts the next batch, once the previous one is sealed or has ended.
func (store *Store) Begin() (*Writer, error) {
	store.batchMutex.Lock()
	if err := store.Err(); err != nil {
		store.batchMutex.Unlock()
		return nil, err
	}
	base := store.Snapshot()
	store.releaseCommittedBuffers(base.height)
	writer := &Writer{store: store, height: base.height + 1, catalog: base.catalog, buffers: store.acquireBuffers(), base: base, previous: store.sealedBuffers}
	if count := len(writer.previous); count > 0 {
		writer.height, writer.catalog = writer.previous[count-1].height+1, writer.previous[count-1].catalog
	}
	if boundaries := store.tables[catalog.BasesID]; boundaries != nil {
		writer.followsBoundary = boundaries.nextIndex > 0
	}
	return writer, nil
}

// Seal ends the batch's reads and writes, so that the next batch, which sees them, can begin before this
// one's Commit. Commit may then be called on another goroutine.
func (writer *Writer) Seal() {
	if writer.isSealed {
		return
	}
	store, buffers := writer.store, writer.buffers
	writer.hasWritten, writer.isSealed = true, true
	buffers.height, buffers.catalog = writer.height, writer.catalog
	store.sealedBuffers = append(store.sealedBuffers, buffers)
	store.batchMutex.Unlock()
}

// WaitForPrevious returns nil once the previous height is the store's newest, and takes Store.writeMutex for
// the rest of the batch. It also waits for a tentative batch's confirmation, and if the disk has fallen two sync points behind.
func (writer *Writer) WaitForPrevious() error {
	store := writer.store
	if writer.holdsWriteMutex {
		return store.Err()
	}
	if err := writer.WaitForConfirmation(); err != nil {
		return err
	}
	if err := store.WaitForHeight(context.Background(), writer.height-1); err != nil {
		return err
	}
	store.writeMutex.Lock()
	if captured := store.captured; store.unsyncedBytes >= 2*store.options.SyncBytes {
		store.writeMutex.Unlock()
		select {
		case <-captured:
		case <-store.failed:
		case <-store.closing:
		}
		store.writeMutex.Lock()
	}
	writer.holdsWriteMutex = true
	return store.Err()
}

// recentTable caches an element of Store.tables. The zero value is right, because no table has the ID 0.
type recentTable struct {
	id    table.ID
	table *tableStore
	batch *tableBatch // nil until a Put.
}

// findTable returns nil for a table without versions.
func (writer *Writer) findTable(id table.ID) *tableStore {
	return writer.findRecentTable(id).table
}

func (writer *Writer) findRecentTable(id table.ID) *recentTable {
	recent := &writer.recentTables[id%table.ID(len(writer.recentTables))]
	if recent.id != id {
		*recent = recentTable{id: id, table: writer.store.tables[id]}
	}
	return recent
}

// Height returns the height of the batch.
func (writer *Writer) Height() proof.Height { return writer.height }

// Catalog returns the catalog of the previous height, or the argument of SetCatalog.
func (writer *Writer) Catalog() *catalog.Catalog { return writer.catalog }

// SetCatalog sets the catalog of the next snapshot. It must match the rows of the system tables.
func (writer *Writer) SetCatalog(changed *catalog.Catalog) { writer.catalog = changed }

// Put appends a version, which only Rewind can undo. The slices of write must stay unchanged until this batch,
// and each one that begins before its Commit, has ended. The secondary indexes of schema, which may be nil,
// are exactly those that have an entry for the row. It may also be nil if no entry changes.
func (writer *Writer) Put(id table.ID, schema *table.Schema, write Write) (proof.VersionIndex, error) {
	target := writer.findTable(id)
	if target == nil {
		if err := writer.WaitForConfirmation(); err != nil {
			return 0, err
		}
		target = writer.store.addTable(tableManifest{id: id}, tablePruning{})
		clear(writer.recentTables[:])
	}
	writer.hasWritten = true
	slot, err := writer.getLoadedSlot(target, write.Key)
	if err != nil {
		return 0, err
	}
	recent := writer.findRecentTable(id)
	if recent.batch == nil {
		recent.batch = writer.buffers.useTable(target)
	}
	batch := recent.batch
	if schema != nil && write.Data != nil {
		batch.uniqueKeys.addRow(target, schema, &write)
	}
	queued, priorSchema := batch.addWrite(), schema
	if job := write.Job; job != nil && schema != nil && schema == job.Working {
		if priorSchema = job.Current; !job.HasProcessed(write.Key, slot.row.Index) {
			queued.oldSchema = job.Current
		}
	}
	writer.addPendingEntries(batch, priorSchema, write.Key, slot.row.Data, write.Data)
	queued.schema, queued.oldRow, queued.keyHash = schema, slot.row.Data, slot.hash
	queued.newEntries = write.Entries
	version := &queued.version
	version.Index, version.Height, version.Position = target.nextIndex, writer.height, write.Position
	version.Key, version.Row, version.Columns, version.IsTombstone = write.Key, write.Data, write.Columns, write.Data == nil
	if slot.hasVersion {
		version.Previous, version.HasPrevious = slot.row.Index, true
		version.ordinal = writer.chooseOrdinal(version.Index, slot.ordinal)
	}
	if write.HashesLargeValues {
		version.ValueHashes = proof.HashLargeValues(write.Data, slot.row.Data, slot.valueHashes)
	}
	slot.row = Row{Key: write.Key, Data: write.Data, Index: target.nextIndex, Height: writer.height, Position: write.Position}
	slot.ordinal, slot.valueHashes, slot.hasVersion = version.ordinal, version.ValueHashes, true
	target.nextIndex++
	return version.Index, nil
}

// BackfillIndex adds the entry of a row, as returned by Get or Scan, to an index that is being built. A scan
// of that index always waits for the uncommitted batches, so they need not list its entries.
func (writer *Writer) BackfillIndex(schema *table.Schema, indexID table.IndexID, row Row) error {
	target, index := writer.findTable(schema.ID), schema.GetIndex(indexID)
	if target == nil || index == nil || indexID == table.PrimaryIndex {
		return fmt.Errorf("backfill table=%d: no rows, or no secondary index=%d", schema.ID, indexID)
	}
	writer.hasWritten = true
	batch := writer.buffers.useTable(target)
	if index.Unique {
		batch.uniqueKeys.hashKey(target, schema, index, row.Data)
	}
	queued := batch.addWrite()
	queued.schema, queued.backfilledIndex = schema, indexID
	queued.version.Index, queued.version.Key, queued.version.Row = row.Index, row.Key, row.Data
	return nil
}

// Abort ends the batch without publishing it. If it has written, the store fails with cause and
// must be reopened. Abort has no effect after Commit.
func (writer *Writer) Abort(cause error) {
	if writer.buffers == nil {
		return
	}
	if writer.hasWritten {
		writer.store.setFailure(fmt.Errorf("apply batch: height=%d: %w", writer.height, cause))
	}
	writer.finishBatch()
}

func (writer *Writer) finishBatch() {
	writer.buffers = nil
	if writer.holdsWriteMutex {
		writer.store.writeMutex.Unlock()
	}
	if !writer.isSealed {
		writer.store.batchMutex.Unlock()
	}
}

// Commit computes the digest, records outcomes and publishes the snapshot. It waits for the Commit of
// the previous batch, but not for the disk. After an error the store has failed.
func (writer *Writer) Commit(outcomes []proof.Outcome) (Result, error) {
	return writer.commitBatch(outcomes, nil)
}

// commitBatch is Commit, which also fails if expectedLeaf is not nil and differs from the result.
func (writer *Writer) commitBatch(outcomes []proof.Outcome, expectedLeaf *proof.ResultLeaf) (Result, error) {
	store := writer.store
	writer.Seal()
	if !writer.hasHashedResults {
		writer.HashResults(outcomes)
	}
	snapshot, err := writer.buildSnapshot()
	if err == nil {
		err = writer.appendResult(snapshot, outcomes)
	}
	if err == nil && expectedLeaf != nil && *expectedLeaf != writer.buffers.record.leaf {
		err = fmt.Errorf("%w: expected result %+v, actual %+v", ErrCorrupt, *expectedLeaf, writer.buffers.record.leaf)
	}
	if err != nil {
		writer.Abort(err)
		return Result{}, store.Err()
	}
	snapshot.resultRoot = store.results.ComputeRoot()
	result := Result{ResultLeaf: writer.buffers.record.leaf, Outcomes: outcomes, ResultRoot: snapshot.resultRoot}
	store.noteBoundary(snapshot)
	writer.scheduleDiskWrites()
	close(store.snapshot.Swap(snapshot).superseded) // From here on, Begin may reuse the buffers.
	writer.finishBatch()
	return result, nil
}

// buildSnapshot applies the queued writes and lists the changed tables in writer.buffers.record.
func (writer *Writer) buildSnapshot() (*Snapshot, error) {
	store, used := writer.store, writer.buffers.usedTables
	if err := writer.WaitForPrevious(); err != nil {
		return nil, err
	}
	slices.SortFunc(used, func(left, right *tableBatch) int { return cmp.Compare(left.table.id, right.table.id) })
	writeCount := writer.buffers.countWrites()
	err := runTasks(len(used), min(runtime.GOMAXPROCS(0), 1+2*writeCount/maxJointWriteCount), writeCount > maxJointWriteCount, func(index int) error {
		return used[index].applyWrites()
	})
	if err := cmp.Or(store.Err(), err); err != nil {
		return nil, err
	}
	bitmaps := writer.buffers.bitmaps[:0]
	for _, batch := range used {
		bitmaps = append(bitmaps, batch.table.bitmap)
	}
	bitmap.RehashTrees(bitmaps...)
	writer.buffers.bitmaps = bitmaps

	snapshot := &Snapshot{height: writer.height, catalog: writer.catalog, tables: slices.Clone(store.Snapshot().tables), superseded: make(chan struct{})}
	writer.buffers.record.tables = writer.buffers.record.tables[:0]
	for _, batch := range used {
		target := batch.table
		index, found := snapshot.findTable(target.id)
		if !found {
			snapshot.tables = slices.Insert(snapshot.tables, index, tableCounts{})
		}
		if counts := target.getCounts(); counts.versionCount != snapshot.tables[index].versionCount {
			target.updateSummary()
			snapshot.tables[index], target.isUnsynced = counts, true
			writer.buffers.record.tables = target.appendResult(writer.buffers.record.tables)
			store.digestTree.setTable(&target.summary)
		}
	}
	return snapshot, nil
}

// appendResult appends the table's tableResult for the batch that is being committed.
func (target *tableStore) appendResult(buffer []byte) []byte {
	addedCount := target.summary.VersionCount - target.store.Snapshot().VersionCount(target.id)
	return tableResult{target.summary, target.rowCount, addedCount}.append(buffer)
}

func (writer *Writer) appendResult(snapshot *Snapshot, outcomes []proof.Outcome) error {
	store, record := writer.store, &writer.buffers.record
	record.leaf = proof.ResultLeaf{Height: writer.height, OutcomesRoot: record.leaf.OutcomesRoot, StateDigest: store.digestTree.computeDigest()}
	record.outcomes = appendOutcomes(record.outcomes[:0], outcomes)
	record.isComplete = needsCompleteRecord(writer.height, len(snapshot.tables))
	if record.isComplete {
		record.tables = record.tables[:0]
		for _, counts := range snapshot.tables {
			record.tables = counts.table.appendResult(record.tables)
		}
	}
	writer.buffers.payload = record.appendPayload(writer.buffers.payload[:0])
	return store.results.Append(writer.buffers.payload)
}

func (writer *Writer) scheduleDiskWrites() {
	store := writer.store
	store.unsyncedBytes += int64(len(writer.buffers.payload))
	for _, batch := range writer.buffers.usedTables {
		target := batch.table
		store.unsyncedBytes += int64(batch.addedBytes)
		// The writer is the only sender, so this send does not block.
		if target.unflushedBytes >= logFlushBytes && len(store.flushQueue) < cap(store.flushQueue) {
			store.flushQueue <- logExtent{target.log, target.log.CopyExtent()}
			target.unflushedBytes = 0
		}
	}
	store.lsm.SetCommitUrgency(float64(store.unsyncedBytes) / float64(store.options.SyncBytes))
	store.isSyncLate.Store(store.unsyncedBytes >= store.options.SyncBytes/2 && store.SyncedHeight() < store.layers.Load().active.baseHeight)
	if store.unsyncedBytes >= store.options.SyncBytes && len(store.syncRequests) == 0 {
		store.syncRequests <- struct{}{}
	}
}
