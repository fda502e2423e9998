package tradeledger

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The IDs that the tables of the database "trade" get in a generated ledger.
const (
	Accounts = catalog.FirstUserTableID + iota
	Prices
	Asks
	Offers
	Contracts
	Shipments
	ShipmentEvents

	tableCount = iota
)

func newText(length uint32) table.Type {
	return table.Type{Kind: table.TypeVarChar, Length: length, Collation: table.Collation0900AICI}
}

func getColumnType(tableName, columnName string) table.Type {
	switch columnName {
	case "party", "name", "product", "status", "kind":
		return newText(100)
	case "details":
		return newText(2048)
	case "balance", "unit_price", "price_limit", "amount":
		return table.Type{Kind: table.TypeDecimal, Precision: 18, Scale: 2}
	case "created_at":
		return table.Type{Kind: table.TypeDatetime}
	}
	if tableName == "shipment_events" && columnName == "id" {
		return table.Type{Kind: table.TypeBinary, Length: 16}
	}
	return table.Type{Kind: table.TypeBigInt}
}

// buildSchemas returns tables with the indexes of internal/dev/bench/trade_schema.sql, and the columns that the benchmark writes.
func buildSchemas(hasConstraints bool) (schemas [tableCount]*table.Schema, err error) {
	for number, definition := range [tableCount]struct {
		name    string
		columns []string
		indexes [][]table.ColumnID
	}{
		{"accounts", []string{"id", "party", "name", "balance"}, nil},
		{"prices", []string{"id", "product", "unit_price", "quantity"}, nil},
		{"asks", []string{"id", "party", "buyer_id", "product_id", "quantity", "price_limit", "status", "created_at", "details"}, [][]table.ColumnID{{4}}},
		{"offers", []string{"id", "party", "ask_id", "seller_id", "unit_price", "created_at", "details"}, [][]table.ColumnID{{3, 5}}},
		{"contracts", []string{"id", "ask_id", "offer_id", "buyer_id", "seller_id", "quantity", "amount", "status", "payment_id", "created_at", "details"},
			[][]table.ColumnID{{2}, {4}}},
		{"shipments", []string{"id", "contract_id", "quantity", "created_at", "details"}, [][]table.ColumnID{{2}}},
		{"shipment_events", []string{"id", "shipment_id", "kind", "created_at", "details"}, [][]table.ColumnID{{2, 4}}},
	} {
		schema := &table.Schema{ID: Accounts + table.ID(number), Version: 1, Database: "trade", Name: definition.name, PrimaryKey: []table.ColumnID{1}}
		for _, name := range definition.columns {
			schema.AddColumn(table.Column{Name: name, Type: getColumnType(definition.name, name), Nullable: name == "payment_id"})
		}
		for _, columns := range definition.indexes {
			schema.AddIndex(table.Index{Name: "by_" + definition.columns[columns[0]-1], Columns: columns})
		}
		err := schema.Finalize()
		if err == nil && hasConstraints {
			schema, err = addConstraints(schema)
		}
		if err != nil {
			return schemas, err
		}
		schemas[number] = schema
	}
	return schemas, nil
}
