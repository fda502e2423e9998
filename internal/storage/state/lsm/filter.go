package lsm

import (
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	// missesBeforeFilter is the number of seeks for absent keys after which a space gets a filter.
	missesBeforeFilter = 8192
	// A filter has 0.5% false positives at its capacity, and 3% at twice as many keys.
	filterBitsPerKey        = 16
	lookupsPerFalsePositive = 32
)

// keyFilter is a Bloom filter over the keys of one space, and can omit removed ones. The bits of a key lie in one word, so a
// lookup costs one cache miss however large the space is, where a seek reads blocks of every run.
type keyFilter struct {
	words []atomic.Uint64
	// valueCount is the argument of cutPrefix for each key.
	valueCount int
	// keyCount omits keys whose bits were all set already.
	keyCount atomic.Int64
}

func (filter *keyFilter) hashKey(key []byte) uint64 {
	return sortedrun.HashKey(cutPrefix(key, filter.valueCount))
}

func (filter *keyFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	return filter.locateHash(sortedrun.HashKey(key))
}

func (filter *keyFilter) locateHash(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, mask := sortedrun.LocateHash(hash, len(filter.words))
	return &filter.words[index], mask
}

func (filter *keyFilter) addHash(hash uint64) {
	if word, mask := filter.locateHash(hash); word.Load()&mask != mask {
		word.Or(mask)
		filter.keyCount.Add(1)
	}
}

// filterWriter adds hashes to a filter in groups, so that their cache misses overlap.
type filterWriter struct {
	filter *keyFilter
	hashes []uint64
}

func (writer *filterWriter) addKey(key []byte) (hash uint64) {
	if len(writer.hashes) == cpucache.GroupLength {
		writer.flushHashes()
	}
	hash = writer.filter.hashKey(key)
	word, _ := writer.filter.locateHash(hash)
	cpucache.PrefetchValue(word)
	writer.hashes = append(writer.hashes, hash)
	return hash
}

func (writer *filterWriter) flushHashes() {
	for _, hash := range writer.hashes {
		writer.filter.addHash(hash)
	}
	writer.hashes = writer.hashes[:0]
}

// filterState holds the filter of one space. A background scan builds one when the gap cache
// has proved useless for the space, which is the case for random keys.
type filterState struct {
	// Both filters receive the keys of every commit, and change only under DB.commitMutex. complete answers
	// the lookups until building replaces it. All nodes outgrow a filter at once, so none can do without it.
	building    *keyFilter
	complete    atomic.Pointer[keyFilter]
	missCount   atomic.Int64
	isRefused   atomic.Bool
	hadLongSeek atomic.Bool
	_           [cpucache.LineBytes]byte
	// seekCount counts the reads of several runs since the last merge began.
	seekCount atomic.Uint64

	// fileBytes is the valid length of the file that holds complete, or 0. DB.commitMutex guards both fields.
	fileBytes     int64
	unsavedHashes []byte

	covering coveringFilter
}

// filterUpdate adds the keys of one commit to the filters of a space. The zero value has nothing to flush.
type filterUpdate struct {
	state              *filterState
	building, complete filterWriter
	// covering has the two filters of filterState.covering.
	covering [2]filterWriter
}

func (state *filterState) beginUpdate() filterUpdate {
	covering := [2]filterWriter{{filter: state.covering.building}, {filter: state.covering.complete.Load()}}
	return filterUpdate{state, filterWriter{filter: state.building}, filterWriter{filter: state.complete.Load()}, covering}
}

func (update *filterUpdate) addKey(key []byte, isRemoved bool) {
	for index := range update.covering {
		if update.covering[index].filter != nil {
			update.covering[index].addKey(key)
		}
	}
	if isRemoved {
		return
	}
	if update.building.filter != nil {
		update.building.addKey(key)
	}
	if update.complete.filter != nil {
		update.state.unsavedHashes = canon.AppendUint64(update.state.unsavedHashes, update.complete.addKey(key))
	}
}

func (update *filterUpdate) flushHashes() {
	update.building.flushHashes()
	update.complete.flushHashes()
	update.covering[0].flushHashes()
	update.covering[1].flushHashes()
}

// excludesKey takes a result of cutPrefix.
func (state *filterState) excludesKey(key []byte, valueCount int) bool {
	return state.complete.Load().excludesKey(key, valueCount)
}

// excludesKey accepts a nil receiver.
func (filter *keyFilter) excludesKey(key []byte, valueCount int) bool {
	if filter == nil || filter.valueCount != valueCount {
		return false
	}
	word, mask := filter.locateKey(key)
	return word.Load()&mask != mask
}

func (db *DB) getFilterState(space Space) *filterState { return db.filters.GetOrAdd(space, nil) }

// computeFilterCapacity returns the number of keys for which to size a filter. A small space can double with each sync point, and
// its spare room costs little.
func (db *DB) computeFilterCapacity(keyCount int64) int64 {
	const spareFactor, budgetShare = 4, 64
	return keyCount + min(spareFactor*keyCount, db.options.FilterBytes*8/budgetShare/filterBitsPerKey)
}

// needsLargerFilter reports whether a filter is full, and its replacement would be at least twice as large.
func (db *DB) needsLargerFilter(filter *keyFilter) bool {
	keyCount, capacity := filter.keyCount.Load(), 64*int64(len(filter.words))/filterBitsPerKey
	return keyCount > capacity && db.computeFilterCapacity(keyCount) > 2*capacity
}

// recordMiss counts a seek for an absent key, and starts building a filter if one is needed.
func (db *DB) recordMiss(space Space, state *filterState, valueCount int) {
	weight := int64(1)
	if filter := state.complete.Load(); filter != nil {
		if !db.needsLargerFilter(filter) {
			return
		}
		weight = lookupsPerFalsePositive
	}
	if count := state.missCount.Add(weight); count < missesBeforeFilter || count-weight >= missesBeforeFilter {
		return
	}
	db.startBackgroundWork(func() error { return db.buildFilter(space, state, valueCount) })
}

// buildFilter replaces the filter of a space. If the memory budget allows no useful one, it leaves
// missCount above its limit, so that there is no further attempt before DropBases.
func (db *DB) buildFilter(space Space, state *filterState, valueCount int) error {
	// Until the first filter is complete, every absent key costs a seek.
	pacer := &pacing.Pacer{CanPause: func() bool { return state.complete.Load() != nil && db.canPause() }}
	if base := db.getBaseSpace(space); base != nil {
		base.index.StartLoadingFilters()
	}
	filter := db.startFilter(state, db.estimateKeyCount(space), valueCount)
	if filter == nil {
		state.isRefused.Store(true)
		return nil
	}
	writer := filterWriter{filter: filter}
	if err := db.visitKeys(space, pacer, func(key []byte) { writer.addKey(key) }); err != nil {
		return err
	}
	writer.flushHashes()
	db.commitMutex.Lock()
	defer db.commitMutex.Unlock()
	state.building, state.fileBytes = nil, 0
	state.complete.Store(filter)
	state.missCount.Store(0)
	return nil
}

func (state *filterState) allowRebuild() {
	if state.isRefused.Swap(false) {
		state.missCount.Store(0)
	}
}

// estimateKeyCount returns an upper bound.
func (db *DB) estimateKeyCount(space Space) (keyCount int64) {
	if content := db.getSpace(space); content != nil {
		for _, run := range content.runs {
			keyCount += int64(run.EntryCount - run.RemovedCount)
		}
	}
	return keyCount
}

// startFilter installs an empty filter between two commits, so that each key is either visible to
// a later scan or added by its commit.
func (db *DB) startFilter(state *filterState, keyCount int64, valueCount int) *keyFilter {
	db.commitMutex.Lock()
	defer db.commitMutex.Unlock()
	var oldWordCount, oldKeyCount int64
	if old := state.complete.Load(); old != nil {
		oldWordCount, oldKeyCount = int64(len(old.words)), old.keyCount.Load()
	}
	capacity := max(db.computeFilterCapacity(keyCount), missesBeforeFilter)
	wordCount := max(min(capacity*filterBitsPerKey/64, db.options.FilterBytes/8-db.filterWordCount+oldWordCount), oldWordCount)
	// A filter of the same size is better if many keys of the old one have moved to base runs.
	if wordCount == oldWordCount && 4*keyCount > 3*oldKeyCount || wordCount*64 < capacity*sortedrun.FilterProbeCount {
		return nil
	}
	db.filterWordCount += wordCount - oldWordCount
	state.building = &keyFilter{words: make([]atomic.Uint64, wordCount), valueCount: valueCount}
	return state.building
}

// visitKeys bypasses the block cache.
func (db *DB) visitKeys(space Space, pacer *pacing.Pacer, visit func(key []byte)) error {
	const keysPerStep = 256
	current, err := db.acquireView()
	if err != nil {
		return err
	}
	defer current.release()
	var merger sortedrun.Merger
	if content := current.spaces[space]; content != nil {
		merger = sortedrun.NewSequentialMerger(listRuns(content.runs), readAheadBytes)
	}
	for entry, count := merger.Next(), 0; entry != nil; entry, count = merger.Next(), count+1 {
		if count%keysPerStep == 0 {
			if db.isClosed.Load() {
				return ErrClosed
			}
			pacer.PauseIfDue()
		}
		if !entry.IsRemoved {
			visit(entry.Key)
		}
	}
	return merger.Err()
}
