package dml

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// deferredRow is a row of an INSERT with columns that replay computes from lookups.
type deferredRow struct {
	// cells are those that the origin computes.
	cells     []columnValue
	operation *deferredOperation
}

// deferFunc writes one row as a deferred operation, or returns txn.ErrNotDeferrable.
type deferFunc func(execution *Execution, values []table.Value, operation *txn.Operation) (txbody.Effect, error)

// planDeferredInsert takes the unoptimized query of INSERT ... SELECT, or nil.
func (planner *Planner) planDeferredInsert(insert *insertPlan, source *plan.Query) {
	// The origin must know which row a merge changes if the client gets its ID, or if it can belong to another party.
	allowsMerge := insert.autoIncrementOrdinal < 0 && insert.schema.Policy.OwnerColumn == 0 && !insert.schema.HasHiddenPrimaryKey()
	switch {
	case !planner.AllowsDeferral || insert.onDuplicate != nil && (insert.ignoresViolations || len(insert.onDuplicate.sourceSlots) > 0):
	case insert.onDuplicate != nil && insert.hasOnlyPrimaryKey():
		insert.deferMethods, insert.lookupMethod = []deferFunc{insert.deferUpsert}, insert.deferUpsert
	case insert.onDuplicate != nil && allowsMerge:
		insert.deferMethods, insert.lookupMethod = []deferFunc{insert.deferMerge, insert.deferOnDuplicate}, insert.deferMerge
	case insert.onDuplicate != nil:
		insert.deferMethods = []deferFunc{insert.deferOnDuplicate}
	case insert.schema.HasHiddenPrimaryKey():
	case insert.ignoresViolations:
		insert.deferMethods, insert.lookupMethod = []deferFunc{insert.deferIgnore}, insert.deferIgnore
	case !insert.replaces:
		insert.lookupMethod = insert.deferInsert
	case insert.schema.Policy.OwnerColumn == 0 && len(planner.Catalog.ListReferences(insert.schema.ID)) == 0:
		insert.deferMethods = []deferFunc{insert.deferReplace}
	}
	if insert.deferMethods != nil {
		insert.operation = planner.newInsertOperation(insert).planOperation()
	}
	if insert.lookupMethod == nil || source == nil && !insert.hasSubqueries() {
		return
	}
	for _, cells := range insert.rows {
		row := planner.planDeferredRow(insert, cells, source)
		if row.operation == nil || source != nil && len(row.operation.lookups) == 0 {
			insert.deferredRows = nil
			return
		}
		insert.deferredRows = append(insert.deferredRows, row)
	}
}

func (insert *insertPlan) hasSubqueries() bool {
	return slices.ContainsFunc(insert.rows, func(cells []columnValue) bool { return len(plan.ListSubqueries(listExpressions(cells)...)) > 0 })
}

// hasOnlyPrimaryKey reports whether the primary key decides both which row is a duplicate and which ID the client gets.
func (insert *insertPlan) hasOnlyPrimaryKey() bool {
	schema := insert.schema
	return !schema.HasHiddenPrimaryKey() && !slices.ContainsFunc(schema.Indexes, func(index table.Index) bool { return index.Unique }) &&
		(insert.autoIncrementOrdinal < 0 || schema.IsPrimaryKeyColumn(schema.Columns[insert.autoIncrementOrdinal].ID))
}

func (planner *Planner) newInsertOperation(insert *insertPlan) *operationPlanner {
	created := &operationPlanner{lookupPlanner: newLookupPlanner(nil), catalog: planner.Catalog, schema: insert.schema}
	if update := insert.onDuplicate; update != nil {
		created.target, created.proposed = &update.target, update.proposed
	}
	return created
}

func (planner *Planner) planDeferredRow(insert *insertPlan, cells []columnValue, source *plan.Query) (row deferredRow) {
	operation := planner.newInsertOperation(insert)
	if source != nil {
		operation.conditions = operation.addJoin(source.Root)
	}
	for position, cell := range cells {
		if source != nil {
			cell.expression = source.Columns[position].Value
		}
		if cell.expression != nil {
			cell.expression = operation.replaceKeyColumn(operation.inlineExpression(cell.expression))
		}
		if cell.expression != nil && operation.readsLookup(cell.expression) {
			operation.initializers = append(operation.initializers, cell)
		} else {
			row.cells = append(row.cells, cell)
		}
	}
	row.operation = operation.planOperation()
	return row
}

// runWithLookups leaves its rows in execution.rows even if it fails.
func (insert *insertPlan) runWithLookups(execution *Execution) error {
	if execution.RepeatedRowCount > 0 {
		return txn.ErrNotDeferrable
	}
	ctx := execution.resetContext(0)
	for _, row := range insert.deferredRows {
		if insert.computeRow(execution, ctx, row.cells, execution.Parameters) != nil {
			return txn.ErrNotDeferrable // A query without a row would not compute it.
		}
	}
	if err := insert.assignIDs(execution); err != nil {
		return err
	}
	return insert.deferRows(execution, insert.lookupMethod, insert.deferredRows)
}

// deferRows writes execution.rows with the operations of rows or, if that is nil, with insert.operation.
func (insert *insertPlan) deferRows(execution *Execution, method deferFunc, rows []deferredRow) error {
	schema, writer := insert.schema, execution.Writer
	return insert.visitRows(execution, func(index int, values []table.Value) (txbody.Effect, error) {
		deferral := insert.operation
		if rows != nil {
			deferral = rows[index].operation
		}
		check := thresholdCheck{execution: execution, source: deferral.source, insertedRow: values}
		if deferral.computeInputs(execution) != nil || check.revealsAnyThreshold(deferral) ||
			cmp.Or(writer.checkOwner(schema, values), writer.checkParents(schema, values, table.AllColumns)) != nil {
			return 0, txn.ErrNotDeferrable
		}
		effect, err := method(execution, values, deferral.complete)
		// A row that the snapshot excludes needs no place in the ledger.
		if effect == txbody.EffectNotMatched || err != nil && DescribeViolation(err) != nil {
			return 0, txn.ErrNotDeferrable
		}
		// If the row changed only at the ledger position, the committed count would not tell its ID.
		if effect == txbody.EffectUnchanged && insert.autoIncrementOrdinal >= 0 {
			return 0, txn.ErrNotDeferrable
		}
		return effect, err
	})
}

func (insert *insertPlan) deferInsert(execution *Execution, values []table.Value, operation *txn.Operation) (txbody.Effect, error) {
	return execution.Transaction.DeferInsert(insert.schema, values, operation, execution.inputs)
}

func (insert *insertPlan) deferUpsert(execution *Execution, values []table.Value, operation *txn.Operation) (txbody.Effect, error) {
	// Replay may take either branch, so both must be allowed. The origin can know which one applies only by reading.
	execution.scratch = insert.schema.AppendPrimaryKey(execution.scratch[:0], values)
	if cmp.Or(execution.Writer.checkPermission(insert.schema, txbody.Update), execution.Writer.checkExistingOwner(insert.schema, execution.scratch)) != nil {
		return 0, txn.ErrNotDeferrable
	}
	return execution.Transaction.DeferUpsert(insert.schema, values, operation, execution.inputs)
}

func (insert *insertPlan) deferMerge(execution *Execution, values []table.Value, operation *txn.Operation) (txbody.Effect, error) {
	if execution.Writer.checkPermission(insert.schema, txbody.Update) != nil {
		return 0, txn.ErrNotDeferrable
	}
	return execution.Transaction.DeferMerge(insert.schema, values, operation, execution.inputs)
}

func (insert *insertPlan) deferIgnore(execution *Execution, values []table.Value, operation *txn.Operation) (txbody.Effect, error) {
	// The committed count would not tell which of several rows got the first ID.
	if insert.autoIncrementOrdinal >= 0 && len(execution.rows) > 1 {
		return 0, txn.ErrNotDeferrable
	}
	return insert.deferMerge(execution, values, operation)
}

func (insert *insertPlan) deferReplace(execution *Execution, values []table.Value, _ *txn.Operation) (txbody.Effect, error) {
	if execution.Writer.checkPermission(insert.schema, txbody.Delete) != nil {
		return 0, txn.ErrNotDeferrable
	}
	return txbody.EffectInserted, execution.Transaction.DeferReplace(insert.schema, values)
}

// deferOnDuplicate reads which row is the duplicate, and defers only the assignments.
func (insert *insertPlan) deferOnDuplicate(execution *Execution, values []table.Value, operation *txn.Operation) (txbody.Effect, error) {
	schema := insert.schema
	key, err := execution.Writer.insertOrFindDuplicate(schema, values)
	if key == nil {
		return txbody.EffectInserted, err
	}
	identity := table.NewColumnSet(schema.PrimaryKey...)
	if insert.autoIncrementOrdinal >= 0 {
		identity = identity.With(schema.Columns[insert.autoIncrementOrdinal].ID)
	}
	existing, err := execution.Writer.readRow(schema, key, identity)
	if err != nil || insert.onDuplicate.proposedColumns.Intersects(identity) {
		return 0, cmp.Or(err, txn.ErrNotDeferrable)
	}
	for ordinal, value := range values {
		if !identity.MayContain(schema.Columns[ordinal].ID) {
			existing[ordinal] = value
		}
	}
	execution.lastRow = existing
	return insert.deferUpsert(execution, existing, operation)
}
