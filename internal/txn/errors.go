package txn

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	// ErrReadOnly is returned for a write in a read-only transaction.
	ErrReadOnly = errors.New("the transaction is read-only")
	// ErrRowNotFound is returned by Update and Delete for a key without a row.
	ErrRowNotFound = errors.New("row not found")
	// ErrSchemaChanged is returned for a schema that is not the snapshot's. The statement can be retried.
	ErrSchemaChanged = errors.New("the table definition has changed")
	// ErrExpressionTooLong is returned for an operation that cannot be deferred. An ordinary write can replace it.
	ErrExpressionTooLong = errors.New("deferred expression too long")
	// ErrTransactionTooLarge, ErrRowTooLarge and ErrKeyTooLong are wrapped with the limit that was exceeded.
	ErrTransactionTooLarge = errors.New("transaction too large")
	ErrRowTooLarge         = errors.New("row too large")
	ErrKeyTooLong          = errors.New("key too long")
)

// DuplicateKeyError reports a write that would violate the primary key or a unique index.
type DuplicateKeyError struct {
	Schema *table.Schema
	Index  *table.Index
	// IndexKey is the duplicated key. PrimaryKey identifies the existing row: pass it to Get.
	IndexKey, PrimaryKey []byte
	// ExistingRow is the encoded row that has the key.
	ExistingRow []byte
}

// GetKey returns the duplicated key as the existing row spells it.
func (err *DuplicateKeyError) GetKey() keytext.Key {
	return keytext.Key{Schema: err.Schema, Index: err.Index, Encoded: err.IndexKey}.WithRow(err.ExistingRow)
}

func (err *DuplicateKeyError) Error() string {
	return fmt.Sprintf("duplicate entry %s for key %s.%s", err.GetKey(), err.Schema.Name, err.Index.Name)
}

// CheckError reports a write that would violate a CHECK constraint.
type CheckError struct {
	Schema *table.Schema
	Check  *table.Check
}

func (err *CheckError) Error() string {
	return fmt.Sprintf("check constraint %q of table %s is violated", err.Check.Name, err.Schema.QualifiedName())
}
