package dml

import (
	"cmp"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// insertPlan is an INSERT or a REPLACE. It computes all rows before it writes the first. That gives them
// consecutive AUTO_INCREMENT values, and keeps a query from reading the statement's own rows.
type insertPlan struct {
	schema *table.Schema
	// autoIncrementOrdinal is -1 if the table has no such column.
	autoIncrementOrdinal        int
	replaces, ignoresViolations bool
	// listed holds the ordinals of the statement's column list. omitted computes the other columns.
	listed  []int
	omitted []columnValue
	// rows computes the listed columns, for each row of VALUES or, with one element, for each row of source.
	rows   [][]columnValue
	source *execute.Program
	scope  scope
	// onDuplicate is nil without ON DUPLICATE KEY UPDATE.
	onDuplicate *duplicateUpdate
}

type duplicateUpdate struct {
	target
	proposed *plan.Table
	scope    scope
	// deferral is nil if replay cannot evaluate the statement.
	deferral *deferredOperation
}

func (planner *Planner) planInsert(tree *ast.Insert) (Plan, error) {
	insert, block, err := planner.planInsertTarget(tree)
	if err != nil {
		return nil, err
	}
	switch source := tree.Rows.(type) {
	case *ast.AliasedValues:
		err = planner.planValues(insert, block, source.Values)
	case ast.Values:
		err = planner.planValues(insert, block, source)
	case ast.SelectStatement:
		err = planner.planSource(insert, tree.With, source)
	default:
		err = wire.NewNotSupportedError("INSERT from %s", ast.String(source))
	}
	if err == nil && len(tree.OnDup) > 0 {
		insert.onDuplicate, err = planner.planDuplicateUpdate(insert, tree)
	}
	return insert, err
}

// planInsertTarget returns a plan without rows, and the block in which to bind their values.
func (planner *Planner) planInsertTarget(tree *ast.Insert) (*insertPlan, *bind.Block, error) {
	required := account.Insert
	if tree.Action == ast.ReplaceStr {
		required |= account.Delete
	} else if len(tree.OnDup) > 0 {
		required |= account.Update | account.Select
	}
	schema, err := planner.resolveTarget(tree.Table, required)
	if err != nil {
		return nil, nil, err
	}
	insert := &insertPlan{schema: schema, autoIncrementOrdinal: FindAutoIncrement(schema), replaces: tree.Action == ast.ReplaceStr, ignoresViolations: tree.Ignore != ""}
	for _, name := range tree.Columns {
		ordinal, err := findOrdinal(schema, name.String())
		if err != nil {
			return nil, nil, err
		} else if slices.Contains(insert.listed, ordinal) {
			return nil, nil, wire.NewError(wire.CodeColumnSpecifiedTwice, "Column '%s' specified twice", name.String())
		}
		insert.listed = append(insert.listed, ordinal)
	}
	resolver := &columnResolver{schema: schema}
	resolver.block, err = planner.NewBinder(resolver.resolveExpression).BindRows(tree.With, nil, nil, nil, nil)
	for ordinal := 0; ordinal < len(schema.Columns) && err == nil; ordinal++ {
		switch {
		case schema.Columns[ordinal].Hidden:
		case len(tree.Columns) == 0:
			insert.listed = append(insert.listed, ordinal)
		case !slices.Contains(insert.listed, ordinal):
			var value columnValue
			value, err = bindValue(resolver.block, schema, ordinal, &ast.Default{})
			insert.omitted = append(insert.omitted, value)
		}
	}
	return insert, resolver.block, err
}

func newValueCountError(rowNumber int) error {
	return wire.NewError(wire.CodeValueCountMismatch, "Column count doesn't match value count at row %d", rowNumber)
}

func (planner *Planner) planValues(insert *insertPlan, block *bind.Block, rows ast.Values) (err error) {
	// The default of a column is bound once, however many rows use it.
	defaults := make([]columnValue, len(insert.listed))
	bindDefault := func(position int) (_ columnValue, err error) {
		if defaults[position].column == nil {
			defaults[position], err = bindValue(block, insert.schema, insert.listed[position], &ast.Default{})
		}
		return defaults[position], err
	}
	var computed []columnValue
	for rowIndex, sources := range rows {
		cells := defaults
		if len(sources) == len(insert.listed) {
			cells = make([]columnValue, len(sources))
		} else if len(sources) > 0 || len(insert.omitted) > 0 {
			return newValueCountError(rowIndex + 1)
		}
		for position, ordinal := range insert.listed {
			if len(sources) == 0 || isDefaultKeyword(sources[position]) {
				cells[position], err = bindDefault(position)
			} else {
				cells[position], err = bindCell(block, insert.schema, ordinal, sources[position])
			}
			if err != nil {
				return err
			} else if len(sources) > 0 && cells[position].expression != nil {
				computed = append(computed, cells[position])
			}
		}
		insert.rows = append(insert.rows, cells)
	}
	insert.scope, err = planner.newScope(block, computed)
	return err
}

func (planner *Planner) planSource(insert *insertPlan, with *ast.With, source ast.SelectStatement) error {
	query, err := planner.NewBinder(nil).BindInsertedQuery(with, source)
	if err != nil {
		return err
	} else if len(query.Columns) != len(insert.listed) {
		return newValueCountError(1)
	}
	cells := make([]columnValue, len(insert.listed))
	for position, ordinal := range insert.listed {
		cells[position] = columnValue{column: &insert.schema.Columns[ordinal], ordinal: ordinal, expression: scalar.NewColumn(position, query.Columns[position].Value.Type)}
	}
	insert.rows, insert.scope = [][]columnValue{cells}, scope{slotCount: len(cells)}
	insert.source, err = planner.BuildProgram(query)
	return err
}

func (planner *Planner) planDuplicateUpdate(insert *insertPlan, tree *ast.Insert) (*duplicateUpdate, error) {
	schema, resolver, from := insert.schema, &columnResolver{}, ast.TableExprs{&ast.AliasedTableExpr{Expr: tree.Table}}
	binder := planner.NewBinder(resolver.resolveExpression)
	proposed, err := binder.BindRows(nil, from, nil, nil, nil)
	if err != nil {
		return nil, err
	}
	block, err := binder.BindRows(nil, from, nil, nil, nil)
	if err != nil {
		return nil, err
	}
	resolver.block, resolver.proposed = block, proposed.Tables[0]
	update := &duplicateUpdate{target: target{Table: block.Tables[0], isOnlyTable: true}, proposed: resolver.proposed}
	for _, clause := range tree.OnDup {
		_, ordinal, err := block.FindColumn(clause.Name)
		if err = cmp.Or(err, update.addAssignment(resolver, ordinal, clause.Expr)); err != nil {
			return nil, err
		}
	}
	if err := update.finishAssignments(block); err != nil {
		return nil, err
	}
	if insert.autoIncrementOrdinal >= 0 {
		update.readColumns = update.readColumns.With(schema.Columns[insert.autoIncrementOrdinal].ID)
	}
	if planner.AllowsDeferral && !insert.ignoresViolations && insert.hasOnlyPrimaryKey() {
		update.deferral = planner.planOperation(&update.target, update.proposed, nil)
	}
	update.scope, err = planner.newScope(block, update.assignments)
	return update, err
}

// hasOnlyPrimaryKey reports whether the primary key decides both which row is a duplicate and which ID the client gets.
func (insert *insertPlan) hasOnlyPrimaryKey() bool {
	schema := insert.schema
	return !schema.HasHiddenPrimaryKey() && !slices.ContainsFunc(schema.Indexes, func(index table.Index) bool { return index.Unique }) &&
		(insert.autoIncrementOrdinal < 0 || schema.IsPrimaryKeyColumn(schema.Columns[insert.autoIncrementOrdinal].ID))
}
