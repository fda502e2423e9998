package retention

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

// measureFiles returns the local and archived bytes of directory by the first of prefixes that their relative paths have.
func measureFiles(b *testing.B, directory string, prefixes ...string) map[string]int64 {
	objects, err := archive.New(archive.Options{FS: vfs.Default})
	require.NoError(b, err)
	sizes := map[string]int64{}
	require.NoError(b, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		for _, prefix := range prefixes {
			if err == nil && !info.IsDir() && strings.HasPrefix(path, filepath.Join(directory, prefix)) {
				sizes[prefix] += info.Size()
				if strings.HasSuffix(path, durable.SealedSuffix) {
					sealed, err := objects.Open(strings.TrimSuffix(path, durable.SealedSuffix))
					require.NoError(b, err)
					sizes["archived-"+prefix] += sealed.GetObjectBytes()
				}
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

// BenchmarkSealedBatchSize reports the growth of a verifier's files per batch of one small insert. The same rounds
// precede both measurements, so that equally much is unsealed.
func BenchmarkSealedBatchSize(b *testing.B) {
	const roundCount, batchesPerRound, sealingDuration = 16, 512, 5 * time.Second
	network := clustertest.Start(b, cluster.Options{
		Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 3}, HistoryRetention: nodeconfig.Retention(time.Second),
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
		for range roundCount {
			for range batchesPerRound {
				insertRow()
			}
			network.StopNodes(ownVerifier) // This writes a sync point, at which a chunk can end.
			network.StartNodes(ownVerifier)
		}
		time.Sleep(sealingDuration)
		return measureFiles(b, network.GetNode(ownVerifier).DataDirectory, "ledger", "state/logs/results", "state/logs/table", "state/runs", "keyindex", "transaction-hashes")
	}
	before := sealAndMeasure()
	for b.Loop() {
		insertRow()
	}
	for prefix, size := range sealAndMeasure() {
		b.ReportMetric(float64(size-before[prefix])/float64(b.N+roundCount*batchesPerRound), prefix+"-B/batch")
	}
}
