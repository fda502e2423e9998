package state

import (
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	hintSlotBytes = 8
	// A slot is 0, or has the low bits of a key's hash above 1 + a version index of hintVersionBits.
	hintVersionBits = 44
)

// hintCache remembers the versions that lookups found in the LSM, where a seek visits a file of every level.
// It is direct-mapped and never invalidated: a reader checks the key and the live bit of each hint.
type hintCache struct {
	getSlots func() []atomic.Uint64
}

func newHintCache(capacityBytes int64) hintCache {
	return hintCache{sync.OnceValue(func() []atomic.Uint64 { return make([]atomic.Uint64, min(1+capacityBytes/hintSlotBytes, 1<<30)) })}
}

func (cache hintCache) findSlot(hash uint32) *atomic.Uint64 {
	slots := cache.getSlots()
	return &slots[uint64(hash)*uint64(len(slots))>>32]
}

func (cache hintCache) getHint(hash uint32) (index uint64, found bool) {
	index = cache.findSlot(hash).Load() - uint64(hash)<<hintVersionBits - 1
	return index, index < 1<<hintVersionBits-1
}

func (cache hintCache) putHint(hash uint32, index uint64) {
	cache.findSlot(hash).Store(uint64(hash)<<hintVersionBits + index + 1)
}

// cacheParentHints copies the hints of an index buffer for the parents of foreign keys. New rows mostly refer to recent
// parents, which every node would otherwise seek in the LSM as soon as they have left the index buffers.
func (store *Store) cacheParentHints(point *syncPoint) {
	for _, changed := range point.tables {
		if id := changed.table.id; len(store.Snapshot().catalog.ListReferences(id)) > 0 {
			for hash, index := range point.indexes.getChanges(newSpace(spaceLive, id, table.PrimaryIndex)).GetHints().Range {
				store.hints.putHint(hash, index)
			}
		}
	}
}
