package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func executeAll(conn *sqlclient.Conn, statements ...string) (err error) {
	for index := 0; index < len(statements) && err == nil; index++ {
		_, err = conn.Exec(statements[index])
	}
	return err
}

func TestContendedRows(t *testing.T) {
	const jobCount, workerCount, nodeCount = 200, 6, 3
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: nodeCount, LogNodeCount: 1}})
	var conns [workerCount]*sqlclient.Conn
	for index := range conns {
		conns[index] = network.Dial(fmt.Sprint("party1-replica", 1+index%nodeCount), sqlclient.Options{})
	}
	require.NoError(t, executeAll(conns[0], "CREATE TABLE jobs (id INT PRIMARY KEY, run_count INT, KEY (run_count))",
		fmt.Sprintf("INSERT INTO jobs WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < %d) SELECT id, 0 FROM ids", jobCount)))
	getCounter := func(t *testing.T, nodeName, name string) float64 {
		metrics, err := network.GetNode(nodeName).GetMetrics(t.Context())
		require.NoError(t, err)
		return metrics["vinterdb_"+name+"_total"]
	}

	t.Run("NOWAIT", func(t *testing.T) {
		const query = "SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT"
		// The nodes may not have connected to the lease server yet.
		clustertest.WaitUntil(t, func() error {
			require.NoError(t, executeAll(conns[1], "ROLLBACK"))
			if err := executeAll(conns[0], "BEGIN", query, query); err != nil {
				return err
			}
			if err := executeAll(conns[1], "BEGIN", query); sqlclient.GetErrorNumber(err) != 3572 {
				return fmt.Errorf("expected error 3572 at another node, actual: %w", err)
			}
			return nil
		})
		require.EqualValues(t, 3572, sqlclient.GetErrorNumber(executeAll(conns[nodeCount], "BEGIN", query)))
		require.EqualValues(t, 3572, sqlclient.GetErrorNumber(executeAll(conns[nodeCount], "SET @id = ("+query+")")))
		require.EqualValues(t, 3572, sqlclient.GetErrorNumber(executeAll(conns[nodeCount], "ROLLBACK", query)), "in autocommit mode")
		freeID, err := conns[nodeCount].QueryText("SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
		require.NoError(t, err)
		require.Equal(t, "2", freeID)
	})

	t.Run("SKIP LOCKED", func(t *testing.T) {
		var workers errgroup.Group
		var commitCount, abortCount atomic.Int64
		for _, conn := range conns {
			workers.Go(func() (err error) {
				for err == nil && commitCount.Load() < jobCount {
					var isCommitted bool
					isCommitted, err = runNextJob(conn)
					if isCommitted {
						commitCount.Add(1)
					} else if err != nil && sqlclient.ClassifyError(err) == sqlclient.Conflict {
						abortCount.Add(1)
						err = nil
					}
				}
				return err
			})
		}
		require.NoError(t, workers.Wait())
		t.Logf("%d aborts", abortCount.Load())
		require.Less(t, abortCount.Load(), int64(jobCount/20))
		for _, conn := range conns {
			require.NoError(t, executeAll(conn, "ROLLBACK"))
		}
		doneCount, err := conns[0].QueryInt("SELECT COUNT(*) FROM jobs WHERE run_count = 1")
		require.NoError(t, err)
		require.EqualValues(t, jobCount, doneCount)
	})

	t.Run("a conflict starts leases and write slots", func(t *testing.T) {
		const read, write = "SELECT run_count FROM jobs WHERE id = 1", "UPDATE jobs SET run_count = run_count + 1 WHERE id = 1"
		require.NoError(t, executeAll(conns[0], "BEGIN", read, write))
		require.NoError(t, executeAll(conns[1], write))
		require.Equal(t, sqlclient.Conflict, sqlclient.ClassifyError(executeAll(conns[0], "COMMIT")))
		receipt, err := conns[0].QueryText("SELECT LAST_RECEIPT()")
		require.NoError(t, err)
		require.Contains(t, receipt, `"aborted"`)
		require.Positive(t, getCounter(t, "party1-replica1", "early_aborts"))

		leaseCount := getCounter(t, "party1-replica3", "lease_requests")
		require.NoError(t, executeAll(conns[2], "BEGIN", read, write, "COMMIT", write))
		require.Equal(t, leaseCount+1, getCounter(t, "party1-replica3", "lease_requests"))
		require.EqualValues(t, 1, getCounter(t, "party1-replica3", "slot_commits"))
	})
}

func runNextJob(conn *sqlclient.Conn) (isCommitted bool, _ error) {
	if err := executeAll(conn, "BEGIN"); err != nil {
		return false, err
	}
	var id int64
	_, err := conn.Query("SELECT id FROM jobs WHERE run_count = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", func(row *sqlclient.Row) { id = row.Int(0) })
	if err == nil && id != 0 {
		err = executeAll(conn, fmt.Sprint("UPDATE jobs SET run_count = run_count + 1 WHERE id = ", id), "COMMIT")
	}
	return err == nil && id != 0, err
}
