package state_test

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The test commits a batch only when a scan needs it, so a scan that waits without need never returns.
func TestScanWaitsOnlyForBatchesThatWroteInItsRange(t *testing.T) {
	const rowCount, categoryCount = 150, 60
	store, random := statetest.Open(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	createTable(t, store)
	schema := store.Snapshot().Catalog().GetSchema(testTableID)
	commitWrites(t, store, schema, state.Write{Key: statetest.NewWrite(schema, 0, 0, nil).Key})
	categories, rows := map[int]int{}, map[int][]byte{}
	// isWritten has the keys of both indexes that the uncommitted batches have written.
	isWritten := [2]map[int]bool{{}, {}}
	var sealed []*state.Writer
	commitSealed := func() {
		for ; len(sealed) > 0; sealed = sealed[1:] {
			_, err := sealed[0].Commit(nil)
			require.NoError(t, err)
		}
	}
	defer commitSealed()
	overtakingCount := 0
	for batch := range 300 {
		if len(sealed) == 0 {
			isWritten = [2]map[int]bool{{}, {}}
		}
		writer, err := store.Begin()
		require.NoError(t, err)
		t.Cleanup(func() { writer.Abort(state.ErrClosed) })
		for step := range 4 {
			indexID, sought := step%2, random.IntN(categoryCount)
			var expected, actual [][]byte
			for _, id := range slices.Sorted(maps.Keys(rows)) {
				if [2]int{id, categories[id]}[indexID] == sought {
					expected = append(expected, rows[id])
				}
			}
			if isWritten[indexID][sought] {
				commitSealed()
			}
			overtakingCount += min(len(sealed), 1)
			prefix := encodeCategory(schema, sought)
			iterator := writer.Scan(testTableID, schema, state.Range{Index: table.IndexID(indexID), Lower: prefix, Upper: table.AppendPrefixEnd(bytes.Clone(prefix))})
			for iterator.Next() {
				actual = append(actual, iterator.Row().Data)
			}
			iterator.Close()
			require.NoError(t, iterator.Err())
			require.Equal(t, expected, actual, "batch=%d", batch)
			if batch == 0 { // The batches list their entries from the first scan on.
				continue
			}

			id, writtenSchema := random.IntN(rowCount), schema
			category, exists := categories[id]
			isWritten[0][id], isWritten[1][category] = true, exists || isWritten[1][category]
			if exists && random.IntN(3) == 0 {
				writtenSchema = nil // No entry changes.
			} else {
				category = random.IntN(categoryCount)
			}
			write := statetest.NewWrite(schema, id, category, []byte{byte(batch), byte(step)})
			if writtenSchema != nil && random.IntN(4) == 0 {
				write.Data = nil
				delete(categories, id)
				delete(rows, id)
			} else {
				categories[id], rows[id], isWritten[1][category] = category, write.Data, true
			}
			_, err = writer.Put(testTableID, writtenSchema, write)
			require.NoError(t, err)
		}
		writer.Seal()
		if sealed = append(sealed, writer); len(sealed) == 4 || writer.HoldsWriteMutex() {
			commitSealed()
		}
	}
	require.Greater(t, overtakingCount, 300)
}

func TestScanSeesWritesThatTheirBatchDoesNotList(t *testing.T) {
	store := statetest.Open(t, vfs.NewMem())
	createTable(t, store)
	schema := store.Snapshot().Catalog().GetSchema(testTableID)
	commitWrites(t, store, schema, statetest.NewWrite(schema, 0, 0, nil))
	// The first batch precedes all scans, the second exceeds the limit of the list, and the last has another schema.
	for number, batch := range []struct {
		rowCount int
		schema   *table.Schema
	}{{1, schema}, {5000, schema}, {1, statetest.NewSchema(t, testTableID)}} {
		writer, err := store.Begin()
		require.NoError(t, err)
		t.Cleanup(func() { writer.Abort(state.ErrClosed) })
		lastID := 10_000*number + batch.rowCount
		for id := lastID - batch.rowCount + 1; id <= lastID && err == nil; id++ {
			_, err = writer.Put(testTableID, batch.schema, statetest.NewWrite(schema, id, id, nil))
		}
		require.NoError(t, err)
		rows := writer.Scan(testTableID, schema, state.Range{Index: 1, Lower: encodeCategory(schema, lastID)})
		isFound := rows.Next()
		rows.Close()
		require.True(t, isFound, "batch=%d", number)
		_, err = writer.Commit(nil)
		require.NoError(t, err)
	}
}

// BenchmarkPipelinedScans reports the time per batch of 300 inserts and 20 short scans, which are committed on another goroutine.
func BenchmarkPipelinedScans(b *testing.B) {
	const writesPerBatch, writesPerScan = 300, 15
	store := statetest.OpenWithOptions(b, state.Options{Directory: b.TempDir()})
	createTable(b, store)
	schema, sealed := store.Snapshot().Catalog().GetSchema(testTableID), make(chan *state.Writer, 1)
	var committer errgroup.Group
	committer.Go(func() (err error) {
		for writer := range sealed {
			_, commitErr := writer.Commit(nil)
			err = cmp.Or(err, commitErr)
		}
		return err
	})
	for rowID := 0; b.Loop(); {
		writer, err := store.Begin()
		require.NoError(b, err)
		for range writesPerBatch {
			if rowID++; rowID%writesPerScan == 0 {
				prefix := encodeCategory(schema, rowID-10*writesPerBatch)
				rows := writer.Scan(testTableID, schema, state.Range{Index: 1, Lower: prefix, Upper: table.AppendPrefixEnd(bytes.Clone(prefix))})
				for rows.Next() {
				}
				rows.Close()
			}
			if _, err := writer.Put(testTableID, schema, statetest.NewWrite(schema, rowID, rowID, nil)); err != nil {
				b.Fatal(err)
			}
		}
		writer.Seal()
		sealed <- writer
	}
	close(sealed)
	require.NoError(b, committer.Wait())
}
