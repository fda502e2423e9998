package execute

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/proof/table"
)

// sortEntry stands for the key and the row with its index.
type sortEntry struct {
	// prefix has the first bytes of the key, which decide most comparisons.
	prefix uint64
	index  int
}

const (
	sortEntrySize = 2 * wordSize
	// minTruncatedSize is the memory below which a sort does not drop the rows beyond its limit.
	minTruncatedSize = 32 << 10
)

// sortKeys returns an entry for each of keys, in ascending order and stable. It reuses the memory of entries.
// An error is in executor.ctx.
func (executor *executor) sortKeys(entries []sortEntry, keys *keyList) []sortEntry {
	entries = slices.Grow(entries[:0], len(keys.ends))
	for index := range keys.ends {
		var prefix [wordSize]byte
		copy(prefix[:], keys.getKey(index))
		entries = append(entries, sortEntry{prefix: binary.BigEndian.Uint64(prefix[:]), index: index})
	}
	const comparisonsPerCheck = 1 << 12
	comparisonCount := 1
	slices.SortFunc(entries, func(left, right sortEntry) int {
		// After a cancellation all entries are equal, which ends the sort in linear time.
		if comparisonCount%comparisonsPerCheck == 0 && executor.ctx.CheckCanceled() {
			return 0
		}
		comparisonCount++
		if left.prefix != right.prefix {
			return cmp.Compare(left.prefix, right.prefix)
		}
		return cmp.Or(bytes.Compare(keys.getKey(left.index), keys.getKey(right.index)), left.index-right.index)
	})
	return entries
}

// appendSortKey appends bytes whose order is that of keys.
func (executor *executor) appendSortKey(buffer []byte, keys []plan.SortKey) []byte {
	for _, key := range keys {
		start := len(buffer)
		buffer = key.Value.Type.AppendKey(buffer, key.Value.EvaluateRetained(&executor.ctx))
		for index := start; key.IsDescending && index < len(buffer); index++ {
			buffer[index] = ^buffer[index]
		}
	}
	return buffer
}

// sorter holds rows with their encoded sort keys.
type sorter struct {
	*executor
	order   []plan.SortKey
	rows    rowBuffer
	keys    keyList
	entries []sortEntry
	// keptCount is the number of leading rows that are needed. Once there are that many, cutoff is a key from which on none is.
	keptCount int
	cutoff    []byte
	key       []byte
	// external replaces rows and keys once they have spilled.
	external *spill.Sorter
	encoded  []byte
}

func (executor *executor) newSorter(order []plan.SortKey, slots []int, account *memoryAccount) *sorter {
	return &sorter{executor: executor, order: order, rows: rowBuffer{slots: slots, account: account}, keptCount: noRowLimit}
}

// consumeRow adds the current row.
func (sorted *sorter) consumeRow() error {
	sorted.key = sorted.appendSortKey(sorted.key[:0], sorted.order)
	if err := sorted.ctx.Err(); err != nil {
		return err
	}
	return sorted.addRow(sorted.key)
}

func (sorted *sorter) addRow(key []byte) error {
	if len(sorted.cutoff) > 0 && bytes.Compare(key, sorted.cutoff) >= 0 {
		return nil
	} else if sorted.external != nil {
		sorted.encoded = appendSlots(sorted.encoded[:0], sorted.rows.slots, sorted.ctx.Row)
		return sorted.external.AddRecord(key, sorted.encoded)
	}
	switch err := sorted.appendRow(key, sorted.ctx.Row); {
	case err != nil:
		return err
	case sorted.rows.account.mustSpill:
		return sorted.spillRows()
	case sorted.rows.count > 2*sorted.keptCount && sorted.rows.account.size >= minTruncatedSize:
		return sorted.truncateRows()
	}
	return nil
}

func (sorted *sorter) spillRows() error {
	size := sorted.rows.account.chooseSortSize()
	sorted.external, sorted.cutoff = sorted.newExternalSorter(size), bytes.Clone(sorted.cutoff)
	for index := range sorted.rows.count {
		sorted.encoded = appendValues(sorted.encoded[:0], sorted.rows.getRow(index))
		if err := sorted.external.AddRecord(sorted.keys.getKey(index), sorted.encoded); err != nil {
			return err
		}
	}
	sorted.removeRows()
	sorted.rows.account.release()
	return sorted.rows.account.charge(size)
}

// removeRows keeps the account.
func (sorted *sorter) removeRows() {
	sorted.rows.reset()
	sorted.keys.reset()
	sorted.entries = truncateSlice(sorted.entries, sortEntrySize)
}

func (sorted *sorter) appendRow(key []byte, row []table.Value) error {
	// While the keys grow, both their old and their new array exist.
	if err := sorted.rows.account.charge(2*(wordSize+len(key)) + sortEntrySize); err != nil {
		return err
	}
	sorted.keys.appendKey(key)
	return sorted.rows.appendRow(row)
}

func (sorted *sorter) sortRows() error {
	sorted.entries = sorted.sortKeys(sorted.entries, &sorted.keys)
	return sorted.ctx.Err()
}

// truncateRows keeps only the first keptCount rows.
func (sorted *sorter) truncateRows() error {
	if err := sorted.sortRows(); err != nil {
		return err
	}
	rows, keys, row := sorted.rows, sorted.keys, make([]table.Value, len(sorted.ctx.Row))
	sorted.rows.chunks, sorted.rows.count, sorted.rows.account.size, sorted.keys = nil, 0, 0, keyList{}
	for _, entry := range sorted.entries[:sorted.keptCount] {
		for index, value := range rows.getRow(entry.index) {
			row[rows.slots[index]] = value
		}
		if err := sorted.appendRow(keys.getKey(entry.index), row); err != nil {
			return err
		}
		sorted.cutoff = sorted.keys.getKey(sorted.rows.count - 1)
	}
	return nil
}

func (sorted *sorter) reset() {
	sorted.removeRows()
	sorted.external.Release()
	sorted.external, sorted.encoded, sorted.cutoff, sorted.key = nil, nil, nil, truncateSlice(sorted.key, 1)
	sorted.rows.account.release()
}

// buildInput returns a function that adds the rows of the input of consumer.
func (sorted *sorter) buildInput(consumer plan.Node) func() error {
	return sorted.buildReducedPipeline(consumer, sorted.consumeRow, func(worker *worker) batch {
		partial := worker.newSorter(sorted.order, sorted.rows.slots, new(memoryAccount))
		partial.keptCount = sorted.keptCount
		return &sortBatch{sorter: partial, target: sorted}
	})
}

// sortBatch has the rows of a worker that may be needed, with their keys.
type sortBatch struct {
	*sorter
	target *sorter
}

func (batch *sortBatch) getSize() int { return batch.rows.account.size }

func (batch *sortBatch) merge() (err error) {
	for index := 0; index < batch.rows.count && err == nil; index++ {
		batch.target.loadSlots(batch.rows.slots, batch.rows.getRow(index))
		err = batch.target.addRow(batch.keys.getKey(index))
	}
	return err
}

func (executor *executor) buildSort(node *plan.Sort, emit func() error) func() error {
	sorted := executor.newSorter(node.Keys, executor.program.liveSlots[node], executor.newSpillingAccount())
	runInput := sorted.buildInput(node)
	return func() error {
		defer sorted.reset()
		_, sorted.keptCount = executor.evaluateRowRange(node, node.TopRows)
		err := runInput()
		if err == nil && sorted.external != nil {
			return sorted.external.VisitSorted(func(_, value []byte) error { return executor.emitEncoded(sorted.rows.slots, value, emit) })
		} else if err == nil {
			err = sorted.sortRows()
		}
		for index := 0; err == nil && index < len(sorted.entries); index++ {
			err = executor.emitBuffered(&sorted.rows, sorted.entries[index].index, emit)
		}
		return err
	}
}
