package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
)

// informationSchema returns a separate table instance for each lookup. The library's planner
// writes to the table that it resolves (AssignCatalog), so sessions must not share one.
type informationSchema struct{ sql.Database }

func (database informationSchema) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	shared, found, err := database.Database.GetTableInsensitive(ctx, name)
	if !found || err != nil {
		return nil, false, err
	}
	getSession(ctx).transaction.ReadCatalog()
	if exported, isExported := shared.(*information_schema.InformationSchemaTable); isExported {
		copied := *exported
		return &copied, true, nil
	}
	// Tables such as statistics and routines have unexported types, which cannot be copied.
	created, found, err := information_schema.NewInformationSchemaDatabase().GetTableInsensitive(ctx, name)
	if columns, isColumnsTable := created.(*information_schema.ColumnsTable); isColumnsTable {
		addTimePrecision(columns)
	}
	return created, found, err
}

// addTimePrecision fills DATETIME_PRECISION for sqltype.TimeType, which the library does not recognize.
func addTimePrecision(columns *information_schema.ColumnsTable) {
	openRows := columns.RowIter
	typeIndex, precisionIndex := columns.TableSchema.IndexOfColName("COLUMN_TYPE"), columns.TableSchema.IndexOfColName("DATETIME_PRECISION")
	scalesByType := map[any]uint32{}
	for scale := range uint8(sqltype.MaxFractionDigits + 1) {
		scalesByType[sqltype.TimeType{Scale: scale}.String()] = uint32(scale)
	}
	columns.RowIter = func(ctx *sql.Context, catalog sql.Catalog, schema sql.Schema) (sql.RowIter, error) {
		iterator, err := openRows(ctx, catalog, schema)
		if err != nil {
			return nil, err
		}
		rows, err := sql.RowIterToRows(ctx, iterator)
		for _, row := range rows {
			if scale, isTime := scalesByType[row[typeIndex]]; isTime {
				row[precisionIndex] = scale
			}
		}
		return sql.RowsToRowIter(rows...), err
	}
}
