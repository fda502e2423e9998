package fastpath

import (
	"bytes"
	"errors"
	"fmt"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// updatePlan runs an UPDATE or a DELETE as one deferred operation for each row.
type updatePlan struct {
	// kind is txbody.Update or txbody.Delete.
	kind     txbody.WriteKind
	accessed *access
	// isBlind is set if the statement names its rows by primary key, so that nothing needs to be read.
	isBlind bool
	// operation is nil for a DELETE from a table with child tables, which needs referential actions.
	operation *txn.Operation
	limit     limitClause
}

func (planner *planner) planUpdate(tree *ast.Update) error {
	if tree.Ignore != "" || tree.With != nil || len(tree.OrderBy) > 0 || len(tree.Returning) > 0 || len(tree.TableExprs) != 1 {
		return errUnsupported
	}
	if _, err := planner.addTable(tree.TableExprs[0], account.Update|account.Select); err != nil {
		return err
	}
	assignments, err := planner.compileAssignments(tree.Exprs)
	if err != nil {
		return err
	}
	return planner.planRowChanges(txbody.Update, assignments, tree.Where, tree.Limit)
}

func (planner *planner) planDelete(tree *ast.Delete) error {
	if len(tree.Targets) > 0 || tree.With != nil || len(tree.OrderBy) > 0 || len(tree.Returning) > 0 || len(tree.TableExprs) != 1 {
		return errUnsupported
	}
	if _, err := planner.addTable(tree.TableExprs[0], account.Delete|account.Select); err != nil {
		return err
	}
	return planner.planRowChanges(txbody.Delete, nil, tree.Where, tree.Limit)
}

func (planner *planner) planRowChanges(kind txbody.WriteKind, assignments []txn.Assignment, where *ast.Where, limit *ast.Limit) (err error) {
	accessed := &access{Table: planner.Tables[0]}
	update := &updatePlan{kind: kind, accessed: accessed}
	planner.plan.run = update.run
	if accessed.filters, err = planner.compileConjuncts(getCondition(where)); err != nil {
		return err
	}
	if err := planner.choosePath(accessed, nil); err != nil {
		return err
	}
	if update.limit, err = planner.compileLimit(limit); err != nil || limit != nil && !accessed.isSingleRow() {
		return errUnsupported
	}
	if kind == txbody.Update || len(planner.catalog.ListReferences(accessed.Schema.ID)) == 0 {
		update.isBlind = accessed.hasPrimaryKeyLookups()
		update.operation = txn.NewOperation(planner.extractCondition(accessed), assignments)
	}
	for index := range accessed.filters {
		planner.addColumnReads([]*access{accessed}, &accessed.filters[index])
	}
	accessed.dropEnforcedFilters()
	return nil
}

// extractCondition moves filters from the access into the deferred operation's condition, so that their
// columns are not read. That applies to all but the key if the statement names its rows by a unique key.
// Otherwise each row that failed the condition would become a write.
func (planner *planner) extractCondition(accessed *access) *expr.Node {
	if !accessed.hasUniqueLookups() {
		return nil
	}
	var conjuncts []expr.Node
	for index, filter := range accessed.filters {
		if !accessed.usesFilter(index) {
			conjuncts = append(conjuncts, filter)
		}
		planner.recordColumnTypes(&filter)
	}
	switch accessed.filters = nil; len(conjuncts) {
	case 0:
		return nil
	case 1:
		return &conjuncts[0]
	}
	return &expr.Node{Operator: expr.OpAnd, Operands: conjuncts}
}

func (update *updatePlan) run(execution *execution) error {
	schema := update.accessed.Schema
	if offset, rowCount, err := execution.evaluateLimit(update.limit); err != nil || offset > 0 || rowCount == 0 {
		return engine.ErrFallback
	}
	if err := execution.writer.CheckPermission(schema, update.kind); err != nil {
		return err
	}
	result := &execution.result
	changeRow := func(key []byte) error {
		effect, err := update.changeRow(execution, key)
		result.matchedCount += txbody.DeferredUpdate.CountAffectedRows(effect, true)
		result.changedCount += txbody.DeferredUpdate.CountAffectedRows(effect, false)
		return err
	}
	var err error
	switch {
	case update.isBlind:
		err = execution.visitPrefixes(update.accessed, false, changeRow)
	case len(update.accessed.list.values) == 0 && update.operation != nil:
		err = execution.visitRows(update.accessed, false, changeRow)
	default:
		err = execution.visitCollectedKeys(update.accessed, changeRow)
	}
	if result.AffectedRows = result.changedCount; execution.session.Conn().CountsFoundRows() {
		result.AffectedRows = result.matchedCount
	}
	result.isDeferred, result.isUpdate = update.operation != nil, update.kind == txbody.Update
	return err
}

// visitCollectedKeys finds all rows before it visits the first. A scan ignores later writes, but an IN list
// opens one scan for each value, and an update can move a row into the range of a later one.
func (execution *execution) visitCollectedKeys(accessed *access, visit func(key []byte) error) error {
	var keys [][]byte
	err := execution.visitRows(accessed, false, func(key []byte) error {
		keys = append(keys, bytes.Clone(key))
		return execution.reserveMemory(valueSize + len(key))
	})
	for index := 0; index < len(keys) && err == nil; index++ {
		err = visit(keys[index])
	}
	return err
}

func (update *updatePlan) changeRow(execution *execution, key []byte) (txbody.Effect, error) {
	schema := update.accessed.Schema
	if update.operation == nil {
		err := execution.writer.Delete(schema, key)
		if errors.Is(err, txn.ErrRowNotFound) { // An earlier row's cascade has deleted it.
			return txbody.EffectNotMatched, nil
		}
		return txbody.EffectChanged, err
	}
	if err := execution.checkExistingOwner(schema, key); err != nil {
		return 0, err
	}
	if update.kind == txbody.Delete {
		return execution.writer.Transaction.DeferDelete(schema, key, update.operation, execution.evaluator.Parameters)
	}
	return execution.writer.Transaction.DeferUpdate(schema, key, update.operation, execution.evaluator.Parameters)
}

// checkExistingOwner falls back if the row at key belongs to another party. Whether that is an error
// depends on the statement's condition.
func (execution *execution) checkExistingOwner(schema *table.Schema, key []byte) error {
	id := schema.Policy.OwnerColumn
	if id == 0 {
		return nil
	}
	row, err := execution.writer.Transaction.Get(schema, key, table.NewColumnSet(id))
	if row == nil {
		return err
	}
	owner, err := schema.DecodeValue(row, schema.GetOrdinal(id))
	if err == nil && owner.Text() != execution.writer.PartyName {
		return engine.ErrFallback
	}
	return err
}

func (result *result) formatUpdateInfo() {
	if result.Info = "Rows matched: 1  Changed: 1  Warnings: 0"; result.matchedCount != 1 || result.changedCount != 1 {
		result.Info = fmt.Sprintf("Rows matched: %d  Changed: %d  Warnings: 0", result.matchedCount, result.changedCount)
	}
}
