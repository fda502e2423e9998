// Package introspect implements the tables of information_schema, and SHOW as queries on them.
package introspect

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Database is the name of the database that FindTable serves.
const Database = "information_schema"

// Session is what scalar.Statement.Session provides to the tables.
type Session interface {
	User() *account.Account
	// ReadCatalog returns the snapshot whose objects the statement lists, and records the read.
	ReadCatalog() (*state.Snapshot, error)
	// GetShownTemporaryTable returns the temporary table that a SHOW statement describes, or nil.
	GetShownTemporaryTable() *table.Schema
	// Transaction returns the statement's transaction.
	Transaction() *txn.Transaction
	// DescribeView returns the columns of a view.
	DescribeView(database, name string) ([]table.Column, error)
	// FormatView returns the two parts of a view's CREATE VIEW statement.
	FormatView(view *catalog.View) (header, query string, err error)
	// ListLedgerTables returns the tables of the database ledger, or none if there is no ledger.
	ListLedgerTables() []*plan.VirtualTable
	// ListProcesses returns the connections that the user may see.
	ListProcesses() []Process
	// ListVariables maps the names of the system variables to their values.
	ListVariables(isGlobal bool) map[string]string
	// ListStatus maps the names of the status variables to their values.
	ListStatus() map[string]string
}

// Process describes a connection. Statement is empty if it is idle.
type Process struct {
	ID                              uint32
	User, Host, Database, Statement string
	StartTime                       time.Time
}

// record holds values by column name. A table ignores those that it has no column for, and its other columns are NULL.
type record map[string]table.Value

func (base record) with(added record) record {
	merged := maps.Clone(base)
	maps.Copy(merged, added)
	return merged
}

var newText = table.NewString

// newOptionalText returns NULL for empty text.
func newOptionalText(text string) table.Value {
	if text == "" {
		return table.Value{}
	}
	return newText(text)
}

func newNumber[Number int | uint8 | uint16 | uint32 | uint64](number Number) table.Value {
	if uint64(number) > math.MaxInt64 {
		return table.NewInt(math.MaxInt64)
	}
	return table.NewInt(int64(number))
}

func chooseText(condition bool, ifTrue, ifFalse string) table.Value {
	if condition {
		return newText(ifTrue)
	}
	return newText(ifFalse)
}

// nameCollation is that of all text columns. As in MySQL, it yields to the utf8mb4 collations of users' tables.
const nameCollation = table.CollationUTF8MB3GeneralCI

var columnTypes = map[string]table.Type{
	"":       {Kind: table.TypeVarChar, Length: 256, Collation: nameCollation},
	"text":   {Kind: table.TypeText, Length: table.LongBlobLength, Collation: nameCollation},
	"number": {Kind: table.TypeBigInt},
	"time":   {Kind: table.TypeDatetime},
	"json":   {Kind: table.TypeJSON},
}

// definition describes a table. columns lists NAME or NAME:type, with a key of columnTypes. A table without list is empty.
type definition struct {
	columns string
	list    func(*listing)
}

// publicTableNames are the tables that describe the catalog or the release, and no session or account.
var publicTableNames = strings.Fields(`SCHEMATA TABLES VIEWS COLUMNS STATISTICS TABLE_CONSTRAINTS CHECK_CONSTRAINTS REFERENTIAL_CONSTRAINTS
	KEY_COLUMN_USAGE CHARACTER_SETS COLLATIONS COLLATION_CHARACTER_SET_APPLICABILITY ENGINES KEYWORDS`)

// tables and publicTables are not modified after initialization.
var tables, publicTables = map[string]*plan.VirtualTable{}, map[string]*plan.VirtualTable{}

func init() {
	for name, defined := range definitions {
		tables[name] = defined.newTable(name)
		if defined.list == nil || slices.Contains(publicTableNames, name) {
			defined.columns = strings.Replace(defined.columns, " PRIVILEGES ", " ", 1)
			publicTables[name] = defined.newTable(name)
		}
	}
}

func (defined definition) newTable(name string) *plan.VirtualTable {
	created := &plan.VirtualTable{Database: Database, Name: name, HasIdentifiers: true}
	for field := range strings.FieldsSeq(defined.columns) {
		columnName, typeName, _ := strings.Cut(field, ":")
		created.Columns = append(created.Columns, table.Column{Name: columnName, Type: columnTypes[typeName], Nullable: true})
	}
	created.Scan = func(ctx *scalar.Context, request plan.VirtualRequest, emit func([]table.Value) error) error {
		scan := listing{session: ctx.Session.(Session), ctx: ctx, columns: created.Columns, request: request, emit: emit}
		if defined.list != nil {
			defined.list(&scan)
		}
		return scan.err
	}
	return created
}

// FindTable returns nil if information_schema has no such table.
func FindTable(name string) *plan.VirtualTable { return tables[strings.ToUpper(name)] }

// FindPublicTable is FindTable without the tables and columns that describe sessions or accounts.
func FindPublicTable(name string) *plan.VirtualTable { return publicTables[strings.ToUpper(name)] }

// listing is one scan of a table.
type listing struct {
	session Session
	ctx     *scalar.Context
	columns []table.Column
	request plan.VirtualRequest
	emit    func([]table.Value) error
	// snapshot is set once databases are listed.
	snapshot *state.Snapshot
	// err is the first error. It ends the scan.
	err error
}

func (scan *listing) add(values record) {
	if scan.err != nil {
		return
	}
	row := make([]table.Value, len(scan.columns))
	for ordinal := range scan.columns {
		name := scan.columns[ordinal].Name
		row[ordinal] = values[name]
		if strings.Contains(name, "CATALOG") {
			row[ordinal] = newText("def")
		}
	}
	scan.err = scan.emit(row)
}

// canMatch is false if the query requires one of the named columns to have another value.
func (scan *listing) canMatch(value string, columnNames ...string) bool {
	for ordinal, required := range scan.request.Equalities {
		if required.Kind() == table.KindString && slices.Contains(columnNames, scan.columns[ordinal].Name) && nameCollation.Compare(required.Text(), value) != 0 {
			return false
		}
	}
	return true
}

// isColumnRead reports whether the result of the query depends on the named column.
func (scan *listing) isColumnRead(name string) bool {
	ordinal := slices.IndexFunc(scan.columns, func(column table.Column) bool { return column.Name == name })
	return ordinal >= 0 && scan.request.IsRead[ordinal]
}
