package schema_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestNoPartyUsesUpAnothersAutoIncrementValues(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology})
	owner, concurrent := network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party2-replica1", sqlclient.Options{})
	// executeAll returns LAST_INSERT_ID() once both parties have applied the statements.
	executeAll := func(conn *sqlclient.Conn, statements ...string) string {
		t.Helper()
		for _, statement := range statements {
			_, err := conn.Exec(statement)
			require.NoError(t, err, statement)
		}
		height, err := conn.QueryText("SELECT LEDGER_HEIGHT()")
		require.NoError(t, err)
		for _, waiter := range []*sqlclient.Conn{owner, concurrent} {
			_, err := waiter.QueryText("SELECT WAIT_FOR_HEIGHT(" + height + ", 60)")
			require.NoError(t, err)
		}
		id, err := conn.QueryText("SELECT LAST_INSERT_ID()")
		require.NoError(t, err)
		return id
	}
	executeAll(owner, "CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY, amount INT) POLICY (ALTER BY QUORUM)",
		"CREATE TABLE narrow (id TINYINT AUTO_INCREMENT PRIMARY KEY)")

	path := filepath.Join(t.TempDir(), "events.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,amount\n5000,1\n2147483647,2\n"), 0o600))
	clustertest.RunSuccessfully(t, "vinterdb", "import", path, "--dsn", network.GetNode("party2-replica1").DSN, "--table=events", "--dry-run")
	executeAll(concurrent, "BEGIN", "INSERT INTO events VALUES (2147483647, 0)", "ROLLBACK", "INSERT INTO events VALUES (2147483647, 0)")
	_, err := concurrent.Exec("ALTER TABLE events AUTO_INCREMENT = 2147483647")
	require.EqualValues(t, 1644, sqlclient.GetErrorNumber(err), err)
	require.Equal(t, "1", executeAll(owner, "INSERT INTO events VALUES (NULL, 0)"))

	// The other party can skip the common half of the values, and no more.
	executeAll(concurrent, "INSERT INTO narrow VALUES (63)", "INSERT INTO narrow VALUES (65), (127)")
	require.Equal(t, "66", executeAll(owner, "INSERT INTO narrow VALUES (NULL)"))
	require.Equal(t, "64", executeAll(concurrent, "INSERT INTO narrow VALUES (NULL)"))
}

func TestEarlierVotersNodeAppliesTheAutoIncrementOption(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology})
	first, last := network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party2-replica1", sqlclient.Options{})
	// execute runs statement on conn and waits until both nodes have applied it.
	execute := func(conn *sqlclient.Conn, statement string) {
		t.Helper()
		_, err := conn.Exec(statement)
		require.NoError(t, err, statement)
		height, err := conn.QueryText("SELECT LEDGER_HEIGHT()")
		require.NoError(t, err)
		for _, waiter := range []*sqlclient.Conn{first, last} {
			_, err := waiter.QueryText("SELECT WAIT_FOR_HEIGHT(" + height + ", 60)")
			require.NoError(t, err)
		}
	}
	generateID := func() string {
		execute(first, "INSERT INTO events VALUES ()")
		id, err := first.QueryText("SELECT LAST_INSERT_ID()")
		require.NoError(t, err)
		return id
	}
	execute(first, "CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY) POLICY (ALTER BY QUORUM)")
	require.Equal(t, "1", generateID())
	const alteration = "ALTER TABLE events ADD fee INT, AUTO_INCREMENT = 7000"
	_, err := first.Exec(alteration)
	require.EqualValues(t, 1644, sqlclient.GetErrorNumber(err), err)
	execute(last, alteration)
	require.Equal(t, "7000", generateID())

	// The option alone is a vote too. The first value is inside the node's block.
	for _, expected := range []string{"7010", "90000"} {
		_, err = first.Exec("ALTER TABLE events AUTO_INCREMENT = " + expected)
		require.EqualValues(t, 1644, sqlclient.GetErrorNumber(err), err)
		execute(last, "ALTER TABLE events AUTO_INCREMENT = "+expected)
		require.Equal(t, expected, generateID())
	}

	// A node that runs no schema statement discards its block, with and without a job.
	execute(last, "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, amount INT)")
	execute(first, "INSERT INTO orders () VALUES ()")
	for index, clause := range []string{"", "ADD INDEX (amount), "} {
		expected := strconv.Itoa(5000 * (index + 1))
		execute(last, "ALTER TABLE orders "+clause+"AUTO_INCREMENT = "+expected)
		execute(first, "INSERT INTO orders () VALUES ()")
		actual, err := first.QueryText("SELECT LAST_INSERT_ID()")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
