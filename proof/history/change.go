package history

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Operation is the kind of a Change.
type Operation string

// The operations on one row.
const (
	OperationInsert Operation = "insert"
	OperationUpdate Operation = "update"
	OperationDelete Operation = "delete"
	// OperationCopy is a row that a table already had when it replaced another one. Nobody wrote the row at
	// that moment, so a copy has no author.
	OperationCopy Operation = "copy"
)

// The operations on a table.
const (
	// OperationCreateTable reuses the name of an earlier table. The first table of a name starts the list
	// and is no change.
	OperationCreateTable Operation = "create_table"
	// OperationAlterTable changes the schema or policy. Existing rows get the fill value of each added column.
	OperationAlterTable Operation = "alter_table"
	// OperationRenameTable is OperationAlterTable with a new name.
	OperationRenameTable Operation = "rename_table"
	// OperationReplaceTable is a TRUNCATE, or the end of an ALTER TABLE that rewrites the rows.
	OperationReplaceTable Operation = "replace_table"
	OperationDropTable    Operation = "drop_table"
)

// Change is one entry of a change list.
type Change struct {
	Moment
	Operation Operation
	// Table is the listed name, as declared. For the earlier history of a renamed table, it is the name of that time.
	Table string
	// Schema decodes Row and OldRow. After an operation on a table it is the new schema, or nil if there is none.
	Schema *table.Schema

	// Key is nil for an operation on a table. Row is nil after a deletion, and OldRow before an insertion or copy.
	Key, Row, OldRow []byte
	// PrecedesInsert marks the deletion of a key's old spelling. It shares its row version with the insertion of the new one.
	PrecedesInsert bool
	// HasEarlierVersion says that the table had a version of Key before, which for an insertion is a deleted row.
	HasEarlierVersion bool

	// OldSchema is the schema before an operation on a table, if the list includes it.
	OldSchema *table.Schema
	// DiscardsRows says that no row of the preceding changes remains, and HasCopies that the rows of the new
	// table follow as OperationCopy.
	DiscardsRows, HasCopies bool
	// IsRewrite tells a rewriting ALTER TABLE from a TRUNCATE.
	IsRewrite bool
	// LeavesList says that the table's rows continue under another name, which the list does not follow.
	LeavesList bool
}

// Origin says when a change took effect and, if it has an author, which transaction made it. Party's node
// signed that transaction; User is the party's own claim.
type Origin struct {
	Timestamp         proof.Timestamp
	TransactionHash   proof.Hash
	Party, Node, User string
	// HasImposedKey is set by a proof in which Node's key may stem from a proof.ImposedKey of Party.
	HasImposedKey bool
}

// IsRowChange reports whether the change concerns one row, and not the table.
func (change *Change) IsRowChange() bool { return change.Key != nil }

// IsImported reports whether the row, as the change leaves or deletes it, stems from an import that the policy's checks did not apply to.
func (change *Change) IsImported() bool {
	return table.IsImportedRow(change.Row) || change.Row == nil && table.IsImportedRow(change.OldRow)
}

// HasAuthor reports whether the transaction at Position made the change.
func (change *Change) HasAuthor() bool { return change.Operation != OperationCopy }

// ClassifyWrite returns the operation that turned oldRow into row. Either is nil for an absent row.
func ClassifyWrite(oldRow, row []byte) Operation {
	switch {
	case row == nil:
		return OperationDelete
	case oldRow == nil:
		return OperationInsert
	}
	return OperationUpdate
}
