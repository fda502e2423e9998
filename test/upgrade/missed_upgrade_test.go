package upgrade_test

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

// waitForActivation activates the latest version, and waits until the running replica nodes have it.
func waitForActivation(t *testing.T, network *clustertest.Cluster, stoppedNames ...string) {
	clustertest.WaitUntil(t, func() error {
		if result := submitActivation(t, network); result.ExitCode != 0 {
			return fmt.Errorf("activate version %d: %s", proof.FormatVersion, result.Stderr)
		}
		return nil
	})
	for _, replica := range network.ListNodes(proof.RoleReplica) {
		if !slices.Contains(stoppedNames, replica.Name) {
			network.WaitForStatus(replica.Name, func(status httpapi.Status) bool { return status.FormatVersion == proof.FormatVersion })
		}
	}
}

func TestNodeThatMissedTheUpgradeStopsUntilItIsUpgraded(t *testing.T) {
	oldBinary, newBinary := filepath.Join(buildRelease(t, previousCommit), "vinterdb"), clustertest.BuildBinary(t, "cmd/vinterdb")
	network, outdatedNames := startReleasedNetwork(t, oldBinary, 3, 1), []string{"log3", "party3-verifier", "party3-replica1"}
	startUpgradedNode := func(member cluster.Node) {
		require.NoError(t, network.StartNode(member.Name, append([]string{newBinary}, member.Command[1:]...)...))
	}
	network.StopNodes(cluster.ListNames(network.Nodes)...)
	for _, member := range network.Nodes {
		if !slices.Contains(outdatedNames, member.Name) {
			startUpgradedNode(member)
		}
	}
	network.WaitForStatus("party1-replica1", func(status httpapi.Status) bool { return status.Ready })
	waitForActivation(t, network, outdatedNames...)
	_, err := network.OpenDB("party1-replica1").Exec("CREATE TABLE created_later (id INT PRIMARY KEY)")
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	for _, name := range outdatedNames {
		outdated := exec.CommandContext(ctx, oldBinary, network.GetNode(name).Command[1:]...)
		output, _ := outdated.CombinedOutput()
		require.Equal(t, cli.ExitError, outdated.ProcessState.ExitCode(), "node=%s: %s", name, output)
		require.Contains(t, string(output), "upgrade VinterDB")
		startUpgradedNode(network.GetNode(name))
		status := network.WaitForStatus(name, func(status httpapi.Status) bool { return status.Ready && status.FormatVersion == proof.FormatVersion })
		require.Empty(t, status.Alarms, "node=%s", name)
	}
	_, err = network.OpenDB("party3-replica1").Exec("INSERT INTO created_later VALUES (1)")
	require.NoError(t, err)
}
