package override

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// bindInSubquery keeps the library's IN, which the planner turns into a join, where it is
// correct: if the operands need no conversion.
func bindInSubquery(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	left, subquery := operands[0], operands[1]
	probe, member := coerceOperands(ctx, left, expression.NewGetField(0, subquery.Type(ctx), "", true))
	if _, isCoerced := member.(*Function); isCoerced {
		return &inSubquery{BinaryExpressionStub: expression.BinaryExpressionStub{LeftChild: probe, RightChild: subquery}, member: member}, nil
	}
	if elements, isTuple := left.(expression.Tuple); isTuple {
		probe = elements[0]
	}
	return preventAntiJoin(plan.NewInSubquery(ctx, left, subquery), &alwaysTrue{expression.NewIsNull(probe)}), nil
}

// preventAntiJoin adds to a condition on a subquery another that does not change its value.
// The planner would otherwise turn its negation into an anti join that mishandles NULL.
func preventAntiJoin(condition, redundant sql.Expression) sql.Expression {
	return expression.NewAnd(condition, redundant)
}

// alwaysTrue has an operand only so that the planner does not fold it.
type alwaysTrue struct{ sql.Expression }

func (*alwaysTrue) Eval(*sql.Context, sql.Row) (any, error) { return true, nil }

func (*alwaysTrue) String() string { return "TRUE" }

func (*alwaysTrue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &alwaysTrue{expression.NewIsNull(children[0])}, nil
}

// inSubquery is IN for a subquery whose values must be converted to the type of LeftChild.
type inSubquery struct {
	expression.BinaryExpressionStub
	// member converts the only column of a row of the subquery.
	member sql.Expression

	members           keySet
	hasNull, isCached bool
}

func (in *inSubquery) Type(*sql.Context) sql.Type { return types.Boolean }

func (in *inSubquery) String() string {
	return "(" + in.LeftChild.String() + " IN " + in.RightChild.String() + ")"
}

func (in *inSubquery) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &inSubquery{BinaryExpressionStub: expression.BinaryExpressionStub{LeftChild: children[0], RightChild: children[1]}, member: in.member}, nil
}

func (in *inSubquery) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if !in.isCached {
		if err := in.loadMembers(ctx, row); err != nil {
			return nil, err
		}
	}
	key, isNull, err := appendExpressionKey(ctx, nil, []sql.Expression{in.LeftChild}, row)
	if _, isMember := in.members.keys[string(key)]; isMember && !isNull {
		return true, err
	} else if in.hasNull || isNull && len(in.members.keys) > 0 {
		return nil, err
	}
	return false, err
}

func (in *inSubquery) loadMembers(ctx *sql.Context, row sql.Row) error {
	subquery := in.RightChild.(*plan.Subquery)
	in.members.releaseMemory(ctx)
	in.members, in.hasNull, in.isCached = keySet{}, false, subquery.CanCacheResults()
	values, err := subquery.EvalMultiple(ctx, row)
	for index := 0; index < len(values) && err == nil; index++ {
		var key []byte
		if key, _, err = appendExpressionKey(ctx, nil, []sql.Expression{in.member}, values[index:index+1]); err == nil {
			_, err = in.members.addKey(ctx, key)
		}
		in.hasNull = in.hasNull || values[index] == nil
	}
	return err
}

// newSubqueryComparison compares with a scalar subquery. The planner turns that into a join,
// which can use an index but does not fail if the subquery has several rows. The second
// comparison, which it cannot see into, does.
func newSubqueryComparison(operator string, left sql.Expression, subquery *plan.Subquery) sql.Expression {
	checked := newLibraryComparison(operator, left, &opaque{subquery.WithQuery(subquery.Query)})
	if _, isColumn := left.(*expression.GetField); !isColumn || operator != ast.EqualStr || !subquery.CanCacheResults() {
		return checked
	}
	return preventAntiJoin(expression.NewEquals(left, subquery), checked)
}

// opaque hides the kind of an expression from the planner's rules.
type opaque struct{ sql.Expression }

func (hidden *opaque) Children() []sql.Expression { return []sql.Expression{hidden.Expression} }

func (*opaque) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &opaque{children[0]}, nil
}
