package state

import (
	"github.com/vinterhall/vinterdb/proof/table"
)

// pendingKeys holds the hashes of the unique keys of the rows that one batch wrote to one table.
type pendingKeys struct {
	// schema is that of all those writes, or nil if there are none. isIncomplete is set if they had several.
	schema       *table.Schema
	isIncomplete bool
	hashes       map[uint64]struct{}
	keyBuffer    []byte
	// unhashedRows wait for a lookup. A bulk write is mostly committed before there is one.
	unhashedRows [][]byte
}

func (pending *pendingKeys) reset() {
	const maxRetainedCount = 1024
	if len(pending.hashes) > maxRetainedCount {
		pending.hashes = nil
	}
	clear(pending.hashes)
	pending.schema, pending.isIncomplete, pending.unhashedRows = nil, false, nil
}

func (pending *pendingKeys) addRow(target *tableStore, schema *table.Schema, row []byte) {
	const maxEagerHashCount = 4096
	pending.isIncomplete = pending.isIncomplete || pending.schema != nil && pending.schema != schema
	pending.schema = schema
	if len(pending.hashes) < maxEagerHashCount {
		pending.hashRow(target, row)
	} else {
		pending.unhashedRows = append(pending.unhashedRows, row)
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
	schema := pending.schema
	for position := range schema.Indexes {
		index := &schema.Indexes[position]
		if !index.Unique {
			continue
		}
		key, err := schema.AppendIndexEntry(pending.keyBuffer[:0], index, nil, row)
		if err != nil {
			pending.isIncomplete = true // Commit reports the error.
		}
		if pending.hashes == nil {
			pending.hashes = map[uint64]struct{}{}
		}
		pending.keyBuffer, pending.hashes[target.hashUniqueKey(index, key)] = key, struct{}{}
	}
}

func (buffers *batchBuffers) mayHaveUniqueKey(target *tableStore, schema *table.Schema, hash uint64) bool {
	batch := buffers.tables[target]
	if batch == nil {
		return false
	}
	pending := &batch.uniqueKeys
	pending.hashRemainingRows(target)
	_, found := pending.hashes[hash]
	return found || pending.isIncomplete || pending.schema != nil && pending.schema != schema
}
