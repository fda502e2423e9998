package engine_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestRetriedTransactionKeepsItsInputs(t *testing.T) {
	network, origin, db := startNode(t, nil)
	concurrent := openSession(network.StartNode(2, nil), "")
	var concurrentWrites atomic.Int64
	origin.BeforeCommit.Store(new(func() (err error) {
		if concurrentWrites.Add(-1) >= 0 {
			_, err = concurrent.Exec("UPDATE stock SET quantity = quantity + 1 WHERE id = 2")
		}
		return err
	}))
	const insert = "INSERT INTO copies (quantity, note) SELECT MAX(quantity), CONCAT(NOW(6), UUID(), RAND()) FROM stock"
	const query = "SELECT CONCAT(id, note) FROM copies"
	sqltest.ExecuteAll(t, db, "CREATE TABLE copies (id INT AUTO_INCREMENT PRIMARY KEY, quantity INT, note TEXT)", "BEGIN", insert)
	expected := queryValue[string](t, db, query)
	concurrentWrites.Store(engine.MaxTransactionRetries)
	sqltest.ExecuteAll(t, db, "COMMIT")
	require.Equal(t, expected, queryValue[string](t, db, query))
	require.Equal(t, 20+engine.MaxTransactionRetries, queryValue[int](t, db, "SELECT quantity FROM copies"))

	sqltest.ExecuteAll(t, db, "BEGIN", insert)
	concurrentWrites.Store(engine.MaxTransactionRetries + 1)
	require.Contains(t, requireCode(t, db, sqlerror.CodeConflict, "COMMIT").Message, "statement 1 (INSERT INTO copies")
	require.Equal(t, 1, queryValue[int](t, db, "SELECT COUNT(*) FROM copies"))
}

// The state of a statement is pooled, so the rows of a retried INSERT must not stay in it.
func TestRetriedInsertOfSeveralRowsAffectsNoLaterStatement(t *testing.T) {
	network, _, db := startNode(t, nil)
	concurrent := openSession(network.StartNode(2, nil), "")
	sqltest.ExecuteAll(t, db, "CREATE TABLE amounts (amount INT)")
	insert, err := db.Prepare("INSERT INTO amounts VALUES (?)")
	require.NoError(t, err)
	defer insert.Close()
	const roundCount = 50
	for range roundCount {
		sqltest.ExecuteAll(t, db, "BEGIN", "INSERT INTO amounts SELECT MAX(quantity) FROM stock", "INSERT INTO amounts VALUES (1), (2), (3)")
		sqltest.ExecuteAll(t, concurrent, "UPDATE stock SET quantity = quantity + 1")
		sqltest.ExecuteAll(t, db, "COMMIT")
		_, err := insert.Exec(4)
		require.NoError(t, err)
	}
	require.Equal(t, 5*roundCount, queryValue[int](t, db, "SELECT COUNT(*) FROM amounts"))
}

func TestViewThatIsReplacedDuringALockWaitAbortsItsReader(t *testing.T) {
	_, origin, db := startNode(t, nil)
	concurrent := openSession(origin, "")
	sqltest.ExecuteAll(t, db, "CREATE VIEW available AS SELECT id, quantity FROM stock", "BEGIN")
	origin.BeforeLock.Store(new(func() error {
		_, err := concurrent.Exec("CREATE OR REPLACE VIEW available AS SELECT id, quantity - 1 AS quantity FROM stock")
		return err
	}))
	const query = "SELECT quantity FROM available WHERE id = 1"
	require.Equal(t, 10, queryValue[int](t, db, query+" FOR UPDATE"))
	require.Equal(t, 10, queryValue[int](t, db, query))
	sqltest.ExecuteAll(t, db, "DELETE FROM stock WHERE id = 2")
	requireCode(t, db, sqlerror.CodeConflict, "COMMIT")
}

func TestSkipLockedReplacesARowThatLeftTheResultDuringItsWait(t *testing.T) {
	_, origin, db := startNode(t, nil)
	concurrent := openSession(origin, "")
	sqltest.ExecuteAll(t, db, "CREATE TABLE jobs (id INT PRIMARY KEY, is_done BOOL)", "INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0), (4, 0), (5, 0)")
	origin.BeforeLock.Store(new(func() error {
		_, err := concurrent.Exec("UPDATE jobs SET is_done = is_done + 1 WHERE id = 1")
		return err
	}))
	for limit, expected := range map[string]int{"1": 2, "1 OFFSET 2": 4} {
		sqltest.ExecuteAll(t, db, "ROLLBACK", "UPDATE jobs SET is_done = 0", "BEGIN")
		require.Equal(t, expected, queryValue[int](t, db, "SELECT id FROM jobs WHERE NOT is_done ORDER BY id LIMIT "+limit+" FOR UPDATE SKIP LOCKED"))
	}
}
