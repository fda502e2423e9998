package replay_test

import (
	"bytes"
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

func TestInvalidTransactionAbortsAlone(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{EditLimits: func(limits *proof.Limits) {
		limits.MaxTransactionBytes, limits.MaxRowBytes, limits.MaxTransactionWrites, limits.MaxTransactionReads = 20_000, 7000, 10, 10
	}})
	schema := newItemSchema("items")
	schema.AddIndex(table.Index{Name: "by_label", Columns: []table.ColumnID{labelColumn}, Unique: true})
	addCheck(schema)
	schema = ledger.CreateTable(1, schema)
	ledger.CommitWrites(1, schema, insertItem(schema, 1, 1, "taken"))

	// Each body starts with a valid insert, which must not survive the abort.
	editBody := func(edit func(*txbody.Body, *txbody.TableAccess)) []byte {
		body := ledger.NewBody(schema, insertItem(schema, 2, 0, "valid"))
		edit(body, &body.Tables[0])
		return body.AppendEncoding(nil)
	}
	withWrites := func(writes ...txbody.Write) []byte {
		return editBody(func(_ *txbody.Body, access *txbody.TableAccess) { access.Writes = append(access.Writes, writes...) })
	}
	withDelta := func(column table.ColumnID, value table.Value) []byte {
		return withWrites(txbody.Write{Kind: txbody.Update, Key: encodeID(1), Row: table.AppendField(nil, column, value)})
	}
	withAssignment := func(column table.ColumnID, expression []byte) []byte {
		return withWrites(txbody.Write{Kind: txbody.DeferredUpdate, Key: encodeID(1), Assignments: []txbody.Assignment{{Column: column, Expression: expression}}})
	}
	withLabel := func(length int) []byte { return withDelta(labelColumn, table.NewString(strings.Repeat("x", length))) }
	cases := []struct {
		expectedCode   proof.OutcomeCode
		expectedDetail string
		body           []byte
	}{
		{proof.OutcomeMalformed, "body encoding", nil},
		{proof.OutcomeMalformed, "body encoding", append(withWrites(), 0)},
		{proof.OutcomeMalformed, "body encoding", append([]byte{proof.FormatVersion + 1}, withWrites()[1:]...)},
		{proof.OutcomeMalformed, "snapshot height", editBody(func(body *txbody.Body, _ *txbody.TableAccess) { body.SnapshotHeight++ })},
		{proof.OutcomeMalformed, "commands together with row writes",
			editBody(func(body *txbody.Body, _ *txbody.TableAccess) {
				body.Commands = []txbody.Command{txbody.DropTable{Table: schema.ID}}
			})},
		{proof.OutcomeMalformed, "index of a range", editBody(func(_ *txbody.Body, access *txbody.TableAccess) { access.Ranges = []txbody.Range{{Index: 9}} })},
		{proof.OutcomeMalformed, "row or expression", withWrites(txbody.Write{Kind: txbody.Insert})},
		{proof.OutcomeMalformed, "row or expression", withDelta(1, table.NewInt(3))},
		{proof.OutcomeMalformed, "row or expression", withDelta(9, table.NewInt(3))},
		{proof.OutcomeMalformed, "row or expression", withDelta(quantityColumn, table.NewString("text"))},
		{proof.OutcomeMalformed, "row or expression", withAssignment(1, encodeOperation(schema, 0, expr.OpAdd, 1))},
		{proof.OutcomeMalformed, "row or expression", withAssignment(quantityColumn, []byte{1, 0xff})},
		{proof.OutcomeSchemaChanged, "", editBody(func(_ *txbody.Body, access *txbody.TableAccess) { access.ID++ })},
		{proof.OutcomeSchemaChanged, "", editBody(func(_ *txbody.Body, access *txbody.TableAccess) { access.SchemaVersion++ })},
		{proof.OutcomePermissionDenied, "system table", editBody(func(_ *txbody.Body, access *txbody.TableAccess) { access.ID = catalog.SequencesID })},
		{proof.OutcomeLimitExceeded, "max_transaction_bytes", withLabel(20_000)},
		{proof.OutcomeLimitExceeded, "max_transaction_writes", withWrites(slices.Repeat([]txbody.Write{updateItem(schema, 1, 1, "taken")}, 10)...)},
		{proof.OutcomeLimitExceeded, "max_transaction_reads", editBody(func(_ *txbody.Body, access *txbody.TableAccess) { access.Reads = make([]txbody.Read, 11) })},
		{proof.OutcomeLimitExceeded, "max_row_bytes", withLabel(7500)},
		{proof.OutcomeLimitExceeded, "key length", withLabel(5000)},
		{proof.OutcomeLimitExceeded, "key length", withWrites(txbody.Write{Kind: txbody.Delete, Key: make([]byte, table.MaxKeyLength+1)})},
		{proof.OutcomeDataTooLong, "label", withLabel(8001)},
		{proof.OutcomeInvalidValue, "label", withDelta(labelColumn, table.NewString("\xff"))},
		{proof.OutcomeNullViolation, "label", withDelta(labelColumn, table.Value{})},
		{proof.OutcomeOutOfRange, "", withAssignment(quantityColumn, encodeOperation(schema, 1, expr.OpAdd, math.MaxInt64))},
		{proof.OutcomeCheckViolation, "stock", withDelta(quantityColumn, table.NewInt(-1))},
		{proof.OutcomeDuplicateKey, "PRIMARY", withWrites(insertItem(schema, 1, 0, ""))},
		{proof.OutcomeDuplicateKey, "PRIMARY", withWrites(insertItem(schema, 2, 0, ""))},
		{proof.OutcomeDuplicateKey, "by_label", withWrites(insertItem(schema, 3, 0, "TAKEN"))},
		{proof.OutcomeDuplicateKey, "by_label", withWrites(insertItem(schema, 3, 0, "valid"))},
	}

	updates, _ := listChangingWrites(schema)
	var submissions []proof.Submission
	for _, invalid := range cases {
		submissions = append(submissions,
			ledger.SignSubmission(ledger.GetReplica(2), proof.Transaction{Party: 2, Body: invalid.body}),
			ledger.SignSubmission(ledger.GetReplica(1), replaytest.NewTransaction(1, ledger.NewBody(schema, updates[1]))))
	}
	outcomes := ledger.AppendBatch(submissions...).Outcomes
	for i, invalid := range cases {
		requireAbort(t, invalid.expectedCode, invalid.expectedDetail, outcomes[2*i])
		ledger.RequireCommitted(outcomes[2*i+1])
	}
	require.Equal(t, [][]table.Value{newItem(1, int64(1+len(cases)), "taken")}, readTable(t, ledger, "items"))
	requireReproducible(t, ledger, 0)
}

func TestAbortNamesTableKeyAndWinner(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{})
	lookup, scan, blindUpdate := ledger.NewBody(schema), ledger.NewBody(schema), ledger.NewBody(schema, updateItem(schema, 1, 0, ""))
	lookup.Tables[0].Reads, scan.Tables[0].Ranges = []txbody.Read{{Key: encodeID(1)}}, []txbody.Range{{}}
	ledger.CommitWrites(2, schema, deleteItem(schema, 1))
	expected := proof.Outcome{Code: proof.OutcomeConflict, Table: schema.ID, Key: encodeID(1), WinningPosition: ledger.LastPosition()}
	require.Equal(t, expected, ledger.Commit(1, lookup))
	require.Equal(t, expected, ledger.Commit(1, blindUpdate))
	expected.Detail = "PRIMARY"
	require.Equal(t, expected, ledger.Commit(1, scan))
}

func TestWorkBudgetBoundsWriteAmplification(t *testing.T) {
	const rowBytes, budgetBytes = 200_000, 1_000_000
	ledger := replaytest.New(t, replaytest.Options{EditLimits: func(limits *proof.Limits) { limits.MaxTransactionWorkBytes = budgetBytes }})
	schema := ledger.CreateTable(1, newSchema("documents", table.Column{Name: "revision", Type: bigIntType}, table.Column{Name: "content", Type: blobType}))
	ledger.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(1), table.NewInt(0), table.NewBytes(bytes.Repeat([]byte{7}, rowBytes))))
	update := txbody.Write{Kind: txbody.Update, Key: encodeID(1), Row: table.AppendField(nil, 2, table.NewInt(1))}
	signUpdates := func(party proof.PartyID, count int) proof.Submission {
		transaction := replaytest.NewTransaction(party, ledger.NewBody(schema, update))
		return ledger.SignSubmission(ledger.GetReplica(party), slices.Repeat([]proof.Transaction{transaction}, count)...)
	}

	// An update of a few bytes reads and hashes the whole row.
	outcomes := ledger.AppendBatch(signUpdates(2, 1000), signUpdates(3, 1)).Outcomes
	const expectedCount = budgetBytes / rowBytes
	for _, outcome := range outcomes[expectedCount:1000] {
		requireAbort(t, proof.OutcomeLimitExceeded, replay.DetailWorkBudget, outcome)
	}
	ledger.RequireCommitted(outcomes[1000])
	require.EqualValues(t, 1+expectedCount+1, ledger.Store.Snapshot().VersionCount(schema.ID))

	ledger.Restart()
	cheap := replaytest.NewInsert(schema, table.NewInt(2), table.NewInt(0), table.NewString("within the allowance"))
	requireAbort(t, proof.OutcomeLimitExceeded, replay.DetailWorkBudget, ledger.Commit(2, ledger.NewBody(schema, cheap)))
	ledger.Now = ledger.Now.Add(800 * time.Millisecond) // This repays the debt, but little more.
	ledger.CommitWrites(2, schema, cheap)
	requireAbort(t, proof.OutcomeLimitExceeded, replay.DetailWorkBudget, ledger.Commit(2, ledger.NewBody(schema, update)))
	ledger.Now = ledger.Now.Add(5 * time.Second)
	ledger.CommitWrites(2, schema, slices.Repeat([]txbody.Write{update}, expectedCount)...)
	requireAbort(t, proof.OutcomeLimitExceeded, "max_transaction_work_bytes",
		ledger.Commit(1, ledger.NewBody(schema, slices.Repeat([]txbody.Write{update}, expectedCount+1)...)))
	requireReproducible(t, ledger, 0)
}

func TestDeletedChildKeysCountAsWork(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: 2, EditLimits: func(limits *proof.Limits) { limits.MaxTransactionWorkBytes = 200_000 }})
	parents, children := ledger.CreateTable(1, newItemSchema("parents")), newItemSchema("children")
	children.PrimaryKey = []table.ColumnID{1, labelColumn}
	addForeignKey(children, "parent", 1, parents.ID, 1)
	children.Indexes = nil
	children = ledger.CreateTable(1, children)
	ledger.CommitWrites(1, parents, insertItem(parents, 1, 0, ""))
	var inserts, deletes []txbody.Write
	for number := range 1000 {
		inserts = append(inserts, insertItem(children, 1, 0, fmt.Sprint(number)))
		deletes = append(deletes, replaytest.NewDelete(children, table.NewInt(1), table.NewString(fmt.Sprint(number))))
	}
	ledger.CommitWrites(1, children, inserts...)
	requireAbort(t, proof.OutcomeForeignKeyChildExists, "parent", ledger.Commit(2, ledger.NewBody(parents, deleteItem(parents, 1))))
	ledger.CommitWrites(1, children, deletes...)
	requireAbort(t, proof.OutcomeLimitExceeded, "max_transaction_work_bytes", ledger.Commit(2, ledger.NewBody(parents, deleteItem(parents, 1))))

	finishAlter(t, ledger, startAlter(t, ledger, "children", func(schema *table.Schema) {
		schema.AddIndex(table.Index{Name: "by_parent", Columns: []table.ColumnID{1}})
	}))
	ledger.CommitWrites(3, parents, deleteItem(parents, 1))
}
