package replay_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

var seedCount = flag.Uint64("seeds", 3, "number of seeds of each randomized test")

func TestReplayEqualsSerialModel(t *testing.T) {
	t.Parallel()
	codeCounts := map[string]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			run := newModelRun(t, proof.FormatVersion, seed, codeCounts)
			run.usesView = true
			for range 250 {
				run.appendBatch()
				switch run.random.IntN(60) {
				case 0:
					run.alterComment()
				case 1, 2:
					run.ledger.Restart()
					run.compareTables()
				}
			}
			run.compareTables()
			requireReproducible(t, run.ledger, seed)
		})
	}
	t.Log(codeCounts)
	require.ElementsMatch(t, []string{
		"committed", "conflict", "snapshot_too_old", "schema_changed", "assertion_failed", "expired", "duplicate_request",
		"missing_row", "duplicate_primary_key", "check_violation", "key_violation", "view_changed", "object_not_found",
	}, slices.Collect(maps.Keys(codeCounts)), "the generator must reach every rule")
}

var modelTableNames = [2]string{"parents", "children"}

type modelRun struct {
	t          *testing.T
	random     *rand.Rand
	keyCount   int64
	ledger     *replaytest.Ledger
	model      *model
	codeCounts map[string]int
	// usesView makes transactions read, replace and drop reportView.
	usesView bool
}

func newModelRun(t *testing.T, formatVersion uint32, seed uint64, codeCounts map[string]int) *modelRun {
	windowWrites := []int{32, 300, 4000}[seed%3]
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: formatVersion, EditLimits: func(limits *proof.Limits) { limits.ConflictWindowWrites = windowWrites }})
	for _, name := range modelTableNames {
		schema := newSchema(name, table.Column{Name: "first", Type: bigIntType, Nullable: true},
			table.Column{Name: "second", Type: bigIntType, Nullable: true}, table.Column{Name: "quantity", Type: bigIntType})
		schema.Checks = []table.Check{{Name: "stock", Expression: encodeOperation(schema, modelQuantity, expr.OpGreaterOrEqual, 0)}}
		if parents := findSchema(ledger, "parents"); parents == nil {
			schema.AddIndex(table.Index{Name: "code", Columns: []table.ColumnID{2}, Unique: true})
			schema.AddIndex(table.Index{Name: "category", Columns: []table.ColumnID{3}})
		} else {
			addForeignKey(schema, "parent_id", 2, parents.ID, 1)
			addForeignKey(schema, "parent_code", 3, parents.ID, 2)
		}
		ledger.CreateTable(1, schema)
	}
	return &modelRun{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), keyCount: []int64{12, 80}[seed%2], ledger: ledger,
		model: newModel(format.NewRules(formatVersion), int(ledger.Store.Height()), windowWrites), codeCounts: codeCounts,
	}
}

func (run *modelRun) alterComment() {
	altered := run.random.IntN(2)
	startAlter(run.t, run.ledger, modelTableNames[altered], func(schema *table.Schema) { schema.Comment += "x" })
	run.model.schemaHeights[altered] = int(run.ledger.Store.Height())
	run.model.finishBatch()
}

func (run *modelRun) appendBatch() {
	var generated []*modelTransaction
	var submissions []proof.Submission
	for range run.random.IntN(10) {
		party := proof.PartyID(1 + run.random.IntN(3))
		transactions := make([]proof.Transaction, run.random.IntN(10))
		for i := range transactions {
			generated = append(generated, run.generateTransaction(party))
			transactions[i] = run.encodeTransaction(generated[len(generated)-1])
			if i == 0 {
				run.checkSnapshotAdvance(generated[len(generated)-1], transactions[i].Body)
			}
		}
		submissions = append(submissions, run.ledger.SignSubmission(run.ledger.GetReplica(party), transactions...))
	}
	firstPosition := run.ledger.LastPosition() + 1
	for i, outcome := range run.ledger.AppendBatch(submissions...).Outcomes {
		transaction, position := generated[i], firstPosition+proof.Position(i)
		for _, read := range transaction.reads {
			if outcome.IsCommitted() {
				require.Equal(run.t, read.computeResult(run.model.snapshots[transaction.snapshot]), read.computeResult(run.model.database),
					"position %d committed although %+v changed, which is not serializable", position, read)
			}
		}
		expected := run.model.executeTransaction(transaction, position)
		require.Equal(run.t, expected, summarizeOutcome(outcome, expected.Code), "position %d: %+v", position, transaction)
		run.codeCounts[expected.Code]++
	}
	run.model.finishBatch()
}

// checkSnapshotAdvance compares CanAdvanceSnapshot with a model whose conflict window has no end.
func (run *modelRun) checkSnapshotAdvance(transaction *modelTransaction, encoded []byte) {
	if transaction.readsView && run.model.viewHeight == 0 {
		return // The read of a missing view aborts at every snapshot height.
	}
	body, err := txbody.Decode(encoded)
	require.NoError(run.t, err)
	require.Equal(run.t, body.SnapshotHeight, txbody.ReadSnapshotHeight(encoded))
	unbounded := *run.model
	unbounded.generationBases = []int{0}
	actual, err := replay.CanAdvanceSnapshot(run.t.Context(), run.ledger.Store, &body, run.ledger.Store.Snapshot())
	require.NoError(run.t, err)
	require.Equal(run.t, unbounded.checkReads(transaction).Code == "", actual, "%+v", transaction)
}

// summarizeOutcome drops what the model does not predict: which of several violated keys is reported, and
// the winner of aborts other than read conflicts.
func summarizeOutcome(outcome proof.Outcome, expectedCode string) modelOutcome {
	switch code := outcome.Code; {
	case code == proof.OutcomeDuplicateKey && outcome.Detail == "PRIMARY":
		return modelOutcome{Code: "duplicate_primary_key"}
	case code == proof.OutcomeDuplicateKey, code == proof.OutcomeForeignKeyParentMissing, code == proof.OutcomeForeignKeyChildExists:
		return modelOutcome{Code: "key_violation"}
	case code == proof.OutcomeConflict && expectedCode == "missing_row":
		return modelOutcome{Code: expectedCode}
	case code == proof.OutcomeSchemaChanged && outcome.Table == catalog.ViewsID:
		return modelOutcome{Code: "view_changed"}
	case code == proof.OutcomeAssertionFailed:
		return modelOutcome{Code: code.String()}
	}
	return modelOutcome{outcome.Code.String(), outcome.AffectedRows, outcome.WinningPosition}
}

func (run *modelRun) compareTables() {
	for number, name := range modelTableNames {
		for index := range table.IndexID(3) {
			var expected [][]table.Value
			for _, row := range slices.SortedFunc(maps.Values(run.model.database[number]), func(left, right modelRow) int {
				return slices.Compare([]int64{left[index], left[0]}, []int64{right[index], right[0]})
			}) {
				expected = append(expected, convertModelRow(row))
			}
			require.Equal(run.t, expected, scanRows(run.t, run.ledger.Store.Snapshot(), findSchema(run.ledger, name), index))
		}
	}
}

func (run *modelRun) generateColumns() modelColumns {
	bits := run.random.IntN(8)
	return modelColumns{false, bits&1 != 0, bits&2 != 0, bits&4 != 0}
}

func (run *modelRun) generateTransaction(party proof.PartyID) *modelTransaction {
	random := run.random
	maxAge := []int{1, 1, 3, 10, 100}[random.IntN(5)]
	transaction := &modelTransaction{party: party, snapshot: max(3, int(run.ledger.Store.Height())-random.IntN(maxAge)), isExpired: random.IntN(100) == 0}
	if random.IntN(20) == 0 {
		transaction.idempotencyKey = fmt.Sprint(random.IntN(30))
	}
	for number := range 2 {
		pointCount := random.IntN(4) / 2
		for i := range pointCount + random.IntN(3)/2 {
			read := modelRead{table: number, isPoint: i < pointCount, lower: random.Int64N(run.keyCount), columns: run.generateColumns()}
			read.upper = read.lower + 1
			if !read.isPoint {
				read.index, read.upper = random.IntN(3), read.lower+random.Int64N(4)
			}
			transaction.reads = append(transaction.reads, read)
		}
		for range []int{0, 0, 0, 1, 1, 1, 2, 3, 24}[random.IntN(9)] {
			transaction.writes = append(transaction.writes, run.generateWrite(number, transaction.writes))
		}
	}
	transaction.readsView = run.usesView && random.IntN(10) == 0
	if run.usesView && party == 1 && random.IntN(20) == 0 {
		transaction.viewCommand, transaction.writes = []string{"put", "put", "drop"}[random.IntN(3)], nil
	}
	return transaction
}

func (run *modelRun) generateWrite(number int, earlier []modelWrite) modelWrite {
	random := run.random
	write := modelWrite{table: number, columns: run.generateColumns(), assertsMatch: random.IntN(8) == 0}
	write.columns[1+random.IntN(3)] = true
	write.row = modelRow{random.Int64N(run.keyCount), modelNull, modelNull, random.Int64N(30) - 1}
	for column := 1; column <= 2 && len(earlier) < 4; column++ {
		if random.IntN(2) == 0 {
			write.row[column] = random.Int64N(run.keyCount)
		}
	}
	if len(earlier) == 1 && random.IntN(2) == 0 {
		write.row[0] = earlier[0].row[0]
	}
	kinds := []string{"insert", "upsert", "update", "update", "delete", "subtract", "delete if"}
	if _, exists := run.model.database[number][write.row[0]]; len(earlier) >= 4 || random.IntN(6) > 0 {
		kinds = map[bool][]string{false: kinds[:2], true: kinds[1:]}[exists]
	}
	write.kind = kinds[random.IntN(len(kinds))]
	return write
}

func convertModelRow(row modelRow) []table.Value {
	values := make([]table.Value, len(row))
	for column, number := range row {
		if number != modelNull {
			values[column] = table.NewInt(number)
		}
	}
	return values
}

func convertModelColumns(columns modelColumns) (set table.ColumnSet) {
	for column, isMember := range columns {
		if isMember {
			set = set.With(table.ColumnID(column + 1))
		}
	}
	return set
}

func (run *modelRun) encodeTransaction(source *modelTransaction) proof.Transaction {
	body := txbody.Body{SnapshotHeight: proof.Height(source.snapshot)}
	for _, name := range modelTableNames {
		schema := findSchema(run.ledger, name)
		body.Tables = append(body.Tables, txbody.TableAccess{ID: schema.ID, SchemaVersion: schema.Version})
	}
	for _, read := range source.reads {
		access, columns := &body.Tables[read.table], convertModelColumns(read.columns)
		if read.isPoint {
			access.Reads = append(access.Reads, txbody.Read{Key: encodeID(read.lower), Columns: columns, Hint: run.generateHint(access.ID, read.lower)})
		} else {
			access.Ranges = append(access.Ranges, txbody.Range{Index: table.IndexID(read.index), Lower: encodeID(read.lower), Upper: encodeID(read.upper), Columns: columns})
		}
	}
	for _, write := range source.writes {
		body.Tables[write.table].Writes = append(body.Tables[write.table].Writes, run.encodeWrite(write))
	}
	if source.readsView {
		body.Tables = slices.Insert(body.Tables, 0, newViewRead(reportView.EncodeDeletion().Key))
	}
	body.Commands = map[string][]txbody.Command{"put": {putReportView}, "drop": {dropReportView}}[source.viewCommand]
	transaction := replaytest.NewTransaction(source.party, &body)
	transaction.IdempotencyKey, transaction.Expiry = []byte(source.idempotencyKey), run.ledger.Now
	if source.isExpired {
		transaction.Expiry--
	}
	return transaction
}

// generateHint returns the right hint as of the previous batch, none, or a wrong one.
func (run *modelRun) generateHint(id table.ID, key int64) txbody.Hint {
	snapshot := run.ledger.Store.Snapshot()
	version, _, err := snapshot.GetVersion(id, encodeID(key))
	require.NoError(run.t, err)
	hints := []txbody.Hint{
		0, txbody.NewHint(version.Index), txbody.NewHint(version.Previous),
		txbody.Hint(run.random.Uint64N(snapshot.VersionCount(id) + 5)), txbody.Hint(run.random.Uint64()),
	}
	return hints[run.random.IntN(len(hints))]
}

func (run *modelRun) encodeWrite(source modelWrite) txbody.Write {
	schema, values, amount := findSchema(run.ledger, modelTableNames[source.table]), convertModelRow(source.row), source.row[modelQuantity]
	write := txbody.Write{
		Key: encodeID(source.row[0]), Hint: run.generateHint(schema.ID, source.row[0]), Row: schema.AppendRow(nil, values),
		Condition: encodeOperation(schema, modelQuantity, expr.OpGreaterOrEqual, amount),
	}
	if source.assertsMatch && source.kind != "upsert" {
		write.Allowed = txbody.EffectChanged | txbody.EffectUnchanged
	}
	switch source.kind {
	case "insert":
		write.Kind = txbody.Insert
	case "update":
		write.Kind, write.Row = txbody.Update, schema.AppendDelta(nil, values, convertModelColumns(source.columns))
	case "delete":
		write.Kind = txbody.Delete
	case "delete if":
		write.Kind = txbody.DeferredDelete
	case "subtract":
		write.Kind = txbody.DeferredUpdate
		write.Assignments = []txbody.Assignment{{Column: 4, Expression: encodeOperation(schema, modelQuantity, expr.OpSubtract, amount)}}
	case "upsert":
		sum := expr.NewOperation(expr.OpAdd, expr.NewColumn(schema, modelQuantity), expr.NewProposed(schema, modelQuantity))
		write.Kind, write.Assignments = txbody.Upsert, []txbody.Assignment{{Column: 4, Expression: sum.AppendEncoding(nil, nil)}}
	}
	return write
}
