package replay_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func createParentsAndChildren(ledger *replaytest.Ledger) (parents, children *table.Schema) {
	parents = ledger.CreateTable(1, newSchema("parents"))
	children = newSchema("children", table.Column{Name: "line", Type: bigIntType})
	children.PrimaryKey = []table.ColumnID{1, 2}
	children.ForeignKeys = []table.ForeignKey{{Name: "parent", Columns: []table.ColumnID{1}, ParentTable: parents.ID, ParentColumns: []table.ColumnID{1}}}
	children = ledger.CreateTable(1, children)
	ledger.CommitWrites(1, parents, replaytest.NewInsert(parents, table.NewInt(1)), replaytest.NewInsert(parents, table.NewInt(2)))
	return parents, children
}

func TestParentOfManyDeletedChildrenCanBeDeleted(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint32]proof.OutcomeCode{2: proof.OutcomeLimitExceeded, 3: proof.OutcomeCommitted} {
		ledger := replaytest.New(t, replaytest.Options{FormatVersion: version, EditLimits: func(limits *proof.Limits) { limits.MaxTransactionWorkBytes = 256 << 10 }})
		parents, children := createParentsAndChildren(ledger)
		for line := range int64(1200) {
			ledger.CommitWrites(1, children, replaytest.NewInsert(children, table.NewInt(1), table.NewInt(line)))
			ledger.CommitWrites(1, children, replaytest.NewDelete(children, table.NewInt(1), table.NewInt(line)))
		}
		ledger.CommitWrites(1, parents, deleteItem(parents, 2))
		require.Equal(t, expected, ledger.Commit(1, ledger.NewBody(parents, deleteItem(parents, 1))).Code, "version=%d", version)
	}
}

func TestChildInACachedGapOfThePrimaryIndexKeepsItsParent(t *testing.T) {
	t.Parallel()
	ledger := replaytest.New(t, replaytest.Options{Replay: replay.Options{MinGapScanTime: time.Nanosecond}})
	parents, children := createParentsAndChildren(ledger)
	random, lines := rand.New(rand.NewPCG(1, 2)), map[int64]bool{}
	for range 400 {
		line := random.Int64N(3)
		if lines[line] {
			ledger.CommitWrites(1, children, replaytest.NewDelete(children, table.NewInt(1), table.NewInt(line)))
			delete(lines, line)
		} else {
			ledger.CommitWrites(1, children, replaytest.NewInsert(children, table.NewInt(1), table.NewInt(line)))
			lines[line] = true
		}
		if outcome := ledger.Commit(1, ledger.NewBody(parents, deleteItem(parents, 1))); len(lines) > 0 {
			requireAbort(t, proof.OutcomeForeignKeyChildExists, "parent", outcome)
		} else {
			ledger.RequireCommitted(outcome)
			ledger.CommitWrites(1, parents, replaytest.NewInsert(parents, table.NewInt(1)))
		}
	}
	requireReproducible(t, ledger, 1)
}

func TestChildInACachedGapOfAJobTargetFailsTheJob(t *testing.T) {
	t.Parallel()
	for name, editTarget := range map[string]func(*table.Schema){
		"secondary index": func(*table.Schema) {},
		"primary index":   func(schema *table.Schema) { schema.Indexes = nil },
		"rewrite": func(schema *table.Schema) {
			schema.Indexes, schema.PrimaryKey, schema.GetColumn(quantityColumn).Nullable = nil, []table.ColumnID{1, quantityColumn}, false
		},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := replaytest.New(t, replaytest.Options{
				Replay: replay.Options{MinGapScanTime: time.Nanosecond}, EditLimits: func(limits *proof.Limits) { limits.SchemaStepRows = 1 },
			})
			parents, children := ledger.CreateTable(1, newItemSchema("parents")), newItemSchema("children")
			children.PrimaryKey = []table.ColumnID{1, labelColumn}
			children.AddIndex(table.Index{Name: "by_parent", Columns: []table.ColumnID{1}})
			children = ledger.CreateTable(1, children)
			for id := int64(2); id < 30; id++ {
				ledger.CommitWrites(1, parents, insertItem(parents, id, 0, ""))
				ledger.CommitWrites(1, children, insertItem(children, id, 0, ""))
			}
			position := startAlter(t, ledger, "children", func(schema *table.Schema) {
				schema.ForeignKeys = []table.ForeignKey{{Name: "parent", Columns: []table.ColumnID{1}, ParentTable: parents.ID, ParentColumns: []table.ColumnID{1}}}
				editTarget(schema)
			})
			ledger.Now = ledger.Now.Add(time.Second) // The next batch moves the job past the children of parent 1.
			ledger.CommitWrites(1, parents, insertItem(parents, 1, 0, ""))
			ledger.CommitWrites(1, parents, deleteItem(parents, 1))
			ledger.CommitWrites(1, parents, insertItem(parents, 1, 0, ""))
			ledger.CommitWrites(1, children, insertItem(children, 1, 0, ""))
			ledger.CommitWrites(1, parents, deleteItem(parents, 1))
			require.Equal(t, proof.OutcomeForeignKeyChildExists, finishAlter(t, ledger, position).Code)
		})
	}
}

// Format version 3 charges no work for deleted keys, so replay must not pass them again for each transaction. The test
// measures the process's CPU time, so it must not run in parallel.
func TestRepeatedChecksDoNotRescanDeletedChildren(t *testing.T) {
	const childCount, checkCount = 40_000, 2000
	for name, test := range map[string]struct {
		// The lines are those of live children, inserted before the deleted ones and after the last sync point.
		storedLines, bufferedLines      []int64
		hasSecondaryIndex, isAddedByJob bool
	}{
		"no live child":                          {},
		"stored child before the deleted keys":   {storedLines: []int64{-1}},
		"stored child after the deleted keys":    {storedLines: []int64{childCount}},
		"buffered child before the deleted keys": {storedLines: []int64{childCount}, bufferedLines: []int64{-1}},
		"secondary index":                        {storedLines: []int64{-1}, hasSecondaryIndex: true},
		"job adds the foreign key":               {isAddedByJob: true},
		"job adds it on a secondary index":       {hasSecondaryIndex: true, isAddedByJob: true},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := replaytest.New(t, replaytest.Options{})
			parents, children := ledger.CreateTable(1, newSchema("parents")), newSchema("children", table.Column{Name: "line", Type: bigIntType})
			children.PrimaryKey = []table.ColumnID{1, 2}
			addParentKey := func(schema *table.Schema) {
				schema.ForeignKeys = []table.ForeignKey{{Name: "parent", Columns: []table.ColumnID{1}, ParentTable: parents.ID, ParentColumns: []table.ColumnID{1}}}
			}
			if test.hasSecondaryIndex {
				children.AddIndex(table.Index{Name: "by_parent", Columns: []table.ColumnID{1}})
			}
			if !test.isAddedByJob {
				addParentKey(children)
			}
			children = ledger.CreateTable(1, children)
			insertParent := replaytest.NewInsert(parents, table.NewInt(1))
			ledger.CommitWrites(1, parents, insertParent)
			insertLines := func(lines []int64) {
				for _, line := range lines {
					ledger.CommitWrites(1, children, replaytest.NewInsert(children, table.NewInt(1), table.NewInt(line)))
				}
			}
			var inserts, deletes []txbody.Write
			for line := range int64(childCount) {
				inserts = append(inserts, replaytest.NewInsert(children, table.NewInt(1), table.NewInt(line)))
				deletes = append(deletes, replaytest.NewDelete(children, table.NewInt(1), table.NewInt(line)))
			}
			insertLines(test.storedLines)
			writeTime := -getCPUTime(t)
			for _, writes := range [][]txbody.Write{inserts, deletes} {
				for chunk := range slices.Chunk(writes, ledger.Genesis.Limits.MaxTransactionWrites) {
					ledger.CommitWrites(1, children, chunk...)
				}
				if !test.isAddedByJob { // The LSM has its own cache of empty ranges, but the index buffer has none.
					require.NoError(t, ledger.Store.Sync())
				}
			}
			writeTime += getCPUTime(t)
			insertLines(test.bufferedLines)
			if test.isAddedByJob {
				startAlter(t, ledger, "children", addParentKey)
			}

			submission := ledger.SignSubmission(ledger.GetReplica(1), slices.Repeat([]proof.Transaction{
				{Party: 1, Body: ledger.NewBody(parents, txbody.Write{Kind: txbody.DeferredDelete, Key: encodeID(1)}).AppendEncoding(nil)},
				{Party: 1, Body: ledger.NewBody(parents, insertParent).AppendEncoding(nil)},
			}, checkCount)...)
			checkTime := -getCPUTime(t)
			lastDeletion := ledger.AppendBatch(submission).Outcomes[2*checkCount-2]
			checkTime += getCPUTime(t)
			if len(test.storedLines) > 0 {
				requireAbort(t, proof.OutcomeForeignKeyChildExists, "parent", lastDeletion)
			} else {
				ledger.RequireCommitted(lastDeletion)
			}
			t.Logf("write_time=%v check_time=%v", writeTime, checkTime)
			require.Less(t, checkTime, 4*writeTime)
		})
	}
}
