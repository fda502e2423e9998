package execute

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

type materializeOperator struct {
	*executor
	node      *plan.Materialize
	cache     *rowCache
	runInput  func() error
	runDirect func() error
	emit      func() error
	key       []byte
}

func (executor *executor) buildMaterialize(node *plan.Materialize, emit func() error) func() error {
	operator := &materializeOperator{
		executor: executor, node: node, emit: emit,
		cache: executor.getCache(node, executor.program.outerSlots[node], executor.program.liveSlots[node], true),
	}
	operator.runInput = executor.buildPipeline(node.Input, operator.consumeRow)
	if node.Direct != nil {
		operator.runDirect = executor.build(node.Direct, emit)
	}
	return operator.run
}

func (operator *materializeOperator) consumeRow() error {
	if len(operator.node.Keys) == 0 {
		return operator.storeRow(operator.cache, nil)
	}
	key, hasNull := operator.appendHashKey(operator.key[:0], operator.node.Keys, false)
	operator.key = truncateSlice(key, 1)
	if err := operator.ctx.Err(); err != nil || hasNull {
		return err
	}
	return operator.storeRow(operator.cache, key)
}

func (operator *materializeOperator) run() error {
	cache := operator.cache
	if operator.runDirect != nil && !cache.isValid(operator.ctx.Row) && cache.directRunCount.Add(1) == 1 {
		return operator.runDirect()
	} else if err := cache.ensureFilled(operator.ctx.Row, operator.runInput); err != nil || cache.rows.count == 0 && cache.spilled == nil {
		return err
	} else if len(operator.node.Keys) == 0 && cache.spilled != nil {
		return operator.emitMatches(cache, nil, operator.emit)
	} else if len(operator.node.Keys) == 0 {
		return operator.emitAll(&cache.rows, operator.emit)
	}
	key, hasNull := operator.appendHashKey(operator.key[:0], operator.node.Keys, true)
	operator.key = truncateSlice(key, 1)
	if err := operator.ctx.Err(); err != nil || hasNull {
		return err
	}
	return operator.emitMatches(cache, key, operator.emit)
}

// emitMatches calls emitBuffered for each row of cache that has key.
func (executor *executor) emitMatches(cache *rowCache, key []byte, emit func() error) error {
	if cache.spilled != nil {
		return executor.visitSpilled(cache, key, func(encoded []byte) error { return executor.emitEncoded(cache.rows.slots, encoded, emit) })
	}
	keyIndex := cache.keys.findKey(key)
	if keyIndex < 0 {
		return nil
	}
	for rowIndex := cache.chains[keyIndex].first; ; rowIndex = cache.nextRows[rowIndex] {
		if err := executor.emitBuffered(&cache.rows, int(rowIndex), emit); err != nil || cache.nextRows[rowIndex] == 0 {
			return err
		}
	}
}

func (executor *executor) buildCommonTableScan(node *plan.CommonTableScan, emit func() error) func() error {
	common := node.Table
	cache := executor.getCache(common, plan.ListSlots(common.OuterColumns), executor.program.liveSlots[common.Input], true)
	var slots, valueIndexes []int
	for index, column := range node.Columns {
		if slices.Contains(executor.program.liveSlots[node], column.Index) {
			slots, valueIndexes = append(slots, column.Index), append(valueIndexes, slices.Index(cache.rows.slots, common.Slots[index]))
		}
	}
	// All references share one set of operators, because a chain of tables can have exponentially many.
	if executor.commonTables[common] == nil {
		executor.commonTables[common] = executor.buildPipeline(common.Input, func() error { return executor.storeRow(cache, nil) })
	}
	runInput := executor.commonTables[common]
	emitValues := func(values []table.Value) error {
		for index, slot := range slots {
			executor.ctx.Row[slot] = values[valueIndexes[index]]
		}
		if err := executor.countRow(); err != nil {
			return err
		}
		return emit()
	}
	return func() error {
		err := cache.ensureFilled(executor.ctx.Row, runInput)
		if err == nil && cache.spilled != nil {
			values := make([]table.Value, len(cache.rows.slots))
			return executor.visitSpilled(cache, nil, func(encoded []byte) error {
				reader := canon.NewReader(encoded)
				for index := range values {
					values[index] = readValue(&reader).Clone()
				}
				if err := reader.Finish(); err != nil {
					return err
				}
				return emitValues(values)
			})
		}
		for rowIndex := 0; err == nil && rowIndex < cache.rows.count; rowIndex++ {
			err = emitValues(cache.rows.getRow(rowIndex))
		}
		return err
	}
}
