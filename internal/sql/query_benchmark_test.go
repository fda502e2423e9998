package sql_test

import (
	"cmp"
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var benchmarkQueries = []struct{ name, text string }{
	{"point", "SELECT UPPER(note) FROM offers WHERE id = 777"},
	{"range_100", "SELECT id, UPPER(note) FROM offers WHERE id BETWEEN 1000 AND 1099"},
	{"range_10000", "SELECT id, price, UPPER(note) FROM offers WHERE id BETWEEN 1000 AND 10999"},
	{"secondary_range_1000", "SELECT MAX(note) FROM offers WHERE ask_id BETWEEN 100 AND 199"},
	{"distinct_sort_100", "SELECT DISTINCT note FROM offers WHERE id BETWEEN 1000 AND 1099 ORDER BY note"},
	{"newest_of_key", "SELECT UPPER(note) FROM offers WHERE supplier = 7 ORDER BY price DESC LIMIT 10"},
	{"maximum", "SELECT MAX(id) FROM offers"},
	{"filter_all", "SELECT COUNT(*) FROM offers WHERE price > 500 AND note <> 'x'"},
	{"sum_all", "SELECT SUM(price * 2), AVG(price) FROM offers"},
	{"group_all", "SELECT supplier, COUNT(*), SUM(price) FROM offers GROUP BY supplier"},
	{"top_all", "SELECT id FROM offers ORDER BY note DESC LIMIT 10"},
	{"join_point", "SELECT COUNT(*) FROM asks a JOIN offers o ON o.ask_id = a.id WHERE a.id = 77"},
	{"join_range", "SELECT SUM(o.price) FROM asks a JOIN offers o ON o.ask_id = a.id WHERE a.id BETWEEN 100 AND 199"},
	{"join_from_child", "SELECT MAX(a.product) FROM asks a JOIN offers o ON o.ask_id = a.id WHERE o.id BETWEEN 100 AND 199"},
	{"join_secondary", "SELECT SUM(o.price) FROM offers o JOIN asks a ON o.ask_id = a.id WHERE a.product = 7"},
	{"join_all", "SELECT a.product, SUM(o.price) FROM asks a JOIN offers o ON o.ask_id = a.id GROUP BY a.product"},
	{"in_subquery", "SELECT SUM(price) FROM offers WHERE ask_id IN (SELECT id FROM asks WHERE product = 7)"},
	{"scalar_subquery", "SELECT note FROM offers WHERE id = (SELECT MAX(id) FROM asks)"},
	{"correlated", "SELECT id, (SELECT MIN(price) FROM offers WHERE ask_id = asks.id) FROM asks WHERE id <= 100"},
	{"not_exists", "SELECT id FROM asks WHERE id <= 100 AND NOT EXISTS (SELECT 1 FROM offers WHERE ask_id = asks.id)"},
}

// BenchmarkQueries times queries on 10,000 asks with 10 offers each.
// With -reference it times that server instead.
func BenchmarkQueries(b *testing.B) {
	dsn := sqltest.NewNetwork(b, nil).StartNode(1, nil).FormatDSN(sqltest.AdminUser, sqltest.AdminPassword)
	db, err := sql.Open("mysql", cmp.Or(*referenceDSN, dsn))
	require.NoError(b, err)
	defer db.Close()
	sqltest.ExecuteAll(b, db, "DROP TABLE IF EXISTS offers, asks",
		"CREATE TABLE asks (id BIGINT PRIMARY KEY, product INT NOT NULL, KEY (product))",
		"CREATE TABLE offers (id BIGINT PRIMARY KEY, ask_id BIGINT NOT NULL, supplier INT NOT NULL, price DECIMAL(12,2), note VARCHAR(40), KEY (ask_id), KEY (supplier, price))",
		`INSERT INTO asks WITH RECURSIVE digits (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM digits WHERE n < 99)
			SELECT 1 + 100 * high.n + low.n, (100 * high.n + low.n) % 1000 FROM digits high, digits low`)
	for round := range 10 {
		sqltest.ExecuteAll(b, db, fmt.Sprintf("INSERT INTO offers SELECT id + %[1]d0000, id, (id + %[1]d) %% 40, id * 7919 %% 100000 / 100, MD5(id + %[1]d0000) FROM asks", round))
	}
	for _, query := range benchmarkQueries {
		b.Run(query.name, func(b *testing.B) {
			for b.Loop() {
				sqltest.ExecuteAll(b, db, query.text)
			}
		})
	}
}

// BenchmarkConfidentialScan sums a column of 400,000 rows, of which the party can read all or, with "few", one in twenty.
func BenchmarkConfidentialScan(b *testing.B) {
	const rowCount, rowsPerStatement = 400_000, 10_000
	network := sqltest.NewNetwork(b, nil)
	writer, reader := network.StartNode(1, nil).OpenDB(""), network.StartNode(2, nil).OpenDB("")
	for name, policy := range map[string]string{"public": "", "confidential": "SELECT (price, note) BY (seller, buyer)"} {
		sqltest.ExecuteAll(b, writer, "CREATE TABLE "+name+" (id BIGINT PRIMARY KEY, seller VARCHAR(64), buyer VARCHAR(64), price DECIMAL(12,2), note VARCHAR(40)) POLICY ("+policy+")")
		for first := 0; first < rowCount; first += rowsPerStatement {
			sqltest.ExecuteAll(b, writer, fmt.Sprintf(`INSERT INTO %s WITH RECURSIVE digits (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM digits WHERE n < 99)
				SELECT %d + 100 * high.n + low.n, 'party1', IF(low.n < 5, 'party2', 'party3'), high.n + low.n / 100, MD5(low.n) FROM digits high, digits low`, name, first))
		}
	}
	for _, scan := range []struct {
		name, text string
		db         *sql.DB
	}{
		{"public", "SELECT SUM(price) FROM public", writer},
		{"all", "SELECT SUM(price) FROM confidential", writer},
		{"all_two_columns", "SELECT SUM(price), MAX(note) FROM confidential", writer},
		{"few", "SELECT SUM(price) FROM confidential WHERE IS_READABLE(price)", reader},
	} {
		b.Run(scan.name, func(b *testing.B) {
			for b.Loop() {
				sqltest.ExecuteAll(b, scan.db, scan.text)
			}
			b.ReportMetric(float64(rowCount*b.N)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
