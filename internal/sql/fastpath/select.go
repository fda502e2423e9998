package fastpath

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxKeptCount exceeds the rows that fit in memory, and keeps arithmetic on LIMIT from overflowing.
const maxKeptCount = 1 << 48

func (query *selectPlan) run(execution *execution) error {
	offset, rowCount, err := execution.evaluateLimit(query.limit)
	if err != nil {
		return err
	}
	if query.hasBetterJoinOrder(execution.writer.Transaction.Snapshot()) {
		return engine.ErrFallback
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
	execution.offset, execution.remainingCount, execution.keptCount = offset, rowCount, min(offset, maxKeptCount)+min(rowCount, maxKeptCount)
	if resizeValues(&execution.values, len(query.outputs)); query.buffersRows() {
		err = query.writeBufferedRows(execution)
	} else {
		err = query.visitSourceRows(execution, func() error { return query.consumeRow(execution) })
	}
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return err
}

func (query *selectPlan) buffersRows() bool { return query.isDistinct || len(query.sortKeys) > 0 }

// consumeRow buffers or sends the row or group that the slots hold.
func (query *selectPlan) consumeRow(execution *execution) error {
	if query.buffersRows() {
		return query.collectRow(execution)
	}
	if err := query.computeOutputs(execution, execution.values); err != nil {
		return err
	}
	return query.writeRow(execution, execution.values)
}

// visitSourceRows calls visit for each row or group, before DISTINCT, ORDER BY and LIMIT.
func (query *selectPlan) visitSourceRows(execution *execution, visit func() error) error {
	if query.isGrouped() {
		return query.visitGroups(execution, visit)
	}
	return query.visitJoinedRows(execution, 0, visit)
}

// visitJoinedRows calls visit for each combination of rows of the tables from tableIndex on.
func (query *selectPlan) visitJoinedRows(execution *execution, tableIndex int, visit func() error) error {
	if tableIndex == len(query.accesses) {
		return visit()
	}
	if len(query.accesses) == 1 {
		return execution.visitRows(query.accesses[0], query.isReverse, func([]byte) error { return visit() })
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
