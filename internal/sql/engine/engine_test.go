package engine_test

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const waitTimeout = 30 * time.Second

// startNode returns a node whose table stock has the rows (1, 10) and (2, 20).
func startNode(t *testing.T, editConfig func(*sqlserver.Config)) (*sqltest.Network, *sqltest.Node, *sql.DB) {
	network := sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.MaxTransactionWrites, limits.MaxRowBytes = 1000, 200_000 })
	started := network.StartNode(1, func(config *sqlserver.Config) {
		if editConfig != nil {
			editConfig(config)
		}
	})
	db := openSession(started, "")
	sqltest.ExecuteAll(t, db, "CREATE TABLE stock (id INT PRIMARY KEY, quantity BIGINT, note LONGTEXT)", "INSERT INTO stock (id, quantity) VALUES (1, 10), (2, 20)")
	return network, started, db
}

// openSession returns a pool of one connection.
func openSession(target *sqltest.Node, parameters string) *sql.DB {
	db := target.OpenDB(parameters)
	db.SetMaxOpenConns(1)
	return db
}

func queryValue[T any](t *testing.T, db *sql.DB, text string, arguments ...any) (value T) {
	t.Helper()
	require.NoError(t, db.QueryRow(text, arguments...).Scan(&value), text)
	return value
}

func requireCode(t *testing.T, db *sql.DB, expected sqlerror.Code, text string, arguments ...any) mysql.MySQLError {
	t.Helper()
	_, err := db.Exec(text, arguments...)
	var actual *mysql.MySQLError
	require.ErrorAs(t, err, &actual, "%.100s", text)
	require.EqualValues(t, expected, actual.Number, actual.Message)
	return *actual
}

// numbers is a table of the integers 1 to 1000.
const numbers = "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 1000) "

func TestAutocommitRetriesLostConflictsUpToTheLimit(t *testing.T) {
	network, origin, db := startNode(t, nil)
	concurrent := openSession(network.StartNode(2, nil), "")
	var concurrentWrites atomic.Int64
	origin.BeforeCommit.Store(new(func() (err error) {
		if concurrentWrites.Add(-1) >= 0 {
			_, err = concurrent.Exec("UPDATE stock SET quantity = quantity + 1 WHERE id = 1")
		}
		return err
	}))

	// Replay has no shift operator, so the statement reads its row.
	concurrentWrites.Store(3)
	sqltest.ExecuteAll(t, db, "UPDATE stock SET quantity = quantity << 1 WHERE id = 1")
	require.Equal(t, 26, queryValue[int](t, db, "SELECT quantity FROM stock WHERE id = 1"))

	concurrentWrites.Store(100)
	requireCode(t, db, sqlerror.CodeConflict, "UPDATE stock SET quantity = quantity << 1 WHERE id = 1")
	require.Equal(t, 26+engine.MaxAttempts, queryValue[int](t, db, "SELECT quantity FROM stock WHERE id = 1"))
	require.Equal(t, 3+engine.MaxAttempts, queryValue[int](t, concurrent, "SELECT COUNT(abort_reason) FROM ledger.transactions WHERE outcome = 'aborted'"))
}

// The view changes after the origin has encoded the body, so only replay can detect it.
func TestViewReplacedDuringCommitAbortsItsReader(t *testing.T) {
	for _, statement := range []string{
		"INSERT INTO stock (id, quantity) SELECT 3, amount FROM setting",
		"INSERT INTO stock (id, quantity) SELECT 3, amount FROM nested",
		"UPDATE stock SET quantity = (SELECT amount FROM SETTING) WHERE id = 2",
		"UPDATE stock JOIN nested ON id = 2 SET quantity = amount",
	} {
		network, origin, db := startNode(t, nil)
		owner := openSession(network.StartNode(2, nil), "")
		sqltest.ExecuteAll(t, owner, "CREATE VIEW setting AS SELECT 100 AS amount", "CREATE VIEW nested AS SELECT * FROM setting")
		replaceViewBeforeCommit := func(amount int) {
			origin.BeforeCommit.Store(new(func() error {
				origin.BeforeCommit.Store(nil)
				_, err := owner.Exec(fmt.Sprintf("CREATE OR REPLACE VIEW setting AS SELECT %d AS amount", amount))
				return err
			}))
		}

		replaceViewBeforeCommit(200)
		sqltest.ExecuteAll(t, db, "BEGIN", "SAVEPOINT prevents_retry", statement)
		require.Contains(t, requireCode(t, db, sqlerror.CodeConflict, "COMMIT").Message, "schema_changed on table ledger.views")
		require.Equal(t, 20, queryValue[int](t, db, "SELECT MAX(quantity) FROM stock"), statement)

		replaceViewBeforeCommit(300)
		sqltest.ExecuteAll(t, db, statement)
		require.Equal(t, 300, queryValue[int](t, db, "SELECT MAX(quantity) FROM stock"), "autocommit must retry with the new definition: %s", statement)
	}
}

func TestCommitFailuresHaveTheirOwnCodesAndAreNotRetried(t *testing.T) {
	_, origin, db := startNode(t, nil)
	unknown := &txn.UnknownOutcomeError{TransactionHash: proof.Hash{0xab}}
	for expected, cause := range map[sqlerror.Code]error{sqlerror.CodeOverloaded: txn.ErrOverloaded, sqlerror.CodeUnknownOutcome: unknown} {
		var attemptCount atomic.Int64
		origin.BeforeCommit.Store(new(func() error { attemptCount.Add(1); return cause }))
		actual := requireCode(t, db, expected, "DELETE FROM stock")
		require.EqualValues(t, 1, attemptCount.Load())
		require.True(t, queryValue[bool](t, db, "SELECT LAST_RECEIPT() IS NULL"), "an earlier receipt must not look like this request's")
		if expected == sqlerror.CodeUnknownOutcome {
			require.Equal(t, "08007", string(actual.SQLState[:]))
			require.Contains(t, actual.Message, unknown.TransactionHash.String())
		}
	}
}

func TestCommitWithoutAReceiptIsReportedAsUnknown(t *testing.T) {
	_, origin, db := startNode(t, nil)
	const setKey, write = "SET idempotency_key = 'order 1'", "UPDATE stock SET quantity = quantity + 1"
	origin.LacksCheckpoint.Store(true)
	for _, commitResult := range []string{"receipt", "receipt", "ok"} { // the first attempt and two repetitions
		sqltest.ExecuteAll(t, db, "SET ledger_commit_result = '"+commitResult+"'", setKey)
		require.Contains(t, requireCode(t, db, sqlerror.CodeUnknownOutcome, write).Message, "receipt is unavailable")
	}

	origin.LacksCheckpoint.Store(false)
	sqltest.ExecuteAll(t, db, setKey, write)
	require.Contains(t, queryValue[string](t, db, "SELECT LAST_RECEIPT()"), "committed")
	require.Equal(t, 21, queryValue[int](t, db, "SELECT MAX(quantity) FROM stock"))
}

func TestResultSetsCarryHeightAndStaleness(t *testing.T) {
	_, origin, _ := startNode(t, nil)
	db := openSession(origin, "columnsWithAlias=true&ledger_label=%27table%27")
	for _, expected := range []string{"stock@3.id", "stock@3:stale.id"} {
		rows, err := db.Query("SELECT id FROM stock WHERE id > ?", 100)
		require.NoError(t, err)
		actual, err := rows.Columns()
		require.NoError(t, errors.Join(err, rows.Close(), rows.Err()))
		require.Equal(t, []string{expected}, actual)
		origin.IsStale.Store(true)
	}
}

func TestParametersKeepTheirValues(t *testing.T) {
	_, _, db := startNode(t, nil)
	sqltest.ExecuteAll(t, db, "CREATE TABLE prices (id BIGINT UNSIGNED PRIMARY KEY, price DECIMAL(30,4), code VARBINARY(4), valid_from DATETIME(6), KEY (code))")
	const id = uint64(math.MaxUint64)
	code := []byte{0xff, 0, '\''}
	_, err := db.Exec("INSERT INTO prices VALUES (?, ?, ?, ?)", id, "12345678901234567.0001", code, time.Date(2027, 3, 3, 14, 5, 0, 1000, time.UTC))
	require.NoError(t, err)
	_, err = db.Exec("UPDATE prices SET price = price + ? WHERE id = ?", "0.0001", id)
	require.NoError(t, err)
	require.Equal(t, "12345678901234567.0002", queryValue[string](t, db, "SELECT price FROM prices WHERE code = ? LIMIT ?", code, 1))
	require.Equal(t, "12345678901234567.0001", queryValue[string](t, db, "SELECT price FROM prices AS OF ? WHERE id IN (?, ?)", 5, 1, id))
	require.Equal(t, "2027-03-03 14:05:00.000001", queryValue[string](t, db, "SELECT valid_from FROM LEDGER_HISTORY(?, ?)", "prices", id))
	require.Equal(t, 2, queryValue[int](t, db, "SELECT id FROM stock WHERE quantity = (SELECT MAX(quantity) + ? FROM stock) AND COALESCE(note, ?) LIKE CONCAT(?, '%')", 0, "ab", "a"))
}

func TestPreparedStatementSeesNewParametersAndSchemas(t *testing.T) {
	_, _, db := startNode(t, nil)
	upsert, err := db.Prepare("INSERT INTO stock (id, quantity) VALUES (?, ?) ON DUPLICATE KEY UPDATE quantity = quantity + VALUES(quantity)")
	require.NoError(t, err)
	defer upsert.Close()
	for round := range 3 {
		_, err := upsert.Exec(1, round)
		require.NoError(t, err)
		sqltest.ExecuteAll(t, db, fmt.Sprintf("ALTER TABLE stock ADD extra%d INT FIRST", round))
	}
	require.Equal(t, 13, queryValue[int](t, db, "SELECT quantity FROM stock WHERE id = 1"))
}

func TestSelectForUpdateLocksItsRows(t *testing.T) {
	_, origin, db := startNode(t, nil)
	sqltest.ExecuteAll(t, db, "BEGIN", "SELECT * FROM stock", "SELECT * FROM stock ORDER BY id DESC FOR UPDATE")
	require.Len(t, origin.TakeLockedKeys(), 2)

	sqltest.ExecuteAll(t, db, "INSERT INTO stock (id) "+numbers+"SELECT n + 2 FROM numbers LIMIT 100", "BEGIN", "SELECT * FROM stock FOR UPDATE", "COMMIT")
	require.Empty(t, origin.TakeLockedKeys())
}

func TestLimitsRefuseAStatementAndKeepTheSession(t *testing.T) {
	_, _, db := startNode(t, func(config *sqlserver.Config) { config.Engine.QueryMemoryLimit = 2 << 20 })
	connectionID := queryValue[int](t, db, "SELECT CONNECTION_ID()")
	const pairs = "FROM numbers a, numbers b"
	for text, expected := range map[string]sqlerror.Code{
		"SELECT 1" + strings.Repeat("+1", 20_000):                                                    sqlerror.CodeNestingTooDeep,
		"UPDATE stock SET note = ''" + strings.Repeat(", note = ''", 5000):                           sqlerror.CodeTooManyColumns,
		"SELECT 1 IN (0" + strings.Repeat(",1", 100_000) + ")":                                       sqlerror.CodeQueryMemoryExceeded,
		"UPDATE stock SET note = REPEAT('x', 300000)":                                                sqlerror.CodeRowTooLarge,
		"REPLACE INTO stock (id) " + numbers + "SELECT n FROM numbers, stock":                        sqlerror.CodeTransactionTooLarge,
		"INSERT INTO stock (id) " + numbers + "SELECT a.n " + pairs:                                  sqlerror.CodeQueryMemoryExceeded,
		numbers + "SELECT a.n " + pairs + " ORDER BY b.n":                                            sqlerror.CodeQueryMemoryExceeded,
		numbers + "SELECT DISTINCT a.n, b.n " + pairs:                                                sqlerror.CodeQueryMemoryExceeded,
		numbers + "SELECT COUNT(*) " + pairs + " GROUP BY a.n, b.n":                                  sqlerror.CodeQueryMemoryExceeded,
		numbers + "SELECT JSON_ARRAYAGG(a.n) " + pairs:                                               sqlerror.CodeQueryMemoryExceeded,
		numbers + "SELECT ROW_NUMBER() OVER () " + pairs:                                             sqlerror.CodeQueryMemoryExceeded,
		numbers + "SELECT id IN (SELECT 1000 * a.n + b.n " + pairs + ") FROM stock":                  sqlerror.CodeQueryMemoryExceeded,
		"WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r, stock) SELECT COUNT(*) FROM r": sqlerror.CodeQueryMemoryExceeded,
	} {
		requireCode(t, db, expected, text)
		require.Equal(t, connectionID, queryValue[int](t, db, "SELECT CONNECTION_ID()"), "%.100s", text)
	}
	sqltest.ExecuteAll(t, db, "SET max_execution_time = 1")
	requireCode(t, db, sqlerror.CodeStatementTimeout, numbers+"SELECT COUNT(*) "+pairs+", numbers c")
	sqltest.ExecuteAll(t, db, "SET max_execution_time = 0")
	require.Equal(t, connectionID, queryValue[int](t, db, "SELECT CONNECTION_ID()"))
	require.Equal(t, 30, queryValue[int](t, db, "SELECT SUM(quantity) FROM stock WHERE note IS NULL"))
	// After this error the driver closes the connection.
	requireCode(t, db, sqlerror.CodePacketTooLarge, "SELECT '"+strings.Repeat("x", engine.MaxPacketSize)+"'")
}

func waitForRunningCount(t *testing.T, db *sql.DB, expected int) {
	const query = "SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'SELECT WAIT_FOR%'"
	require.Eventually(t, func() bool { return queryValue[int](t, db, query) == expected }, waitTimeout, time.Millisecond)
}

const endlessQuery = "SELECT WAIT_FOR_HEIGHT(1000, 600)"

func TestKillInterruptsAStatementOrEndsAConnection(t *testing.T) {
	_, origin, db := startNode(t, nil)
	targetSession := openSession(origin, "")
	id := queryValue[int](t, targetSession, "SELECT CONNECTION_ID()")
	sqltest.ExecuteAll(t, targetSession, "BEGIN", "DELETE FROM stock")
	result := make(chan error)
	go func() { _, err := targetSession.Exec(endlessQuery); result <- err }()
	waitForRunningCount(t, db, 1)

	sqltest.ExecuteAll(t, db, "CREATE USER clerk IDENTIFIED BY 'x'", "GRANT SELECT ON trade.* TO clerk")
	clerk, err := sql.Open("mysql", origin.FormatDSN("clerk", "x"))
	require.NoError(t, err)
	defer clerk.Close()
	waitForRunningCount(t, clerk, 0)
	requireCode(t, clerk, sqlerror.CodeKillDenied, fmt.Sprint("KILL ", id))

	sqltest.ExecuteAll(t, db, fmt.Sprint("KILL QUERY ", id))
	require.EqualValues(t, sqlerror.CodeInterrupted, sqlclient.GetErrorNumber(<-result))
	require.Zero(t, queryValue[int](t, targetSession, "SELECT COUNT(*) FROM stock"), "the transaction continues")

	sqltest.ExecuteAll(t, db, fmt.Sprint("KILL ", id))
	require.Eventually(t, func() bool {
		return queryValue[int](t, db, "SELECT COUNT(*) FROM information_schema.processlist WHERE id = ?", id) == 0
	}, waitTimeout, time.Millisecond)
	require.Equal(t, 2, queryValue[int](t, db, "SELECT COUNT(*) FROM stock"))
}

func TestPreparedStatementSurvivesAKillDuringItsParsing(t *testing.T) {
	_, origin, db := startNode(t, nil)
	targetSession := openSession(origin, "")
	id := queryValue[int](t, targetSession, "SELECT CONNECTION_ID()")
	prepared, err := targetSession.Prepare("SELECT WAIT_FOR_HEIGHT(?, 600) IN (0" + strings.Repeat(", 1", 50_000) + ")")
	require.NoError(t, err)
	defer prepared.Close()
	runtime.GC() // This discards the syntax tree of a statement that is too long for the cache.
	result := make(chan error)
	go func() { _, err := prepared.Exec(1000); result <- err }()
	waitForRunningCount(t, db, 1)
	sqltest.ExecuteAll(t, db, fmt.Sprint("KILL QUERY ", id))
	require.EqualValues(t, sqlerror.CodeInterrupted, sqlclient.GetErrorNumber(<-result))

	_, err = prepared.Exec(0)
	require.NoError(t, err)
}

func TestStatementEndsWhenItsClientDisconnects(t *testing.T) {
	t.Parallel()
	_, origin, db := startNode(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	client, result := openSession(origin, ""), make(chan error)
	go func() { _, err := client.ExecContext(ctx, endlessQuery); result <- err }()
	waitForRunningCount(t, db, 1)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	waitForRunningCount(t, db, 0)
}

func TestLedgerHoldsNoPasswordOrVerifier(t *testing.T) {
	_, origin, db := startNode(t, nil)
	const password = "correct horse"
	sqltest.ExecuteAll(t, db, "CREATE USER clerk IDENTIFIED BY '"+password+"'")
	batch, err := origin.Ledger().ReadBatch(origin.Ledger().Height())
	require.NoError(t, err)
	require.True(t, bytes.Contains(batch.Encoded, []byte("sql_accounts/")))
	verifier := wire.NewPasswordVerifier(password)
	for _, secret := range [][]byte{[]byte(password), []byte("clerk"), verifier.DoubleSHA1[:], verifier.DoubleSHA256[:]} {
		require.False(t, bytes.Contains(batch.Encoded, secret))
	}
}

func TestLedgerTablesShowTheNodeState(t *testing.T) {
	network, origin, _ := startNode(t, nil)
	schema := origin.Store().Snapshot().Catalog().FindSchema("trade", "stock")
	evidenceFile := filepath.Join(t.TempDir(), "evidence.json")
	require.NoError(t, os.WriteFile(evidenceFile, []byte(`{"type":"evidence"}`), 0o600))
	db := openSession(network.StartNode(1, func(config *sqlserver.Config) {
		reporter := config.Engine.Node.(*sqltest.Node)
		reporter.Alarms = []alarmstore.Alarm{{ID: "fork", EvidenceFile: evidenceFile, RaisedAt: time.Unix(1e9, 0)}}
		reporter.ContendedKeys = []engine.ContendedKey{{Table: schema.ID, Key: schema.AppendPrimaryKey(nil, []table.Value{table.NewInt(2)}), AbortCount: 7}}
		for first := proof.Height(1); first < 3030; first += 3 {
			reporter.Countersignatures = append(reporter.Countersignatures, proof.Countersignature{Statement: proof.Statement{FirstHeight: first, LastHeight: first + 2}})
		}
	}), "")
	// The last intervals stay above the height that the statements read.
	for origin.Store().Height() < 3000 {
		network.Replay.AppendBatch()
	}
	for text, expected := range map[string]string{
		"SELECT evidence FROM ledger.alarms WHERE NOT acknowledged":                                       `{"type":"evidence"}`,
		"SELECT CONCAT(table_name, row_key, abort_count) FROM ledger.contended_keys":                      "trade.stock(2)7",
		"SELECT countersigned_height FROM ledger.parties WHERE party = CURRENT_PARTY()":                   "3000",
		"SELECT COUNT(*) FROM ledger.countersignatures":                                                   "1000",
		"SELECT MAX(last_height) FROM ledger.countersignatures":                                           "3000",
		"SELECT COUNT(*) FROM ledger.countersignatures WHERE last_height >= 5":                            "999",
		"SELECT COUNT(*) FROM ledger.countersignatures WHERE first_height >= 5":                           "998",
		"SELECT first_height FROM ledger.countersignatures WHERE 11 BETWEEN first_height AND last_height": "10",
		"SELECT last_height FROM ledger.countersignatures ORDER BY last_height DESC LIMIT 2, 1":           "2994",
	} {
		require.Equal(t, expected, queryValue[string](t, db, text), text)
	}
}

// A scan of a whole table is too slow at scale, and conflicts with every write to it.
func TestSelectiveQueriesScanNoWholeTable(t *testing.T) {
	_, _, db := startNode(t, nil)
	sqltest.ExecuteAll(t, db, "CREATE TABLE moves (id INT PRIMARY KEY, stock_id INT, amount INT, KEY (stock_id, amount))",
		"INSERT INTO moves "+numbers+"SELECT n, n DIV 4, n FROM numbers", "INSERT INTO stock (id) "+numbers+"SELECT n + 2 FROM numbers")
	wholeTable := regexp.MustCompile(`(?m)Full scan \w+( \w+)?$|Full scan (moves|ledger)|Sort`)
	for _, text := range []string{
		"SELECT * FROM stock s JOIN moves m ON m.stock_id = s.id WHERE s.id = 7",
		"SELECT * FROM stock s JOIN moves m ON m.stock_id = s.id WHERE m.id BETWEEN 7 AND 9",
		"SELECT * FROM stock s LEFT JOIN moves m ON m.stock_id = s.id WHERE s.id < 7",
		"SELECT * FROM moves WHERE stock_id IN (SELECT id FROM stock WHERE id < 3)",
		"SELECT * FROM moves WHERE id = (SELECT MAX(id) FROM stock)",
		"SELECT * FROM moves WHERE stock_id = '7' ORDER BY amount DESC LIMIT 1",
		"SELECT MAX(position) FROM ledger.transactions WHERE position < 5",
		"SELECT * FROM ledger.transactions t JOIN ledger.batches b USING (height) WHERE t.position = 2",
	} {
		rows, err := db.Query("EXPLAIN " + text)
		require.NoError(t, err)
		var explanation, line string
		for rows.Next() {
			require.NoError(t, rows.Scan(&line))
			explanation += line + "\n"
		}
		require.NoError(t, rows.Err())
		require.Regexp(t, `Lookup|Range scan|position [<=]`, explanation)
		require.NotRegexp(t, wholeTable, explanation, text)
	}
}
