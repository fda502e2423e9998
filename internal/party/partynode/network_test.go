package partynode_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	rowCount          = 40
	damagedStatePath  = "/data/state.damaged"
	originalText      = "cost=100"
	editedText        = "cost=999"
	testedReplicaName = "party1-replica1"
)

// testNetwork has three parties and a table of rowCount rows.
type testNetwork struct {
	*partynodetest.Network
	t *testing.T
	// origin appends to the log, and has the expected state.
	origin *replaytest.Ledger
	schema *table.Schema
}

func newTestNetwork(t *testing.T) *testNetwork {
	network := &testNetwork{Network: partynodetest.NewNetwork(t, 3), t: t}
	network.origin = replaytest.New(t, replaytest.Options{Genesis: network.Genesis, OnBatch: func(batch *proof.Batch, _ *replay.Result) {
		require.NoError(t, network.Log.Append(batch))
		require.NoError(t, network.Log.SetCheckpoint(ledgertest.SignCheckpoint(t, network.Log, batch.Header.Height)))
	}})
	schema := statetest.NewSchema(t, 0)
	schema.Database, schema.Name = "trade", "items"
	network.schema = network.origin.CreateTable(1, schema)
	for id := range int64(rowCount) {
		network.origin.CommitWrites(1, network.schema, replaytest.NewInsert(network.schema, table.NewInt(id), table.NewInt(0), table.NewBytes([]byte(originalText))))
	}
	network.origin.AppendBatch()
	return network
}

// updateCategory changes one column of row 0, so replay copies the others from the stored row.
func (network *testNetwork) updateCategory(category int64) {
	values := []table.Value{table.NewInt(0), table.NewInt(category), table.NewBytes(nil)}
	write := replaytest.NewUpdate(network.schema, values...)
	write.Row = network.schema.AppendDelta(nil, values, table.NewColumnSet(network.schema.Columns[1].ID))
	network.origin.CommitWrites(1, network.schema, write)
	network.origin.AppendBatch()
}

func (network *testNetwork) startVerifier(party int) partynodetest.Node {
	return network.StartNode(fmt.Sprintf("party%d-verifier", party), proof.RoleVerifier, vfs.NewMem(), verifier.Run)
}

// testReplica is the Node of a replica node, without the rest of the role.
type testReplica struct {
	partynodetest.Node
	current atomic.Pointer[partynode.Node]
}

func (network *testNetwork) startReplica(disk vfs.FS) *testReplica {
	replica := &testReplica{}
	replica.Node = network.StartNode(testedReplicaName, proof.RoleReplica, disk, replica.runFollower)
	return replica
}

func (replica *testReplica) runFollower(ctx context.Context, runtime *node.Runtime) error {
	opened, err := partynode.Open(ctx, runtime, partynode.Options{})
	if err != nil {
		return err
	}
	replica.current.Store(opened)
	runtime.SetStatusSource(opened.GetStatus)
	err = opened.Run(ctx, nil)
	return errors.Join(err, opened.Close(ctx))
}

// createEditedDisk returns the disk of a replica node that is current, with edit applied to the table's records.
func (network *testNetwork) createEditedDisk(edit func([]byte) []byte) vfs.FS {
	disk := vfs.NewMem()
	replica := network.startReplica(disk)
	network.requireExpectedState(replica)
	replica.Stop()
	statetest.EditFile(network.t, disk, network.getRecordsPath(), edit)
	return disk
}

func (network *testNetwork) getRecordsPath() string {
	return fmt.Sprintf("/data/state/logs/table-%d.records", network.schema.ID)
}

func (network *testNetwork) requireExpectedState(replica *testReplica) {
	network.t.Helper()
	height := network.Log.Height()
	expected, err := network.origin.Store.ResultRootAt(height)
	require.NoError(network.t, err)
	network.WaitForStatus(replica.Node, func(status httpapi.Status) bool {
		if !status.Ready {
			return false
		}
		actual, err := replica.current.Load().State.ResultRootAt(height)
		return err == nil && actual == expected
	})
}

func (network *testNetwork) waitForAlarm(replica *testReplica, kind alarmstore.Kind) httpapi.Status {
	network.t.Helper()
	return network.WaitForStatus(replica.Node, func(status httpapi.Status) bool {
		return slices.ContainsFunc(status.Alarms, func(alarm alarmstore.Alarm) bool { return alarm.Kind == kind })
	})
}

func waitForRemoval(t *testing.T, disk vfs.FS, path string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if _, err := disk.Stat(path); err == nil {
			return fmt.Errorf("%s exists", path)
		}
		return nil
	})
}
