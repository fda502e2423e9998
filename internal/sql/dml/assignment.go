package dml

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// target is a table whose existing rows a statement changes.
type target struct {
	*plan.Table
	// assignments are those of SET or ON DUPLICATE KEY UPDATE, and automaticAssignments those of the
	// other columns' ON UPDATE clauses.
	assignments, automaticAssignments []columnValue
	// readColumns are read from each row. They include the assigned ones, because whether those change
	// decides both the write and the affected-row count.
	readColumns table.ColumnSet
	// isOnlyTable is false in a join. There assignments see the old rows, except for that of the one target with isSequential.
	// Otherwise each sees the results of those before it.
	isOnlyTable, isSequential bool
	// condition, unless nil, is the part of WHERE that depends on the assignments to earlier rows.
	condition *scalar.Expr
}

func (target *target) addAssignment(resolver *columnResolver, ordinal int, source ast.Expr) error {
	const maxAssignmentCount = 4096
	if len(target.assignments) == maxAssignmentCount {
		return sqlerror.NewError(sqlerror.CodeTooManyColumns, "The statement has more than %d assignments to table '%s'", maxAssignmentCount, target.Alias)
	}
	resolver.schema = target.Schema
	value, err := bindValue(resolver.block, target.Schema, ordinal, source)
	target.assignments, target.readColumns = append(target.assignments, value), target.readColumns.With(value.column.ID)
	return err
}

// finishAssignments binds the ON UPDATE clauses and completes readColumns.
func (target *target) finishAssignments(block *bind.Block) error {
	for ordinal := range target.Schema.Columns {
		column := &target.Schema.Columns[ordinal]
		if column.OnUpdate == "" || slices.ContainsFunc(target.assignments, func(value columnValue) bool { return value.ordinal == ordinal }) {
			continue
		}
		expression, err := bindStoredExpression(block, column.OnUpdate)
		if err != nil {
			return err
		}
		target.automaticAssignments = append(target.automaticAssignments, columnValue{column: column, ordinal: ordinal, expression: expression})
	}
	if !target.Schema.HasExactColumnSets() {
		target.readColumns = table.AllColumns
	} else if target.isOnlyTable {
		target.readColumns |= collectColumns(target.Table, listExpressions(target.listEvaluatedValues())...)
	}
	return nil
}

// listEvaluatedValues returns the assignments and the condition.
func (target *target) listEvaluatedValues() []columnValue {
	return append(slices.Clip(target.assignments), columnValue{expression: target.condition})
}

// collectColumns returns the columns of source that expressions read.
func collectColumns(source *plan.Table, expressions ...*scalar.Expr) (columns table.ColumnSet) {
	plan.VisitColumns(func(column *scalar.Expr) {
		if source.HasColumnSlot(column.Index) {
			columns = columns.With(source.Schema.Columns[column.Index-source.FirstSlot].ID)
		}
	}, expressions...)
	return columns
}

func getSlots(ctx *scalar.Context, source *plan.Table) []table.Value {
	return ctx.Row[source.FirstSlot:source.KeySlot]
}

// rowUpdate is the effect of the assignments on one row.
type rowUpdate struct {
	schema  *table.Schema
	key     []byte
	values  []table.Value
	changed table.ColumnSet
}

// computeUpdate returns the zero value if the row fails target.condition.
func (target *target) computeUpdate(ctx *scalar.Context, writer Writer, key []byte) (rowUpdate, error) {
	before, err := writer.readRow(target.Schema, key, target.readColumns)
	if err != nil {
		return rowUpdate{}, err
	}
	update := rowUpdate{schema: target.Schema, key: key, values: slices.Clone(before)}
	visible := update.values
	if target.isOnlyTable || target.isSequential {
		visible = getSlots(ctx, target.Table)
	}
	if target.isOnlyTable {
		copy(visible, before)
		ctx.Row[target.KeySlot] = table.NewBytes(key)
	}
	if target.condition != nil {
		if isSelected := target.condition.IsTrue(ctx); !isSelected {
			return rowUpdate{}, ctx.Err()
		}
	}
	for _, assignment := range target.assignments {
		value, err := assignment.evaluate(ctx, nil)
		if err != nil {
			return rowUpdate{}, err
		}
		update.values[assignment.ordinal], visible[assignment.ordinal] = value, value
	}
	for _, assignment := range target.assignments {
		if !writer.isSameValue(target.Schema, &assignment, before[assignment.ordinal], update.values[assignment.ordinal]) ||
			writer.Transaction.CanRepairCell(target.Schema, key, assignment.column.ID) {
			update.changed = update.changed.With(assignment.column.ID)
		} else {
			// In a wide table, changed can contain this column by another's bit. A plaintext would then count as a new payload.
			update.values[assignment.ordinal] = before[assignment.ordinal]
		}
	}
	for index := 0; index < len(target.automaticAssignments) && update.changed != 0 && err == nil; index++ {
		assignment := &target.automaticAssignments[index]
		update.values[assignment.ordinal], err = assignment.evaluate(ctx, nil)
		update.changed = update.changed.With(assignment.column.ID)
	}
	return update, err
}
