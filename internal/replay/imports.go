package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// checkImport aborts unless the table's grant allows an import. It also aborts any second write of an imported key
// in one transaction, which would escape the transaction check.
func (executor *executor) checkImport(schema *table.Schema, key []byte, write *txbody.Write) error {
	grant := &schema.Policy.Import
	if write.IsImport && (grant.Party != executor.party.ID || int64(executor.header.Timestamp) >= grant.EndTime) {
		return newPolicyAbort(schema, key, "import")
	}
	if staged := executor.changes.findChange(schema.ID, key); staged != nil && (write.IsImport || staged.isImport()) {
		return newPolicyAbort(schema, key, "second write of an imported row")
	}
	return nil
}

// isImport reports whether change adds a row under an import grant.
func (change *rowChange) isImport() bool {
	return change.oldRow == nil && table.IsImportedRow(change.newRow)
}

// labelImportedRow returns the row that an import stores.
func (executor *executor) labelImportedRow(row []byte) []byte {
	executor.rowBuffer = append(table.AppendImportLabel(executor.rowBuffer[:0]), row...)
	return executor.retained.copyBytes(executor.rowBuffer)
}
