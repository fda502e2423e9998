package limits

import (
	"database/sql"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

const replicaName = "party1-replica1"

// replica is a network's only replica node, with the caches that a node has by default.
type replica struct {
	*clustertest.Cluster
	db *sql.DB
}

func startReplica(b *testing.B) *replica {
	network := clustertest.Start(b, cluster.Options{
		Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}, CacheMiB: memorybudget.Detect().ChooseCacheMiB(),
	})
	network.StopNodes("party1-verifier") // It would assume that the same memory is its own.
	return &replica{network, network.OpenDB(replicaName)}
}

// takePeakMiB returns the node's largest resident size since the last call, as Linux records it.
func (tested *replica) takePeakMiB(b *testing.B) float64 {
	directory := fmt.Sprint("/proc/", tested.GetPID(replicaName))
	status, err := os.ReadFile(directory + "/status")
	require.NoError(b, err)
	_, peakText, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB float64
	_, err = fmt.Sscan(peakText, &peakKiB)
	require.NoError(b, err)
	require.NoError(b, os.WriteFile(directory+"/clear_refs", []byte("5"), 0))
	return peakKiB / 1024
}
