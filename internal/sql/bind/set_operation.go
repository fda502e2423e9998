package bind

import (
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// setOperand is one query of a chain of set operations that apply from left to right.
type setOperand struct {
	// operator joins the query to those before it. It is UNION ALL for the first.
	operator string
	source   ast.SelectStatement
	result
}

func (operand setOperand) isUnion() bool { return strings.HasPrefix(operand.operator, ast.UnionStr) }

func (operand setOperand) isAll() bool { return strings.HasSuffix(operand.operator, " all") }

func listSetOperands(tree *ast.SetOp) (operands []setOperand) {
	for isChained := true; isChained; {
		operands = append(operands, setOperand{operator: tree.Type, source: tree.Right})
		left := tree.Left
		tree, isChained = left.(*ast.SetOp)
		if !isChained {
			operands = append(operands, setOperand{operator: ast.UnionAllStr, source: left})
		}
	}
	slices.Reverse(operands)
	return operands
}

// bindSetOperation binds tree. recursive is nil, or the common table that tree defines and may refer to.
func (binder *Binder) bindSetOperation(enclosing scope, tree *ast.SetOp, recursive *commonTable) (bound result, err error) {
	if enclosing, err = enclosing.addCommonTables(tree.With); err != nil {
		return result{}, err
	}
	enclosing.isLocked = enclosing.isLocked || binder.isExclusiveLock(tree.Lock)
	operands := listSetOperands(tree)
	for index := range operands {
		if index == len(operands)-1 && binder.isSharedLock(tree.Lock) {
			enclosing.isShareLocked = true
		}
		if recursive != nil {
			err = recursive.bindOperand(binder, enclosing, operands, index)
		} else {
			operands[index].result, err = binder.bindQuery(enclosing, operands[index].source)
		}
		if err != nil {
			return result{}, err
		} else if len(operands[index].columns) != len(operands[0].columns) {
			return result{}, sqlerror.NewError(sqlerror.CodeSetOperandColumns, "The used SELECT statements have a different number of columns")
		}
	}
	switch {
	case recursive == nil || recursive.recursion == nil:
		bound, err = binder.combineOperands(operands)
	case len(tree.OrderBy) > 0:
		err = sqlerror.NewNotSupportedError("ORDER BY over UNION in a recursive common table expression")
	default:
		bound = recursive.completeRecursion(operands)
	}
	if err != nil {
		return result{}, err
	}
	block := binder.newBlock(enclosing)
	block.items, block.visible.columns = bound.columns, block.addTable(bound, "", "").columns
	first, isSelect := operands[0].source.(*ast.Select)
	err = block.bindOrderAndLimit(tree.OrderBy, tree.Limit, isSelect && first.QueryOpts.SQLCalcFoundRows)
	bound.node = addOrderAndLimit(bound.node, block.order, block.limit)
	return bound, err
}

// combineOperands converts the columns of bound operands to common types, and applies the operators.
func (binder *Binder) combineOperands(operands []setOperand) (bound result, _ error) {
	types := make([]scalar.Type, len(operands))
	for columnIndex, column := range operands[0].columns {
		for index, operand := range operands {
			types[index] = operand.columns[columnIndex].Value.Type
		}
		commonType, err := scalar.UnifyTypes(types...)
		if err != nil {
			return result{}, err
		}
		bound.columns = append(bound.columns, plan.Column{Name: column.Name, Value: binder.allocateColumn(nil, commonType)})
	}
	columns := bound.listValues()
	slots := plan.ListSlots(columns)
	// A UNION DISTINCT also removes the duplicates that the unions directly before it would remove.
	needsDistinct, hasLaterDistinct := make([]bool, len(operands)), false
	for index, operand := range slices.Backward(operands) {
		needsDistinct[index] = !operand.isAll() && !hasLaterDistinct
		hasLaterDistinct = operand.isUnion() && (hasLaterDistinct || !operand.isAll())
	}
	union := &plan.Union{}
	for index, operand := range operands {
		converted := &plan.Project{Input: operand.node, Slots: slots, Values: operand.listValues()}
		for columnIndex, column := range columns {
			converted.Values[columnIndex] = scalar.Convert(converted.Values[columnIndex], column.Type)
		}
		if !operand.isUnion() {
			isExcept := strings.HasPrefix(operand.operator, ast.ExceptStr)
			union = &plan.Union{Inputs: []plan.Node{&plan.Intersect{Left: union, Right: converted, Columns: columns, IsExcept: isExcept, IsAll: operand.isAll()}}}
			continue
		}
		union.Inputs = append(union.Inputs, converted)
		if needsDistinct[index] {
			union = &plan.Union{Inputs: []plan.Node{&plan.Distinct{Input: union, Keys: columns}}}
		}
	}
	bound.node = union
	if len(union.Inputs) == 1 {
		bound.node = union.Inputs[0]
	}
	return bound, nil
}

func (binder *Binder) bindValues(enclosing scope, tree *ast.ValuesStatement) (result, error) {
	block, operands := binder.newBlock(enclosing), make([]setOperand, len(tree.Rows))
	for rowIndex, row := range tree.Rows {
		if len(row) == 0 || len(row) != len(tree.Rows[0]) {
			return result{}, sqlerror.NewError(sqlerror.CodeValueCountMismatch, "Column count doesn't match value count at row %d", rowIndex+1)
		} else if err := checkListLength(len(row)); err != nil {
			return result{}, err
		}
		operand := setOperand{operator: ast.UnionAllStr, result: result{node: plan.SingleRow{}}}
		for index, source := range row {
			value, err := block.BindExpression(source)
			if err != nil {
				return result{}, err
			}
			operand.columns = append(operand.columns, plan.Column{Name: "column_" + strconv.Itoa(index), Value: value})
		}
		operands[rowIndex] = operand
	}
	return binder.combineOperands(operands)
}
