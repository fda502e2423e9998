package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// lockFixture has two connections to one node. Its table jobs is large enough for a parallel scan.
type lockFixture struct {
	t                *testing.T
	holder, claimant *sqlclient.Conn
}

const lastJobID = 20_000

func newLockFixture(t *testing.T) lockFixture {
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	fixture := lockFixture{t, network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party1-replica1", sqlclient.Options{})}
	require.NoError(t, executeAll(fixture.holder, "CREATE TABLE copies (id INT PRIMARY KEY, priority INT)", "INSERT INTO copies VALUES (1, 0)"))
	createJobs(t, fixture.holder)
	return fixture
}

// createJobs uses small transactions, because a replica becomes stale if one takes seconds to apply.
func createJobs(t *testing.T, connection *sqlclient.Conn) {
	require.NoError(t, executeAll(connection, "CREATE TABLE jobs (id INT PRIMARY KEY, code INT UNIQUE, priority INT)"))
	var values []string
	for id := 1; id <= lastJobID; id++ {
		values = append(values, fmt.Sprintf("(%d, %d, %d)", id, -id, id))
	}
	for chunk := range slices.Chunk(values, 500) {
		require.NoError(t, executeAll(connection, "INSERT INTO jobs VALUES "+strings.Join(chunk, ",")))
	}
}

// assertLockedRows runs statements in the holder, checks rows 1, 2 and lastJobID of jobs, and rolls back.
func (fixture lockFixture) assertLockedRows(expectedIDs []int, statements ...string) {
	fixture.t.Helper()
	require.NoError(fixture.t, executeAll(fixture.holder, statements...))
	assert.Equal(fixture.t, expectedIDs, fixture.listLockedRows(), "after %q", statements)
	require.NoError(fixture.t, executeAll(fixture.holder, "ROLLBACK"))
	assert.Empty(fixture.t, fixture.listLockedRows(), "after the rollback of %q", statements)
}

func (fixture lockFixture) listLockedRows() (ids []int) {
	for _, id := range []int{1, 2, lastJobID} {
		if err := executeAll(fixture.claimant, fmt.Sprintf("SELECT id FROM jobs WHERE id = %d FOR UPDATE NOWAIT", id)); err != nil {
			require.EqualValues(fixture.t, 3572, sqlclient.GetErrorNumber(err), err)
			ids = append(ids, id)
		}
	}
	return ids
}

func TestWriteStatementLocksTheRowsThatItSelectsForUpdate(t *testing.T) {
	fixture := newLockFixture(t)
	for _, statement := range []string{
		"INSERT INTO copies SELECT 2, priority FROM jobs WHERE %s",
		"INSERT INTO copies VALUES (2, (SELECT priority FROM jobs WHERE %s))",
		"INSERT INTO copies VALUES (1, 0) ON DUPLICATE KEY UPDATE priority = (SELECT priority FROM jobs WHERE %s)",
		"REPLACE INTO copies SELECT 1, SUM(priority) FROM jobs WHERE %s",
		"UPDATE copies SET priority = (SELECT priority FROM jobs WHERE %s) WHERE id = 1",
		"UPDATE copies, (SELECT id FROM jobs WHERE %s) AS job SET priority = job.id",
		"DELETE FROM copies WHERE id = 1 AND EXISTS (SELECT 1 FROM jobs WHERE %s)",
	} {
		// The first two conditions allow a deferred lookup, and the last needs a scan.
		for _, condition := range []string{"id = %d", "code = -%d", "priority = %d"} {
			condition = fmt.Sprintf(condition, lastJobID)
			fixture.assertLockedRows(nil, "BEGIN", fmt.Sprintf(statement, condition))
			fixture.assertLockedRows([]int{lastJobID}, "BEGIN", fmt.Sprintf(statement, condition+" FOR UPDATE"))
			fixture.assertLockedRows([]int{lastJobID}, "BEGIN", fmt.Sprintf(statement, condition+" FOR SHARE"))
		}
	}
}

func TestLargeSelectionLeavesLocksForWrites(t *testing.T) {
	newLockFixture(t).assertLockedRows([]int{1, 2, lastJobID}, "BEGIN", "SELECT COUNT(*) FROM jobs WHERE id <= 5000 FOR SHARE",
		fmt.Sprintf("DELETE FROM jobs WHERE id = %d", lastJobID))
}

func TestReadOnlyTransactionLocksRows(t *testing.T) {
	fixture := newLockFixture(t)
	require.NoError(t, executeAll(fixture.holder, "SET SESSION TRANSACTION READ ONLY"))
	for _, clause := range []string{"FOR SHARE", "FOR UPDATE"} {
		query := fmt.Sprintf("SELECT COUNT(*) FROM jobs WHERE priority IN (1, %d) %s", lastJobID, clause)
		fixture.assertLockedRows([]int{1, lastJobID}, "BEGIN", query)
		fixture.assertLockedRows([]int{1, lastJobID}, "SET autocommit = 0", query)
		fixture.assertLockedRows(nil, "SET autocommit = 1", query)
	}
}

func TestSharedLockAppliesToItsQueryBlock(t *testing.T) {
	fixture := newLockFixture(t)
	require.NoError(t, executeAll(fixture.holder, "CREATE VIEW shared_jobs AS SELECT id FROM jobs FOR SHARE",
		"CREATE VIEW urgent_jobs AS SELECT id FROM jobs WHERE priority > (SELECT priority FROM jobs WHERE id = 1)"))
	fixture.assertLockedRows(nil, "BEGIN", "SELECT id FROM shared_jobs WHERE id = 1")
	fixture.assertLockedRows([]int{2}, "BEGIN", "SELECT id FROM urgent_jobs WHERE id = 2 FOR SHARE")
	fixture.assertLockedRows([]int{2}, "BEGIN", "SELECT id FROM jobs WHERE id = 1 UNION SELECT id FROM jobs WHERE id = 2 FOR SHARE")
}

func TestRepeatedVisitsOfARowCountAsOneLock(t *testing.T) {
	const join = "SELECT SUM(locked.priority) FROM jobs LEFT JOIN jobs AS locked ON locked.id = 1 + jobs.id DIV 15000 FOR UPDATE OF locked"
	fixture := newLockFixture(t)
	fixture.assertLockedRows([]int{1, 2}, "BEGIN", join)
	fixture.assertLockedRows([]int{1, 2}, "BEGIN", join+" NOWAIT")
}

func TestSourceRowsOfAWriteHaveASeparateLockLimit(t *testing.T) {
	fixture := newLockFixture(t)
	for _, statement := range []string{"DELETE FROM jobs WHERE id > %d", "SELECT id FROM jobs WHERE id > %d FOR UPDATE", "SELECT id FROM jobs WHERE id > %d FOR SHARE"} {
		fixture.assertLockedRows([]int{1, 2, lastJobID}, "BEGIN", "INSERT INTO copies SELECT 2, SUM(priority) FROM jobs WHERE id <= 5000 FOR SHARE",
			fmt.Sprintf(statement, lastJobID-1000))
	}
}

func TestWriteStatementLocksNoSourceRowsWithoutALockingClause(t *testing.T) {
	fixture := newLockFixture(t)
	require.NoError(t, executeAll(fixture.holder, "CREATE VIEW locked_jobs AS SELECT * FROM jobs FOR UPDATE",
		"CREATE VIEW first_jobs AS SELECT * FROM jobs WHERE id = 1 UNION SELECT * FROM jobs WHERE id = 2 FOR UPDATE"))
	for _, view := range []string{"locked_jobs", "first_jobs"} {
		fixture.assertLockedRows(nil, "BEGIN", "INSERT INTO copies SELECT 2, SUM(priority) FROM "+view)
	}
	const update = "UPDATE copies SET priority = (SELECT priority FROM jobs WHERE %s) + (SELECT priority FROM jobs WHERE %s) WHERE id = 1"
	for _, conditions := range [][2]string{
		{"id = 1 FOR UPDATE", "id = 2"}, {"code = -2", "code = -1 FOR SHARE"}, {"id = NULLIF(copies.priority, 0)", "id = 1 FOR UPDATE"},
	} {
		fixture.assertLockedRows([]int{1}, "BEGIN", fmt.Sprintf(update, conditions[0], conditions[1]))
	}
}
