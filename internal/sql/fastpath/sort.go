package fastpath

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// orderKey is one element of ORDER BY.
type orderKey struct {
	slot         int
	valueType    *table.Type
	isDescending bool
}

// sortEntry stands for a buffered row, which holds the sort keys and then the outputs.
type sortEntry struct {
	// prefix decides most comparisons without reading the row.
	prefix uint64
	offset int
}

// sorter holds the rows of ORDER BY and DISTINCT.
type sorter struct {
	rowBuffer
	entries []sortEntry
	// lastKept is set by truncateRows. A row that does not sort before it is not needed.
	lastKept []table.Value
}

func (rows *sorter) reset() {
	if rows.entries, rows.lastKept = rows.entries[:0], nil; rows.peakSize > maxRetainedBytes {
		rows.entries = nil
	}
	rows.rowBuffer.reset()
}

// writeBufferedRows sorts, deduplicates and sends the rows.
func (query *selectPlan) writeBufferedRows(execution *execution) error {
	rows := &execution.sorter
	defer rows.reset()
	err := query.collectSortedRows(execution)
	for index := 0; index < len(rows.entries) && err == nil; index++ {
		err = query.writeRow(execution, rows.values[rows.entries[index].offset+len(query.sortKeys):])
	}
	return err
}

// collectSortedRows fills the sorter with at least the first keptCount rows.
func (query *selectPlan) collectSortedRows(execution *execution) error {
	err := query.visitSourceRows(execution, func() error { return query.collectRow(execution) })
	if err != nil && !errors.Is(err, errLimitReached) {
		return err
	}
	query.sortRows(&execution.sorter)
	return nil
}

// collectRow adds the row that the slots hold to the sorter, unless it is a duplicate or beyond the limit.
func (query *selectPlan) collectRow(execution *execution) error {
	rows, outputs := &execution.sorter, execution.values
	if rows.lastKept != nil && !query.isRowBefore(execution.evaluator.Row, rows.lastKept) {
		return nil
	}
	if err := query.computeOutputs(execution, outputs); err != nil || query.isDistinct && !query.addDistinctKey(execution, outputs) {
		return err
	}
	switch err := query.bufferRow(execution, outputs); {
	case err != nil:
		return err
	case len(query.sortKeys) == 0 && uint64(len(rows.entries)) == execution.keptCount:
		return errLimitReached
	case uint64(len(rows.entries)) > 2*execution.keptCount:
		rows.lastKept = query.truncateRows(rows, int(execution.keptCount))
	}
	return nil
}

func (query *selectPlan) addDistinctKey(execution *execution, outputs []table.Value) (isNew bool) {
	execution.scratch = execution.scratch[:0]
	for index, value := range outputs {
		execution.scratch = query.outputs[index].valueType.AppendKeyValue(execution.scratch, value)
	}
	_, isNew = execution.sorter.addKey(execution.scratch)
	return isNew
}

func (query *selectPlan) bufferRow(execution *execution, outputs []table.Value) error {
	rows := &execution.sorter
	entry := sortEntry{offset: len(rows.values)}
	for _, key := range query.sortKeys {
		rows.values = append(rows.values, execution.evaluator.Row[key.slot])
	}
	if len(query.sortKeys) > 0 {
		entry.prefix = query.sortKeys[0].computePrefix(rows.values[entry.offset])
	}
	rows.values, rows.entries = append(rows.values, outputs...), append(rows.entries, entry)
	return execution.retainValues(&rows.rowBuffer, rows.values[entry.offset:])
}

// computePrefix returns the first eight bytes of the key encoding of value. If the prefixes of two values
// differ, their order is that of the values.
func (key *orderKey) computePrefix(value table.Value) uint64 {
	// Seven whole characters fill the prefix after the tag byte.
	const maxTextLength = 7 * 4
	if value.Kind() == table.KindString && len(value.Text()) > maxTextLength {
		value = table.NewString(value.Text()[:maxTextLength])
	}
	var buffer [64]byte
	var prefix [8]byte
	copy(prefix[:], key.valueType.AppendKeyValue(buffer[:0], value))
	if key.isDescending {
		return ^binary.BigEndian.Uint64(prefix[:])
	}
	return binary.BigEndian.Uint64(prefix[:])
}

func (key *orderKey) compareValues(left, right table.Value) int {
	if key.isDescending {
		left, right = right, left
	}
	return table.Compare(left, right, key.valueType.Collation)
}

// isRowBefore compares a row that is indexed by slot with a buffered one.
func (query *selectPlan) isRowBefore(row, buffered []table.Value) bool {
	for index := range query.sortKeys {
		key := &query.sortKeys[index]
		if order := key.compareValues(row[key.slot], buffered[index]); order != 0 {
			return order < 0
		}
	}
	return false
}

// sortRows sorts the entries. Rows with equal keys stay in the order of their offsets.
func (query *selectPlan) sortRows(rows *sorter) {
	slices.SortFunc(rows.entries, func(left, right sortEntry) int {
		if left.prefix != right.prefix {
			return cmp.Compare(left.prefix, right.prefix)
		}
		for index := range query.sortKeys {
			if order := query.sortKeys[index].compareValues(rows.values[left.offset+index], rows.values[right.offset+index]); order != 0 {
				return order
			}
		}
		return left.offset - right.offset
	})
}

// truncateRows keeps the first keptCount rows in sort order and returns the last of them.
func (query *selectPlan) truncateRows(rows *sorter, keptCount int) []table.Value {
	query.sortRows(rows)
	width, oldLength := len(query.sortKeys)+len(query.outputs), len(rows.values)
	rows.entries, rows.size = rows.entries[:keptCount], rows.size-measureValues(rows.values)
	for index := range rows.entries {
		rows.values = append(rows.values, rows.values[rows.entries[index].offset:][:width]...)
		rows.entries[index].offset = index * width
	}
	rows.values = slices.Delete(rows.values, 0, oldLength)
	rows.size += measureValues(rows.values)
	return rows.values[len(rows.values)-width:]
}
