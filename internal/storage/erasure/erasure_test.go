package erasure_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// fixture has the table notes (id, kind, note), whose rule party1 may erase.
type fixture struct {
	*replaytest.Ledger
	t       testing.TB
	tracker *erasure.Tracker
	// references has the payloads in the order of their writes.
	references []payload.Reference
}

func newFixture(t testing.TB) *fixture {
	genesis := prooftest.NewGenesis(3, 1, 3)
	genesis.Limits.SchemaStepRows = 1
	f := &fixture{t: t, Ledger: replaytest.New(t, replaytest.Options{Genesis: genesis, DiscardsBatches: true})}
	f.createNotes(1)
	f.restartTracker()
	return f
}

func (f *fixture) createNotes(eraser table.PartyID) {
	schema, number := &table.Schema{Database: "trade", Name: "notes"}, table.Type{Kind: table.TypeBigInt}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: number})}
	schema.AddColumn(table.Column{Name: "kind", Type: number, Nullable: true})
	schema.Policy = table.Policy{Insert: table.RestrictTo(1), Update: table.RestrictTo(1), ConfidentialRules: []table.ConfidentialRule{{
		Columns: []table.ColumnID{schema.AddColumn(table.Column{Name: "note", Type: number})}, CellColumn: schema.AddCellColumn(),
		IsPublic: true, Erasers: &table.PartyList{Parties: []table.PartyID{eraser}},
	}}}
	f.CreateTable(1, schema)
}

func (f *fixture) restartTracker() {
	f.tracker = erasure.NewTracker(f.Store, nil, func() *proof.MembershipHistory { return f.History })
}

func (f *fixture) getSchema() *table.Schema {
	return f.Store.Snapshot().Catalog().FindSchema("trade", "notes")
}

func (f *fixture) newWrite(id int64) proof.Transaction {
	schema := f.getSchema()
	row := schema.AppendRow(nil, []table.Value{table.NewInt(id), {}, {}, table.NewBytes(new(table.Cell).AppendEncoding(nil))})
	return proof.Transaction{
		Party: 1, Body: f.NewBody(schema, txbody.Write{Kind: txbody.Replace, Row: row}).AppendEncoding(nil),
		Attachments: []proof.Attachment{proof.NewAttachment(proof.AttachmentPayload, fmt.Append(nil, "note ", id))},
	}
}

func (f *fixture) newRequest(id int64) proof.Transaction {
	schema := f.getSchema()
	request := txbody.RequestErasure{Rule: schema.Policy.ConfidentialRules[0].ID, Key: replaytest.EncodeKey(schema, table.PrimaryIndex, table.NewInt(id))}
	return proof.Transaction{Party: 1, Body: (&txbody.Body{Commands: []txbody.Command{request}}).AppendEncoding(nil)}
}

func (f *fixture) commitBatch(transactions ...proof.Transaction) {
	firstPosition := f.LastPosition() + 1
	for index, outcome := range f.AppendBatch(f.SignSubmission(f.GetReplica(1), transactions...)).Outcomes {
		f.RequireCommitted(outcome)
		if attachments := transactions[index].Attachments; len(attachments) > 0 {
			f.references = append(f.references, payload.NewReference(proof.AttachmentID{Position: firstPosition + proof.Position(index)}, &attachments[0]))
		}
	}
}

// requireErased takes indexes of references. A tracker that derives all requests at once must agree with one that has followed them.
func (f *fixture) requireErased(expected ...int) {
	f.t.Helper()
	for range 2 {
		_, err := f.tracker.Derive(f.t.Context())
		require.NoError(f.t, err)
		var actual []int
		for index, reference := range f.references {
			if _, isErased := f.tracker.FindErasure(reference); isErased {
				actual = append(actual, index)
			}
		}
		require.Equal(f.t, expected, actual)
		f.restartTracker()
	}
}

func TestRequestCoversOnlyWhatHasEndedBeforeItInItsBatch(t *testing.T) {
	f := newFixture(t)
	f.commitBatch(f.newWrite(1), f.newRequest(1), f.newWrite(1))
	f.requireErased()
	f.commitBatch(f.newWrite(1), f.newRequest(1), f.newWrite(1), f.newWrite(2), f.newWrite(2))
	f.requireErased(0, 1)
	f.commitBatch(f.newRequest(2), f.newRequest(2), f.newRequest(3))
	f.requireErased(0, 1, 4)
}

func TestCopiesOfAJobNeitherEndNorProtectAPayload(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		f := newFixture(t)
		f.commitBatch(f.newWrite(1), f.newWrite(2), f.newWrite(3), f.newWrite(4), f.newWrite(5), f.newWrite(6))
		original, target := f.getSchema(), f.getSchema().Clone()
		target.Columns[1].Type = table.Type{Kind: table.TypeVarChar, Length: 20, Collation: table.CollationBin}
		f.RequireCommitted(f.RunCommands(1, txbody.AlterTable{Schema: target}))
		f.RunJobStep()
		f.RunJobStep()
		f.commitBatch(f.newWrite(1), f.newRequest(1), f.newRequest(2))
		require.True(t, f.Store.Snapshot().Catalog().GetJob(original.ID).IsRewrite())
		f.requireErased(0)
		if isCanceled {
			f.RequireCommitted(f.RunCommands(1, txbody.CancelJob{Table: original.ID}))
		}
		f.FinishJobs()
		require.Equal(t, isCanceled, f.getSchema().ID == original.ID)
		f.commitBatch(f.newRequest(1), f.newRequest(2), f.newRequest(6))
		f.requireErased(0)
		f.commitBatch(f.newWrite(2), f.newRequest(2))
		f.requireErased(0, 1)
	}
}

// BenchmarkDerive derives 10,000 requests that each erase one payload.
func BenchmarkDerive(b *testing.B) {
	const requestCount, batchLength = 10_000, 500
	for name, keyCounts := range map[string][2]int64{"10000_rows": {10_000, 10_000}, "500000_rows": {500_000, 10_000}, "one_key": {batchLength, 1}} {
		b.Run(name, func(b *testing.B) {
			f, rowCount, erasedKeyCount := newFixture(b), keyCounts[0], keyCounts[1]
			var batch []proof.Transaction
			addTransactions := func(transactions ...proof.Transaction) {
				if batch = append(batch, transactions...); len(batch) == batchLength {
					f.commitBatch(batch...)
					batch = nil
				}
			}
			for id := range rowCount {
				addTransactions(f.newWrite(id))
			}
			for number := range int64(requestCount) {
				id := number % erasedKeyCount * (rowCount / erasedKeyCount)
				addTransactions(f.newWrite(id), f.newRequest(id))
			}
			for b.Loop() {
				f.restartTracker()
				_, err := f.tracker.Derive(b.Context())
				require.NoError(b, err)
			}
			_, isErased := f.tracker.FindErasure(f.references[0])
			require.True(b, isErased)
			b.ReportMetric(float64(requestCount*b.N)/b.Elapsed().Seconds(), "requests/s")
		})
	}
}
