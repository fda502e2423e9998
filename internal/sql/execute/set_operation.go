package execute

import (
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

func (executor *executor) buildDistinct(node *plan.Distinct, emit func() error) func() error {
	seen := distinctFilter{executor: executor, values: node.Keys, keys: keySet{account: executor.newSpillingAccount()}}
	var deferred *deferredRows
	consumeRow := func() (err error) {
		_, isNew, err := seen.addRow()
		switch {
		case !isNew || err != nil:
			return err
		case deferred == nil:
			if err = emit(); err == nil && seen.keys.account.mustSpill {
				deferred, err = seen.deferRows(executor.program.liveSlots[node], func(int) int { return isProduced })
			}
			return err
		case seen.keys.account.mustSpill: // The keys in memory now only keep duplicates off the disk.
			seen.removeKeys()
		}
		return deferred.addRow(seen.key)
	}
	runInput := executor.buildReducedPipeline(node, consumeRow, func(worker *worker) batch {
		rows := executor.newRowBatch(worker, node.Input, consumeRow)
		return &distinctBatch{rowBatch: rows, seen: distinctFilter{executor: worker.executor, values: node.Keys, keys: keySet{account: rows.rows.account}}}
	})
	return func() error {
		defer func() {
			seen.reset()
			deferred.release()
			deferred = nil
		}()
		if err := runInput(); err != nil {
			return err
		}
		seen.removeKeys()
		return deferred.emitSelected(distinctOperation, emit)
	}
}

// distinctFilter numbers the combinations of values that it has seen.
type distinctFilter struct {
	*executor
	values []*scalar.Expr
	keys   keySet
	key    []byte
}

// addRow is keySet.addKey for the current row.
func (filter *distinctFilter) addRow() (index int, isNew bool, _ error) {
	filter.key = filter.appendKey(filter.key[:0], filter.values)
	return filter.keys.addKey(filter.key)
}

func (filter *distinctFilter) emitIfNew(emit func() error) error {
	if _, isNew, err := filter.addRow(); !isNew || err != nil {
		return err
	}
	return emit()
}

func (filter *distinctFilter) reset() {
	filter.key = truncateSlice(filter.key, 1)
	filter.removeKeys()
}

func (filter *distinctFilter) removeKeys() {
	filter.keys.reset()
	filter.keys.account.release()
}

// distinctBatch is a rowBatch without duplicates.
type distinctBatch struct {
	*rowBatch
	seen distinctFilter
}

func (batch *distinctBatch) consumeRow() error {
	return batch.seen.emitIfNew(batch.rowBatch.consumeRow)
}

// isProduced replaces a key's count once the result without ALL has its row.
const isProduced = -1

// selectRow reports whether the result has a row of the left input. count has the rows of the right input with that key
// that no row of the left one has consumed.
func selectRow(operation *plan.Intersect, count *int) (isSelected bool) {
	isSelected = *count != isProduced && (*count > 0) != operation.IsExcept
	if operation.IsAll {
		*count = max(*count-1, 0)
	} else if isSelected {
		*count = isProduced
	}
	return isSelected
}

type intersectOperator struct {
	distinctFilter
	node *plan.Intersect
	emit func() error
	// counts has the argument of selectRow for each key. deferred replaces both once they have spilled.
	counts   []int
	deferred *deferredRows
}

func (executor *executor) buildIntersect(node *plan.Intersect, emit func() error) func() error {
	operator := &intersectOperator{
		distinctFilter: distinctFilter{executor: executor, values: node.Columns, keys: keySet{account: executor.newSpillingAccount()}}, node: node, emit: emit,
	}
	runRight := executor.buildPipeline(node.Right, func() error { return operator.consumeRow(false) })
	runLeft := executor.buildPipeline(node.Left, func() error { return operator.consumeRow(true) })
	return func() error {
		defer func() {
			operator.reset()
			operator.deferred.release()
			operator.counts, operator.deferred = truncateSlice(operator.counts, wordSize), nil
		}()
		if err := runRight(); err != nil {
			return err
		} else if err := runLeft(); err != nil {
			return err
		}
		return operator.deferred.emitSelected(node, emit)
	}
}

func (operator *intersectOperator) consumeRow(isLeft bool) error {
	if operator.deferred != nil {
		if operator.key = operator.appendKey(operator.key[:0], operator.values); isLeft {
			return operator.deferred.addRow(operator.key)
		}
		return operator.deferred.addCount(operator.key, 1)
	}
	index, isNew, err := operator.addRow()
	if isNew {
		operator.counts = append(operator.counts, 0)
	}
	if !isLeft {
		operator.counts[index]++
	} else if selectRow(operator.node, &operator.counts[index]) && err == nil {
		err = operator.emit()
	}
	if err == nil && operator.keys.account.mustSpill {
		operator.deferred, err = operator.deferRows(plan.ListSlots(operator.values), func(index int) int { return operator.counts[index] })
		operator.counts = nil
	}
	return err
}
