package upgrade_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

func TestUpgradedNodesKeepAndContinueARecoveryOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	const source = "party1-verifier"
	oldBinary, newBinary := filepath.Join(buildRelease(t, previousCommit), "vinterdb"), clustertest.BuildBinary(t, "cmd/vinterdb")
	network, directory := startReleasedNetwork(t, oldBinary, 2, 1), t.TempDir()
	waitForEpoch := func(epoch proof.Epoch, names ...string) {
		for _, name := range names {
			status := network.WaitForStatus(name, func(status httpapi.Status) bool { return status.Ready && status.Epoch == epoch })
			// The replica nodes stop for a while before they get their party's branch.
			for _, alarm := range status.Alarms {
				require.True(t, strings.HasSuffix(name, "-replica1") && alarm.Kind == alarmstore.KindConflictingRecovery, "node=%s, alarm=%+v", name, alarm)
			}
		}
	}
	// startLog abandons one table. It returns the approved recovery, and ends the log node when stop is called.
	startLog := func(binary, name string, stopPrevious func()) (proposalPath string, stop func()) {
		logDirectory, proposalPath := filepath.Join(directory, name), filepath.Join(directory, name+".json")
		logFlag := "--config=" + filepath.Join(logDirectory, name+".toml")
		runProgram(t, binary, "key", "init-log", name, "--output", logDirectory, fmt.Sprint("--address=127.0.0.1:", clustertest.ReservePorts(t, 3)))
		genesis, err := os.ReadFile(network.GenesisFile)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(logDirectory, governance.GenesisFileName), genesis, 0o600))
		runProgram(t, binary, "proposal", "create", "recover-fork", filepath.Join(logDirectory, governance.DescriptorFileName),
			"--config", network.GetNode(source).ConfigFile, "--output", proposalPath)
		for _, party := range network.Genesis.Parties {
			runProgram(t, binary, "proposal", "approve", proposalPath, "--genesis", network.GenesisFile, "--admin-key", network.GetKeyFile(party.Name))
		}
		_, err = network.OpenDB("party2-replica1").Exec("CREATE TABLE abandoned (id INT PRIMARY KEY)")
		require.NoError(t, err)
		stopPrevious()
		network.StopNodes(source)
		runProgram(t, binary, "log", "rebuild", proposalPath, logFlag, "--from", network.GetNode(source).DataDirectory)
		logNode := exec.CommandContext(t.Context(), binary, "log", logFlag)
		require.NoError(t, logNode.Start())
		stop = sync.OnceFunc(func() { _, _ = logNode.Process.Kill(), logNode.Wait() })
		t.Cleanup(stop)
		require.NoError(t, startRelease(network, network.GetNode(source), binary))
		network.WaitForStatus(source, func(status httpapi.Status) bool { return status.Height > 0 })
		return proposalPath, stop
	}
	upgradeNodes := func(epoch proof.Epoch, names ...string) {
		for _, name := range names {
			network.StopNodes(name)
			require.NoError(t, startRelease(network, network.GetNode(name), newBinary))
			waitForEpoch(epoch, name)
		}
	}
	installAnchor := func(proposalPath, name string) {
		member := network.GetNode(name)
		runProgram(t, newBinary, "anchor", proposalPath, "--config", member.ConfigFile, "--admin-key", network.GetKeyFile(member.Party))
	}

	// A node of this release stops for the quorum of the previous release, and needs its operator.
	upgradeNodes(1, "party2-replica1")
	proposalPath, stopLog := startLog(oldBinary, "first", func() { network.StopNodes("log1", "log2", "log3") })
	runProgram(t, oldBinary, "proposal", "submit", proposalPath, "--config", network.GetNode(source).ConfigFile)
	network.WaitForStatus("party2-replica1", func(status httpapi.Status) bool { return status.BranchState == string(anchor.Stopped) })
	nodeLog, err := os.ReadFile(network.GetNode("party2-replica1").LogFile)
	require.NoError(t, err)
	require.Contains(t, string(nodeLog), "does not follow a recovery of an earlier release")
	installAnchor(proposalPath, "party2-replica1")
	waitForEpoch(2, "party2-replica1")
	others := []string{source, "party2-verifier", "party1-replica1"}
	waitForEpoch(2, others...)
	replica, backupDirectory := network.GetNode("party1-replica1"), filepath.Join(directory, "backup")
	runProgram(t, oldBinary, "backup", "--genesis", network.GenesisFile, "--url", replica.HTTPURL, "--token", replica.Token, backupDirectory)
	upgradeNodes(2, others...)

	// Under the previous release's systemd units, a node has no file in the directory trust.
	for _, hasTrustDirectory := range []bool{true, false} {
		network.StopNodes(replica.Name)
		require.NoError(t, os.RemoveAll(replica.DataDirectory))
		if directory, keyName := filepath.Split(network.GetKeyFile(replica.Name)); !hasTrustDirectory {
			require.NoError(t, os.Remove(filepath.Join(directory, "trust", keyName+".branch-record")))
		}
		require.NoError(t, startRelease(network, replica, newBinary))
		network.WaitForStatus(replica.Name, func(status httpapi.Status) bool { return status.Ready && status.Epoch == 2 })
	}

	// The network still has the previous format version.
	proposalPath, _ = startLog(newBinary, "second", stopLog)
	installAnchor(proposalPath, source)
	installAnchor(proposalPath, "party2-replica1")
	waitForEpoch(3, append(others, "party2-replica1")...)
	_, err = network.OpenDB("party2-replica1").Exec("CREATE TABLE abandoned (id INT PRIMARY KEY)")
	require.NoError(t, err)

	// A backup from the first recovery's branch is restored after the second, and after the activation.
	runProgram(t, newBinary, network.ApproveProposal(replica.Name, "activate-format", fmt.Sprint(proof.FormatVersion))...)
	network.StopNodes(replica.Name)
	require.NoError(t, os.RemoveAll(replica.DataDirectory))
	runProgram(t, newBinary, "restore", "--config", replica.ConfigFile, backupDirectory)
	require.NoError(t, startRelease(network, replica, newBinary))
	waitForEpoch(3, replica.Name)
	_, err = network.OpenDB(replica.Name).Exec("INSERT INTO abandoned VALUES (1)")
	require.NoError(t, err)
}
