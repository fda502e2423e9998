// Package relation presents stored tables to the SQL library's planner, and reads
// them through the session's transaction. It never writes: package dml does.
package relation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Session is what a table needs from the session in a statement's context.
type Session interface {
	// Transaction returns the transaction of the running statement.
	Transaction() *txn.Transaction
	// CheckTablePrivilege returns MySQL's error unless the user has the privileges.
	CheckTablePrivilege(required account.Privileges, database, name string) error
	// TimeZoneOffset is added to a stored TIMESTAMP to get the session's time.
	TimeZoneOffset() time.Duration
	// Cursors returns the open cursors of the running statement.
	Cursors() *Cursors
}

// Cursors tracks what a statement's scans hold, because the library does not close
// its iterators on every path. The zero value is ready to use.
type Cursors struct {
	// OnRow, unless nil, receives the primary key of every current row that is read.
	OnRow func(schema *table.Schema, key []byte) error

	open map[sql.Closer]struct{}
}

// Add registers an iterator, whose Close must be idempotent.
func (cursors *Cursors) Add(iterator sql.Closer) {
	if cursors.open == nil {
		cursors.open = map[sql.Closer]struct{}{}
	}
	cursors.open[iterator] = struct{}{}
}

// Remove unregisters an iterator that was closed.
func (cursors *Cursors) Remove(iterator sql.Closer) { delete(cursors.open, iterator) }

// CloseAll closes the iterators that are still open.
func (cursors *Cursors) CloseAll(ctx *sql.Context) (err error) {
	for iterator := range cursors.open {
		err = cmp.Or(err, iterator.Close(ctx))
	}
	clear(cursors.open)
	return err
}

// Definition is the library's form of one schema. It is immutable.
type Definition struct {
	Schema *table.Schema
	// Columns has one element for each ordinal of Schema, a hidden key included.
	Columns sql.Schema
	// VisibleOrdinals lists the ordinals that SQL sees.
	VisibleOrdinals []int

	indexes []sql.Index
}

// NewDefinition converts schema.
func NewDefinition(schema *table.Schema) (*Definition, error) {
	definition := &Definition{Schema: schema}
	for ordinal, column := range schema.Columns {
		libraryType, err := sqltype.ToLibraryType(&column.Type)
		if err != nil {
			return nil, fmt.Errorf("column %q of table %s: %w", column.Name, schema.QualifiedName(), err)
		}
		converted := &sql.Column{
			Name: column.Name, Source: schema.Name, DatabaseSource: schema.Database, Type: libraryType, Comment: column.Comment,
			Nullable: column.Nullable, AutoIncrement: column.AutoIncrement, PrimaryKey: schema.IsPrimaryKeyColumn(column.ID),
			Default: describeDefault(column.Default), OnUpdate: describeDefault(column.OnUpdate),
		}
		if column.AutoIncrement {
			converted.Extra = "auto_increment"
		}
		if definition.Columns = append(definition.Columns, converted); !column.Hidden {
			definition.VisibleOrdinals = append(definition.VisibleOrdinals, ordinal)
		}
	}
	for _, stored := range schema.ListIndexes() {
		if stored.ID != table.PrimaryIndex || !schema.HasHiddenPrimaryKey() {
			definition.indexes = append(definition.indexes, newIndex(definition, stored))
		}
	}
	return definition, nil
}

// KeyColumnName names the column that Table.WithKeyColumn adds.
const KeyColumnName = "ledger row key"

// keyOrdinal stands for that column in Table.ordinals.
const keyOrdinal = -1

// Table is one use of a table in a statement. Its methods return changed copies.
type Table struct {
	*Definition
	Unpartitioned
	// pastSnapshot is set by AS OF. Past states never change, so reading one records nothing.
	pastSnapshot *state.Snapshot
	// ordinals and columns describe the rows that the table returns.
	ordinals    []int
	columns     sql.Schema
	projections []string
	// unprojectedColumns is what columns was before WithProjections, or nil.
	unprojectedColumns sql.Schema
}

var (
	_ sql.ProjectedTable        = (*Table)(nil)
	_ sql.IndexedTable          = (*Table)(nil)
	_ sql.IndexAddressableTable = (*Table)(nil)
	_ sql.StatisticsTable       = (*Table)(nil)
)

// NewTable returns the table in the statement's transaction, or in pastSnapshot unless that is nil.
func NewTable(definition *Definition, pastSnapshot *state.Snapshot) *Table {
	return (&Table{Definition: definition, pastSnapshot: pastSnapshot}).withOrdinals(definition.VisibleOrdinals)
}

// WithKeyColumn adds a column with each row's encoded primary key, by which UPDATE
// and DELETE identify the rows that a query found.
func (source *Table) WithKeyColumn() *Table {
	return source.withOrdinals(append(slices.Clip(source.ordinals), keyOrdinal))
}

func (source *Table) withOrdinals(ordinals []int) *Table {
	changed := *source
	changed.ordinals, changed.columns = ordinals, make(sql.Schema, len(ordinals))
	for index, ordinal := range ordinals {
		if ordinal == keyOrdinal {
			changed.columns[index] = &sql.Column{Name: KeyColumnName, Source: source.Name(), DatabaseSource: source.Definition.Schema.Database, Type: types.LongBlob}
		} else {
			changed.columns[index] = source.Columns[ordinal]
		}
	}
	return &changed
}

// Name implements sql.Table.
func (source *Table) Name() string { return source.Definition.Schema.Name }

func (source *Table) String() string { return source.Name() }

// Schema implements sql.Table.
func (source *Table) Schema(*sql.Context) sql.Schema { return source.columns }

// PrimaryKeySchema implements sql.PrimaryKeyTable. The planner maps column IDs through
// it, so it ignores the projection.
func (source *Table) PrimaryKeySchema(*sql.Context) sql.PrimaryKeySchema {
	keyed := sql.PrimaryKeySchema{Schema: source.unprojectedColumns}
	if keyed.Schema == nil {
		keyed.Schema = source.columns
	}
	for _, ordinal := range source.Definition.Schema.GetIndex(table.PrimaryIndex).Ordinals() {
		if position := slices.Index(source.VisibleOrdinals, ordinal); position >= 0 {
			keyed.PkOrdinals = append(keyed.PkOrdinals, position)
		}
	}
	return keyed
}

// Collation implements sql.Table.
func (source *Table) Collation() sql.CollationID {
	return sqltype.ToLibraryCollation(source.Definition.Schema.Collation)
}

// Projections implements sql.ProjectedTable.
func (source *Table) Projections() []string { return source.projections }

// WithProjections implements sql.ProjectedTable. The projection is also the set of
// columns that the transaction records as read.
func (source *Table) WithProjections(ctx *sql.Context, names []string) (sql.Table, error) {
	ordinals := make([]int, len(names))
	for index, name := range names {
		position := source.columns.IndexOfColName(name)
		if position < 0 {
			return nil, sql.ErrTableColumnNotFound.New(source.Name(), name)
		}
		ordinals[index] = source.ordinals[position]
	}
	projected := source.withOrdinals(ordinals)
	projected.projections, projected.unprojectedColumns = names, source.PrimaryKeySchema(ctx).Schema
	return projected, nil
}

// GetIndexes implements sql.IndexAddressable.
func (source *Table) GetIndexes(*sql.Context) ([]sql.Index, error) {
	return slices.Clone(source.indexes), nil
}

// IndexedAccess implements sql.IndexAddressable.
func (source *Table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return source }

// PreciseMatch implements sql.IndexAddressable. It keeps the filter above a lookup.
func (source *Table) PreciseMatch() bool { return false }

func (source *Table) getTransaction(ctx *sql.Context) *txn.Transaction {
	if source.pastSnapshot != nil {
		return txn.BeginReadOnly(source.pastSnapshot)
	}
	return ctx.Session.(Session).Transaction()
}

// RowCount implements sql.StatisticsTable. An exact count answers COUNT(*) without
// a scan, so it is claimed only where no read has to be recorded or refused.
func (source *Table) RowCount(ctx *sql.Context) (count uint64, isExact bool, err error) {
	transaction := source.getTransaction(ctx)
	return transaction.Snapshot().RowCount(source.Definition.Schema.ID), transaction.IsReadOnly() && source.checkPrivilege(ctx) == nil, nil
}

// DataLength implements sql.StatisticsTable, with an estimate.
func (source *Table) DataLength(ctx *sql.Context) (uint64, error) {
	const typicalFieldSize = 12
	count, _, err := source.RowCount(ctx)
	return count * typicalFieldSize * uint64(len(source.Columns)), err
}

func (source *Table) checkPrivilege(ctx *sql.Context) error {
	return ctx.Session.(Session).CheckTablePrivilege(account.Select, source.Definition.Schema.Database, source.Name())
}
