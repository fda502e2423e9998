package dml

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/temporary"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxCascadeDepth limits chains of referential actions, as in MySQL.
const MaxCascadeDepth = 15

// Writer writes rows, and adds write policies and foreign keys to the checks of
// txn.Transaction. Replay enforces both again. Referential actions exist only
// here: they reach the ledger as ordinary writes.
//
// After an error the caller must roll back to a savepoint from before the call.
type Writer struct {
	Transaction *txn.Transaction
	PartyID     proof.PartyID
	PartyName   string
	// PostponesForeignKeys disables referential actions, and leaves violations of foreign keys to replay, which checks the end of the transaction.
	PostponesForeignKeys bool
	// Imports makes each insert use the table's import grant.
	Imports bool
	// TemporaryTables is nil unless the statement writes those.
	TemporaryTables *temporary.Store

	cascadeDepth int
}

// rowError attaches the values of a failed write to its error, for the message.
type rowError struct {
	cause  error
	values []table.Value
}

func (err rowError) Error() string { return err.cause.Error() }

func (err rowError) Unwrap() error { return err.cause }

// checkPermission checks that the table's policy allows the party a write of kind
// txbody.Insert, txbody.Update or txbody.Delete.
func (writer Writer) checkPermission(schema *table.Schema, kind txbody.WriteKind) error {
	if isTemporary(schema) != (writer.TemporaryTables != nil) {
		return errMixedTargets
	} else if writer.TemporaryTables != nil {
		return nil
	}
	verb, permission := "INSERT", schema.Policy.Insert
	switch kind {
	case txbody.Insert:
		if writer.Imports {
			return writer.checkImportGrant(schema)
		}
	case txbody.Update:
		verb, permission = "UPDATE", schema.Policy.Update
	case txbody.Delete:
		verb, permission = "DELETE", schema.Policy.Delete
	}
	if permission.Allows(writer.PartyID) && (kind == txbody.Insert || !schema.Policy.AppendOnly) {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "%s command denied to party '%s' by the policy of table '%s'", verb, writer.PartyName, schema.Name)
}

// checkImportGrant leaves the grant's end time to replay.
func (writer Writer) checkImportGrant(schema *table.Schema) error {
	if schema.Policy.Import.Party == writer.PartyID {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "INSERT command denied to party '%s': ledger_historical_import is 1, and table '%s' has no GRANT IMPORT to this party",
		writer.PartyName, schema.Name)
}

// checkOwner checks the owner column of a row, if the table's policy has one.
func (writer Writer) checkOwner(schema *table.Schema, values []table.Value) error {
	if schema.Policy.OwnerColumn == 0 {
		return nil
	}
	if ordinal := schema.GetOrdinal(schema.Policy.OwnerColumn); values[ordinal].Text() != writer.PartyName {
		return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "Write denied to party '%s' by the policy of table '%s': the row's column '%s' is %v",
			writer.PartyName, schema.Name, schema.Columns[ordinal].Name, values[ordinal])
	}
	return nil
}

// checkInsertedValues applies the policy's owner column and INSERT CHECK to a new row.
func (writer Writer) checkInsertedValues(schema *table.Schema, values []table.Value) error {
	if writer.Imports {
		return writer.checkCondition(schema, policy.ImportCheck, nil, values, table.AllColumns)
	}
	return cmp.Or(writer.checkOwner(schema, values), writer.checkCondition(schema, policy.InsertCheck, nil, values, table.AllColumns))
}

// insertRow adds a row whose values are valid for their columns.
func (writer Writer) insertRow(schema *table.Schema, values []table.Value) error {
	if err := writer.checkPermission(schema, txbody.Insert); err != nil {
		return err
	} else if stored := writer.TemporaryTables.GetTable(schema); stored != nil {
		return attachValues(stored.Insert(values), values)
	}
	insert := (*txn.Transaction).Insert
	if writer.Imports {
		insert = (*txn.Transaction).Import
	}
	if err := insert(writer.Transaction, schema, values); err != nil {
		return attachValues(err, values)
	}
	// A duplicate key takes precedence, because an upsert or INSERT IGNORE then inserts no row. A denial thus depends on the keys' absence.
	if err := writer.checkInsertedValues(schema, values); err != nil {
		writer.Transaction.ReadInsertedKeys()
		return err
	}
	return writer.checkParents(schema, values, table.AllColumns)
}

// updateRow assigns columns of the row at key. Only those elements of values are used.
func (writer Writer) updateRow(schema *table.Schema, key []byte, values []table.Value, assigned table.ColumnSet) error {
	if err := writer.checkPermission(schema, txbody.Update); err != nil {
		return err
	} else if stored := writer.TemporaryTables.GetTable(schema); stored != nil {
		return attachValues(stored.Update(key, values, assigned), values)
	}
	before, err := writer.readConstrainedColumns(schema, key, assigned)
	if err != nil {
		return err
	}
	if err := writer.checkCondition(schema, policy.UpdateCheck, key, values, assigned); err != nil {
		return err
	}
	if err := writer.Transaction.Update(schema, key, values, assigned); err != nil {
		return attachValues(err, values)
	} else if before == nil {
		return nil
	}
	after := slices.Clone(before)
	for ordinal := range after {
		if assigned.MayContain(schema.Columns[ordinal].ID) {
			after[ordinal] = values[ordinal]
		}
	}
	if err := writer.checkOwner(schema, after); err != nil {
		return err
	}
	if err := writer.applyActions(schema, before, after); err != nil {
		return err
	}
	return writer.checkParents(schema, after, assigned)
}

// deleteRow removes the row at key.
func (writer Writer) deleteRow(schema *table.Schema, key []byte) error {
	if err := writer.checkPermission(schema, txbody.Delete); err != nil {
		return err
	} else if stored := writer.TemporaryTables.GetTable(schema); stored != nil {
		return stored.Delete(key)
	}
	before, err := writer.readConstrainedColumns(schema, key, table.AllColumns)
	if err != nil {
		return err
	}
	if err := writer.checkCondition(schema, policy.DeleteCheck, key, nil, 0); err != nil {
		return err
	}
	if err := writer.Transaction.Delete(schema, key); err != nil || before == nil {
		return err
	}
	return writer.applyActions(schema, before, nil)
}

// readConstrainedColumns reads the columns that the policy and the foreign keys need
// to judge a write of the assigned columns, and checks the row's owner. It returns
// nil if they need none, so that the write stays blind.
func (writer Writer) readConstrainedColumns(schema *table.Schema, key []byte, assigned table.ColumnSet) ([]table.Value, error) {
	var needed table.ColumnSet
	addIfAssigned := func(ids []table.ColumnID) {
		if columns := table.NewColumnSet(ids...); columns.Intersects(assigned) {
			needed |= columns
		}
	}
	for _, foreignKey := range schema.ForeignKeys {
		addIfAssigned(foreignKey.Columns)
	}
	for _, reference := range writer.Transaction.Catalog().ListReferences(schema.ID) {
		addIfAssigned(reference.ForeignKey.ParentColumns)
	}
	if schema.Policy.OwnerColumn != 0 {
		needed = needed.With(schema.Policy.OwnerColumn)
	}
	if needed == 0 {
		return nil, nil
	}
	values, err := writer.readRow(schema, key, needed)
	if err != nil {
		return nil, err
	}
	return values, writer.checkOwner(schema, values)
}

// readRow leaves the values of other columns NULL.
func (writer Writer) readRow(schema *table.Schema, key []byte, columns table.ColumnSet) ([]table.Value, error) {
	data, err := writer.getRow(schema, key, columns)
	if err != nil || data == nil {
		return nil, cmp.Or(err, txn.ErrRowNotFound)
	}
	values := make([]table.Value, len(schema.Columns))
	return values, schema.DecodeColumns(values, data, columns)
}
