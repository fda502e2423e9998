package upgrade_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
)

func TestUpgradedReplicaFollowsARecoveryFromVerifiersOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	oldBinary, newBinary := filepath.Join(buildRelease(t, previousCommit), "vinterdb"), clustertest.BuildBinary(t, "cmd/vinterdb")
	for name, submitter := range map[string]struct{ node, binary string }{
		"a verifier has the authorization":     {"party1-verifier", oldBinary},
		"a replica node has the authorization": {"party1-replica1", newBinary},
	} {
		t.Run(name, func(t *testing.T) {
			const upgraded, source = "party2-replica1", "party1-verifier"
			network, directory := startReleasedNetwork(t, oldBinary, 2, 1), t.TempDir()
			restartNode := func(name, binary string) {
				network.StopNodes(name)
				require.NoError(t, startRelease(network, network.GetNode(name), binary))
				network.WaitForStatus(name, func(status httpapi.Status) bool { return status.Ready })
			}
			restartNode(upgraded, newBinary)
			restartNode(submitter.node, submitter.binary)

			logDirectory, proposalPath := filepath.Join(directory, "new1"), filepath.Join(directory, "recovery.json")
			logFlag, submitterFlag := "--config="+filepath.Join(logDirectory, "new1.toml"), "--config="+network.GetNode(submitter.node).ConfigFile
			runProgram(t, submitter.binary, "key", "init-log", "new1", "--output", logDirectory, fmt.Sprint("--address=127.0.0.1:", clustertest.ReservePorts(t, 3)))
			genesis, err := os.ReadFile(network.GenesisFile)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(logDirectory, governance.GenesisFileName), genesis, 0o600))
			runProgram(t, submitter.binary, "proposal", "create", "recover-fork", filepath.Join(logDirectory, governance.DescriptorFileName), submitterFlag, "--output", proposalPath)
			for _, party := range network.Genesis.Parties {
				runProgram(t, submitter.binary, "proposal", "approve", proposalPath, "--genesis", network.GenesisFile, "--admin-key", network.GetKeyFile(party.Name))
			}
			_, err = network.OpenDB(upgraded).Exec("CREATE TABLE abandoned (id INT PRIMARY KEY)")
			require.NoError(t, err)
			height := network.WaitForStatus(upgraded, func(httpapi.Status) bool { return true }).Height
			network.WaitForStatus(source, func(status httpapi.Status) bool { return status.QuorumHeight >= height })

			network.StopNodes("log1", "log2", "log3", source)
			runProgram(t, submitter.binary, "log", "rebuild", proposalPath, logFlag, "--from", network.GetNode(source).DataDirectory)
			if submitter.binary == oldBinary { // Otherwise no log forms, so only the authorization can move the node.
				logNode := exec.CommandContext(t.Context(), oldBinary, "log", logFlag)
				require.NoError(t, logNode.Start())
				t.Cleanup(func() { _ = logNode.Wait() })
			}
			require.NoError(t, startRelease(network, network.GetNode(source), oldBinary))
			network.WaitForStatus(source, func(status httpapi.Status) bool { return status.Height > 0 })
			runProgram(t, submitter.binary, "proposal", "submit", proposalPath, submitterFlag)

			status := network.WaitForStatus(upgraded, func(status httpapi.Status) bool { return status.Epoch == 2 || status.Height < height })
			require.Empty(t, status.Alarms)
		})
	}
}
