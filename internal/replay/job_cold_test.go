package replay_test

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestJobOnRandomKeysReadsWholeObjectsAhead(t *testing.T) {
	t.Parallel()
	const rowCount, rowsPerTransaction = 80_000, 8000
	var readCount atomic.Int64
	var failsReads atomic.Bool
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll("/bucket", 0o700))
	objects, err := archive.New(archive.Options{Directory: "/local", URL: "file:///bucket", FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(operation.Path, ".frames") {
			return nil
		} else if readCount.Add(1); failsReads.Load() {
			return errorfs.ErrInjected
		}
		return nil
	}))})
	require.NoError(t, err)
	t.Cleanup(objects.Close)
	ledger := replaytest.New(t, replaytest.Options{
		State:      state.Options{FS: disk, Archive: objects, MaxLocalBytes: 64 << 20, ChunkBytes: 32 << 10},
		EditLimits: func(limits *proof.Limits) { limits.ConflictWindowWrites, limits.BaseMiB = 600, 1 },
	})
	schema, ids := ledger.CreateTable(1, newItemSchema("items")), rand.New(rand.NewPCG(1, 2)).Perm(rowCount)
	for first := 0; first < rowCount; first += rowsPerTransaction {
		var writes []txbody.Write
		for _, id := range ids[first:][:rowsPerTransaction] {
			writes = append(writes, insertItem(schema, int64(id), int64(rowCount-id), "label"))
		}
		ledger.CommitWrites(1, schema, writes...)
	}
	require.NoError(t, ledger.Store.Sync())
	for isDone := false; !isDone; {
		isDone, err = ledger.Store.Offload(t.Context(), state.OffloadOptions{IsUrgent: true})
		require.NoError(t, err)
	}
	require.NoError(t, ledger.Store.Evict(ledger.Store.Height(), true))
	ledger.Restart()
	objects.ClearCache()
	readCount.Store(0)

	// The first step needs no row, and the job then waits for an archive that is down.
	failsReads.Store(true)
	position := startAlter(t, ledger, "items", addUniqueIndex)
	ledger.RunJobStep()
	job := ledger.Store.Snapshot().Catalog().FindJob(position)
	require.Zero(t, job.RowCount)
	require.False(t, ledger.Store.PrefetchJob(job))
	failsReads.Store(false)
	require.Eventually(t, func() bool { return ledger.Store.PrefetchJob(job) }, time.Minute, time.Millisecond)

	ledger.Now = ledger.Now.Add(time.Second)
	ledger.AppendBatch()
	require.EqualValues(t, 512, ledger.Store.Snapshot().Catalog().FindJob(position).RowCount, "no node has requested this step")

	ledger.CommitWrites(2, schema, updateItem(schema, int64(ids[1000]), -1, "updated"), deleteItem(schema, int64(ids[rowCount/2])))
	result := finishAlter(t, ledger, position)
	require.Equal(t, proof.OutcomeCommitted, result.Code)
	require.EqualValues(t, rowCount-2, result.RowCount)
	// Verifiers need a base with the new index, or they derive all its entries again on their local disks.
	boundary, _, err := catalog.ReadLastBoundary(ledger.Store.Snapshot().GetData)
	require.NoError(t, err)
	require.Equal(t, ledger.Store.Height(), boundary.Height)
	require.Greater(t, readCount.Load(), int64(10))
	require.Less(t, readCount.Load(), int64(rowCount/400))

	indexed := findSchema(ledger, "items")
	rows := scanRows(t, ledger.Store.Snapshot(), indexed, indexed.LastIndexID)
	require.Len(t, rows, rowCount-1)
	require.Equal(t, table.NewInt(int64(ids[1000])), rows[0][0])
}
