package ddl

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// RecordReads records what the plan depends on besides the objects in its commands, which txn.Transaction.AddCommand records.
func (plan *Plan) RecordReads(transaction *txn.Transaction) error {
	if slices.ContainsFunc(plan.Notes, func(note *sqlerror.Error) bool { return note.Code == sqlerror.CodeDropUnknownTable }) {
		transaction.ReadCatalog()
	}
	if plan.CopiedSchema != nil {
		return transaction.ReadSchema(plan.CopiedSchema)
	}
	return nil
}
