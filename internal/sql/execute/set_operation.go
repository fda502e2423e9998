package execute

import (
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

func (executor *executor) buildDistinct(node *plan.Distinct, emit func() error) func() error {
	seen := distinctFilter{executor: executor, values: node.Keys, keys: keySet{account: executor.newAccount()}}
	consumeRow := func() error { return seen.emitIfNew(emit) }
	runInput := executor.buildReducedPipeline(node, consumeRow, func(worker *worker) batch {
		rows := executor.newRowBatch(worker, node.Input, consumeRow)
		return &distinctBatch{rowBatch: rows, seen: distinctFilter{executor: worker.executor, values: node.Keys, keys: keySet{account: rows.rows.account}}}
	})
	return func() error {
		defer seen.reset()
		return runInput()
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

func (executor *executor) buildIntersect(node *plan.Intersect, emit func() error) func() error {
	// isProduced replaces a count once the result without ALL has its row.
	const isProduced = -1
	seen := distinctFilter{executor: executor, values: node.Columns, keys: keySet{account: executor.newAccount()}}
	// counts has for each key the rows of the right input that no row of the left one has consumed.
	var counts []int
	findCount := func() (*int, error) {
		index, isNew, err := seen.addRow()
		if isNew {
			counts = append(counts, 0)
		}
		return &counts[index], err
	}
	runRight := executor.buildPipeline(node.Right, func() error {
		count, err := findCount()
		*count++
		return err
	})
	runLeft := executor.buildPipeline(node.Left, func() error {
		count, err := findCount()
		isSelected := *count != isProduced && (*count > 0) != node.IsExcept
		if node.IsAll {
			*count = max(*count-1, 0)
		} else if isSelected {
			*count = isProduced
		}
		if !isSelected || err != nil {
			return err
		}
		return emit()
	})
	return func() error {
		defer seen.reset()
		err := runRight()
		if err == nil {
			err = runLeft()
		}
		counts = truncateSlice(counts, wordSize)
		return err
	}
}
