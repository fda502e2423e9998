package relation

import (
	"cmp"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The methods in this file serve information_schema and SHOW.
var (
	_ sql.CommentedTable  = (*Table)(nil)
	_ sql.CheckTable      = (*Table)(nil)
	_ sql.ForeignKeyTable = (*Table)(nil)
)

// Comment implements sql.CommentedTable.
func (source *Table) Comment() string { return source.Definition.Schema.Comment }

// GetChecks implements sql.CheckTable.
func (source *Table) GetChecks(*sql.Context) ([]sql.CheckDefinition, error) {
	var checks []sql.CheckDefinition
	for _, check := range source.Definition.Schema.Checks {
		checks = append(checks, sql.CheckDefinition{Name: check.Name, CheckExpression: ddl.FormatExpression(check.SQL), Enforced: !check.NotEnforced})
	}
	return checks, nil
}

// GetDeclaredForeignKeys implements sql.ForeignKeyTable.
func (source *Table) GetDeclaredForeignKeys(ctx *sql.Context) ([]sql.ForeignKeyConstraint, error) {
	child := source.Definition.Schema
	var keys []sql.ForeignKeyConstraint
	for _, key := range child.ForeignKeys {
		keys = append(keys, describeForeignKey(child, &key, source.getTransaction(ctx).Catalog().GetSchema(key.ParentTable)))
	}
	return keys, nil
}

// GetReferencedForeignKeys implements sql.ForeignKeyTable.
func (source *Table) GetReferencedForeignKeys(ctx *sql.Context) ([]sql.ForeignKeyConstraint, error) {
	parent := source.Definition.Schema
	var keys []sql.ForeignKeyConstraint
	for _, reference := range source.getTransaction(ctx).Catalog().ListReferences(parent.ID) {
		keys = append(keys, describeForeignKey(reference.Child, reference.ForeignKey, parent))
	}
	return keys, nil
}

func describeForeignKey(child *table.Schema, key *table.ForeignKey, parent *table.Schema) sql.ForeignKeyConstraint {
	describeAction := func(action table.ReferentialAction) sql.ForeignKeyReferentialAction {
		return cmp.Or(sql.ForeignKeyReferentialAction(ddl.FormatAction(action)), sql.ForeignKeyReferentialAction_DefaultAction)
	}
	return sql.ForeignKeyConstraint{
		Name: key.Name, Database: child.Database, Table: child.Name, Columns: ddl.ListColumnNames(child, key.Columns),
		ParentDatabase: parent.Database, ParentTable: parent.Name, ParentColumns: ddl.ListColumnNames(parent, key.ParentColumns),
		OnDelete: describeAction(key.OnDelete), OnUpdate: describeAction(key.OnUpdate), IsResolved: true,
	}
}

// ErrLibraryWrite is returned by the methods that the library requires for
// reading metadata but calls only in statements that it is never given.
var ErrLibraryWrite = errors.New("the SQL library must not change a table")

// CreateIndexForForeignKey implements sql.ForeignKeyTable.
func (*Table) CreateIndexForForeignKey(*sql.Context, sql.IndexDef) error { return ErrLibraryWrite }

// AddForeignKey implements sql.ForeignKeyTable.
func (*Table) AddForeignKey(*sql.Context, sql.ForeignKeyConstraint) error { return ErrLibraryWrite }

// DropForeignKey implements sql.ForeignKeyTable.
func (*Table) DropForeignKey(*sql.Context, string, string, string) error { return ErrLibraryWrite }

// UpdateForeignKey implements sql.ForeignKeyTable.
func (*Table) UpdateForeignKey(*sql.Context, string, sql.ForeignKeyConstraint) error {
	return ErrLibraryWrite
}

// GetForeignKeyEditor implements sql.ForeignKeyTable.
func (*Table) GetForeignKeyEditor(*sql.Context) sql.ForeignKeyEditor { return nil }
