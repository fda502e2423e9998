package override

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// bindInSubquery keeps the library's IN, which the planner turns into a join, where it is
// correct: without negation, for one column that needs no conversion.
func bindInSubquery(ctx *sql.Context, left, subquery sql.Expression, isNegated bool) (sql.Expression, error) {
	probes, isRow := left.(expression.Tuple)
	memberTypes, _ := subquery.Type(ctx).(types.TupleType)
	if !isRow {
		probes, memberTypes = expression.Tuple{left}, types.TupleType{subquery.Type(ctx)}
	}
	if columnCount := types.NumColumns(subquery.Type(ctx)); len(probes) != columnCount || len(probes) != len(memberTypes) {
		return nil, sql.ErrInvalidOperandColumns.New(len(probes), columnCount)
	}
	in := &inSubquery{subquery: subquery.(*plan.Subquery)}
	for index, memberType := range memberTypes {
		probe, member := coerceOperands(ctx, probes[index], expression.NewGetField(index, memberType, "", true))
		in.probes, in.members = append(in.probes, probe), append(in.members, member)
	}
	_, isCoerced := in.members[0].(*Function)
	if isNegated || !in.subquery.Correlated().Empty() || isCoerced || isRow || getFamily(left.Type(ctx)) != getFamily(subquery.Type(ctx)) {
		return in, nil
	}
	// The second condition keeps the planner from turning an enclosing NOT into an anti join, which mishandles NULL.
	return expression.NewAnd(plan.NewInSubquery(ctx, left, subquery), &alwaysTrue{expression.NewIsNull(left)}), nil
}

// bindExists keeps the planner from turning EXISTS into a join, which loses conditions, aggregates and LIMIT.
func bindExists(_ *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	exists, isExists := operands[0].(*plan.ExistsSubquery)
	if !isExists {
		return operands[0], nil
	}
	return &existsFilter{ExistsSubquery: exists}, nil
}

// existsFilter is an EXISTS that the planner does not recognize. It runs an uncorrelated subquery once.
type existsFilter struct {
	*plan.ExistsSubquery
	result any
}

func (filter *existsFilter) Children() []sql.Expression {
	return []sql.Expression{filter.ExistsSubquery}
}

func (*existsFilter) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &existsFilter{ExistsSubquery: children[0].(*plan.ExistsSubquery)}, nil
}

func (filter *existsFilter) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	if filter.result == nil || !filter.Query.CanCacheResults() {
		filter.result, err = filter.ExistsSubquery.Eval(ctx, row)
	}
	return filter.result, err
}

// alwaysTrue has an operand only so that the planner does not fold it.
type alwaysTrue struct{ sql.Expression }

func (*alwaysTrue) Eval(*sql.Context, sql.Row) (any, error) { return true, nil }

func (*alwaysTrue) String() string { return "TRUE" }

func (*alwaysTrue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &alwaysTrue{expression.NewIsNull(children[0])}, nil
}

// inSubquery is IN for a row, or for a value that must be converted.
type inSubquery struct {
	subquery *plan.Subquery
	// probes are evaluated on the outer row and members on a row of the subquery.
	probes, members []sql.Expression

	// rows has the key of each value of each distinct row, and nil for NULL. nullRows are those with a NULL.
	rows, nullRows [][][]byte
	distinct       keySet
	isCached       bool
}

func (in *inSubquery) Resolved() bool { return expression.ExpressionsResolved(in.Children()...) }

func (in *inSubquery) Type(*sql.Context) sql.Type { return types.Boolean }

func (in *inSubquery) IsNullable(*sql.Context) bool { return true }

func (in *inSubquery) String() string { return formatCall("in", in.Children()) }

// Children wraps the subquery in EXISTS, under which the library accepts several columns.
func (in *inSubquery) Children() []sql.Expression {
	return append([]sql.Expression{plan.NewExistsSubquery(in.subquery)}, in.probes...)
}

func (in *inSubquery) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &inSubquery{subquery: children[0].(*plan.ExistsSubquery).Query, probes: children[1:], members: in.members}, nil
}

func (in *inSubquery) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if !in.isCached {
		if err := in.loadRows(ctx, row); err != nil {
			return nil, err
		}
	}
	probe, hasNull, err := computeValueKeys(ctx, in.probes, row)
	if err != nil {
		return nil, err
	}
	candidates := in.nullRows
	if hasNull {
		candidates = in.rows
	} else if _, isMember := in.distinct.keys[string(bytes.Join(probe, nil))]; isMember {
		return true, nil
	}
	mayBeEqual := func(left, right []byte) bool { return left == nil || right == nil || bytes.Equal(left, right) }
	if slices.ContainsFunc(candidates, func(member [][]byte) bool { return slices.EqualFunc(probe, member, mayBeEqual) }) {
		return nil, nil
	}
	return false, nil
}

func computeValueKeys(ctx *sql.Context, operands []sql.Expression, row sql.Row) (keys [][]byte, hasNull bool, err error) {
	keys = make([][]byte, len(operands))
	for index := 0; index < len(keys) && err == nil; index++ {
		var isNull bool
		if keys[index], isNull, err = appendExpressionKey(ctx, nil, operands[index:index+1], row); isNull {
			keys[index], hasNull = nil, true
		}
	}
	return keys, hasNull, err
}

func (in *inSubquery) loadRows(ctx *sql.Context, outerRow sql.Row) error {
	in.distinct.releaseMemory(ctx)
	in.rows, in.nullRows, in.distinct, in.isCached = nil, nil, keySet{}, in.subquery.CanCacheResults()
	results, err := in.subquery.EvalMultiple(ctx, outerRow)
	for _, result := range results {
		row, isRow := result.([]any)
		if !isRow {
			row = []any{result}
		}
		keys, hasNull, keyErr := computeValueKeys(ctx, in.members, row)
		isNew, memoryErr := in.distinct.addKey(ctx, bytes.Join(keys, nil))
		if err := cmp.Or(keyErr, memoryErr); err != nil {
			return err
		} else if !isNew {
			continue
		}
		if in.rows = append(in.rows, keys); hasNull {
			in.nullRows = append(in.nullRows, keys)
		}
	}
	return err
}

// SubqueryEvaluator is implemented by the session in a statement's context.
type SubqueryEvaluator interface {
	// EvaluateSubquery plans and runs an uncorrelated scalar subquery. It returns nil if
	// the statement is only being described.
	EvaluateSubquery(subquery *plan.Subquery) (*expression.Literal, error)
}

// bindScalarSubquery prepares an operand of a comparison. An uncorrelated subquery becomes
// its value, so that an index applies. Any other is hidden from the planner, which would
// turn the comparison into a join that mishandles NULL and accepts several rows.
func bindScalarSubquery(ctx *sql.Context, operand sql.Expression) (sql.Expression, error) {
	subquery, isSubquery := operand.(*plan.Subquery)
	if !isSubquery || types.IsTuple(subquery.Type(ctx)) {
		return operand, nil
	}
	if subquery.CanCacheResults() {
		if value, err := ctx.Session.(SubqueryEvaluator).EvaluateSubquery(subquery); value != nil || err != nil {
			return value, err
		}
	}
	return &opaque{subquery}, nil
}

// opaque hides the kind of an expression from the planner's rules.
type opaque struct{ sql.Expression }

func (hidden *opaque) Children() []sql.Expression { return []sql.Expression{hidden.Expression} }

func (hidden *opaque) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, hidden.Expression)
}

func (*opaque) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &opaque{children[0]}, nil
}
