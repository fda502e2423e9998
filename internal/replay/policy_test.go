package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// newPolicyLedger returns a ledger whose table "items" belongs to party 1 and has the row (1, 5, "party1").
func newPolicyLedger(t *testing.T, policy table.Policy) (*replaytest.Ledger, *table.Schema) {
	ledger, schema := replaytest.New(t, replaytest.Options{}), newItemSchema("items")
	schema.Policy = policy
	schema = ledger.CreateTable(1, schema)
	ledger.CommitWrites(1, schema, insertItem(schema, 1, 5, "party1"))
	return ledger, schema
}

// listChangingWrites returns each kind of write that updates, and each that deletes, row 1.
func listChangingWrites(schema *table.Schema) (updates, deletes []txbody.Write) {
	increment := []txbody.Assignment{{Column: quantityColumn, Expression: encodeOperation(schema, 1, expr.OpAdd, 1)}}
	updates = []txbody.Write{
		{Kind: txbody.Update, Key: encodeID(1), Row: table.AppendField(nil, quantityColumn, table.NewInt(0))},
		{Kind: txbody.DeferredUpdate, Key: encodeID(1), Assignments: increment},
		{Kind: txbody.Upsert, Row: insertItem(schema, 1, 0, "party2").Row, Assignments: increment},
	}
	return updates, []txbody.Write{deleteItem(schema, 1), {Kind: txbody.DeferredDelete, Key: encodeID(1)}}
}

func requireDenied(t *testing.T, ledger *replaytest.Ledger, party proof.PartyID, expectedRule string, writes ...txbody.Write) {
	t.Helper()
	for _, write := range writes {
		requireAbort(t, proof.OutcomePermissionDenied, expectedRule, ledger.Commit(party, ledger.NewBody(findSchema(ledger, "items"), write)))
	}
}

func restrictTo(party proof.PartyID) table.Permission {
	return table.Permission{Restricted: true, Parties: []proof.PartyID{party}}
}

func TestPermissionsApplyToEveryKindOfWrite(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{Insert: restrictTo(1), Update: restrictTo(2), Delete: restrictTo(3)})
	updates, deletes := listChangingWrites(schema)
	insert := insertItem(schema, 2, 0, "")
	requireDenied(t, ledger, 2, "insert", insert, txbody.Write{Kind: txbody.Upsert, Row: insert.Row})
	requireDenied(t, ledger, 1, "update", updates...)
	requireDenied(t, ledger, 1, "delete", deletes...)
	ledger.CommitWrites(2, schema, updates...)
	ledger.CommitWrites(3, schema, deletes...)

	requireAbort(t, proof.OutcomePermissionDenied, "insert", ledger.RunCommands(2, txbody.ReserveAutoIncrement{Table: schema.ID, Count: 1}))
	child := newItemSchema("children")
	addForeignKey(child, "parent", quantityColumn, schema.ID, 1)
	require.NoError(t, child.Finalize())
	requireAbort(t, proof.OutcomePermissionDenied, "references", ledger.RunCommands(2, txbody.CreateTable{Schema: child}))
}

func TestAppendOnlyTable(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{AppendOnly: true})
	updates, deletes := listChangingWrites(schema)
	requireDenied(t, ledger, 1, "append only", append(updates, deletes...)...)
	requireAbort(t, proof.OutcomePermissionDenied, "append only", ledger.RunCommands(1, txbody.TruncateTable{Table: schema.ID}))
	ledger.CommitWrites(2, schema, insertItem(schema, 2, 0, ""))
}

func TestOwnerColumn(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{OwnerColumn: labelColumn})
	updates, deletes := listChangingWrites(schema)
	requireDenied(t, ledger, 2, "owner column", append(updates, deletes...)...)
	requireDenied(t, ledger, 2, "owner column", insertItem(schema, 2, 0, "party1"), insertItem(schema, 2, 0, "PARTY2"), updateItem(schema, 1, 5, "party2"))
	requireDenied(t, ledger, 1, "owner column", updateItem(schema, 1, 5, "party2"))
	ledger.CommitWrites(2, schema, insertItem(schema, 2, 0, "party2"))
	ledger.CommitWrites(1, schema, append(updates, deletes...)...)
	require.Equal(t, [][]table.Value{newItem(2, 0, "party2")}, readTable(t, ledger, "items"))
}

func TestPartyRecordsBelongToTheirParty(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{})
	for _, expected := range [][]byte{[]byte("first"), []byte("second"), {}, nil} {
		ledger.RequireCommitted(ledger.Commit(1, txbody.NewPartyRecordBody(1, "accounts", expected)))
		requireAbort(t, proof.OutcomePermissionDenied, "owner column", ledger.Commit(2, txbody.NewPartyRecordBody(1, "accounts", []byte("forged"))))
		actual, err := catalog.ReadPartyRecord(ledger.Store.Snapshot().GetData, 1, "accounts")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func requireMissingVotes(t *testing.T, ledger *replaytest.Ledger, expected uint64, party proof.PartyID, command txbody.Command) {
	t.Helper()
	require.Equal(t, proof.Outcome{Code: proof.OutcomeCommitted, AffectedRows: expected}, ledger.RunCommands(party, command))
}

func TestQuorumControlledTable(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{QuorumControlled: true})
	drop := txbody.DropTable{Table: schema.ID}
	restrict := newAlter(t, schema, func(target *table.Schema) { target.Policy.AppendOnly = true })
	requireMissingVotes(t, ledger, 1, 1, restrict)
	requireMissingVotes(t, ledger, 1, 1, restrict)
	requireMissingVotes(t, ledger, 1, 3, drop)
	require.Equal(t, schema, findSchema(ledger, "items"), "neither the owner nor a repeated vote makes a quorum")

	ledger.Restart()
	requireMissingVotes(t, ledger, 0, 2, restrict)
	require.True(t, findSchema(ledger, "items").Policy.AppendOnly)
	requireMissingVotes(t, ledger, 1, 2, drop) // The change voided the vote of party 3.
	requireMissingVotes(t, ledger, 0, 3, drop)
	require.Nil(t, findSchema(ledger, "items"))
}

func TestVotesCountOnce(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{QuorumControlled: true})
	convert := newAlter(t, schema, func(target *table.Schema) { target.Columns[2].Type = bigIntType })
	requireMissingVotes(t, ledger, 1, 1, convert)
	requireMissingVotes(t, ledger, 0, 2, convert)
	require.Equal(t, proof.OutcomeInvalidValue, finishAlter(t, ledger, ledger.LastPosition()).Code)
	requireMissingVotes(t, ledger, 1, 2, convert)
}

func TestQuorumTakesOverTablesOfRemovedParty(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{})
	removedNode := ledger.GetReplica(1)
	ledger.ApplyAction(proof.ConfigAction{RemoveParty: new(proof.PartyID(1))})
	late := ledger.SignSubmission(removedNode, replaytest.NewTransaction(1, ledger.NewBody(schema, deleteItem(schema, 1))))
	requireAbort(t, proof.OutcomeSubmissionRejected, "signature", ledger.AppendBatch(late).Outcomes[0])
	requireMissingVotes(t, ledger, 1, 2, txbody.DropTable{Table: schema.ID})
	requireMissingVotes(t, ledger, 0, 3, txbody.DropTable{Table: schema.ID})
	require.Nil(t, findSchema(ledger, "items"))
}
