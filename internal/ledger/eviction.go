package ledger

import (
	"math"
	"sync"

	"github.com/vinterhall/vinterdb/internal/durable"
)

// The ledger is a third of what a party node writes, and is rarely read after its replay. So the store evicts its
// older pages from the kernel's cache. They would otherwise displace rows, and reusing a page that was just freed is
// cheaper than allocating another (journal/ledger-store.md).
const (
	// cachedSegmentCount covers the batches that a restarted node or its sibling reads again.
	cachedSegmentCount = 2
	// evictionStepBytes is a multiple of the largest unit in which the kernel caches a file.
	evictionStepBytes = 2 << 20
)

// pageEvictor evicts the pages behind one sequential pass over the segments. The zero value is ready for use.
type pageEvictor struct {
	mutex      sync.Mutex
	evictedEnd location
}

func (evictor *pageEvictor) advanceTo(end location, segments *segmentReader) {
	end -= end % evictionStepBytes
	evictor.mutex.Lock()
	previous := evictor.evictedEnd
	evictor.evictedEnd = end
	evictor.mutex.Unlock()
	// The bound keeps the first call from visiting every segment.
	const maxSegmentCount = 4
	for age := range min(max(0, int64(end.segment())-int64(previous.segment())), maxSegmentCount) {
		segments.evictPrefix(end.segment()-1-uint32(age), math.MaxUint32)
	}
	if end != previous && end.offset() > 0 {
		segments.evictPrefix(end.segment(), end.offset())
	}
}

// evictPrefix ignores errors, because eviction is only advice.
func (reader *segmentReader) evictPrefix(number uint32, length int64) {
	if path, err := reader.findPath(number); err == nil {
		_ = durable.EvictCachedPages(reader.options.FS, path, length)
	}
}

// findEvictableEnd returns the location before which no page needs to stay cached, if the records end at end.
func findEvictableEnd(end location) location {
	if end.segment() <= cachedSegmentCount {
		return 0
	}
	return end - newLocation(cachedSegmentCount, 0)
}

// requestEviction reports that the synced records have grown from previousEnd to end. It does not block.
func (store *Store) requestEviction(previousEnd, end location) {
	store.evictableEnd.Store(uint64(findEvictableEnd(end)))
	if previousEnd != 0 && previousEnd/evictionStepBytes != end/evictionStepBytes {
		select {
		case store.evictionRequests <- struct{}{}:
		default:
		}
	}
}

func (store *Store) serveEvictionRequests() {
	var evictor pageEvictor
	for {
		select {
		case <-store.lifetime.Done():
			return
		case <-store.evictionRequests:
			evictor.advanceTo(location(store.evictableEnd.Load()), store.segments)
		}
	}
}
