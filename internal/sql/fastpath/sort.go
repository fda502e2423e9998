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
}

// writeBufferedRows sorts and deduplicates the rows, of which the first keptCount are needed.
func (query *selectPlan) writeBufferedRows(execution *execution, keptCount uint64) error {
	rows, outputs := &execution.sorter, execution.values
	rows.entries = rows.entries[:0]
	defer rows.reset()
	// After truncateRows, a row that does not sort before the last kept one is not needed.
	var lastKept []table.Value
	err := query.visitSourceRows(execution, func() error {
		if lastKept != nil && !query.isRowBefore(execution.evaluator.Row, lastKept) {
			return nil
		}
		if err := query.computeOutputs(execution, outputs); err != nil || query.isDistinct && !query.addDistinctKey(execution, outputs) {
			return err
		}
		switch err := query.bufferRow(execution, outputs); {
		case err != nil:
			return err
		case len(query.sortKeys) == 0 && uint64(len(rows.entries)) == keptCount:
			return errLimitReached
		case uint64(len(rows.entries)) > 2*keptCount:
			lastKept = query.truncateRows(rows, int(keptCount))
		}
		return nil
	})
	if err != nil && !errors.Is(err, errLimitReached) {
		return err
	}
	query.sortRows(rows)
	for _, entry := range rows.entries {
		if err := query.writeRow(execution, rows.values[entry.offset+len(query.sortKeys):]); err != nil {
			return err
		}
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
	return rows.chargeBytes(measureValues(rows.values[entry.offset:]))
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
