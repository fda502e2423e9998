package override

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	countName    = "count"
	sumName      = "sum"
	averageName  = "avg"
	distinctName = "DISTINCT "
)

// bindDistinctArguments marks the arguments of an aggregate, which removes the mark.
func bindDistinctArguments(_ *sql.Context, arguments []sql.Expression) (sql.Expression, error) {
	return &Function{Name: distinctName, Arguments: arguments, ResultType: types.Null}, nil
}

// aggregate is SUM, AVG, COUNT(DISTINCT) or GROUP_CONCAT. The library sums integers as DOUBLE,
// and identifies distinct values by a hash that ignores the collation.
type aggregate struct {
	name       string
	arguments  []sql.Expression
	isDistinct bool
	resultType sql.Type
	id         sql.ColumnId
	window     *sql.WindowDefinition
	// concatenation is set for GROUP_CONCAT.
	concatenation *concatenation
}

func newAggregate(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	created := &aggregate{name: name, arguments: arguments}
	// The library answers COUNT(NULL) like COUNT(1).
	created.isDistinct = name == countName && arguments[0].Type(ctx) == types.Null
	if mark, isFunction := arguments[0].(*Function); isFunction && mark.Name == distinctName {
		created.arguments, created.isDistinct = mark.Arguments, true
	}
	if name != countName {
		created.arguments[0] = refuseTemporalLiteral(created.arguments[0])
	}
	switch class := classifyNumber(ctx, created.arguments[0]); {
	case name == countName && !created.isDistinct:
		return aggregation.NewCount(arguments[0]), nil
	case name == countName:
		created.resultType = types.Int64
	case len(created.arguments) != 1:
		return nil, sql.ErrInvalidArgumentNumber.New(name, 1, len(created.arguments))
	case class.kind == table.KindFloat64 || class.kind == table.KindString:
		created.resultType = types.Float64
	case name == sumName:
		created.resultType = newDecimalType(class.scale)
	default:
		created.resultType = newDecimalType(class.scale + expr.DivisionScaleIncrement)
	}
	return created, nil
}

func (aggregate *aggregate) Resolved() bool {
	return expression.ExpressionsResolved(aggregate.Children()...)
}

func (aggregate *aggregate) Type(*sql.Context) sql.Type { return aggregate.resultType }

func (aggregate *aggregate) IsNullable(*sql.Context) bool { return aggregate.name != countName }

func (aggregate *aggregate) Id() sql.ColumnId { return aggregate.id }

func (aggregate *aggregate) Window() *sql.WindowDefinition { return aggregate.window }

func (aggregate *aggregate) String() string {
	text := formatCall(strings.ToUpper(aggregate.name), aggregate.arguments)
	if aggregate.isDistinct {
		text = strings.Replace(text, "(", "("+distinctName, 1)
	}
	if clauses := aggregate.concatenation; clauses != nil {
		text += fmt.Sprintf(" %v %x", clauses.directions, clauses.separator)
	}
	if aggregate.window != nil {
		text += " " + aggregate.window.String()
	}
	return text
}

func (aggregate *aggregate) Eval(*sql.Context, sql.Row) (any, error) {
	return nil, wire.NewError(wire.CodeInvalidAggregateUse, "Invalid use of group function %s", aggregate)
}

func (aggregate *aggregate) Children() []sql.Expression {
	return slices.Concat(aggregate.arguments, aggregate.window.ToExpressions())
}

func (aggregate *aggregate) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *aggregate
	changed.arguments = children[:len(aggregate.arguments)]
	var err error
	if aggregate.window != nil {
		changed.window, err = aggregate.window.FromExpressions(ctx, children[len(aggregate.arguments):])
	}
	return &changed, err
}

func (aggregate *aggregate) WithId(id sql.ColumnId) sql.IdExpression {
	changed := *aggregate
	changed.id = id
	return &changed
}

func (aggregate *aggregate) WithWindow(_ *sql.Context, window *sql.WindowDefinition) sql.WindowAdaptableExpression {
	changed := *aggregate
	changed.window = window
	return &changed
}

// total is the sum and the count of the values that are not NULL.
type total struct {
	sum   table.Value
	count int64
}

func (aggregate *aggregate) addRow(ctx *sql.Context, total *total, row sql.Row) error {
	value, err := evaluateNumber(ctx, aggregate.arguments[0], row, aggregate.resultType == types.Float64)
	if err != nil || value.IsNull() {
		return err
	}
	if total.count++; total.count == 1 {
		total.sum = value.ToDecimal()
	} else {
		total.sum, err = applyOperator(expr.OpAdd, total.sum, value)
	}
	return err
}

func (aggregate *aggregate) computeResult(total total) (any, error) {
	switch {
	case aggregate.name == countName:
		return total.count, nil
	case total.count == 0:
		return nil, nil
	case aggregate.name == sumName:
		return sqltype.BoxValue(total.sum), nil
	case total.sum.IsFloat():
		return total.sum.Float64() / float64(total.count), nil
	}
	average, err := applyOperator(expr.OpDivide, total.sum, table.NewInt(total.count))
	return sqltype.BoxValue(average), err
}

type aggregateBuffer struct {
	aggregate *aggregate
	total     total
	seen      keySet
}

func (aggregate *aggregate) NewBuffer(*sql.Context) (sql.AggregationBuffer, error) {
	if clauses := aggregate.concatenation; clauses != nil {
		return &concatenationBuffer{aggregate: aggregate, textCount: len(aggregate.arguments) - len(clauses.directions)}, nil
	}
	return &aggregateBuffer{aggregate: aggregate}, nil
}

func (buffer *aggregateBuffer) Update(ctx *sql.Context, row sql.Row) error {
	if buffer.aggregate.isDistinct {
		if isNew, err := buffer.seen.addRow(ctx, buffer.aggregate.arguments, row); err != nil || !isNew {
			return err
		}
	}
	if buffer.aggregate.name == countName {
		buffer.total.count++
		return nil
	}
	return buffer.aggregate.addRow(ctx, &buffer.total, row)
}

func (buffer *aggregateBuffer) Eval(*sql.Context) (any, error) {
	return buffer.aggregate.computeResult(buffer.total)
}

func (buffer *aggregateBuffer) Dispose(ctx *sql.Context) { buffer.seen.releaseMemory(ctx) }

// windowAggregate takes only the frames from the library's window function.
type windowAggregate struct {
	sql.WindowFunction
	aggregate *aggregate
	// total covers the rows of frame, and is extended while frames only grow.
	frame sql.WindowInterval
	total total
}

func (aggregate *aggregate) NewWindowFunction(ctx *sql.Context) (sql.WindowFunction, error) {
	if aggregate.isDistinct {
		return nil, wire.NewNotSupportedError("DISTINCT in a window function")
	}
	framed, err := aggregation.NewSumAgg(aggregate.arguments[0]).WithWindow(ctx, aggregate.window)
	return &windowAggregate{WindowFunction: framed, aggregate: aggregate}, err
}

func (window *windowAggregate) StartPartition(*sql.Context, sql.WindowInterval, sql.WindowBuffer) error {
	window.frame, window.total = sql.WindowInterval{}, total{}
	return nil
}

func (window *windowAggregate) Compute(ctx *sql.Context, frame sql.WindowInterval, rows sql.WindowBuffer) (any, error) {
	if frame.Start != window.frame.Start || frame.End < window.frame.End {
		window.frame, window.total = sql.WindowInterval{Start: frame.Start, End: frame.Start}, total{}
	}
	for ; window.frame.End < frame.End; window.frame.End++ {
		if err := cmp.Or(ctx.Err(), window.aggregate.addRow(ctx, &window.total, rows[window.frame.End])); err != nil {
			return nil, err
		}
	}
	return window.aggregate.computeResult(window.total)
}
