package replay_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const bulkRowCount = 200_000

// loadItems inserts bulkRowCount rows with scattered quantities, in large transactions.
func loadItems(b *testing.B) *replaytest.Ledger {
	ledger := replaytest.New(b, replaytest.Options{State: state.Options{Directory: b.TempDir()}, DiscardsBatches: true})
	schema := ledger.CreateTable(1, newItemSchema("items"))
	var writes []txbody.Write
	for id := range int64(bulkRowCount) {
		writes = append(writes, insertItem(schema, id, id*7919%1_000_003, "a label of a typical length for an item"))
		if len(writes) == 5000 {
			ledger.CommitWrites(1, schema, writes...)
			writes = writes[:0]
		}
	}
	require.NoError(b, ledger.Store.Sync())
	return ledger
}

func BenchmarkBulkInsert(b *testing.B) {
	for b.Loop() {
		loadItems(b)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*bulkRowCount), "ns/row")
}

// BenchmarkJob reports replay time per row, and the ledger time per row that pacing imposes.
func BenchmarkJob(b *testing.B) {
	for name, edit := range map[string]func(*table.Schema){
		"check": addCheck, "unique index": addUniqueIndex, "rewrite": convertToText,
		"index": func(schema *table.Schema) { addUniqueIndex(schema); schema.Indexes[0].Unique = false },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				ledger := loadItems(b)
				start := ledger.Now
				b.StartTimer()
				require.Equal(b, proof.OutcomeCommitted, finishAlter(b, ledger, startAlter(b, ledger, "items", edit)).Code)
				b.ReportMetric(1000*float64(ledger.Now-start)/bulkRowCount, "ledger-ns/row")
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*bulkRowCount), "ns/row")
		})
	}
}

// BenchmarkLargestTransaction reports how long a transaction of max_transaction_writes rows occupies replay.
func BenchmarkLargestTransaction(b *testing.B) {
	for _, indexCount := range []int{0, 5} {
		b.Run(fmt.Sprint("indexes=", indexCount), func(b *testing.B) {
			for b.Loop() {
				measureLargestTransactions(b, indexCount)
			}
		})
	}
}

func measureLargestTransactions(b *testing.B, indexCount int) {
	ledger := replaytest.New(b, replaytest.Options{State: state.Options{Directory: b.TempDir()}, DiscardsBatches: true})
	schema, random := newSchema("items"), rand.New(rand.NewPCG(1, 5))
	for index := range 5 {
		name := fmt.Sprint("value", index)
		if id := schema.AddColumn(table.Column{Name: name, Type: bigIntType}); index < indexCount {
			schema.AddIndex(table.Index{Name: name, Columns: []table.ColumnID{id}})
		}
	}
	schema = ledger.CreateTable(1, schema)
	newDelete := func(schema *table.Schema, values ...table.Value) txbody.Write {
		return replaytest.NewDelete(schema, values[0])
	}
	for operation, newWrite := range []func(*table.Schema, ...table.Value) txbody.Write{replaytest.NewInsert, replaytest.NewUpdate, newDelete} {
		writes := make([]txbody.Write, ledger.Genesis.Limits.MaxTransactionWrites)
		for id := range writes {
			values := []table.Value{table.NewInt(int64(id))}
			for range 5 {
				values = append(values, table.NewInt(random.Int64N(1e9)))
			}
			writes[id] = newWrite(schema, values...)
			if operation > 0 {
				writes[id].Hint = txbody.NewHint(proof.VersionIndex((operation-1)*len(writes) + id))
			}
		}
		submission := ledger.SignSubmission(ledger.GetReplica(1), replaytest.NewTransaction(1, ledger.NewBody(schema, writes...)))
		initialWork, startTime := readUsage(b, ledger, 1).Work, time.Now()
		ledger.Now = ledger.Now.Add(10 * time.Second)
		ledger.RequireCommitted(ledger.AppendBatch(submission).Outcomes[0])
		name := []string{"insert", "update", "delete"}[operation]
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), name+"-ms")
		b.ReportMetric(float64((readUsage(b, ledger, 1).Work-initialWork)>>20), name+"-work-MiB")
	}
}

// BenchmarkUpdateOfLargeRows times one transaction that updates a small column of 12 rows of 4 MB.
func BenchmarkUpdateOfLargeRows(b *testing.B) {
	ledger := replaytest.New(b, replaytest.Options{State: state.Options{Directory: b.TempDir()}, DiscardsBatches: true})
	schema := ledger.CreateTable(1, newSchema("documents", table.Column{Name: "status", Type: bigIntType}, table.Column{Name: "content", Type: blobType}))
	var updates []txbody.Write
	for id := range int64(12) {
		ledger.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(id), table.NewInt(0), table.NewBytes(make([]byte, 4_000_000))))
		updates = append(updates, txbody.Write{Kind: txbody.Update, Key: encodeID(id), Row: table.AppendField(nil, 2, table.NewInt(1))})
	}
	require.NoError(b, ledger.Store.Sync())
	for b.Loop() {
		ledger.Now = ledger.Now.Add(10 * time.Second)
		ledger.CommitWrites(1, schema, updates...)
	}
}
