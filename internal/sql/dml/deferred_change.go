package dml

import (
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/optimize"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// deferredChange runs an UPDATE or a DELETE as one deferred operation for each row.
type deferredChange struct {
	*deferredOperation
	// path is set if the statement names its rows by a unique key. The other conditions then belong to the
	// operation. Without a key the finder applies them, or each row that failed them would become a write.
	path *plan.IndexPath
}

// planDeferredChange takes the unoptimized plan that selects the statement's rows.
func (planner *Planner) planDeferredChange(change *changePlan, root plan.Node) *deferredChange {
	changed := change.targets[0]
	hasActions := change.kind == txbody.Delete && len(planner.Catalog.ListReferences(changed.Schema.ID)) > 0
	if !planner.AllowsDeferral || len(change.targets) > 1 || change.ignoresViolations || hasActions || changed.condition != nil {
		return nil
	}
	newOperation := func() *operationPlanner {
		return &operationPlanner{lookupPlanner: newLookupPlanner(changed.Table), catalog: planner.Catalog, schema: changed.Schema, target: changed}
	}
	if keyed := newOperation().planKeyedChange(root); keyed != nil || !changed.isOnlyTable {
		return keyed
	} else if operation := newOperation().planOperation(); operation != nil {
		return &deferredChange{deferredOperation: operation}
	}
	return nil
}

func (planner *operationPlanner) planKeyedChange(root plan.Node) *deferredChange {
	found := optimize.FindKeyLookup(planner.written, planner.addJoin(root), func(int) bool { return false })
	if found == nil || planner.dependsOnOrder && !found.Path.IsSingleRow() {
		return nil
	}
	planner.conditions = found.Residual
	if operation := planner.planOperation(); operation != nil {
		return &deferredChange{deferredOperation: operation, path: &found.Path}
	}
	return nil
}

func (change *changePlan) runDeferred(execution *Execution) error {
	deferral := change.deferral
	if err := deferral.computeInputs(execution); err != nil {
		return err
	} else if deferral.path != nil {
		return deferral.visitNamedRows(execution, func(key []byte) error { return change.deferRow(execution, key) })
	}
	matches, err := change.findMatches(execution)
	for index := 0; index < len(matches[0]) && err == nil; index++ {
		if err := execution.checkCanceled(); err != nil {
			return err
		}
		err = change.deferRow(execution, matches[0][index].key)
	}
	return err
}

// visitNamedRows calls visit with the primary keys that path selects. It reads nothing if that is the primary index.
func (deferral *deferredChange) visitNamedRows(execution *Execution, visit func(key []byte) error) error {
	schema, index := deferral.source.Schema, deferral.path.Index
	if index.ID == table.PrimaryIndex {
		return execute.VisitKeys(&execution.ctx, schema, deferral.path, visit)
	}
	var keys [][]byte
	err := execute.VisitKeys(&execution.ctx, schema, deferral.path, func(prefix []byte) error {
		found, err := execution.Writer.scanKeys(schema, index, prefix, 1)
		keys = append(keys, found...)
		return err
	})
	for position := 0; position < len(keys) && err == nil; position++ {
		err = visit(keys[position])
	}
	return err
}

func (change *changePlan) deferRow(execution *Execution, key []byte) error {
	schema := change.targets[0].Schema
	operation, err := change.deferral.selectOperation(execution, key)
	if operation == nil {
		return err
	} else if err := execution.Writer.checkExistingOwner(schema, key); err != nil {
		return err
	}
	var effect txbody.Effect
	if change.kind == txbody.Delete {
		effect, err = execution.Transaction.DeferDelete(schema, key, operation, execution.inputs)
	} else {
		effect, err = execution.Transaction.DeferUpdate(schema, key, operation, execution.inputs)
	}
	if effect == txbody.EffectNotMatched && len(change.deferral.lookups) > 0 {
		return txn.ErrNotDeferrable
	}
	execution.countEffect(effect)
	return err
}
