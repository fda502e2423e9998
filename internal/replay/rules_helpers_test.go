package replay_test

import (
	"testing"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/policycheck"
	"github.com/vinterhall/vinterdb/proof/table"
)

// setRule compiles condition into schema. Unlike an origin, it checks neither indexes nor permissions.
func setRule(t testing.TB, ledger *replaytest.Ledger, schema *table.Schema, kind policy.CheckKind, condition string) *table.Schema {
	require.NoError(t, schema.Finalize())
	tree, err := parse.ParseExpression(condition)
	require.NoError(t, err)
	findSource := func(name ast.TableName) (table.PolicySource, *table.Schema, error) {
		if name.Name.String() == schema.Name {
			return table.PolicySource{}, schema, nil
		}
		return table.PolicySource{Database: "trade", Table: name.Name.String()}, findSchema(ledger, name.Name.String()), nil
	}
	encoded, err := policycheck.Compile(policycheck.Environment{Cancel: t.Context(), Schema: schema, TimeZone: time.UTC, FindSource: findSource}, kind, tree)
	require.NoError(t, err)
	switch kind {
	case policy.TransactionCheck:
		schema.Policy.Transaction.Expression = encoded
	case policy.ImportCheck:
		schema.Policy.Import.Expression = encoded
	default:
		schema.Policy.Checks[kind] = table.PolicyCheck{Expression: encoded, IsPrinted: true}
	}
	require.NoError(t, schema.Finalize())
	return schema
}

// newBookingSchema returns a table with the columns id, contract and quantity, and an index on contract.
func newBookingSchema(name string) *table.Schema {
	schema := newSchema(name, table.Column{Name: "contract", Type: bigIntType}, table.Column{Name: "quantity", Type: bigIntType})
	schema.AddIndex(table.Index{Name: "by_contract", Columns: []table.ColumnID{2}})
	return schema
}

const capacityRule = "(SELECT SUM(quantity) FROM bookings WHERE contract = NEW.contract) <= (SELECT quantity FROM items WHERE id = NEW.contract)"

// createBookings creates "items" with the row (1, capacity), and "bookings" under capacityRule. Party 1 owns both.
func createBookings(t testing.TB, ledger *replaytest.Ledger, capacity int64) (items, bookings *table.Schema) {
	items = ledger.CreateTable(1, newItemSchema("items"))
	ledger.CommitWrites(1, items, insertItem(items, 1, capacity, ""))
	return items, ledger.CreateTable(1, setRule(t, ledger, newBookingSchema("bookings"), policy.InsertCheck, capacityRule))
}

func newIntegers(numbers ...int64) (values []table.Value) {
	for _, number := range numbers {
		values = append(values, table.NewInt(number))
	}
	return values
}
