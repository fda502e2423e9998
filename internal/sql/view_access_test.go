package sql_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

// viewFixture has one session of party1.
type viewFixture struct {
	network *sqltest.Network
	db      *sql.DB
}

func newViewFixture(t *testing.T, statements ...string) viewFixture {
	network := sqltest.NewNetwork(t, nil)
	db := network.StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, statements...)
	return viewFixture{network, db}
}

// storeView commits a view of party2 with the query as it is, as an earlier release or a dishonest node does.
func (fixture viewFixture) storeView(name, query, sqlMode string) {
	fixture.storeOwnedView(2, name, query, sqlMode)
}

func (fixture viewFixture) storeOwnedView(owner proof.PartyID, name, query, sqlMode string) {
	command := txbody.PutView{Database: "trade", Name: name, Definition: "CREATE VIEW " + name + " AS " + query, SQLMode: sqlMode, AllowsReplace: true}
	fixture.network.Replay.RequireCommitted(fixture.network.Replay.RunCommands(owner, command))
}

func assertStatementError(t *testing.T, db *sql.DB, statement, expected string) {
	t.Helper()
	_, err := db.Exec(statement)
	assert.ErrorContains(t, err, expected, "%.200s", statement)
}

func TestViewCannotAccessTheSessionOfItsReader(t *testing.T) {
	fixture := newViewFixture(t, "CREATE TABLE orders (id INT PRIMARY KEY, price INT)", "SET @price_limit = 33")
	for _, query := range []string{
		"SELECT MAX(info) FROM information_schema.processlist",
		"SELECT variable_value FROM information_schema.session_variables",
		"SELECT grantee FROM information_schema.user_privileges",
		"SELECT user FROM ledger.users",
		"SELECT role FROM ledger.roles",
		"SELECT CURRENT_ROLE()",
		"SELECT evidence_file FROM ledger.alarms",
		"SELECT @price_limit AS leaked",
		"WITH c AS (SELECT (SELECT @@sql_mode) AS leaked) SELECT leaked FROM c",
		"SELECT LAST_INSERT_ID(7)",
		"SELECT FOUND_ROWS()",
		"SELECT CURRENT_USER()",
		"SELECT GET_LOCK('migration', 0)",
		"SELECT SLEEP(0)",
		"SELECT LEDGER_OUTCOME('order-1')",
	} {
		assertStatementError(t, fixture.db, "CREATE OR REPLACE VIEW created AS "+query, "Error 1351")
		fixture.storeView("foreign_view", query, "")
		assertStatementError(t, fixture.db, "SELECT * FROM foreign_view -- "+query, "Error 1351")
	}
	fixture.storeView("foreign_view", "SELECT privileges FROM information_schema.columns", "")
	assertStatementError(t, fixture.db, "SELECT * FROM foreign_view", "Error 1054")
	fixture.storeView("foreign_view", "SELECT VALUES(price) AS leaked", "")
	assertStatementError(t, fixture.db, "INSERT INTO orders VALUES (1, 33) ON DUPLICATE KEY UPDATE price = (SELECT leaked FROM foreign_view)", "Error 1235")

	sqltest.ExecuteAll(t, fixture.db, `CREATE VIEW permitted AS SELECT CURRENT_PARTY(), NOW() > '2020-01-01', (SELECT COUNT(*) FROM ledger.parties),
		(SELECT COUNT(*) FROM information_schema.columns WHERE table_name = 'orders'), (SELECT COUNT(*) FROM orders AS OF LEDGER_HEIGHT() - 1)`)
	require.Equal(t, "party1 1 3 2 0 33", sqltest.QueryText(t, fixture.db, "SELECT *, @price_limit FROM permitted"))
}

func TestDefaultCannotAccessTheSessionThatInserts(t *testing.T) {
	fixture := newViewFixture(t)
	for index, call := range []string{"FOUND_ROWS()", "ROW_COUNT()", "LAST_RECEIPT()", "LEDGER_RECEIPT(1)"} {
		assertStatementError(t, fixture.db, fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY, leaked TEXT DEFAULT (%s))", index, call), "Error 1235")
	}
}

func TestListingColumnsRunsNoCodeOfAView(t *testing.T) {
	fixture := newViewFixture(t, "CREATE TABLE orders (id INT PRIMARY KEY)", "DO LAST_INSERT_ID(7)")
	fixture.storeView("assigning", "SELECT id FROM orders AS OF GREATEST(LEDGER_HEIGHT(), LAST_INSERT_ID(0))", "")
	fixture.storeView("computing", "SELECT id FROM orders AS OF LEAST(LEDGER_HEIGHT(), CRC32(REPEAT('x', 16000000)))", "")
	require.Equal(t, "orders", sqltest.QueryText(t, fixture.db, "SELECT GROUP_CONCAT(table_name) FROM information_schema.columns WHERE table_schema = 'trade'"))
	require.Regexp(t, `(?s)1356 View 'trade.assigning'.*1356 View 'trade.computing'`, sqltest.QueryText(t, fixture.db, "SHOW WARNINGS"))
	require.Equal(t, "7", sqltest.QueryText(t, fixture.db, "SELECT LAST_INSERT_ID()"))
}

func TestNestingIsLimitedAfterExpansion(t *testing.T) {
	const levelCount = 8
	fixture, operators := newViewFixture(t), strings.Repeat("|1", 1900)
	fixture.storeView("v0", "SELECT 1 AS a", "")
	commonTables, references, aliases := "WITH c0 AS (SELECT 1 AS a)", "SELECT a FROM c0", "SELECT 1 AS a0"
	for level := 1; level <= levelCount; level++ {
		fixture.storeView(fmt.Sprint("v", level), fmt.Sprintf("SELECT (SELECT a FROM v%d)%s AS a", level-1, operators), "")
		commonTables += fmt.Sprintf(", c%d AS (SELECT (SELECT a FROM c%d)%s AS a)", level, level-1, operators)
		references += fmt.Sprintf(" UNION ALL SELECT a FROM c%d", level)
		aliases += fmt.Sprintf(", (SELECT a%d)%s AS a%d", level-1, operators, level)
	}
	require.Equal(t, "1", sqltest.QueryText(t, fixture.db, "SELECT a FROM v4"))
	for _, query := range []string{"SELECT a FROM v8", commonTables + " SELECT a FROM c8", commonTables + references, aliases} {
		assertStatementError(t, fixture.db, query, "nested more than 10000 deep")
	}
	require.Equal(t, "v5", sqltest.QueryText(t, fixture.db, "SELECT MAX(table_name) FROM information_schema.columns WHERE table_schema = 'trade'"))
}

func TestSizeOfExpandedViewsIsLimited(t *testing.T) {
	fixture := newViewFixture(t)
	fixture.storeView("large", "SELECT '"+strings.Repeat("x", 120_000)+"' AS a", "")
	fixture.storeView("repeated", "SELECT a FROM large"+strings.Repeat(" UNION ALL SELECT a FROM large", 20), "")
	// Each call binds the named window again.
	fixture.storeView("windowed", "SELECT COALESCE(1"+strings.Repeat(", RANK() OVER w", 150)+") AS a FROM large WINDOW w AS (ORDER BY COALESCE(1"+strings.Repeat(",1", 5000)+"))", "")
	assertStatementError(t, fixture.db, "SELECT 1 FROM repeated", "views of the statement expand")
	assertStatementError(t, fixture.db, "SELECT 1 FROM windowed", "views of the statement expand")
	require.Equal(t, "large", sqltest.QueryText(t, fixture.db, "SELECT table_name FROM information_schema.columns WHERE table_schema = 'trade'"))
}
