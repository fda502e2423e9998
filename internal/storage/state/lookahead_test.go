package state_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestScansOfScatteredRowsOverlapABoundedNumberOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanCount, rowsPerScan, latency = 20, 1000, time.Millisecond
		var isSlow atomic.Bool
		var mutex sync.Mutex
		var runningCount, maxRunningCount int
		countRead := func(change int) {
			mutex.Lock()
			defer mutex.Unlock()
			runningCount += change
			maxRunningCount = max(maxRunningCount, runningCount)
		}
		options := state.Options{Directory: "state", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() {
				countRead(1)
				time.Sleep(latency)
				countRead(-1)
			}
			return nil
		}))}
		store, err := state.Open(options)
		require.NoError(t, err)
		schema := statetest.NewSchema(t, testTableID)
		commitShuffledRows(t, store, schema, 0, scanCount*rowsPerScan)
		require.NoError(t, store.Close())
		store, err = state.Open(options)
		require.NoError(t, err)
		defer store.Close()

		isSlow.Store(true)
		getKey := func(id int) []byte { return statetest.NewWrite(schema, id, 0, nil).Key }
		var scans sync.WaitGroup
		for first := 0; first < scanCount*rowsPerScan; first += rowsPerScan {
			scans.Go(func() {
				rows, id := store.Snapshot().Scan(testTableID, state.Range{Index: table.PrimaryIndex, Lower: getKey(first), Upper: getKey(first + rowsPerScan)}), first
				defer rows.Close()
				for rows.Next() && bytes.Equal(getKey(id), rows.Key()) {
					id++
				}
				assert.NoError(t, rows.Err())
				assert.Equal(t, first+rowsPerScan, id)
			})
		}
		scans.Wait()
		require.Greater(t, maxRunningCount, 4*scanCount)
		require.LessOrEqual(t, maxRunningCount, scanCount+256)
	})
}
