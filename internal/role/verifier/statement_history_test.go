package verifier

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/proof"
)

func TestEarlierQuorumStatementReplacesAnAbandonedOne(t *testing.T) {
	network, disk := newTestNetwork(t, 2), vfs.NewMem()
	first, second := network.startVerifier(1, disk), network.startVerifier(2, vfs.NewMem())
	commitWithQuorum := func() proof.Height {
		height := network.CommitBatches(30)
		network.WaitForStatus(first, func(status httpapi.Status) bool { return status.QuorumHeight == height })
		return height
	}
	keptHeight, lastHeight := commitWithQuorum(), commitWithQuorum()
	second.Stop()
	first.Stop()
	require.NoError(t, durable.MakeDirectory(disk, first.GetDataPath(integrity.BranchDirectoryName)))
	require.NoError(t, discardAbove(first.Runtime, keptHeight+1))
	status := network.WaitForStatus(network.startVerifier(1, disk), func(status httpapi.Status) bool { return status.CountersignedHeight == lastHeight })
	require.Equal(t, keptHeight, status.QuorumHeight)
}

func TestStatementHistoryGrowsLogarithmically(t *testing.T) {
	const newestHeight = 20_000
	var history statementHistory
	for height := proof.Height(1); height <= newestHeight; height++ {
		history.addStatement(proof.QuorumStatement{Statement: proof.Statement{LastHeight: height}})
	}
	require.Less(t, len(history.statements), 100)
	for index, statement := range history.statements[1:] {
		require.LessOrEqual(t, statement.LastHeight-history.statements[index].LastHeight, max(1, (newestHeight-statement.LastHeight)/4))
	}
}
