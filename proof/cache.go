package proof

import "sync"

// cacheGenerationBytes bounds the keys in each of the two generations of a verificationCache.
const cacheGenerationBytes = 4 << 20

// verificationCache remembers recent successful verifications. Concurrent requests for one key run
// one verification, which matters because the receipts of a batch all arrive at once.
// The zero value is empty.
type verificationCache[T any] struct {
	mutex             sync.Mutex
	current, previous map[string]*cacheEntry[T]
	currentBytes      int
}

type cacheEntry[T any] struct {
	mutex sync.Mutex
	value *T
}

// getOrVerify returns the cached value of key or the result of verify. It does not cache errors.
// valueBytes estimates the memory that the value retains.
func (cache *verificationCache[T]) getOrVerify(key []byte, valueBytes int, verify func() (*T, error)) (*T, error) {
	entry := cache.getEntry(key, valueBytes)
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.value == nil {
		value, err := verify()
		if err != nil {
			return nil, err
		}
		entry.value = value
	}
	return entry.value, nil
}

func (cache *verificationCache[T]) getEntry(key []byte, valueBytes int) *cacheEntry[T] {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if entry := cache.current[string(key)]; entry != nil {
		return entry
	}
	entry := cache.previous[string(key)]
	if entry == nil {
		entry = new(cacheEntry[T])
	}
	if cache.current == nil || cache.currentBytes > cacheGenerationBytes {
		cache.previous, cache.current, cache.currentBytes = cache.current, map[string]*cacheEntry[T]{}, 0
	}
	cache.current[string(key)] = entry
	cache.currentBytes += len(key) + valueBytes
	return entry
}
