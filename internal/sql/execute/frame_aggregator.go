package execute

import (
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// frameAggregator aggregates frames that move forward. If accumulators can be merged, that takes amortized constant
// time for each frame: it is a queue of two stacks, which needs no inverse function. Otherwise it starts again
// whenever a row leaves the frame.
type frameAggregator struct {
	window  *windowOperator
	call    *scalar.Aggregate
	account *memoryAccount
	// newest covers the rows of added.
	newest scalar.Accumulator
	added  rowSpan
	// suffixes[i] covers the i+1 rows before added.
	suffixes []scalar.Accumulator
}

func (aggregator *frameAggregator) aggregateFrame(frame rowSpan) table.Value {
	window, call := aggregator.window, aggregator.call
	defer window.swapExpressionAccount(window.swapExpressionAccount(aggregator.account))
	if frame.start > aggregator.added.start {
		aggregator.removeRowsBefore(frame.start)
	}
	for ; aggregator.added.end < frame.end; aggregator.added.end++ {
		if window.countRow() != nil {
			break
		}
		window.loadRow(aggregator.added.end)
		call.Add(&window.ctx, &aggregator.newest)
	}
	if frame.start == aggregator.added.start || window.ctx.Err() != nil {
		return call.GetResult(&window.ctx, &aggregator.newest)
	}
	var total scalar.Accumulator
	call.Merge(&window.ctx, &total, &aggregator.suffixes[aggregator.added.start-frame.start-1])
	call.Merge(&window.ctx, &total, &aggregator.newest)
	return call.GetResult(&window.ctx, &total)
}

func (aggregator *frameAggregator) removeRowsBefore(start int) {
	window, call, end := aggregator.window, aggregator.call, start
	if call.CanMerge() && call.IsFixedSize() {
		end = max(start, aggregator.added.end)
	}
	aggregator.newest, aggregator.added, aggregator.suffixes, aggregator.account.size = scalar.Accumulator{}, rowSpan{end, end}, aggregator.suffixes[:0], 0
	window.ctx.Fail(aggregator.account.charge(2 * scalar.AccumulatorSize * (end - start)))
	for index := 0; index < end-start; index++ {
		if window.countRow() != nil {
			break
		}
		aggregator.suffixes = append(aggregator.suffixes, scalar.Accumulator{})
		window.loadRow(end - 1 - index)
		call.Add(&window.ctx, &aggregator.suffixes[index])
		if index > 0 {
			call.Merge(&window.ctx, &aggregator.suffixes[index], &aggregator.suffixes[index-1])
		}
	}
}

func (aggregator *frameAggregator) reset() {
	clear(aggregator.suffixes)
	aggregator.newest, aggregator.added, aggregator.suffixes = scalar.Accumulator{}, rowSpan{}, truncateSlice(aggregator.suffixes, scalar.AccumulatorSize)
	aggregator.account.release()
}
