package reports

import (
	"database/sql"
	"flag"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var (
	rowCount     = flag.Int("rows", 100_000, "number of line items and of invoices")
	runCount     = flag.Int("runs", 3, "runs of each query, of which the fastest counts")
	testedDSN    = flag.String("dsn", "", "DSN of a VinterDB database; the default is a server in this process")
	referenceDSN = flag.String("reference", "", "DSN of a database on a MySQL-compatible server")
)

func readStatements(t *testing.T, path string) []string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.Split(strings.TrimSuffix(string(text), ";\n"), ";\n")
}

// openDatabase loads the data, unless the database has the tables already.
func openDatabase(t *testing.T, dsn string) *sql.DB {
	db, err := sql.Open("mysql", dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	if _, err := db.Exec("SELECT 1 FROM region"); err != nil {
		sqltest.ExecuteAll(t, db, readStatements(t, "testdata/schema.sql")...)
		loadData(t, db, *rowCount)
	}
	return db
}

func timeQuery(t *testing.T, db *sql.DB, text string) (result string, fastest time.Duration) {
	fastest = math.MaxInt64
	for range *runCount {
		start := time.Now()
		result = sqltest.QueryText(t, db, text)
		fastest = min(fastest, time.Since(start))
	}
	return result, fastest
}

func TestReportsMatchReference(t *testing.T) {
	if *referenceDSN == "" {
		t.Skip("-reference is not set")
	}
	dsn := *testedDSN
	if dsn == "" {
		dsn = sqltest.NewNetwork(t, nil).StartNode(1, nil).FormatDSN(sqltest.AdminUser, sqltest.AdminPassword)
	}
	tested, reference := openDatabase(t, dsn), openDatabase(t, *referenceDSN)
	sqltest.ExecuteAll(t, reference, "ANALYZE TABLE region, nation, supplier, customer, part, partsupp, orders, lineitem, parties, invoices, payments")
	for _, setName := range []string{"tpch", "invoices", "operators", "holdout"} {
		t.Run(setName, func(t *testing.T) { compareQueries(t, tested, reference, "testdata/"+setName+".sql") })
	}
}

func compareQueries(t *testing.T, tested, reference *sql.DB, path string) {
	logarithmSum, queryCount := 0.0, 0.0
	for _, statement := range readStatements(t, path) {
		name, text, _ := strings.Cut(strings.TrimPrefix(statement, "-- "), "\n")
		t.Run(name, func(t *testing.T) {
			actual, testedTime := timeQuery(t, tested, text)
			expected, referenceTime := timeQuery(t, reference, text)
			require.Equal(t, expected, actual)
			ratio := testedTime.Seconds() / referenceTime.Seconds()
			logarithmSum, queryCount = logarithmSum+math.Log(ratio), queryCount+1
			fmt.Fprintf(t.Output(), "%s: %.2f ms, reference %.2f ms, ratio %.2f\n", name, 1000*testedTime.Seconds(), 1000*referenceTime.Seconds(), ratio)
		})
	}
	fmt.Fprintf(t.Output(), "geometric mean of the ratios: %.2f\n", math.Exp(logarithmSum/queryCount))
}
