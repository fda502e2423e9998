package replay_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

const coldReadLatency = time.Millisecond

// coldLedger has large tables, and replays further batches on a second node that has none of their rows in memory.
type coldLedger struct {
	*replaytest.Ledger
	parent, child, childByCode, copies, audited *table.Schema

	// ids is a permutation of the even IDs. Those parents have children, and the others have none.
	ids    []int64
	lastID int64
	// usedIDCount is the number of IDs that statements have used.
	usedIDCount int
	// savedDisk is the copy of disk from which the second node starts.
	disk, savedDisk *vfs.MemFS
}

func (ledger *coldLedger) getCode(id int64) int64 { return id * 7919 % int64(2*len(ledger.ids)) }

func newColdLedger(t testing.TB, parentCount int, label string) *coldLedger {
	return newColdLedgerWithOptions(t, parentCount, label, func(disk vfs.FS) state.Options { return state.Options{FS: disk} })
}

func newColdLedgerWithOptions(t testing.TB, parentCount int, label string, newOptions func(vfs.FS) state.Options) *coldLedger {
	disk := vfs.NewCrashableMem()
	// A start reads the rows of the conflict window's newest generation.
	options := replaytest.Options{State: newOptions(disk), EditLimits: func(limits *proof.Limits) { limits.ConflictWindowWrites, limits.BaseMiB = 1024, 1 }}
	ledger := &coldLedger{Ledger: replaytest.New(t, options), lastID: int64(parentCount), disk: disk}
	for _, id := range rand.New(rand.NewPCG(1, 2)).Perm(parentCount / 2) {
		ledger.ids = append(ledger.ids, int64(2*id))
	}
	parent, child, childByCode := newItemSchema("parent"), newItemSchema("child"), newItemSchema("child_by_code")
	parent.AddIndex(table.Index{Name: "code", Columns: []table.ColumnID{quantityColumn}, Unique: true})
	ledger.parent = ledger.CreateTable(1, parent)
	addForeignKey(child, "by_id", quantityColumn, ledger.parent.ID, 1)
	addForeignKey(childByCode, "by_code", quantityColumn, ledger.parent.ID, quantityColumn)
	ledger.child, ledger.childByCode, ledger.copies = ledger.CreateTable(1, child), ledger.CreateTable(1, childByCode), ledger.CreateTable(1, newItemSchema("copies"))
	ledger.audited = ledger.CreateTable(1, newAuditedSchema(t))
	for first := 0; first < parentCount; first += 2000 {
		var parents, children []txbody.Write
		for id := int64(first); id < int64(min(first+2000, parentCount)); id++ {
			parents, children = append(parents, insertItem(ledger.parent, id, ledger.getCode(id), label)), append(children, insertItem(ledger.child, id, id&^1, ""))
		}
		ledger.CommitWrites(1, ledger.parent, parents...)
		ledger.CommitWrites(1, ledger.child, children...)
		ledger.Now = ledger.Now.Add(time.Second)
	}
	ledger.saveState(t)
	return ledger
}

// newAuditedSchema returns a table whose policy requires that quantity is the ID of a parent with a positive sum of its children's IDs.
func newAuditedSchema(t testing.TB) *table.Schema {
	schema := newItemSchema("audited")
	schema.Policy.Checks[table.WriteInsert] = table.PolicyCheck{Expression: "pending", SQL: "pending"} // Only then does Finalize derive the inputs.
	require.NoError(t, schema.Finalize())
	inputs := schema.GetPolicyInputs()
	quantity := expr.NewColumn(inputs, inputs.FindOrdinal(table.NewInputPrefix+"quantity"))
	hasParent := expr.NewOperation(expr.OpExists, expr.NewOperation(expr.OpEqual, expr.NewLookupValue(0), quantity))
	sum := expr.NewOperation(expr.OpSum, expr.NewOperation(expr.OpEqual, expr.NewLookupValue(0), quantity), expr.NewLookupValue(1))
	sum.Slot = 1
	condition := expr.NewOperation(expr.OpAnd, hasParent, expr.NewOperation(expr.OpGreater, sum, expr.NewConstant(table.NewInt(0))))
	schema = schema.Clone()
	schema.Policy.Checks[table.WriteInsert] = table.PolicyCheck{Expression: string(condition.AppendEncoding(nil, nil)), IsPrinted: true}
	schema.Policy.Sources = []table.PolicySource{
		{Database: "trade", Table: "parent", Columns: []string{"id"}}, {Database: "trade", Table: "child", Columns: []string{"quantity", "id"}},
	}
	return schema
}

// saveState makes the current state the one from which replayCold starts.
func (ledger *coldLedger) saveState(t testing.TB) {
	require.NoError(t, ledger.Store.Sync())
	ledger.savedDisk = ledger.disk.CrashClone(vfs.CrashCloneCfg{})
}

// coldStatement makes a write that concerns the parent with id.
type coldStatement struct {
	name     string
	newWrite func(ledger *coldLedger, id int64) (*table.Schema, txbody.Write)
}

func (ledger *coldLedger) newItemWrite(schema *table.Schema, kind txbody.WriteKind, quantity int64) txbody.Write {
	ledger.lastID++
	write := insertItem(schema, ledger.lastID, quantity, "")
	write.Kind = kind
	return write
}

var coldStatements = []coldStatement{
	{"update by primary key", func(ledger *coldLedger, id int64) (*table.Schema, txbody.Write) {
		write := updateItem(ledger.parent, id, ledger.getCode(id), "updated")
		write.Hint = txbody.NewHint(proof.VersionIndex(id))
		return ledger.parent, write
	}},
	{"insert with a parent by primary key", func(ledger *coldLedger, id int64) (*table.Schema, txbody.Write) {
		return ledger.child, ledger.newItemWrite(ledger.child, txbody.Insert, id)
	}},
	{"delete of a parent", func(ledger *coldLedger, id int64) (*table.Schema, txbody.Write) {
		return ledger.parent, txbody.Write{Kind: txbody.DeferredDelete, Key: encodeID(id | 1)}
	}},
	{"insert with a lookup", func(ledger *coldLedger, id int64) (*table.Schema, txbody.Write) {
		write, key, value := ledger.newItemWrite(ledger.copies, txbody.DeferredInsert, 0), expr.NewConstant(table.NewInt(id)), expr.NewLookupValue(0)
		write.Source = &txbody.Source{
			Lookups:      []txbody.Lookup{{Table: ledger.parent.ID, Key: [][]byte{key.AppendEncoding(nil, nil)}, Columns: []table.ColumnID{quantityColumn}, IsRequired: true}},
			Initializers: []txbody.Assignment{{Column: quantityColumn, Expression: value.AppendEncoding(nil, nil)}},
		}
		return ledger.copies, write
	}},
	{"insert with a parent by unique key", func(ledger *coldLedger, id int64) (*table.Schema, txbody.Write) {
		return ledger.childByCode, ledger.newItemWrite(ledger.childByCode, txbody.Insert, ledger.getCode(id))
	}},
	{"insert under a rule with subqueries", func(ledger *coldLedger, id int64) (*table.Schema, txbody.Write) {
		return ledger.audited, ledger.newItemWrite(ledger.audited, txbody.Insert, id)
	}},
	{"upsert by unique key", func(ledger *coldLedger, id int64) (*table.Schema, txbody.Write) {
		write, label := ledger.newItemWrite(ledger.parent, txbody.Merge, ledger.getCode(id)), expr.NewConstant(table.NewString("merged"))
		write.Assignments = []txbody.Assignment{{Column: labelColumn, Expression: label.AppendEncoding(nil, nil)}}
		return ledger.parent, write
	}},
}

// commitStatements commits writeCount writes of party 2.
func (ledger *coldLedger) commitStatements(statement coldStatement, writeCount, writesPerTransaction, transactionsPerBatch int) {
	ledger.commitEditedStatements(statement, writeCount, writesPerTransaction, transactionsPerBatch, func(*proof.Transaction) {})
}

// commitEditedStatements calls edit for each transaction just before its batch.
func (ledger *coldLedger) commitEditedStatements(statement coldStatement, writeCount, writesPerTransaction, transactionsPerBatch int, edit func(*proof.Transaction)) {
	var transactions []proof.Transaction
	ledger.usedIDCount += writeCount
	for ids := range slices.Chunk(ledger.ids[ledger.usedIDCount-writeCount:ledger.usedIDCount], writesPerTransaction) {
		var schema *table.Schema
		writes := make([]txbody.Write, len(ids))
		for i, id := range ids {
			schema, writes[i] = statement.newWrite(ledger, id)
		}
		transactions = append(transactions, replaytest.NewTransaction(2, ledger.NewBody(schema, writes...)))
	}
	for transactions := range slices.Chunk(transactions, transactionsPerBatch) {
		for index := range transactions {
			edit(&transactions[index])
		}
		for _, outcome := range ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(2), transactions...)).Outcomes {
			ledger.RequireCommitted(outcome)
		}
	}
}

type coldReplay struct {
	duration  time.Duration
	readCount int64
	results   []*replay.Result
}

// replayCold replays the batches since saveState with empty caches, on a disk whose reads take coldReadLatency.
func (ledger *coldLedger) replayCold(t testing.TB, cacheBytes int64) (run coldReplay) {
	var isSlow atomic.Bool
	var readCount atomic.Int64
	disk := errorfs.Wrap(ledger.savedDisk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() {
			readCount.Add(1)
			time.Sleep(coldReadLatency)
		}
		return nil
	}))
	store, err := state.Open(state.Options{Directory: "state", FS: disk, CacheBytes: cacheBytes})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	replayer, err := replay.New(store, ledger.Genesis, replay.Options{})
	require.NoError(t, err)
	isSlow.Store(true)
	defer isSlow.Store(false)
	startTime := time.Now()
	require.NoError(t, replayer.Run(t.Context(), newBatchSource(ledger.Ledger, ledger.Store.Height()), func(_ *proof.Batch, result *replay.Result) error {
		run.results = append(run.results, result)
		return nil
	}))
	run.duration, run.readCount = time.Since(startTime), readCount.Load()
	expected, err := ledger.Store.ReadResultLeaf(ledger.Store.Height())
	require.NoError(t, err)
	require.Equal(t, expected, run.results[len(run.results)-1].ResultLeaf)
	return run
}

// requireOverlappingReads needs a synctest bubble, in which only waiting for the disk takes time.
func requireOverlappingReads(t *testing.T, ledger *coldLedger, name string) coldReplay {
	t.Helper()
	const minReadCount, minOverlap = 200, 5
	run := ledger.replayCold(t, 64<<20)
	require.Greater(t, run.readCount, int64(minReadCount), name)
	require.Less(t, run.duration, time.Duration(run.readCount)*coldReadLatency/minOverlap, "%s: readCount=%d", name, run.readCount)
	ledger.saveState(t)
	return run
}

func TestNoStatementReadsTheDiskSerially(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 300
		ledger := newColdLedger(t, 12_000, strings.Repeat("x", 2000))
		for _, statement := range coldStatements {
			for _, writesPerTransaction := range []int{1, writeCount} {
				ledger.commitStatements(statement, writeCount, writesPerTransaction, 8)
				requireOverlappingReads(t, ledger, fmt.Sprintf("%s, writesPerTransaction=%d", statement.name, writesPerTransaction))
			}
		}
		position := startAlter(t, ledger.Ledger, "copies", func(schema *table.Schema) {
			addForeignKey(schema, "by_code", quantityColumn, ledger.parent.ID, quantityColumn)
		})
		require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger.Ledger, position).Code)
		requireOverlappingReads(t, ledger, "job that checks parents")
		// These updates scatter the rows of a scan.
		var updates []txbody.Write
		for _, id := range ledger.ids[ledger.usedIDCount:] {
			updates = append(updates, updateItem(ledger.parent, id, ledger.getCode(id), strings.Repeat("y", 2000)))
		}
		ledger.CommitWrites(1, ledger.parent, updates...)
		ledger.saveState(t)
		position = startAlter(t, ledger.Ledger, "parent", addCheck)
		require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger.Ledger, position).Code)
		requireOverlappingReads(t, ledger, "job that scans")
	})
}

func TestWaitForPrefetchedRowsIsChargedToTheirParty(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ledger := newColdLedger(t, 2000, strings.Repeat("x", 2000))
		ledger.commitStatements(coldStatements[0], 500, 1, 1)
		waits := map[proof.PartyID]time.Duration{}
		run := requireOverlappingReads(t, ledger, "updates")
		for _, result := range run.results {
			for _, wait := range result.PrefetchWaits {
				waits[wait.Party] += wait.Duration
			}
		}
		require.Len(t, waits, 1)
		require.Positive(t, waits[2])
		require.LessOrEqual(t, waits[2], run.duration)
	})
}

// BenchmarkColdStatements replays 4,000 writes on a million parent rows, with empty caches and a disk of 1 ms.
func BenchmarkColdStatements(b *testing.B) {
	const writeCount = 4000
	ledger := newColdLedger(b, 1_000_000, "")
	for _, statement := range coldStatements {
		for name, writesPerTransaction := range map[string]int{"single": 1, "bulk": writeCount} {
			b.Run(statement.name+"/"+name, func(b *testing.B) {
				ledger.commitStatements(statement, writeCount, writesPerTransaction, 8)
				for b.Loop() {
					for _, cacheMiB := range []int64{8, 256} {
						run := ledger.replayCold(b, cacheMiB<<20)
						b.ReportMetric(writeCount/run.duration.Seconds(), fmt.Sprintf("writes/s@%dMiB", cacheMiB))
						b.ReportMetric(float64(run.readCount)/writeCount, fmt.Sprintf("reads/write@%dMiB", cacheMiB))
					}
				}
				ledger.saveState(b)
			})
		}
	}
}
