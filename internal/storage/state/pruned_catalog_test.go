package state_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
)

func TestRetainedSnapshotDoesNotWaitForAPrunedCatalog(t *testing.T) {
	t.Parallel()
	complete, disk := newCompleteStore(t, 0), vfs.NewMem()
	schema := createTable(t, complete.Store)
	target := schema.Clone()
	target.Version++
	job := &catalog.Job{Table: schema.ID, Target: target}
	commitBeforeWindow(t, []*state.Store{complete.Store}, schema, nil, job.EncodeRow(), job.EncodeDeletion())
	prunedHeight := complete.Height()
	commitBeforeWindow(t, []*state.Store{complete.Store}, schema, nil, slices.Repeat([]catalog.Row{job.EncodeRow(), job.EncodeDeletion()}, recordlog.PrefixAlignment)...)
	require.NoError(t, complete.joinStore(disk, statetest.Peer{Store: complete.Store}).Close())

	var pruned atomic.Pointer[state.Store]
	var requestCount atomic.Int64
	store := statetest.OpenWithOptions(t, statetest.NewPrunedOptions(disk, func(request []byte) ([]byte, error) {
		if store := pruned.Load(); store != nil && !t.Failed() {
			requestCount.Add(1)
			result := make(chan error, 1)
			go func() {
				_, err := store.SnapshotAt(store.BaseHeight())
				result <- err
			}()
			select {
			case err := <-result:
				assert.NoError(t, err)
			case <-time.After(time.Minute):
				t.Error("a snapshot of a retained height waits for a request to the verifier")
			}
		}
		return complete.ServeHistory(request)
	}))
	commitBeforeWindow(t, []*state.Store{complete.Store, store}, schema, nil, job.EncodeRow())

	pruned.Store(store)
	_, err := store.SnapshotAt(prunedHeight)
	require.NoError(t, err)
	require.Positive(t, requestCount.Load())
}
