package lsm

import (
	"cmp"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
)

// The absence of a random key from ten base runs takes about 30 CPU cache misses, and one in a thousand reads the archive. A space
// with many such lookups therefore gets a covering filter: one keyFilter with the keys of all its entries, local or not. Each key
// of a later base run passes through a commit, so the filter stays complete. It is not stored, and lookups work without it.

const (
	// A lookup in the base runs costs about as much as adding keysPerLookup keys to a covering filter.
	keysPerLookup = 64
	// A covering filter has room for coveringGrowthFactor times its first keys, as far as the budget allows, and is refused below minCoveringBitsPerKey.
	coveringGrowthFactor, minCoveringBitsPerKey = 4, 6
	// Covering filters leave 1/localBudgetDivisor of Options.FilterBytes to the others.
	localBudgetDivisor = 8
)

// coveringFilter receives the keys of every commit in both of its filters, which change only under DB.commitMutex.
type coveringFilter struct {
	building *keyFilter
	complete atomic.Pointer[keyFilter]
	// lookupCount counts the absent keys that complete has not ruled out, since the last attempt to build it.
	lookupCount atomic.Int64
	isBuilding  atomic.Bool
}

// excludesFromBase is baserun.Index.ExcludesKey for a space with random keys.
func (base *baseSpace) excludesFromBase(key []byte, valueCount int) bool {
	covering := &base.filter.covering
	if covering.complete.Load().excludesKey(key, valueCount) {
		return true
	} else if !base.index.ExcludesKey(key, baserun.FilterValues(valueCount)) {
		return false
	}
	if covering.lookupCount.Add(1) >= base.countLookupsBeforeFilter() && !covering.isBuilding.Load() && !covering.isBuilding.Swap(true) {
		base.db.startBackgroundWork(func() error {
			defer covering.isBuilding.Store(false)
			defer covering.lookupCount.Store(0)
			base.buildCoveringFilter(valueCount)
			return nil
		})
	}
	return true
}

func (base *baseSpace) countLookupsBeforeFilter() int64 {
	return max(missesBeforeFilter, base.index.EstimateKeyCount()/keysPerLookup)
}

// buildCoveringFilter gives up after an error, which a lookup that needs the same data reports.
func (base *baseSpace) buildCoveringFilter(valueCount int) {
	db, covering := base.db, &base.filter.covering
	if !base.index.IsSearchedEverywhere() {
		return
	}
	filter := db.startCoveringFilter(covering, base.index.EstimateKeyCount()+db.estimateKeyCount(base.space), valueCount)
	if filter == nil {
		return
	}
	writer := filterWriter{filter: filter}
	addKey := func(key []byte) { writer.addKey(key) }
	pacer := &pacing.Pacer{CanPause: db.canPause, GetUrgency: func() float64 {
		return float64(covering.lookupCount.Load())/float64(base.countLookupsBeforeFilter()) - 1
	}}
	err := db.visitKeys(base.space, pacer, addKey)
	if current := db.getBaseSpace(base.space); err == nil && current != nil { // Entries only move down, so the base runs come last.
		err = current.index.VisitKeys(db.lifetime, pacer, addKey)
	}
	writer.flushHashes()
	db.commitMutex.Lock()
	defer db.commitMutex.Unlock()
	if covering.building = nil; err == nil {
		filter = covering.complete.Swap(filter)
	}
	db.releaseFilter(filter)
}

// startCoveringFilter is like startFilter. It returns nil unless the filter would be useful, and twice as large as the present one.
func (db *DB) startCoveringFilter(covering *coveringFilter, keyCount int64, valueCount int) *keyFilter {
	db.commitMutex.Lock()
	defer db.commitMutex.Unlock()
	oldWordCount, budget := int64(len(cmp.Or(covering.complete.Load(), new(keyFilter)).words)), db.options.FilterBytes/8
	wordCount, maxWordCount := coveringGrowthFactor*keyCount*filterBitsPerKey/64, budget-budget/localBudgetDivisor-db.filterWordCount+oldWordCount
	if 2*wordCount > maxWordCount { // It could not grow again.
		wordCount = maxWordCount
	}
	if wordCount < 2*oldWordCount || wordCount*64 < keyCount*minCoveringBitsPerKey {
		return nil
	}
	db.filterWordCount += wordCount
	covering.building = &keyFilter{words: make([]atomic.Uint64, wordCount), valueCount: valueCount}
	return covering.building
}

// releaseFilter returns the memory of a filter, which may be nil, to the budget. It requires DB.commitMutex.
func (db *DB) releaseFilter(filter *keyFilter) {
	if filter != nil {
		db.filterWordCount -= int64(len(filter.words))
	}
}
