package txn

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// RenewWriteLimits allows as many further writes as limits allow a new transaction. It serves the dry run of several
// transactions in one, which must not be committed.
func (transaction *Transaction) RenewWriteLimits(limits proof.Limits) {
	limits.MaxTransactionWrites += len(transaction.writes)
	limits.MaxTransactionBytes += transaction.writeBytes
	transaction.options.Limits = &limits
}

// VisitWrittenRows calls visit for each write after savepoint, with its row in the snapshot and after all writes. An absent row is nil.
func (transaction *Transaction) VisitWrittenRows(savepoint Savepoint, visit func(schema *table.Schema, oldRow, newRow []byte) error) error {
	for _, write := range transaction.writes[savepoint.writeCount:] {
		if err := visit(write.table.schema, write.row.base, write.row.getData()); err != nil {
			return err
		}
	}
	return nil
}
