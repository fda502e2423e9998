package state_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The test measures the process's heap, so it must not run in parallel.
func TestMemoryOfDroppedTables(t *testing.T) {
	const tableCount = 200
	store := statetest.OpenWithOptions(t, state.Options{Directory: t.TempDir(), CacheBytes: 64 << 10})
	initialBytes := measureLiveHeap()
	for offset := range table.ID(tableCount) {
		entry := &catalog.Table{Schema: statetest.NewSchema(t, testTableID+offset)}
		commitWithWindow(t, store, entry.Schema, listInserts(entry.Schema, 1), entry.EncodeRow())
		commitWithWindow(t, store, entry.Schema, nil, entry.EncodeDeletion())
		if offset%20 == 0 || offset >= tableCount-2 { // The index buffer of a sync point stays until the next one.
			require.NoError(t, store.Sync())
		}
	}
	var bytesPerTable int64
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { // A running merge holds buffers.
		bytesPerTable = (measureLiveHeap() - initialBytes) / tableCount
		assert.Less(attempt, bytesPerTable, int64(8<<10))
	}, time.Minute, 10*time.Millisecond)

	past, err := store.SnapshotAt(1)
	require.NoError(t, err)
	rows := past.Scan(testTableID, state.Range{Index: past.Catalog().GetSchema(testTableID).Indexes[0].ID})
	defer rows.Close()
	require.True(t, rows.Next(), rows.Err())

	var violation error
	if bytesPerTable > 1<<10 {
		violation = fmt.Errorf("each dropped table holds %d bytes, expected little more than its summary", bytesPerTable)
	}
	bugtest.ExpectFailure(t, "journal/bugs/dropped-tables-stay-in-memory.md", violation)
}
