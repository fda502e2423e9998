package partynode_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestDamagedStateIsKeptUntilAPeerAnswers(t *testing.T) {
	network := newTestNetwork(t)
	disk := network.createEditedDisk(statetest.FlipMiddleBit)
	var requestCount atomic.Int32
	peer := network.StartNode("party2-replica1", proof.RoleReplica, vfs.NewMem(), partynodetest.WaitForCancellation)
	peer.Endpoint.Handle("statesync", func(context.Context, *transport.Conn) error {
		requestCount.Add(1)
		return errors.New("connection closed by the test")
	})
	replica := network.startReplica(disk)
	require.Eventually(t, func() bool { return requestCount.Load() >= 2 }, clustertest.Timeout, time.Millisecond)
	require.False(t, network.waitForAlarm(replica, alarmstore.KindCorruptState).Ready)
	replica.Stop()
	_, err := disk.Stat(network.getRecordsPath())
	require.NoError(t, err)

	network.startVerifier(3)
	network.requireExpectedState(network.startReplica(disk))
	_, err = disk.Stat(damagedStatePath)
	require.ErrorIs(t, err, fs.ErrNotExist, "the versions are repaired in place")
}

func TestUnrepairableStateIsDeletedOnlyAfterItsReplacementIsConfirmed(t *testing.T) {
	network := newTestNetwork(t)
	disk := network.createEditedDisk(func(content []byte) []byte { return content })
	require.NoError(t, disk.Remove("/data/state/logs/results.records"))
	replica := network.startReplica(disk)
	network.waitForAlarm(replica, alarmstore.KindCorruptState)
	network.requireExpectedState(replica)
	_, err := disk.Stat(damagedStatePath)
	require.NoError(t, err)

	network.startVerifier(1)
	network.startVerifier(2)
	waitForRemoval(t, disk, damagedStatePath)
}

func TestDivergedStateIsRebuiltOnlyAfterItsOwnVerifierAgreesWithTheQuorum(t *testing.T) {
	network := newTestNetwork(t)
	disk := network.createEditedDisk(statetest.ReplaceInRecords(originalText, editedText))
	network.updateCategory(1)
	network.startVerifier(2)
	network.startVerifier(3)
	replica := network.startReplica(disk)
	network.waitForAlarm(replica, alarmstore.KindWrongState)
	require.True(t, replica.current.Load().IsDisputed())
	replica.Stop()

	replica = network.startReplica(disk)
	status := network.WaitForStatus(replica.Node, func(status httpapi.Status) bool { return status.Height > 0 })
	require.Contains(t, status.Detail, "the result root at height", "the mismatch survives a restart")
	require.True(t, status.Stale)
	_, err := disk.Stat(damagedStatePath)
	require.ErrorIs(t, err, fs.ErrNotExist)

	network.startVerifier(1)
	network.requireExpectedState(replica)
	waitForRemoval(t, disk, damagedStatePath)
}

func TestStateThatDiffersFromItsOwnVerifierWithoutAQuorumIsKept(t *testing.T) {
	network := newTestNetwork(t)
	disk := network.createEditedDisk(statetest.ReplaceInRecords(originalText, editedText))
	network.updateCategory(1)
	replica := network.startReplica(disk)
	network.WaitForStatus(replica.Node, func(status httpapi.Status) bool { return status.Height == network.Log.Height() })
	replica.Stop()
	// Restoring the edited versions leaves a state that passes the scrub, and whose newest version is wrong.
	statetest.EditFile(t, disk, network.getRecordsPath(), func(content []byte) []byte {
		restored := bytes.Replace(content, []byte(editedText), []byte(originalText), rowCount)
		return statetest.ReplaceInRecords(originalText, originalText)(restored)
	})
	network.startVerifier(1)
	replica = network.startReplica(disk)
	network.waitForAlarm(replica, alarmstore.KindWrongState)
	require.True(t, replica.current.Load().IsDisputed())
	require.Same(t, replica.Runtime, replica.Current.Load(), "the role has not restarted")

	network.startVerifier(2)
	network.requireExpectedState(replica)
}

// signStatement returns a quorum statement of the whole log, changed by edit.
func (network *testNetwork) signStatement(edit func(*proof.Statement)) *proof.QuorumStatement {
	checkpoint, membership := network.Log.Checkpoint(), network.Log.Membership().Latest()
	resultRoot, err := network.origin.Store.ResultRootAt(checkpoint.Height)
	require.NoError(network.t, err)
	statement := proof.Statement{
		Epoch: membership.Epoch, FirstHeight: 1, LastHeight: checkpoint.Height, LogRoot: checkpoint.Root, ResultRoot: resultRoot, MembershipHash: membership.Hash,
	}
	edit(&statement)
	return new(prooftest.SignStatement(membership, statement))
}

func TestMismatchThatARebuildCannotEndRefusesWritesUntilAQuorumAgrees(t *testing.T) {
	for name, test := range map[string]struct {
		edit      func(*proof.Statement)
		isRebuilt bool
	}{
		"another log root":                    {func(statement *proof.Statement) { statement.LogRoot[0] ^= 1 }, false},
		"another result root after a rebuild": {func(statement *proof.Statement) { statement.ResultRoot[0] ^= 1 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			network, disk := newTestNetwork(t), vfs.NewMem()
			var statement atomic.Pointer[proof.QuorumStatement]
			statement.Store(network.signStatement(test.edit))
			ownVerifier := network.StartNode("party1-verifier", proof.RoleVerifier, vfs.NewMem(), partynodetest.WaitForCancellation)
			ownVerifier.Endpoint.Handle(verifierclient.SummaryService, func(ctx context.Context, conn *transport.Conn) (err error) {
				for err == nil {
					err = errors.Join(conn.Send(verifierclient.FrameKind, verifierclient.Summary{Statement: statement.Load()}.Encode()), notify.Sleep(ctx, 20*time.Millisecond))
				}
				return err
			})
			replica := network.startReplica(disk)
			network.waitForAlarm(replica, alarmstore.KindWrongState)
			require.True(t, replica.current.Load().IsDisputed())
			_, err := disk.Stat(damagedStatePath)
			require.Equal(t, test.isRebuilt, err == nil)

			network.updateCategory(1)
			statement.Store(network.signStatement(func(*proof.Statement) {}))
			network.requireExpectedState(replica)
			require.False(t, replica.current.Load().IsDisputed())
		})
	}
}
