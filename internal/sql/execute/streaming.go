package execute

import (
	"math"
	"slices"
	"strconv"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// This file has the operators that store no rows.

func (executor *executor) buildFilter(node *plan.Filter, emit func() error) func() error {
	addConditions := func(next func() error) func() error {
		return func() error {
			if !executor.areTrue(node.Conditions) {
				return executor.ctx.Err()
			}
			return next()
		}
	}
	if node.IsPrecondition {
		return addConditions(executor.build(node.Input, emit))
	}
	return executor.build(node.Input, addConditions(emit))
}

func (executor *executor) buildProject(node *plan.Project, emit func() error) func() error {
	var live plan.Project
	for index, slot := range node.Slots {
		if _, isLive := slices.BinarySearch(executor.program.liveSlots[node], slot); isLive || node.Values[index].IsVolatile() {
			live.Slots, live.Values = append(live.Slots, slot), append(live.Values, node.Values[index])
		}
	}
	if len(live.Slots) == 0 {
		return executor.build(node.Input, emit)
	}
	return executor.build(node.Input, func() error {
		for index, slot := range live.Slots {
			executor.ctx.Row[slot] = live.Values[index].EvaluateRetained(&executor.ctx)
		}
		if err := executor.ctx.Err(); err != nil {
			return err
		}
		return emit()
	})
}

func (executor *executor) buildJoin(node *plan.Join, emit func() error) func() error {
	if executor.worker != nil && node.Right == executor.worker.origin.node {
		return executor.build(node.Right, emit) // The worker has a copy of the left row.
	} else if !node.IsOuter {
		return executor.build(node.Left, executor.build(node.Right, emit))
	}
	hasMatch, rightSlots := false, executor.program.liveSlots[node.Right]
	runRight := executor.build(node.Right, func() error {
		hasMatch = true
		return emit()
	})
	return executor.build(node.Left, func() error {
		hasMatch = false
		if err := runRight(); err != nil || hasMatch {
			return err
		}
		for _, slot := range rightSlots {
			executor.ctx.Row[slot] = table.Value{}
		}
		return emit()
	})
}

func (executor *executor) buildUnion(node *plan.Union, emit func() error) func() error {
	inputs := make([]func() error, len(node.Inputs))
	for index, input := range node.Inputs {
		inputs[index] = executor.buildPipeline(input, emit)
	}
	return func() (err error) {
		for index := 0; index < len(inputs) && err == nil; index++ {
			if err = executor.countRow(); err == nil {
				err = inputs[index]()
			}
		}
		return err
	}
}

// noRowLimit exceeds any number of rows, and keeps arithmetic on LIMIT from overflowing.
const noRowLimit = math.MaxInt / 8

// evaluateRowRange returns the indexes [start, end) of rows, the range of node. An error is in executor.ctx.
func (executor *executor) evaluateRowRange(node plan.Node, rows plan.RowRange) (start, end int) {
	if rows.Offset != nil {
		start = executor.evaluateCount(rows.Offset, 0, "LIMIT")
	}
	if rows.Count == nil {
		return start, noRowLimit
	}
	end = start + executor.evaluateCount(rows.Count, 0, "LIMIT")
	if shared := executor.shared; shared.extraRowCount > 0 && slices.Contains(shared.candidateNodes, node) {
		return 0, end + shared.extraRowCount // OFFSET counts only the rows that SKIP LOCKED claims.
	}
	return start, end
}

// evaluateCount returns an integer from minimum to noRowLimit, which a parameter may give as a string.
// An error is in executor.ctx.
func (executor *executor) evaluateCount(operand *scalar.Expr, minimum uint64, clauseName string) int {
	value := operand.Evaluate(&executor.ctx)
	count, isValid := value.Uint(), value.Kind() == table.KindUint || value.Kind() == table.KindInt && value.Int() >= 0
	if !isValid && !value.IsNull() {
		var err error
		count, err = strconv.ParseUint(operand.Type.FormatText(&executor.ctx, value), 10, 64)
		isValid = err == nil
	}
	if !isValid || count < minimum {
		executor.ctx.Fail(sqlerror.NewError(sqlerror.CodeWrongArguments, "Incorrect arguments to %s: expected an integer of at least %d, actual %v", clauseName, minimum, value))
		return int(minimum)
	}
	return int(min(count, noRowLimit))
}

func (executor *executor) buildLimit(node *plan.Limit, emit func() error) func() error {
	var start, end, inputCount int
	stop := new(stopSignal)
	// Each worker would read far beyond the limit, which on cold rows takes a request for each.
	const minRemainingFactor = 8
	isAlmostDone := func() bool { return !node.CountsAllRows && end-inputCount < minRemainingFactor*inputCount }
	runInput := executor.buildLimitedPipeline(node.Input, func() error {
		inputCount++
		if inputCount <= start || inputCount > end {
			return nil
		} else if err := emit(); err != nil || inputCount < end || node.CountsAllRows {
			return err
		}
		return stop
	}, isAlmostDone)
	return func() error {
		start, end = executor.evaluateRowRange(node, node.RowRange)
		if err := executor.ctx.Err(); err != nil || start == end && !node.CountsAllRows {
			return err
		}
		inputCount = 0
		err := runInput()
		if node.IsOutermost {
			executor.shared.skippedRowCount = uint64(min(inputCount, start) + max(inputCount-end, 0))
		}
		return stop.ignore(err)
	}
}
