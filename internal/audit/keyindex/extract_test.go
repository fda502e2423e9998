package keyindex

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// newDeletedRowsLedger deletes rowCount rows and then indexes a new column whose fill value has fillLength bytes.
func newDeletedRowsLedger(t *testing.T, rowCount int64, fillLength int) *replaytest.Ledger {
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: 1})
	schema := &table.Schema{Database: "trade", Name: "events"}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeBigInt}})}
	schema = ledger.CreateTable(1, schema)
	var inserts, deletes []txbody.Write
	for id := range rowCount {
		inserts, deletes = append(inserts, replaytest.NewInsert(schema, table.NewInt(id))), append(deletes, replaytest.NewDelete(schema, table.NewInt(id)))
	}
	ledger.CommitWrites(1, schema, inserts...)
	ledger.CommitWrites(1, schema, deletes...)
	target := schema.Clone()
	added := target.AddColumn(table.Column{
		Name: "content", Type: table.Type{Kind: table.TypeBlob, Length: table.LongBlobLength}, Fill: table.NewString(strings.Repeat("x", fillLength)),
	})
	target.AddIndex(table.Index{Name: "by_content", Columns: []table.ColumnID{added}})
	require.NoError(t, target.Finalize())
	ledger.RequireCommitted(ledger.RunCommands(1, txbody.AlterTable{Schema: target}))
	ledger.FinishJobs()
	return ledger
}

func TestNewIndexAddsBoundedWorkPerInterval(t *testing.T) {
	for name, test := range map[string]struct {
		version                                 uint32
		rowCount                                int64
		fillLength                              int
		expectedIntervalCount, expectedKeyCount int
	}{
		"version 1 keeps oversized entries": {1, 10, 5000, 1, 10},
		"entries within the limit":          {2, 10, table.MaxKeyLength - 2, 1, 10},
		"oversized entries":                 {2, 1000, 120_000, 8, 0},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newDeletedRowsLedger(t, test.rowCount, test.fillLength)
			index, err := Open(Options{FS: vfs.NewMem(), Directory: "index", Store: ledger.Store})
			require.NoError(t, err)
			defer index.Close()
			var statement proof.Statement
			intervalCount := 0
			for isComplete := false; !isComplete; intervalCount++ {
				statement.LastHeight = ledger.AppendBatch().Height
				statement.KeyIndexRoot, err = index.Advance(t.Context(), statement.LastHeight, format.NewRules(test.version))
				require.NoError(t, err)
				current, _ := index.getCurrent()
				isComplete = len(current.backfills) == 0
			}
			require.Equal(t, test.expectedIntervalCount, intervalCount)

			index.SetQuorumStatement(proof.QuorumStatement{Statement: statement})
			anchor, isFound := index.AcquireAnchor()
			require.True(t, isFound)
			defer anchor.Release()
			selection := keyrun.Range{SectionID: keyrun.SectionID{Table: catalog.FirstUserTableID, Index: 1}, Upper: []byte{0xff}, Height: statement.LastHeight}
			rangeProof, err := anchor.ProveRange(t.Context(), selection, 1<<20)
			require.NoError(t, err)
			candidates, err := rangeProof.Verify(statement.KeyIndexRoot, selection)
			require.NoError(t, err)
			require.Len(t, candidates.Keys, test.expectedKeyCount)
		})
	}
}
