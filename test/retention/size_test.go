package retention

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/proof"
)

// measureFiles returns the bytes in directory by the first of prefixes that their relative paths have.
func measureFiles(b *testing.B, directory string, prefixes ...string) map[string]int64 {
	sizes := map[string]int64{}
	require.NoError(b, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		for _, prefix := range prefixes {
			if err == nil && !info.IsDir() && strings.HasPrefix(path, filepath.Join(directory, prefix)) {
				sizes[prefix] += info.Size()
				break
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return sizes
}

// BenchmarkSealedBatchSize reports the growth of a verifier's files per batch of one small insert. A first round of
// batches fills the conflict window and the unsealed chunks.
func BenchmarkSealedBatchSize(b *testing.B) {
	const warmupCount, sealingDuration = 6144, 5 * time.Second
	network := clustertest.Start(b, cluster.Options{
		Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 3}, HistoryRetention: node.Retention(time.Second),
		EditGenesis: func(genesis *proof.Genesis) { genesis.Limits.ConflictWindowWrites = 2000 },
	})
	db, nextID := network.OpenDB(prunedNode), 0
	_, err := db.Exec("CREATE TABLE events (id BIGINT PRIMARY KEY, value INT)")
	require.NoError(b, err)
	insertRow := func() {
		_, err := db.Exec(fmt.Sprintf("INSERT INTO events VALUES (%d, %d)", nextID, nextID%1000))
		require.NoError(b, err)
		nextID++
	}
	sealAndMeasure := func() map[string]int64 {
		network.StopNodes(ownVerifier) // This writes the sync points, at which sealing ends.
		network.StartNodes(ownVerifier)
		insertRow() // The next flush starts new chunks.
		network.StopNodes(ownVerifier)
		network.StartNodes(ownVerifier)
		time.Sleep(sealingDuration)
		return measureFiles(b, network.GetNode(ownVerifier).DataDirectory,
			"archive", "ledger", "state/logs/results", "state/logs/table", "state/index", "keyindex", "transaction-hashes")
	}
	for range warmupCount {
		insertRow()
	}
	before := sealAndMeasure()
	for b.Loop() {
		insertRow()
	}
	for prefix, size := range sealAndMeasure() {
		b.ReportMetric(float64(size-before[prefix])/float64(b.N), prefix+"-B/batch")
	}
}
