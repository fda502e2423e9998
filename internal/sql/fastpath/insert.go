package fastpath

import (
	"cmp"
	"fmt"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxPlannedValues limits the tuples of a plan times the columns of its table.
	maxPlannedValues = 1 << 15
	// maxInsertedValues limits the rows of an execution times the columns. The general path accounts for more.
	maxInsertedValues = 1 << 20
)

type insertPlan struct {
	schema *table.Schema
	tuples []tuple
	// autoIncrementOrdinal is -1 if the table has no such column.
	autoIncrementOrdinal int
	// onDuplicate is nil without ON DUPLICATE KEY UPDATE. Its placeholders follow those of all rows.
	onDuplicate             *txn.Operation
	onDuplicatePlaceholders placeholders
}

// placeholders is a run of consecutive placeholders in the statement's text.
type placeholders struct {
	first, count int
	bindings     []compile.Binding
}

// tuple computes one row.
type tuple struct {
	placeholders
	values []expr.Node // by ordinal
}

func (planner *planner) planInsert(tree *ast.Insert, placeholderCount int) error {
	source, hasValues := tree.Rows.(*ast.AliasedValues)
	if !hasValues || len(source.Columns) > 0 || tree.Action != ast.InsertStr || tree.Ignore != "" || tree.With != nil || len(tree.Returning) > 0 {
		return errUnsupported
	}
	required := account.Insert
	if len(tree.OnDup) > 0 {
		required |= account.Update | account.Select
	}
	target, err := planner.addTable(&ast.AliasedTableExpr{Expr: tree.Table}, required)
	if err != nil || len(source.Values)*len(target.Schema.Columns) > maxPlannedValues {
		return errUnsupported
	}
	insert := &insertPlan{schema: target.Schema, autoIncrementOrdinal: dml.FindAutoIncrement(target.Schema)}
	planner.plan.run = insert.run
	listed, err := planner.resolveColumnList(tree.Columns)
	if err != nil {
		return err
	}
	firstPlaceholder := 0
	for _, values := range source.Values {
		compiled, err := planner.compileTuple(listed, values, firstPlaceholder)
		if err != nil {
			return err
		}
		insert.tuples, firstPlaceholder = append(insert.tuples, compiled), firstPlaceholder+compiled.count
	}
	if len(tree.OnDup) == 0 {
		return nil
	}
	// A deferred upsert finds its duplicate by the primary key alone.
	if target.Schema.HasHiddenPrimaryKey() || slices.ContainsFunc(target.Schema.Indexes, func(index table.Index) bool { return index.Unique }) ||
		insert.autoIncrementOrdinal >= 0 && !target.Schema.IsPrimaryKeyColumn(target.Schema.Columns[insert.autoIncrementOrdinal].ID) {
		return errUnsupported
	}
	planner.AllowsProposed, planner.ProposedAlias = true, source.As.String()
	assignments, err := planner.compileAssignments(tree.OnDup)
	insert.onDuplicate = txn.NewOperation(nil, assignments)
	insert.onDuplicatePlaceholders, planner.Bindings = placeholders{firstPlaceholder, placeholderCount - firstPlaceholder, planner.Bindings}, nil
	return err
}

// resolveColumnList returns the ordinals of the named columns, or of all visible ones if there are no names.
func (planner *planner) resolveColumnList(names ast.Columns) (ordinals []int, _ error) {
	for _, name := range names {
		_, ordinal, err := planner.ResolveColumn(&ast.ColName{Name: name})
		if err != nil || slices.Contains(ordinals, ordinal) {
			return nil, errUnsupported
		}
		ordinals = append(ordinals, ordinal)
	}
	for ordinal, column := range planner.Tables[0].Schema.Columns {
		if len(names) == 0 && !column.Hidden {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals, nil
}

func (planner *planner) compileTuple(listed []int, sources ast.ValTuple, firstPlaceholder int) (tuple, error) {
	if len(sources) != len(listed) {
		return tuple{}, errUnsupported
	}
	var compiler compile.Compiler // without tables, because a value cannot name a column
	schema, compiled := planner.Tables[0].Schema, tuple{placeholders: placeholders{first: firstPlaceholder}}
	for ordinal := range schema.Columns {
		var source ast.Expr = &ast.Default{}
		if position := slices.Index(listed, ordinal); position >= 0 {
			source = sources[position]
		}
		node, err := planner.compileColumnValue(&compiler, &schema.Columns[ordinal], source)
		if err != nil {
			return tuple{}, err
		}
		compiled.values = append(compiled.values, node)
	}
	compiled.bindings = compiler.Bindings
	err := parse.Walk(&sources, parse.Visitor{Enter: func(node ast.SQLNode) error {
		if literal, isLiteral := node.(*ast.SQLVal); isLiteral && literal.Type == ast.ValArg {
			compiled.count++
		}
		return nil
	}})
	return compiled, err
}

func (insert *insertPlan) run(execution *execution) error {
	if err := execution.writer.CheckPermission(insert.schema, txbody.Insert); err != nil {
		return err
	}
	rows, err := insert.computeRows(execution)
	if err != nil {
		return err
	}
	result := &execution.result
	if result.GeneratedID, err = execution.session.AssignAutoIncrement(insert.schema, rows); err != nil {
		return err
	}
	duplicateCount := 0
	for _, values := range rows {
		effect, err := insert.writeRow(execution, values)
		if err != nil {
			return err
		}
		result.AffectedRows += txbody.Upsert.CountAffectedRows(effect, execution.session.Conn().CountsFoundRows())
		if effect != txbody.EffectInserted {
			duplicateCount++
		}
		if insert.autoIncrementOrdinal >= 0 && effect != txbody.EffectUnchanged {
			result.LastInsertID = cmp.Or(result.GeneratedID, values[insert.autoIncrementOrdinal].Uint())
		}
	}
	if result.isDeferred = insert.onDuplicate != nil; len(rows) > 1 {
		result.Info = fmt.Sprintf("Records: %d  Duplicates: %d  Warnings: 0", len(rows), duplicateCount)
	}
	return nil
}

// computeRows evaluates all rows, and leaves the parameters bound for ON DUPLICATE KEY UPDATE.
func (insert *insertPlan) computeRows(execution *execution) ([][]table.Value, error) {
	rowShapes, width := execution.template.rowShapes, len(insert.schema.Columns)
	rowCount := cmp.Or(len(rowShapes), len(insert.tuples))
	if rowCount*width > maxInsertedValues || len(rowShapes) > 0 && len(execution.template.shapes) != len(insert.tuples) {
		return nil, engine.ErrFallback
	}
	rows, values, argumentIndex := make([][]table.Value, rowCount), resizeValues(&execution.values, rowCount*width), 0
	for rowIndex := range rows {
		tupleIndex := rowIndex
		if len(rowShapes) > 0 {
			tupleIndex = int(rowShapes[rowIndex])
		}
		source := &insert.tuples[tupleIndex]
		rows[rowIndex] = values[rowIndex*width:][:width]
		if !execution.bindParameters(source.bindings, argumentIndex-source.first) || !insert.computeRow(execution, source, rows[rowIndex]) {
			return nil, engine.ErrFallback
		}
		argumentIndex += source.count
	}
	if trailing := insert.onDuplicatePlaceholders; !execution.bindParameters(trailing.bindings, argumentIndex-trailing.first) {
		return nil, engine.ErrFallback
	}
	return rows, nil
}

func (insert *insertPlan) computeRow(execution *execution, source *tuple, row []table.Value) (isValid bool) {
	for ordinal := range row {
		value, err := execution.evaluator.Evaluate(&source.values[ordinal])
		if err == nil && (ordinal != insert.autoIncrementOrdinal && !insert.schema.Columns[ordinal].Hidden || !value.IsNull()) {
			row[ordinal], err = insert.schema.Columns[ordinal].Convert(value)
		}
		if err != nil {
			return false
		}
	}
	return true
}

func (insert *insertPlan) writeRow(execution *execution, values []table.Value) (txbody.Effect, error) {
	schema, writer := insert.schema, execution.writer
	if insert.onDuplicate == nil {
		return txbody.EffectInserted, writer.Insert(schema, values)
	}
	// Replay may take either branch, so both must be allowed. The general path knows which one applies.
	if cmp.Or(writer.CheckPermission(schema, txbody.Update), writer.CheckOwner(schema, values), writer.CheckParents(schema, values, table.AllColumns)) != nil {
		return 0, engine.ErrFallback
	}
	execution.scratch = schema.AppendPrimaryKey(execution.scratch[:0], values)
	if err := execution.checkExistingOwner(schema, execution.scratch); err != nil {
		return 0, err
	}
	return writer.Transaction.DeferUpsert(schema, values, insert.onDuplicate, execution.evaluator.Parameters)
}
