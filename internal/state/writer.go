package state

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/state/overlay"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxPrefetchBytes bounds the rows that one Prefetch holds. Get loads the others on demand.
	maxPrefetchBytes = 256 << 20
	// minParallelCount is the number of lookups or writes from which they always run in parallel.
	minParallelCount = 512
	// logFlushBytes is the size of the steps in which a version log is written out.
	logFlushBytes = 2 << 20
)

// Hint is an untrusted guess of a key's newest version. The zero value is no guess.
type Hint struct {
	index proof.VersionIndex
	isSet bool
}

// HintVersion returns the hint that index is the newest version. A right hint saves the index lookup.
func HintVersion(index proof.VersionIndex) Hint { return Hint{index: index, isSet: true} }

// Write is a new version of a row.
type Write struct {
	// Key is the encoded primary key. Data is the whole encoded row, or nil to delete it.
	Key, Data []byte
	Position  proof.Position
	Columns   table.ColumnSet
}

type slotRequest struct {
	table     *tableStore
	slotIndex int
}

// Writer applies one batch. It is not safe for concurrent use, and ends with Commit or Abort.
type Writer struct {
	store      *Store
	isOpen     bool
	hasWritten bool
	height     proof.Height
	catalog    *catalog.Catalog
	usedTables []*tableStore
	requests   []slotRequest
	record     resultRecord
	payload    []byte
}

// Begin starts the batch of height Height()+1. It waits only if the disk has fallen two sync points behind.
func (store *Store) Begin() (*Writer, error) {
	store.writeMutex.Lock()
	if captured := store.captured; store.unsyncedBytes >= 2*store.options.SyncBytes {
		store.writeMutex.Unlock()
		select {
		case <-captured:
		case <-store.failed:
		}
		store.writeMutex.Lock()
	}
	if err := store.Err(); err != nil {
		store.writeMutex.Unlock()
		return nil, err
	}
	writer, snapshot := &store.writer, store.Snapshot()
	writer.isOpen, writer.hasWritten, writer.height, writer.catalog = true, false, snapshot.height+1, snapshot.catalog
	return writer, nil
}

// Height returns the height of the batch.
func (writer *Writer) Height() proof.Height { return writer.height }

// SetCatalog sets the catalog of the next snapshot. It must match the rows of the system tables.
func (writer *Writer) SetCatalog(changed *catalog.Catalog) { writer.catalog = changed }

// useTable returns nil for a table without versions.
func (writer *Writer) useTable(id table.ID) *tableStore {
	target := writer.store.tables[id]
	if target != nil && !target.batch.isUsed {
		target.batch.isUsed = true
		writer.usedTables = append(writer.usedTables, target)
	}
	return target
}

// Request queues a lookup for Prefetch, of a key that the batch may read or write. It copies key.
func (writer *Writer) Request(id table.ID, key []byte, hint Hint) {
	if target := writer.useTable(id); target != nil {
		if index, isNew := target.batch.findSlot(key); isNew {
			target.batch.slots[index].hint = hint
			writer.requests = append(writer.requests, slotRequest{target, index})
		}
	}
}

// Prefetch resolves the queued lookups in parallel.
func (writer *Writer) Prefetch() error {
	const minConcurrentReads = 16
	requests := writer.requests
	writer.requests = requests[:0]
	if len(requests) >= minParallelCount {
		// For the keys of a bulk insert, workers would spend more on contended locks than on lookups.
		requests = slices.DeleteFunc(requests, func(request slotRequest) bool {
			slot := &request.table.batch.slots[request.slotIndex]
			slot.isLoaded = slot.isLoaded || !slot.hint.isSet && request.table.isKnownAbsent(slot.key)
			return slot.isLoaded
		})
	}
	var loadedBytes atomic.Int64
	return runTasks(len(requests), max(minConcurrentReads, runtime.GOMAXPROCS(0)), len(requests) >= minParallelCount, func(index int) error {
		target := requests[index].table
		slot := &target.batch.slots[requests[index].slotIndex]
		if slot.isLoaded || loadedBytes.Load() >= maxPrefetchBytes {
			return nil
		}
		err := target.loadSlot(slot, maxSpeculativeLength)
		if slot.hasVersion {
			loadedBytes.Add(int64(max(len(slot.version.Encoded), appendfile.BlockSize)))
		}
		return err
	})
}

// Get returns the row with the given primary key, with this batch's writes.
func (writer *Writer) Get(id table.ID, key []byte) (row Row, found bool, err error) {
	target := writer.useTable(id)
	if target == nil {
		return Row{}, false, nil
	}
	slot, err := target.getSlot(key)
	if err != nil || slot.version.Row == nil {
		return Row{}, false, err
	}
	return slot.version.toRow(), true, nil
}

// GetData is Get for the encoded row alone, which is nil if it does not exist. It is a catalog.Getter.
func (writer *Writer) GetData(id table.ID, key []byte) ([]byte, error) {
	row, _, err := writer.Get(id, key)
	return row.Data, err
}

// Scan visits rows with this batch's writes. schema is needed for a secondary index. The iterator
// must be closed before the next Put to the same table.
func (writer *Writer) Scan(id table.ID, schema *table.Schema, bounds Range) *Iterator {
	return writer.openIterator(id, schema, bounds, false)
}

// ScanVersions is Scan of the primary index with tombstones. bounds.Index is ignored.
func (writer *Writer) ScanVersions(id table.ID, bounds Range) *Iterator {
	bounds.Index = table.PrimaryIndex
	return writer.openIterator(id, nil, bounds, true)
}

func (writer *Writer) openIterator(id table.ID, schema *table.Schema, bounds Range, includesTombstones bool) *Iterator {
	target := writer.useTable(id)
	if target == nil {
		return &Iterator{}
	}
	if err := target.applyWrites(); err != nil {
		writer.store.setFailure(err)
		return &Iterator{entries: entryIterator{err: err}}
	}
	return newIterator(target.getCounts(), writer.height, schema, bounds, includesTombstones)
}

// Put appends a version, which cannot be undone. The slices of write must stay unchanged until Commit.
// The secondary indexes of schema, which may be nil, are exactly those that have an entry for the row.
func (writer *Writer) Put(id table.ID, schema *table.Schema, write Write) (proof.VersionIndex, error) {
	target := writer.useTable(id)
	if target == nil {
		writer.store.addTable(tableManifest{id: id})
		target = writer.useTable(id)
	}
	writer.hasWritten = true
	return target.queueWrite(schema, writer.height, &write)
}

// BackfillIndex adds the entry of a row, as returned by Get or Scan, to an index that is being built.
func (writer *Writer) BackfillIndex(schema *table.Schema, indexID table.IndexID, row Row) (err error) {
	target, index := writer.useTable(schema.ID), schema.GetIndex(indexID)
	if target == nil || index == nil || indexID == table.PrimaryIndex {
		return fmt.Errorf("backfill table=%d: no rows, or no secondary index=%d", schema.ID, indexID)
	}
	batch := &target.batch
	if batch.newEntry, err = schema.AppendIndexEntry(batch.newEntry[:0], index, row.Key, row.Data); err == nil {
		writer.hasWritten = true
		target.putEntry(spaceLive, indexID, batch.newEntry, overlay.Entry{Version: uint64(row.Index)})
	}
	return err
}

// Abort ends the batch without publishing it. If it has written, the store fails with cause and
// must be reopened. Abort has no effect after Commit.
func (writer *Writer) Abort(cause error) {
	if !writer.isOpen {
		return
	}
	if writer.hasWritten {
		writer.store.setFailure(fmt.Errorf("apply batch: height=%d: %w", writer.height, cause))
	}
	writer.finishBatch()
}

func (writer *Writer) finishBatch() {
	for _, target := range writer.usedTables {
		target.batch.reset()
	}
	writer.usedTables, writer.requests, writer.isOpen = writer.usedTables[:0], writer.requests[:0], false
	writer.store.writeMutex.Unlock()
}

// Commit computes the digest, records outcomes and publishes the snapshot. It does not wait for the
// disk. After an error the store has failed.
func (writer *Writer) Commit(outcomes []proof.Outcome) (Result, error) {
	return writer.commitBatch(outcomes, nil)
}

// commitBatch is Commit, which also fails if expectedLeaf is not nil and differs from the result.
func (writer *Writer) commitBatch(outcomes []proof.Outcome, expectedLeaf *proof.ResultLeaf) (Result, error) {
	store := writer.store
	writer.hasWritten = true
	snapshot, err := writer.buildSnapshot()
	if err == nil {
		err = writer.appendResult(snapshot, outcomes)
	}
	if err == nil && expectedLeaf != nil && *expectedLeaf != writer.record.leaf {
		err = fmt.Errorf("%w: expected result %+v, actual %+v", ErrCorrupt, *expectedLeaf, writer.record.leaf)
	}
	if err != nil {
		writer.Abort(err)
		return Result{}, store.Err()
	}
	result := Result{ResultLeaf: writer.record.leaf, Outcomes: outcomes, ResultRoot: store.results.ComputeRoot()}
	close(store.snapshot.Swap(snapshot).superseded)
	writer.scheduleDiskWrites()
	writer.finishBatch()
	return result, nil
}

// buildSnapshot applies the queued writes and lists the changed tables in writer.record.
func (writer *Writer) buildSnapshot() (*Snapshot, error) {
	store, used := writer.store, writer.usedTables
	writeCount := 0
	for _, target := range used {
		writeCount += len(target.batch.writes)
	}
	slices.SortFunc(used, func(left, right *tableStore) int { return cmp.Compare(left.id, right.id) })
	err := runTasks(len(used), runtime.GOMAXPROCS(0), writeCount >= minParallelCount, func(index int) error {
		target := used[index]
		err := target.applyWrites()
		if err == nil && target.log.RecordCount() != target.summary.VersionCount {
			target.updateSummary()
		}
		return err
	})
	if err := cmp.Or(store.Err(), err); err != nil {
		return nil, err
	}

	snapshot := &Snapshot{height: writer.height, catalog: writer.catalog, tables: slices.Clone(store.Snapshot().tables), superseded: make(chan struct{})}
	writer.record.tables = writer.record.tables[:0]
	for _, target := range used {
		index, found := snapshot.findTable(target.id)
		if !found {
			snapshot.tables = slices.Insert(snapshot.tables, index, tableCounts{})
		}
		if counts := target.getCounts(); counts != snapshot.tables[index] {
			snapshot.tables[index], target.isUnsynced = counts, true
			writer.record.tables = target.appendResult(writer.record.tables)
			store.digestTree.setTable(&target.summary)
		}
	}
	return snapshot, nil
}

// appendResult appends the table's tableResult for the batch that is being committed.
func (target *tableStore) appendResult(buffer []byte) []byte {
	addedCount := target.summary.VersionCount - target.store.Snapshot().VersionCount(target.id)
	return canon.AppendUvarint(canon.AppendUvarint(target.summary.Append(buffer), target.rowCount), addedCount)
}

func (writer *Writer) appendResult(snapshot *Snapshot, outcomes []proof.Outcome) error {
	store, record := writer.store, &writer.record
	record.leaf = proof.ResultLeaf{Height: writer.height, OutcomesRoot: proof.ComputeOutcomesRoot(outcomes), StateDigest: store.digestTree.computeDigest()}
	record.outcomes = appendOutcomes(record.outcomes[:0], outcomes)
	if record.isComplete = needsCompleteRecord(writer.height, len(snapshot.tables)); record.isComplete {
		record.tables = record.tables[:0]
		for _, counts := range snapshot.tables {
			record.tables = counts.table.appendResult(record.tables)
		}
	}
	writer.payload = record.appendPayload(writer.payload[:0])
	return store.results.Append(writer.payload)
}

func (writer *Writer) scheduleDiskWrites() {
	store := writer.store
	store.unsyncedBytes += int64(len(writer.payload))
	for _, target := range writer.usedTables {
		store.unsyncedBytes += int64(target.batch.addedBytes)
		// The writer is the only sender, so this send does not block.
		if target.unflushedBytes >= logFlushBytes && len(store.flushQueue) < cap(store.flushQueue) {
			store.flushQueue <- logExtent{target.log, target.log.CopyExtent()}
			target.unflushedBytes = 0
		}
	}
	if store.unsyncedBytes >= store.options.SyncBytes && len(store.syncRequests) == 0 {
		store.syncRequests <- struct{}{}
	}
}
