package state

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxEarlyPrefetchBytes is small, because many batches can wait for their Writer.
	maxEarlyPrefetchBytes = 8 << 20
	// maxPrefetchReads bounds the threads that the Prefetchers of all those batches block.
	maxPrefetchReads = 256
)

// Prefetcher looks up the keys of a batch before its turn, in parallel with other batches. Its Writer then only
// confirms that each result is still current. It is not safe for concurrent use.
type Prefetcher struct {
	base  *Snapshot
	store *Store
	slots slotTable
}

var prefetcherPool = sync.Pool{New: func() any { return new(Prefetcher) }}

// NewPrefetcher returns a Prefetcher on the newest snapshot.
func (store *Store) NewPrefetcher() *Prefetcher {
	prefetcher := prefetcherPool.Get().(*Prefetcher)
	prefetcher.store, prefetcher.base = store, store.Snapshot()
	return prefetcher
}

// Request queues the lookup of a key that the batch may read or write. It copies key.
func (prefetcher *Prefetcher) Request(id table.ID, key []byte, hint Hint) {
	counts := prefetcher.base.getCounts(id)
	if counts.table == nil || counts.table.isDiscarded() || prefetcher.base.isExpiredKeyBucket(id) {
		return
	}
	hash := counts.table.hashKey(key)
	slot := prefetcher.slots.findSlot(counts.table, key, hash)
	if slot == nil {
		slot = prefetcher.slots.addSlot(counts.table, key, hash)
	}
	slot.addHint(hint, counts.versionCount)
}

// CountRequests returns the number of distinct keys so far, which is the index of the next one.
func (prefetcher *Prefetcher) CountRequests() int { return len(prefetcher.slots.slots) }

// LoadCachedRows performs the queued lookups that need no I/O, and returns the indexes of the others.
func (prefetcher *Prefetcher) LoadCachedRows() (remaining []int) {
	slots := prefetcher.slots.slots
	_ = slotLoader{store: prefetcher.store, base: prefetcher.base, isCacheOnly: true}.loadSlots(slots, maxEarlyPrefetchBytes)
	for index := range slots {
		if !slots[index].isLoaded {
			remaining = append(remaining, index)
		}
	}
	return remaining
}

// LoadRows performs the queued lookups. It leaves errors for the Writer to find.
func (prefetcher *Prefetcher) LoadRows() {
	store := prefetcher.store
	_ = slotLoader{store: store, base: prefetcher.base, readSlots: store.prefetchSlots}.loadSlots(prefetcher.slots.slots, maxEarlyPrefetchBytes)
}

// GetLoaded is as in Writer, on the Prefetcher's snapshot. Concurrent calls are safe.
func (prefetcher *Prefetcher) GetLoaded(id table.ID, key []byte) (row Row, isLoaded bool) {
	target := prefetcher.base.getCounts(id).table
	if target == nil {
		return Row{}, true
	}
	return prefetcher.slots.findSlot(target, key, target.hashKey(key)).getRow()
}

// HasSpareReads reports whether the Prefetchers use at most half of their concurrent reads.
func (store *Store) HasSpareReads() bool { return len(store.prefetchSlots) <= maxPrefetchReads/2 }

// AdoptRows takes over the lookups of prefetcher, which then ends, and repeats those that are outdated or missing.
// It must be the batch's first access.
func (writer *Writer) AdoptRows(prefetcher *Prefetcher) error {
	writer.buffers.slots, prefetcher.slots = prefetcher.slots, writer.buffers.slots
	slots, hints, loadedHeight := writer.buffers.slots.slots, primaryHints{buffer: writer.store.layers.Load().active}, prefetcher.base.height
	prefetcher.store, prefetcher.base = nil, nil
	if memorybudget.ShouldReuseBuffer() {
		prefetcherPool.Put(prefetcher)
	}
	for index := range slots {
		slot := &slots[index]
		if loadedHeight != writer.base.height {
			if ahead := index + cpucache.GroupLength/2; ahead < len(slots) && !slots[ahead].hasVersion {
				hints.findHints(&slots[ahead]).Prefetch(slots[ahead].hash)
			}
			if loadedHeight < hints.buffer.baseHeight || !slot.isCurrent(&hints) {
				slot.newestVersion = newestVersion{}
			}
		}
		writer.copyUncommittedVersion(slot)
	}
	return writer.Prefetch()
}

// listRequestedSlots returns the first few slots of the adopted requests [start, end).
func (writer *Writer) listRequestedSlots(start, end int) []keySlot {
	const maxSlotCount = 8
	return writer.buffers.slots.slots[start:min(end, start+maxSlotCount)]
}

// PrefetchSlots starts loading what AdoptRows has for the requests [start, end) into the CPU cache.
func (writer *Writer) PrefetchSlots(start, end int) {
	cpucache.PrefetchSlice(writer.listRequestedSlots(start, end))
}

// PrefetchRows follows PrefetchSlots, and loads their rows.
func (writer *Writer) PrefetchRows(start, end int) {
	const maxRowBytes = 256
	slots := writer.listRequestedSlots(start, end)
	for index := range slots {
		if row := slots[index].row.Data; row != nil {
			cpucache.PrefetchBytes(row[:min(len(row), maxRowBytes)])
		}
	}
}

// GetLoaded is Get if that needs no lookup in the store. Otherwise isLoaded is false.
func (writer *Writer) GetLoaded(id table.ID, key []byte) (row Row, isLoaded bool) {
	target := writer.findTable(id)
	if target == nil {
		return Row{}, true
	}
	return writer.getSlot(target, key).getRow()
}

// getRow accepts a nil receiver.
func (slot *keySlot) getRow() (row Row, isLoaded bool) {
	if slot == nil || slot.row.Data == nil {
		return Row{}, slot != nil && slot.isLoaded
	}
	return slot.row, slot.isLoaded
}

// primaryHints caches the hint tables of an index buffer's primary indexes. One that it found to be nil lacks only later batches.
type primaryHints struct {
	buffer *indexBuffer
	recent [16]struct {
		table *tableStore
		hints *overlay.HintTable
	}
}

func (cache *primaryHints) findHints(slot *keySlot) *overlay.HintTable {
	recent := &cache.recent[slot.table.id%table.ID(len(cache.recent))]
	if recent.table != slot.table {
		recent.table, recent.hints = slot.table, cache.buffer.getChanges(slot.getSpace()).GetHints()
	}
	return recent.hints
}

// isCurrent is true only if no committed batch has written the key since the slot was loaded. All those batches must be in hints.
func (slot *keySlot) isCurrent(hints *primaryHints) bool {
	if !slot.hasVersion {
		_, isWritten := hints.findHints(slot).Get(slot.hash)
		return !isWritten
	}
	isLive, _ := slot.table.bitmap.IsSet(uint64(slot.row.Index)) // The repeated lookup reports an error that matters.
	return isLive
}
