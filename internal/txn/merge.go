package txn

import (
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Replay may apply a merge or a replacement to other rows than the snapshot predicts. So both need
// Options.IsAutocommit, under which nothing reads the result, and all writes to the table must be of one kind.

// DeferMerge is DeferUpsert for the first row that has the primary key or any unique key of values.
func (transaction *Transaction) DeferMerge(schema *table.Schema, values []table.Value, operation *Operation, parameters []table.Value) (txbody.Effect, error) {
	// Replay checks unique keys after the last write, so a later write must not remove a duplicate of an earlier one.
	if !transaction.options.IsAutocommit || len(transaction.writes) > 0 && hasUniqueIndexOn(schema, operation.assignedColumns) {
		return 0, ErrNotDeferrable
	}
	transaction.isPinned = true
	return transaction.deferRow(txbody.Merge, schema, values, operation, parameters)
}

// DeferReplace deletes the rows that have the primary key or any unique key of values, and inserts values.
func (transaction *Transaction) DeferReplace(schema *table.Schema, values []table.Value) error {
	if !transaction.options.IsAutocommit {
		return ErrNotDeferrable
	}
	transaction.isPinned = true
	_, err := transaction.deferRow(txbody.Replace, schema, values, new(Operation), nil)
	return err
}

// redirectToDuplicate makes write one of the first existing row that has a secondary unique key of proposed, if any.
func (transaction *Transaction) redirectToDuplicate(write *bufferedWrite, proposed []byte) error {
	schema := write.table.schema
	values, _, _ := transaction.getScratchRows(schema)
	if err := schema.DecodeRow(values, proposed); err != nil {
		return err
	}
	for _, index := range schema.ListIndexes()[1:] {
		if !index.Unique || index.HasNull(values) {
			continue
		}
		key := schema.AppendIndexKey(nil, index, values)
		iterator := transaction.openIterator(write.table, schema, index.ID, key, table.AppendPrefixEnd(key), false)
		isFound := iterator.Next()
		iterator.Close()
		if err := iterator.Err(); err != nil {
			return err
		}
		if !isFound {
			continue
		}
		_, row, err := transaction.loadRow(schema, iterator.Key())
		if err == nil {
			write.Key, write.row, write.previous, write.data = row.key, row, row.lastWrite, row.getData()
		}
		return err
	}
	return nil
}
