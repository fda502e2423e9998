package execute

import (
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A spilled rowCache is a spill.Table, in which rows without a key have the empty one. Joins probe it row by row as they
// do the hash table, so they keep their order, at a read of a page for each probe.

// storeRow adds the current row to cache. key is nil in a cache without keys.
func (executor *executor) storeRow(cache *rowCache, key []byte) (err error) {
	switch {
	case cache.spilled != nil:
		cache.encoded = appendSlots(cache.encoded[:0], cache.rows.slots, executor.ctx.Row)
		return cache.spilled.AddRecord(key, cache.encoded)
	case key == nil:
		err = cache.rows.appendRow(executor.ctx.Row)
	default:
		err = cache.addKeyedRow(key, executor.ctx.Row)
	}
	if err != nil || !cache.rows.account.mustSpill {
		return err
	}
	return executor.spillCache(cache, cache.writeRows)
}

// spillCache empties cache, after writeRecords has copied its content to cache.spilled.
func (executor *executor) spillCache(cache *rowCache, writeRecords func() error) error {
	account := cache.rows.account
	size := account.chooseSortSize()
	cache.spilled = spill.NewTable(executor.shared.Spill, size, executor.checkCanceled)
	if err := writeRecords(); err != nil {
		return err
	}
	cache.removeBufferedRows()
	account.release()
	return account.charge(size)
}

func (cache *rowCache) writeRows() (err error) {
	writeRow := func(key []byte, row []table.Value) error {
		cache.encoded = appendValues(cache.encoded[:0], row)
		return cache.spilled.AddRecord(key, cache.encoded)
	}
	for index := 0; len(cache.chains) == 0 && index < cache.rows.count && err == nil; index++ {
		err = writeRow(nil, cache.rows.getRow(index))
	}
	for keyIndex, chain := range cache.chains {
		for index, hasNext := chain.first, true; hasNext && err == nil; index, hasNext = cache.nextRows[index], cache.nextRows[index] != 0 {
			err = writeRow(cache.keys.getKey(keyIndex), cache.rows.getRow(int(index)))
		}
	}
	return err
}

// finishSpilling follows the last row.
func (cache *rowCache) finishSpilling() error {
	if cache.spilled == nil {
		return nil
	}
	size, err := cache.spilled.Finish()
	if cache.encoded = nil; err != nil {
		return err
	}
	cache.rows.account.release()
	return cache.rows.account.charge(size)
}

// visitSpilled passes the encoded rows of a spilled cache that have key to visit.
func (executor *executor) visitSpilled(cache *rowCache, key []byte, visit func(encoded []byte) error) error {
	if len(executor.idleReaders) == 0 {
		executor.idleReaders = append(executor.idleReaders, new(spill.TableReader))
	}
	last := len(executor.idleReaders) - 1
	reader := executor.idleReaders[last]
	executor.idleReaders = executor.idleReaders[:last]
	err := reader.VisitValues(cache.spilled, key, visit)
	executor.idleReaders = append(executor.idleReaders, reader)
	return err
}
