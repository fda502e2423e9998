// Package importprogress stores how far an import has got, as one encrypted party record per table and import name.
// The record changes in the transaction that inserts the rows, so it is exact after any failure.
package importprogress

import (
	"crypto/sha256"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxValueBytes limits Status.Value. The old and the new record must each fit in an expression.
const MaxValueBytes = 32 << 10

// recordValueOrdinal is that of the value column of catalog.PartyRecords.
const recordValueOrdinal = 2

// Status is the JSON result of IMPORT_PROGRESS and SET_IMPORT_PROGRESS.
type Status struct {
	TableID table.ID `json:"table_id"`
	// ColumnIDs is indexed by name.
	ColumnIDs    map[string]table.ColumnID `json:"column_ids"`
	IsTableEmpty bool                      `json:"table_is_empty"`
	// Value is what the importer stored. Token is its encryption, which differs for each write. Both are empty without a record.
	Value string `json:"value,omitempty"`
	Token []byte `json:"token,omitempty"`
	// Position and Height are those of the transaction that wrote the record, once it has committed.
	Position proof.Position `json:"position,omitempty"`
	Height   proof.Height   `json:"height,omitempty"`
}

// Record accesses the progress of one import in a transaction.
type Record struct {
	Transaction *txn.Transaction
	Party       proof.PartyID
	Cipher      requestrecord.Cipher
	Schema      *table.Schema
	ImportName  string
}

// getName does not depend on the party's secret, so that nodes with different secrets cannot keep two records of one import.
func (record Record) getName() string {
	var encoded []byte
	for _, part := range []string{table.FoldName(record.Schema.Database), table.FoldName(record.Schema.Name), record.ImportName} {
		encoded = canon.AppendString(encoded, part)
	}
	return fmt.Sprintf("import/%.16x", sha256.Sum256(encoded))
}

func (record Record) newRow(token []byte) []table.Value {
	return []table.Value{table.NewUint(uint64(record.Party)), table.NewString(record.getName()), table.NewBytes(token)}
}

// describeTable records a read of the table's definition, so a transaction that commits has run on the table that it was told about.
func (record Record) describeTable() (Status, error) {
	schema := record.Schema
	status := Status{TableID: schema.ID, ColumnIDs: map[string]table.ColumnID{}, IsTableEmpty: record.Transaction.Snapshot().RowCount(schema.ID) == 0}
	for _, column := range schema.Columns {
		status.ColumnIDs[column.Name] = column.ID
	}
	return status, record.Transaction.ReadSchema(schema)
}

// ReadStatus returns the record in the transaction's snapshot. It records no read of it, because Replace checks the token.
func (record Record) ReadStatus() (Status, error) {
	status, err := record.describeTable()
	if err != nil {
		return status, err
	}
	snapshot := record.Transaction.Snapshot()
	row, isFound, err := snapshot.Get(catalog.PartyRecordsID, catalog.PartyRecords.AppendPrimaryKey(nil, record.newRow(nil)))
	if !isFound || err != nil {
		return status, err
	}
	token, err := catalog.PartyRecords.DecodeValue(row.Data, recordValueOrdinal)
	if err != nil {
		return status, err
	}
	value, err := record.Cipher.DecryptValue(snapshot.GetData, record.getName(), token.Bytes())
	if err != nil {
		return status, fmt.Errorf("read the progress of import %.200q: %w", record.ImportName, err)
	}
	status.Value, status.Token, status.Position, status.Height = string(value), token.Bytes(), row.Position, row.Height
	return status, nil
}

// Replace stores value. The transaction commits only if the record has expectedToken at its ledger position, or is absent for an empty one.
func (record Record) Replace(expectedToken []byte, value string) (Status, error) {
	if len(value) > MaxValueBytes {
		return Status{}, sqlerror.NewError(sqlerror.CodeWrongArguments, "An import's progress has %d bytes, expected at most %d", len(value), MaxValueBytes)
	}
	status, err := record.describeTable()
	if err != nil {
		return status, err
	}
	var expected table.Value
	if len(expectedToken) > 0 {
		expected = table.NewBytes(expectedToken)
	}
	status.Value, status.Token = value, record.Cipher.EncryptValue(record.getName(), []byte(value))
	return status, record.Transaction.SwapValue(catalog.PartyRecords, record.newRow(status.Token), recordValueOrdinal, expected)
}
