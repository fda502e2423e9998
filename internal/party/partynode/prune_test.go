package partynode_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// usageFS reports freePercent as its available space.
type usageFS struct {
	vfs.FS
	freePercent atomic.Uint64
}

func (disk *usageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: disk.freePercent.Load(), TotalBytes: 100}, nil
}

// waitForPruningPass returns after a whole pass.
func waitForPruningPass(t *testing.T, running *partynode.Node) {
	expectedCount := running.CountPruningPasses() + 2
	require.Eventually(t, func() bool { return running.CountPruningPasses() >= expectedCount }, clustertest.Timeout, 10*time.Millisecond)
}

const longRowCount = 1500

func newLongTestNetwork(t *testing.T) *testNetwork {
	network := newTestNetwork(t)
	network.insertRows(rowCount, longRowCount)
	return network
}

// insertRows commits a batch for each row, and closes the last interval.
func (network *testNetwork) insertRows(firstID, count int64) {
	for id := firstID; id < firstID+count; id++ {
		network.origin.CommitWrites(1, network.schema, replaytest.NewInsert(network.schema, table.NewInt(id), table.NewInt(0), table.NewBytes([]byte(originalText))))
	}
	network.origin.AppendBatch()
}

// startPruningReplica keeps one second of history until the node restarts. After that only a join can omit batches.
func (network *testNetwork) startPruningReplica(disk vfs.FS) *testReplica {
	replica := &testReplica{}
	replica.Node = network.StartNode(testedReplicaName, proof.RoleReplica, disk, func(ctx context.Context, runtime *node.Runtime) error {
		runtime.Retention = nodeconfig.Retention(time.Second)
		if replica.current.Load() != nil {
			runtime.Retention = nodeconfig.Retention(100 * 365 * 24 * time.Hour)
		}
		return replica.runFollower(ctx, runtime)
	})
	return replica
}

func TestEmptyNodeJoinsOnceAVerifierAnswers(t *testing.T) {
	network, isCopyBlocked, hasRestarted := newLongTestNetwork(t), new(atomic.Bool), make(chan struct{})
	replica := network.startPruningReplica(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, "02.segment") {
			isCopyBlocked.Store(true)
			select { // This holds up the copy of the ledger.
			case <-hasRestarted:
			case <-t.Context().Done():
			}
		}
		return nil
	})))
	network.WaitForStatus(replica.Node, func(httpapi.Status) bool { return replica.current.Load() != nil && isCopyBlocked.Load() })
	// The copied height depends on the sizes of the fetched ranges. The node must lack as many batches in any case.
	network.insertRows(rowCount+longRowCount, int64(replica.current.Load().Ledger.Height()))
	network.startVerifier(1)
	network.startVerifier(2)
	network.WaitForStatus(replica.Node, func(status httpapi.Status) bool { return strings.Contains(status.Detail, "restarting to join") })
	close(hasRestarted)
	network.requireExpectedState(replica)
	// The verifiers may still be catching up, so the join point can lie below the height of the log.
	const minJoinHeight = 1_000
	require.GreaterOrEqual(t, replica.current.Load().Ledger.PrunedHeight(), proof.Height(minJoinHeight))
}

func TestJoinWaitsForDiskSpace(t *testing.T) {
	network, hasStarted, isFull := newLongTestNetwork(t), new(atomic.Bool), make(chan struct{})
	for _, started := range []partynodetest.Node{network.startVerifier(1), network.startVerifier(2)} {
		network.WaitForStatus(started, func(status httpapi.Status) bool { return status.QuorumHeight == network.Log.Height() })
	}
	disk := &usageFS{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpMkdirAll && strings.Contains(operation.Path, ".joining") {
			hasStarted.Store(true)
			select {
			case <-isFull:
			case <-t.Context().Done():
			}
		}
		return nil
	}))}
	disk.freePercent.Store(50)
	replica := network.startPruningReplica(disk)
	require.Eventually(t, hasStarted.Load, clustertest.Timeout, 10*time.Millisecond)
	disk.freePercent.Store(0)
	running := replica.current.Load()
	require.Eventually(t, func() bool { return running.GetDiskLevel() == diskspace.ReplayStopped }, clustertest.Timeout, 10*time.Millisecond)
	close(isFull)
	require.Never(t, func() bool { return replica.current.Load() != running }, time.Second, 10*time.Millisecond, "the join ended on a full disk")
	disk.freePercent.Store(50)
	network.requireExpectedState(replica)
}

func TestEmptyNodeJoinsIfFewBatchesHaveManyVersions(t *testing.T) {
	network := newTestNetwork(t)
	limits := network.Genesis.Limits
	limits.ConflictWindowWrites = 1000
	network.origin.ApplyAction(proof.ConfigAction{SetLimits: &limits})
	for batchIndex := range int64(12) {
		writes := make([]txbody.Write, 1000)
		for index := range writes {
			writes[index] = replaytest.NewInsert(network.schema, table.NewInt(rowCount+batchIndex*1000+int64(index)), table.NewInt(0), table.NewBytes(nil))
		}
		network.origin.CommitWrites(1, network.schema, writes...)
	}
	network.origin.AppendBatch()
	for _, started := range []partynodetest.Node{network.startVerifier(1), network.startVerifier(2)} {
		network.WaitForStatus(started, func(status httpapi.Status) bool { return status.QuorumHeight == network.Log.Height() })
	}
	replica := network.startReplica(vfs.NewMem())
	network.requireExpectedState(replica)
	require.Equal(t, network.Log.Height(), replica.current.Load().Ledger.PrunedHeight())
}

func TestQuorumReplacesTheOwnVerifierOnlyUnderDiskPressure(t *testing.T) {
	network, disk := newLongTestNetwork(t), &usageFS{FS: vfs.NewMem()}
	disk.freePercent.Store(9)
	network.startVerifier(2)
	replica := network.startPruningReplica(disk)
	network.requireExpectedState(replica)
	running := replica.current.Load()
	require.NoError(t, running.State.Sync())
	waitForPruningPass(t, running)
	require.Zero(t, running.Ledger.PrunedHeight(), "without a quorum")

	disk.freePercent.Store(11)
	require.Eventually(t, func() bool { return running.GetDiskLevel() == diskspace.Normal }, clustertest.Timeout, 10*time.Millisecond)
	network.WaitForStatus(network.startVerifier(3), func(status httpapi.Status) bool { return status.QuorumHeight == network.Log.Height() })
	for range 2 { // The node asks the other verifiers every two passes.
		waitForPruningPass(t, running)
	}
	require.Zero(t, running.Ledger.PrunedHeight(), "without disk pressure")

	disk.freePercent.Store(9)
	require.Eventually(t, func() bool { return running.Ledger.PrunedHeight() > 1 }, clustertest.Timeout, 10*time.Millisecond)
	_, err := running.Ledger.RootAt(1)
	require.ErrorIs(t, err, readthrough.ErrUnavailable)
	require.Nil(t, running.GetCountersignatureLag(1), "the age of a pruned batch is unknown")
	require.NotNil(t, running.GetCountersignatureLag(network.Log.Height()))

	network.startVerifier(1)
	var actual proof.Hash
	clustertest.WaitUntil(t, func() (err error) {
		actual, err = running.Ledger.RootAt(1)
		return err
	})
	expected, err := network.Log.RootAt(1)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestOwnVerifierReplacesTheQuorumOnlyUnderDiskPressure(t *testing.T) {
	network, disk := newLongTestNetwork(t), &usageFS{FS: vfs.NewMem()}
	disk.freePercent.Store(11)
	network.WaitForStatus(network.startVerifier(1), func(status httpapi.Status) bool { return status.Height == network.Log.Height() })
	replica := network.startPruningReplica(disk)
	network.requireExpectedState(replica)
	running := replica.current.Load()
	require.NoError(t, running.State.Sync())
	waitForPruningPass(t, running)
	require.Zero(t, running.Ledger.PrunedHeight(), "without disk pressure")

	disk.freePercent.Store(9)
	require.Eventually(t, func() bool { return running.Ledger.PrunedHeight() > 1 }, clustertest.Timeout, 10*time.Millisecond)
	expected, err := network.Log.RootAt(1)
	require.NoError(t, err)
	actual, err := running.Ledger.RootAt(1)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	network.startVerifier(2)
	require.Eventually(t, func() bool {
		statement := running.Verifier.GetQuorumStatement()
		return statement != nil && statement.LastHeight == network.Log.Height()
	}, clustertest.Timeout, 10*time.Millisecond)
	waitForPruningPass(t, running)
	require.False(t, running.IsDisputed())
}

func TestRemovedPartyReadsPrunedHistoryFromItsVerifier(t *testing.T) {
	network, verifierDisk := newLongTestNetwork(t), vfs.NewMem()
	startOwnVerifier := func() partynodetest.Node {
		return network.StartNode("party1-verifier", proof.RoleVerifier, verifierDisk, verifier.Run)
	}
	ownVerifier, replica := startOwnVerifier(), network.startPruningReplica(vfs.NewMem())
	network.requireExpectedState(replica)
	network.startVerifier(2)
	running := replica.current.Load()
	require.NoError(t, running.State.Sync())
	require.Eventually(t, func() bool { return running.Ledger.PrunedHeight() > 1 }, clustertest.Timeout, 10*time.Millisecond)

	// A log node may disconnect the party before or after it sends the removal. This one always sends it.
	membership := network.Log.Membership().Latest()
	network.LogNode.Endpoint.SetExtraPeers(membership.Parties[0].Nodes)
	removal, err := prooftest.ApproveAction(membership, proof.ConfigAction{RemoveParty: new(proof.PartyID(1))})
	require.NoError(t, err)
	height := ledgertest.CommitBatch(t, network.Log, removal).Header.Height
	hasRemoval := func(status httpapi.Status) bool { return status.Height == height }
	network.WaitForStatus(replica.Node, hasRemoval)
	network.WaitForStatus(ownVerifier, hasRemoval)
	ownVerifier.Stop()
	startOwnVerifier()
	clustertest.WaitUntil(t, func() error {
		_, err := running.Ledger.RootAt(1)
		return err
	})
}

func TestConcurrentHistoryReadsWaitForAConnection(t *testing.T) {
	network := newTestNetwork(t)
	ownVerifier := network.StartNode("party1-verifier", proof.RoleVerifier, vfs.NewMem(), partynodetest.WaitForCancellation)
	ownVerifier.Endpoint.Handle(verifierclient.HistoryService, verifierclient.NewHistoryHandler(map[verifierclient.HistoryStore]readthrough.Source{
		verifierclient.HistoryState: func(request []byte) ([]byte, error) {
			time.Sleep(500 * time.Millisecond) // The latency of an archive.
			return request, nil
		},
	}))
	replica := network.startReplica(vfs.NewMem())
	network.requireExpectedState(replica)
	client := verifierclient.NewHistoryClient(replica.Current.Load())
	defer client.Close()
	var reads errgroup.Group
	for range 300 {
		reads.Go(func() error {
			_, err := client.GetSource(verifierclient.HistoryState)([]byte("request"))
			return err
		})
	}
	require.NoError(t, reads.Wait())
}
