package execute

import (
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowCache holds the rows of a plan for as long as the plan's outer columns keep their values. A cache without
// outer columns is shared by all goroutines of a run, and the first one that needs it fills it.
type rowCache struct {
	outerSlots  []int
	outerValues []table.Value
	// fillMutex is held while the cache is filled. The other fields are immutable while isFilled is set.
	fillMutex sync.Mutex
	isFilled  atomic.Bool
	// directRunCount counts the runs that have read the table instead of the cache.
	directRunCount atomic.Int64

	rows rowBuffer
	// keys, chains and nextRows index the rows by hash key. nextRows has for each row the next one with its key, or 0.
	keys     keySet
	chains   []rowChain
	nextRows []int32
	// result is the value of a subquery that stores no rows, and nullRows are the rows of IN that have a NULL.
	result   table.Value
	nullRows []int32
	// spilled, unless nil, replaces the rows, or for IN the keys. encoded is a buffer for filling it.
	spilled *spill.Table
	encoded []byte
}

type rowChain struct{ first, last int32 }

// getCache returns the cache that identity has in the run. slots are the slots that it stores.
func (executor *executor) getCache(identity any, outerSlots, slots []int, canSpill bool) *rowCache {
	caches := executor.caches
	if shared := executor.shared; len(outerSlots) == 0 {
		shared.cacheMutex.Lock()
		defer shared.cacheMutex.Unlock()
		if shared.caches == nil {
			shared.caches = map[any]*rowCache{}
		}
		caches = shared.caches
	}
	if caches[identity] == nil {
		account := executor.newAccount()
		if canSpill {
			account.spillPercent = hashSpillPercent
		}
		caches[identity] = &rowCache{
			outerSlots: outerSlots, outerValues: make([]table.Value, len(outerSlots)),
			rows: rowBuffer{slots: slots, account: account}, keys: keySet{account: account},
		}
	}
	return caches[identity]
}

// isValid reports whether the cache is filled for the outer values in row.
func (cache *rowCache) isValid(row []table.Value) bool {
	for index, slot := range cache.outerSlots {
		if row[slot] != cache.outerValues[index] {
			cache.outerValues[index] = row[slot]
			cache.invalidate()
		}
	}
	return cache.isFilled.Load()
}

// ensureFilled calls fill on the empty cache, unless the cache is valid.
func (cache *rowCache) ensureFilled(row []table.Value, fill func() error) error {
	if cache.isValid(row) {
		return nil
	}
	cache.fillMutex.Lock()
	defer cache.fillMutex.Unlock()
	if cache.isFilled.Load() {
		return nil
	}
	cache.removeRows()
	err := fill()
	if err == nil {
		err = cache.finishSpilling()
	}
	cache.isFilled.Store(err == nil)
	return err
}

// addKeyedRow stores row after the earlier rows with the same key.
func (cache *rowCache) addKeyedRow(key []byte, row []table.Value) error {
	keyIndex, isNew, err := cache.keys.addKey(key)
	if err != nil {
		return err
	}
	rowIndex := int32(cache.rows.count)
	if isNew {
		cache.chains = append(cache.chains, rowChain{first: rowIndex, last: rowIndex})
	} else {
		chain := &cache.chains[keyIndex]
		cache.nextRows[chain.last], chain.last = rowIndex, rowIndex
	}
	cache.nextRows = append(cache.nextRows, 0)
	cache.rows.account.size += wordSize
	return cache.rows.appendRow(row)
}

func (cache *rowCache) removeRows() {
	cache.spilled.Release()
	cache.spilled, cache.encoded, cache.rows.account.mustSpill = nil, nil, false
	cache.removeBufferedRows()
}

func (cache *rowCache) removeBufferedRows() {
	cache.rows.reset()
	cache.keys.reset()
	cache.chains, cache.nextRows, cache.nullRows = truncateSlice(cache.chains, wordSize), truncateSlice(cache.nextRows, wordSize), nil
	cache.rows.account.size = 0
}

func (cache *rowCache) invalidate() {
	cache.isFilled.Store(false)
	cache.directRunCount.Store(0)
}

func (cache *rowCache) reset() {
	cache.invalidate()
	clear(cache.outerValues)
	cache.removeRows()
	cache.rows.account.release()
}

// appendHashKey appends the build or probe side of keys. hasNull says that the key equals no other.
func (executor *executor) appendHashKey(buffer []byte, keys []plan.HashKey, isProbe bool) (key []byte, hasNull bool) {
	for _, key := range keys {
		operand := key.Build
		if isProbe {
			operand = key.Probe
		}
		value := operand.EvaluateRetained(&executor.ctx)
		if value.IsNull() && key.Equality.Op != scalar.OpNullSafeEqual {
			return buffer, true
		}
		buffer = key.Equality.Comparator().AppendKey(buffer, value)
	}
	return buffer, false
}
