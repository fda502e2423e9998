// Package isolation_test measures how one party's heavy jobs delay another party's commits.
package isolation_test

import (
	"database/sql"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/cluster"
	"github.com/vinterhall/vinterdb/internal/cluster/clustertest"
)

type heavyJob struct {
	name string
	// statements run concurrently.
	statements []string
}

// formatRanges formats template with the bounds of count consecutive ranges of 100,000 IDs.
func formatRanges(template string, count int) (statements []string) {
	for index := range count {
		statements = append(statements, fmt.Sprintf(template, index*100_000, (index+1)*100_000))
	}
	return statements
}

var setupStatements = []string{
	"CREATE TABLE digits (n INT PRIMARY KEY)",
	"INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)",
	"CREATE TABLE numbers (n BIGINT PRIMARY KEY, amount BIGINT)",
	"INSERT INTO numbers SELECT a.n * 10000 + b.n * 1000 + c.n * 100 + d.n * 10 + e.n, 0 FROM digits a, digits b, digits c, digits d, digits e",
	"CREATE TABLE indexed (id BIGINT PRIMARY KEY, a INT, b INT, c INT, d INT, e INT, KEY (a), KEY (b), KEY (c), KEY (d), KEY (e))",
	"CREATE TABLE large (id BIGINT PRIMARY KEY, amount INT, KEY (amount))",
	"CREATE TABLE children (id BIGINT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES digits (n) ON DELETE CASCADE)",
	"INSERT INTO children SELECT n, 1 FROM numbers WHERE n < 90000",
	"CREATE TABLE documents (id INT PRIMARY KEY, status INT, content LONGBLOB)",
	"CREATE TABLE probes (id BIGINT PRIMARY KEY, counter BIGINT)",
	"INSERT INTO probes VALUES (1, 0)",
}

var heavyJobs = []heavyJob{
	{"insert-5-indexes", []string{"INSERT INTO indexed SELECT n, n * 7919 % 100003, n * 104729 % 100003, n % 1000, n % 7, -n FROM numbers"}},
	{"update-3-indexes", []string{"UPDATE indexed SET a = a + 1, b = b + 1, c = c + 1 WHERE id < 90000"}},
	{"delete-5-indexes", []string{"DELETE FROM indexed WHERE id >= 0"}},
	{"update-no-index", []string{"UPDATE numbers SET amount = amount + 1"}},
	{"cascade", []string{"DELETE FROM digits WHERE n = 1"}},
	{"10-parallel-inserts", formatRanges("INSERT INTO large SELECT n + %d, (n + %d) * 7919 %% 1000003 FROM numbers", 10)},
	{"6-parallel-updates", formatRanges("UPDATE large SET amount = amount + 1 WHERE id >= %d AND id < %d", 6)},
	{"create-index", []string{"CREATE INDEX by_amount_and_id ON large (amount, id)"}},
	{"rewrite", []string{"ALTER TABLE large MODIFY amount DECIMAL(12,2)"}},
	{"insert-4-MB-rows", formatRanges("INSERT INTO documents VALUES (%d, %d, REPEAT('x', 4000000))", 10)},
	{"update-4-MB-rows", []string{"UPDATE documents SET status = 1"}},
}

// BenchmarkHeavyJobs reports the slowest commit of party 2 during each job of party 1, and fails if one fails.
func BenchmarkHeavyJobs(b *testing.B) {
	for b.Loop() {
		network := clustertest.Start(b, cluster.Options{Topology: clustertest.SmallTopology})
		heavy, light := network.OpenDB("party1-replica1"), network.OpenDB("party2-replica1")
		for _, statement := range setupStatements {
			require.NoError(b, executeWithBackoff(heavy, statement))
		}
		clustertest.WaitUntil(b, func() error { return light.QueryRow("SELECT id FROM probes").Scan(new(int)) })
		for _, job := range heavyJobs {
			startTime := time.Now()
			b.ReportMetric(float64(measureMaxLatency(b, light, heavy, job).Milliseconds()), job.name+"-max-ms")
			b.ReportMetric(time.Since(startTime).Seconds(), job.name+"-job-s")
		}
	}
}

func measureMaxLatency(b *testing.B, light, heavy *sql.DB, job heavyJob) (maxLatency time.Duration) {
	var statements errgroup.Group
	for _, statement := range job.statements {
		statements.Go(func() error { return executeWithBackoff(heavy, statement) })
	}
	jobResult := make(chan error, 1)
	go func() { jobResult <- statements.Wait() }()
	for {
		startTime := time.Now()
		_, err := light.Exec("UPDATE probes SET counter = counter + 1 WHERE id = 1")
		require.NoError(b, err, job.name)
		maxLatency = max(maxLatency, time.Since(startTime))
		select {
		case err := <-jobResult:
			require.NoError(b, err, job.name)
			return maxLatency
		case <-time.After(time.Millisecond):
		}
	}
}

func executeWithBackoff(db *sql.DB, statement string) error {
	const overloadedCode = 1637
	for ; ; time.Sleep(time.Second) {
		_, err := db.Exec(statement)
		if mysqlError, isMySQLError := errors.AsType[*mysql.MySQLError](err); !isMySQLError || mysqlError.Number != overloadedCode {
			return err
		}
	}
}
