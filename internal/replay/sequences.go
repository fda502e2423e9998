package replay

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
)

// sequenceCache mirrors the rows of catalog.SequenceGroups that have been read, with the current batch's changes.
type sequenceCache struct {
	groups     map[uint64]*cachedSequenceGroup
	changedIDs []uint64
}

type cachedSequenceGroup struct {
	catalog.SequenceGroup
	isChanged bool
}

func (executor *executor) readSequence(id catalog.SequenceID) (catalog.Sequence, error) {
	groupID, _ := id.Locate()
	group := executor.sequences.groups[groupID]
	if group == nil {
		stored, err := catalog.ReadSequenceGroup(executor.getData, groupID)
		if err != nil {
			return catalog.Sequence{}, err
		}
		group = &cachedSequenceGroup{SequenceGroup: stored}
		executor.sequences.groups[groupID] = group
	}
	return group.ReadSequence(executor.getData, id)
}

// writeSequence requires a readSequence of the same ID before it, and stageSequenceGroups after it.
func (executor *executor) writeSequence(id catalog.SequenceID, sequence catalog.Sequence) error {
	if !executor.rules.GroupsSequences() {
		return executor.stageSystemRow(sequence.EncodeRow(proof.NodeID(id)))
	}
	cache := &executor.sequences
	groupID, index := id.Locate()
	group := cache.groups[groupID]
	if !group.isChanged {
		cache.changedIDs = append(cache.changedIDs, groupID)
	}
	group.SequenceGroup[index], group.isChanged = sequence, true
	return nil
}

func (executor *executor) stageSequenceGroups() error {
	cache := &executor.sequences
	slices.Sort(cache.changedIDs)
	for _, groupID := range cache.changedIDs {
		group := cache.groups[groupID]
		group.isChanged = false
		if err := executor.stageSystemRow(group.EncodeRow(groupID)); err != nil {
			return err
		}
	}
	cache.changedIDs = cache.changedIDs[:0]
	return nil
}
