package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const benchmarkVersionCount = 1_000_000

func openOnDisk(b *testing.B) *state.Store {
	store, err := state.Open(state.Options{Directory: b.TempDir(), CacheBytes: 1 << 30})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	return store
}

// loadVersions spreads benchmarkVersionCount versions over rowCount rows and moves their entries to the LSM.
func loadVersions(b *testing.B, rowCount int) (*state.Store, *table.Schema) {
	store := openOnDisk(b)
	schema, writes := createTable(b, store), make([]state.Write, 100)
	for number := range benchmarkVersionCount {
		writes[number%len(writes)] = statetest.NewWrite(schema, number%rowCount, number%rowCount%2000, make([]byte, 100))
		if (number+1)%len(writes) == 0 {
			commitWrites(b, store, schema, writes...)
		}
	}
	for range 2 {
		commitWrites(b, store, schema)
		require.NoError(b, store.Sync())
	}
	return store, schema
}

func BenchmarkCommitOfOneRow(b *testing.B) {
	store, schema := loadVersions(b, 1)
	write := statetest.NewWrite(schema, 0, 0, nil)
	for b.Loop() {
		commitWrites(b, store, schema, write)
	}
}

func BenchmarkPastReadOfARowWithAMillionVersions(b *testing.B) {
	store, schema := loadVersions(b, 1)
	key, random := statetest.NewWrite(schema, 0, 0, nil).Key, rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		snapshot, err := store.SnapshotAt(2 + proof.Height(random.Uint64N(uint64(store.Height())-3))) // The last two batches are empty.
		require.NoError(b, err)
		row, _, err := snapshot.Get(testTableID, key)
		require.True(b, err == nil && row.Height == snapshot.Height())
	}
}

func BenchmarkMillionRows(b *testing.B) {
	store, schema := loadVersions(b, benchmarkVersionCount)
	b.Run("get one", func(b *testing.B) {
		for random := rand.New(rand.NewPCG(1, 2)); b.Loop(); {
			_, found, _ := store.Snapshot().Get(testTableID, statetest.NewWrite(schema, random.IntN(benchmarkVersionCount), 0, nil).Key)
			require.True(b, found)
		}
	})
	for _, index := range schema.ListIndexes() {
		b.Run("scan "+index.Name, func(b *testing.B) {
			for b.Loop() {
				require.Len(b, scanIndexes(b, store.Snapshot(), state.Range{Index: index.ID}), benchmarkVersionCount)
			}
		})
	}
	b.Run("scrub", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, scrubStore(store, nil))
		}
	})
	b.Run("export and import", func(b *testing.B) {
		for b.Loop() {
			destination := openOnDisk(b)
			for destination.Height() < store.Height() {
				require.NoError(b, destination.ImportHeight(exportHeight(b, store, destination.Height()+1)))
			}
			require.NoError(b, destination.Close())
		}
	})
}

// BenchmarkReadsAfterSyncPoints reads a table that grew at three points over seven sync points, each of which
// also updated old rows.
func BenchmarkReadsAfterSyncPoints(b *testing.B) {
	const bufferCount, rowsPerBuffer, batchSize, oldRowCount = 8, 120_000, 200, 100_000
	store, err := state.Open(state.Options{Directory: b.TempDir(), CacheBytes: 1 << 30})
	require.NoError(b, err)
	defer store.Close()
	schema, random := createTable(b, store), rand.New(rand.NewPCG(1, 2))
	getRowID := func(number int) int { return number%3<<24 | number/3 }
	keys := make([][]byte, bufferCount*rowsPerBuffer+batchSize)
	for number := range keys {
		keys[number] = statetest.NewWrite(schema, getRowID(number), 0, nil).Key
	}
	scanRows := func(number int) {
		rows := store.Snapshot().Scan(schema.ID, state.Range{Lower: keys[number], Upper: keys[number+9]})
		defer rows.Close()
		require.True(b, rows.Next())
	}
	getRow := func(number int) {
		if _, found, err := store.Snapshot().Get(schema.ID, keys[number]); !found {
			b.Fatal(number, err)
		}
	}
	for first := 0; first < bufferCount*rowsPerBuffer; first += batchSize {
		if first%rowsPerBuffer == 0 {
			require.NoError(b, store.Sync())
		}
		writes := []state.Write{statetest.NewWrite(schema, getRowID(random.IntN(1+first)), 1, nil)}
		for number := first; number < first+batchSize; number++ {
			writes = append(writes, statetest.NewWrite(schema, getRowID(number), 0, make([]byte, 100)))
		}
		commitWrites(b, store, schema, writes...)
		scanRows(first)
	}
	for _, rows := range []struct {
		name  string
		first int
	}{{"old", 0}, {"previous", (bufferCount - 2) * rowsPerBuffer}, {"active", (bufferCount - 1) * rowsPerBuffer}} {
		for name, read := range map[string]func(int){"get": getRow, "scan": scanRows} {
			b.Run(name+"/"+rows.name, func(b *testing.B) {
				for b.Loop() {
					read(rows.first + random.IntN(oldRowCount))
				}
			})
		}
	}
}

// BenchmarkQueueHead reads the first row of a queue whose first million rows were deleted, with a reader that kept up.
func BenchmarkQueueHead(b *testing.B) {
	const deletedCount, rowsPerBatch, batchesPerSyncPoint = 1_000_000, 1000, 110
	store := statetest.OpenWithOptions(b, state.Options{Directory: b.TempDir(), SyncInterval: time.Hour})
	schema, writes := createTable(b, store), make([]state.Write, rowsPerBatch)
	readHead := func(b *testing.B, snapshot *state.Snapshot) {
		rows := snapshot.Scan(testTableID, state.Range{Index: 1})
		defer rows.Close()
		require.True(b, rows.Next())
	}
	var snapshots []*state.Snapshot
	for _, rowCount := range []int{3 * deletedCount, deletedCount} {
		for batch := range rowCount / rowsPerBatch {
			for index := range writes {
				if writes[index] = statetest.NewWrite(schema, batch*rowsPerBatch+index, 0, nil); rowCount == deletedCount {
					writes[index].Data = nil
				}
			}
			commitWrites(b, store, schema, writes...)
			if batch%batchesPerSyncPoint == batchesPerSyncPoint/2 {
				require.NoError(b, store.Sync())
				readHead(b, store.Snapshot())
			}
			snapshots = append(snapshots, store.Snapshot())
		}
	}
	for _, age := range []int{0, 30, 500} {
		b.Run(fmt.Sprintf("batches-ago=%d", age), func(b *testing.B) {
			for b.Loop() {
				readHead(b, snapshots[len(snapshots)-1-age])
			}
		})
	}
}
