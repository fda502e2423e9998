package isolation_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
)

const largeRowCount = 1_000_000

type heavyJob struct {
	name string
	run  func(*sql.DB) error
}

func executeWithBackoff(db *sql.DB, statement string) error {
	const overloadedCode = 1637
	for ; ; time.Sleep(250 * time.Millisecond) {
		_, err := db.Exec(statement)
		if mysqlError, isMySQLError := errors.AsType[*mysql.MySQLError](err); !isMySQLError || mysqlError.Number != overloadedCode {
			return err
		}
	}
}

func newSQLJob(name string, connectionCount int, statements ...string) heavyJob {
	return heavyJob{name, func(db *sql.DB) error {
		var connections errgroup.Group
		connections.SetLimit(connectionCount)
		for _, statement := range statements {
			connections.Go(func() error { return executeWithBackoff(db, statement) })
		}
		return connections.Wait()
	}}
}

func newIdleJob(duration time.Duration) heavyJob {
	return heavyJob{"idle", func(*sql.DB) error {
		time.Sleep(duration)
		return nil
	}}
}

// newTransactionJob runs statements in one transaction, and beforeCommit on other connections while that is open.
func newTransactionJob(name string, beforeCommit heavyJob, statements ...string) heavyJob {
	return heavyJob{name, func(db *sql.DB) error {
		transaction, err := db.Begin()
		for index := 0; index < len(statements) && err == nil; index++ {
			_, err = transaction.Exec(statements[index])
		}
		if err == nil {
			err = beforeCommit.run(db)
		}
		if err != nil {
			return err
		}
		return transaction.Commit()
	}}
}

func newCommandJob(b *testing.B, name, binaryName string, arguments ...string) heavyJob {
	clustertest.BuildBinary(b, "cmd/"+binaryName)
	return heavyJob{name, func(*sql.DB) error {
		clustertest.RunSuccessfully(b, binaryName, arguments...)
		return nil
	}}
}

// formatRanges replaces {first} and {end} in template with the bounds of count consecutive ranges.
func formatRanges(template string, count, length int) (texts []string) {
	for index := range count {
		texts = append(texts, strings.NewReplacer("{first}", fmt.Sprint(index*length), "{end}", fmt.Sprint((index+1)*length)).Replace(template))
	}
	return texts
}

func formatList(template string, count int) string {
	return strings.Join(formatRanges(template, count, 1), ", ")
}

// createTables fills the table numbers with max_transaction_writes rows.
func createTables(b *testing.B, network *clustertest.Cluster) {
	maxWrites := network.Genesis.Limits.MaxTransactionWrites
	require.NoError(b, newSQLJob("setup", 1,
		"CREATE TABLE numbers (n BIGINT PRIMARY KEY, amount BIGINT)",
		"INSERT INTO numbers VALUES "+formatList("({first}, 0)", maxWrites),
		"CREATE TABLE wide (id BIGINT PRIMARY KEY, "+formatList("c{first} INT", 499)+")",
		"CREATE TABLE large (id BIGINT PRIMARY KEY, amount INT, KEY (amount))",
		"CREATE TABLE imported (id INT PRIMARY KEY, account INT, amount DECIMAL(12,2), note VARCHAR(100))",
		"CREATE TABLE parents (id INT PRIMARY KEY)",
		"INSERT INTO parents VALUES (1)",
		"CREATE TABLE children (id BIGINT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES parents (id) ON DELETE CASCADE)",
		"INSERT INTO children SELECT n, 1 FROM numbers WHERE n > 0",
		"CREATE TABLE documents (id INT PRIMARY KEY, status INT, content LONGBLOB)",
		"CREATE TABLE probes (id BIGINT PRIMARY KEY, counter BIGINT)",
		"INSERT INTO probes VALUES (1, 0)",
	).run(network.OpenDB("party1-replica1")))
}

func newLoadJob(maxWrites int) heavyJob {
	const insert = "INSERT INTO large SELECT n + {first}, (n + {first}) * 7919 % 1000003 FROM numbers"
	return newSQLJob("parallel-inserts", 10, formatRanges(insert, largeRowCount/maxWrites, maxWrites)...)
}

// newIndexedJob inserts, updates and deletes all rows of a new table, which moves every index entry each time.
func newIndexedJob(name, indexKind string, indexCount, rowCount int) heavyJob {
	tableName := "`" + name + "`"
	return newSQLJob(name, 1,
		"CREATE TABLE "+tableName+" (id BIGINT PRIMARY KEY, "+formatList("c{first} INT, "+indexKind+" (c{first})", indexCount)+")",
		fmt.Sprintf("INSERT INTO %s SELECT n, %s FROM numbers WHERE n < %d", tableName, formatList("2 * ((n * 7919 * {end}) % 100003)", indexCount), rowCount),
		"UPDATE "+tableName+" SET "+formatList("c{first} = c{first} + 1", indexCount),
		"DELETE FROM "+tableName+" WHERE id >= 0")
}

func newImportJob(b *testing.B, network *clustertest.Cluster) heavyJob {
	path := filepath.Join(b.TempDir(), "rows.csv")
	lines := formatRanges("{end},{first},{first}.50,a note about row {end}\n", largeRowCount, 1)
	require.NoError(b, os.WriteFile(path, []byte("id,account,amount,note\n"+strings.Join(lines, "")), 0o600))
	return newCommandJob(b, "import", "vinterdb", "import", path, "--table=imported", "--dsn="+network.GetNode("party1-replica1").DSN)
}

// newStalledFeedJob opens as many feeds of the table large as a node allows, reads none of them, and runs writes meanwhile.
func newStalledFeedJob(b *testing.B, network *clustertest.Cluster, writes heavyJob) heavyJob {
	const consumerCount, stallDuration = 256, 5 * time.Second
	origin := network.GetNode("party1-replica1")
	client, err := apiclient.New(apiclient.Options{URL: origin.HTTPURL, Token: origin.Token})
	require.NoError(b, err)
	return heavyJob{"stalled-feeds", func(db *sql.DB) error {
		ctx, closeFeeds := context.WithCancel(b.Context())
		defer closeFeeds()
		for range consumerCount {
			if _, err := client.OpenStream(ctx, http.MethodGet, "/v1/feed?table=trade.large", nil); err != nil {
				return err
			}
		}
		time.Sleep(stallDuration)
		return writes.run(db)
	}}
}

// listHeavyJobs returns jobs whose transactions are as large as the network allows. They must run in order.
func listHeavyJobs(b *testing.B, network *clustertest.Cluster) []heavyJob {
	const updateRange, tableCount = "UPDATE large SET amount = amount + 1 WHERE id >= {first} AND id < {end}", 2000
	maxWrites, verifier := network.Genesis.Limits.MaxTransactionWrites, network.GetNode("party1-verifier")
	listReadsAndUpdate := func(keyReadCount int) []string {
		return slices.Concat(
			formatRanges("SELECT SUM(amount) FROM large WHERE id > {first} AND id < {first} + 3", 20_000, 50),
			formatRanges("SELECT SUM(large.amount) FROM numbers JOIN large ON id = 4 * (n + {first})", keyReadCount/maxWrites, maxWrites),
			formatRanges(updateRange, 1, maxWrites))
	}
	return []heavyJob{
		newLoadJob(maxWrites),
		newSQLJob("parallel-updates", 10, formatRanges(updateRange, largeRowCount/maxWrites, maxWrites)...),
		newIndexedJob("5-indexes", "KEY", 5, maxWrites),
		newIndexedJob("16-indexes", "KEY", 16, maxWrites),
		newSQLJob("no-index", 1, "UPDATE numbers SET amount = amount + 1"),
		newSQLJob("cascade", 1, "DELETE FROM parents"),
		newSQLJob("500-columns", 1, "INSERT INTO wide SELECT n, "+formatList("n % 50", 499)+" FROM numbers WHERE n < 3000",
			"UPDATE wide SET c1 = c1 + 1", "ALTER TABLE wide MODIFY c1 DECIMAL(12,2)"),
		newSQLJob("insert-4-MB-rows", 10, formatRanges("INSERT INTO documents VALUES ({first}, 0, REPEAT('x', 4000000))", 36, 1)...),
		newSQLJob("update-4-MB-rows", 3, formatRanges("UPDATE documents SET status = 1 WHERE id >= {first} AND id < {end}", 3, 12)...),
		newTransactionJob("many-reads", newIdleJob(0), listReadsAndUpdate(250_000)...),
		// The origin merges reads above half of max_transaction_reads into one. These stay separate, and must be checked against many writes.
		newTransactionJob("reads-after-writes", newSQLJob("updates", 1, formatRanges(updateRange+" AND id >= 700000 AND id % 50 > 4", largeRowCount/maxWrites, maxWrites)...),
			listReadsAndUpdate(60_000)...),
		newSQLJob("serial-updates", 1, formatRanges(updateRange, 100, 5000)...),
		newSQLJob("create-index", 1, "CREATE INDEX by_amount_and_id ON large (amount, id)"),
		newSQLJob("rewrite", 1, "ALTER TABLE large MODIFY amount DECIMAL(12,2)"),
		newImportJob(b, network),
		newSQLJob("report", 1, "SELECT COUNT(DISTINCT note), SUM(large.amount) FROM imported JOIN large ON large.id = account"),
		newCommandJob(b, "export", "vinterdb-audit", "export", "--genesis="+network.GenesisFile, "--url="+verifier.HTTPURL, "--token="+verifier.Token,
			"--table=trade.large", "--output="+filepath.Join(b.TempDir(), "export")),
		newTransactionJob("idle-lock", newIdleJob(time.Second), "SELECT * FROM large WHERE id = 1 FOR UPDATE"),
		newTransactionJob("open-transaction", newIdleJob(time.Minute), "SELECT * FROM large WHERE id = 2", "UPDATE large SET amount = 0 WHERE id = 2"),
		newStalledFeedJob(b, network, newSQLJob("updates", 1, formatRanges(updateRange, 100, 100)...)),
		newSQLJob("delete", 1, formatRanges("DELETE FROM imported WHERE id > {first} AND id <= {end}", 100_000/maxWrites, maxWrites)...),
		newSQLJob("drop", 1, "TRUNCATE large", "DROP TABLE imported"),
		newSQLJob("create-tables", 1, formatRanges("CREATE TABLE small{first} (id INT PRIMARY KEY)", tableCount, 1)...),
		newTransactionJob("write-tables", newIdleJob(0), formatRanges("INSERT INTO small{first} VALUES (1)", tableCount, 1)...),
		newSQLJob("truncate-tables", 1, formatRanges("TRUNCATE small{first}", tableCount, 1)...),
		newSQLJob("checks", 1, "CREATE TABLE checked (id BIGINT PRIMARY KEY, note TEXT, CHECK (note NOT LIKE '%aaaaab%'))",
			"INSERT INTO checked SELECT n, REPEAT('a', 100) FROM numbers"),
		newSQLJob("5-foreign-keys", 1, "CREATE TABLE referring (id BIGINT PRIMARY KEY, "+formatList("c{first} BIGINT, FOREIGN KEY (c{first}) REFERENCES numbers (n)", 5)+")",
			"INSERT INTO referring SELECT n, "+formatList(fmt.Sprint("n * 7919 * {end} % ", maxWrites), 5)+" FROM numbers"),
		newIndexedJob("5-unique-indexes", "UNIQUE KEY", 5, maxWrites),
		// Each of these updates needs nearly all the work that one transaction may use.
		newIndexedJob("12-unique-indexes", "UNIQUE KEY", 12, maxWrites),
		newIndexedJob("63-indexes", "KEY", 63, 7000),
	}
}
