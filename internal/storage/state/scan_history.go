package state

import (
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
)

// rememberedBufferCount is the number of index buffers after a scan that keep the index's changes in a tree. A scan that
// comes later has to sort those changes first.
const rememberedBufferCount = 16

// scanHistory is what the scans of one index have left for later ones.
type scanHistory struct {
	// lastBufferNumber is that of the active index buffer during the last scan, or 0.
	lastBufferNumber atomic.Uint64
	emptySpans       emptySpanCache
}

func (store *Store) getScanHistory(space lsm.Space) *scanHistory {
	if history := store.scans.Get(space); history != nil {
		return history
	}
	return store.scans.GetOrAdd(space, nil)
}

func (history *scanHistory) recordScan(active *indexBuffer) {
	if history.lastBufferNumber.Load() < active.number {
		history.lastBufferNumber.Store(active.number)
	}
}

// expectsScans takes a history that may be nil.
func (history *scanHistory) expectsScans(active *indexBuffer) bool {
	if history == nil {
		return false
	}
	number := history.lastBufferNumber.Load()
	return number > 0 && active.number <= number+rememberedBufferCount
}
