package ordering_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/role/replica"
	"github.com/vinterhall/vinterdb/proof"
)

func TestLeaderWithAStalledDiskReportsNoLeadership(t *testing.T) {
	network := partynodetest.NewStoppedNetwork(t, 1, 1)
	var isStalled atomic.Bool
	resumed := make(chan struct{})
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalled.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			select {
			case <-resumed:
			case <-t.Context().Done():
			}
		}
		return nil
	}))
	isLeader := func(status httpapi.Status) bool { return status.Ready && status.Leader != nil && *status.Leader }
	logNode := network.StartNode("log1", proof.RoleLog, disk, ordering.Run)
	network.WaitForStatus(logNode, isLeader)

	isStalled.Store(true)
	network.StartNode("party1-replica1", proof.RoleReplica, vfs.NewMem(), replica.Run) // Its registration causes a write.
	status := network.WaitForStatus(logNode, func(status httpapi.Status) bool { return !*status.Leader })
	require.False(t, status.Ready)
	require.Contains(t, status.Detail, "disk")
	scrapeResults := make(chan error, 1)
	go func() {
		_, err := logNode.Metrics.Gather()
		scrapeResults <- err
	}()
	select {
	case err := <-scrapeResults:
		require.NoError(t, err)
	case <-time.After(clustertest.Timeout):
		t.Fatal("the collection of metrics waits for the blocked write")
	}

	close(resumed)
	network.WaitForStatus(logNode, isLeader)
}
