package replica_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/role/replica"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/proof"
)

// startNodeInProcess runs member on fileSystem until the test ends. The channel receives the node's result.
func startNodeInProcess(t *testing.T, member cluster.Node, fileSystem vfs.FS) <-chan error {
	config, err := nodeconfig.Load(member.ConfigFile)
	require.NoError(t, err)
	runRole := map[proof.Role]node.RoleFunc{proof.RoleReplica: replica.Run, proof.RoleVerifier: verifier.Run, proof.RoleLog: ordering.Run}[member.Role]
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	result := make(chan error, 1)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	config.Machine.FS = fileSystem
	running.Go(func() { result <- node.RunWithConfig(t.Context(), config, logger, member.Role, runRole) })
	return result
}

func TestDiskFailureStopsNodeWithoutDataLoss(t *testing.T) {
	for _, name := range []string{replicaNames[0], "party1-verifier"} {
		t.Run(name+"/full disk", func(t *testing.T) {
			checkDiskFailure(t, name, syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate)
		})
		t.Run(name+"/failed fsync", func(t *testing.T) {
			checkDiskFailure(t, name, syscall.EIO, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo)
		})
	}
}

// checkDiskFailure makes failingKinds return injectedError on the node called name, while both replica nodes commit.
func checkDiskFailure(t *testing.T, name string, injectedError error, failingKinds ...errorfs.OpKind) {
	t.Parallel()
	network := clustertest.Open(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 2, LogNodeCount: 1}})
	var isFailing atomic.Bool
	result := startNodeInProcess(t, network.GetNode(name), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && slices.Contains(failingKinds, operation.Kind) {
			return injectedError
		}
		return nil
	})))
	network.StartNodes(network.ListOtherNames(name)...)
	network.WaitForStatus(name, isReady)
	first, second := network.OpenDB(replicaNames[0]), network.OpenDB(replicaNames[1])
	executeStatements(t, first, "CREATE TABLE items (id INT PRIMARY KEY)", "INSERT INTO items VALUES (0)")

	// The acknowledged rows are minID to maxID: negative from the first replica node and positive from the second.
	var minID, maxID int
	var firstError error
	insertRows := func() {
		if firstError == nil {
			_, firstError = first.Exec("INSERT INTO items VALUES (?)", minID-1)
			if firstError == nil {
				minID--
			}
		}
		maxID++
		executeStatements(t, second, fmt.Sprintf("INSERT INTO items VALUES (%d)", maxID))
	}
	for range 20 {
		insertRows()
	}
	require.NoError(t, firstError)
	isFailing.Store(true)
	clustertest.WaitUntil(t, func() error {
		insertRows()
		if len(result) == 0 {
			return errors.New(name + " is still running")
		}
		return nil
	})
	nodeError := <-result
	t.Logf("node error: %v; client error: %v", nodeError, firstError)
	require.ErrorIs(t, nodeError, injectedError)
	for range 20 {
		insertRows()
	}
	require.Equal(t, name == replicaNames[0], firstError != nil, "client error: %v", firstError)

	network.StartNodes(name)
	executeStatements(t, first, fmt.Sprintf("INSERT INTO items VALUES (%d)", maxID+1))
	height := network.WaitForStatus(replicaNames[0], isReady).Height
	for _, member := range network.ListPartyNodes("party1") {
		status := network.WaitForStatus(member.Name, func(status httpapi.Status) bool {
			return status.Ready && min(status.Height, status.QuorumHeight) >= height
		})
		require.Empty(t, status.Alarms, member.Name)
		if member.Role == proof.RoleReplica {
			actual := queryText(t, network.OpenDB(member.Name), "SELECT COUNT(*) FROM items WHERE id BETWEEN ? AND ?", minID, maxID)
			require.Equal(t, fmt.Sprint(maxID-minID+1), actual, member.Name)
		}
	}
}
