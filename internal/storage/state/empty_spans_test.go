package state_test

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// jobTable is a table whose rows come and go in long stretches. Its secondary index has the same order as its primary one.
type jobTable struct {
	t      *testing.T
	store  *state.Store
	schema *table.Schema
	// versions has the version of each row that exists.
	versions     map[int]proof.VersionIndex
	versionCount proof.VersionIndex
}

// jobSnapshot is a snapshot with its expected rows.
type jobSnapshot struct {
	*state.Snapshot
	versions map[int]proof.VersionIndex
}

func newJobTable(t *testing.T) *jobTable {
	store := statetest.OpenWithOptions(t, state.Options{Directory: statetest.Directory, FS: vfs.NewMem()})
	return &jobTable{t: t, store: store, schema: createTable(t, store), versions: map[int]proof.VersionIndex{}}
}

// changeRows inserts the missing rows of [first, end), or deletes the existing ones.
func (jobs *jobTable) changeRows(first, end int, isInsert bool) *jobSnapshot {
	var writes []state.Write
	for id := first; id < end; id++ {
		if _, exists := jobs.versions[id]; exists == isInsert {
			continue
		}
		write := statetest.NewWrite(jobs.schema, id, id, nil)
		if jobs.versions[id] = jobs.versionCount; !isInsert {
			write.Data = nil
			delete(jobs.versions, id)
		}
		writes, jobs.versionCount = append(writes, write), jobs.versionCount+1
	}
	commitWrites(jobs.t, jobs.store, jobs.schema, writes...)
	return &jobSnapshot{jobs.store.Snapshot(), maps.Clone(jobs.versions)}
}

// checkScan compares up to rowLimit rows of [first, end). An end of 0 is unbounded.
func (jobs *jobTable) checkScan(snapshot *jobSnapshot, bounds state.Range, first, end, rowLimit int) bool {
	bounds.Lower = statetest.NewWrite(jobs.schema, first, 0, nil).Key
	if end > 0 {
		bounds.Upper = statetest.NewWrite(jobs.schema, end, 0, nil).Key
	}
	var expected, actual []proof.VersionIndex
	for _, id := range slices.Sorted(maps.Keys(snapshot.versions)) {
		if id >= first && id < cmp.Or(end, id+1) {
			expected = append(expected, snapshot.versions[id])
		}
	}
	if bounds.IsReverse {
		slices.Reverse(expected)
	}
	rows := snapshot.Scan(testTableID, bounds)
	defer rows.Close()
	for len(actual) < rowLimit && rows.Next() {
		actual = append(actual, rows.Row().Index)
	}
	return assert.NoError(jobs.t, rows.Err()) &&
		assert.Equal(jobs.t, expected[:min(rowLimit, len(expected))], actual, "height=%d bounds=%+v", snapshot.Height(), bounds)
}

func (jobs *jobTable) checkRandomScan(random *rand.Rand, snapshot *jobSnapshot, idCount int) bool {
	first := random.IntN(idCount) * random.IntN(2)
	bounds := state.Range{Index: table.IndexID(random.IntN(2)), IsReverse: random.IntN(2) == 0}
	return jobs.checkScan(snapshot, bounds, first, (first+1+random.IntN(idCount))*random.IntN(2), 1<<random.IntN(12))
}

func TestEmptySpansHideNoRowAtAnyHeight(t *testing.T) {
	t.Parallel()
	const idCount = 2000
	jobs, random := newJobTable(t), rand.New(rand.NewPCG(1, 2))
	snapshots := []*jobSnapshot{jobs.changeRows(0, idCount, true)}
	var published atomic.Pointer[[]*jobSnapshot]
	published.Store(new(snapshots))
	var reader sync.WaitGroup
	reader.Go(func() {
		random := rand.New(rand.NewPCG(3, 4))
		for known := published.Load(); known != nil; known = published.Load() {
			if !jobs.checkRandomScan(random, (*known)[max(0, len(*known)-1-random.IntN(4))], idCount) {
				return
			}
		}
	})
	defer reader.Wait()
	defer published.Store(nil)
	maxSpanCount := 0
	for range 250 {
		first, isInsert := random.IntN(idCount), random.IntN(2) == 0
		length := 1 + random.IntN(600)
		if isInsert {
			length = 1 << random.IntN(9)
		}
		snapshots = append(snapshots, jobs.changeRows(first, first+length, isInsert))
		published.Store(new(snapshots))
		if random.IntN(12) == 0 {
			require.NoError(t, jobs.store.Sync())
		}
		for range 12 {
			age := random.IntN(1 << random.IntN(8))
			require.True(t, jobs.checkRandomScan(random, snapshots[max(0, len(snapshots)-1-age)], idCount))
		}
		spanCount, _ := jobs.store.GetEmptySpans(testTableID, table.PrimaryIndex)
		maxSpanCount = max(maxSpanCount, spanCount)
	}
	require.Greater(t, maxSpanCount, 3)
}

func TestHeadOfAQueueIsFoundWithoutPassingItsRemovedEntries(t *testing.T) {
	t.Parallel()
	const jobCount, jobsPerBatch = 6000, 300
	for _, bounds := range []state.Range{{}, {Index: 1}, {IsReverse: true}} {
		jobs := newJobTable(t)
		snapshots := []*jobSnapshot{jobs.changeRows(0, 4*jobCount, true)}
		for taken := 0; taken < jobCount; taken += jobsPerBatch {
			first := taken
			if bounds.IsReverse {
				first = 4*jobCount - taken - jobsPerBatch
			}
			snapshots = append(snapshots, jobs.changeRows(first, first+jobsPerBatch, false))
			if len(snapshots)%6 == 0 {
				require.NoError(t, jobs.store.Sync())
			}
			require.True(t, jobs.checkScan(snapshots[len(snapshots)-1], bounds, 0, 0, 1))
		}
		spanCount, expected := jobs.store.GetEmptySpans(testTableID, bounds.Index)
		require.Positive(t, spanCount)
		// A scan that passes many removed entries would record a span.
		for _, snapshot := range snapshots {
			require.True(t, jobs.checkScan(snapshot, bounds, 0, 0, 1))
		}
		_, actual := jobs.store.GetEmptySpans(testTableID, bounds.Index)
		require.Same(t, expected, actual)
	}
}

func TestOnlyScannedIndexesKeepTheirChangesInATree(t *testing.T) {
	jobs := newJobTable(t)
	requireTrees := func(hasSecondaryTree bool) {
		require.NoError(t, jobs.store.Sync())
		first := int(jobs.versionCount)
		_, found, err := jobs.changeRows(first, first+10, true).Get(testTableID, statetest.NewWrite(jobs.schema, first, 0, nil).Key)
		require.True(t, found && err == nil)
		require.Equal(t, [2]bool{false, hasSecondaryTree}, [2]bool{jobs.store.HasTree(testTableID, 0), jobs.store.HasTree(testTableID, 1)})
	}
	requireTrees(false)
	require.NoError(t, scrubStore(jobs.store, nil))
	requireTrees(false)
	require.Len(t, scanIndexes(t, jobs.store.Snapshot(), state.Range{Index: 1}), 20)
	for number := range 20 {
		requireTrees(number < 16)
	}
}

// A backfill adds entries whose versions are older than any span.
func TestScanOfAnUnfinishedIndexRecordsNoSpan(t *testing.T) {
	jobs := newJobTable(t)
	jobs.changeRows(0, 500, true)
	rows := state.SpeculativeReader{Snapshot: jobs.changeRows(0, 500, false).Snapshot}.Scan(testTableID, jobs.schema.Clone(), state.Range{Index: 1})
	defer rows.Close()
	require.False(t, rows.Next())
	require.NoError(t, rows.Err())
	spanCount, _ := jobs.store.GetEmptySpans(testTableID, 1)
	require.Zero(t, spanCount)
}
