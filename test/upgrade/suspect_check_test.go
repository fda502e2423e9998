package upgrade_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestStoredCheckWithAnExponentIsNotSuspect(t *testing.T) {
	t.Parallel()
	const replica = "party1-replica1"
	network := startReleasedNetwork(t, filepath.Join(buildRelease(t, version2Commit), "vinterdb"), 2, 1)
	conditions := []string{"price IN (1e6, 1)", "price BETWEEN 0.50 AND 1e9", "price BETWEEN quantity AND 1e6", "id < quantity + 1e3"}
	connection := network.Dial(replica, sqlclient.Options{})
	for index, condition := range conditions {
		_, err := connection.Exec(fmt.Sprintf("CREATE TABLE offers%d (id INT PRIMARY KEY, price DECIMAL(19,4), quantity INT, CHECK (%s)) POLICY (INSERT CHECK (%[2]s))", index, condition))
		require.NoError(t, err)
	}
	network.StopNodes(cluster.ListNames(network.Nodes)...)
	for _, member := range network.Nodes {
		require.NoError(t, startRelease(network, member, clustertest.BuildBinary(t, "cmd/vinterdb")))
	}
	network.StartAll()
	connection = network.Dial(replica, sqlclient.Options{})
	for index, condition := range conditions {
		suspectCount, err := connection.QueryInt("SELECT COUNT(*) FROM ledger.suspect_checks")
		require.NoError(t, err)
		require.Zero(t, suspectCount)
		_, err = connection.Exec(fmt.Sprintf("ALTER TABLE offers%d MODIFY price DECIMAL(20,4), MODIFY quantity BIGINT", index))
		require.NoError(t, err, "the bound owner needs no quorum to widen the columns of %s", condition)
		_, err = connection.Exec(fmt.Sprintf("ALTER TABLE offers%d SET POLICY (INSERT CHECK (%s), DELETE BY NONE)", index, condition))
		require.NoError(t, err, "the bound owner needs no quorum to add a rule to %s", condition)
	}
}
