package bind

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// recursionState tracks the operands of a recursive common table's UNION. Those before the first one that refers
// to the table are its anchors, which alone determine the column types.
type recursionState struct {
	// anchors are the operands that have been bound without a reference to the table.
	anchors []setOperand
	// operandDepth is the query depth of the operands, or 0 if the table is not a set operation.
	operandDepth int
	// isReferenced says that the operand that is being bound has referred to the table.
	isReferenced bool
	// recursion is nil until the first reference.
	recursion *plan.Recursion
}

func (common *commonTable) newAnchorOrderError() error {
	return sqlerror.NewError(sqlerror.CodeRecursionWithoutAnchor, "Recursive common table expression '%s' should have one or more non-recursive query blocks followed by one or more recursive ones", common.name)
}

func (common *commonTable) newMissingUnionError() error {
	return sqlerror.NewError(sqlerror.CodeRecursionWithoutUnion, "Recursive common table expression '%s' should contain a UNION", common.name)
}

func (common *commonTable) bindOperand(binder *Binder, enclosing scope, operands []setOperand, index int) (err error) {
	operand := &operands[index]
	common.operandDepth, common.isReferenced = binder.queryDepth+1, false
	operand.result, err = binder.bindQuery(enclosing, operand.source)
	switch {
	case err != nil:
		return err
	case common.recursion == nil:
		common.anchors = operands[:index+1]
		return nil
	case !common.isReferenced:
		return common.newAnchorOrderError()
	case !operand.isUnion():
		return common.newMissingUnionError()
	}
	_, err = common.checkStep(operand.node)
	return err
}

// checkStep refuses the operators whose result for all rows of the table is not the union of their results for each iteration.
func (common *commonTable) checkStep(node plan.Node) (readsTable bool, _ error) {
	if scan, isIterationScan := node.(*plan.IterationScan); isIterationScan {
		return scan.IterationSlot == common.recursion.IterationSlot, nil
	}
	for _, input := range node.GetParts().Inputs {
		if readsTable, err := common.checkStep(input); err != nil {
			return true, err
		} else if !readsTable {
			continue
		}
		switch node := node.(type) {
		case *plan.Aggregate, *plan.Window:
			return true, sqlerror.NewError(sqlerror.CodeRecursionWithAggregate, "Recursive common table expression '%s' can contain neither aggregation nor window functions in a recursive query block", common.name)
		case *plan.Sort, *plan.Limit, *plan.Distinct:
			return true, sqlerror.NewNotSupportedError("ORDER BY, LIMIT and DISTINCT in a recursive query block")
		case *plan.Join:
			if node.IsOuter && input == node.Right {
				return true, sqlerror.NewError(sqlerror.CodeRecursionInOuterJoin, "The recursive table '%s' must not be in the right operand of a LEFT JOIN", common.name)
			}
		}
		return true, nil
	}
	return false, nil
}

func (from *fromBinder) bindRecursiveReference(common *commonTable, alias string) (relation, error) {
	switch {
	case common.operandDepth == 0:
		return relation{}, common.newMissingUnionError()
	case len(common.anchors) == 0:
		return relation{}, common.newAnchorOrderError()
	case common.isReferenced || from.binder.queryDepth != common.operandDepth || from.scope.outer != common.scope.outer:
		return relation{}, sqlerror.NewError(sqlerror.CodeRecursionInSubquery, "In a recursive query block, the recursive table '%s' must be referenced only once, and not in any subquery", common.name)
	case common.recursion == nil:
		if err := common.beginRecursion(from.binder); err != nil {
			return relation{}, err
		}
	}
	common.isReferenced = true
	reference := result{columns: from.copyColumns(common.columns)}
	reference.node = &plan.IterationScan{IterationSlot: common.recursion.IterationSlot, Slots: plan.ListSlots(reference.listValues())}
	return from.addComputedTable(reference, "", alias), nil
}

func (common *commonTable) beginRecursion(binder *Binder) error {
	anchor, err := binder.combineOperands(common.anchors)
	if err != nil {
		return err
	}
	for index := range anchor.columns {
		anchor.columns[index].Value = binder.widenViewAnchor(makeNullable(anchor.columns[index].Value))
	}
	common.columns = anchor.columns
	common.recursion = &plan.Recursion{Anchor: anchor.node, Columns: anchor.listValues(), IterationSlot: binder.allocateSlots(nil, 1)}
	return binder.renameColumns(common.columns, common.columnNames)
}

// completeRecursion takes all bound operands.
func (common *commonTable) completeRecursion(operands []setOperand) result {
	steps, union := operands[len(common.anchors):], &plan.Union{}
	for _, step := range steps {
		project := &plan.Project{Input: step.node, Slots: plan.ListSlots(common.recursion.Columns)}
		for index, column := range common.columns {
			project.Values = append(project.Values, newAssignment(column, step.columns[index].Value))
		}
		union.Inputs = append(union.Inputs, project)
	}
	common.recursion.Step = union
	common.recursion.IsDistinct = slices.ContainsFunc(steps, func(step setOperand) bool { return !step.isAll() })
	return result{node: common.recursion, columns: common.columns}
}

// newAssignment converts value as an INSERT into target would.
func newAssignment(target plan.Column, value *scalar.Expr) *scalar.Expr {
	column := &table.Column{Name: target.Name, Type: target.Value.Type.Type, Nullable: true}
	return scalar.NewCall(scalar.Call{
		Name: "assign", Type: target.Value.Type, Args: []*scalar.Expr{value}, Data: column,
		Evaluate: func(ctx *scalar.Context, node *scalar.Expr) table.Value {
			assigned, err := scalar.Assign(ctx, column, node.Args[0].Evaluate(ctx), &node.Args[0].Type)
			if err != nil {
				return ctx.Fail(err)
			}
			return assigned
		},
	})
}
