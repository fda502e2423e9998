package dml

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// changePlan is an UPDATE or a DELETE.
type changePlan struct {
	// kind is txbody.Update or txbody.Delete.
	kind              txbody.WriteKind
	targets           []*target
	ignoresViolations bool
	// finder produces the key of each target, and then the values of joinedSlots.
	finder *execute.Program
	// joinedSlots are those that the assignments of a join read.
	joinedSlots []int
	scope       scope
	// deferral is nil if replay cannot evaluate the statement.
	deferral *deferredChange
}

// findSingleTable returns the name of the only table of a FROM clause, or false for a join or a derived table.
func findSingleTable(from ast.TableExprs) (name ast.TableName, isSingle bool) {
	if reference, isTable := from[0].(*ast.AliasedTableExpr); isTable && len(from) == 1 {
		name, isSingle = reference.Expr.(ast.TableName)
	}
	return name, isSingle
}

// addTarget returns the target for source, which it adds if necessary.
func (planner *Planner) addTarget(change *changePlan, source *plan.Table, required account.Privileges) (*target, error) {
	if index := slices.IndexFunc(change.targets, func(existing *target) bool { return existing.Table == source }); index >= 0 {
		return change.targets[index], nil
	} else if len(change.targets) > 0 && isTemporary(change.targets[0].Schema) != isTemporary(source.Schema) {
		return nil, errMixedTargets
	} else if source.AsOf != nil {
		return nil, sqlerror.NewError(sqlerror.CodeNotUpdatable, "The target table '%s' is not updatable", source.Alias)
	}
	added := &target{Table: source}
	change.targets = append(change.targets, added)
	return added, planner.RequirePrivileges(required, source.Schema.Database, source.Schema.Name)
}

// checkSingleTable reports a view or a table of the server as such, before binding would take it for a source of rows.
func (planner *Planner) checkSingleTable(from ast.TableExprs, required account.Privileges) (isSingle bool, err error) {
	name, isSingle := findSingleTable(from)
	if isSingle {
		_, err = planner.resolveTarget(name, required)
	}
	return isSingle, err
}

func (planner *Planner) planUpdate(tree *ast.Update) (Plan, error) {
	isSingle, err := planner.checkSingleTable(tree.TableExprs, account.Update)
	if err != nil {
		return nil, err
	}
	change, resolver := &changePlan{kind: txbody.Update, ignoresViolations: tree.Ignore != ""}, &columnResolver{}
	block, condition, err := planner.bindUpdatedRows(tree, resolver, isSingle)
	if err != nil {
		return nil, err
	}
	resolver.block = block
	for _, clause := range tree.Exprs {
		source, ordinal, err := block.FindColumn(clause.Name)
		if err != nil {
			return nil, err
		}
		updated, err := planner.addTarget(change, source, account.Update)
		if err != nil {
			return nil, err
		}
		if err := updated.addAssignment(resolver, ordinal, clause.Expr); err != nil {
			return nil, err
		}
	}
	if !isSingle {
		change.markSequentialTarget(tree.TableExprs, block)
	}
	for _, updated := range change.targets {
		updated.isOnlyTable, updated.condition = isSingle, condition
		if err := updated.finishAssignments(block); err != nil {
			return nil, err
		}
	}
	return change, planner.finishChange(change, block)
}

func (planner *Planner) planDelete(tree *ast.Delete) (Plan, error) {
	isSingle, err := planner.checkSingleTable(tree.TableExprs, account.Delete)
	if err != nil {
		return nil, err
	}
	block, err := planner.NewBinder(nil).BindRows(tree.With, tree.TableExprs, tree.Where, tree.OrderBy, tree.Limit)
	if err != nil {
		return nil, err
	}
	change, sources := &changePlan{kind: txbody.Delete}, block.Tables
	if len(tree.Targets) > 0 {
		sources = nil
	}
	for _, name := range tree.Targets {
		source, err := planner.findDeleteTarget(name, tree.TableExprs, block)
		if err != nil {
			return nil, err
		}
		sources = append(sources, source)
	}
	if len(sources) == 0 {
		return nil, errUnstoredDeleteTarget
	}
	for _, source := range sources {
		deleted, err := planner.addTarget(change, source, account.Delete)
		if err != nil {
			return nil, err
		}
		deleted.isOnlyTable = isSingle
	}
	return change, planner.finishChange(change, block)
}

func (planner *Planner) finishChange(change *changePlan, block *bind.Block) (err error) {
	if err := planner.protectChange(change, block); err != nil {
		return err
	}
	change.deferral = planner.planDeferredChange(change, block.Finish(nil).Root)
	var outputs []*scalar.Expr
	var assignments []columnValue
	for _, changed := range change.targets {
		outputs, assignments = append(outputs, changed.NewKeyReference()), append(assignments, changed.listEvaluatedValues()...)
	}
	if !change.targets[0].isOnlyTable {
		plan.VisitColumns(func(column *scalar.Expr) {
			if !slices.Contains(change.joinedSlots, column.Index) {
				outputs, change.joinedSlots = append(outputs, column), append(change.joinedSlots, column.Index)
			}
		}, listExpressions(assignments)...)
	}
	change.scope, err = planner.newScope(block, assignments)
	if err == nil {
		change.finder, err = planner.BuildProgram(block.Finish(outputs))
	}
	return err
}
