package execute

import (
	"bytes"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// deferredRows has the rows that a set operation can no longer decide on in memory. Sorting brings those of one key
// together with its counts, and a second sort restores the order of the selected ones.
//
// A record's value is a varint that adds to the key's count, or the longer encoding of a row's number and slots.
type deferredRows struct {
	*executor
	spillBuffers
	slots   []int
	records *spill.Sorter
	// sortAccount pays for the sorts, of sortSize each.
	sortAccount *memoryAccount
	sortSize    int
	rowCount    uint64
}

// distinctOperation makes DISTINCT an EXCEPT without a right input.
var distinctOperation = &plan.Intersect{IsExcept: true}

// deferRows moves the keys of seen to disk, each with the result of getCount. Later rows are stored with slots.
func (seen *distinctFilter) deferRows(slots []int, getCount func(keyIndex int) int) (*deferredRows, error) {
	size := seen.keys.account.chooseSortSize()
	deferred := &deferredRows{executor: seen.executor, slots: slots, records: seen.newExternalSorter(size), sortAccount: seen.newAccount(), sortSize: size}
	for index := range seen.keys.ends {
		if err := deferred.addCount(seen.keys.getKey(index), getCount(index)); err != nil {
			return deferred, err
		}
	}
	seen.removeKeys()
	return deferred, deferred.sortAccount.charge(2 * size)
}

// addCount must precede the key's rows.
func (deferred *deferredRows) addCount(key []byte, count int) error {
	deferred.value = canon.AppendVarint(deferred.value[:0], int64(count))
	return deferred.records.AddRecord(key, deferred.value)
}

// addRow stores the current row.
func (deferred *deferredRows) addRow(key []byte) error {
	deferred.value = appendSlots(appendRowNumber(deferred.value[:0], deferred.rowCount), deferred.slots, deferred.ctx.Row)
	deferred.rowCount++
	return deferred.records.AddRecord(key, deferred.value)
}

// emitSelected accepts nil, as does release.
func (deferred *deferredRows) emitSelected(operation *plan.Intersect, emit func() error) error {
	if deferred == nil {
		return nil
	}
	selected, count := deferred.newExternalSorter(deferred.sortSize), 0
	defer selected.Release()
	err := deferred.records.VisitSorted(func(key, value []byte) error {
		if !bytes.Equal(key, deferred.key) {
			deferred.key, count = append(deferred.key[:0], key...), 0
		}
		if len(value) < rowNumberLength {
			reader := canon.NewReader(value)
			count += int(reader.ReadVarint())
		} else if selectRow(operation, &count) {
			return selected.AddRecord(value[:rowNumberLength], value[rowNumberLength:])
		}
		return nil
	})
	if err != nil {
		return err
	}
	return selected.VisitSorted(func(_, value []byte) error { return deferred.emitEncoded(deferred.slots, value, emit) })
}

func (deferred *deferredRows) release() {
	if deferred != nil {
		deferred.records.Release()
		deferred.sortAccount.release()
	}
}
