package ledger

import (
	"sort"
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
	// unread has evicted batches above readHeight, in ascending order. When it is full it keeps the older ones, which are read first.
	unread                      []*proof.Batch
	readHeight                  proof.Height
	unreadBytes, maxUnreadBytes int64
}

func countCachedBytes(batch *proof.Batch) int64 { return int64(len(batch.EncodeWithContents())) }

func (cache *batchCache) addBatch(batch *proof.Batch) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.entries = append(cache.entries, cacheEntry{batch.Header, batch})
	cache.byteCount += countCachedBytes(batch)
	for cache.byteCount > cache.maxBytes && cache.evictedCount < len(cache.entries)-1 {
		cache.retainIfUnread(cache.entries[cache.evictedCount].batch)
		cache.evictBatch(cache.evictedCount)
		cache.evictedCount++
	}
	if len(cache.entries) > maxCachedHeaders {
		cache.evictBatch(0)
		cache.entries, cache.evictedCount = cache.entries[1:], max(cache.evictedCount-1, 0)
	}
}

func (cache *batchCache) retainIfUnread(batch *proof.Batch) {
	if byteCount := cache.unreadBytes + countCachedBytes(batch); batch.Header.Height > cache.readHeight && byteCount <= cache.maxUnreadBytes {
		cache.unread, cache.unreadBytes = append(cache.unread, batch), byteCount
	}
}

// countUnreadUpTo returns the number of unread batches at or below height.
func (cache *batchCache) countUnreadUpTo(height proof.Height) int {
	return sort.Search(len(cache.unread), func(index int) bool { return cache.unread[index].Header.Height > height })
}

// keepUnread drops the unread batches outside the indexes [start, end).
func (cache *batchCache) keepUnread(start, end int) {
	for _, dropped := range [...][]*proof.Batch{cache.unread[:start], cache.unread[end:]} {
		for _, batch := range dropped {
			cache.unreadBytes -= countCachedBytes(batch)
		}
		clear(dropped)
	}
	cache.unread = cache.unread[start:end]
}

func (cache *batchCache) evictBatch(index int) {
	if entry := &cache.entries[index]; entry.batch != nil {
		cache.byteCount -= countCachedBytes(entry.batch)
		entry.batch = nil
	}
}

func (cache *batchCache) truncateAfter(height proof.Height) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.keepUnread(0, cache.countUnreadUpTo(height))
	for last := len(cache.entries) - 1; last >= 0 && cache.entries[last].header.Height > height; last-- {
		cache.evictBatch(last)
		cache.entries, cache.evictedCount = cache.entries[:last], min(cache.evictedCount, last)
	}
}

func (cache *batchCache) findEntry(height proof.Height) (entry cacheEntry, found bool) {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	if count := cache.countUnreadUpTo(height); count > 0 && cache.unread[count-1].Header.Height == height {
		return cacheEntry{cache.unread[count-1].Header, cache.unread[count-1]}, true
	} else if len(cache.entries) == 0 {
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
	cache.keepUnread(cache.countUnreadUpTo(height), len(cache.unread))
	for ; cache.evictedCount < len(cache.entries) && cache.entries[cache.evictedCount].header.Height <= height; cache.evictedCount++ {
		cache.evictBatch(cache.evictedCount)
	}
}

// RetainBatchesAbove keeps up to maxBytes of further batches above height decoded. Replay calls it with each height
// that it reads, so that a lagging node does not also have to read and hash its batches a second time.
func (store *Store) RetainBatchesAbove(height proof.Height, maxBytes int64) {
	cache := &store.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.readHeight, cache.maxUnreadBytes = height, maxBytes
	cache.keepUnread(cache.countUnreadUpTo(height), len(cache.unread))
}
