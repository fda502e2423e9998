package scalar

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Aggregate is a bound call of an aggregate function. It is immutable.
type Aggregate struct {
	// Name is in lowercase.
	Name string
	Type Type
	// Args is empty for COUNT(*). For GROUP_CONCAT, the keys of ORDER BY follow the values.
	Args       []*Expr
	IsDistinct bool

	definition *aggregateFunction
	// guardScale is Expr.guardScale for the result.
	guardScale uint8
	// isDescending has an element for each key of ORDER BY.
	isDescending []bool
	separator    string
}

// Accumulator is the state of an aggregate for one group. The zero value stands for no rows.
type Accumulator struct {
	value    table.Value
	rowCount int64
	extended *extendedState
}

// AccumulatorSize is the memory of an Accumulator that the aggregate does not charge to the statement itself.
const AccumulatorSize = valueSize + 16

// extendedState is the part of an Accumulator that the common aggregates do not need.
type extendedState struct {
	// rows holds the arguments of every added row, for DISTINCT and for aggregates that collect their rows.
	rows       []table.Value
	isAdded    map[string]bool
	resultSize int
	// squaredDeviations is the sum of the squared deviations from the mean.
	squaredDeviations float64
}

func (state *Accumulator) getExtended(ctx *Context) *extendedState {
	if state.extended == nil {
		const extendedStateSize = 48
		ctx.reserveMemory(extendedStateSize)
		state.extended = new(extendedState)
	}
	return state.extended
}

type aggregateFunction struct {
	// signature is as for a function.
	signature  string
	deriveType func(aggregate *Aggregate) Type
	// combine adds the rows of one state to another, before the row count changes. A single row is a state
	// whose value is the first argument. It is nil if the aggregate only counts or collects rows.
	combine func(ctx *Context, aggregate *Aggregate, into *Accumulator, from Accumulator)
	// finish is nil if the result is the state's value.
	finish func(ctx *Context, aggregate *Aggregate, state *Accumulator) table.Value
	// acceptsNull adds rows with a NULL argument too.
	collectsRows, acceptsNull bool
}

func newAggregateUseError() error {
	return sqlerror.NewError(sqlerror.CodeInvalidAggregateUse, "Invalid use of group function")
}

// IsAggregate reports whether source calls an aggregate function, with or without OVER.
func IsAggregate(source ast.Expr) bool {
	if call, isCall := source.(*ast.FuncExpr); isCall {
		return aggregateFunctions[call.Name.Lowered()] != nil && call.Qualifier.IsEmpty()
	}
	_, isGroupConcat := source.(*ast.GroupConcatExpr)
	return isGroupConcat
}

// BindAggregate binds a call that IsAggregate accepts. It ignores OVER.
func (binder *Binder) BindAggregate(source ast.Expr) (*Aggregate, error) {
	call, isCall := source.(*ast.FuncExpr)
	if !isCall {
		return binder.bindGroupConcat(source.(*ast.GroupConcatExpr))
	}
	name := call.Name.Lowered()
	aggregate := &Aggregate{Name: name, IsDistinct: call.Distinct && name != "min" && name != "max", definition: aggregateFunctions[name]}
	if name != "count" || call.Distinct || len(call.Exprs) != 1 || !isStar(call.Exprs[0]) {
		arguments, _ := ListArguments(call.Exprs)
		words, isMatch := matchSignature(aggregate.definition.signature, len(arguments))
		if !isMatch || name == "count" && len(arguments) > 1 && !call.Distinct {
			return nil, sqlerror.NewError(sqlerror.CodeSyntax, "Incorrect arguments in the call to the aggregate function '%s'", name)
		}
		operands, err := binder.bindAll(arguments...)
		if err != nil {
			return nil, err
		}
		for index, operand := range operands {
			aggregate.Args = append(aggregate.Args, convertArgument(operand, words[index]))
		}
	}
	aggregate.setType(aggregate.definition.deriveType(aggregate))
	if aggregate.definition.signature == "integer" && aggregate.Args[0].Op == OpConvert && isBitString(aggregate.Args[0].Args[0]) {
		return nil, newBitStringError()
	}
	return aggregate, nil
}

// setType sets Type to resultType with the AcceptsMixedCollations of Args.
func (aggregate *Aggregate) setType(resultType Type) {
	column := findFirstTextColumn(aggregate.Args)
	resultType.AcceptsMixedCollations = resultType.Collation != 0 && column != nil && column.AcceptsMixedCollations
	resultType.IsOnlyDescribed = resultType.AcceptsMixedCollations && column.IsOnlyDescribed
	aggregate.Type = resultType
}

func isStar(argument ast.SelectExpr) bool {
	star, isStar := argument.(*ast.StarExpr)
	return isStar && star.TableName.IsEmpty()
}

// Equal reports whether two aggregates always have the same result.
func (aggregate *Aggregate) Equal(other *Aggregate) bool {
	return aggregate.definition == other.definition && aggregate.IsDistinct == other.IsDistinct && aggregate.separator == other.separator &&
		slices.Equal(aggregate.isDescending, other.isDescending) && slices.EqualFunc(aggregate.Args, other.Args, Equal)
}

// Rewrite applies Expr.Rewrite to the arguments.
func (aggregate *Aggregate) Rewrite(replace func(*Expr) *Expr) *Aggregate {
	rewritten := *aggregate
	rewritten.Args = mapOperands(aggregate.Args, func(argument *Expr) *Expr { return argument.Rewrite(replace) })
	return &rewritten
}

// Add adds the current row.
func (aggregate *Aggregate) Add(ctx *Context, state *Accumulator) {
	if len(aggregate.Args) == 0 {
		state.rowCount++
	} else if !aggregate.IsFixedSize() {
		aggregate.addArguments(ctx, state)
	} else if value := aggregate.evaluateArgument(ctx); !value.IsNull() {
		aggregate.combine(ctx, state, Accumulator{value: value, rowCount: 1})
	}
}

func (aggregate *Aggregate) evaluateArgument(ctx *Context) table.Value {
	if aggregate.guardScale != 0 {
		return aggregate.Args[0].EvaluateOperand(ctx)
	}
	return aggregate.Args[0].Evaluate(ctx)
}

func (aggregate *Aggregate) combine(ctx *Context, into *Accumulator, from Accumulator) {
	if combine := aggregate.definition.combine; combine != nil {
		combine(ctx, aggregate, into, from)
	}
	into.rowCount += from.rowCount
}

func (aggregate *Aggregate) countValues() int {
	return len(aggregate.Args) - len(aggregate.isDescending)
}

func (aggregate *Aggregate) addArguments(ctx *Context, state *Accumulator) {
	start := len(ctx.stack)
	defer ctx.popOperands(start)
	for index, argument := range aggregate.Args {
		value := argument.Evaluate(ctx)
		if value.IsNull() && index < aggregate.countValues() && !aggregate.definition.acceptsNull {
			return
		}
		if !ctx.pushOperand(value) {
			return
		}
	}
	aggregate.collectRow(ctx, state, ctx.stack[start:])
}

// addKey reports whether the key of a row is new.
func (state *Accumulator) addKey(ctx *Context, key []byte) bool {
	const mapSize, mapEntrySize = 256, 48
	extended, size := state.getExtended(ctx), mapEntrySize+len(key)
	if extended.isAdded[string(key)] {
		return false
	} else if extended.isAdded == nil {
		extended.isAdded, size = map[string]bool{}, size+mapSize
	}
	extended.isAdded[string(key)] = true
	return ctx.reserveMemory(size)
}

func (aggregate *Aggregate) collectRow(ctx *Context, state *Accumulator, row []table.Value) {
	if aggregate.IsDistinct {
		ctx.keyBuffer = ctx.keyBuffer[:0]
		for index, value := range row[:aggregate.countValues()] {
			ctx.keyBuffer = aggregate.Args[index].Type.AppendKey(ctx.keyBuffer, value)
		}
		if !state.addKey(ctx, ctx.keyBuffer) {
			return
		}
	}
	if aggregate.Name != "count" { // Its keys are enough for Merge.
		extended, size := state.getExtended(ctx), 0
		for _, value := range row {
			extended.rows = append(extended.rows, value.Clone())
			size += 2*valueSize + len(value.Text()) // A growing slice needs twice its length.
		}
		ctx.reserveMemory(size)
	}
	aggregate.combine(ctx, state, Accumulator{value: row[0], rowCount: 1})
}

// CanMerge reports whether Merge gives exactly the result of adding the rows one by one. Floating-point sums do not.
func (aggregate *Aggregate) CanMerge() bool {
	return !aggregate.Type.isIn(familyFloat) || aggregate.IsDistinct || aggregate.Name == "min" || aggregate.Name == "max"
}

// IsFixedSize reports whether an accumulator's size is independent of the number of rows.
func (aggregate *Aggregate) IsFixedSize() bool {
	return !aggregate.IsDistinct && !aggregate.definition.collectsRows
}

// Merge adds the rows of from, which follow those of into. It does not modify from.
func (aggregate *Aggregate) Merge(ctx *Context, into, from *Accumulator) {
	switch {
	case from.rowCount == 0:
	case aggregate.IsDistinct && aggregate.Name == "count":
		for key := range from.extended.isAdded {
			if ctx.err != nil {
				continue
			}
			if !ctx.countStep() {
				continue
			}
			if into.addKey(ctx, []byte(key)) {
				into.rowCount++
			}
		}
	case !aggregate.IsFixedSize():
		for row := range slices.Chunk(from.extended.rows, len(aggregate.Args)) {
			if ctx.err != nil {
				return
			}
			if !ctx.countStep() {
				return
			}
			aggregate.collectRow(ctx, into, row)
		}
	default:
		aggregate.combine(ctx, into, *from)
	}
}

// GetResult returns the result for the rows so far. Read it with the node of NewResultColumn.
func (aggregate *Aggregate) GetResult(ctx *Context, state *Accumulator) table.Value {
	if aggregate.definition.finish == nil {
		return state.value
	}
	return aggregate.definition.finish(ctx, aggregate, state)
}

// NewResultColumn returns a node that reads a result of GetResult from Context.Row[index]. Unlike NewColumn, it
// allows for the guard digits of an average or of a sum of quotients.
func (aggregate *Aggregate) NewResultColumn(index int) *Expr {
	column := NewColumn(index, aggregate.Type)
	column.guardScale = aggregate.guardScale
	return column
}
