package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/txbody"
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
		if writes = append(writes, insertItem(schema, id, id*7919%1_000_003, "a label of a typical length for an item")); len(writes) == 5000 {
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
