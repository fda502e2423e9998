package state

import (
	"github.com/vinterhall/vinterdb/proof/table"
)

// pendingKeys holds the hashes of the unique keys of the rows that one batch wrote to one table.
type pendingKeys struct {
	// schema is that of all those writes, or nil if there are none. isIncomplete is set if they had several.
	schema       *table.Schema
	isIncomplete bool
	hashes       hashSet
	keyBuffer    []byte
	// unhashedRows wait for a lookup. A bulk write is mostly committed before there is one.
	unhashedRows [][]byte
}

func (pending *pendingKeys) reset() {
	pending.hashes.reset()
	pending.schema, pending.isIncomplete, pending.unhashedRows = nil, false, nil
}

func (pending *pendingKeys) addRow(target *tableStore, schema *table.Schema, write *Write) {
	const maxEagerHashCount = 4096
	pending.isIncomplete = pending.isIncomplete || pending.schema != nil && pending.schema != schema
	pending.schema = schema
	switch {
	case pending.hashes.count >= maxEagerHashCount:
		pending.unhashedRows = append(pending.unhashedRows, write.Data)
	case write.Entries == nil:
		pending.hashRow(target, write.Data)
	default:
		for position := range schema.Indexes {
			if index, entry := &schema.Indexes[position], write.Entries.GetEntry(position); index.Unique {
				pending.hashes.addHash(target.hashUniqueKey(index, entry[:len(entry)-len(write.Key)]))
			}
		}
	}
}

func (pending *pendingKeys) hashRemainingRows(target *tableStore) {
	if pending.unhashedRows == nil || pending.isIncomplete {
		return
	}
	for _, row := range pending.unhashedRows {
		pending.hashRow(target, row)
	}
	pending.unhashedRows = nil
}

func (pending *pendingKeys) hashRow(target *tableStore, row []byte) {
	for position := range pending.schema.Indexes {
		if index := &pending.schema.Indexes[position]; index.Unique {
			pending.hashKey(target, pending.schema, index, row)
		}
	}
}

func (pending *pendingKeys) hashKey(target *tableStore, schema *table.Schema, index *table.Index, row []byte) {
	key, err := schema.AppendIndexEntry(pending.keyBuffer[:0], index, nil, row)
	if err != nil {
		pending.isIncomplete = true // Commit reports the error.
	}
	pending.keyBuffer = key
	pending.hashes.addHash(target.hashUniqueKey(index, key))
}

// coversIndex reports whether the writes were hashed for an index of schema. An index keeps its keys as long as its ID.
func (pending *pendingKeys) coversIndex(schema *table.Schema, id table.IndexID) bool {
	if pending.isIncomplete || pending.schema == nil || pending.schema == schema {
		return !pending.isIncomplete
	}
	index := pending.schema.GetIndex(id)
	return index != nil && index.Unique
}

func (buffers *batchBuffers) mayHaveUniqueKey(target *tableStore, schema *table.Schema, id table.IndexID, hash uint64) bool {
	batch := buffers.tables[target]
	if batch == nil {
		return false
	}
	pending := &batch.uniqueKeys
	pending.hashRemainingRows(target)
	return pending.hashes.hasHash(hash) || !pending.coversIndex(schema, id)
}
