package replica_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestTokenRevocationNamesTheNodesThatDidNotConfirmIt(t *testing.T) {
	const verifierName = "party1-verifier"
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	runTokenCommand := func(arguments ...string) clustertest.CommandResult {
		result := runOnNode(t, network.GetNode("party1-replica1"), append([]string{"token"}, arguments...)...)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result
	}
	runTokenCommand("create", "confirmed")
	runTokenCommand("create", "unconfirmed")
	require.Empty(t, runTokenCommand("revoke", "confirmed").Stderr)

	require.NoError(t, network.SignalNodes(syscall.SIGSTOP, verifierName))
	result := runTokenCommand("revoke", "unconfirmed", "--json")
	require.NoError(t, network.SignalNodes(syscall.SIGCONT, verifierName))
	require.Contains(t, result.Stderr, verifierName)
	require.Regexp(t, `"unconfirmed_nodes":\s*\[\s*"`+verifierName+`"\s*\]`, result.Stdout)
}
