// Package catalog defines the system tables, and an immutable in-memory view of those that describe
// databases, tables, views and running schema changes. docs/reference/transaction-format.md specifies their rows.
//
// Frozen per format version: a change to an outcome or a hashed byte needs a new rule in proof/format.
package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Database is a namespace of tables and views.
type Database struct {
	Name string
	// Owner is 0 for a database of the genesis file, which only a quorum may alter or drop.
	Owner     proof.PartyID
	Collation table.Collation
}

// Table is an existing table.
type Table struct {
	Schema *table.Schema
	// SchemaHeight is the height of the batch that installed Schema. A transaction with an older snapshot aborts.
	SchemaHeight proof.Height
	// Predecessor, unless 0, is the table that this one replaced by TRUNCATE or a rewriting ALTER. It holds
	// the earlier history of the name.
	Predecessor table.ID

	// checks is nil unless DecodeTable made the table.
	checks *[policy.CheckKindCount]atomic.Pointer[policy.Check]
}

// GetPolicyCheck is policy.DecodeCheck for an origin. It keeps a short check for later calls.
func (described *Table) GetPolicyCheck(kind policy.CheckKind) (*policy.Check, error) {
	const maxKeptBytes = 4 << 10 // A decoded check takes up to a hundred times its encoded size.
	if described.checks == nil || len(kind.GetStored(&described.Schema.Policy).Expression) > maxKeptBytes {
		return policy.DecodeCheck(described.Schema, kind, format.Rules{})
	} else if kept := described.checks[kind].Load(); kept != nil {
		return kept, nil
	}
	check, err := policy.DecodeCheck(described.Schema, kind, format.Rules{})
	described.checks[kind].Store(check)
	return check, err
}

// View is a stored query. It shares a namespace with the tables of its database.
type View struct {
	Database, Name      string
	Owner               proof.PartyID
	Definition, SQLMode string
}

// Reference is a foreign key, seen from its parent table.
type Reference struct {
	Child      *table.Schema
	ForeignKey *table.ForeignKey
}

// objectName is a pair of folded names.
type objectName struct{ database, name string }

func newObjectName(database, name string) objectName {
	return objectName{table.FoldName(database), table.FoldName(name)}
}

// Catalog describes all objects at one height. It and everything that it returns are immutable and safe
// for concurrent use. Names compare under table.FoldName. Lookups return nil for an unknown object.
// The pointer changes only when an object or a job does, so it can key a cache.
type Catalog struct {
	databases  map[string]*Database
	tables     map[table.ID]*Table
	tableIDs   map[objectName]table.ID
	views      map[objectName]*View
	jobs       map[table.ID]*Job
	references map[table.ID][]Reference

	databasePolicies map[string]policy.Database
	// definitions is nil, or an earlier catalog that differs only in the rows of running jobs.
	definitions *Catalog
}

// GetDefinitions identifies everything but the progress of the running jobs, so that what is derived from a catalog survives their steps.
// The result lives as long as the receiver.
func (catalog *Catalog) GetDefinitions() *Catalog { return cmp.Or(catalog.definitions, catalog) }

var partyRecordsTable = &Table{Schema: PartyRecords}

// NewEmpty returns the catalog at height 0.
func NewEmpty() *Catalog {
	return &Catalog{
		databases: map[string]*Database{}, tables: map[table.ID]*Table{}, tableIDs: map[objectName]table.ID{},
		views: map[objectName]*View{}, jobs: map[table.ID]*Job{}, references: map[table.ID][]Reference{},
		databasePolicies: map[string]policy.Database{},
	}
}

// IsReservedDatabase reports whether name belongs to the server, so that no database may have it.
func IsReservedDatabase(name string) bool {
	return slices.Contains([]string{SystemDatabase, "information_schema", "mysql", "performance_schema", "sys"}, table.FoldName(name))
}

// FindDatabase returns the database with the given name.
func (catalog *Catalog) FindDatabase(name string) *Database {
	return catalog.databases[table.FoldName(name)]
}

// ListDatabases returns all databases in order of name.
func (catalog *Catalog) ListDatabases() []*Database {
	return slices.SortedFunc(maps.Values(catalog.databases), func(left, right *Database) int { return cmp.Compare(left.Name, right.Name) })
}

// GetTable returns a table that a transaction may access: a user table or PartyRecords.
func (catalog *Catalog) GetTable(id table.ID) *Table {
	if id == PartyRecordsID {
		return partyRecordsTable
	}
	return catalog.tables[id]
}

// GetSchema returns the schema of a user table or a system table.
func (catalog *Catalog) GetSchema(id table.ID) *table.Schema {
	if id < table.ID(len(systemTables)) {
		return systemTables[id]
	}
	if found := catalog.tables[id]; found != nil {
		return found.Schema
	}
	return nil
}

// FindTable returns the user table with the given name.
func (catalog *Catalog) FindTable(database, name string) *Table {
	return catalog.tables[catalog.tableIDs[newObjectName(database, name)]]
}

// FindSchema returns the schema of the user table with the given name.
func (catalog *Catalog) FindSchema(database, name string) *table.Schema {
	return catalog.GetSchema(catalog.tableIDs[newObjectName(database, name)])
}

// ListTables returns the user tables of a database in order of name.
func (catalog *Catalog) ListTables(database string) (tables []*Table) {
	database = table.FoldName(database)
	for name, id := range catalog.tableIDs {
		if name.database == database {
			tables = append(tables, catalog.tables[id])
		}
	}
	slices.SortFunc(tables, func(left, right *Table) int { return cmp.Compare(left.Schema.Name, right.Schema.Name) })
	return tables
}

// ListReferences returns the foreign keys whose parent is the given table, in order of child table ID.
// The caller must not modify the slice.
func (catalog *Catalog) ListReferences(parent table.ID) []Reference {
	return catalog.references[parent]
}

// FindView returns the view with the given name.
func (catalog *Catalog) FindView(database, name string) *View {
	return catalog.views[newObjectName(database, name)]
}

// ListViews returns the views of a database in order of name.
func (catalog *Catalog) ListViews(database string) (views []*View) {
	database = table.FoldName(database)
	for name, view := range catalog.views {
		if name.database == database {
			views = append(views, view)
		}
	}
	slices.SortFunc(views, func(left, right *View) int { return cmp.Compare(left.Name, right.Name) })
	return views
}

// GetJob returns the running job of a table.
func (catalog *Catalog) GetJob(id table.ID) *Job { return catalog.jobs[id] }

// HasJobs reports whether any job is running.
func (catalog *Catalog) HasJobs() bool { return len(catalog.jobs) > 0 }

// ListJobs returns the running jobs in order of table ID.
func (catalog *Catalog) ListJobs() []*Job {
	return slices.SortedFunc(maps.Values(catalog.jobs), func(left, right *Job) int { return cmp.Compare(left.Table, right.Table) })
}

// GetIndexingSchema returns a schema whose secondary indexes are exactly those that have an entry for the
// live version of key, which is at index: the table's own, and those that a job has already built for that row. It also knows the
// table that a rewrite is filling.
func (catalog *Catalog) GetIndexingSchema(id table.ID, key []byte, index proof.VersionIndex) *table.Schema {
	if job := catalog.jobs[id]; job != nil && !job.IsRewrite() && job.HasProcessed(key, index) {
		return job.Working
	}
	if schema := catalog.GetSchema(id); schema != nil {
		return schema
	}
	for _, job := range catalog.jobs {
		if job.Target.ID == id {
			return job.Target
		}
	}
	return nil
}

// CountObjects returns the number of databases, user tables and views.
func (catalog *Catalog) CountObjects() int {
	return len(catalog.databases) + len(catalog.tables) + len(catalog.views)
}

// CountObjectsByOwner returns the number of databases, user tables and views that each party owns.
func (catalog *Catalog) CountObjectsByOwner() map[proof.PartyID]int {
	counts := map[proof.PartyID]int{}
	for _, database := range catalog.databases {
		counts[database.Owner]++
	}
	for _, owned := range catalog.tables {
		counts[owned.Schema.Owner]++
	}
	for _, view := range catalog.views {
		counts[view.Owner]++
	}
	return counts
}
