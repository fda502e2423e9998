package engine

import (
	"cmp"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// To the ledger, a statement that writes temporary tables is a query: it needs no commit, is no part of an idempotent request,
// and runs in a read-only transaction and on a stale node. Its rows follow the transaction's rollbacks.

// isTemporaryWrite reports whether the first table that a statement writes is temporary. Planning refuses one that also writes shared tables.
func (tables *temporaryTables) isTemporaryWrite(tree ast.Statement, database string) bool {
	if !tables.getStore().HasTables() {
		return false
	}
	switch tree := tree.(type) {
	case *ast.Insert:
		return tables.findNamedTable(tree.Table, database) != nil
	case *ast.Load:
		return tables.findNamedTable(tree.Table, database) != nil
	case *ast.Update:
		target := tree.Exprs[0].Name
		return tables.hasJoinedTable(tree.TableExprs, database, func(alias string, stored *plan.TemporaryTable) bool {
			return strings.EqualFold(alias, target.Qualifier.Name.String()) || target.Qualifier.IsEmpty() && stored.Schema.FindOrdinal(target.Name.String()) >= 0
		})
	case *ast.Delete:
		return tables.hasJoinedTable(tree.TableExprs, database, func(alias string, _ *plan.TemporaryTable) bool {
			return len(tree.Targets) == 0 || strings.EqualFold(alias, tree.Targets[0].Name.String())
		})
	}
	return false
}

// hasJoinedTable reports whether isTarget accepts a temporary table of from, outside its subqueries.
func (tables *temporaryTables) hasJoinedTable(from ast.TableExprs, database string, isTarget func(alias string, stored *plan.TemporaryTable) bool) (isFound bool) {
	_ = parse.Walk(&from, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no other error.
		switch node := node.(type) {
		case *ast.AliasedTableExpr:
			name, _ := node.Expr.(ast.TableName)
			stored := tables.findNamedTable(name, database)
			isFound = isFound || stored != nil && isTarget(cmp.Or(node.As.String(), name.Name.String()), stored)
		case *ast.Subquery:
			return parse.ErrSkipChildren
		}
		return nil
	}})
	return isFound
}

// executeRowWrite runs an INSERT, UPDATE, DELETE or LOAD DATA.
func (execution *execution) executeRowWrite(cached *statement) (dml.Result, error) {
	tables, tree := execution.session.temporaryTables, cached.parsed.Tree
	if cached.parsed.Batch != nil && tables.findMentionedTable(tree, cached.database) != nil {
		return dml.Result{}, sqlerror.NewNotSupportedError("BATCH LIMIT with a temporary table")
	} else if tables.isTemporaryWrite(tree, cached.database) {
		return execution.executeTemporaryWrite(cached)
	} else if load, isLoad := tree.(*ast.Load); isLoad {
		return execution.executeLoadData(cached, load)
	}
	return execution.executeRequest(cached, nil, func() (dml.Result, error) { return execution.dispatchWrite(cached) })
}

func (execution *execution) executeTemporaryWrite(cached *statement) (dml.Result, error) {
	if load, isLoad := cached.parsed.Tree.(*ast.Load); isLoad {
		return execution.loadFile(load, execution.runTemporaryWrite, func() ([]byte, error) { return execution.session.readLocalFile(load.Infile) })
	}
	err := execution.runTemporaryWrite(func() error {
		planned, err := execution.getTemplatePlan(cached, cached.parsed.Tree)
		if err != nil {
			return err
		}
		return execution.runWrite(planned)
	})
	return completeResult(execution.write.Result, execution.assignedID, Commit{}), err
}

// runTemporaryWrite calls write once, and undoes its rows if it fails.
func (execution *execution) runTemporaryWrite(write func() error) error {
	session := execution.session
	store := session.temporaryTables.Store
	savepoint := store.Savepoint()
	execution.temporaryTarget = store
	defer func() { execution.temporaryTarget = nil }()
	_, err := execution.runInTransaction(false, func() error {
		execution.recordSideEffect()
		execution.scalar.IsStrict = true
		return write()
	})
	switch {
	case err != nil:
		store.RollbackTo(savepoint)
	case session.isInTransaction():
		session.temporaryWrites = store
	default:
		store.Commit()
	}
	return err
}

// findTemporaryTable returns nil unless the session has a table of that name.
func (planner *planner) findTemporaryTable(database, name string) *plan.TemporaryTable {
	found := planner.session.temporaryTables.findTable(database, name)
	if found == nil {
		return nil
	}
	planner.recordTemporaryUse()
	planner.recordSnapshotUse()
	return found
}

// recordTemporaryUse marks a plan that can read values of a temporary table, directly or through a user variable.
func (planner *planner) recordTemporaryUse() {
	planner.dependsOnData, planner.usesTemporaryValues, planner.session.statement.usesTemporaryValues = true, true, true
	if planner.writePlanner != nil {
		planner.writePlanner.AllowsDeferral = false // A deferred operation would publish the values that come from the table.
	}
}

// FindRelation implements bind.Catalog. A temporary table hides a shared one of its name, except from views.
func (planner *planner) FindRelation(database, name string, asOf *scalar.Expr) (bind.Relation, error) {
	found := planner.findTemporaryTable(database, name)
	if found == nil {
		return planner.findSharedRelation(database, name, asOf)
	} else if asOf != nil {
		return bind.Relation{}, sqlerror.NewNotSupportedError("AS OF on the temporary table '%s'", name)
	}
	return bind.Relation{Schema: found.Schema, Temporary: found}, nil
}

// requireTargetPrivileges is requirePrivileges for a table that a statement writes. A session needs none for its own tables.
func (planner *planner) requireTargetPrivileges(required account.Privileges, database, name string) error {
	if planner.findTemporaryTable(database, name) != nil {
		return nil
	}
	return planner.requirePrivileges(required, database, name)
}

// hideLookups precedes a statement that uses a temporary table, whose values can become keys and bounds of shared tables.
// If the transaction commits, it publishes a read of those whole tables instead.
func (planner *planner) hideLookups() error {
	if !planner.usesTemporaryValues || planner.session.PublishesConditions || planner.execution.environment.Transaction.IsReadOnly() {
		return nil
	}
	planner.session.hidesLookups = true
	for _, program := range planner.programs {
		for _, source := range program.Query().Tables {
			if source.Temporary != nil || source.AsOf != nil {
				continue
			} else if err := planner.execution.environment.Transaction.HideReadKeys(source.Schema); err != nil {
				return err
			}
		}
	}
	return nil
}
