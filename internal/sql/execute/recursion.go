package execute

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

type recursionOperator struct {
	*executor
	node               *plan.Recursion
	runAnchor, runStep func() error
	emit               func() error
	// previous has the rows that the step reads, and next those that it has produced.
	previous, next rowBuffer
	seen           distinctFilter
	// iterationID differs in all iterations of all runs.
	iterationID int64
}

func (executor *executor) buildRecursion(node *plan.Recursion, emit func() error) func() error {
	slots := plan.ListSlots(node.Columns)
	operator := &recursionOperator{
		executor: executor, node: node, emit: emit,
		previous: rowBuffer{slots: slots, account: executor.newAccount()}, next: rowBuffer{slots: slots, account: executor.newAccount()},
		seen: distinctFilter{executor: executor, values: node.Columns, keys: keySet{account: executor.newAccount()}},
	}
	executor.recursions[node.IterationSlot] = operator
	consumeRow := operator.produceRow
	if node.IsDistinct {
		consumeRow = func() error { return operator.seen.emitIfNew(operator.produceRow) }
	}
	operator.runAnchor, operator.runStep = executor.buildPipeline(node.Anchor, consumeRow), executor.build(node.Step, consumeRow)
	return operator.run
}

func (operator *recursionOperator) produceRow() error {
	if err := operator.next.appendRow(operator.ctx.Row); err != nil {
		return err
	}
	return operator.emit()
}

func (operator *recursionOperator) run() error {
	maxDepth := cmp.Or(operator.shared.MaxRecursionDepth, DefaultMaxRecursionDepth)
	err := operator.runAnchor()
	for depth := 1; err == nil && operator.next.count > 0; depth++ {
		operator.advanceIteration()
		if depth <= maxDepth {
			err = operator.runStep()
		} else {
			err = sqlerror.NewError(sqlerror.CodeRecursionTooDeep, "Recursive query aborted after %d iterations. Try increasing @@cte_max_recursion_depth to a larger value", depth)
		}
	}
	operator.advanceIteration()
	operator.advanceIteration()
	operator.seen.reset()
	return err
}

// advanceIteration replaces the previous rows by the next ones.
func (operator *recursionOperator) advanceIteration() {
	operator.previous.reset()
	operator.previous.account.release()
	operator.previous, operator.next, operator.iterationID = operator.next, operator.previous, operator.iterationID+1
	operator.ctx.Row[operator.node.IterationSlot] = table.NewInt(operator.iterationID)
}

func (executor *executor) buildIterationScan(node *plan.IterationScan, emit func() error) func() error {
	recursion := executor.recursions[node.IterationSlot]
	return func() error {
		rows := recursion.previous
		rows.slots = node.Slots
		return executor.emitAll(&rows, emit)
	}
}
