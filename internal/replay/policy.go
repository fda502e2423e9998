package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// checkPolicy aborts unless the table's policy lets the current party make change.
func (executor *executor) checkPolicy(change *rowChange) error {
	policy := &change.schema.Policy
	kind, rule := table.WriteUpdate, "update"
	switch {
	case change.isImport():
		return executor.evaluatePolicyCheck(change)
	case change.oldRow == nil:
		kind, rule = table.WriteInsert, "insert"
	case policy.AppendOnly:
		return newPolicyAbort(change.schema, change.key, "append only")
	case change.newRow == nil:
		kind, rule = table.WriteDelete, "delete"
	}
	if !policy.GetPermission(kind).Allows(executor.party.ID) {
		return newPolicyAbort(change.schema, change.key, rule)
	}
	if policy.UpdateColumns.Restricted {
		if err := executor.checkUpdatedColumns(change); err != nil {
			return err
		}
	}
	if policy.Checks[kind].Expression != "" {
		if err := executor.evaluatePolicyCheck(change); err != nil {
			return err
		}
	}
	switch {
	case change.schema.ID == catalog.PartyRecordsID:
		return checkOwner(change, 0, table.NewUint(uint64(executor.party.ID)))
	case policy.OwnerColumn != 0:
		return checkOwner(change, change.schema.GetOrdinal(policy.OwnerColumn), table.NewString(executor.party.Name))
	}
	return nil
}

// checkOwner compares bytes, whatever the column's collation: two parties' names may differ only in case.
func checkOwner(change *rowChange, ordinal int, expected table.Value) error {
	for _, row := range [...][]byte{change.oldRow, change.newRow} {
		if row == nil {
			continue
		}
		actual, err := change.schema.DecodeValue(row, ordinal)
		if err != nil {
			return err
		}
		if actual != expected {
			return newPolicyAbort(change.schema, change.key, "owner column")
		}
	}
	return nil
}

func newPolicyAbort(schema *table.Schema, key []byte, rule string) error {
	return newAbort(proof.OutcomePermissionDenied, rule).withRow(schema.ID, key)
}
