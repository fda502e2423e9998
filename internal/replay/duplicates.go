package replay

import (
	"bytes"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// stagedUniqueKeys maps a secondary unique key to the primary key of the last staged row that had it. It is nil
// until a transaction's first Merge or Replace.
type stagedUniqueKeys map[uniqueKey][]byte

type uniqueKey struct {
	index *table.Index
	value string
}

func (executor *executor) indexUniqueKeys(change *rowChange) error {
	if executor.uniqueKeys == nil {
		return nil
	}
	for i := range change.schema.Indexes {
		if index := &change.schema.Indexes[i]; index.Unique {
			value, err := executor.encodePrefix(newFullPrefix(change.schema, index), change.newRow)
			if err != nil {
				return err
			}
			executor.uniqueKeys[uniqueKey{index, string(value)}] = change.key
			executor.meter.used += workPerIndexEntry
		}
	}
	return nil
}

// findDuplicate returns the primary key of the first existing row, staged changes included, that has key or a
// unique key of row. It returns nil if there is none.
func (executor *executor) findDuplicate(schema *table.Schema, key, row []byte) ([]byte, error) {
	if existing, err := executor.getData(schema.ID, key); err != nil || existing != nil {
		return key, err
	}
	for i := range schema.Indexes {
		if index := &schema.Indexes[i]; index.Unique {
			if existingKey, err := executor.findUniqueDuplicate(newFullPrefix(schema, index), row); err != nil || existingKey != nil {
				return existingKey, err
			}
		}
	}
	return nil, nil
}

func (executor *executor) findUniqueDuplicate(prefix indexPrefix, row []byte) (existingKey []byte, _ error) {
	value, err := executor.encodePrefix(prefix, row)
	if err != nil || !isValidKeyLength(value) {
		return nil, err
	}
	if executor.uniqueKeys == nil {
		executor.uniqueKeys = stagedUniqueKeys{}
		for i := range executor.changes.rows {
			if err := executor.indexUniqueKeys(&executor.changes.rows[i]); err != nil {
				return nil, err
			}
		}
	}
	if key := executor.uniqueKeys[uniqueKey{prefix.index, string(value)}]; key != nil {
		if current, err := executor.encodePrefix(prefix, executor.changes.findChange(prefix.schema.ID, key).newRow); err != nil || bytes.Equal(current, value) {
			return key, err
		}
	}
	err = executor.visitPrefixRows(prefix, value, func(committed state.Row) bool {
		if executor.changes.findChange(prefix.schema.ID, committed.Key) == nil {
			existingKey = executor.retained.copyBytes(committed.Key)
		}
		return existingKey == nil
	})
	return existingKey, err
}

// deleteDuplicates stages the deletions of a Replace and returns their number.
func (executor *executor) deleteDuplicates(written *catalog.Table, write *txbody.Write, snapshotHeight proof.Height) (deletedCount uint64, _ error) {
	key, _, err := executor.resolveKey(written.Schema, write)
	for ; err == nil; deletedCount++ {
		deletion := txbody.Write{Kind: txbody.Delete}
		deletion.Key, err = executor.findDuplicate(written.Schema, key, write.Row)
		if err != nil || deletion.Key == nil {
			break
		}
		_, err = executor.stageWrite(written, &deletion, snapshotHeight)
	}
	return deletedCount, err
}
