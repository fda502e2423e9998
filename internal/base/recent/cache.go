// Package recent provides a cache of the byte slices that were added last.
package recent

import "sync"

// Cache holds the last 16 to 32 MiB that were put. The zero value is empty. It is safe for concurrent use.
type Cache[Key comparable] struct {
	mutex             sync.Mutex
	current, previous map[Key][]byte
	currentBytes      int
}

// Get returns the value of key.
func (cache *Cache[Key]) Get(key Key) (value []byte, found bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if value, found := cache.current[key]; found {
		return value, true
	}
	value, found = cache.previous[key]
	return value, found
}

// Put adds a value, which must not change afterwards.
func (cache *Cache[Key]) Put(key Key, value []byte) {
	const generationBytes, entryOverheadBytes = 16 << 20, 64
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.current == nil || cache.currentBytes >= generationBytes {
		cache.current, cache.previous, cache.currentBytes = map[Key][]byte{}, cache.current, 0
	}
	cache.current[key] = value
	cache.currentBytes += len(value) + entryOverheadBytes
}

// Clear empties the cache.
func (cache *Cache[Key]) Clear() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.current, cache.previous = nil, nil
}
