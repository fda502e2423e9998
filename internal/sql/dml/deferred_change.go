package dml

import (
	"cmp"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/optimize"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// deferredChange runs an UPDATE or a DELETE as one deferred operation for each row.
type deferredChange struct {
	*deferredOperation
	// path is set if the statement names its rows by a unique key. The other conditions then belong to the
	// operation. Without a key the finder applies them, or each row that failed them would become a write.
	path *plan.IndexPath
	// limit is nil, or the LIMIT of a path that selects one row.
	limit *scalar.Expr
}

func (planner *Planner) planDeferredChange(change *changePlan, block *bind.Block, order ast.OrderBy, limit *ast.Limit) *deferredChange {
	changed, deferral := change.targets[0], &deferredChange{}
	hasActions := change.kind == txbody.Delete && len(planner.Catalog.ListReferences(changed.Schema.ID)) > 0
	if !planner.AllowsDeferral || !changed.isOnlyTable || change.ignoresViolations || hasActions {
		return nil
	}
	var conditions []*scalar.Expr
	switch lookup := optimize.FindKeyLookup(changed.Table, block.Conditions, func(int) bool { return false }); {
	case lookup == nil || len(plan.ListSubqueries(block.Conditions...)) > 0:
	case limit == nil && (len(order) == 0 || lookup.Path.IsSingleRow()):
		deferral.path, conditions = &lookup.Path, lookup.Residual
	case lookup.Path.IsSingleRow() && limit.Offset == nil:
		deferral.path, conditions = &lookup.Path, lookup.Residual
		deferral.limit, _ = block.BindExpression(limit.Rowcount) // The block has bound it before.
	}
	deferral.deferredOperation = planner.planOperation(changed, nil, conditions)
	if deferral.deferredOperation == nil {
		return nil
	}
	return deferral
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
		err = cmp.Or(execution.checkCanceled(), change.deferRow(execution, matches[0][index].key))
	}
	return err
}

// visitNamedRows calls visit with the primary keys that path selects. It reads nothing if that is the primary index.
func (deferral *deferredChange) visitNamedRows(execution *Execution, visit func(key []byte) error) error {
	if deferral.limit != nil {
		if count := deferral.limit.Evaluate(&execution.ctx); count.Kind() != table.KindInt || count.Int() < 1 {
			return errNotDeferrable
		}
	}
	schema, index := deferral.target.Schema, deferral.path.Index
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
	execution.countEffect(effect)
	return err
}
