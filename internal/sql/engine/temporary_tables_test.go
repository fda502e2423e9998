package engine_test

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
)

func TestTemporaryTableBehavesLikeASharedOne(t *testing.T) {
	_, origin, shared := startNode(t, nil)
	private := openSession(origin, "")
	const definition = "TABLE items (a INT, b VARCHAR(4), c INT, d INT, PRIMARY KEY (a, b), UNIQUE (c), KEY (d, b), CHECK (d < 9))"
	sqltest.ExecuteAll(t, shared, "CREATE "+definition)
	sqltest.ExecuteAll(t, private, "CREATE TEMPORARY "+definition)
	forms := []string{
		"INSERT INTO items VALUES (#, $, #, #), (#, $, NULL, #)", "INSERT IGNORE INTO items VALUES (#, $, #, #), (#, $, #, NULL)",
		"REPLACE INTO items VALUES (#, $, #, #)", "INSERT INTO items VALUES (#, $, #, #) ON DUPLICATE KEY UPDATE d = VALUES(d), c = c + 1",
		"INSERT IGNORE INTO items SELECT a + 1, b, NULL, d FROM items WHERE d = # ORDER BY a, b",
		"REPLACE INTO items SELECT id + #, $, id, # FROM stock ORDER BY id", "INSERT INTO items SELECT id, $, id + #, # FROM stock ORDER BY id",
		"UPDATE items SET d = d + 1 WHERE a > # ORDER BY a, b", "UPDATE IGNORE items SET a = #, c = # WHERE d < # ORDER BY a, b", "UPDATE items SET b = $ WHERE c = #",
		"DELETE FROM items WHERE d >= # ORDER BY d, b, a LIMIT 2", "BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT marked", "ROLLBACK TO marked",
		"SELECT * FROM items ORDER BY a, b", "SELECT * FROM items WHERE a <= # ORDER BY a DESC, b DESC LIMIT 3", "SELECT COUNT(*) FROM items",
		"SELECT d, b, a FROM items WHERE d > # AND d < # ORDER BY d DESC, b DESC, a DESC", "SELECT MIN(c), MAX(c) FROM items",
		"SELECT a, b FROM items WHERE c IN (#, #) OR d IS NULL ORDER BY a, b", "SELECT COUNT(*) FROM items x JOIN items y ON y.c = x.d AND y.b LIKE $",
	}
	describeResult := func(db *sql.DB, text string) string {
		if strings.HasPrefix(text, "SELECT") {
			return sqltest.QueryText(t, db, text)
		}
		_, err := db.Exec(text)
		return fmt.Sprint(err, queryValue[int](t, db, "SELECT ROW_COUNT()"))
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 3000 {
		var text strings.Builder
		for _, character := range forms[random.IntN(len(forms))] {
			switch character {
			case '#':
				fmt.Fprint(&text, random.IntN(10))
			case '$':
				fmt.Fprintf(&text, "'%s'", []string{"x", "X", "y", ""}[random.IntN(4)])
			default:
				text.WriteRune(character)
			}
		}
		require.Equal(t, describeResult(shared, text.String()), describeResult(private, text.String()), "step %d: %s", step, &text)
	}
}

// recordingNode keeps the body of the last transaction.
type recordingNode struct {
	engine.Node
	body atomic.Pointer[string]
}

func (node *recordingNode) Commit(ctx context.Context, request txn.CommitRequest) (txn.CommitResult, error) {
	node.body.Store(new(string(request.Body)))
	return node.Node.Commit(ctx, request)
}

func TestTemporaryValuesBecomeNoPublishedKeyOrOperand(t *testing.T) {
	node := new(recordingNode)
	_, _, db := startNode(t, func(config *sqlserver.Config) { node.Node, config.Engine.Node = config.Engine.Node, node })
	const secret = "project-osprey"
	sqltest.ExecuteAll(t, db, "CREATE TABLE parts (name VARBINARY(20) PRIMARY KEY, alias VARBINARY(20), KEY (alias))",
		"INSERT INTO parts "+numbers+"SELECT n, n FROM numbers WHERE n < 500",
		"CREATE TEMPORARY TABLE plans (name VARBINARY(20))", "INSERT INTO plans VALUES ('"+secret+"')")
	isPublished := func(statement string) bool {
		sqltest.ExecuteAll(t, db, "BEGIN", statement, "UPDATE stock SET quantity = quantity + 1 WHERE id = 2", "COMMIT")
		return strings.Contains(*node.body.Load(), secret)
	}
	const lookup = "SELECT alias FROM plans JOIN parts USING (name)"
	for _, statement := range []string{
		lookup, lookup + " FOR UPDATE",
		"SELECT name FROM parts WHERE alias = (SELECT name FROM plans)",
		"SELECT name FROM parts WHERE name > (SELECT name FROM plans)",
		"DELETE FROM parts WHERE name IN (SELECT name FROM plans)",
		"UPDATE parts SET alias = 'x' WHERE name = (SELECT name FROM plans)",
		"UPDATE stock SET quantity = quantity + (note <=> (SELECT name FROM plans)) + 1 WHERE id = 1",
		"SELECT h.alias FROM plans, LEDGER_HISTORY('parts', plans.name) h",
		"DELETE plans FROM plans JOIN parts USING (name)",
		"CREATE TEMPORARY TABLE matches " + lookup,
	} {
		require.False(t, isPublished(statement), statement)
	}
	sqltest.ExecuteAll(t, db, "PREPARE reader FROM 'SELECT alias FROM parts WHERE name = ?'", "PREPARE writer FROM 'DELETE FROM parts WHERE name = ?'")
	for _, assignment := range []string{
		"SET @name = (SELECT name FROM plans)", "SET @name = @copy", "SELECT name INTO @name FROM plans", "SELECT @name := name FROM plans",
	} {
		for _, statement := range []string{
			"SELECT alias FROM parts WHERE name = @name", "DELETE FROM parts WHERE name = @name", "EXECUTE reader USING @name", "EXECUTE writer USING @name",
		} {
			// The literal also leaves a cached plan.
			sqltest.ExecuteAll(t, db, "SET @name = _binary'"+secret+"'")
			require.True(t, isPublished(statement), statement)
			sqltest.ExecuteAll(t, db, "SET @copy = (SELECT name FROM plans)", assignment)
			require.False(t, isPublished(statement), "%s; %s", assignment, statement)
		}
	}
	sqltest.ExecuteAll(t, db, "SET ledger_publish_conditions = 1")
	require.True(t, isPublished(lookup))
}

func TestLookupsByTemporaryValuesStillConflict(t *testing.T) {
	_, origin, db := startNode(t, nil)
	sqltest.ExecuteAll(t, db, "CREATE TEMPORARY TABLE chosen SELECT 3 AS id", "CREATE TABLE totals (id INT PRIMARY KEY)", "BEGIN")
	require.Zero(t, queryValue[int](t, db, "SELECT COUNT(*) FROM chosen JOIN stock USING (id)"))
	sqltest.ExecuteAll(t, db, "INSERT INTO totals VALUES (0)")
	sqltest.ExecuteAll(t, openSession(origin, ""), "INSERT INTO stock (id) VALUES (3)")
	requireCode(t, db, sqlerror.CodeConflict, "COMMIT")
}

func TestTemporaryTablesShareAMemoryPool(t *testing.T) {
	_, origin, db := startNode(t, func(config *sqlserver.Config) { config.Engine.MemoryPoolBytes = 32 << 20 })
	holder := openSession(origin, "")
	const create, fill = "CREATE TEMPORARY TABLE notes (body TEXT)", "INSERT INTO notes " + numbers + "SELECT REPEAT('x', 5000) FROM numbers"
	sqltest.ExecuteAll(t, holder, create, fill)
	sqltest.ExecuteAll(t, db, create)
	for _, release := range []string{"DELETE FROM notes", "TRUNCATE notes"} {
		requireCode(t, db, sqlerror.CodeTableFull, fill)
		require.Zero(t, queryValue[int](t, db, "SELECT COUNT(*) FROM notes"))
		sqltest.ExecuteAll(t, holder, release)
		sqltest.ExecuteAll(t, db, "BEGIN", fill, "ROLLBACK")
		sqltest.ExecuteAll(t, holder, fill)
	}
	require.NoError(t, holder.Close())
	require.Eventually(t, func() bool {
		_, err := db.Exec(fill)
		return err == nil
	}, waitTimeout, time.Millisecond)
}

func TestRetriedStatementAssignsItsVariablesOnce(t *testing.T) {
	network, origin, db := startNode(t, nil)
	concurrent := openSession(network.StartNode(2, nil), "")
	var attemptCount atomic.Int64
	origin.BeforeCommit.Store(new(func() (err error) {
		if attemptCount.Add(1) == 1 {
			_, err = concurrent.Exec("UPDATE stock SET quantity = 11 WHERE id = 1")
		}
		return err
	}))
	sqltest.ExecuteAll(t, db, "SET @total = 0", "UPDATE stock SET quantity = (@total := @total + quantity) ORDER BY id")
	require.EqualValues(t, 2, attemptCount.Load())
	require.Equal(t, "11,31 31", queryValue[string](t, db, "SELECT CONCAT(GROUP_CONCAT(quantity ORDER BY id), ' ', @total) FROM stock"))
}

func TestStatementThatAssignsAVariableWaitsForContendedRows(t *testing.T) {
	_, origin, db := startNode(t, func(config *sqlserver.Config) { config.Engine.Node.(*sqltest.Node).RestartsStatements = true })
	waitCount := origin.ReadWaitCount.Load()
	sqltest.ExecuteAll(t, db, "SET @total = 1", "UPDATE stock SET quantity = (@total := @total + quantity) WHERE id = 1")
	require.Greater(t, origin.ReadWaitCount.Load(), waitCount)
	require.Equal(t, "11 11", queryValue[string](t, db, "SELECT CONCAT(quantity, ' ', @total) FROM stock WHERE id = 1"))
}
