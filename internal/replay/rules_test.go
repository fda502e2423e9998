package replay_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestFortyPartiesBookExactlyTheCapacity(t *testing.T) {
	const partyCount, capacity = 40, 100
	ledger := replaytest.New(t, replaytest.Options{Genesis: prooftest.NewGenesis(partyCount, 1, 3)})
	_, bookings := createBookings(t, ledger, capacity)
	ledger.CommitWrites(1, bookings, replaytest.NewInsert(bookings, newIntegers(0, 1, capacity-25)...))
	// All read the same snapshot, and their bookings of 2 and then 1 units arrive in two batches.
	var batches [2][]proof.Submission
	for index := range batches {
		for party := proof.PartyID(1); party <= partyCount; party++ {
			body := ledger.NewBody(bookings, replaytest.NewInsert(bookings, newIntegers(int64(index*partyCount)+int64(party), 1, int64(2-index))...))
			batches[index] = append(batches[index], ledger.SignSubmission(ledger.GetReplica(party), replaytest.NewTransaction(party, body)))
		}
	}
	for index, expectedCount := range []int{12, 1} {
		for position, outcome := range ledger.AppendBatch(batches[index]...).Outcomes {
			if position < expectedCount {
				ledger.RequireCommitted(outcome)
			} else {
				requireAbort(t, proof.OutcomePermissionDenied, "insert check", outcome)
			}
		}
	}
	requireReproducible(t, ledger, 1)
}

func TestRulesHoldForEveryKindOfHandmadeWrite(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{})
	ledger.RequireCommitted(ledger.RunCommands(1, newAlter(t, schema, func(target *table.Schema) {
		setRule(t, ledger, target, policy.TransactionCheck, "SUM(NEW.quantity) = SUM(OLD.quantity)")
	})))
	updates, deletes := listChangingWrites(schema)
	var inserts []txbody.Write
	for _, kind := range []txbody.WriteKind{txbody.Insert, txbody.Upsert, txbody.DeferredInsert, txbody.Merge, txbody.Replace} {
		inserts = append(inserts, txbody.Write{Kind: kind, Row: insertItem(schema, 2, 1, "").Row})
	}
	replacement := txbody.Write{Kind: txbody.Replace, Row: insertItem(schema, 1, 6, "").Row}
	requireDenied(t, ledger, 2, "transaction check", slices.Concat(updates, deletes, inserts, []txbody.Write{replacement})...)

	// The sums span all entries of a table in one body.
	schema = findSchema(ledger, "items")
	body := ledger.NewBody(schema, updateItem(schema, 1, 4, "party1"))
	body.Tables = append(body.Tables, ledger.NewBody(schema, inserts[0]).Tables...)
	ledger.RequireCommitted(ledger.Commit(2, body))

	ledger.RequireCommitted(ledger.RunCommands(1, newAlter(t, schema, func(target *table.Schema) {
		target.Policy = table.Policy{UpdateColumns: table.ColumnPermission{Restricted: true, Columns: []table.ColumnID{labelColumn}}}
	})))
	schema = findSchema(ledger, "items")
	requireDenied(t, ledger, 2, replay.DetailUpdateColumns+"quantity", append(updates, replacement)...)
	for _, writes := range [][]txbody.Write{
		{deleteItem(schema, 1), insertItem(schema, 1, 6, "")},
		{insertItem(schema, 3, 1, ""), updateItem(schema, 3, 2, "")},
		{updateItem(schema, 1, 6, ""), updateItem(schema, 1, 4, "")},
	} {
		requireAbort(t, proof.OutcomePermissionDenied, replay.DetailUpdateColumns+"quantity", ledger.Commit(2, ledger.NewBody(schema, writes...)))
	}
	ledger.CommitWrites(2, schema, updateItem(schema, 1, 4, "changed"))
}

func TestBulkWriteChecksEveryRow(t *testing.T) {
	const rowCount = 5000
	ledger := replaytest.New(t, replaytest.Options{Replay: replay.Options{WorkerCount: 4}})
	items, bookings := createBookings(t, ledger, 1000)
	var contracts, writes []txbody.Write
	for id := range int64(rowCount) {
		writes = append(writes, replaytest.NewInsert(bookings, newIntegers(id, 1+id%5, 1)...))
	}
	for id := int64(2); id <= 5; id++ {
		contracts = append(contracts, insertItem(items, id, 1000-id/5, ""))
	}
	ledger.CommitWrites(1, items, contracts...)
	outcome := ledger.Commit(2, ledger.NewBody(bookings, writes...))
	requireAbort(t, proof.OutcomePermissionDenied, "insert check", outcome)
	require.Equal(t, encodeID(4), outcome.Key)
	ledger.CommitWrites(2, bookings, writes[:rowCount-1]...)
	require.Less(t, readUsage(t, ledger, 2).Work, uint64(10_000*rowCount), "each sum is computed once")
	requireReproducible(t, ledger, 1)
}

func TestRowsOfARivalAbortOnlyTheTransactionThatVisitsThem(t *testing.T) {
	for name, flood := range map[string]struct{ rowCount, rowBytes int }{"many": {policy.MaxSubqueryRows + 1, 0}, "large": {80, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			ledger := replaytest.New(t, replaytest.Options{})
			bids := newBookingSchema("bids")
			bids.AddColumn(table.Column{Name: "content", Type: blobType})
			bids = ledger.CreateTable(1, bids)
			awards := ledger.CreateTable(1, setRule(t, ledger, newSchema("awards"), policy.InsertCheck, "(SELECT COUNT(*) FROM bids WHERE contract = NEW.id) >= 0"))
			for id := range int64(flood.rowCount) {
				ledger.CommitWrites(3, bids, replaytest.NewInsert(bids, append(newIntegers(id, 1, 1), table.NewBytes(make([]byte, flood.rowBytes)))...))
			}
			for range 20 {
				requireAbort(t, proof.OutcomeLimitExceeded, replay.DetailSubqueryRows, ledger.Commit(2, ledger.NewBody(awards, replaytest.NewInsert(awards, table.NewInt(1)))))
			}
			ledger.CommitWrites(2, awards, replaytest.NewInsert(awards, table.NewInt(2)))
			if name == "many" {
				ledger.CommitWrites(3, bids, deleteItem(bids, 0))
				ledger.CommitWrites(2, awards, replaytest.NewInsert(awards, table.NewInt(1)))
			}
		})
	}
}

func TestHandmadeSchemaChangeCannotBreakARule(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{})
	items, bookings := createBookings(t, ledger, 10)
	replacement := newItemSchema("items")
	require.NoError(t, replacement.Finalize())
	swapNames := func(target *table.Schema) { target.Columns[0].Name, target.Columns[1].Name = "quantity", "id" }
	for name, commands := range map[string][]txbody.Command{
		"drop":            {txbody.DropTable{Table: items.ID}},
		"truncate":        {txbody.TruncateTable{Table: items.ID}},
		"drop and create": {txbody.DropTable{Table: items.ID}, txbody.CreateTable{Schema: replacement}},
		"rename, create":  {txbody.RenameTable{Table: items.ID, Database: "trade", Name: "old"}, txbody.CreateTable{Schema: replacement}},
		"rename by alter": {newAlter(t, items, func(target *table.Schema) { target.Name = "old" })},
		"swap columns":    {newAlter(t, items, swapNames)},
		"convert":         {newAlter(t, items, func(target *table.Schema) { target.Columns[1].Type = textType })},
		"replace column": {newAlter(t, items, func(target *table.Schema) {
			target.Columns[1].Name = "former"
			target.AddColumn(table.Column{Name: "quantity", Type: bigIntType, Fill: table.NewInt(math.MaxInt64)})
		})},
		"extend the key": {newAlter(t, items, func(target *table.Schema) { target.PrimaryKey = []table.ColumnID{1, labelColumn} })},
		"drop own index": {newAlter(t, bookings, func(target *table.Schema) { target.Indexes = nil })},
		"take the name":  {txbody.CreateTable{Schema: setRule(t, ledger, newSchema("t"), policy.InsertCheck, "EXISTS (SELECT 1 FROM absent WHERE id = 1)")}},
		"no index":       {txbody.CreateTable{Schema: setRule(t, ledger, newSchema("t"), policy.InsertCheck, "EXISTS (SELECT 1 FROM items WHERE quantity = 1)")}},
	} {
		require.Equal(t, proof.OutcomeInvalidSchemaChange, ledger.RunCommands(1, commands...).Code, name)
	}
	foreign := setRule(t, ledger, newSchema("t"), policy.InsertCheck, "EXISTS (SELECT 1 FROM items WHERE id = NEW.id)")
	requireAbort(t, proof.OutcomePermissionDenied, "references", ledger.RunCommands(2, txbody.CreateTable{Schema: foreign}))

	// The rule follows a rewrite of either table.
	for _, name := range []string{"items", "bookings"} {
		position := startAlter(t, ledger, name, func(target *table.Schema) {
			target.AddColumn(table.Column{Name: "part", Type: bigIntType, Fill: table.NewInt(0)})
			target.AddIndex(table.Index{Name: "by_id", Columns: []table.ColumnID{1}, Unique: true})
			target.PrimaryKey = []table.ColumnID{target.LastColumnID, 1}
		})
		require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger, position).Code)
	}
	bookings = findSchema(ledger, "bookings")
	ledger.CommitWrites(2, bookings, replaytest.NewInsert(bookings, newIntegers(1, 1, 10, 0)...))
	requireAbort(t, proof.OutcomePermissionDenied, "insert check", ledger.Commit(2, ledger.NewBody(bookings, replaytest.NewInsert(bookings, newIntegers(2, 1, 1, 0)...))))
	ledger.RequireCommitted(ledger.RunCommands(1, txbody.DropTable{Table: findSchema(ledger, "items").ID}, txbody.DropTable{Table: bookings.ID}))
}

func TestAbsentSourcesCostTheNamedTableNothing(t *testing.T) {
	ledger, items := newPolicyLedger(t, table.Policy{})
	measureAlteration := func() uint64 {
		before := readUsage(t, ledger, 1).Work
		ledger.RunCommands(1, newAlter(t, items, addUniqueIndex), txbody.DropTable{Table: 1})
		return readUsage(t, ledger, 1).Work - before
	}
	initialWork := measureAlteration()
	squatter := setRule(t, ledger, newSchema("squatter"), policy.InsertCheck, "(SELECT quantity FROM items WHERE id = NEW.id) IN ("+strings.Repeat("1, ", 10_000)+"2)")
	squatter.Policy.Sources[0].IsAbsent = true
	ledger.CreateTable(2, squatter)
	require.InDelta(t, initialWork, measureAlteration(), 1000)
	ledger.RequireCommitted(ledger.RunCommands(1, txbody.DropTable{Table: items.ID}))
}

func TestJobFailsIfARulePinsItsColumnMeanwhile(t *testing.T) {
	ledger := newJobLedger(t, 200)
	position := startAlter(t, ledger, "items", convertToText)
	ledger.CreateTable(1, setRule(t, ledger, newSchema("reader"), policy.InsertCheck, "(SELECT quantity FROM items WHERE id = NEW.id) > 0"))
	require.Equal(t, proof.OutcomeInvalidSchemaChange, finishAlter(t, ledger, position).Code)
}

func TestBoundOwnerAloneCannotChangeWhichWritesAreValid(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{})
	schema := newItemSchema("items")
	schema.Policy.BindsOwner = true
	schema = ledger.CreateTable(1, setRule(t, ledger, schema, policy.UpdateCheck, "NEW.quantity = OLD.quantity"))
	addPenalty := func(target *table.Schema) {
		target.AddColumn(table.Column{Name: "penalty", Type: bigIntType, Nullable: true})
	}
	allowColumns := func(target *table.Schema, ids ...table.ColumnID) {
		target.Policy.UpdateColumns = table.ColumnPermission{Restricted: true, Columns: ids}
	}
	for name, edit := range map[string]func(*table.Schema){
		"check": addCheck, "unique index": addUniqueIndex, "unprotected column": addPenalty,
		"not null": func(target *table.Schema) { target.Columns[1].Nullable = false },
		"long index": func(target *table.Schema) {
			target.AddIndex(table.Index{Name: "long", Columns: []table.ColumnID{labelColumn}})
		},
		"foreign key":       func(target *table.Schema) { addForeignKey(target, "parent", quantityColumn, target.ID, 1) },
		"fewer writers":     func(target *table.Schema) { target.Policy.Insert = restrictTo(1) },
		"owner column":      func(target *table.Schema) { target.Policy.OwnerColumn = labelColumn },
		"insert check":      func(target *table.Schema) { setRule(t, ledger, target, policy.InsertCheck, "label <> 'party2'") },
		"transaction check": func(target *table.Schema) { setRule(t, ledger, target, policy.TransactionCheck, "COUNT(NEW.id) = 0") },
		"frozen column":     func(target *table.Schema) { addPenalty(target); allowColumns(target, 1, 2) },
		"allowed column":    func(target *table.Schema) { addPenalty(target); allowColumns(target, 1, 2, 3, 4) },
		"own approval": func(target *table.Schema) {
			target.Policy.BindsOwner, target.Policy.Approvers = false, []proof.PartyID{1}
		},
		"import": func(target *table.Schema) { target.Policy.Import = table.ImportGrant{Party: 1, EndTime: 1 << 55} },
	} {
		require.EqualValues(t, 1, ledger.RunCommands(1, newAlter(t, schema, edit)).AffectedRows, name)
	}
	requireMissingVotes(t, ledger, 0, 1, newAlter(t, schema, func(target *table.Schema) { addPenalty(target); allowColumns(target, 1, 2, 3) }))
}

func TestQuorumActsForAnApproverThatHasLeft(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{Genesis: prooftest.NewGenesis(5, 1, 3)})
	schema := newItemSchema("items")
	schema.Policy.Approvers = []proof.PartyID{1, 2}
	comment := newAlter(t, ledger.CreateTable(1, schema), func(target *table.Schema) { target.Comment = "changed" })
	requireAbort(t, proof.OutcomePermissionDenied, "alter by all of", ledger.RunCommands(3, comment))
	ledger.ApplyAction(proof.ConfigAction{RemoveParty: new(proof.PartyID(2))})
	for party := proof.PartyID(3); party <= 5; party++ {
		require.NotZero(t, ledger.RunCommands(party, comment).AffectedRows)
	}
	require.Empty(t, findSchema(ledger, "items").Comment, "a quorum cannot replace an approver that is a party")
	requireMissingVotes(t, ledger, 0, 1, comment)
	requireMissingVotes(t, ledger, uint64(ledger.History.Latest().Quorum()-1), 1, txbody.TruncateTable{Table: comment.Schema.ID})
}

func TestOnlyAGrantedImportGetsTheLabel(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{})
	imported := insertItem(schema, 2, 7, "")
	forged := txbody.Write{Kind: txbody.Insert, Row: append(table.AppendImportLabel(nil), imported.Row...)}
	imported.IsImport = true
	requireDenied(t, ledger, 2, "import", imported)
	ledger.RequireCommitted(ledger.RunCommands(1, newAlter(t, schema, func(target *table.Schema) {
		target.Policy = table.Policy{Insert: restrictTo(1), Import: table.ImportGrant{Party: 2, EndTime: int64(ledger.Now) + 1e6}}
	})))
	schema = findSchema(ledger, "items")
	requireDenied(t, ledger, 1, "import", imported)
	require.Equal(t, proof.OutcomeMalformed, ledger.Commit(1, ledger.NewBody(schema, forged)).Code)
	require.Equal(t, proof.OutcomeMalformed, ledger.Commit(1, ledger.NewBody(schema, txbody.Write{Kind: txbody.Update, Key: encodeID(1), Row: table.AppendImportLabel(nil)})).Code)

	// Enough rows for the parallel path.
	writes := make([]txbody.Write, 3000)
	for index := range writes {
		writes[index] = insertItem(schema, int64(index+2), 7, strings.Repeat("x", index%2*8000))
		writes[index].IsImport = true
	}
	for chunk := range slices.Chunk(writes, 1500) {
		ledger.CommitWrites(2, schema, chunk...)
	}
	ledger.CommitWrites(3, schema, txbody.Write{Kind: txbody.Update, Key: encodeID(3), Row: table.AppendField(nil, quantityColumn, table.NewInt(0))})
	ledger.Restart()
	for id := int64(1); id <= 3; id++ {
		row, err := ledger.Store.Snapshot().GetData(schema.ID, encodeID(id))
		require.NoError(t, err)
		require.Equal(t, id > 1, table.IsImportedRow(row))
	}
	ledger.Now += 1e6
	imported.Row = insertItem(schema, 0, 7, "").Row
	requireDenied(t, ledger, 2, "import", imported)
	requireReproducible(t, ledger, 1)
}

func TestVersion3RefusesTheNewEncodings(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: 3})
	items := ledger.CreateTable(1, newItemSchema("items"))
	imported := insertItem(items, 1, 1, "")
	imported.IsImport = true
	requireAbort(t, proof.OutcomeMalformed, "body encoding", ledger.Commit(1, ledger.NewBody(items, imported)))
	requireAbort(t, proof.OutcomeMalformed, "body encoding", ledger.RunCommands(1, txbody.CreateTable{Schema: setRule(t, ledger, newSchema("t"), policy.InsertCheck, "id > 0")}))

	// In any version, only a policy has the new operators.
	ledger.ActivateFormat(4)
	ledger.CommitWrites(1, items, insertItem(items, 1, 1, ""))
	condition := (&expr.Node{Operator: expr.OpLedgerTime}).AppendEncoding(nil, nil)
	require.Equal(t, proof.OutcomeMalformed, ledger.Commit(1, ledger.NewBody(items, txbody.Write{Kind: txbody.DeferredDelete, Key: encodeID(1), Condition: condition})).Code)
}

func buildRepeatedSums(t testing.TB, ledger *replaytest.Ledger) *txbody.Body {
	bids := ledger.CreateTable(1, newBookingSchema("bids"))
	var writes []txbody.Write
	for id := range int64(policy.MaxSubqueryRows) {
		writes = append(writes, replaytest.NewInsert(bids, newIntegers(id, 1, math.MaxInt64)...))
	}
	ledger.CommitWrites(1, bids, writes...)
	rule := strings.Repeat("(SELECT SUM(quantity - NEW.id) FROM bids WHERE contract = 1) < 0 OR ", policy.MaxSubqueries) + "FALSE"
	awards := ledger.CreateTable(1, setRule(t, ledger, newSchema("awards"), policy.InsertCheck, rule))
	return ledger.NewBody(awards, replaytest.NewInsert(awards, table.NewInt(1)))
}

func buildRepeatedHashes(t testing.TB, ledger *replaytest.Ledger) *txbody.Body {
	rule := strings.Repeat("SHA2(HEX(HEX(CONCAT(id + 0, LEFT(CONCAT(id), 1)))), 512) = CAST(YEAR(LEDGER_TIME() + INTERVAL id MONTH) AS CHAR) OR ", 500) + "FALSE"
	schema := ledger.CreateTable(1, setRule(t, ledger, newSchema("items"), policy.InsertCheck, rule))
	return ledger.NewBody(schema, replaytest.NewInsert(schema, table.NewInt(1)))
}

func buildAlterationsAmongReaders(t testing.TB, ledger *replaytest.Ledger) *txbody.Body {
	wide := newSchema("wide")
	for index := range 500 {
		wide.AddColumn(table.Column{Name: fmt.Sprint("column", index), Type: bigIntType})
	}
	wide = ledger.CreateTable(1, wide)
	var rule strings.Builder
	for index := range table.MaxSourceColumns - 1 {
		fmt.Fprintf(&rule, "(SELECT column%d FROM wide WHERE id = NEW.id) OR ", 499-index)
	}
	for index := range 20 {
		ledger.CreateTable(1, setRule(t, ledger, newSchema(fmt.Sprint("reader", index)), policy.InsertCheck, rule.String()+"FALSE"))
	}
	// The last command aborts the transaction, so each copy plans all readers.
	indexed := newAlter(t, wide, func(target *table.Schema) { target.AddIndex(table.Index{Name: "added", Columns: []table.ColumnID{2}}) })
	return &txbody.Body{Commands: []txbody.Command{indexed, txbody.DropTable{Table: 1}}}
}
