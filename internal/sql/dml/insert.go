package dml

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// inserter collects the rows of a statement, and then writes them. Collecting them
// first gives them consecutive AUTO_INCREMENT values, and keeps INSERT ... SELECT
// from reading its own rows.
type inserter struct {
	*executor
	target
	// listed holds the ordinals of the statement's column list, and omitted the others.
	listed, omitted []int
	replaces        bool
	onDuplicate     *updater // nil without ON DUPLICATE KEY UPDATE
	rows            [][]table.Value
	insertedCount   int
}

func (executor *executor) executeInsert(tree *ast.Insert) error {
	inserter, err := executor.newInserter(tree)
	if err != nil {
		return err
	}
	switch source := tree.Rows.(type) {
	case *ast.AliasedValues:
		err = inserter.addValues(source.Values, tree.With)
	case ast.Values:
		err = inserter.addValues(source, tree.With)
	case ast.SelectStatement:
		err = inserter.addQuery(source, tree.With)
	default:
		err = wire.NewNotSupportedError("INSERT from %s", ast.String(source))
	}
	if err != nil {
		return err
	}
	return inserter.writeRows()
}

func (executor *executor) newInserter(tree *ast.Insert) (_ *inserter, err error) {
	inserter, required := &inserter{executor: executor, replaces: tree.Action == ast.ReplaceStr}, account.Insert
	if inserter.replaces {
		required |= account.Delete
	} else if len(tree.OnDup) > 0 {
		required |= account.Update | account.Select
	}
	if inserter.target, err = executor.resolveTarget(&ast.AliasedTableExpr{Expr: tree.Table}, required); err != nil {
		return nil, err
	}
	if err := executor.writer.CheckPermission(inserter.Schema, txbody.Insert); err != nil {
		return nil, err
	}
	for _, name := range tree.Columns {
		ordinal, err := inserter.findOrdinal(name)
		if err != nil {
			return nil, err
		} else if slices.Contains(inserter.listed, ordinal) {
			return nil, wire.NewError(wire.CodeColumnSpecifiedTwice, "Column '%s' specified twice", name.String())
		}
		inserter.listed = append(inserter.listed, ordinal)
	}
	if len(inserter.listed) == 0 {
		inserter.listed = inserter.VisibleOrdinals
	}
	inserter.omitted = slices.DeleteFunc(slices.Clone(inserter.VisibleOrdinals), func(ordinal int) bool { return slices.Contains(inserter.listed, ordinal) })
	if len(tree.OnDup) == 0 {
		return inserter, nil
	}
	inserter.onDuplicate = &updater{executor: executor, target: inserter.target}
	for _, clause := range tree.OnDup {
		if err := inserter.onDuplicate.addAssignment(clause); err != nil {
			return nil, err
		}
	}
	return inserter, inserter.onDuplicate.bindOnRow(tree.With)
}

// bindLiteral returns nil unless value is one of the usual literals, which need no planning.
func bindLiteral(value ast.Expr) sql.Expression {
	switch literal := override.RestoreLiteral(value).(type) {
	case *ast.NullVal:
		return expression.NewLiteral(nil, types.Null)
	case *ast.SQLVal:
		if literal.Type == ast.StrVal {
			return expression.NewLiteral(string(literal.Val), types.LongText)
		}
		if literal.Type == ast.IntVal || literal.Type == ast.FloatVal {
			if number, err := table.ParseDecimal(string(literal.Val)); err == nil {
				return expression.NewLiteral(sqltype.BoxValue(number), types.InternalDecimalType)
			}
		}
	}
	return nil
}

func (inserter *inserter) addValues(tuples ast.Values, with *ast.With) error {
	width := len(inserter.listed)
	var cells []sql.Expression // nil for DEFAULT
	var unbound []ast.Expr
	var unboundIndexes []int
	for rowIndex, tuple := range tuples {
		if len(tuple) != width && (len(tuple) > 0 || len(inserter.omitted) > 0) {
			return newValueCountError(rowIndex + 1)
		}
		if err := inserter.reserveRow(make([]table.Value, width)); err != nil {
			return err
		}
		cells = append(cells, make([]sql.Expression, width)...)
		for position, value := range tuple {
			index := rowIndex*width + position
			if cells[index] = bindLiteral(value); cells[index] == nil && !isDefaultKeyword(value) {
				unbound, unboundIndexes = append(unbound, value), append(unboundIndexes, index)
			}
		}
	}
	bound, err := BindExpressions(inserter.ctx, ast.Select{With: with}, unbound)
	for position, value := range bound {
		cells[unboundIndexes[position]] = value
	}
	for ; len(cells) > 0 && err == nil; cells = cells[width:] {
		err = inserter.addRow(cells[:width], nil)
	}
	return err
}

func newValueCountError(rowNumber int) error {
	return wire.NewError(wire.CodeValueCountMismatch, "Column count doesn't match value count at row %d", rowNumber)
}

func (inserter *inserter) addQuery(query ast.SelectStatement, with *ast.With) error {
	if with != nil {
		query.SetWith(with)
	}
	root, err := inserter.PlanQuery(query)
	if err != nil {
		return err
	}
	fields := newFields(root.Schema(inserter.ctx))
	if len(fields) != len(inserter.listed) {
		return newValueCountError(1)
	}
	return inserter.RunPlan(root, func(row sql.Row) error { return inserter.addRow(fields, row) })
}

// addRow evaluates cells, one for each listed column, on scope.
func (inserter *inserter) addRow(cells []sql.Expression, scope sql.Row) (err error) {
	columns := inserter.Schema.Columns
	values := make([]table.Value, len(columns))
	for position, ordinal := range inserter.listed {
		if values[ordinal], err = inserter.computeValue(&columns[ordinal], cells[position], scope); err != nil {
			return err
		}
	}
	for _, ordinal := range inserter.omitted {
		if values[ordinal], err = inserter.computeDefault(&columns[ordinal]); err != nil {
			return err
		}
	}
	for _, ordinal := range inserter.VisibleOrdinals {
		if column := &columns[ordinal]; values[ordinal].IsNull() && !column.Nullable && !column.AutoIncrement {
			return column.ValidateValue(values[ordinal])
		}
	}
	inserter.rows = append(inserter.rows, values)
	return cmp.Or(inserter.ctx.Err(), inserter.reserveRow(values))
}

func (inserter *inserter) writeRows() error {
	ordinal := FindAutoIncrement(inserter.Schema)
	given := make([]table.Value, len(inserter.rows))
	for index := 0; index < len(given) && ordinal >= 0; index++ {
		given[index] = inserter.rows[index][ordinal]
	}
	if _, err := inserter.AssignAutoIncrement(inserter.Schema, inserter.rows); err != nil {
		return err
	}
	result := &inserter.result
	for index, values := range inserter.rows {
		previousCount := inserter.insertedCount
		if err := inserter.writeRow(func() error { return inserter.insertRow(values) }); err != nil {
			return err
		}
		if ordinal >= 0 && inserter.insertedCount > previousCount && result.GeneratedID == 0 {
			// MySQL reports the first generated value that was inserted, or else the last explicit one.
			if result.LastInsertID = values[ordinal].Uint(); values[ordinal] != given[index] {
				result.GeneratedID = result.LastInsertID
			}
		}
	}
	if count := len(inserter.rows); count != 1 {
		result.Info = fmt.Sprintf("Records: %d  Duplicates: %d  Warnings: %d", count, count-inserter.insertedCount, inserter.ctx.WarningCount())
	}
	return nil
}

func (inserter *inserter) insertRow(values []table.Value) error {
	for {
		err := inserter.writer.Insert(inserter.Schema, values)
		switch duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); {
		case err == nil:
			inserter.insertedCount++
			inserter.result.AffectedRows++
			return nil
		case isDuplicate && inserter.onDuplicate != nil:
			return inserter.updateDuplicate(duplicate.PrimaryKey, values)
		case isDuplicate && inserter.replaces:
			if err := inserter.writer.Delete(inserter.Schema, duplicate.PrimaryKey); err != nil {
				return err
			}
			inserter.result.AffectedRows++
		default:
			return err
		}
	}
}

func (inserter *inserter) updateDuplicate(key []byte, proposed []table.Value) error {
	ordinal := FindAutoIncrement(inserter.Schema)
	if ordinal >= 0 {
		inserter.onDuplicate.columns = inserter.onDuplicate.columns.With(inserter.Schema.Columns[ordinal].ID)
	}
	update, err := inserter.onDuplicate.computeOnRow(key, proposed)
	effect := txbody.EffectUnchanged
	if err == nil && update.changed != 0 {
		effect, err = txbody.EffectChanged, inserter.writer.Update(inserter.Schema, key, update.values, update.changed)
	}
	if err != nil {
		return err
	}
	if ordinal >= 0 && effect == txbody.EffectChanged && inserter.result.GeneratedID == 0 {
		inserter.result.LastInsertID = update.values[ordinal].Uint()
	}
	inserter.result.AffectedRows += txbody.Upsert.CountAffectedRows(effect, inserter.CountsFoundRows())
	return nil
}
