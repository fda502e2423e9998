package ddl

import (
	"cmp"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Name is the qualified name of a table or view.
type Name struct{ Database, Table string }

func getName(schema *table.Schema) Name { return Name{Database: schema.Database, Table: schema.Name} }

// String returns the name as SQL.
func (name Name) String() string {
	return parse.QuoteIdentifier(name.Database) + "." + parse.QuoteIdentifier(name.Table)
}

// QualifyName completes name with the default database.
func QualifyName(name ast.TableName, defaultDatabase string) (Name, error) {
	qualified := Name{Database: cmp.Or(name.DbQualifier.String(), defaultDatabase), Table: name.Name.String()}
	if qualified.Database == "" {
		return Name{}, sqlerror.NewError(sqlerror.CodeNoDatabaseSelected, "No database selected")
	}
	return qualified, nil
}

// FindSchema returns the schema of a user table, or MySQL's error.
func FindSchema(objects *catalog.Catalog, name Name) (*table.Schema, error) {
	switch schema := objects.FindSchema(name.Database, name.Table); {
	case schema != nil:
		return schema, nil
	case objects.FindView(name.Database, name.Table) != nil:
		return nil, sqlerror.NewError(sqlerror.CodeWrongObjectType, "'%s.%s' is a view, not a base table", name.Database, name.Table)
	case catalog.IsReservedDatabase(name.Database):
		return nil, newReservedDatabaseError(name.Database)
	default:
		return nil, sqlerror.NewError(sqlerror.CodeUnknownTable, "Table '%s.%s' doesn't exist", name.Database, name.Table)
	}
}

func newReservedDatabaseError(name string) error {
	return sqlerror.NewError(sqlerror.CodeDatabaseAccessDenied, "Access denied: the database '%s' belongs to the server and cannot be changed", name)
}
