package state

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// batchBuffers holds the work of one batch. Later batches reuse it.
type batchBuffers struct {
	// height and catalog are set by Seal.
	height  proof.Height
	catalog *catalog.Catalog

	slots      slotTable
	tables     map[*tableStore]*tableBatch
	usedTables []*tableBatch
	record     resultRecord
	payload    []byte
	bitmaps    []*bitmap.Tree
}

// acquireBuffers requires Store.batchMutex, as do the functions that release buffers.
func (store *Store) acquireBuffers() *batchBuffers {
	last := len(store.idleBuffers) - 1
	if last < 0 {
		return &batchBuffers{tables: map[*tableStore]*tableBatch{}}
	}
	buffers := store.idleBuffers[last]
	store.idleBuffers = slices.Delete(store.idleBuffers, last, last+1)
	return buffers
}

// dropIdleBuffers frees the memory of the last batches, which may have been large.
func (store *Store) dropIdleBuffers() {
	if store.batchMutex.TryLock() {
		defer store.batchMutex.Unlock()
		store.releaseCommittedBuffers(store.Height())
		store.idleBuffers = nil
	}
}

func (store *Store) releaseCommittedBuffers(height proof.Height) {
	for len(store.sealedBuffers) > 0 && store.sealedBuffers[0].height <= height {
		store.releaseBuffers(store.sealedBuffers[0])
		store.sealedBuffers = slices.Delete(store.sealedBuffers, 0, 1)
	}
}

func (store *Store) releaseBuffers(buffers *batchBuffers) {
	const maxIdleTableCount = 64
	if len(buffers.tables) > maxIdleTableCount+2*len(buffers.usedTables) {
		return
	} else if !memorybudget.ShouldReuseBuffer() {
		store.idleBuffers = nil // Those at the bottom of the stack are seldom used.
		return
	}
	for _, batch := range buffers.usedTables {
		batch.isUsed, batch.addedBytes = false, 0
		batch.uniqueKeys.reset()
		batch.pendingEntries.reset()
	}
	buffers.usedTables = buffers.usedTables[:0]
	buffers.slots.reset()
	store.idleBuffers = append(store.idleBuffers, buffers)
}

func (buffers *batchBuffers) useTable(target *tableStore) *tableBatch {
	batch := buffers.tables[target]
	if batch == nil {
		batch = &tableBatch{table: target, primary: entryWriter{table: target}, secondary: entryWriter{table: target}}
		buffers.tables[target] = batch
	}
	if !batch.isUsed {
		batch.isUsed, buffers.usedTables = true, append(buffers.usedTables, batch)
	}
	return batch
}

// queuedWrite is a version that has its index but is not yet in the log, bitmap and indexes.
type queuedWrite struct {
	version Version
	oldRow  []byte // nil if the row did not exist.
	schema  *table.Schema
	// oldSchema, unless nil, has the only indexes in which oldRow has an entry.
	oldSchema  *table.Schema
	newEntries RowEntries // May be nil.
	keyHash    uint32
	// backfilledIndex is set if version is an existing one, which only gets its entry in that index.
	backfilledIndex table.IndexID
}

func (write *queuedWrite) isBackfill() bool { return write.backfilledIndex != table.PrimaryIndex }

// tableBatch is the work of one batch on one table.
type tableBatch struct {
	table      *tableStore
	isUsed     bool
	writes     []queuedWrite
	addedBytes int
	// uniqueKeys and pendingEntries belong to the batch that is executing, which may be a later one.
	uniqueKeys     pendingKeys
	pendingEntries pendingEntries

	hashes             versionHashes
	payload            []byte
	primary, secondary entryWriter
}

// addWrite returns a new, zeroed element of writes.
func (batch *tableBatch) addWrite() *queuedWrite {
	if len(batch.writes) == cap(batch.writes) {
		// Doubling copies less than the built-in growth factor of 1.25.
		batch.writes = append(make([]queuedWrite, 0, 1+2*len(batch.writes)), batch.writes...)
	}
	batch.writes = batch.writes[:len(batch.writes)+1]
	if unused := batch.writes[len(batch.writes):cap(batch.writes)]; len(unused) > 0 {
		cpucache.PrefetchValue(&unused[0])
	}
	return &batch.writes[len(batch.writes)-1]
}

// applyWrites applies the queued writes, under Store.writeMutex. Different tables may do so concurrently.
func (batch *tableBatch) applyWrites() error {
	err := batch.updateLargestKey()
	if err == nil {
		err = batch.applySegments()
	}
	if err == nil {
		err = batch.table.log.AppendSubtrees(batch.hashes.subtreeRoots)
	}
	batch.hashes.isComputed = false
	batch.addedBytes += batch.primary.finishEntries() + batch.secondary.finishEntries()
	if err != nil {
		return fmt.Errorf("write table=%d: %w", batch.table.id, err)
	}
	clear(batch.writes)
	batch.writes = batch.writes[:0]
	return nil
}

// applySegments appends each record before its index entries, because readers follow those as soon as they
// exist. In a bulk write, other goroutines index each segment while the next one is appended.
func (batch *tableBatch) applySegments() (err error) {
	const segmentLength, minSegmentCount = 256, 8
	if len(batch.writes) < segmentLength*minSegmentCount {
		batch.finishHashing()
		if err := batch.appendVersions(batch.writes); err != nil {
			return err
		}
		batch.primary.putPrimaryEntries(batch.writes)
		return batch.secondary.putSecondaryEntries(batch.writes, 0, 1)
	}
	shardCount := 1
	if schema := batch.writes[len(batch.writes)/2].schema; schema != nil {
		shardCount = max(1, min(len(schema.Indexes), runtime.GOMAXPROCS(0)))
	}
	queues := make([]chan []queuedWrite, shardCount+1) // The last one is for the primary index.
	var indexing errgroup.Group
	var addedBytes atomic.Int64
	indexing.Go(func() error {
		batch.finishHashing()
		return nil
	})
	for shard := range queues {
		queues[shard] = make(chan []queuedWrite, 1+len(batch.writes)/segmentLength)
		indexing.Go(func() error {
			writer := entryWriter{table: batch.table}
			defer func() { addedBytes.Add(int64(writer.finishEntries())) }()
			for segment := range queues[shard] {
				if shard == shardCount {
					writer.putPrimaryEntries(segment)
				} else if err := writer.putSecondaryEntries(segment, shard, shardCount); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for segment := range slices.Chunk(batch.writes, segmentLength) {
		if err = batch.appendVersions(segment); err != nil {
			break
		}
		for _, queue := range queues {
			queue <- segment
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	indexingErr := indexing.Wait()
	batch.addedBytes += int(addedBytes.Load())
	return cmp.Or(err, indexingErr)
}

func (batch *tableBatch) finishHashing() {
	if !batch.hashes.isComputed {
		hashWrites(batch)
	}
}

func (batch *tableBatch) updateLargestKey() error {
	target := batch.table
	if target.largestKey == "" && target.log.RecordCount() > 0 {
		var entries entryIterator
		entries.open(target.store, newSpace(spaceLive, target.id, table.PrimaryIndex), Range{IsReverse: true, isOccasional: true, waitsForArchive: true}, 0, 0)
		defer entries.close()
		if !entries.next() {
			return entries.err
		}
		target.largestKey = string(entries.item.Key)
	}
	var largest []byte
	for index := range batch.writes {
		if version := &batch.writes[index].version; !version.HasPrevious && bytes.Compare(version.Key, largest) > 0 {
			largest = version.Key
		}
	}
	if string(largest) > target.largestKey {
		target.largestKey = string(largest)
	}
	return nil
}

// appendVersions updates the log's records and the bitmap.
func (batch *tableBatch) appendVersions(writes []queuedWrite) error {
	target, appendedCount := batch.table, uint64(0)
	for index := range writes {
		const prefetchDistance, maxPrefetchedRowBytes = 2, 256
		ahead := &writes[min(index+prefetchDistance, len(writes)-1)].version
		cpucache.PrefetchBytes(ahead.Key)
		cpucache.PrefetchBytes(ahead.Row[:min(len(ahead.Row), maxPrefetchedRowBytes)])
		write := &writes[index]
		if write.isBackfill() {
			continue
		}
		batch.payload = write.version.appendPayload(batch.payload[:0])
		record, _ := target.store.buildRecord(batch.payload, &write.version.Version, write.oldRow)
		storedBytes := record.CountUnsharedBytes()
		batch.addedBytes += storedBytes
		target.unflushedBytes += storedBytes
		if err := target.log.AppendUnhashed(record); err != nil {
			return err
		}
		appendedCount++
		if write.oldRow != nil {
			target.rowCount--
		}
		if !write.version.IsTombstone {
			target.rowCount++
		}
	}
	target.appendedCount.Store(target.bitmap.Size() + appendedCount)
	err := target.bitmap.AppendSetBits(appendedCount)
	for index := 0; index < len(writes) && err == nil; index++ {
		if version := &writes[index].version; version.HasPrevious {
			err = target.bitmap.SetBit(uint64(version.Previous), false)
		}
	}
	return err
}

// getCounts returns the table's size with the applied writes.
func (target *tableStore) getCounts() tableCounts {
	return tableCounts{target.id, target, target.log.RecordCount(), target.rowCount, target.largestKey}
}
