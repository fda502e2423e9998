package plan

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// SubqueryKind says how the rows of a subquery become a value.
type SubqueryKind uint8

// The kinds of subqueries. IN is = ANY, and ALL is the negation of ANY with a negated test.
const (
	SubqueryScalar SubqueryKind = iota
	SubqueryExists
	SubqueryAny
)

// Subquery is a query inside an expression. The optimizer replaces Input and sets HashKeys.
type Subquery struct {
	Kind  SubqueryKind
	Input Node
	// BoundInput is the plan that Input has replaced, or nil.
	BoundInput Node
	// Columns refer to slots of Input. SubqueryExists has none.
	Columns []*scalar.Expr
	// OperandSlots receive the left side of ANY before Input runs.
	OperandSlots []int
	// Test compares OperandSlots with Columns, for SubqueryAny.
	Test *scalar.Expr
	// HashKeys, if set, are the conjuncts of Test. The rows are then stored and looked up.
	HashKeys []HashKey
}

// SubqueryReference is the Data of an expression that evaluates a subquery. The expression's arguments are the
// operands and then the outer columns, so that a traversal sees every slot that its value depends on.
type SubqueryReference struct {
	*Subquery
	// ColumnIndex selects the result of a SubqueryScalar.
	ColumnIndex int
}

// SubqueryEvaluator is implemented by scalar.Context.Executor while a query runs.
type SubqueryEvaluator interface {
	EvaluateSubquery(reference SubqueryReference, arguments []*scalar.Expr) table.Value
}

// NewExpressions returns an expression for each column of a SubqueryScalar, and otherwise one.
func (subquery *Subquery) NewExpressions(operands ...*scalar.Expr) (expressions []*scalar.Expr) {
	call := scalar.Call{Name: scalar.NameSubquery, Args: slices.Concat(operands, ListOuterColumns(subquery.Input)), Stability: scalar.PerRow, Evaluate: evaluateSubquery}
	if IsVolatile(subquery.Input) {
		call.Stability = scalar.Volatile
	}
	if subquery.Kind != SubqueryScalar {
		call.Type, call.Data = scalar.BooleanType.WithNullable(subquery.Test != nil && subquery.Test.Type.Nullable), SubqueryReference{Subquery: subquery}
		return []*scalar.Expr{scalar.NewCall(call)}
	}
	if len(subquery.Columns) > 1 {
		call.Name = scalar.NameRowSubquery
	}
	for index, column := range subquery.Columns {
		call.Type, call.GuardScale, call.Data = column.Type.WithNullable(true).WithoutBoolean().WithoutDisplayWidth(), 0, SubqueryReference{subquery, index}
		if column.HasGuardDigits() {
			call.GuardScale = column.GetOperandScale()
		}
		expressions = append(expressions, scalar.NewCall(call))
	}
	return expressions
}

func evaluateSubquery(ctx *scalar.Context, node *scalar.Expr) table.Value {
	return ctx.Executor.(SubqueryEvaluator).EvaluateSubquery(node.Data.(SubqueryReference), node.Args)
}

// GetSubquery returns the subquery that expression evaluates, or nil if it is another kind of expression.
func GetSubquery(expression *scalar.Expr) *Subquery {
	reference, _ := expression.Data.(SubqueryReference)
	return reference.Subquery
}

// ListSubqueries returns the outermost subqueries in expressions, with repetitions.
func ListSubqueries(expressions ...*scalar.Expr) (subqueries []*Subquery) {
	for _, expression := range expressions {
		expression.Walk(func(node *scalar.Expr) bool {
			if subquery := GetSubquery(node); subquery != nil {
				subqueries = append(subqueries, subquery)
			}
			return node.HasExternalCall()
		})
	}
	return subqueries
}
