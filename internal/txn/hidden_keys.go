package txn

import "github.com/vinterhall/vinterdb/proof/table"

// HideReadKeys makes the transaction record its earlier and later reads of a table as one read of all its rows. That can
// add conflicts, but keeps the keys and bounds of those reads out of the ledger.
func (transaction *Transaction) HideReadKeys(schema *table.Schema) error {
	if transaction.IsReadOnly() {
		return nil
	}
	accessed, err := transaction.getTable(schema)
	if err == nil {
		transaction.coalesceReads(accessed)
		accessed.isFullyRead, transaction.statement.isUndoable = true, false
	}
	return err
}
