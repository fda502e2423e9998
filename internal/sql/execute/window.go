package execute

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// windowOperator identifies a row by its position in sort order.
type windowOperator struct {
	*sorter
	node  *plan.Window
	calls []windowCall
	emit  func() error
	// partition and peers contain current. Peers are the rows with equal sort keys.
	partition, peers rowSpan
	current          int
	peerGroupCount   int
}

// rowSpan is the positions [start, end).
type rowSpan struct{ start, end int }

// windowCall is the state of one call within a partition.
type windowCall struct {
	*plan.WindowCall
	count int
	// frame is that of the current row. Neither end moves backward, and its end can precede its start.
	frame      rowSpan
	aggregator frameAggregator
}

func (executor *executor) buildWindow(node *plan.Window, emit func() error) func() error {
	order := slices.Concat(node.PartitionKeys, node.Order)
	window := &windowOperator{sorter: executor.newSorter(order, executor.program.liveSlots[node.Input], executor.newAccount()), node: node, emit: emit}
	for index := range node.Calls {
		call := &node.Calls[index]
		window.calls = append(window.calls, windowCall{WindowCall: call, aggregator: frameAggregator{window: window, call: call.Aggregate, account: executor.newAccount()}})
	}
	runInput := window.buildInput(node)
	return func() error {
		defer window.reset()
		window.evaluateCounts()
		if len(node.PartitionKeys) > 0 {
			window.rows.account.spillPercent = defaultSpillPercent
		}
		if err := runInput(); err != nil {
			return err
		} else if window.external != nil {
			return window.emitSpilled()
		}
		return window.emitPartitions()
	}
}

func (window *windowOperator) emitPartitions() error {
	err := window.sortRows()
	for start := 0; err == nil && start < len(window.entries); start = window.partition.end {
		err = window.emitPartition(start)
	}
	return err
}

// emitSpilled loads one partition at a time, which must fit in memory.
func (window *windowOperator) emitSpilled() error {
	account, prefix := window.rows.account, []byte(nil)
	sortSize := account.size
	account.spillPercent = 0
	err := window.external.VisitSorted(func(key, value []byte) error {
		if window.rows.count > 0 && !bytes.HasPrefix(key, prefix) {
			if err := window.emitPartitions(); err != nil {
				return err
			}
			window.removeRows()
			account.size = sortSize
		}
		return window.emitEncoded(window.rows.slots, value, func() error {
			if window.rows.count == 0 {
				prefix = window.appendSortKey(prefix[:0], window.node.PartitionKeys)
			}
			return window.appendRow(key, window.ctx.Row)
		})
	})
	if err != nil {
		return err
	}
	return window.emitPartitions()
}

func (window *windowOperator) evaluateCounts() {
	for index := range window.calls {
		switch call := &window.calls[index]; call.Function {
		case plan.WindowLag, plan.WindowLead:
			call.count = window.evaluateCount(call.Count, 0, "LAG or LEAD")
		case plan.WindowNtile, plan.WindowNthValue:
			call.count = window.evaluateCount(call.Count, 1, "NTILE or NTH_VALUE")
		}
	}
}

func (window *windowOperator) loadRow(position int) {
	window.loadSlots(window.rows.slots, window.rows.getRow(window.entries[position].index))
}

func (window *windowOperator) evaluateAt(position int, expression *scalar.Expr) table.Value {
	window.loadRow(position)
	return expression.EvaluateRetained(&window.ctx)
}

// findSpan returns the rows from start on whose sort keys begin with prefix. It has at least the first one.
func (window *windowOperator) findSpan(start int, prefix []byte) rowSpan {
	end := start + 1
	for end < len(window.entries) && bytes.HasPrefix(window.keys.getKey(window.entries[end].index), prefix) {
		end++
	}
	return rowSpan{start, end}
}

func (window *windowOperator) emitPartition(start int) (err error) {
	window.loadRow(start)
	window.key = window.appendSortKey(window.key[:0], window.node.PartitionKeys)
	window.partition, window.peers, window.peerGroupCount = window.findSpan(start, window.key), rowSpan{start, start}, 0
	for index := range window.calls {
		window.calls[index].frame = window.peers
	}
	for position := start; position < window.partition.end && err == nil; position++ {
		window.current = position
		if position == window.peers.end {
			window.peers, window.peerGroupCount = window.findSpan(position, window.keys.getKey(window.entries[position].index)), window.peerGroupCount+1
		}
		for index := range window.calls {
			window.ctx.Row[window.calls[index].Slot] = window.computeCall(&window.calls[index])
		}
		err = window.emitBuffered(&window.rows, window.entries[position].index, window.emit)
	}
	for index := range window.calls {
		window.calls[index].aggregator.reset()
	}
	return err
}

func (window *windowOperator) computeCall(call *windowCall) table.Value {
	first, rowCount := window.partition.start, window.partition.end-window.partition.start
	switch call.Function {
	case plan.WindowRowNumber:
		return table.NewUint(uint64(window.current - first + 1))
	case plan.WindowRank:
		return table.NewUint(uint64(window.peers.start - first + 1))
	case plan.WindowDenseRank:
		return table.NewUint(uint64(window.peerGroupCount))
	case plan.WindowPercentRank:
		return table.NewFloat64(float64(window.peers.start-first) / float64(max(rowCount-1, 1)))
	case plan.WindowCumulativeDistribution:
		return table.NewFloat64(float64(window.peers.end-first) / float64(rowCount))
	case plan.WindowNtile:
		return table.NewUint(uint64(findTile(window.current-first, rowCount, call.count) + 1))
	case plan.WindowLag:
		return window.evaluateWithin(call, window.partition, window.current-call.count)
	case plan.WindowLead:
		return window.evaluateWithin(call, window.partition, window.current+call.count)
	}
	call.frame = rowSpan{window.findBound(&call.Start, call.frame.start, false), window.findBound(&call.End, call.frame.end, true)}
	switch call.Function {
	case plan.WindowNthValue:
		return window.evaluateWithin(call, call.frame, call.frame.start+call.count-1)
	case plan.WindowLastValue:
		return window.evaluateWithin(call, call.frame, call.frame.end-1)
	default:
		return call.aggregator.aggregateFrame(call.frame)
	}
}

// findTile returns the index of the tile of a row. The first tiles have one more row than the others.
func findTile(rowIndex, rowCount, tileCount int) int {
	size, largeCount := rowCount/tileCount, rowCount%tileCount
	if rowIndex < largeCount*(size+1) {
		return rowIndex / (size + 1)
	}
	return (rowIndex - largeCount) / size
}

// evaluateWithin returns the call's value at position, or its default if that is outside rows.
func (window *windowOperator) evaluateWithin(call *windowCall, rows rowSpan, position int) table.Value {
	switch {
	case position >= rows.start && position < rows.end:
		return window.evaluateAt(position, call.Value)
	case call.Default != nil:
		return window.evaluateAt(window.current, call.Default)
	default:
		return table.Value{}
	}
}

// findBound returns the position of one end of the current row's frame, which is at least previous.
func (window *windowOperator) findBound(bound *plan.FrameBound, previous int, isEnd bool) int {
	rows := window.peers
	switch bound.Kind {
	case plan.BoundPartition:
		rows = window.partition
	case plan.BoundRows:
		rows = rowSpan{window.current + bound.RowOffset, window.current + bound.RowOffset + 1}
	case plan.BoundRange:
		// For a row whose key is NULL, a bound with an offset is that of its peers.
		if key := window.evaluateAt(window.current, window.node.Order[0].Value); !key.IsNull() {
			return window.findRangeBound(bound, key, previous)
		}
	}
	if isEnd {
		rows.start = rows.end
	}
	return min(max(rows.start, window.partition.start), window.partition.end)
}

func (window *windowOperator) findRangeBound(bound *plan.FrameBound, currentKey table.Value, position int) int {
	ctx, order := &window.ctx, window.node.Order[0]
	ctx.Row[bound.KeySlot] = currentKey
	ctx.Row[bound.ThresholdSlot] = bound.Threshold.Evaluate(ctx)
	for ; position < window.partition.end; position++ {
		if window.countRow() != nil {
			break
		}
		key := window.evaluateAt(position, order.Value)
		ctx.Row[bound.KeySlot] = key
		isBefore := bound.IsBefore.IsTrue(ctx)
		if key.IsNull() {
			isBefore = !order.IsDescending
		} else if ctx.Row[bound.ThresholdSlot].IsNull() {
			isBefore = bound.IsFollowing
		}
		if !isBefore {
			break
		}
	}
	return position
}
