package lsm

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
)

const (
	// missesBeforeFilter is the number of seeks for absent keys after which a space gets a filter.
	missesBeforeFilter = 8192
	filterBitsPerKey   = 16
	// A filter is replaced when added keys leave it fewer bits per key, at 3% false positives.
	minFilterBitsPerKey = 8
	filterProbeCount    = 4
)

// keyFilter is a Bloom filter over all keys of one space. The bits of a key lie in one word, so a
// lookup costs one cache miss however large the space is, where Pebble opens one file per level.
type keyFilter struct {
	seed  maphash.Seed
	words []atomic.Uint64
	// keyCount omits keys whose bits were all set already.
	keyCount atomic.Int64
}

func (filter *keyFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := maphash.Bytes(filter.seed, key)
	for probe := range filterProbeCount {
		mask |= 1 << (hash >> (6 * probe) % 64)
	}
	index, _ := bits.Mul64(hash, uint64(len(filter.words)))
	return &filter.words[index], mask
}

func (filter *keyFilter) addKey(key []byte) {
	if word, mask := filter.locateKey(key); word.Load()&mask != mask {
		word.Or(mask)
		filter.keyCount.Add(1)
	}
}

// filterState holds the filter of one space. Filters are not stored: a background scan builds one
// when the gap cache has proved useless for the space, which is the case for random keys.
type filterState struct {
	// filter receives the keys of every commit. It answers lookups only once it is complete.
	filter    *keyFilter // Guarded by DB.commitMutex.
	complete  atomic.Pointer[keyFilter]
	missCount atomic.Int64
}

func (state *filterState) excludesKey(key []byte) bool {
	filter := state.complete.Load()
	if filter == nil {
		return false
	}
	word, mask := filter.locateKey(key)
	return word.Load()&mask != mask
}

func (db *DB) getFilterState(space Space) *filterState {
	state, _ := db.filters.LoadOrStore(space, new(filterState))
	return state.(*filterState)
}

// recordMiss counts a seek for an absent key, and starts building a filter if one is needed.
func (db *DB) recordMiss(space Space, state *filterState) {
	if filter := state.complete.Load(); filter != nil && filter.keyCount.Load()*minFilterBitsPerKey <= 64*int64(len(filter.words)) {
		return
	}
	if state.missCount.Add(1) != missesBeforeFilter {
		return
	}
	db.closeMutex.RLock()
	defer db.closeMutex.RUnlock()
	if !db.isClosed.Load() {
		db.filterBuilds.Go(func() {
			if err := db.buildFilter(space, state); err != nil && !db.isClosed.Load() {
				db.reportFailure(err)
			}
		})
	}
}

// buildFilter replaces the filter of a space. If the memory budget allows no useful one, it leaves
// missCount above its limit, so that there is no further attempt.
func (db *DB) buildFilter(space Space, state *filterState) error {
	var keyCount int64
	if err := db.visitKeys(space, func([]byte) { keyCount++ }); err != nil {
		return err
	}
	filter := db.replaceFilter(state, max(keyCount, missesBeforeFilter))
	if filter == nil {
		return nil
	}
	if err := db.visitKeys(space, filter.addKey); err != nil {
		return err
	}
	state.complete.Store(filter)
	state.missCount.Store(0)
	return nil
}

// replaceFilter installs an empty filter between two commits, so that each key is either visible to
// a later scan or added by its commit.
func (db *DB) replaceFilter(state *filterState, keyCount int64) *keyFilter {
	db.commitMutex.Lock()
	defer db.commitMutex.Unlock()
	var oldWordCount int64
	if state.filter != nil {
		oldWordCount = int64(len(state.filter.words))
	}
	wordCount := min(keyCount*filterBitsPerKey/64, db.options.FilterBytes/8-db.filterWordCount+oldWordCount)
	if wordCount <= oldWordCount || wordCount*64 < keyCount*filterProbeCount {
		return nil
	}
	db.filterWordCount += wordCount - oldWordCount
	state.complete.Store(nil)
	state.filter = &keyFilter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, wordCount)}
	return state.filter
}

func (db *DB) visitKeys(space Space, visit func(key []byte)) error {
	iterator, err := db.NewIterator(space)
	if err != nil {
		return err
	}
	defer iterator.Close()
	for iterator.Next() {
		if db.isClosed.Load() {
			return ErrClosed
		}
		visit(iterator.Key())
	}
	return iterator.Err()
}
