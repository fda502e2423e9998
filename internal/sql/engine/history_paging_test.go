package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestHistoryPagesEqualASortAndCostLessThanAScan(t *testing.T) {
	network := sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.SchemaStepRows = 1 })
	db, ledger := openSession(network.StartNode(1, nil), ""), network.Replay
	sqltest.ExecuteAll(t, db, "CREATE TABLE stock (id BIGINT PRIMARY KEY, quantity BIGINT)", "INSERT INTO stock VALUES (1, 0), (2, 0), (3, 0), (4, 0), (5, 0)")
	for update := range int64(1500) {
		schema := ledger.Store.Snapshot().Catalog().FindSchema("trade", "stock")
		// The next updates have later positions than the index, but take effect before it.
		if update%500 == 100 {
			target := schema.Clone()
			target.AddIndex(table.Index{Name: fmt.Sprint("index", update), Columns: []table.ColumnID{2}})
			require.NoError(t, target.Finalize())
			ledger.RequireCommitted(ledger.RunCommands(1, txbody.AlterTable{Schema: target}))
			continue
		}
		ledger.Commit(1, ledger.NewBody(schema, replaytest.NewUpdate(schema, table.NewInt(1+update/300%2), table.NewInt(update))))
	}
	require.Positive(t, queryValue[int](t, db, "SELECT COUNT(*) FROM LEDGER_HISTORY('stock', 1) a JOIN LEDGER_HISTORY('stock', 1) b "+
		"ON a.ledger_operation = 'alter_table' AND a.ledger_height > b.ledger_height AND a.ledger_position < b.ledger_position"))

	random := rand.New(rand.NewPCG(1, 1))
	for _, source := range []string{"LEDGER_HISTORY('stock', 1)", "LEDGER_CHANGES('stock', 50, 1200)"} {
		for _, column := range []string{"ledger_position", "ledger_height"} {
			for _, shape := range []string{"%[1]s < %[2]d ORDER BY %[1]s DESC", "%[1]s > %[2]d ORDER BY %[1]s", "%[1]s BETWEEN %[2]d AND %[2]d + 9 ORDER BY %[1]s"} {
				for _, bound := range []int{0, 100 + random.IntN(12), 450, 600 + random.IntN(12), 5000} {
					formatQuery := func(key string) string {
						return fmt.Sprintf("SELECT %s FROM %s WHERE %s LIMIT 90", column, source, fmt.Sprintf(shape, key, bound))
					}
					require.Equal(t, sqltest.QueryText(t, db, formatQuery("ABS("+column+")")), sqltest.QueryText(t, db, formatQuery(column)), formatQuery(column))
				}
			}
		}
	}
	countAllocations := func(clauses string) float64 {
		return testing.AllocsPerRun(1, func() { queryValue[int](t, db, "SELECT quantity FROM LEDGER_HISTORY('stock', 1) "+clauses+" LIMIT 1") })
	}
	scanCount := countAllocations("ORDER BY quantity DESC")
	for _, clauses := range []string{"WHERE ledger_position < 20", "ORDER BY ledger_position DESC", "WHERE ledger_height > 700 ORDER BY ledger_height"} {
		require.Less(t, countAllocations(clauses), scanCount/10, clauses)
	}
}
