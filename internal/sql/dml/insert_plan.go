package dml

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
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
	// isRowByRow is the exception to computing all rows first. See needsRowByRowInsert.
	isRowByRow bool
	// isStreamed is another exception. See canStream.
	isStreamed bool

	// deferredRows, unless nil, replaces rows and source, and lookupMethod writes each of them.
	deferredRows []deferredRow
	lookupMethod deferFunc
	// deferMethods are tried in turn with operation, unless that is nil, on rows that the origin has computed.
	operation    *deferredOperation
	deferMethods []deferFunc
}

type duplicateUpdate struct {
	target
	proposed *plan.Table
	scope    scope
	// proposedColumns are those of VALUES().
	proposedColumns table.ColumnSet
	// sourceSlots receive the values that follow the listed columns in each row of the query.
	sourceSlots []int
}

// insertBinder binds all parts of an INSERT with one binder, so that their slots are distinct.
type insertBinder struct {
	*bind.Binder
	columnResolver
	// valuesBlock has no tables.
	valuesBlock *bind.Block
}

func (planner *Planner) planInsert(tree *ast.Insert) (Plan, error) {
	insert, binder, err := planner.planInsertTarget(tree)
	if err != nil {
		return nil, err
	}
	var source *plan.Query
	switch rows := tree.Rows.(type) {
	case *ast.AliasedValues:
		err = insert.bindValues(binder.valuesBlock, rows.Values)
	case ast.Values:
		err = insert.bindValues(binder.valuesBlock, rows)
	case ast.SelectStatement:
		source, err = insert.bindSource(binder, tree, rows)
	default:
		err = sqlerror.NewNotSupportedError("INSERT from %s", ast.String(rows))
	}
	if err == nil && len(tree.OnDup) > 0 {
		insert.onDuplicate, err = insert.bindDuplicateUpdate(binder, tree)
	}
	if err == nil {
		err = planner.protectInsert(insert, binder, source)
	}
	if err != nil {
		return nil, err
	}
	insert.isStreamed = insert.canStream(source)
	if insert.isRowByRow = needsRowByRowInsert(tree); !insert.isRowByRow {
		planner.planDeferredInsert(insert, source)
	} else if source != nil {
		return nil, newAssignedInsertIDError("the query of an INSERT")
	}
	return insert, planner.buildInsertPrograms(insert, binder, source)
}

func (planner *Planner) buildInsertPrograms(insert *insertPlan, binder *insertBinder, source *plan.Query) (err error) {
	if source == nil {
		insert.scope, err = planner.newScope(binder.valuesBlock, insert.rows...)
	} else {
		insert.scope = scope{slotCount: len(insert.listed)}
		insert.source, err = planner.BuildProgram(source)
	}
	if update := insert.onDuplicate; update != nil && err == nil {
		update.scope, err = planner.newScope(binder.block, update.assignments)
	}
	return err
}

// planInsertTarget returns a plan without rows.
func (planner *Planner) planInsertTarget(tree *ast.Insert) (*insertPlan, *insertBinder, error) {
	required := account.Insert
	if tree.Action == ast.ReplaceStr {
		required |= account.Delete
	} else if len(tree.OnDup) > 0 {
		required |= account.Update | account.Select
	}
	schema, err := planner.resolveTarget(tree.Table, required)
	if err == nil && len(tree.Columns) == 0 {
		err = checkColumnList(schema)
	}
	if err != nil {
		return nil, nil, err
	}
	insert := &insertPlan{schema: schema, autoIncrementOrdinal: FindAutoIncrement(schema), replaces: tree.Action == ast.ReplaceStr, ignoresViolations: tree.Ignore != ""}
	for _, name := range tree.Columns {
		ordinal, err := findOrdinal(schema, name.String())
		if err != nil {
			return nil, nil, err
		} else if slices.Contains(insert.listed, ordinal) {
			return nil, nil, sqlerror.NewError(sqlerror.CodeColumnSpecifiedTwice, "Column '%s' specified twice", name.String())
		}
		insert.listed = append(insert.listed, ordinal)
	}
	binder := &insertBinder{columnResolver: columnResolver{schema: schema}}
	binder.Binder = planner.NewBinder(binder.resolveExpression)
	binder.valuesBlock, err = binder.BindRows(tree.With, nil, nil, nil, nil)
	binder.block = binder.valuesBlock
	for ordinal := 0; ordinal < len(schema.Columns) && err == nil; ordinal++ {
		switch {
		case schema.Columns[ordinal].Hidden:
		case len(tree.Columns) == 0:
			insert.listed = append(insert.listed, ordinal)
		case !slices.Contains(insert.listed, ordinal):
			var value columnValue
			value, err = bindValue(binder.valuesBlock, schema, ordinal, &ast.Default{})
			insert.omitted = append(insert.omitted, value)
		}
	}
	return insert, binder, err
}

func newValueCountError(rowNumber int) error {
	return sqlerror.NewError(sqlerror.CodeValueCountMismatch, "Column count doesn't match value count at row %d", rowNumber)
}

func (insert *insertPlan) bindValues(block *bind.Block, rows ast.Values) (err error) {
	// The default of a column is bound once, however many rows use it.
	defaults := make([]columnValue, len(insert.listed))
	bindDefault := func(position int) (_ columnValue, err error) {
		if defaults[position].column == nil {
			defaults[position], err = bindValue(block, insert.schema, insert.listed[position], &ast.Default{})
		}
		return defaults[position], err
	}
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
			}
		}
		insert.rows = append(insert.rows, cells)
	}
	return nil
}

func (insert *insertPlan) bindSource(binder *insertBinder, tree *ast.Insert, source ast.SelectStatement) (*plan.Query, error) {
	binder.schema = nil // DEFAULT(column) would name a column of the query's tables.
	names, extended := selectSourceColumns(tree, insert.schema, source)
	query, err := binder.BindInsertedQuery(tree.With, extended)
	if err != nil {
		return nil, err
	} else if len(query.Columns) != len(insert.listed)+len(names) {
		return nil, newValueCountError(1)
	}
	for _, name := range listUpsertColumns(tree) {
		if err := binder.CheckUpsertColumn(name, isTargetColumn(name, insert.schema)); err != nil {
			return nil, err
		}
	}
	binder.sourceNames = names
	for _, column := range query.Columns[len(insert.listed):] {
		binder.sourceColumns = append(binder.sourceColumns, binder.valuesBlock.AddColumn(column.Value.Type))
	}
	cells := make([]columnValue, len(insert.listed))
	for position, ordinal := range insert.listed {
		cells[position] = columnValue{column: &insert.schema.Columns[ordinal], ordinal: ordinal, expression: scalar.NewColumn(position, query.Columns[position].Value.Type)}
	}
	insert.rows = [][]columnValue{cells}
	return query, nil
}

func (insert *insertPlan) bindDuplicateUpdate(binder *insertBinder, tree *ast.Insert) (*duplicateUpdate, error) {
	schema, resolver, from := insert.schema, &binder.columnResolver, ast.TableExprs{&ast.AliasedTableExpr{Expr: tree.Table}}
	proposed, err := binder.BindRows(nil, from, nil, nil, nil)
	if err != nil {
		return nil, err
	}
	block, err := binder.BindRows(nil, from, nil, nil, nil)
	if err != nil {
		return nil, err
	}
	resolver.block, resolver.proposed = block, proposed.Tables[0]
	if rows, isValues := tree.Rows.(*ast.AliasedValues); isValues {
		resolver.proposedAlias = rows.As.String()
		if resolver.proposedAlias != "" {
			resolver.aliasedOrdinals = insert.listed
		}
	}
	update := &duplicateUpdate{target: target{Table: block.Tables[0], isOnlyTable: true}, proposed: resolver.proposed, sourceSlots: plan.ListSlots(binder.sourceColumns)}
	for _, clause := range tree.OnDup {
		_, ordinal, err := block.FindColumn(clause.Name)
		if err != nil {
			return nil, err
		}
		if err := update.addAssignment(resolver, ordinal, clause.Expr); err != nil {
			return nil, err
		}
	}
	if err := update.finishAssignments(block); err != nil {
		return nil, err
	}
	if insert.autoIncrementOrdinal >= 0 {
		update.readColumns = update.readColumns.With(schema.Columns[insert.autoIncrementOrdinal].ID)
	}
	update.proposedColumns = collectColumns(update.proposed, listExpressions(update.assignments)...)
	return update, nil
}
