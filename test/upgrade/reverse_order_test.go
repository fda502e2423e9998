package upgrade_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

// Upgraded nodes here follow log nodes and siblings of the previous release, and siblings of that release follow them.
func TestPartiesUpgradeBeforeTheLogUnderLoad(t *testing.T) {
	t.Parallel()
	newBinary := clustertest.BuildBinary(t, "cmd/vinterdb")
	network := startReleasedNetwork(t, filepath.Join(buildRelease(t, previousCommit), "vinterdb"), 2, 3)
	clustertest.RunSuccessfully(t, "vinterdb", "sql", "--dsn", network.GetNode("party1-replica1").DSN, "-e",
		`CREATE TABLE payments (id BIGINT AUTO_INCREMENT PRIMARY KEY, party VARCHAR(9));
		CREATE TABLE totals (id INT PRIMARY KEY, amount INT); INSERT INTO totals VALUES (1, 0)`)
	load := startPaymentLoad(t, network)
	for _, name := range []string{
		"party1-replica2", "party1-verifier", "party2-replica3", "party2-replica1", "party1-replica1", "party1-replica3", "log2",
		"party2-replica2", "log1", "party2-verifier", "log3",
	} {
		network.StopNodes(name)
		require.NoError(t, startRelease(network, network.GetNode(name), newBinary))
		network.WaitForStatus(name, func(status httpapi.Status) bool { return status.Ready })
		load.waitForReceipts(t)
		height := load.parties[0].lastReceipt.Load().Height
		for _, member := range network.Nodes {
			status := network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return status.Ready && !status.Stale && status.Height >= height })
			require.Empty(t, status.Alarms, "node=%s after the upgrade of %s", member.Name, name)
		}
	}
	load.isStopping.Store(true)
	require.NoError(t, load.clients.Wait())
}
