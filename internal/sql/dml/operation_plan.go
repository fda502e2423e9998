package dml

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/lower"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// These limits bound the analysis of thresholds, which is quadratic. A larger statement is not deferred.
const maxDeferredExpressions, maxDeferredInputs = 256, 4096

// operationPlanner lowers the expressions of one deferred operation.
type operationPlanner struct {
	*lookupPlanner
	catalog *catalog.Catalog
	schema  *table.Schema
	// target is nil for an INSERT without ON DUPLICATE KEY UPDATE, and proposed is nil without that clause.
	target   *target
	proposed *plan.Table
	// conditions and initializers have passed through inlineExpression.
	conditions   []*scalar.Expr
	initializers []columnValue

	lowering lower.Lowering
	// lookupSlots has the statement's slot for each value of expr.OpLookup.
	lookupSlots []int
}

// planOperation returns nil unless replay can evaluate the assignments, the initializers and the lookups.
func (planner *operationPlanner) planOperation() *deferredOperation {
	operation, assignments := &deferredOperation{source: &plan.Table{Schema: planner.schema}}, planner.inlineAssignments()
	if planner.target != nil {
		operation.source = planner.target.Table
	}
	if planner.isUnsupported || len(assignments)+len(planner.initializers)+len(planner.conditions) > maxDeferredExpressions {
		return nil
	}
	planner.lowering.ResolveColumn = planner.resolveColumn
	operation.lookups = planner.lowerLookups(slices.Concat(planner.conditions, listExpressions(assignments), listExpressions(planner.initializers)))
	operation.assignments, operation.initializers = planner.lowerAssignments(assignments), planner.lowerAssignments(planner.initializers)
	for index := range operation.assignments {
		operation.assignments[index].IsOnlyIfChanged = index >= len(planner.target.assignments)
	}
	if len(planner.lowering.Inputs) > maxDeferredInputs {
		return nil
	}
	written := slices.Concat(operation.assignments, operation.initializers)
	for index := range written {
		operation.thresholds = append(operation.thresholds, listThresholds(&written[index].Expression, written)...)
	}
	// The value of a key is public, but not the literals from which replay computes it.
	for _, lookup := range operation.lookups {
		for index := range lookup.Key {
			operation.thresholds = append(operation.thresholds, listThresholds(&lookup.Key[index], written)...)
		}
	}
	var lowered []expr.Node
	for _, source := range planner.conditions {
		condition := deferredCondition{source: source, columns: collectColumns(operation.source, source), readsLookup: planner.readsLookup(source)}
		if node, err := planner.lowering.LowerCondition(source); err == nil && !source.IsRowIndependent() {
			condition.lowered, lowered = &node, append(lowered, node)
			// An operation with lookups is kept only if it matches, and then an equality's literal is the row's value.
			if !condition.readsLookup || !isColumnEquality(&node) {
				condition.thresholds = listThresholds(&node, written)
			}
		}
		planner.require(condition.lowered != nil || !condition.readsLookup && planner.written != nil)
		operation.conditions = append(operation.conditions, condition)
	}
	if planner.isUnsupported {
		return nil
	}
	operation.inputs, operation.limits, operation.complete = planner.lowering.Inputs, planner.limits, operation.buildOperation(lowered)
	return operation
}

// isColumnEquality reports whether node is an equality that has literals only as whole operands.
func isColumnEquality(node *expr.Node) bool {
	hasNestedLiteral := false
	for index := range node.Operands {
		operand := &node.Operands[index]
		operand.Walk(func(part *expr.Node) {
			hasNestedLiteral = hasNestedLiteral || part != operand && part.Operator == expr.OpParameter
		})
	}
	return node.Operator == expr.OpEqual && !hasNestedLiteral
}

// inlineAssignments refuses what would see other values in replay. There lookups see the
// old row, and each assignment sees those before it.
func (planner *operationPlanner) inlineAssignments() []columnValue {
	if planner.target == nil {
		return nil
	}
	var assigned table.ColumnSet
	assignments := slices.Concat(planner.target.assignments, planner.target.automaticAssignments)
	for index, value := range assignments {
		planner.require(value.expression != nil)
		if planner.isUnsupported {
			return nil
		}
		hasSubquery := len(plan.ListSubqueries(value.expression)) > 0
		planner.require(!hasSubquery || planner.written != nil)
		planner.require(planner.target.isOnlyTable && !hasSubquery || !collectColumns(planner.target.Table, value.expression).Intersects(assigned))
		assignments[index].expression, assigned = planner.inlineExpression(value.expression), assigned.With(value.column.ID)
	}
	return assignments
}

func (planner *operationPlanner) resolveColumn(slot int) (expr.Node, bool) {
	switch index := slices.Index(planner.lookupSlots, slot); {
	case planner.target != nil && planner.target.HasColumnSlot(slot):
		return expr.NewColumn(planner.schema, slot-planner.target.FirstSlot), true
	case planner.proposed != nil && planner.proposed.HasColumnSlot(slot):
		return expr.NewProposed(planner.schema, slot-planner.proposed.FirstSlot), true
	default:
		// A key's own column has the index -1. lowerKey removes its node.
		return expr.NewLookupValue(index), planner.findLookup(slot) != nil
	}
}

// lowerLookups gives each lookup the columns that expressions or later keys read.
func (planner *operationPlanner) lowerLookups(expressions []*scalar.Expr) (lookups []txn.Lookup) {
	for _, found := range planner.lookups {
		expressions = append(expressions, found.key...)
	}
	readSlots := plan.CollectReadSlots(expressions...)
	for _, found := range planner.lookups {
		lowered := txn.Lookup{
			Schema: found.Schema, Index: found.index.ID, Key: planner.lowerKey(found), IsRequired: found.isRequired,
			IsLocked: found.IsLocked, IsShareLocked: found.IsShareLocked,
		}
		for ordinal := range found.Schema.Columns {
			if slot := found.FirstSlot + ordinal; readSlots.Contains(slot) {
				lowered.Columns, planner.lookupSlots = append(lowered.Columns, found.Schema.Columns[ordinal].ID), append(planner.lookupSlots, slot)
			}
		}
		lookups = append(lookups, lowered)
	}
	return lookups
}

// lowerKey lowers each value as an operand of its comparison with the column, which converts it without rounding.
func (planner *operationPlanner) lowerKey(found lookup) (key []expr.Node) {
	for position, ordinal := range found.index.Ordinals() {
		column := found.NewColumnReference(ordinal)
		var lowered expr.Node
		equality, err := scalar.NewComparison(scalar.OpEqual, column, found.key[position])
		if err == nil {
			lowered, err = planner.lowering.LowerCondition(equality)
		}
		kind := column.Type.ValueKind()
		planner.require(column.Type.IsInteger() || kind == table.KindDecimal || kind == table.KindString || kind == table.KindDatetime)
		planner.require(err == nil && lowered.Operator == expr.OpEqual && lowered.Operands[0].Operator == expr.OpLookup)
		if planner.isUnsupported {
			return nil
		}
		key = append(key, lowered.Operands[1])
	}
	return key
}

func (planner *operationPlanner) lowerAssignments(values []columnValue) (assignments []txn.Assignment) {
	for _, value := range values {
		node, err := planner.lowering.LowerAssignment(value.column, value.expression)
		planner.require(err == nil && planner.canDeferAssignment(value.column))
		assignments = append(assignments, txn.Assignment{Column: value.column, Expression: node})
	}
	return assignments
}

// canDeferAssignment is false for a column whose new value the origin must know: one of the primary key,
// of either side of a foreign key, the AUTO_INCREMENT column or the owner column.
func (planner *operationPlanner) canDeferAssignment(column *table.Column) bool {
	schema := planner.schema
	for _, key := range schema.ForeignKeys {
		if slices.Contains(key.Columns, column.ID) {
			return false
		}
	}
	for _, reference := range planner.catalog.ListReferences(schema.ID) {
		if slices.Contains(reference.ForeignKey.ParentColumns, column.ID) {
			return false
		}
	}
	return !schema.IsPrimaryKeyColumn(column.ID) && !column.AutoIncrement && column.ID != schema.Policy.OwnerColumn
}
