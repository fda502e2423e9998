package scalar

import (
	"math"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

var aggregateFunctions = map[string]*aggregateFunction{
	"count": {signature: "any...", deriveType: func(*Aggregate) Type { return IntegerType }, finish: func(_ *Context, _ *Aggregate, state *Accumulator) table.Value {
		return table.NewInt(state.rowCount)
	}},
	"sum": {signature: "number", deriveType: deriveSumType, combine: combineSums},
	"avg": {signature: "number", deriveType: deriveAverageType, combine: combineSums, finish: finishAverage},
	"min": newExtremumAggregate(-1), "max": newExtremumAggregate(1),

	"bit_and": newBitAggregate(math.MaxUint64, func(left, right uint64) uint64 { return left & right }),
	"bit_or":  newBitAggregate(0, func(left, right uint64) uint64 { return left | right }),
	"bit_xor": newBitAggregate(0, func(left, right uint64) uint64 { return left ^ right }),

	"variance": newVariance(0, false), "var_pop": newVariance(0, false), "var_samp": newVariance(1, false),
	"std": newVariance(0, true), "stddev": newVariance(0, true), "stddev_pop": newVariance(0, true), "stddev_samp": newVariance(1, true),

	"json_arrayagg":  {signature: "json", deriveType: deriveJSONAggregateType, collectsRows: true, acceptsNull: true, combine: checkArraySize, finish: finishJSONArray},
	"json_objectagg": {signature: "text json", deriveType: deriveJSONAggregateType, collectsRows: true, acceptsNull: true, finish: finishJSONObject},
}

func deriveSumType(aggregate *Aggregate) Type {
	const rowCountDigits = 22
	if argument := &aggregate.Args[0].Type; argument.isIn(familyExact) {
		aggregate.guardScale = aggregate.Args[0].guardScale
		return newDecimalType(argument.countIntegerDigits()+rowCountDigits, int(argument.Scale)).WithNullable(true)
	}
	return DoubleType.WithNullable(true)
}

func combineSums(ctx *Context, aggregate *Aggregate, into *Accumulator, from Accumulator) {
	var err error
	switch {
	case into.rowCount == 0:
		into.value = from.value.ToDecimal().Clone()
	case from.value.IsFloat():
		into.value = table.NewFloat64(into.value.Float64() + from.value.Float64())
		err = DoubleType.ValidateValue(into.value)
	default:
		into.value, err = expr.ApplyArithmetic(expr.OpAdd, into.value, from.value)
	}
	if err != nil {
		ctx.failAggregateOverflow(aggregate)
	}
}

func (ctx *Context) failAggregateOverflow(aggregate *Aggregate) table.Value {
	return ctx.Fail(sqlerror.NewError(sqlerror.CodeArithmeticOverflow, "%s value is out of range in '%s'", aggregate.Type.Type, aggregate.Name))
}

func deriveAverageType(aggregate *Aggregate) Type {
	argument := &aggregate.Args[0].Type
	if !argument.isIn(familyExact) {
		return DoubleType.WithNullable(true)
	}
	average := newDecimalType(argument.countIntegerDigits(), int(argument.Scale)+expr.DivisionScaleIncrement)
	aggregate.guardScale = getGuardScale(&average, getQuotientScale(aggregate.Args[0].GetOperandScale(), 0))
	return average.WithNullable(true)
}

func finishAverage(_ *Context, aggregate *Aggregate, state *Accumulator) table.Value {
	switch {
	case state.value.IsNull():
		return null
	case state.value.IsFloat():
		return table.NewFloat64(state.value.Float64() / float64(state.rowCount))
	}
	quotient := expr.DivideTruncated(state.value, table.NewInt(state.rowCount), getQuotientScale(state.value.Scale(), 0))
	return quotient.Rescale(max(aggregate.guardScale, aggregate.Type.Scale))
}

// newExtremumAggregate keeps the value whose order relative to the others is direction.
func newExtremumAggregate(direction int) *aggregateFunction {
	deriveType := func(aggregate *Aggregate) Type {
		aggregate.Args[0] = ConvertMembersToText(aggregate.Args[0])
		argument := &aggregate.Args[0].Type
		aggregate.guardScale = aggregate.Args[0].guardScale
		return Type{Type: argument.Type, Coercibility: argument.Coercibility, Nullable: true}
	}
	return &aggregateFunction{signature: "any", deriveType: deriveType, combine: func(ctx *Context, aggregate *Aggregate, into *Accumulator, from Accumulator) {
		if into.rowCount > 0 && aggregate.Type.Compare(from.value, into.value) != direction {
			return
		}
		into.value = from.value.Clone()
		if size := len(from.value.Text()); size > 0 {
			extended := into.getExtended(ctx)
			ctx.reserveMemory(size - extended.resultSize)
			extended.resultSize = max(extended.resultSize, size)
		}
	}}
}

func newBitAggregate(identity uint64, apply func(left, right uint64) uint64) *aggregateFunction {
	finish := func(_ *Context, _ *Aggregate, state *Accumulator) table.Value {
		if state.rowCount == 0 {
			return table.NewUint(identity)
		}
		return state.value
	}
	return &aggregateFunction{
		signature: "integer", deriveType: func(*Aggregate) Type { return UnsignedType }, finish: finish,
		combine: func(ctx *Context, aggregate *Aggregate, into *Accumulator, from Accumulator) {
			into.value = table.NewUint(apply(finish(ctx, aggregate, into).Uint(), from.value.Uint()))
		},
	}
}

// newVariance divides by the number of rows minus correction.
func newVariance(correction int64, takesRoot bool) *aggregateFunction {
	return &aggregateFunction{
		signature: "double", deriveType: func(*Aggregate) Type { return DoubleType.WithNullable(true) }, combine: combineDeviations,
		finish: func(ctx *Context, aggregate *Aggregate, state *Accumulator) table.Value {
			if state.rowCount <= correction {
				return null
			}
			variance := state.extended.squaredDeviations / float64(state.rowCount-correction)
			if math.IsInf(variance, 0) || math.IsNaN(variance) {
				return ctx.failAggregateOverflow(aggregate)
			} else if takesRoot {
				return table.NewFloat64(math.Sqrt(variance))
			}
			return table.NewFloat64(variance)
		},
	}
}

// combineDeviations keeps the mean as the state's value. That avoids the cancellation in a sum of squares.
func combineDeviations(ctx *Context, _ *Aggregate, into *Accumulator, from Accumulator) {
	addedMean, addedCount, extended := from.value.Float64(), float64(from.rowCount), into.getExtended(ctx)
	difference := (addedMean - into.value.Float64()) * addedCount
	mean := into.value.Float64() + difference/float64(into.rowCount+from.rowCount)
	into.value = table.NewFloat64(mean)
	// The conversion prevents a fused multiply-add, which would make the result depend on the processor.
	extended.squaredDeviations += float64(difference * (addedMean - mean))
	if from.extended != nil {
		extended.squaredDeviations += from.extended.squaredDeviations
	}
}
