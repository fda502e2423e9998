package dml

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/proof/table"
)

// assignment is one column = value of UPDATE or ON DUPLICATE KEY UPDATE.
type assignment struct {
	ordinal int
	// source is nil for DEFAULT. value is its bound form.
	source ast.Expr
	value  sql.Expression
}

// updater applies the assignments to one table.
type updater struct {
	*executor
	target
	assignments []assignment
	// columns are those that the assignments read or write.
	columns table.ColumnSet
}

func (updater *updater) addAssignment(clause *ast.AssignmentExpr) error {
	ordinal, err := updater.findOrdinal(clause.Name.Name)
	if err != nil {
		return err
	}
	added := assignment{ordinal: ordinal, source: clause.Expr}
	if isDefaultKeyword(clause.Expr) {
		added.source = nil
	}
	updater.assignments, updater.columns = append(updater.assignments, added), updater.columns.With(updater.Schema.Columns[ordinal].ID)
	return nil
}

func isDefaultKeyword(value ast.Expr) bool {
	keyword, isDefault := value.(*ast.Default)
	return isDefault && keyword.ColName == ""
}

func (updater *updater) listSources() (sources []ast.Expr) {
	for _, assignment := range updater.assignments {
		if assignment.source != nil {
			sources = append(sources, assignment.source)
		}
	}
	return sources
}

// takeValues assigns the leading values to the sources in order, and returns the rest.
func (updater *updater) takeValues(values []sql.Expression) []sql.Expression {
	for index := range updater.assignments {
		if updater.assignments[index].source != nil {
			updater.assignments[index].value, values = values[0], values[1:]
		}
	}
	return values
}

// bindOnRow binds the sources on the table's rowScope.
func (updater *updater) bindOnRow(with *ast.With) error {
	query := ast.Select{With: with, From: ast.TableExprs{selectVariant(updater.reference, variantRowScope)}}
	values, err := BindExpressions(updater.ctx, query, updater.listSources())
	if err != nil {
		return err
	}
	updater.takeValues(values)
	for _, value := range values {
		sql.Inspect(updater.ctx, value, func(_ *sql.Context, node sql.Expression) bool {
			if field, isField := node.(*expression.GetField); isField && field.Index() < len(updater.VisibleOrdinals) {
				updater.columns = updater.columns.With(updater.Schema.Columns[updater.VisibleOrdinals[field.Index()]].ID)
			} else if _, isSubquery := node.(*plan.Subquery); isSubquery {
				updater.columns = table.AllColumns
			}
			return true
		})
	}
	return nil
}

// rowUpdate is the effect of the assignments on one row.
type rowUpdate struct {
	key     []byte
	values  []table.Value
	changed table.ColumnSet
}

// computeOnRow evaluates assignments bound by bindOnRow. As in MySQL, each sees the
// results of those before it. proposed is nil except for an upsert.
func (updater *updater) computeOnRow(key []byte, proposed []table.Value) (rowUpdate, error) {
	width, offset := len(updater.VisibleOrdinals), updater.TimeZoneOffset()
	scope, boxed := make(sql.Row, 2*width), make([]table.Value, width)
	for index := 0; index < width && proposed != nil; index++ {
		scope[width+index] = updater.BoxValue(updater.VisibleOrdinals[index], proposed[updater.VisibleOrdinals[index]], offset)
	}
	return updater.computeUpdate(key, func(current []table.Value) sql.Row {
		for index, ordinal := range updater.VisibleOrdinals {
			if boxed[index] != current[ordinal] {
				boxed[index], scope[index] = current[ordinal], updater.BoxValue(ordinal, current[ordinal], offset)
			}
		}
		return scope
	})
}

// computeUpdate evaluates each assignment on the row that getScope returns for the
// values so far. It reads the assigned columns, because whether they change decides
// both the write and the affected-row count.
func (updater *updater) computeUpdate(key []byte, getScope func(current []table.Value) sql.Row) (rowUpdate, error) {
	schema, needed := updater.Schema, updater.columns
	if !schema.HasExactColumnSets() {
		needed = table.AllColumns
	}
	before, err := updater.writer.readRow(schema, key, needed)
	if err != nil {
		return rowUpdate{}, err
	}
	update := rowUpdate{key: key, values: slices.Clone(before)}
	for _, assignment := range updater.assignments {
		column := &schema.Columns[assignment.ordinal]
		value, err := updater.computeValue(column, assignment.value, getScope(update.values))
		if err = cmp.Or(err, column.ValidateValue(value)); err != nil {
			return rowUpdate{}, err
		}
		update.values[assignment.ordinal] = value
	}
	for _, assignment := range updater.assignments {
		if update.values[assignment.ordinal] != before[assignment.ordinal] {
			update.changed = update.changed.With(schema.Columns[assignment.ordinal].ID)
		}
	}
	if update.changed != 0 {
		err = updater.applyOnUpdate(&update)
	}
	return update, cmp.Or(err, updater.ctx.Err(), updater.reserveRow(update.values))
}

// computeValue returns the column's default if value is nil.
func (executor *executor) computeValue(column *table.Column, value sql.Expression, scope sql.Row) (table.Value, error) {
	if value == nil {
		return executor.computeDefault(column)
	}
	boxed, err := value.Eval(executor.ctx, scope)
	if err != nil {
		return table.Value{}, err
	}
	return ConvertValue(executor.ctx, column, value.Type(executor.ctx), boxed)
}

// applyOnUpdate sets the columns that have an ON UPDATE clause and no assignment.
func (updater *updater) applyOnUpdate(update *rowUpdate) error {
	for ordinal := range updater.Schema.Columns {
		column := &updater.Schema.Columns[ordinal]
		if column.OnUpdate == "" || slices.ContainsFunc(updater.assignments, func(assignment assignment) bool { return assignment.ordinal == ordinal }) {
			continue
		}
		value, err := updater.EvaluateDefault(column, column.OnUpdate)
		if err = cmp.Or(err, column.ValidateValue(value)); err != nil {
			return err
		}
		update.values[ordinal], update.changed = value, update.changed.With(column.ID)
	}
	return nil
}
