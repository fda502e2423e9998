package archive

import (
	"errors"
	"hash/maphash"
	"sync"
	"time"
)

const (
	cacheShardCount    = 16
	entryOverheadBytes = 160
)

// errLoadAbandoned makes the callers that wait for a load start their own.
var errLoadAbandoned = errors.New("the load was abandoned")

type frameKey struct {
	name  ObjectName
	index int
}

// byteCache is a segmented LRU cache of immutable byte slices. An entry is protected from its second use on, so a scan
// evicts only entries that were used at most once. It is safe for concurrent use.
type byteCache struct {
	seed   maphash.Seed
	shards [cacheShardCount]cacheShard
}

type cacheShard struct {
	mutex                sync.Mutex
	maxBytes             int64
	entries              map[frameKey]*cacheEntry
	loads                map[frameKey]*cacheLoad
	probation, protected entryList
}

type cacheEntry struct {
	key            frameKey
	value          []byte
	isUsed         bool
	list           *entryList
	previous, next *cacheEntry
}

// entryList is a ring, with the most recently used entry after head.
type entryList struct {
	head      cacheEntry
	byteCount int64
}

// cacheLoad is a read in progress. Closing done publishes value and err.
type cacheLoad struct {
	key   frameKey
	done  chan struct{}
	value []byte
	err   error
	// isPrefetch is set for a result of startLoad.
	isPrefetch bool
}

func newByteCache(maxBytes int64) *byteCache {
	cache := &byteCache{seed: maphash.MakeSeed()}
	for index := range cache.shards {
		shard := &cache.shards[index]
		shard.maxBytes, shard.loads = maxBytes/cacheShardCount, map[frameKey]*cacheLoad{}
		shard.removeAll()
	}
	return cache
}

func (shard *cacheShard) removeAll() {
	shard.entries = map[frameKey]*cacheEntry{}
	for _, list := range [...]*entryList{&shard.probation, &shard.protected} {
		*list = entryList{head: cacheEntry{previous: &list.head, next: &list.head}}
	}
}

func (entry *cacheEntry) countBytes() int64 { return int64(cap(entry.value) + entryOverheadBytes) }

func (entry *cacheEntry) unlink() {
	entry.previous.next, entry.next.previous = entry.next, entry.previous
	entry.list.byteCount -= entry.countBytes()
}

func (list *entryList) pushFront(entry *cacheEntry) {
	entry.list, entry.previous, entry.next = list, &list.head, list.head.next
	entry.previous.next, entry.next.previous = entry, entry
	list.byteCount += entry.countBytes()
}

func (shard *cacheShard) useEntry(key frameKey) ([]byte, bool) {
	entry := shard.entries[key]
	if entry == nil {
		return nil, false
	}
	if !entry.isUsed {
		entry.isUsed = true
		return entry.value, true
	}
	entry.unlink()
	shard.protected.pushFront(entry)
	for shard.protected.byteCount > shard.maxBytes/2 {
		oldest := shard.protected.head.previous
		oldest.unlink()
		shard.probation.pushFront(oldest)
	}
	return entry.value, true
}

func (shard *cacheShard) removeEntry(key frameKey) {
	if entry := shard.entries[key]; entry != nil {
		entry.unlink()
		delete(shard.entries, key)
	}
}

// addEntry keeps the new entry even if it exceeds the shard, because its first use may still be to come.
func (shard *cacheShard) addEntry(key frameKey, value []byte) {
	shard.removeEntry(key)
	entry := &cacheEntry{key: key, value: value}
	for shard.probation.byteCount > 0 && shard.probation.byteCount+shard.protected.byteCount+entry.countBytes() > shard.maxBytes {
		shard.removeEntry(shard.probation.head.previous.key)
	}
	shard.entries[key] = entry
	shard.probation.pushFront(entry)
}

func (cache *byteCache) lockShard(key frameKey) *cacheShard {
	shard := &cache.shards[maphash.Comparable(cache.seed, key)%cacheShardCount]
	shard.mutex.Lock()
	return shard
}

func (cache *byteCache) get(key frameKey) (value []byte, found bool) {
	shard := cache.lockShard(key)
	defer shard.mutex.Unlock()
	return shard.useEntry(key)
}

func (cache *byteCache) put(key frameKey, value []byte) {
	shard := cache.lockShard(key)
	defer shard.mutex.Unlock()
	shard.addEntry(key, value)
}

func (cache *byteCache) remove(key frameKey) {
	shard := cache.lockShard(key)
	defer shard.mutex.Unlock()
	shard.removeEntry(key)
}

func (cache *byteCache) clear() {
	for index := range cache.shards {
		shard := &cache.shards[index]
		shard.mutex.Lock()
		shard.removeAll()
		shard.mutex.Unlock()
	}
}

func (shard *cacheShard) addLoad(key frameKey, isPrefetch bool) *cacheLoad {
	load := &cacheLoad{key: key, done: make(chan struct{}), isPrefetch: isPrefetch}
	shard.loads[key] = load
	return load
}

// startLoad returns nil if key is cached or being loaded. Otherwise the caller must call finishLoad.
func (cache *byteCache) startLoad(key frameKey) *cacheLoad {
	shard := cache.lockShard(key)
	defer shard.mutex.Unlock()
	if shard.entries[key] != nil || shard.loads[key] != nil {
		return nil
	}
	return shard.addLoad(key, true)
}

func (cache *byteCache) finishLoad(load *cacheLoad, value []byte, err error) {
	shard := cache.lockShard(load.key)
	defer shard.mutex.Unlock()
	if err == nil {
		shard.addEntry(load.key, value)
	}
	delete(shard.loads, load.key)
	load.value, load.err = value, err
	close(load.done)
}

// load returns the cached value, the result of the running load, or else that of read. It also calls read after waiting prefetchTimeout for a prefetch.
func (cache *byteCache) load(key frameKey, prefetchTimeout time.Duration, read func() ([]byte, error)) ([]byte, error) {
	for {
		shard := cache.lockShard(key)
		if value, found := shard.useEntry(key); found {
			shard.mutex.Unlock()
			return value, nil
		}
		load, isRunning := shard.loads[key]
		if !isRunning {
			load = shard.addLoad(key, false)
		}
		shard.mutex.Unlock()
		if !isRunning {
			value, err := read()
			cache.finishLoad(load, value, err)
		} else if load.isPrefetch {
			select {
			case <-load.done:
			case <-time.After(prefetchTimeout):
				value, err := read()
				if err == nil {
					cache.put(key, value)
				}
				return value, err
			}
		}
		<-load.done
		if !errors.Is(load.err, errLoadAbandoned) {
			cache.get(key) // Counts the use.
			return load.value, load.err
		}
	}
}
