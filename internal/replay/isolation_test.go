package replay_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func readUsage(t testing.TB, ledger *replaytest.Ledger, party proof.PartyID) catalog.PartyUsage {
	usage, err := catalog.ReadUsage(ledger.Store.Snapshot().GetData)
	require.NoError(t, err)
	return *usage.GetOrAddParty(party)
}

func TestBulkWritesAbortNoTransactionOnAnotherTable(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: 1, EditLimits: func(limits *proof.Limits) { limits.ConflictWindowWrites = 16 }})
	bulk, idle, active := ledger.CreateTable(1, newItemSchema("bulk")), ledger.CreateTable(2, newItemSchema("idle")), ledger.CreateTable(2, newItemSchema("active"))
	ledger.CommitWrites(2, idle, insertItem(idle, 1, 1, ""))
	ledger.CommitWrites(2, active, insertItem(active, 1, 1, ""), insertItem(active, 2, 1, ""))
	scan, unchangedRead, changedRead := ledger.NewBody(idle), ledger.NewBody(active), ledger.NewBody(active)
	scan.Tables[0].Ranges = []txbody.Range{{Columns: table.AllColumns}}
	unchangedRead.Tables[0].Reads = []txbody.Read{{Key: encodeID(1), Columns: table.AllColumns}}
	changedRead.Tables[0].Reads = []txbody.Read{{Key: encodeID(2), Columns: table.AllColumns}}
	ledger.CommitWrites(2, active, updateItem(active, 2, 2, ""))
	for id := range int64(40) {
		ledger.CommitWrites(1, bulk, insertItem(bulk, id, 0, ""))
	}
	requireAbort(t, proof.OutcomeSnapshotTooOld, "", ledger.Commit(2, scan))

	ledger.ActivateFormat(2)
	ledger.RequireCommitted(ledger.Commit(2, scan))
	ledger.RequireCommitted(ledger.Commit(2, unchangedRead))
	requireAbort(t, proof.OutcomeSnapshotTooOld, "", ledger.Commit(2, changedRead))
	ledger.CommitWrites(2, idle, deleteItem(idle, 1))
	requireAbort(t, proof.OutcomeConflict, "PRIMARY", ledger.Commit(2, scan))
	requireReproducible(t, ledger, 1)
}

func TestStorageQuotaThrottlesOnlyItsParty(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{EditLimits: func(limits *proof.Limits) { limits.MaxPartyMiBPerHour = 1 }})
	schema := ledger.CreateTable(3, newSchema("documents", table.Column{Name: "content", Type: blobType}))
	insertDocument := func(party proof.PartyID, id int64) proof.Outcome {
		return ledger.Commit(party, ledger.NewBody(schema, replaytest.NewInsert(schema, table.NewInt(id), table.NewBytes(make([]byte, 300_000)))))
	}
	ledger.RequireCommitted(insertDocument(1, 1))
	require.InEpsilon(t, 600_000, readUsage(t, ledger, 1).StoredBytes, 0.01, "the ledger and the state each hold the row")
	require.InEpsilon(t, 300_000, readUsage(t, ledger, 1).Work, 0.01)
	ledger.RequireCommitted(insertDocument(1, 2))
	for range 3 {
		requireAbort(t, proof.OutcomeLimitExceeded, replay.DetailStorageQuota, insertDocument(1, 3))
		ledger.Now = ledger.Now.Add(3 * time.Minute)
	}
	ledger.RequireCommitted(insertDocument(1, 3))
	ledger.RequireCommitted(insertDocument(2, 4))
	requireAbort(t, proof.OutcomeLimitExceeded, replay.DetailStorageQuota, insertDocument(1, 5))
	ledger.ApplyAction(proof.ConfigAction{SetLimits: new(proof.DefaultLimits())})
	ledger.RequireCommitted(insertDocument(1, 5))
	requireReproducible(t, ledger, 1)
}

func addLargeFillValue(schema *table.Schema) {
	for ordinal := range schema.Columns {
		schema.Columns[ordinal].Fill = table.Value{} // Replay restores it.
	}
	schema.AddColumn(table.Column{Name: fmt.Sprint("filled", schema.LastColumnID), Type: blobType, Fill: table.NewBytes(make([]byte, 120_000))})
}

func TestFillValuesAreBounded(t *testing.T) {
	ledger := newJobLedger(t, 200)
	limits := ledger.Genesis.Limits
	limits.MaxPartyMiBPerHour = 4
	ledger.ApplyAction(proof.ConfigAction{SetLimits: &limits})
	startAlter(t, ledger, "items", addLargeFillValue)
	requireAbort(t, proof.OutcomeLimitExceeded, "schema length", ledger.RunCommands(1, newAlter(t, findSchema(ledger, "items"), addLargeFillValue)))
	rewrite := startAlter(t, ledger, "items", func(schema *table.Schema) { schema.Columns[0].Type.Kind = table.TypeInt })
	require.Equal(t, replay.DetailStorageQuota, finishAlter(t, ledger, rewrite).Detail)
}

func TestBulkWriteHasTheSameResultOnOneAndManyCores(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{Replay: replay.Options{WorkerCount: 3}})
	schema := newItemSchema("items")
	schema.AddIndex(table.Index{Name: "by_quantity", Columns: []table.ColumnID{quantityColumn}})
	schema.AddIndex(table.Index{Name: "by_label", Columns: []table.ColumnID{labelColumn}})
	schema = ledger.CreateTable(1, schema)
	var inserts, changes []txbody.Write
	for id := range int64(4000) {
		inserts = append(inserts, insertItem(schema, id, id*7919%4001, fmt.Sprint(id)))
		changes = append(changes, []txbody.Write{deleteItem(schema, id), updateItem(schema, id, -id, fmt.Sprint(id))}[id%2])
	}
	ledger.CommitWrites(1, schema, inserts...)
	reader := ledger.NewBody(schema)
	reader.Tables[0].Ranges = []txbody.Range{{Index: 1, Lower: encodeID(-3999), Upper: encodeID(-3998)}}
	oversized := insertItem(schema, -1, 0, strings.Repeat("x", table.MaxKeyLength))
	requireAbort(t, proof.OutcomeLimitExceeded, "key length", ledger.Commit(1, ledger.NewBody(schema, append(changes, oversized)...)))
	ledger.CommitWrites(1, schema, changes...)
	require.Equal(t, encodeID(3999), ledger.Commit(2, reader).Key)
	requireConsistent(t, ledger.Store.Snapshot())
	requireReproducible(t, ledger, 1)
}

// The digests include each party's work, so requireReproducible also compares that with serial evaluation.
func TestBulkDeferredUpdateHasTheSameResultOnOneAndManyCores(t *testing.T) {
	const rowCount = 4200
	ledger := replaytest.New(t, replaytest.Options{Replay: replay.Options{WorkerCount: 3}})
	schema := ledger.CreateTable(1, newItemSchema("items"))
	addQuantity := func(id, amount int64) txbody.Write {
		return txbody.Write{
			Kind: txbody.DeferredUpdate, Key: encodeID(id), Condition: encodeOperation(schema, 1, expr.OpGreaterOrEqual, 10),
			Assignments: []txbody.Assignment{{Column: quantityColumn, Expression: encodeOperation(schema, 1, expr.OpAdd, amount)}},
		}
	}
	var inserts, updates []txbody.Write
	for id := range int64(rowCount) {
		inserts, updates = append(inserts, insertItem(schema, id, id, "")), append(updates, addQuantity(id, id%2))
	}
	ledger.CommitWrites(1, schema, inserts...)
	overflow := ledger.Commit(1, ledger.NewBody(schema, slices.Insert(slices.Clone(updates), 3000, addQuantity(3500, math.MaxInt64))...))
	require.False(t, overflow.IsCommitted())
	require.Equal(t, encodeID(3500), overflow.Key)

	ledger.CommitWrites(1, schema, append(slices.Insert(updates, 0, addQuantity(2001, 100)), addQuantity(11, 5), addQuantity(-1, 1), addQuantity(12, 7))...)
	for index, row := range scanRows(t, ledger.Store.Snapshot(), schema, table.PrimaryIndex) {
		id, expected := int64(index), int64(index)
		if id >= 10 {
			expected += id%2 + map[int64]int64{2001: 100, 11: 5, 12: 7}[id]
		}
		require.Equal(t, expected, row[1].Int(), "id=%d", id)
	}
	requireReproducible(t, ledger, 1)
}

func TestEachIndexEntryIsChargedOnce(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{})
	indexed := newItemSchema("indexed")
	indexed.AddIndex(table.Index{Name: "by_quantity", Columns: []table.ColumnID{quantityColumn}})
	measureWork := func(schema *table.Schema) uint64 {
		schema = ledger.CreateTable(1, schema)
		initialWork := readUsage(t, ledger, 1).Work
		ledger.CommitWrites(1, schema, insertItem(schema, 1, 1, ""), insertItem(schema, 2, 1, ""), deleteItem(schema, 2))
		ledger.CommitWrites(1, schema, updateItem(schema, 1, 2, ""))
		ledger.CommitWrites(1, schema, deleteItem(schema, 1))
		return readUsage(t, ledger, 1).Work - initialWork
	}
	const entryCount, columnCount = 4, 3
	require.EqualValues(t, entryCount*(128+4*columnCount+2*len(encodeID(1))), measureWork(indexed)-measureWork(newItemSchema("plain")))
}

func TestBulkChecksHaveTheSameResultOnOneAndManyCores(t *testing.T) {
	const rowCount = 2500
	ledger := replaytest.New(t, replaytest.Options{
		Replay: replay.Options{WorkerCount: 3}, EditLimits: func(limits *proof.Limits) { limits.MaxTransactionWorkBytes = 16 << 20 },
	})
	schema := newItemSchema("items")
	for index := range 60 { // Their work is several times the allowance, so it takes several rounds.
		schema.Checks = append(schema.Checks, table.Check{Name: fmt.Sprint("minimum", index), Expression: encodeOperation(schema, 1, expr.OpGreaterOrEqual, int64(index-60))})
	}
	schema = ledger.CreateTable(1, schema)
	commitRows := func(newWrite func(*table.Schema, int64, int64, string) txbody.Write, count, invalidID int64) proof.Outcome {
		var writes []txbody.Write
		for id := range count {
			writes = append(writes, newWrite(schema, id, map[int64]int64{invalidID: -2}[id], ""))
		}
		ledger.Now = ledger.Now.Add(2 * replay.BudgetRefillTime)
		return ledger.Commit(1, ledger.NewBody(schema, writes...))
	}
	requireAbort(t, proof.OutcomeLimitExceeded, "max_transaction_work_bytes", commitRows(insertItem, 4*rowCount, -1))
	for _, newWrite := range []func(*table.Schema, int64, int64, string) txbody.Write{insertItem, updateItem} {
		violation := commitRows(newWrite, rowCount, 2400)
		requireAbort(t, proof.OutcomeCheckViolation, "minimum59", violation)
		require.Equal(t, encodeID(2400), violation.Key)
		ledger.RequireCommitted(commitRows(newWrite, rowCount, -1))
	}
	requireReproducible(t, ledger, 1)
}

func TestBulkUniqueKeysHaveTheSameResultOnOneAndManyCores(t *testing.T) {
	const rowCount = 3000
	ledger := replaytest.New(t, replaytest.Options{Replay: replay.Options{WorkerCount: 3}})
	schema := newItemSchema("items")
	schema.AddIndex(table.Index{Name: "by_quantity", Columns: []table.ColumnID{quantityColumn}, Unique: true})
	schema.AddIndex(table.Index{Name: "by_label", Columns: []table.ColumnID{labelColumn}, Unique: true})
	schema = ledger.CreateTable(1, schema)
	newInserts := func(first, count int64, others ...txbody.Write) proof.Transaction {
		var writes []txbody.Write
		for id := first; id < first+count; id++ {
			writes = append(writes, insertItem(schema, id, id, fmt.Sprint(id)))
		}
		return replaytest.NewTransaction(1, ledger.NewBody(schema, append(writes, others...)...))
	}
	for _, first := range []int64{0, 10 * rowCount} {
		outcomes := ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1),
			newInserts(first, rowCount, insertItem(schema, -1, -1, fmt.Sprint(first+100))),
			newInserts(first, rowCount),
			newInserts(first+rowCount, first/10, insertItem(schema, -1, first+rowCount-1, "other")), // One row, and then a bulk write.
			newInserts(first+rowCount, rowCount, insertItem(schema, -1, 7, "other")),
			newInserts(first+rowCount, rowCount))).Outcomes
		requireAbort(t, proof.OutcomeDuplicateKey, "by_label", outcomes[0])
		ledger.RequireCommitted(outcomes[1])
		requireAbort(t, proof.OutcomeDuplicateKey, "by_quantity", outcomes[2])
		requireAbort(t, proof.OutcomeDuplicateKey, "by_quantity", outcomes[3])
		ledger.RequireCommitted(outcomes[4])
		ledger.Restart() // The keys are then only on disk.
	}
	requireReproducible(t, ledger, 1)
}
