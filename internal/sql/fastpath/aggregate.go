package fastpath

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// visitGroups calls visit for each group in the order of their first rows, after loading the group into its slots.
func (query *selectPlan) visitGroups(execution *execution, visit func() error) error {
	defer execution.groups.reset()
	err := query.accumulateGroups(execution)
	for group := range slices.Chunk(execution.groups.values, len(query.groupColumns)+len(query.aggregates)) {
		if err != nil {
			break
		}
		isMatch := false
		if err = query.loadGroup(execution.evaluator.Row, group); err == nil {
			isMatch, err = execution.evaluateFilters(query.groupFilters)
		}
		if isMatch {
			err = visit()
		}
	}
	return err
}

// accumulateGroups adds each row to its group in execution.groups.
func (query *selectPlan) accumulateGroups(execution *execution) error {
	if len(query.groupColumns) == 0 {
		query.appendGroup(execution)
	}
	return query.visitJoinedRows(execution, 0, func() error {
		totals, err := query.findTotals(execution)
		for index := 0; index < len(query.aggregates) && err == nil; index++ {
			call := &query.aggregates[index]
			var value table.Value
			if value, err = execution.evaluator.Evaluate(&call.argument); value.IsNull() {
				continue
			} else if call.kind == aggregateCount {
				value = table.NewInt(1)
			}
			err = call.addValue(execution, &totals[index], value)
		}
		return err
	})
}

// mergeGroups adds the groups of later rows to execution.groups.
func (grouping *grouping) mergeGroups(execution *execution, groups []table.Value) error {
	columnCount := len(grouping.groupColumns)
	for group := range slices.Chunk(groups, columnCount+len(grouping.aggregates)) {
		grouping.loadGroupColumns(execution.evaluator.Row, group)
		totals, err := grouping.findTotals(execution)
		for index, subtotal := range group[columnCount:] {
			if err == nil && !subtotal.IsNull() {
				err = grouping.aggregates[index].addValue(execution, &totals[index], subtotal)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findTotals returns the totals of the current row's group, which it adds if necessary.
func (grouping *grouping) findTotals(execution *execution) (totals []table.Value, err error) {
	groups, key := &execution.groups, execution.scratch[:0]
	if len(grouping.groupColumns) == 0 {
		return groups.values, nil
	}
	for index := range grouping.groupColumns {
		column := &grouping.groupColumns[index]
		key = column.Column.Type.AppendKeyValue(key, execution.evaluator.Row[column.Slot])
	}
	execution.scratch = key
	offset, isNew := groups.addKey(key)
	if isNew {
		grouping.appendGroup(execution)
		err = execution.retainValues(groups, groups.values[offset:])
	}
	return groups.values[offset+len(grouping.groupColumns):], err
}

func (grouping *grouping) appendGroup(execution *execution) {
	values := execution.groups.values
	for index := range grouping.groupColumns {
		values = append(values, execution.evaluator.Row[grouping.groupColumns[index].Slot])
	}
	for index := range grouping.aggregates {
		var total table.Value
		if grouping.aggregates[index].kind == aggregateCount {
			total = table.NewInt(0)
		}
		values = append(values, total)
	}
	execution.groups.values = values
}

func (grouping *grouping) loadGroupColumns(row, group []table.Value) {
	for index := range grouping.groupColumns {
		row[grouping.groupColumns[index].Slot] = group[index]
	}
}

func (grouping *grouping) loadGroup(row, group []table.Value) (err error) {
	grouping.loadGroupColumns(row, group)
	totals := group[len(grouping.groupColumns):]
	for index := 0; index < len(totals) && err == nil; index++ {
		call := &grouping.aggregates[index]
		if row[call.slot] = totals[index]; call.kind == aggregateAverage && !totals[index].IsNull() {
			row[call.slot], err = expr.ApplyArithmetic(expr.OpDivide, totals[index], totals[index-1])
		}
	}
	return err
}

// addValue combines total with the value of a row or with the total of later rows. value is not NULL.
func (call *aggregate) addValue(execution *execution, total *table.Value, value table.Value) (err error) {
	switch {
	case call.kind == aggregateCount:
		*total = table.NewInt(total.Int() + value.Int())
	case call.kind < aggregateMinimum && total.IsNull():
		*total = value.ToDecimal()
	case call.kind < aggregateMinimum:
		*total, err = expr.ApplyArithmetic(expr.OpAdd, *total, value)
	default:
		if order := table.Compare(value, *total, call.collation); total.IsNull() || order != 0 && (order > 0) == (call.kind == aggregateMaximum) {
			err = execution.chargeBytes(&execution.groups, len(value.Text())-len(total.Text()))
			*total = execution.groups.detachValue(value)
		}
	}
	return err
}
