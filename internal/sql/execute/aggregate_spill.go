package execute

import (
	"bytes"
	"cmp"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A group that has collected many rows is one record, of which a sort holds up to recordCopyCount copies.
const minChargedRecordSize, recordCopyCount = 1 << 20, 3

// spilledGroups has the partial groups that a groupTable has flushed. Sorting brings those of one key together, in the order
// of their rows. A second sort restores the order of the groups' first rows.
//
// A partial group is a record with the group's key, and its number, first row and accumulators. Each key of COUNT(DISTINCT) follows
// as a record without a value, whose key is the group's, the call's index and itself. No group's key is a prefix of another.
type spilledGroups struct {
	*groupTable
	spillBuffers
	partials *spill.Sorter
	// sortAccount pays for the sorts, of sortSize each.
	sortAccount  *memoryAccount
	sortSize     int
	partialCount uint64
	// maxRecordSize is that of the largest partial group that sortAccount has paid for.
	maxRecordSize int

	// While partials are merged, mergedKey and merged are the current group's, and value has its number and first row.
	mergedKey []byte
	merged    []scalar.Accumulator
}

// spillIfDue follows each row or merged group. A floating-point sum depends on its order, so once the first groups are flushed,
// each further row of one is a partial group by itself.
func (groups *groupTable) spillIfDue() error {
	if !groups.account.mustSpill && (groups.spilled == nil || groups.canMerge) {
		return nil
	}
	if groups.spilled != nil {
		return groups.spilled.flushGroups()
	}
	size := groups.account.chooseSortSize()
	groups.spilled = &spilledGroups{groupTable: groups, partials: groups.newExternalSorter(size), sortAccount: groups.newAccount(), sortSize: size}
	if err := groups.spilled.flushGroups(); err != nil {
		return err
	}
	return groups.spilled.sortAccount.charge(2 * size)
}

func (spilled *spilledGroups) flushGroups() error {
	buffers := &spilled.spillBuffers
	for groupIndex := range spilled.rows.count {
		key, accumulators := spilled.keys.getKey(groupIndex), spilled.getAccumulators(groupIndex)
		buffers.value = appendValues(appendRowNumber(buffers.value[:0], spilled.partialCount), spilled.rows.getRow(groupIndex))
		spilled.partialCount++
		for index, call := range spilled.node.Calls {
			if call.IsDistinctCount() {
				for distinctKey := range accumulators[index].TakeDistinctKeys() {
					buffers.key = append(canon.AppendCount(append(buffers.key[:0], key...), index), distinctKey...)
					if err := spilled.partials.AddRecord(buffers.key, nil); err != nil {
						return err
					}
				}
			}
			buffers.value = call.AppendState(buffers.value, &accumulators[index])
		}
		if growth := len(buffers.value) - spilled.maxRecordSize; growth > 0 && len(buffers.value) > minChargedRecordSize {
			spilled.maxRecordSize += growth
			if err := spilled.sortAccount.charge(recordCopyCount * growth); err != nil {
				return err
			}
		}
		if err := spilled.partials.AddRecord(key, buffers.value); err != nil {
			return err
		}
	}
	spilled.removeGroups()
	return nil
}

func (spilled *spilledGroups) emitGroups() error {
	if err := spilled.flushGroups(); err != nil {
		return err
	}
	spilled.merged = make([]scalar.Accumulator, len(spilled.node.Calls))
	// One group must fit in memory.
	spilled.account.spillPercent = 0
	defer func() { spilled.account.spillPercent = defaultSpillPercent }()
	if spilled.node.IsRollup || len(spilled.node.Keys) == 0 {
		return spilled.mergePartials(func() error { return spilled.emitMerged(spilled.value[rowNumberLength:]) })
	}
	ordered := spilled.newExternalSorter(spilled.sortSize)
	defer ordered.Release()
	err := spilled.mergePartials(func() error {
		for index, call := range spilled.node.Calls {
			spilled.value = call.AppendState(spilled.value, &spilled.merged[index])
		}
		return ordered.AddRecord(spilled.value[:rowNumberLength], spilled.value[rowNumberLength:])
	})
	if err != nil {
		return err
	}
	return ordered.VisitSorted(func(_, value []byte) error {
		spilled.clearMerged()
		row, err := spilled.mergePartial(value)
		if err != nil {
			return err
		}
		return spilled.emitMerged(row)
	})
}

// mergePartials calls finishGroup for each complete group, in the order of their keys.
func (spilled *spilledGroups) mergePartials(finishGroup func() error) error {
	hasGroup, lastDistinctKey := false, []byte(nil)
	err := spilled.partials.VisitSorted(func(key, value []byte) error {
		if len(value) == 0 {
			if !bytes.Equal(key, lastDistinctKey) {
				suffix := canon.NewReader(key[len(spilled.mergedKey):])
				spilled.merged[suffix.ReadUvarint()].CountDistinctKey()
				lastDistinctKey = append(lastDistinctKey[:0], key...)
			}
			return nil
		}
		isNew := !hasGroup || !bytes.Equal(key, spilled.mergedKey)
		if isNew && hasGroup {
			if err := finishGroup(); err != nil {
				return err
			}
		}
		if isNew {
			spilled.clearMerged()
		}
		row, err := spilled.mergePartial(value[rowNumberLength:])
		if isNew {
			hasGroup, spilled.mergedKey, spilled.value = true, append(spilled.mergedKey[:0], key...), append(spilled.value[:0], value[:rowNumberLength+len(row)]...)
		}
		return err
	})
	if err != nil || !hasGroup {
		return err
	}
	return finishGroup()
}

func (spilled *spilledGroups) clearMerged() {
	clear(spilled.merged)
	spilled.account.size = 0
}

// mergePartial takes an encoded row and accumulators, adds the latter to merged, and returns the former.
func (spilled *spilledGroups) mergePartial(encoded []byte) (row []byte, _ error) {
	defer spilled.swapExpressionAccount(spilled.swapExpressionAccount(spilled.account))
	reader := canon.NewReader(encoded)
	for range spilled.rows.slots {
		readValue(&reader)
	}
	row = encoded[:reader.Offset()]
	for index, call := range spilled.node.Calls {
		call.MergeEncoded(&spilled.ctx, &spilled.merged[index], &reader)
	}
	return row, cmp.Or(spilled.ctx.Err(), reader.Finish())
}

func (spilled *spilledGroups) emitMerged(row []byte) error {
	reader := canon.NewReader(row)
	spilled.readSlots(spilled.rows.slots, &reader) // mergePartial has checked the encoding.
	spilled.loadResults(spilled.merged)
	return spilled.emitGroup()
}

// dropSpilled is for the end of a run or a cluster.
func (groups *groupTable) dropSpilled() {
	if groups.spilled != nil {
		groups.spilled.partials.Release()
		groups.spilled.sortAccount.release()
		groups.spilled = nil
	}
}
