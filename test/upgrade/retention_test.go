package upgrade_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

func hasFile(member cluster.Node, pattern string) bool {
	paths, _ := filepath.Glob(filepath.Join(member.DataDirectory, pattern))
	return len(paths) > 0
}

func TestUpgradedDirectoriesArePrunedAndSealedInPlaceDespiteKills(t *testing.T) {
	t.Parallel()
	oldBinary, newBinary := filepath.Join(buildRelease(t, version1Commit), "vinterdb"), clustertest.BuildBinary(t, "cmd/vinterdb")
	network := clustertest.Start(t, cluster.Options{
		Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}, Binary: oldBinary,
		EditGenesis: func(genesis *proof.Genesis) {
			genesis.Limits.ConflictWindowWrites = 2000
			genesis.Version, genesis.Limits = 1, genesis.Limits.ConvertToVersion(1)
		},
	})
	replica, verifier := network.GetNode("party1-replica1"), network.GetNode("party1-verifier")
	runSQL := func(script string) string {
		return clustertest.RunSuccessfully(t, "vinterdb", "sql", "--dsn", replica.DSN, "-e", script)
	}
	const update = "UPDATE prices SET price = price + id;"
	rows := make([]string, 500)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, 0, REPEAT('x', 400))", id)
	}
	height := runSQL("CREATE TABLE prices (id INT PRIMARY KEY, price INT, note TEXT, KEY (price)); INSERT INTO prices VALUES " +
		strings.Join(rows, ", ") + ";" + update + "SELECT LEDGER_HEIGHT();" + strings.Repeat(update, 40))

	startNode := func(member cluster.Node) {
		require.NoError(t, startRelease(network, member, newBinary))
		require.Empty(t, network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return status.Ready }).Alarms)
	}
	upgradeAllNodes(t, network)
	waitForActivation(t, network)
	for _, member := range []cluster.Node{verifier, replica} {
		require.False(t, hasFile(member, "default-retention"), "an upgraded directory keeps its history by default")
		config, err := nodeconfig.Load(member.ConfigFile)
		require.NoError(t, err)
		config.Storage.HistoryRetention = nodeconfig.Retention(time.Second)
		require.NoError(t, nodeconfig.Write(member.ConfigFile, config))
		network.StopNodes(member.Name)
		require.NoError(t, startRelease(network, member, newBinary))
		require.Eventually(t, func() bool { return hasFile(member, "state/logs/*.pruned*") }, clustertest.Timeout, 100*time.Microsecond)
		network.KillNodes(member.Name)
		startNode(member)
		runSQL(strings.Repeat(update, 15)) // This moves the conflict window beyond the files of the earlier release.
		network.StopNodes(member.Name)
		startNode(member)
	}
	for _, member := range []cluster.Node{verifier, replica} {
		clustertest.WaitUntil(t, func() error {
			runSQL(update)
			if hasFile(member, "state/logs/table-64.records") || hasFile(member, "ledger/0000000001.segment") {
				return fmt.Errorf("%s still has a file of the earlier release", member.Name)
			}
			return nil
		})
	}
	require.Equal(t, fmt.Sprint(499*500/2), runSQL("SELECT SUM(price) FROM prices AS OF "+height))
	for _, member := range []cluster.Node{verifier, replica} {
		require.Empty(t, network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return status.Ready }).Alarms)
	}
}
