package txbody

import "github.com/vinterhall/vinterdb/proof/table"

// Command changes the catalog or a counter. Only types of this package implement it, as values.
//
// If a command needs a quorum, the body counts as its party's vote. Its affected-row count is then the
// number of votes still missing, and the commands run only when that is 0.
type Command interface {
	appendEncoding(buffer []byte) []byte
}

// CreateDatabase adds a database that the transaction's party owns. It is unrestricted until SetDatabasePolicy.
type CreateDatabase struct {
	Name      string
	Collation table.Collation
}

// AlterDatabase changes the default collation of a database.
type AlterDatabase CreateDatabase

// DropDatabase removes a database with its tables and views. The party must be allowed to drop each.
type DropDatabase struct{ Name string }

// CreateTable adds a table. Replay assigns ID, Version and Owner. A foreign key refers to the new table
// itself with ParentTable 0. Schema must be finalized.
type CreateTable struct {
	Schema *table.Schema
	// NextAutoIncrement, unless 0, is the table's first AUTO_INCREMENT value. It needs format version 3.
	NextAutoIncrement uint64
}

// AlterTable replaces a schema. Schema is a modified, finalized Clone of the current one, with ID and
// Version unchanged. If existing rows must be indexed, validated or converted, the command starts a
// catalog.Job, and the old schema stays in force until that completes.
type AlterTable struct {
	Schema *table.Schema
	// NextAutoIncrement, unless 0, raises the table's counter when Schema takes effect. It needs format version 3.
	NextAutoIncrement uint64
}

// RenameTable moves a table to another name. It keeps its ID.
type RenameTable struct {
	Table          table.ID
	Database, Name string
}

// TruncateTable replaces a table with an empty one that has a new ID.
type TruncateTable struct{ Table table.ID }

// DropTable removes a table from the catalog. Its versions remain.
type DropTable struct{ Table table.ID }

// CancelJob abandons the running job of a table.
type CancelJob struct{ Table table.ID }

// PutView adds a view, or with AllowsReplace replaces one that the party owns.
type PutView struct {
	Database, Name string
	// Definition and SQLMode are opaque to replay.
	Definition, SQLMode string
	AllowsReplace       bool
}

// DropView removes a view.
type DropView struct{ Database, Name string }

// ReserveAutoIncrement takes Count consecutive values, none below Minimum, from a table's counter. It
// never conflicts. The transaction's affected-row count is the first value. Count 0 only raises the counter.
type ReserveAutoIncrement struct {
	Table          table.ID
	Count, Minimum uint64
}

// FenceIdempotencyKey makes "not committed" final for a key of the transaction's party. Unless the key has
// committed, every later transaction with that key expires if its IdempotencyHeight is below the height of
// the fence. The transaction's affected-row count is the position that committed with the key, or 0.
type FenceIdempotencyKey struct{ Key []byte }

// GetChangedTable returns the existing table whose definition or schema job command changes, if command names one by ID.
func GetChangedTable(command Command) (id table.ID, isFound bool) {
	switch command := command.(type) {
	case AlterTable:
		return command.Schema.ID, true
	case RenameTable:
		return command.Table, true
	case TruncateTable:
		return command.Table, true
	case DropTable:
		return command.Table, true
	case CancelJob:
		return command.Table, true
	}
	return 0, false
}
