package txn

import "github.com/vinterhall/vinterdb/proof/table"

// PeekRow is Get without the record of a read. The result may only select between plans that have the same effect.
func (transaction *Transaction) PeekRow(schema *table.Schema, key []byte) ([]byte, error) {
	if transaction.IsReadOnly() {
		return transaction.Get(schema, key, 0)
	}
	_, row, err := transaction.loadRow(schema, key)
	if err != nil {
		return nil, err
	}
	return row.getData(), nil
}
