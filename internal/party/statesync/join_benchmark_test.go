package statesync

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	joinRowCount        = flag.Int("join-rows", 1_000_000, "live rows in BenchmarkJoin")
	joinVersionsPerRow  = flag.Int("join-history", 1, "versions per row in BenchmarkJoin")
	skewsJoinHistory    = flag.Bool("join-skewed", false, "update rows with a Zipf distribution in BenchmarkJoin, instead of uniformly")
	prunesJoinSource    = flag.Bool("join-pruned", true, "prune the source of BenchmarkJoin, like a replica node")
	joinSourceDirectory = flag.String("join-source", "", "directory that keeps the source of BenchmarkJoin between runs")
)

// generateJoinSource fills eight tables that have one random secondary index, with rows of about 150 bytes.
func generateJoinSource(b *testing.B, store *state.Store) {
	const tableCount, writesPerBatch = 8, 20_000
	var schemas []*table.Schema
	random, newest, payload := rand.New(rand.NewPCG(1, 1)), make([]proof.VersionIndex, *joinRowCount), make([]byte, 120)
	ranks := rand.NewZipf(random, 1.01, 1, uint64(*joinRowCount-1))
	for writeCount := 0; writeCount < *joinRowCount**joinVersionsPerRow; writeCount += writesPerBatch {
		writer, err := store.Begin()
		require.NoError(b, err)
		rows := []catalog.Row{catalog.WindowLayout{Generations: []catalog.WindowGeneration{{BaseHeight: writer.Height() - 1}}}.EncodeRow()}
		for len(schemas) < tableCount {
			schemas = append(schemas, statetest.NewSchema(b, catalog.FirstUserTableID+table.ID(len(schemas))))
			rows = append(rows, (&catalog.Table{Schema: schemas[len(schemas)-1]}).EncodeRow())
		}
		statetest.PutSystemRows(b, writer, rows...)
		rowIDs, writes := make([]int, writesPerBatch), make([]state.Write, writesPerBatch)
		for index := range writes {
			rowID := writeCount + index
			if rowID >= *joinRowCount && *skewsJoinHistory {
				rowID = int(ranks.Uint64() * 2654435761 % uint64(*joinRowCount))
			} else if rowID >= *joinRowCount {
				rowID = random.IntN(*joinRowCount)
			}
			schema := schemas[rowID%tableCount]
			rowIDs[index], writes[index] = rowID, statetest.NewWrite(schema, rowID, int(uint32(rowID)*2654435761), payload)
			if writeCount >= *joinRowCount {
				writer.Request(schema.ID, writes[index].Key, state.HintVersion(newest[rowID]))
			}
		}
		err = writer.Prefetch()
		for index := 0; index < len(writes) && err == nil; index++ {
			newest[rowIDs[index]], err = writer.Put(schemas[rowIDs[index]%tableCount].ID, nil, writes[index])
		}
		require.NoError(b, err)
		_, err = writer.Commit(nil)
		require.NoError(b, err)
	}
}

// BenchmarkJoin joins over loopback from a source that runs in the same process.
func BenchmarkJoin(b *testing.B) {
	directory := b.TempDir()
	var source *state.Store
	source = statetest.OpenWithOptions(b, state.Options{
		Directory: cmp.Or(*joinSourceDirectory, filepath.Join(directory, "source")), CacheBytes: 4 << 30, ChunkBytes: 32 << 20,
		History: func(request []byte) ([]byte, error) { return source.ServeHistory(request) }, // It stands in for its own verifier.
	})
	if source.Height() == 0 {
		resumePacing := source.SuspendPacing()
		generateJoinSource(b, source)
		require.NoError(b, source.Sync())
		if *prunesJoinSource {
			statetest.PruneAll(b, source)
		}
		resumePacing()
	}
	client, options := connectPeers(b, source), state.Options{Directory: filepath.Join(directory, "joined"), ChunkBytes: 32 << 20}
	for b.Loop() {
		require.NoError(b, client.Join(b.Context(), options, getTarget(b, source)))
		b.StopTimer()
		require.NoError(b, vfs.Default.RemoveAll(options.Directory))
		b.StartTimer()
	}
	b.ReportMetric(float64(*joinRowCount*b.N)/b.Elapsed().Seconds(), "rows/s")
}
