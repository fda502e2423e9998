package state

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxEarlyPrefetchBytes is small, because many batches can wait for their Writer.
const maxEarlyPrefetchBytes = 8 << 20

// Prefetcher looks up the keys of a batch before its turn, in parallel with other batches. Its Writer then only
// confirms that each result is still current. It is not safe for concurrent use.
type Prefetcher struct {
	base  *Snapshot
	store *Store
	slots slotTable

	uniqueKeys     []uniqueKeyLookup
	uniqueKeyBytes []byte
	absent         absentKeys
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

// RequestUniqueKey queues the lookup of a key that the batch may add to a unique secondary index. It copies key.
func (prefetcher *Prefetcher) RequestUniqueKey(id table.ID, index *table.Index, key []byte) {
	if target := prefetcher.base.getCounts(id).table; target != nil {
		prefetcher.uniqueKeyBytes = append(prefetcher.uniqueKeyBytes, key...)
		prefetcher.uniqueKeys = append(prefetcher.uniqueKeys, uniqueKeyLookup{target, index, prefetcher.uniqueKeyBytes[len(prefetcher.uniqueKeyBytes)-len(key):]})
	}
}

// LoadRows performs the queued lookups. It leaves errors for the Writer to find.
func (prefetcher *Prefetcher) LoadRows() {
	_ = slotLoader{prefetcher.store, prefetcher.base}.loadSlots(prefetcher.slots.slots, maxEarlyPrefetchBytes)
	prefetcher.absent = prefetcher.store.findAbsentKeys(prefetcher.uniqueKeys)
	clear(prefetcher.uniqueKeys)
	prefetcher.uniqueKeys, prefetcher.uniqueKeyBytes = prefetcher.uniqueKeys[:0], prefetcher.uniqueKeyBytes[:0]
}

// AdoptRows takes over the lookups of prefetcher, which then ends, and repeats those that are outdated or missing.
// It must be the batch's first access.
func (writer *Writer) AdoptRows(prefetcher *Prefetcher) error {
	writer.buffers.slots, prefetcher.slots = prefetcher.slots, writer.buffers.slots
	slots, layers, loadedHeight := writer.buffers.slots.slots, writer.store.layers.Load(), prefetcher.base.height
	writer.absent = prefetcher.absent
	prefetcher.store, prefetcher.base, prefetcher.absent = nil, nil, absentKeys{}
	prefetcherPool.Put(prefetcher)
	for index := range slots {
		slot := &slots[index]
		if loadedHeight != writer.base.height {
			if ahead := index + cpucache.GroupLength/2; ahead < len(slots) && !slots[ahead].hasVersion {
				layers.active.getTree(slots[ahead].getSpace()).GetHints().Prefetch(slots[ahead].hash)
			}
			if loadedHeight < layers.active.baseHeight || !slot.isCurrent(layers.active) {
				slot.newestVersion = newestVersion{}
			}
		}
		writer.copyUncommittedVersion(slot)
	}
	return writer.Prefetch()
}

// isCurrent is true only if no committed batch has written the key since the slot was loaded. All those batches must be in changes.
func (slot *keySlot) isCurrent(changes *indexBuffer) bool {
	if !slot.hasVersion {
		_, isWritten := changes.getTree(slot.getSpace()).GetHints().Get(slot.hash)
		return !isWritten
	}
	isLive, _ := slot.table.bitmap.IsSet(uint64(slot.row.Index)) // The repeated lookup reports an error that matters.
	return isLive
}
