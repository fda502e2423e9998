package ledger

import (
	"sync"

	"github.com/vinterhall/vinterdb/proof"
)

const maxCachedHeaders = 4096

type cacheEntry struct {
	header proof.Header
	batch  *proof.Batch // nil once evicted
}

// batchCache holds the newest consecutive headers, and the decoded batches of the newest of those.
// Replay, receipts and the relay thereby share the one decoding of each batch.
type batchCache struct {
	maxBytes int64

	mutex        sync.RWMutex
	entries      []cacheEntry
	evictedCount int // entries[:evictedCount] have no batch
	byteCount    int64
	// The batches above readHeight stay up to maxUnreadBytes.
	readHeight     proof.Height
	maxUnreadBytes int64
}

func (cache *batchCache) addBatch(batch *proof.Batch) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.entries = append(cache.entries, cacheEntry{batch.Header, batch})
	cache.byteCount += int64(len(batch.EncodeWithContents()))
	cache.evictExcess()
	if len(cache.entries) > maxCachedHeaders {
		cache.evictBatch(0)
		cache.entries, cache.evictedCount = cache.entries[1:], max(cache.evictedCount-1, 0)
	}
}

func (cache *batchCache) evictExcess() {
	for ; cache.byteCount > cache.maxBytes && cache.evictedCount < len(cache.entries)-1; cache.evictedCount++ {
		if cache.entries[cache.evictedCount].header.Height > cache.readHeight && cache.byteCount <= cache.maxUnreadBytes {
			return
		}
		cache.evictBatch(cache.evictedCount)
	}
}

func (cache *batchCache) evictBatch(index int) {
	if entry := &cache.entries[index]; entry.batch != nil {
		cache.byteCount -= int64(len(entry.batch.EncodeWithContents()))
		entry.batch = nil
	}
}

func (cache *batchCache) truncateAfter(height proof.Height) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for last := len(cache.entries) - 1; last >= 0 && cache.entries[last].header.Height > height; last-- {
		cache.evictBatch(last)
		cache.entries, cache.evictedCount = cache.entries[:last], min(cache.evictedCount, last)
	}
}

func (cache *batchCache) findEntry(height proof.Height) (entry cacheEntry, found bool) {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	if len(cache.entries) == 0 {
		return entry, false
	}
	// The subtraction wraps around for a height below the first entry.
	if index := height - cache.entries[0].header.Height; index < proof.Height(len(cache.entries)) {
		return cache.entries[index], true
	}
	return entry, false
}

// EvictCachedBatches drops the decoded batches up to height from memory, and with them the contents of their attachments.
func (store *Store) EvictCachedBatches(height proof.Height) {
	cache := &store.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for ; cache.evictedCount < len(cache.entries) && cache.entries[cache.evictedCount].header.Height <= height; cache.evictedCount++ {
		cache.evictBatch(cache.evictedCount)
	}
}

// RetainBatchesAbove keeps the batches above height decoded, as long as they have at most maxBytes. Replay calls it with each height
// that it reads, so that a lagging node does not also have to read and hash its batches a second time.
func (store *Store) RetainBatchesAbove(height proof.Height, maxBytes int64) {
	cache := &store.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.readHeight, cache.maxUnreadBytes = height, maxBytes
	cache.evictExcess()
}
