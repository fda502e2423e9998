package fastpath

import (
	"errors"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxBufferedBytes limits the rows held for sorting and DISTINCT. A larger result falls back to the
// general path, which accounts for its memory.
const (
	maxBufferedBytes = 1 << 20
	valueSize        = 32
)

func (query *selectPlan) run(execution *execution) error {
	offset, rowCount, err := execution.evaluateLimit(query.limit)
	if err != nil {
		return err
	}
	if query.locksRows {
		// Locking can advance the snapshot, so it precedes the result's header, which carries the height.
		if err := execution.visitPrefixes(query.accesses[0], false, func(key []byte) error {
			return execution.writer.Transaction.LockRow(execution.ctx, query.accesses[0].Schema, key)
		}); err != nil {
			return err
		}
	}
	execution.session.BeginResultSet(query.columns)
	if rowCount == 0 {
		return nil
	}
	execution.offset, execution.remainingCount = offset, rowCount
	switch values := resizeValues(&execution.values, len(query.outputs)); {
	case query.isAggregate:
		err = query.writeAggregates(execution, values)
	case query.isDistinct || len(query.sortKeys) > 0:
		err = query.writeBufferedRows(execution, min(offset, math.MaxInt32)+min(rowCount, math.MaxInt32))
	default:
		err = query.visitJoinedRows(execution, 0, func() error {
			if err := query.computeOutputs(execution, values); err != nil {
				return err
			}
			return query.writeRow(execution, values)
		})
	}
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return err
}

// visitJoinedRows calls visit for each combination of rows of the tables from tableIndex on.
func (query *selectPlan) visitJoinedRows(execution *execution, tableIndex int, visit func() error) error {
	if tableIndex == len(query.accesses) {
		return visit()
	}
	accessed, hasMatch := query.accesses[tableIndex], false
	visitRow := func([]byte) error {
		hasMatch = true
		if isMatch, err := execution.evaluateFilters(query.postFilters[tableIndex]); !isMatch {
			return err
		}
		return query.visitJoinedRows(execution, tableIndex+1, visit)
	}
	if err := execution.visitRows(accessed, query.isReverse && tableIndex == 0, visitRow); err != nil || hasMatch || !query.isOuter[tableIndex] {
		return err
	}
	clear(execution.getSlots(accessed))
	return visitRow(nil)
}

// writeRow applies LIMIT and sends the row's outputs.
func (query *selectPlan) writeRow(execution *execution, values []table.Value) error {
	if execution.offset > 0 {
		execution.offset--
		return nil
	}
	conn := execution.session.Conn()
	conn.BeginRow()
	for index := range query.outputs {
		execution.scratch = sqltype.AppendValue(conn, execution.scratch, query.outputs[index].valueType, values[index])
	}
	execution.result.rowCount++
	err := conn.EndRow()
	if execution.remainingCount--; err == nil && execution.remainingCount == 0 {
		return errLimitReached
	}
	return err
}

func (query *selectPlan) writeAggregates(execution *execution, totals []table.Value) error {
	for index := range query.outputs {
		if query.outputs[index].kind == outputCount {
			totals[index] = table.NewInt(0)
		}
	}
	err := query.visitJoinedRows(execution, 0, func() (err error) {
		for index := 0; index < len(totals) && err == nil; index++ {
			totals[index], err = query.outputs[index].accumulateValue(execution, totals[index])
		}
		return err
	})
	if err == nil {
		err = query.computeOutputs(execution, totals)
	}
	if err != nil {
		return err
	}
	return query.writeRow(execution, totals)
}

// writeBufferedRows sorts and deduplicates the rows, of which the first keptCount are needed. A buffered
// row holds the outputs and then the sort keys.
func (query *selectPlan) writeBufferedRows(execution *execution, keptCount uint64) error {
	var rows [][]table.Value
	seenRows, size := map[string]bool{}, 0
	err := query.visitJoinedRows(execution, 0, func() error {
		row := make([]table.Value, len(query.outputs), len(query.outputs)+len(query.sortKeys))
		if err := query.computeOutputs(execution, row); err != nil {
			return err
		}
		if query.isDistinct {
			key := execution.scratch[:0]
			for index, value := range row {
				key = query.outputs[index].valueType.AppendKeyValue(key, value)
			}
			if execution.scratch = key; seenRows[string(key)] {
				return nil
			}
			seenRows[string(key)], size = true, size+valueSize+len(key)
		}
		for _, key := range query.sortKeys {
			row = append(row, execution.evaluator.Row[key.slot])
		}
		switch rows, size = append(rows, row), size+measureRow(row); {
		case size > maxBufferedBytes:
			return engine.ErrFallback
		case len(query.sortKeys) == 0 && uint64(len(rows)) == keptCount:
			return errLimitReached
		case uint64(len(rows)) > 2*keptCount:
			slices.SortStableFunc(rows, query.compareRows)
			for _, discarded := range rows[keptCount:] {
				size -= measureRow(discarded)
			}
			rows = rows[:keptCount]
		}
		return nil
	})
	if err != nil && !errors.Is(err, errLimitReached) {
		return err
	}
	slices.SortStableFunc(rows, query.compareRows)
	for _, row := range rows {
		if err := query.writeRow(execution, row); err != nil {
			return err
		}
	}
	return nil
}

func measureRow(row []table.Value) (size int) {
	for _, value := range row {
		size += valueSize + len(value.Text())
	}
	return size
}

func (query *selectPlan) compareRows(left, right []table.Value) int {
	for position, key := range query.sortKeys {
		index := len(query.outputs) + position
		if order := table.Compare(left[index], right[index], key.collation); order != 0 && key.isDescending {
			return -order
		} else if order != 0 {
			return order
		}
	}
	return 0
}
