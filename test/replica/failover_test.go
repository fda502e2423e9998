package replica_test

import (
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

func isReady(status httpapi.Status) bool { return status.Ready }

func queryText(t testing.TB, db *sql.DB, query string, arguments ...any) (text string) {
	t.Helper()
	require.NoError(t, db.QueryRow(query, arguments...).Scan(&text))
	return text
}

func TestClientReadsItsWritesOnASiblingThatWasPaused(t *testing.T) {
	network := startOneParty(t)
	writer, reader := network.OpenDB(replicaNames[0]), network.OpenDB(replicaNames[2])
	executeStatements(t, writer, "CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT INTO counter VALUES (1, 0)")
	expected, unlabeledCount := 0, 0
	// One commit is released by the timeout; several outlast the mark and no longer wait at all.
	for _, pausedCommitCount := range []int{0, 0, 1, 0, 5, 0} {
		if pausedCommitCount > 0 {
			require.NoError(t, network.SignalNodes(syscall.SIGSTOP, replicaNames[2]))
		}
		for range max(1, pausedCommitCount) {
			executeStatements(t, writer, "UPDATE counter SET n = n + 1 WHERE id = 1")
			expected++
		}
		require.NoError(t, network.SignalNodes(syscall.SIGCONT, replicaNames[2]))
		var actual int
		var isStale bool
		require.NoError(t, reader.QueryRow("SELECT n, LEDGER_IS_STALE() FROM counter").Scan(&actual, &isStale))
		if !isStale {
			unlabeledCount++
			require.Equal(t, expected, actual)
		}
		network.WaitForStatus(replicaNames[2], isReady)
	}
	require.Positive(t, unlabeledCount)
}

// Each update is a small batch, which a sibling acknowledges on arrival, but its replay rewrites a large row.
func TestReadWaitsForTheReplayOfAnAcknowledgedBatch(t *testing.T) {
	network := startOneParty(t)
	executeStatements(t, network.OpenDB(replicaNames[0]),
		"CREATE TABLE counter (id INT PRIMARY KEY, n INT, padding MEDIUMBLOB)", "INSERT INTO counter VALUES (1, 0, REPEAT('x', 2000000))")
	writer, readers := network.OpenDB(replicaNames[0]), []*sql.DB{network.OpenDB(replicaNames[1]), network.OpenDB(replicaNames[2])}
	for expected := 1; expected <= 40; expected++ {
		executeStatements(t, writer, "UPDATE counter SET n = n + 1 WHERE id = 1")
		require.Equal(t, fmt.Sprint(expected), queryText(t, readers[expected%2], "SELECT n FROM counter WHERE id = 1"))
	}
}

func TestRepeatedCommitIsAnsweredOnlyWhenSiblingsCannotMissIt(t *testing.T) {
	for _, repetition := range []string{"INSERT INTO items VALUES (1)", "SELECT LEDGER_OUTCOME('order')"} {
		t.Run(strings.Fields(repetition)[0], func(t *testing.T) {
			network := startOneParty(t)
			first, second, reader := network.OpenDB(replicaNames[0]), network.OpenDB(replicaNames[0]), network.OpenDB(replicaNames[2])
			executeStatements(t, first, "CREATE TABLE items (id INT PRIMARY KEY)")
			for _, db := range []*sql.DB{first, second, reader} {
				db.SetMaxOpenConns(1)
				executeStatements(t, db, "SET idempotency_key = 'order'")
			}
			network.IsolateNodes(replicaNames[2])
			firstResult := make(chan error, 1)
			go func() {
				_, err := first.Exec("INSERT INTO items VALUES (1)")
				firstResult <- err
			}()
			clustertest.WaitUntil(t, func() error { return second.QueryRow("SELECT id FROM items").Scan(new(int)) })

			executeStatements(t, second, repetition)
			require.Equal(t, "1", queryText(t, reader, "SELECT LEDGER_IS_STALE()"), "the cut-off node lacks an acknowledged commit")
			require.NoError(t, <-firstResult)
		})
	}
}

func TestSiblingResolvesOutcomesWhileTheOriginIsDown(t *testing.T) {
	network := startOneParty(t)
	origin, sibling := network.OpenDB(replicaNames[2]), network.OpenDB(replicaNames[0])
	origin.SetMaxOpenConns(1)
	sibling.SetMaxOpenConns(1)
	executeStatements(t, origin, "CREATE TABLE items (id INT PRIMARY KEY)", "SET idempotency_key = 'saved'", "INSERT INTO items VALUES (1)")
	var receipt struct {
		TransactionHash string `json:"transaction_hash"`
	}
	require.NoError(t, json.Unmarshal([]byte(queryText(t, origin, "SELECT LAST_RECEIPT()")), &receipt))

	executeStatements(t, origin, "SET idempotency_key = 'lost'", "BEGIN", "INSERT INTO items VALUES (2)")
	network.IsolateNodes(replicaNames[2])
	_, err := origin.Exec("COMMIT")
	require.EqualValues(t, 1180, sqlclient.GetErrorNumber(err), err)
	lostHash := regexp.MustCompile("[0-9a-f]{64}").FindString(err.Error())

	for _, keyOrHash := range []string{"saved", receipt.TransactionHash, strings.ToUpper(receipt.TransactionHash)} {
		require.Contains(t, queryText(t, sibling, "SELECT LEDGER_OUTCOME(?)", keyOrHash), receipt.TransactionHash)
	}
	require.Equal(t, "pending", queryText(t, origin, "SELECT LEDGER_OUTCOME('lost')"))
	require.Equal(t, "not_committed", queryText(t, sibling, "SELECT LEDGER_OUTCOME('lost')"))
	require.Equal(t, "pending", queryText(t, sibling, "SELECT LEDGER_OUTCOME(?)", lostHash))
	clustertest.WaitUntil(t, func() error {
		if actual := queryText(t, sibling, "SELECT LEDGER_OUTCOME(?)", lostHash); actual != "not_committed" {
			return fmt.Errorf("outcome=%s", actual)
		}
		return nil
	})
	executeStatements(t, sibling, "SET idempotency_key = 'lost'", "INSERT INTO items VALUES (3)")

	network.Network.Heal()
	network.WaitForStatus(replicaNames[2], isReady)
	executeStatements(t, origin, "INSERT INTO items VALUES (4)")
	require.Equal(t, "1,3,4", queryText(t, origin, "SELECT GROUP_CONCAT(id ORDER BY id) FROM items"))
}

func TestUnknownReservationIsNotReportedAsTheInsertsOutcome(t *testing.T) {
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	origin := network.OpenDB(replicaNames[0])
	// The INSERT reserves nothing if the node notices the pause first.
	clustertest.WaitUntil(t, func() error {
		network.WaitForStatus(replicaNames[0], isReady)
		executeStatements(t, origin, "DROP TABLE IF EXISTS items", "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY)")
		require.NoError(t, network.SignalNodes(syscall.SIGSTOP, "log1"))
		_, err := origin.Exec("INSERT INTO items VALUES ()")
		require.NoError(t, network.SignalNodes(syscall.SIGCONT, "log1"))
		if err == nil {
			return errors.New("the INSERT committed before the log paused")
		}
		require.Equal(t, sqlclient.Unavailable, sqlclient.ClassifyError(err), err)
		require.NotRegexp(t, "[0-9a-f]{64}", err.Error())
		if !strings.Contains(err.Error(), "reservation") {
			return err
		}
		return nil
	})
}

func TestEmptyDiskStartsFromASnapshotAndARecentDiskReplays(t *testing.T) {
	const batchCount = 1100
	network := startOneParty(t)
	db, emptied := network.OpenDB(replicaNames[0]), network.GetNode(replicaNames[1])
	executeStatements(t, db, "CREATE TABLE items (id INT PRIMARY KEY AUTO_INCREMENT)")
	// A node that is killed before its first ledger write has an empty disk too.
	clustertest.WaitUntil(t, func() error {
		path := filepath.Join(network.GetNode(replicaNames[2]).DataDirectory, "ledger", "0000000001.segment")
		if content, _ := os.ReadFile(path); !strings.Contains(string(content), "items") {
			return fmt.Errorf("%s does not contain the table definition", path)
		}
		return nil
	})
	network.KillNodes(replicaNames[1:]...)
	require.NoError(t, os.RemoveAll(emptied.DataDirectory))
	for range batchCount {
		executeStatements(t, db, "INSERT INTO items VALUES ()")
	}
	network.StartNodes(replicaNames[1:]...)
	for _, name := range replicaNames[1:] {
		require.Equal(t, fmt.Sprint(batchCount, batchCount), queryText(t, network.OpenDB(name), "SELECT CONCAT(COUNT(*), ' ', MAX(id)) FROM items"))
		logText, err := os.ReadFile(network.GetNode(name).LogFile)
		require.NoError(t, err)
		require.Equal(t, name == emptied.Name, strings.Contains(string(logText), "installed a verified snapshot"), "node=%s", name)
	}
}
