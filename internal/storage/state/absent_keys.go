package state

import (
	"iter"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// AbsentKeys lists keys of one unique secondary index that no row is expected to have. Add consults the LSM before the batch's
// turn, so that its Writer has only the newer writes left to rule out. It is not safe for concurrent use. The zero value needs Reset.
type AbsentKeys struct {
	Schema *table.Schema
	Index  *table.Index

	target *tableStore // nil if the table had no versions.
	keys   []absentKey
}

type absentKey struct {
	key  []byte
	hash uint64
	// height is as the result of Store.FindUniqueKeyAbsence.
	height proof.Height
}

// Reset starts an empty list.
func (list *AbsentKeys) Reset(snapshot *Snapshot, schema *table.Schema, index *table.Index) {
	clear(list.keys)
	*list = AbsentKeys{schema, index, snapshot.getCounts(schema.ID).table, list.keys[:0]}
}

// Add aliases key. It may read the local disk, but not the archive.
func (list *AbsentKeys) Add(key []byte) {
	added := absentKey{key: key}
	if target := list.target; target != nil {
		added.hash = target.hashUniqueKey(list.Index, key)
		if height := target.store.SyncedHeight(); target.store.lsm.SeekPrefixAbsence(newSpace(spaceLive, target.id, list.Index.ID), key, len(list.Index.Columns)) {
			added.height = height
		}
	}
	list.keys = append(list.keys, added)
}

// ListUnconfirmedKeys yields the keys of list that a row may have, with this batch's writes. The loop's body must not write.
func (writer *Writer) ListUnconfirmedKeys(list *AbsentKeys) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		target := writer.findTable(list.Schema.ID)
		if target == nil {
			return
		}
		layers, space := writer.store.layers.Load(), newSpace(spaceLive, target.id, list.Index.ID)
		active, previous := layers.active.getChanges(space).GetHints(), layers.previous.getChanges(space).GetHints()
		pending, isComplete := writer.listPendingKeys(target, list.Schema, list.Index.ID)
		isComplete = isComplete && target == list.target && !active.IsIncomplete() && !previous.IsIncomplete()
		for group := range slices.Chunk(list.keys, cpucache.GroupLength) {
			for index := range group {
				if active.Prefetch(uint32(group[index].hash >> 32)); group[index].height < layers.active.baseHeight {
					previous.Prefetch(uint32(group[index].hash >> 32))
				}
			}
			for _, key := range group {
				isAbsent := isComplete && key.height != 0 && key.height >= layers.previous.baseHeight &&
					!slices.ContainsFunc(pending, func(set *hashSet) bool { return set.hasHash(key.hash) }) &&
					!active.HasKeyHash(key.hash) && (key.height >= layers.active.baseHeight || !previous.HasKeyHash(key.hash))
				if !isAbsent && !yield(key.key) {
					return
				}
			}
		}
	}
}

// listPendingKeys returns the hashes of the uncommitted batches, and whether those cover all their writes to an index.
func (writer *Writer) listPendingKeys(target *tableStore, schema *table.Schema, id table.IndexID) (sets []*hashSet, isComplete bool) {
	for _, buffers := range append(slices.Clip(writer.previous), writer.buffers) {
		if batch := buffers.tables[target]; batch != nil {
			if batch.uniqueKeys.hashRemainingRows(target); !batch.uniqueKeys.coversIndex(schema, id) {
				return nil, false
			}
			sets = append(sets, &batch.uniqueKeys.hashes)
		}
	}
	return sets, true
}
