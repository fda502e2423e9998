package replica_test

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

const smallDiskBytes = 16 << 20

// smallDisk reports the files of a data directory and foreignBytes as the usage of smallDiskBytes. No write fails.
type smallDisk struct {
	vfs.FS
	foreignBytes atomic.Int64
}

func (disk *smallDisk) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	usedBytes := disk.foreignBytes.Load()
	err := filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // Pruning removes files meanwhile.
			usedBytes += info.Size()
		}
		return nil
	})
	return vfs.DiskUsage{AvailBytes: uint64(max(smallDiskBytes-usedBytes, 0)), TotalBytes: smallDiskBytes}, err
}

func startOnSmallDisk(t *testing.T, name string) (*clustertest.Cluster, *smallDisk) {
	t.Parallel()
	network := clustertest.Open(t, cluster.Options{
		Topology:    cluster.Topology{PartyCount: 1, ReplicaCount: 2, LogNodeCount: 1},
		EditGenesis: func(genesis *proof.Genesis) { genesis.Limits.ConflictWindowWrites = 100 },
	})
	disk := &smallDisk{FS: vfs.Default}
	startNodeInProcess(t, network.GetNode(name), disk)
	network.StartNodes(network.ListOtherNames(name)...)
	network.WaitForStatus(name, isReady)
	executeStatements(t, network.OpenDB(replicaNames[0]), "CREATE TABLE notes (id INT PRIMARY KEY, body BLOB)")
	return network, disk
}

func TestNodeOnAFullDiskStopsWritingAndResumes(t *testing.T) {
	for _, name := range []string{replicaNames[0], "party1-verifier"} {
		t.Run(name, func(t *testing.T) {
			network, disk := startOnSmallDisk(t, name)
			first, second := network.OpenDB(replicaNames[0]), network.OpenDB(replicaNames[1])
			disk.foreignBytes.Store(smallDiskBytes)
			network.WaitForStatus(name, func(status httpapi.Status) bool {
				return !status.Ready && strings.Contains(status.Detail, "disk is almost full")
			})
			executeStatements(t, second, "INSERT INTO notes VALUES (1, '')")
			height := network.WaitForStatus(replicaNames[1], isReady).Height
			require.Less(t, network.WaitForStatus(name, func(status httpapi.Status) bool { return status.Stale }).Height, height)
			if name == replicaNames[0] {
				_, err := first.Exec("INSERT INTO notes VALUES (2, '')")
				require.EqualValues(t, 1290, sqlclient.GetErrorNumber(err))
				require.ErrorContains(t, err, "disk is almost full")
			}

			disk.foreignBytes.Store(0)
			network.WaitForStatus(name, func(status httpapi.Status) bool { return status.Ready && status.QuorumHeight >= height })
			executeStatements(t, first, "INSERT INTO notes VALUES (2, '')")
			require.Equal(t, "2", queryText(t, first, "SELECT COUNT(*) FROM notes"))
		})
	}
}

func TestLogOnAFullDiskRefusesWritesAndResumes(t *testing.T) {
	network, disk := startOnSmallDisk(t, "log1")
	network.WaitForStatus(replicaNames[0], isReady)
	db := network.OpenDB(replicaNames[0])
	disk.foreignBytes.Store(smallDiskBytes)
	network.WaitForStatus("log1", func(status httpapi.Status) bool { return strings.Contains(status.Detail, "refusing transactions") })
	// A commit that precedes the leader's status waits, so each attempt has its own connection.
	clustertest.WaitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := db.ExecContext(ctx, "REPLACE INTO notes VALUES (1, '')")
		require.Error(t, err)
		if sqlclient.GetErrorNumber(err) == 1637 && strings.Contains(err.Error(), "disks of too many log nodes") {
			return nil
		}
		return err
	})
	require.False(t, network.WaitForStatus(replicaNames[0], isReady).Stale)

	disk.foreignBytes.Store(0)
	clustertest.WaitUntil(t, func() error {
		_, err := db.Exec("REPLACE INTO notes VALUES (1, '')")
		return err
	})
}

func TestReplicaNodePrunesMoreHistoryThanItsDiskHolds(t *testing.T) {
	network, _ := startOnSmallDisk(t, replicaNames[0])
	db := network.OpenDB(replicaNames[0])
	const rowsPerStatement, rowBytes = 200, 1000
	rows := make([]string, rowsPerStatement)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, RANDOM_BYTES(%d))", id, rowBytes)
	}
	// The ledger and the state each store every row.
	for range smallDiskBytes / (rowsPerStatement * rowBytes) {
		clustertest.WaitUntil(t, func() error {
			_, err := db.Exec("REPLACE INTO notes VALUES " + strings.Join(rows, ","))
			return err
		})
	}
	network.WaitForStatus(replicaNames[0], func(status httpapi.Status) bool { return status.Ready && status.PrunedHeight > 0 })
	require.Equal(t, fmt.Sprint(rowsPerStatement), queryText(t, db, "SELECT COUNT(*) FROM notes"))
}
