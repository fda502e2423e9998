package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestClaimRefusesARowThatAnotherNodeHasClaimed(t *testing.T) {
	const query = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE"
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 2, LogNodeCount: 1}})
	holder, claimant := network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party1-replica2", sqlclient.Options{})
	require.NoError(t, executeAll(holder, "CREATE TABLE jobs (id INT PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2)"))

	checkClaims := func(startStatement string) error {
		require.NoError(t, executeAll(claimant, "ROLLBACK", startStatement))
		// ROLLBACK does not wait until the lease server has the release. A party's leases do not expire for its own nodes.
		clustertest.WaitUntil(t, func() error { return executeAll(holder, "ROLLBACK", "BEGIN", query+" NOWAIT") })
		if err := executeAll(claimant, query+" NOWAIT"); sqlclient.GetErrorNumber(err) != 3572 {
			return fmt.Errorf("after %q: expected error 3572, actual: %w", startStatement, err)
		}
		freeID, err := claimant.QueryInt(query + " SKIP LOCKED")
		require.NoError(t, err)
		require.EqualValues(t, 2, freeID)
		require.NoError(t, executeAll(holder, "ROLLBACK"))
		clustertest.WaitUntil(t, func() error { return executeAll(claimant, query+" NOWAIT") })
		return nil
	}
	// The nodes may not have connected to the lease server yet.
	clustertest.WaitUntil(t, func() error { return checkClaims("BEGIN") })
	for range 5 {
		for _, startStatement := range []string{"BEGIN", "START TRANSACTION READ ONLY", "SET autocommit = 1"} {
			require.NoError(t, checkClaims(startStatement))
		}
	}
}

func TestClaimRefusesRowsOfWritesSharedLocksAndLargeSelections(t *testing.T) {
	const claim = "SELECT id FROM jobs WHERE id = %d FOR UPDATE NOWAIT"
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	holder, claimant := network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party1-replica1", sqlclient.Options{})
	var values, lookups []string
	for id := 5000; id > 0; id-- {
		values = append(values, fmt.Sprintf("(%d, %d)", id, id))
		lookups = append(lookups, fmt.Sprintf("SELECT * FROM jobs WHERE id = %d FOR UPDATE", id))
	}
	require.NoError(t, executeAll(holder, "CREATE TABLE jobs (id INT PRIMARY KEY, priority INT)", "INSERT INTO jobs VALUES "+strings.Join(values, ","),
		"CREATE VIEW job_ids AS SELECT id FROM jobs"))
	assertLocked := func(connection *sqlclient.Conn, description string) {
		assert.EqualValues(t, 3572, sqlclient.GetErrorNumber(executeAll(connection, fmt.Sprintf(claim, 1))), description)
	}
	for _, statements := range [][]string{
		{"SELECT * FROM jobs WHERE id <= 1100 ORDER BY priority LIMIT 1 FOR UPDATE"},
		lookups[len(lookups)-1100:],
		{"UPDATE jobs SET priority = 0 WHERE id = 1"},
		{"UPDATE jobs SET priority = priority + 1 WHERE priority = 1"},
		{"DELETE FROM jobs WHERE id = 1"},
		{"REPLACE INTO jobs VALUES (1, 0)"},
		{"INSERT INTO jobs VALUES (1, 0) ON DUPLICATE KEY UPDATE priority = 0"},
		{"SELECT * FROM jobs WHERE id = 1 FOR SHARE"},
		{"SELECT COUNT(*) FROM job_ids WHERE id < 100 LOCK IN SHARE MODE"},
	} {
		require.NoError(t, executeAll(holder, append([]string{"BEGIN"}, statements...)...))
		assertLocked(claimant, statements[0])
		require.NoError(t, executeAll(claimant, fmt.Sprintf(claim, 2000)), statements[0])
		require.NoError(t, executeAll(holder, fmt.Sprintf(claim, 1), "ROLLBACK"), statements[0])
		require.NoError(t, executeAll(claimant, "BEGIN", fmt.Sprintf(claim, 1), "ROLLBACK"), statements[0])
	}
	for _, connection := range []*sqlclient.Conn{holder, claimant} {
		require.NoError(t, executeAll(connection, "BEGIN", "SELECT * FROM jobs WHERE id = 1 FOR SHARE"))
	}
	assertLocked(holder, "two shared locks")

	require.NoError(t, executeAll(holder, "SELECT COUNT(*) FROM jobs FOR UPDATE"))
	require.EqualValues(t, 3572, sqlclient.GetErrorNumber(executeAll(claimant, fmt.Sprintf(claim, 5000))), "the last row of a large FOR UPDATE")
}

func TestClaimAcceptsItsOwnLockBeforeARemoteLock(t *testing.T) {
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 2, LogNodeCount: 1}})
	first, second := network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party1-replica2", sqlclient.Options{})
	require.NoError(t, executeAll(first, "CREATE TABLE jobs (id INT PRIMARY KEY, state INT)", "INSERT INTO jobs VALUES (1, 0)", "BEGIN", "UPDATE jobs SET state = 1"))
	require.NoError(t, executeAll(second, "BEGIN", "SELECT * FROM jobs FOR UPDATE"))
	for _, option := range []string{"NOWAIT", "SKIP LOCKED"} {
		id, err := first.QueryInt("SELECT id FROM jobs FOR UPDATE " + option)
		require.NoError(t, err)
		require.EqualValues(t, 1, id)
	}
}
