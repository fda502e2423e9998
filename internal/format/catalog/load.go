package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// EncodeRow returns the table's row of Tables.
func (described *Table) EncodeRow() Row {
	return encodeRow(Tables, newNumber(described.Schema.ID), table.NewBytes(described.Schema.AppendEncoding(nil)),
		newNumber(described.SchemaHeight), newNumber(described.Predecessor))
}

// EncodeDeletion returns the deletion of the table's row.
func (described *Table) EncodeDeletion() Row {
	return encodeDeletion(Tables, newNumber(described.Schema.ID))
}

// EncodeRow returns the database's row of Databases.
func (database *Database) EncodeRow() Row {
	return encodeRow(Databases, newFoldedName(database.Name), table.NewString(database.Name), newNumber(database.Owner), newNumber(database.Collation))
}

// EncodeDeletion returns the deletion of the database's row.
func (database *Database) EncodeDeletion() Row {
	return encodeDeletion(Databases, newFoldedName(database.Name))
}

// EncodeRow returns the view's row of Views.
func (view *View) EncodeRow() Row {
	return encodeRow(Views, newFoldedName(view.Database), newFoldedName(view.Name), table.NewString(view.Database), table.NewString(view.Name),
		newNumber(view.Owner), table.NewString(view.Definition), table.NewString(view.SQLMode))
}

// EncodeDeletion returns the deletion of the view's row.
func (view *View) EncodeDeletion() Row {
	return encodeDeletion(Views, newFoldedName(view.Database), newFoldedName(view.Name))
}

// DecodeTable decodes a row of Tables.
func DecodeTable(data []byte) (*Table, error) {
	values, err := decodeRow(Tables, data)
	if err != nil {
		return nil, err
	}
	schema, err := table.DecodeSchema(values[1].Bytes())
	if err != nil {
		return nil, err
	}
	decoded := &Table{Schema: schema, SchemaHeight: proof.Height(values[2].Uint()), Predecessor: table.ID(values[3].Uint())}
	if schema.Policy.HasChecks() {
		decoded.checks = new([policy.CheckKindCount]atomic.Pointer[policy.Check])
	}
	return decoded, nil
}

// EncodeTableKey returns the primary key of a table's row of Tables.
func EncodeTableKey(id table.ID) []byte { return encodeKey(Tables, newNumber(id)) }

// ListSourceTables returns the system tables that a Catalog is derived from.
func ListSourceTables() []table.ID {
	return []table.ID{TablesID, DatabasesID, ViewsID, JobsID, DatabasePoliciesID}
}

// Load builds a catalog. scan must call visit for every existing row of the given table.
func Load(scan func(id table.ID, visit func(key, data []byte) error) error) (*Catalog, error) {
	catalog := NewEmpty()
	catalog.references = nil
	for _, id := range ListSourceTables() {
		if err := scan(id, func(key, data []byte) error { return catalog.applyRow(id, key, data) }); err != nil {
			return nil, fmt.Errorf("load system table %s: %w", systemTables[id].Name, err)
		}
	}
	catalog.indexReferences()
	return catalog, nil
}

// WithRow returns the catalog after one row of a table is written, or deleted if data is nil. For a table
// outside ListSourceTables it returns the receiver.
func (catalog *Catalog) WithRow(id table.ID, key, data []byte) (*Catalog, error) {
	next := *catalog
	switch id {
	case TablesID:
		next.tables, next.tableIDs = maps.Clone(catalog.tables), maps.Clone(catalog.tableIDs)
	case DatabasesID:
		next.databases = maps.Clone(catalog.databases)
	case ViewsID:
		next.views = maps.Clone(catalog.views)
	case DatabasePoliciesID:
		next.databasePolicies = maps.Clone(catalog.databasePolicies)
	case JobsID:
		next.jobs = maps.Clone(catalog.jobs)
	default:
		return catalog, nil
	}
	if err := next.applyRow(id, key, data); err != nil {
		return nil, fmt.Errorf("apply row %x of system table %s: %w", key, systemTables[id].Name, err)
	}
	if next.definitions = nil; id == JobsID && data != nil && len(next.jobs) == len(catalog.jobs) {
		next.definitions = catalog.GetDefinitions()
	}
	return new(next), nil
}

func (catalog *Catalog) applyRow(id table.ID, key, data []byte) error {
	schema := systemTables[id]
	keyValues, _, err := schema.DecodeKey(schema.GetIndex(table.PrimaryIndex), key)
	if err != nil {
		return err
	}
	if len(keyValues) != len(schema.PrimaryKey) {
		return fmt.Errorf("expected %d key values, actual %d", len(schema.PrimaryKey), len(keyValues))
	}
	catalog.removeObject(id, keyValues)
	if data == nil {
		return nil
	}
	// Decoded strings alias the row, which may be part of a large buffer.
	return catalog.addObject(id, bytes.Clone(data))
}

func (catalog *Catalog) removeObject(source table.ID, key []table.Value) {
	switch source {
	case TablesID:
		id := table.ID(key[0].Uint())
		if removed := catalog.tables[id]; removed != nil {
			delete(catalog.tables, id)
			catalog.replaceReferences(removed.Schema, nil)
			// When two tables swap names, the other one may already have taken this one's.
			if name := newObjectName(removed.Schema.Database, removed.Schema.Name); catalog.tableIDs[name] == id {
				delete(catalog.tableIDs, name)
			}
		}
	case DatabasesID:
		delete(catalog.databases, key[0].Text())
	case ViewsID:
		delete(catalog.views, objectName{key[0].Text(), key[1].Text()})
	case DatabasePoliciesID:
		delete(catalog.databasePolicies, key[0].Text())
	case JobsID:
		delete(catalog.jobs, table.ID(key[0].Uint()))
	}
}

func (catalog *Catalog) addObject(source table.ID, data []byte) error {
	if source == TablesID {
		added, err := DecodeTable(data)
		if err != nil {
			return err
		}
		catalog.tables[added.Schema.ID] = added
		catalog.replaceReferences(added.Schema, added.Schema.ForeignKeys)
		catalog.tableIDs[newObjectName(added.Schema.Database, added.Schema.Name)] = added.Schema.ID
		return nil
	}
	values, err := decodeRow(systemTables[source], data)
	if err != nil {
		return err
	}
	switch source {
	case DatabasesID:
		catalog.databases[values[0].Text()] = &Database{
			Name: values[1].Text(), Owner: proof.PartyID(values[2].Uint()), Collation: table.Collation(values[3].Uint()),
		}
	case ViewsID:
		catalog.views[objectName{values[0].Text(), values[1].Text()}] = &View{
			Database: values[2].Text(), Name: values[3].Text(), Owner: proof.PartyID(values[4].Uint()),
			Definition: values[5].Text(), SQLMode: values[6].Text(),
		}
	case DatabasePoliciesID:
		return catalog.addDatabasePolicy(values)
	case JobsID:
		return catalog.addJob(values)
	}
	return nil
}

func (catalog *Catalog) addJob(values rowValues) (err error) {
	job := &Job{
		Table: table.ID(values[0].Uint()), Position: proof.Position(values[2].Uint()), Party: proof.PartyID(values[3].Uint()),
		Cursor: values[4].Bytes(), RowCount: values[5].Uint(), StepTime: proof.Timestamp(values[6].Uint()),
	}
	job.Target, err = table.DecodeSchema(values[1].Bytes())
	if err != nil {
		return err
	}
	current := catalog.tables[job.Table]
	if current == nil {
		return fmt.Errorf("job refers to unknown table ID %d", job.Table)
	}
	if !job.IsRewrite() {
		job.Current = current.Schema
		job.Working, err = BuildWorkingSchema(current.Schema, job.Target)
		if err != nil {
			return err
		}
	}
	catalog.jobs[job.Table] = job
	return nil
}
