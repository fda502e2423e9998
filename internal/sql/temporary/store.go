// Package temporary keeps the temporary tables of one session in the node's memory. Nothing in it reaches the ledger or a disk.
package temporary

import (
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxTables limits the temporary tables of a session.
const MaxTables = 256

// TableID is the ID in the schema of every temporary table. No shared table can reach it.
const TableID table.ID = 1 << 62

// These estimate the memory besides keys and rows, in bytes.
const tableOverhead, columnOverhead, entryOverhead, undoOverhead = 1024, 256, 72, 56

// Store holds a session's tables, and the undo log of its open transaction. Row writes are transactional; the creation,
// truncation and removal of a table are not. Several goroutines may read it, while none writes.
type Store struct {
	tables  []*Table
	undoLog []undoRecord
	// usedBytes covers the tables and undoLog.
	usedBytes int64
	memory    memorybudget.Reservation
}

// undoRecord restores the row at key, which was absent if row is empty.
type undoRecord struct {
	table    *Table
	key, row string
}

// Savepoint marks a state of the rows within the open transaction. The zero value is its start.
type Savepoint int

// NewStore returns a store whose tables take their memory from pool.
func NewStore(pool *memorybudget.Pool) *Store {
	return &Store{memory: memorybudget.Reservation{Pool: pool}}
}

// HasTables accepts a nil store.
func (store *Store) HasTables() bool { return store != nil && len(store.tables) > 0 }

// FindTable returns nil if no table has the name. It accepts a nil store.
func (store *Store) FindTable(database, name string) *Table {
	if !store.HasTables() {
		return nil
	}
	database, name = table.FoldName(database), table.FoldName(name)
	for _, candidate := range store.tables {
		if candidate.foldedName == name && candidate.foldedDatabase == database {
			return candidate
		}
	}
	return nil
}

// GetTable returns the table that has schema, or nil. It accepts a nil store.
func (store *Store) GetTable(schema *table.Schema) *Table {
	if store == nil || schema.ID != TableID {
		return nil
	}
	return store.tables[slices.IndexFunc(store.tables, func(candidate *Table) bool { return candidate.Schema == schema })]
}

// CreateTable adds an empty table, whose name must be free.
func (store *Store) CreateTable(schema *table.Schema, nextAutoIncrement uint64) (*Table, error) {
	if len(store.tables) == MaxTables {
		return nil, sqlerror.NewError(sqlerror.CodeTableFull, "A session can have at most %d temporary tables", MaxTables)
	}
	created := newTable(store, schema, nextAutoIncrement)
	size := tableOverhead + columnOverhead*len(schema.Columns) + len(schema.AppendEncoding(nil))
	if err := store.reserveBytes(created, size); err != nil {
		return nil, err
	}
	store.tables = append(store.tables, created)
	created.addBytes(size)
	return created, nil
}

// DropTable removes a table. A later rollback ignores its writes.
func (store *Store) DropTable(dropped *Table) {
	store.tables = slices.DeleteFunc(store.tables, func(candidate *Table) bool { return candidate == dropped })
	dropped.addBytes(-int(dropped.usedBytes))
	dropped.indexes = nil
	store.memory.ShrinkTo(store.usedBytes)
}

// Close releases the memory of all tables. It accepts a nil store.
func (store *Store) Close() {
	if store != nil {
		store.memory.Release()
	}
}

// reserveBytes prepares the growth of a table by size bytes.
func (store *Store) reserveBytes(grown *Table, size int) error {
	if store.memory.GrowTo(store.usedBytes + int64(size)) {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTableFull, "The temporary table '%s' is full: this session's have %d bytes, and those of all sessions share %d bytes with user variables",
		grown.Schema.Name, store.usedBytes, store.memory.Pool.Limit)
}

// Savepoint returns the current state of the rows. It accepts a nil store.
func (store *Store) Savepoint() Savepoint {
	if store == nil {
		return 0
	}
	return Savepoint(len(store.undoLog))
}

// RollbackTo undoes the writes after savepoint. It accepts a nil store.
func (store *Store) RollbackTo(savepoint Savepoint) {
	if store.Savepoint() <= savepoint {
		return
	}
	for _, record := range slices.Backward(store.undoLog[savepoint:]) {
		if record.table.indexes != nil {
			record.table.storeRow(strings.Clone(record.key), record.row) // The key shares its allocation with the undone row.
		}
	}
	store.truncateLog(savepoint)
}

// Commit makes all writes permanent. It accepts a nil store.
func (store *Store) Commit() {
	if store.Savepoint() > 0 {
		store.truncateLog(0)
	}
}

func (store *Store) truncateLog(savepoint Savepoint) {
	for _, record := range store.undoLog[savepoint:] {
		store.usedBytes -= int64(undoOverhead + len(record.key) + len(record.row))
	}
	clear(store.undoLog[savepoint:])
	if store.undoLog = store.undoLog[:savepoint]; len(store.undoLog) <= cap(store.undoLog)/4 {
		store.undoLog = append([]undoRecord(nil), store.undoLog...)
	}
	store.memory.ShrinkTo(store.usedBytes)
}
