package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestClaimRefusesARowThatAnotherNodeHasLocked(t *testing.T) {
	const query = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE"
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 2, LogNodeCount: 1}})
	holder, claimant := network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party1-replica2", sqlclient.Options{})
	require.NoError(t, executeAll(holder, "CREATE TABLE jobs (id INT PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2)"))

	checkClaims := func(startStatement string) error {
		require.NoError(t, executeAll(claimant, "ROLLBACK", startStatement))
		require.NoError(t, executeAll(holder, "BEGIN", query))
		if err := executeAll(claimant, query+" NOWAIT"); sqlclient.GetErrorNumber(err) != 3572 {
			return fmt.Errorf("after %q: expected error 3572, actual: %w", startStatement, err)
		}
		freeID, err := claimant.QueryInt(query + " SKIP LOCKED")
		require.NoError(t, err)
		require.EqualValues(t, 2, freeID)
		require.NoError(t, executeAll(holder, "ROLLBACK"))
		return executeAll(claimant, query+" NOWAIT")
	}
	// The nodes may not have connected to the lease server yet, and one misses a poll if it stalls for lease.PollTimeout.
	// The periodic reports alone cannot pass roundCount consecutive rounds.
	const roundCount = 15
	startStatements := []string{"BEGIN", "START TRANSACTION READ ONLY", "SET autocommit = 1"}
	clustertest.WaitUntil(t, func() (err error) {
		for round := 0; round < roundCount && err == nil; round++ {
			err = checkClaims(startStatements[round%len(startStatements)])
		}
		return err
	})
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
	var violation error
	if executeAll(claimant, fmt.Sprintf(claim, 5000)) == nil {
		violation = errors.New("NOWAIT returned row 5000 of another transaction's FOR UPDATE")
	}
	bugtest.ExpectFailure(t, "journal/bugs/claims-ignore-rows-beyond-lock-limit.md", violation)
}

func TestBulkLocksDoNotHideASingleLockFromOtherNodes(t *testing.T) {
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 2, LogNodeCount: 1}})
	holder, claimant := network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party1-replica2", sqlclient.Options{})
	createJobs(t, holder)
	waitUntilLocked := func(id int) {
		clustertest.WaitUntil(t, func() error {
			if err := executeAll(claimant, fmt.Sprintf("SELECT id FROM jobs WHERE id = %d FOR UPDATE NOWAIT", id)); sqlclient.GetErrorNumber(err) != 3572 {
				return fmt.Errorf("id=%d: expected error 3572, actual: %w", id, err)
			}
			return nil
		})
	}
	for firstID := 1; firstID < lastJobID; firstID += 5000 {
		reader := network.Dial("party1-replica1", sqlclient.Options{})
		require.NoError(t, executeAll(reader, "BEGIN", fmt.Sprintf("SELECT COUNT(*) FROM jobs WHERE id >= %d FOR SHARE", firstID)))
		waitUntilLocked(firstID)
	}
	require.NoError(t, executeAll(holder, "BEGIN", fmt.Sprintf("SELECT id FROM jobs WHERE id = %d FOR UPDATE", lastJobID)))
	waitUntilLocked(lastJobID)
}
