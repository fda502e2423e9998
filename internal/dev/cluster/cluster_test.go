package cluster_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

func newOptions(t *testing.T, topology cluster.Topology) cluster.Options {
	topology.BasePort = clustertest.ReservePorts(t, topology.CountPorts())
	return cluster.Options{Topology: topology, DataDirectory: t.TempDir(), Binary: "/bin/sh"}
}

func TestReopeningKeepsKeysAndSettings(t *testing.T) {
	options := newOptions(t, clustertest.SmallTopology)
	options.RoundTrip, options.CacheMiB = time.Millisecond, 77
	first, err := cluster.Open(options)
	require.NoError(t, err)
	_, err = cluster.Open(options)
	require.ErrorContains(t, err, "in use by another")
	require.NoError(t, first.Close())

	second, err := cluster.Open(cluster.Options{DataDirectory: options.DataDirectory, Binary: options.Binary})
	require.NoError(t, err)
	require.NoError(t, second.Close())
	require.Equal(t, first.Manifest, second.Manifest)
	require.Equal(t, first.Genesis.NetworkID(), second.Genesis.NetworkID())
	config, err := nodeconfig.Load(second.Nodes[1].ConfigFile)
	require.NoError(t, err)
	require.Equal(t, 77, config.Storage.CacheMiB)
	require.Empty(t, config.PeerAddresses)

	options.PartyCount = 3
	_, err = cluster.Open(options)
	require.ErrorContains(t, err, "holds a network with parties=2")
}

func TestFortyPartiesFitThePortRange(t *testing.T) {
	network, err := cluster.Open(newOptions(t, cluster.Topology{PartyCount: 40, ReplicaCount: 3, LogNodeCount: 5}))
	require.NoError(t, err)
	require.NoError(t, network.Close())
	require.Len(t, network.Nodes, 165)
	_, err = cluster.Open(cluster.Options{Topology: cluster.Topology{PartyCount: 70}, DataDirectory: t.TempDir()})
	require.ErrorContains(t, err, "the limit is 1000")
}

func TestAnotherNetworksDirectoryIsRefused(t *testing.T) {
	options := newOptions(t, clustertest.SmallTopology)
	require.NoError(t, os.WriteFile(filepath.Join(options.DataDirectory, "genesis.json"), nil, 0o600))
	_, err := cluster.Open(options)
	require.ErrorContains(t, err, "did not create it")
}

func TestStartReportsANodeThatExits(t *testing.T) {
	network, err := cluster.Open(newOptions(t, clustertest.SmallTopology))
	require.NoError(t, err)
	defer network.Close()
	require.ErrorContains(t, network.Start(t.Context()), "ended with exit status")
	require.NoFileExists(t, filepath.Join(network.DataDirectory, cluster.ManifestFileName))
}

func TestPartyNodesArePinned(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.NumCPU() < 2 {
		t.Skip("pinning two nodes needs Linux and two cores")
	}
	options := newOptions(t, cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1})
	options.CoresPerPartyNode = 1
	outputs := make(chan string, 2)
	options.OnUnexpectedExit = func(member cluster.Node, _ *os.ProcessState) { outputs <- member.ReadLogTail(1) }
	network, err := cluster.Open(options)
	require.NoError(t, err)
	defer network.Close()
	for _, member := range network.ListPartyNodes("party1") {
		require.NoError(t, network.StartNode(member.Name, "grep", "Cpus_allowed_list", "/proc/self/status"))
	}
	first, second := <-outputs, <-outputs
	require.Regexp(t, `^Cpus_allowed_list:\s+\d+$`, first)
	require.NotEqual(t, first, second)
}

func TestFormatCommandQuotesArguments(t *testing.T) {
	require.Equal(t, `/bin/x --dir 'a b' 'it'\''s $HOME' ''`, cluster.FormatCommand("/bin/x", "--dir", "a b", "it's $HOME", ""))
}

func TestProcessIsStoppedWhenTheSignalReturns(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the state of a process needs /proc")
	}
	command := exec.Command("sleep", "60")
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	for range 100 {
		require.NoError(t, cluster.SignalProcess(command.Process, syscall.SIGSTOP))
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
		require.NoError(t, err)
		require.Contains(t, string(status), "T (stopped)")
		require.NoError(t, cluster.SignalProcess(command.Process, syscall.SIGCONT))
	}
}
