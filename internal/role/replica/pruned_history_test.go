package replica_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/role/replica"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
)

func executeStatements(t *testing.T, conn *sqlclient.Conn, statements ...string) {
	for _, statement := range statements {
		_, err := conn.Exec(statement)
		require.NoError(t, err, "%.80s", statement)
	}
}

func TestStatementsOnPrunedHistoryWithoutTheVerifier(t *testing.T) {
	network := partynodetest.NewStoppedNetwork(t, 1, 1)
	network.Genesis.Limits.ConflictWindowWrites = 1024
	network.WriteJSON("genesis", network.Genesis)
	network.StartNode("log1", proof.RoleLog, vfs.NewMem(), ordering.Run)
	ownVerifier := network.StartNode("party1-verifier", proof.RoleVerifier, vfs.NewMem(), verifier.Run)
	pruning := network.StartNode("party1-replica1", proof.RoleReplica, vfs.NewMem(), func(ctx context.Context, runtime *node.Runtime) error {
		runtime.Retention = nodeconfig.Retention(time.Second)
		return replica.Run(ctx, runtime)
	})
	password, err := secretfile.LoadSecret(pruning.Config.SQL.AdminPasswordFile)
	require.NoError(t, err)
	openConnection := func(t *testing.T) (conn *sqlclient.Conn) {
		dsn := fmt.Sprintf("admin:%s@tcp(%s)/trade", password, pruning.Config.SQL.Listen)
		clustertest.WaitUntil(t, func() (err error) {
			conn, err = sqlclient.Dial(t.Context(), dsn, sqlclient.Options{Timeout: clustertest.Timeout})
			return err
		})
		t.Cleanup(conn.Close)
		return conn
	}

	writer, committer, reader := openConnection(t), openConnection(t), openConnection(t)
	const keyedInsert = "INSERT INTO totals VALUES (2)"
	executeStatements(t, writer, "CREATE TABLE totals (id INT PRIMARY KEY)", "SET idempotency_key = 'old'", keyedInsert, "SELECT GET_LOCK('gate', 0)",
		"CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, price INT, note TEXT)",
		"INSERT INTO items (price, note) VALUES (0, '')"+strings.Repeat(", (0, REPEAT('n', 200))", 5000))
	height := pruning.Current.Load().GetStatus().Height
	// The result of startStatement ends statement with KILL QUERY, and returns its error.
	startStatement := func(conn *sqlclient.Conn, statement string) (killStatement func() error) {
		id, err := conn.QueryText("SELECT CONNECTION_ID()")
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() {
			_, err := conn.Exec(statement)
			result <- err
		}()
		return func() error {
			clustertest.WaitUntil(t, func() error {
				if executeStatements(t, writer, "KILL QUERY "+id); len(result) == 0 {
					return fmt.Errorf("%q is still running", statement)
				}
				return nil
			})
			return <-result
		}
	}
	killOvertaken := startStatement(openConnection(t), "SELECT (SELECT note FROM items WHERE id = 499 + locked) FROM (SELECT GET_LOCK('gate', 600) AS locked) AS gate")
	clustertest.WaitUntil(t, func() error {
		if count, err := writer.QueryText("SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'SELECT (%'"); count != "1" {
			return fmt.Errorf("running statement count=%q, err=%w", count, err)
		}
		return nil
	})
	executeStatements(t, committer, "BEGIN", "SELECT note FROM items WHERE id BETWEEN 10 AND 20", "INSERT INTO totals VALUES (1)")
	executeStatements(t, reader, "START TRANSACTION READ ONLY", "SELECT MAX(price) FROM items")
	executeStatements(t, writer, "UPDATE items SET price = price + 1", "UPDATE items SET price = price + 1")
	supersededHeight := pruning.Current.Load().GetStatus().Height
	clustertest.WaitUntil(t, func() error {
		executeStatements(t, writer, "UPDATE items SET price = price + 1 ORDER BY id LIMIT 100")
		if prunedHeight := pruning.Current.Load().GetStatus().PrunedHeight; prunedHeight < supersededHeight+50 {
			return fmt.Errorf("prunedHeight=%d", prunedHeight)
		}
		return nil
	})
	ownVerifier.Stop()
	// A pass publishes its height before it deletes the versions.
	clustertest.WaitUntil(t, func() error {
		if _, err := writer.Exec(fmt.Sprintf("SELECT * FROM items AS OF %d WHERE id = 1", height)); err == nil {
			return errors.New("the versions are not pruned")
		}
		if _, err := writer.Exec("SELECT * FROM ledger.transactions WHERE position = 1"); err == nil {
			return errors.New("the first segment of the ledger is not pruned")
		}
		return nil
	})

	t.Run("commit is retryable", func(t *testing.T) {
		_, err := committer.Exec("COMMIT")
		if err != nil { // The server may succeed with a retry of its own.
			require.EqualValues(t, 1213, sqlclient.GetErrorNumber(err), err)
		}
	})

	var requestCount atomic.Int64
	waitForever := func([]byte) ([]byte, error) {
		requestCount.Add(1)
		<-t.Context().Done()
		return nil, t.Context().Err()
	}
	network.StartNode("party1-verifier", proof.RoleVerifier, vfs.NewMem(), partynodetest.WaitForCancellation).Endpoint.Handle(
		verifierclient.HistoryService, verifierclient.NewHistoryHandler(map[verifierclient.HistoryStore]readthrough.Source{
			verifierclient.HistoryLedger: waitForever, verifierclient.HistoryState: waitForever, verifierclient.HistoryTransactionHashes: waitForever,
		}))
	require.Eventually(t, func() bool { return requestCount.Load() > 0 }, clustertest.Timeout, 10*time.Millisecond, "the request of a pruning pass")
	requireKill := func(name string, start func() (killStatement func() error)) {
		previousCount := requestCount.Load()
		killStatement := start()
		require.Eventually(t, func() bool { return requestCount.Load() > previousCount }, clustertest.Timeout, 10*time.Millisecond, name)
		err := killStatement()
		require.EqualValues(t, 1317, sqlclient.GetErrorNumber(err), "%s: %v", name, err)
	}
	requireKill("repeated key", func() func() error {
		conn := openConnection(t)
		executeStatements(t, conn, "SET idempotency_key = 'old'")
		return startStatement(conn, keyedInsert)
	})
	requireKill("overtaken statement", func() func() error {
		executeStatements(t, writer, "SELECT RELEASE_LOCK('gate')")
		return killOvertaken
	})
	requireTimeout := func(t *testing.T, conn *sqlclient.Conn, query string) {
		executeStatements(t, conn, "SET max_execution_time = 200")
		_, err := conn.Exec(query)
		require.EqualValues(t, 3024, sqlclient.GetErrorNumber(err), err)
	}
	t.Run("open transaction", func(t *testing.T) {
		t.Parallel()
		requireTimeout(t, reader, "SELECT MAX(price) FROM items")
	})
	for _, query := range []string{
		fmt.Sprintf("SELECT * FROM items AS OF %d", height),
		fmt.Sprintf("SELECT * FROM items AS OF %d WHERE id = 500", height),
		"SELECT * FROM LEDGER_HISTORY('items', 500)",
		"SELECT * FROM LEDGER_CHANGES('items', 1) WHERE ledger_position = 2",
		fmt.Sprintf("SELECT COUNT(*) FROM LEDGER_CHANGES('items', 1, %d)", height),
	} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			requireTimeout(t, openConnection(t), query)
		})
	}
}
