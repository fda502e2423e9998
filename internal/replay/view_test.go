package replay_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	reportView     = &catalog.View{Database: "trade", Name: "Report"}
	putReportView  = txbody.PutView{Database: "trade", Name: "report", Definition: "SELECT 1", AllowsReplace: true}
	dropReportView = txbody.DropView{Database: "trade", Name: "report"}

	viewChangedOutcome = proof.Outcome{Code: proof.OutcomeSchemaChanged, Table: catalog.ViewsID}
)

func newViewRead(key []byte) txbody.TableAccess {
	return txbody.TableAccess{ID: catalog.ViewsID, SchemaVersion: catalog.Views.Version, Reads: []txbody.Read{{Key: key, Columns: table.AllColumns}}}
}

// newViewLedger returns a ledger with reportView and the empty table "items", and an uncommitted
// body that reads the view in Tables[0] and inserts one item.
func newViewLedger(t *testing.T) (*replaytest.Ledger, *txbody.Body) {
	ledger := replaytest.New(t, replaytest.Options{})
	schema := ledger.CreateTable(1, newItemSchema("items"))
	ledger.RequireCommitted(ledger.RunCommands(1, putReportView))
	body := ledger.NewBody(schema, insertItem(schema, 1, 0, ""))
	body.Tables = slices.Insert(body.Tables, 0, newViewRead(reportView.EncodeDeletion().Key))
	return ledger, body
}

func TestViewReadIsValidatedAtLedgerPosition(t *testing.T) {
	committed := proof.Outcome{Code: proof.OutcomeCommitted, AffectedRows: 1}
	for name, testCase := range map[string]struct {
		concurrentCommands []txbody.Command
		expected           proof.Outcome
	}{
		"unchanged":           {nil, committed},
		"other view created":  {[]txbody.Command{txbody.PutView{Database: "trade", Name: "other", Definition: "SELECT 2"}}, committed},
		"replaced":            {[]txbody.Command{putReportView}, viewChangedOutcome},
		"dropped":             {[]txbody.Command{dropReportView}, viewChangedOutcome},
		"dropped and created": {[]txbody.Command{dropReportView, putReportView}, viewChangedOutcome},
		"replacement aborted": {[]txbody.Command{putReportView, txbody.DropView{Database: "trade", Name: "absent"}}, committed},
	} {
		for _, ordering := range []string{"same batch", "earlier batch", "before a restart"} {
			t.Run(name+"/"+ordering, func(t *testing.T) {
				ledger, body := newViewLedger(t)
				change := replaytest.NewTransaction(1, &txbody.Body{SnapshotHeight: body.SnapshotHeight, Commands: testCase.concurrentCommands})
				submissions := []proof.Submission{ledger.SignSubmission(ledger.GetReplica(1), change)}
				if ordering != "same batch" {
					ledger.AppendBatch(submissions...)
					submissions = nil
				}
				if ordering == "before a restart" {
					ledger.Restart()
				}
				submissions = append(submissions, ledger.SignSubmission(ledger.GetReplica(2), replaytest.NewTransaction(2, body)))
				require.Equal(t, testCase.expected, ledger.AppendBatch(submissions...).Outcomes[len(submissions)-1])
				require.Len(t, readTable(t, ledger, "items"), int(testCase.expected.AffectedRows))
			})
		}
	}
}

func TestInvalidViewAccessAborts(t *testing.T) {
	ledger, body := newViewLedger(t)
	for _, key := range [][]byte{nil, make([]byte, table.MaxKeyLength+1)} {
		body.Tables[0] = newViewRead(key)
		requireAbort(t, proof.OutcomeMalformed, "key of a view", ledger.Commit(2, body))
	}
	body.Tables[0] = newViewRead([]byte{0xff})
	require.Equal(t, viewChangedOutcome, ledger.Commit(2, body))
	key := reportView.EncodeDeletion().Key
	withRange, withWrite := newViewRead(key), newViewRead(key)
	withRange.Ranges, withWrite.Writes = []txbody.Range{{}}, []txbody.Write{{Kind: txbody.Delete, Key: key}}
	for _, body.Tables[0] = range []txbody.TableAccess{withRange, withWrite} {
		requireAbort(t, proof.OutcomePermissionDenied, "system table", ledger.Commit(1, body))
	}
	require.Empty(t, readTable(t, ledger, "items"))
	requireReproducible(t, ledger, 0)
}
