package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
)

// informationSchema returns a separate table instance for each lookup. The library's planner
// writes to the table that it resolves (AssignCatalog), so sessions must not share one.
type informationSchema struct{ sql.Database }

func (database informationSchema) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	shared, found, err := database.Database.GetTableInsensitive(ctx, name)
	if !found || err != nil {
		return nil, false, err
	}
	if exported, isExported := shared.(*information_schema.InformationSchemaTable); isExported {
		copied := *exported
		return &copied, true, nil
	}
	// Tables such as statistics and routines have unexported types, which cannot be copied.
	return information_schema.NewInformationSchemaDatabase().GetTableInsensitive(ctx, name)
}
