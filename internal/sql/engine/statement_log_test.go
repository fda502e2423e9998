package engine_test

import (
	"bytes"
	"database/sql"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// logBuffer is safe for concurrent use.
type logBuffer struct {
	mutex   sync.Mutex
	content bytes.Buffer
}

func (buffer *logBuffer) Write(entry []byte) (int, error) {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.content.Write(entry)
}

func (buffer *logBuffer) String() string {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.content.String()
}

func startLoggingNode(t *testing.T, logged engine.LogConfig) (*sqltest.Node, *sql.DB, *logBuffer) {
	log := new(logBuffer)
	_, origin, db := startNode(t, func(config *sqlserver.Config) {
		config.Logger, config.Engine.Log = slog.New(slog.NewTextHandler(log, nil)), logged
	})
	return origin, db, log
}

func openAccount(t *testing.T, target *sqltest.Node, user, password string) *sql.DB {
	db, err := sql.Open("mysql", target.FormatDSN(user, password))
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func TestAccessLogHasTablesAndRefusalsButNoValues(t *testing.T) {
	origin, db, log := startLoggingNode(t, engine.LogConfig{LogsAccess: true})
	sqltest.ExecuteAll(t, db, "CREATE VIEW notes AS SELECT note FROM stock", "CREATE USER clerk IDENTIFIED BY 'osprey'",
		`UPDATE stock SET note = CONCAT('osprey', "osprey", HEX(x'987654321987'), HEX(0x987654321987), TRUE), quantity = -987654321.5e-1 /* osprey */ WHERE note IS NULL`,
		"PREPARE reader FROM 'SELECT * FROM notes WHERE note = \"osprey\"'", "EXECUTE reader")
	require.Zero(t, queryValue[int](t, db, "SELECT COUNT(*) FROM stock WHERE note = ?", "osprey"))
	requireCode(t, db, sqlerror.CodeUnknownColumn, "INSERT INTO stock VALUES (3, 0, osprey)")
	requireCode(t, db, sqlerror.CodeSyntax, "SELECT 'it's osprey'")
	_, err := db.Exec("UPDATE stock SET quantity = 'osprey'")
	require.ErrorContains(t, err, "osprey")
	requireCode(t, openAccount(t, origin, "clerk", "osprey"), sqlerror.CodeDatabaseAccessDenied, "SELECT 1")
	sqltest.ExecuteAll(t, db, "GRANT SELECT ON notes TO clerk")
	requireCode(t, openAccount(t, origin, "clerk", "osprey"), sqlerror.CodeTableAccessDenied, "SELECT quantity FROM stock")
	requireCode(t, openAccount(t, origin, "osprey", "clerk"), sqlerror.CodeAccessDenied, "SELECT 1")

	require.NotRegexp(t, "osprey|987654321", log.String())
	for _, expected := range []string{
		`statement="UPDATE stock SET note = CONCAT(?, ?, HEX(x?), HEX(?), ?), quantity = ? WHERE note IS NULL" tables=[trade.stock] position=`,
		`statement="EXECUTE reader" tables="[trade.notes trade.stock]"`, `msg="SQL login" user=clerk`, `error=1142 statement="SELECT quantity FROM stock"`,
		`msg="SQL authentication failed" user=""`,
	} {
		require.Contains(t, log.String(), expected)
	}
}

func TestSlowQueryLogHasOnlySlowStatements(t *testing.T) {
	_, db, log := startLoggingNode(t, engine.LogConfig{SlowStatementTime: time.Millisecond})
	sqltest.ExecuteAll(t, db, "DO SLEEP(0.002)")
	require.Regexp(t, `slow SQL statement.* statement="DO SLEEP\(\?\)"`, log.String())
	_, _, log = startLoggingNode(t, engine.LogConfig{SlowStatementTime: time.Hour})
	require.NotContains(t, log.String(), "SQL statement")
}

func TestWrongPasswordsAreThrottledForOneUser(t *testing.T) {
	origin, db, _ := startLoggingNode(t, engine.LogConfig{})
	sqltest.ExecuteAll(t, db, "CREATE USER clerk IDENTIFIED BY 'secret'", "GRANT SELECT ON stock TO clerk")
	for _, name := range []string{"missing", "clerk"} {
		start := time.Now()
		for attempt := range 12 {
			requireCode(t, openAccount(t, origin, fmt.Sprint(name, "+as_of=", attempt), "guess"), sqlerror.CodeAccessDenied, "SELECT 1")
		}
		require.GreaterOrEqual(t, time.Since(start), 500*time.Millisecond)
	}
	require.NoError(t, openAccount(t, origin, "clerk", "secret").Ping())
}

func TestAsOfSuffixFollowsAUserNameThatContainsIt(t *testing.T) {
	_, origin, db := startNode(t, nil)
	sqltest.ExecuteAll(t, db, "CREATE USER 'clerk+as_of=1' IDENTIFIED BY 'secret'", "GRANT SELECT ON stock TO 'clerk+as_of=1'")
	height := queryValue[string](t, db, "SELECT LEDGER_HEIGHT()")
	require.True(t, queryValue[bool](t, openAccount(t, origin, "clerk+as_of=1", "secret"), "SELECT @@ledger_as_of IS NULL"))
	require.Equal(t, height, queryValue[string](t, openAccount(t, origin, "clerk+as_of=1+as_of="+height, "secret"), "SELECT @@ledger_as_of"))
}

func TestExplainAnalyzeCountsRowsAndLoops(t *testing.T) {
	_, _, db := startNode(t, nil)
	text := sqltest.QueryText(t, db, "EXPLAIN ANALYZE SELECT a.id FROM stock a LEFT JOIN stock b ON b.id = a.id + 1 WHERE b.id IS NULL ORDER BY a.quantity")
	require.Regexp(t, `(?s)^[^\n]*\(actual rows=1 loops=1 time=[0-9.]+ ms\).* a .*\(actual rows=2 loops=1 .* b .*\(actual rows=1 loops=2 `, text)
	requireCode(t, db, sqlerror.CodeNotSupported, "EXPLAIN ANALYZE SELECT id FROM stock FOR UPDATE")
}
