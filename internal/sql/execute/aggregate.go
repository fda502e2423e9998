package execute

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// groupTable has for each group its key, the live slots of its first row, and an accumulator for each call.
type groupTable struct {
	*executor
	node         *plan.Aggregate
	account      *memoryAccount
	keys         keySet
	rows         rowBuffer
	accumulators []scalar.Accumulator
	key          []byte
	// emit is nil in a worker.
	emit func() error
	// clusterValue is the value of node.ClusterKey in the last group.
	clusterValue table.Value
	// canMerge is that of all calls. spilled is nil while all groups are in memory.
	canMerge bool
	spilled  *spilledGroups
}

func (executor *executor) newGroupTable(node *plan.Aggregate, account *memoryAccount) *groupTable {
	slots := slices.DeleteFunc(slices.Clone(executor.program.liveSlots[node]), func(slot int) bool { return slices.Contains(node.CallSlots, slot) })
	if node.IsRollup {
		slots = append(slots, node.LevelSlot)
	} else if node.ClusterKey != nil && !slices.Contains(slots, node.ClusterKey.Index) {
		slots = append(slots, node.ClusterKey.Index)
	}
	return &groupTable{executor: executor, node: node, account: account, keys: keySet{account: account}, rows: rowBuffer{slots: slots, account: account}}
}

func (executor *executor) buildAggregate(node *plan.Aggregate, emit func() error) func() error {
	groups := executor.newGroupTable(node, executor.newSpillingAccount())
	groups.emit, groups.canMerge = emit, !slices.ContainsFunc(node.Calls, func(call *scalar.Aggregate) bool { return !call.CanMerge() })
	if len(node.Keys) == 0 && !slices.ContainsFunc(node.Calls, (*scalar.Aggregate).IsDistinctCount) {
		groups.account.spillPercent = 0 // The only group would return to memory.
	}
	var runInput func() error
	if !groups.canMerge {
		runInput = executor.buildPipeline(node.Input, groups.consumeRow)
	} else {
		runInput = executor.buildReducedPipeline(node, groups.consumeRow, groups.newBatch)
	}
	return func() error {
		defer groups.reset()
		if isCounted, err := groups.emitRowCount(); isCounted || err != nil {
			return err
		} else if err := runInput(); err != nil {
			return err
		}
		return groups.emitGroups()
	}
}

// emitRowCount takes COUNT(*) from the snapshot, unless the transaction has written to the table.
func (groups *groupTable) emitRowCount() (isCounted bool, _ error) {
	source := groups.node.CountedTable
	if source == nil || source.Temporary != nil || len(groups.rows.slots) > 0 {
		return false, nil
	}
	reader, err := groups.getReader(source).DelegateScan(source.Schema, state.Range{}, 0)
	if reader == nil {
		return false, err
	}
	for _, slot := range groups.node.CallSlots {
		groups.ctx.Row[slot] = table.NewInt(int64(reader.Snapshot().RowCount(source.Schema.ID)))
	}
	return true, groups.emit()
}

// emitCompleteGroups empties the table if it is large and the current row starts a new cluster.
func (groups *groupTable) emitCompleteGroups() error {
	const minEmittedSize = 16 << 10
	key := groups.node.ClusterKey
	previous := groups.clusterValue
	groups.clusterValue = groups.ctx.Row[key.Index]
	if groups.account.size < minEmittedSize && groups.spilled == nil || key.Type.Compare(previous, groups.clusterValue) == 0 {
		return nil
	}
	defer groups.swapExpressionAccount(groups.swapExpressionAccount(&groups.statementAccount))
	current := rowBuffer{slots: groups.rows.slots, account: new(memoryAccount)}
	appendErr := current.appendRow(groups.ctx.Row)
	emitErr := groups.emitGroups()
	groups.removeGroups()
	groups.dropSpilled()
	groups.loadSlots(current.slots, current.getRow(0))
	return cmp.Or(appendErr, emitErr)
}

// consumeRow adds the current row to its group.
func (groups *groupTable) consumeRow() (err error) {
	if groups.node.IsRollup {
		err = groups.addToAllLevels()
	} else {
		groups.key = groups.key[:0]
		for index := range groups.node.Keys {
			groups.evaluateKey(index)
		}
		err = groups.addToGroup(groups.key)
	}
	if err != nil {
		return err
	}
	return groups.spillIfDue()
}

func (groups *groupTable) evaluateKey(index int) {
	key := groups.node.Keys[index]
	value := key.EvaluateRetained(&groups.ctx)
	groups.ctx.Row[groups.node.KeySlots[index]], groups.key = value, key.Type.AppendKey(groups.key, value)
}

// addToAllLevels uses keys by which a rolled-up group sorts after the groups that it covers.
func (groups *groupTable) addToAllLevels() error {
	const valueTag, endTag = 0, 1
	groups.key = groups.key[:0]
	for level := 0; ; level++ {
		groups.ctx.Row[groups.node.LevelSlot] = table.NewInt(int64(level))
		if err := groups.addToGroup(append(groups.key, endTag)); err != nil || level == len(groups.node.Keys) {
			return err
		}
		groups.key = append(groups.key, valueTag)
		groups.evaluateKey(level)
	}
}

func (groups *groupTable) addToGroup(key []byte) error {
	accumulators, err := groups.findAccumulators(key)
	if err != nil {
		return err
	}
	previous := groups.swapExpressionAccount(groups.account)
	for index, call := range groups.node.Calls {
		call.Add(&groups.ctx, &accumulators[index])
	}
	groups.swapExpressionAccount(previous)
	return groups.ctx.Err()
}

// findAccumulators adds a group with the current row if key is new.
func (groups *groupTable) findAccumulators(key []byte) ([]scalar.Accumulator, error) {
	if len(key) == 0 && groups.rows.count > 0 {
		return groups.accumulators, nil
	}
	if groups.node.ClusterKey != nil && groups.emit != nil {
		if err := groups.emitCompleteGroups(); err != nil {
			return nil, err
		}
	}
	index, isNew, err := groups.keys.addKey(key)
	if isNew && err == nil {
		groups.accumulators = append(groups.accumulators, make([]scalar.Accumulator, len(groups.node.Calls))...)
		groups.account.size += 2 * scalar.AccumulatorSize * len(groups.node.Calls)
		err = groups.rows.appendRow(groups.ctx.Row)
	}
	return groups.getAccumulators(index), err
}

func (groups *groupTable) getAccumulators(index int) []scalar.Accumulator {
	return groups.accumulators[index*len(groups.node.Calls):]
}

func (groups *groupTable) emitGroups() (err error) {
	if groups.spilled != nil {
		return groups.spilled.emitGroups()
	}
	if len(groups.node.Keys) == 0 && groups.rows.count == 0 {
		for _, slot := range groups.rows.slots {
			groups.ctx.Row[slot] = table.Value{}
		}
		_, err = groups.findAccumulators(nil)
	}
	var order []sortEntry
	if groups.node.IsRollup {
		order = groups.sortKeys(nil, &groups.keys.keyList)
	}
	for position := 0; position < groups.rows.count && err == nil; position++ {
		groupIndex := position
		if order != nil {
			groupIndex = order[position].index
		}
		groups.loadSlots(groups.rows.slots, groups.rows.getRow(groupIndex))
		groups.loadResults(groups.getAccumulators(groupIndex))
		err = groups.emitGroup()
	}
	return err
}

func (groups *groupTable) loadResults(accumulators []scalar.Accumulator) {
	for index, call := range groups.node.Calls {
		groups.ctx.Row[groups.node.CallSlots[index]] = call.GetResult(&groups.ctx, &accumulators[index])
	}
}

// emitGroup emits the group whose first row and results are loaded.
func (groups *groupTable) emitGroup() error {
	if groups.node.IsRollup {
		groups.clearRolledUpKeys()
	}
	if err := groups.countRow(); err != nil {
		return err
	}
	return groups.emit()
}

func (groups *groupTable) clearRolledUpKeys() {
	row, slots := groups.ctx.Row, groups.node.KeySlots
	level := row[groups.node.LevelSlot].Int()
	for _, slot := range slots[level:] {
		if !slices.Contains(slots[:level], slot) {
			row[slot] = table.Value{}
		}
	}
}

func (groups *groupTable) reset() {
	groups.removeGroups()
	groups.dropSpilled()
	groups.key, groups.clusterValue = truncateSlice(groups.key, 1), table.Value{}
}

func (groups *groupTable) removeGroups() {
	groups.keys.reset()
	groups.rows.reset()
	clear(groups.accumulators)
	groups.accumulators = truncateSlice(groups.accumulators, scalar.AccumulatorSize)
	groups.account.release()
}

// groupBatch has the groups of a worker's rows.
type groupBatch struct {
	*groupTable
	target *groupTable
}

func (groups *groupTable) newBatch(worker *worker) batch {
	return &groupBatch{groupTable: worker.newGroupTable(groups.node, new(memoryAccount)), target: groups}
}

func (batch *groupBatch) getSize() int { return batch.account.size }

func (batch *groupBatch) merge() error {
	target := batch.target
	defer target.swapExpressionAccount(target.swapExpressionAccount(target.account))
	for groupIndex := range batch.rows.count {
		target.loadSlots(batch.rows.slots, batch.rows.getRow(groupIndex))
		accumulators, err := target.findAccumulators(batch.keys.getKey(groupIndex))
		if err != nil {
			return err
		}
		for index, call := range target.node.Calls {
			call.Merge(&target.ctx, &accumulators[index], &batch.getAccumulators(groupIndex)[index])
		}
		if err := target.ctx.Err(); err != nil {
			return err
		} else if err := target.spillIfDue(); err != nil {
			return err
		}
	}
	return nil
}
