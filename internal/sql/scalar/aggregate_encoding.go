package scalar

import (
	"iter"
	"maps"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A grouping that exceeds its memory stores partial accumulators on disk, and merges them later.

// IsDistinctCount is true for COUNT(DISTINCT), whose keys the caller stores and counts itself, because one group can have too many.
func (aggregate *Aggregate) IsDistinctCount() bool {
	return aggregate.IsDistinct && aggregate.Name == "count"
}

// TakeDistinctKeys empties the state of an IsDistinctCount aggregate, and returns its keys in any order.
func (state *Accumulator) TakeDistinctKeys() iter.Seq[string] {
	var keys map[string]bool
	if state.extended != nil {
		keys = state.extended.isAdded
	}
	*state = Accumulator{}
	return maps.Keys(keys)
}

// CountDistinctKey counts one key of TakeDistinctKeys. The state is then only for AppendState and GetResult.
func (state *Accumulator) CountDistinctKey() { state.rowCount++ }

// AppendState appends the encoding of state, without the keys of an IsDistinctCount aggregate.
func (aggregate *Aggregate) AppendState(buffer []byte, state *Accumulator) []byte {
	buffer = canon.AppendVarint(buffer, state.rowCount)
	switch {
	case state.rowCount == 0 || aggregate.Name == "count":
	case !aggregate.IsFixedSize():
		for _, value := range state.extended.rows {
			buffer = value.AppendEncoding(buffer)
		}
	case state.extended == nil:
		buffer = table.Value{}.AppendEncoding(state.value.AppendEncoding(buffer))
	default:
		buffer = table.NewFloat64(state.extended.squaredDeviations).AppendEncoding(state.value.AppendEncoding(buffer))
	}
	return buffer
}

// MergeEncoded is Merge for the result of AppendState, which it does not retain. It is exact also without CanMerge, if into is
// empty or the encoded state has one row.
func (aggregate *Aggregate) MergeEncoded(ctx *Context, into *Accumulator, reader *canon.Reader) {
	from := Accumulator{rowCount: reader.ReadVarint()}
	switch {
	case from.rowCount == 0 || aggregate.Name == "count":
		into.rowCount += from.rowCount
	case !aggregate.IsFixedSize():
		row := make([]table.Value, len(aggregate.Args))
		for range from.rowCount {
			for index := range row {
				row[index] = table.ReadValue(reader)
			}
			if ctx.err == nil && ctx.countStep() {
				aggregate.collectRow(ctx, into, row)
			}
		}
	default:
		from.value = table.ReadValue(reader).Clone()
		if deviations := table.ReadValue(reader); !deviations.IsNull() {
			from.extended = &extendedState{squaredDeviations: deviations.Float64()}
		}
		if into.rowCount == 0 {
			*into = from
		} else {
			aggregate.combine(ctx, into, from)
		}
	}
}
