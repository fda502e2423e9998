package dml

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/optimize"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// MySQL updates the first table of its join order in place, so later assignments read that table's new values.
// The functions in this file find that table where the statement alone determines it.

// markSequentialTarget sets isSequential for the target that MySQL updates in place, if any, and moves it to the front.
func (change *changePlan) markSequentialTarget(from ast.TableExprs, block *bind.Block) {
	first, isConstant := findFirstTable(from, block)
	index := slices.IndexFunc(change.targets, func(updated *target) bool { return updated.Table == first })
	if index < 0 || slices.ContainsFunc(block.Tables, func(other *plan.Table) bool { return other != first && other.Schema.ID == first.Schema.ID }) {
		return
	}
	if updated := change.targets[index]; isConstant || !updated.assignsScannedIndex(block.Conditions) {
		updated.isSequential = true
		change.targets = slices.Insert(slices.Delete(change.targets, index, index+1), 0, updated)
	}
}

// findFirstTable returns nil if the first table is not a stored one, or depends on the tables' sizes.
// isConstant says that constants select its row by a unique key.
func findFirstTable(from ast.TableExprs, block *bind.Block) (_ *plan.Table, isConstant bool) {
	candidates, constantSlots := listLeadingTables(from...), collectConstantSlots(block.Conditions)
	for _, candidate := range candidates {
		reference, isAliased := candidate.(*ast.AliasedTableExpr)
		if !isAliased {
			continue
		}
		alias := reference.As
		if name, isName := reference.Expr.(ast.TableName); isName && alias.IsEmpty() {
			alias = name.Name
		}
		index := slices.IndexFunc(block.Tables, func(stored *plan.Table) bool { return isSameName(stored.Alias, alias.String()) })
		if index < 0 {
			continue
		}
		if isConstant = selectsSingleRow(block.Tables[index], block.Conditions, constantSlots); isConstant || len(candidates) == 1 {
			return block.Tables[index], isConstant
		}
	}
	return nil, false
}

// listLeadingTables returns the tables that no outer join or STRAIGHT_JOIN keeps from being the first.
func listLeadingTables(sources ...ast.TableExpr) (leading []ast.TableExpr) {
	for _, source := range sources {
		switch source := source.(type) {
		case *ast.ParenTableExpr:
			leading = append(leading, listLeadingTables(source.Exprs...)...)
		case *ast.JoinTableExpr:
			if !strings.HasSuffix(source.Join, ast.RightJoinStr) {
				leading = append(leading, listLeadingTables(source.LeftExpr)...)
			}
			if !strings.HasSuffix(source.Join, ast.LeftJoinStr) && source.Join != ast.StraightJoinStr {
				leading = append(leading, listLeadingTables(source.RightExpr)...)
			}
		default:
			leading = append(leading, source)
		}
	}
	return leading
}

// collectConstantSlots returns the columns that a chain of equalities in conditions ties to a constant.
func collectConstantSlots(conditions []*scalar.Expr) (slots plan.SlotSet) {
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for _, condition := range conditions {
			for side := 0; condition.Op == scalar.OpEqual && side < 2; side++ {
				column, other := condition.Args[side], condition.Args[1-side]
				if column.Op == scalar.OpColumn && !slots.Contains(column.Index) && (other.IsRowIndependent() || other.Op == scalar.OpColumn && slots.Contains(other.Index)) {
					slots.Add(column.Index)
					hasGrown = true
				}
			}
		}
	}
	return slots
}

// selectsSingleRow reports whether conditions equate a unique key of source with constants or with constantSlots of other tables.
func selectsSingleRow(source *plan.Table, conditions []*scalar.Expr, constantSlots plan.SlotSet) bool {
	found := optimize.FindKeyLookup(source, conditions, func(slot int) bool { return constantSlots.Contains(slot) && !source.HasColumnSlot(slot) })
	return found != nil && found.Path.IsSingleRow()
}

// assignsScannedIndex reports whether an assignment changes the primary key, or an index whose first column is in conditions.
func (target *target) assignsScannedIndex(conditions []*scalar.Expr) bool {
	compared := collectColumns(target.Table, conditions...)
	for _, assignment := range target.assignments {
		for _, index := range target.Schema.ListIndexes() {
			if target.Schema.IsPrimaryKeyColumn(assignment.column.ID) || slices.Contains(index.Columns, assignment.column.ID) && compared.MayContain(index.Columns[0]) {
				return true
			}
		}
	}
	return false
}
