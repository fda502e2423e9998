package replay_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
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

const stepRows = 4

// newJobLedger returns a ledger whose tables "items" and "parents" have the rows (n, n, "n") below rowCount.
func newJobLedger(t testing.TB, rowCount int64) *replaytest.Ledger {
	return newVersionedJobLedger(t, proof.FormatVersion, rowCount)
}

func newVersionedJobLedger(t testing.TB, formatVersion uint32, rowCount int64) *replaytest.Ledger {
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: formatVersion, EditLimits: func(limits *proof.Limits) {
		limits.SchemaStepRows, limits.ConflictWindowWrites = stepRows, 600
	}})
	for _, name := range []string{"items", "parents"} {
		schema := ledger.CreateTable(1, newItemSchema(name))
		var writes []txbody.Write
		for id := range rowCount {
			writes = append(writes, insertItem(schema, id, id, fmt.Sprint(id)))
		}
		ledger.CommitWrites(1, schema, writes...)
	}
	return ledger
}

const parentsID = catalog.FirstUserTableID + 1

func addUniqueIndex(schema *table.Schema) {
	schema.AddIndex(table.Index{Name: "unique_quantity", Columns: []table.ColumnID{quantityColumn}, Unique: true})
}

func addCheck(schema *table.Schema) {
	schema.Checks = []table.Check{{Name: "stock", Expression: encodeOperation(schema, 1, expr.OpGreaterOrEqual, 0)}}
}

func addParentKey(schema *table.Schema) {
	addForeignKey(schema, "parent", quantityColumn, parentsID, 1)
}
func forbidNull(schema *table.Schema)    { schema.Columns[1].Nullable = false }
func convertToText(schema *table.Schema) { schema.Columns[1].Type = textType }

func replacePrimaryKey(schema *table.Schema) {
	forbidNull(schema)
	schema.PrimaryKey = []table.ColumnID{quantityColumn}
}

func TestAlterTableUnderLoadKeepsEveryWrite(t *testing.T) {
	t.Parallel()
	keepRow := func(row []table.Value) []table.Value { return row }
	for name, change := range map[string]struct {
		edit       func(*table.Schema)
		convertRow func([]table.Value) []table.Value
	}{
		"unique index": {addUniqueIndex, keepRow},
		"constraints":  {func(schema *table.Schema) { addCheck(schema); forbidNull(schema) }, keepRow},
		"primary key":  {replacePrimaryKey, keepRow},
		"column type": {
			func(schema *table.Schema) { convertToText(schema); addUniqueIndex(schema) },
			func(row []table.Value) []table.Value {
				return []table.Value{row[0], table.NewString(fmt.Sprint(row[1].Int())), row[2]}
			},
		},
		"indexed new column": {
			func(schema *table.Schema) {
				added := schema.AddColumn(table.Column{Name: "added", Type: bigIntType, Fill: table.NewInt(7)})
				schema.Indexes = nil
				schema.AddIndex(table.Index{Name: "by_label", Columns: []table.ColumnID{added, quantityColumn}})
			},
			func(row []table.Value) []table.Value { return append(row, table.NewInt(7)) },
		},
	} {
		for seed := range 3 * max(1, *seedCount/3) {
			t.Run(fmt.Sprint(name, " seed=", seed), func(t *testing.T) {
				const minStepCount = 25
				// Format version 3 visits the rows in key order, also after an activation during the job. Version 4 needs more rows
				// for as many steps, because it skips those that were written since the first step.
				initialVersion, rowCount, isActivated := []uint32{4, 3, 3}[seed%3], []int64{300, 100, 100}[seed%3], seed%3 == 2
				ledger, random := newVersionedJobLedger(t, initialVersion, rowCount), rand.New(rand.NewPCG(seed, 0))
				finishAlter(t, ledger, startAlter(t, ledger, "items", func(schema *table.Schema) {
					schema.AddIndex(table.Index{Name: "by_label", Columns: []table.ColumnID{labelColumn}})
				}))
				rows := map[int64][]table.Value{}
				for _, row := range readTable(t, ledger, "items") {
					rows[row[0].Int()] = row
				}
				oldSchema, position := findSchema(ledger, "items"), startAlter(t, ledger, "items", change.edit)
				stepCount := 0
				for ; ledger.Store.Snapshot().Catalog().HasJobs(); stepCount++ {
					var transactions []proof.Transaction
					for range 8 {
						transactions = append(transactions, replaytest.NewTransaction(2, ledger.NewBody(oldSchema, mutateItems(random, oldSchema, rows, rowCount+20)...)))
					}
					for _, outcome := range ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(2), transactions...)).Outcomes {
						ledger.RequireCommitted(outcome)
					}
					ledger.RunJobStep()
					if random.IntN(8) == 0 {
						ledger.Restart()
					}
					if isActivated && stepCount == 5 {
						ledger.ActivateFormat(4)
					}
				}
				require.GreaterOrEqual(t, stepCount, minStepCount)
				require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger, position).Code)

				var expected [][]table.Value
				for row := range maps.Values(rows) {
					expected = append(expected, change.convertRow(row))
				}
				newSchema := findSchema(ledger, "items")
				for _, index := range newSchema.ListIndexes() {
					encodeEntry := func(row []table.Value) []byte {
						return newSchema.AppendPrimaryKey(newSchema.AppendIndexKey(nil, index, row), row)
					}
					slices.SortFunc(expected, func(left, right []table.Value) int { return slices.Compare(encodeEntry(left), encodeEntry(right)) })
					require.Equal(t, expected, scanRows(t, ledger.Store.Snapshot(), newSchema, index.ID), "index %s", index.Name)
				}
				requireAbort(t, proof.OutcomeSchemaChanged, "", ledger.Commit(2, ledger.NewBody(oldSchema, insertItem(oldSchema, -1, 1, ""))))
				requireReproducible(t, ledger, seed)
			})
		}
	}
}

// mutateItems changes rows at random, keeps the quantities unique, and returns the writes.
func mutateItems(random *rand.Rand, schema *table.Schema, rows map[int64][]table.Value, keyCount int64) []txbody.Write {
	id, otherID := random.Int64N(keyCount), random.Int64N(keyCount)
	existing, row := rows[id], newItem(id, random.Int64(), strings.Repeat("x", random.IntN(900)))
	switch choice := random.IntN(3); {
	case existing == nil:
		rows[id] = row
		return []txbody.Write{replaytest.NewInsert(schema, row...)}
	case choice == 0:
		delete(rows, id)
		return []txbody.Write{deleteItem(schema, id)}
	case choice == 1 && rows[otherID] != nil:
		existing[1], rows[otherID][1] = rows[otherID][1], existing[1]
		return []txbody.Write{replaytest.NewUpdate(schema, existing...), replaytest.NewUpdate(schema, rows[otherID]...)}
	}
	rows[id] = row
	return []txbody.Write{replaytest.NewUpdate(schema, row...)}
}

// A job may fail only if the table has violated its target, and must fail if the violation lasts.
func TestJobUnderLoadEndsAsItsConstraintRequires(t *testing.T) {
	t.Parallel()
	const rowCount, keyCount = 60, 70
	for name, change := range map[string]struct {
		edit              func(*table.Schema)
		isUnique, isChild bool
	}{
		"unique index":        {addUniqueIndex, true, false},
		"primary key":         {replacePrimaryKey, true, false},
		"foreign key":         {addParentKey, false, true},
		"rewrite with a key":  {func(schema *table.Schema) { addParentKey(schema); replacePrimaryKey(schema) }, true, true},
		"unique foreign keys": {func(schema *table.Schema) { addUniqueIndex(schema); addParentKey(schema) }, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			committedCount, runCount := uint64(0), 4**seedCount
			for seed := range runCount {
				ledger, random := newJobLedger(t, rowCount), rand.New(rand.NewPCG(seed, 2))
				items, parents := findSchema(ledger, "items"), findSchema(ledger, "parents")
				quantities, isParent := map[int64]int64{}, map[int64]bool{}
				for id := range int64(rowCount) {
					quantities[id], isParent[id] = id, true
				}
				isViolated := func() bool {
					values := slices.Sorted(maps.Values(quantities))
					return change.isChild && slices.ContainsFunc(values, func(value int64) bool { return !isParent[value] }) ||
						change.isUnique && len(slices.Compact(values)) < len(quantities)
				}
				position, wasViolated := startAlter(t, ledger, "items", change.edit), false
				for ledger.Store.Snapshot().Catalog().HasJobs() {
					var transactions []proof.Transaction
					oldQuantities := maps.Clone(quantities)
					for len(transactions) < 4 {
						id, quantity, previousQuantities, wasParent := random.Int64N(keyCount), random.Int64N(keyCount), maps.Clone(quantities), maps.Clone(isParent)
						schema, write := items, updateItem(items, id, quantity, "")
						switch old, exists := quantities[id]; {
						case random.IntN(4) == 0:
							if schema, write, isParent[id] = parents, insertItem(parents, id, 0, ""), !wasParent[id]; wasParent[id] {
								write = deleteItem(parents, id)
							}
						case !exists:
							write, quantities[id] = insertItem(items, id, quantity, ""), quantity
						case random.IntN(6) == 0:
							write = deleteItem(items, id)
							delete(quantities, id)
						case random.IntN(4) == 0: // The row stays as it is, unless it has been written.
							write = updateItem(items, id, old, fmt.Sprint(id))
						default:
							quantities[id] = quantity
						}
						if isViolated() && !wasViolated && random.IntN(80) > 0 {
							quantities, isParent = previousQuantities, wasParent
							continue
						}
						wasViolated = wasViolated || isViolated()
						transactions = append(transactions, replaytest.NewTransaction(2, ledger.NewBody(schema, write)))
					}
					ledger.Now = ledger.Now.Add(replay.MaxStepInterval) // The batch starts with a step.
					outcomes := ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(2), transactions...)).Outcomes
					if findSchema(ledger, "items").Version != items.Version { // That step was the last one.
						quantities = oldQuantities
						break
					}
					for _, outcome := range outcomes {
						ledger.RequireCommitted(outcome)
					}
				}
				if finishAlter(t, ledger, position).Code != proof.OutcomeCommitted {
					require.True(t, wasViolated, "seed=%d", seed)
					continue
				}
				committedCount, isParent = committedCount+1, map[int64]bool{}
				for _, row := range readTable(t, ledger, "parents") {
					isParent[row[0].Int()] = true
				}
				require.False(t, isViolated(), "seed=%d", seed)
				altered := findSchema(ledger, "items")
				for _, index := range altered.ListIndexes() {
					rows, actual := scanRows(t, ledger.Store.Snapshot(), altered, index.ID), map[int64]int64{}
					for _, row := range rows {
						actual[row[0].Int()] = row[1].Int()
					}
					require.Len(t, rows, len(quantities), "seed=%d, index=%s", seed, index.Name)
					require.Equal(t, quantities, actual, "seed=%d, index=%s", seed, index.Name)
				}
				requireReproducible(t, ledger, seed)
			}
			require.Positive(t, committedCount)
			require.Less(t, committedCount, runCount)
		})
	}
}

func TestViolationEndsJobAndKeepsOldSchema(t *testing.T) {
	t.Parallel()
	for name, violation := range map[string]struct {
		edit           func(*table.Schema)
		quantity       table.Value
		expectedCode   proof.OutcomeCode
		expectedDetail string
	}{
		"unique index": {addUniqueIndex, table.NewInt(2), proof.OutcomeDuplicateKey, "unique_quantity"},
		"primary key":  {replacePrimaryKey, table.NewInt(2), proof.OutcomeDuplicateKey, "PRIMARY"},
		"check":        {addCheck, table.NewInt(-1), proof.OutcomeCheckViolation, "stock"},
		"not null":     {forbidNull, table.Value{}, proof.OutcomeNullViolation, "quantity"},
		"foreign key":  {addParentKey, table.NewInt(99), proof.OutcomeForeignKeyParentMissing, "parent"},
		"narrower type": {
			func(schema *table.Schema) { schema.Columns[1].Type.Kind = table.TypeTinyInt }, table.NewInt(128), proof.OutcomeOutOfRange, "quantity",
		},
	} {
		for timing, id := range map[string]int64{"in the same step": 1, "behind the cursor": 1, "ahead of the cursor": 9} {
			t.Run(name+" "+timing, func(t *testing.T) {
				ledger := newJobLedger(t, 12)
				schema, position := findSchema(ledger, "items"), startAlter(t, ledger, "items", violation.edit)
				if timing != "in the same step" {
					ledger.RunJobStep()
				}
				ledger.CommitWrites(2, schema, replaytest.NewUpdate(schema, table.NewInt(id), violation.quantity, table.NewString("")))
				result := finishAlter(t, ledger, position)
				requireAbort(t, violation.expectedCode, violation.expectedDetail, proof.Outcome{Code: result.Code, Detail: result.Detail})

				// The old schema is still in force, and what the failed job left behind does not disturb a retry.
				ledger.CommitWrites(2, schema, updateItem(schema, id, 0, ""), updateItem(schema, 0, id, ""))
				require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger, startAlter(t, ledger, "items", violation.edit)).Code)
				altered := findSchema(ledger, "items")
				violating := replaytest.NewInsert(altered, table.NewInt(50), violation.quantity, table.NewString(""))
				requireAbort(t, violation.expectedCode, violation.expectedDetail, ledger.Commit(2, ledger.NewBody(altered, violating)))
			})
		}
	}
}

func TestDeletingParentOfValidatedRowEndsJob(t *testing.T) {
	for name, edit := range map[string]func(*table.Schema){
		"in place": addParentKey,
		"rewrite":  func(schema *table.Schema) { addParentKey(schema); replacePrimaryKey(schema) },
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newJobLedger(t, 12)
			parents, position := findSchema(ledger, "parents"), startAlter(t, ledger, "items", edit)
			ledger.RunJobStep()
			ledger.CommitWrites(2, parents, deleteItem(parents, 1))
			require.Equal(t, proof.OutcomeForeignKeyChildExists, finishAlter(t, ledger, position).Code)
			require.Empty(t, findSchema(ledger, "items").ForeignKeys)
		})
	}
}

func TestJobEndsWhenCommandInvalidatesIt(t *testing.T) {
	for expectedDetail, command := range map[string]txbody.Command{
		"the schema change was canceled":            txbody.CancelJob{Table: catalog.FirstUserTableID},
		"the table was dropped":                     txbody.DropTable{Table: catalog.FirstUserTableID},
		"foreign key parent needs its parent table": txbody.TruncateTable{Table: parentsID},
		"trade.renamed":                             txbody.RenameTable{Table: parentsID, Database: "trade", Name: "renamed"},
	} {
		ledger := newJobLedger(t, 12)
		position := startAlter(t, ledger, "items", func(schema *table.Schema) { addParentKey(schema); schema.Name = "renamed" })
		ledger.RunJobStep()
		requireAbort(t, proof.OutcomeInvalidSchemaChange, "another schema change of the table is running",
			ledger.RunCommands(1, txbody.TruncateTable{Table: catalog.FirstUserTableID}))
		if _, isDrop := command.(txbody.DropTable); isDrop {
			requireMissingVotes(t, ledger, 1, 2, command)
		} else {
			requireAbort(t, proof.OutcomePermissionDenied, "owner", ledger.RunCommands(2, command))
		}
		ledger.RequireCommitted(ledger.RunCommands(1, command))
		require.Equal(t, expectedDetail, finishAlter(t, ledger, position).Detail)
	}
}

func TestMakingAnIndexUniqueChecksExistingRows(t *testing.T) {
	ledger := newJobLedger(t, 3)
	finishAlter(t, ledger, startAlter(t, ledger, "items", addParentKey))
	schema := findSchema(ledger, "items")
	ledger.CommitWrites(1, schema, updateItem(schema, 1, 2, ""))
	result := finishAlter(t, ledger, startAlter(t, ledger, "items", func(target *table.Schema) { target.Indexes[0].Unique = true }))
	require.Equal(t, proof.OutcomeDuplicateKey, result.Code)
}

func TestRewriteEndsIfConvertedColumnGainsAChild(t *testing.T) {
	ledger, child := newJobLedger(t, 12), newItemSchema("children")
	position := startAlter(t, ledger, "parents", func(schema *table.Schema) { schema.Columns[0].Type = textType })
	ledger.RunJobStep()
	addParentKey(child)
	ledger.CreateTable(1, child)
	require.Equal(t, "foreign key parent refers to a column that would be dropped or converted", finishAlter(t, ledger, position).Detail)
}

func TestJobStepsArePacedByLedgerTime(t *testing.T) {
	ledger := newJobLedger(t, 40)
	startAlter(t, ledger, "items", addUniqueIndex)
	startAlter(t, ledger, "parents", addUniqueIndex)
	requireSteps := func(expected ...uint64) {
		t.Helper()
		jobs := ledger.Store.Snapshot().Catalog().ListJobs()
		require.Equal(t, expected, []uint64{jobs[0].RowCount / stepRows, jobs[1].RowCount / stepRows})
	}
	requireSteps(1, 0)
	ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(3)))
	requireSteps(1, 0)
	ledger.Now = ledger.Now.Add(replay.MinStepInterval)
	ledger.AppendBatch()
	requireSteps(1, 0)
	ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(3)))
	requireSteps(1, 1)
	ledger.Now = ledger.Now.Add(replay.MaxStepInterval)
	ledger.AppendBatch()
	requireSteps(2, 1)
}

func TestExpensiveStepDelaysTheNext(t *testing.T) {
	ledger := newJobLedger(t, 0)
	schema := ledger.CreateTable(1, newSchema("documents", table.Column{Name: "content", Type: blobType, Nullable: true}))
	for id := range int64(stepRows + 1) {
		ledger.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(id), table.NewBytes(make([]byte, 1<<20))))
	}
	startAlter(t, ledger, "documents", forbidNull)
	start := ledger.Now
	for ledger.Store.Snapshot().Catalog().HasJobs() {
		ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(3)))
	}
	require.GreaterOrEqual(t, ledger.Now, start.Add(16*time.Millisecond), "4 MiB of work last 16 ms")
}

func TestRewriteKeepsHistoryCounterAndChildren(t *testing.T) {
	ledger := newJobLedger(t, 10)
	finishAlter(t, ledger, startAlter(t, ledger, "items", addParentKey))
	finishAlter(t, ledger, startAlter(t, ledger, "parents", addParentKey))
	ledger.RequireCommitted(ledger.RunCommands(2, txbody.ReserveAutoIncrement{Table: parentsID, Count: 50}))
	oldRows, oldHeight := readTable(t, ledger, "parents"), ledger.Store.Height()

	requireAbort(t, proof.OutcomeInvalidSchemaChange, "foreign key parent refers to a column that would be dropped or converted",
		ledger.RunCommands(1, newAlter(t, findSchema(ledger, "parents"), func(schema *table.Schema) { schema.Columns[0].Type.Kind = table.TypeInt })))
	result := finishAlter(t, ledger, startAlter(t, ledger, "parents", func(schema *table.Schema) { schema.Columns[2].Type = bigIntType }))
	require.Equal(t, proof.OutcomeCommitted, result.Code)
	require.EqualValues(t, 10, result.RowCount)

	parents := ledger.Store.Snapshot().Catalog().FindTable("trade", "parents")
	require.Equal(t, parentsID, parents.Predecessor)
	require.Equal(t, parents.Schema.ID, parents.Schema.ForeignKeys[0].ParentTable)
	require.Equal(t, table.NewInt(7), readTable(t, ledger, "parents")[7][2])
	require.EqualValues(t, 51, ledger.RunCommands(2, txbody.ReserveAutoIncrement{Table: parents.Schema.ID, Count: 1}).AffectedRows)
	requireAbort(t, proof.OutcomeForeignKeyChildExists, "parent", ledger.Commit(2, ledger.NewBody(parents.Schema, deleteItem(parents.Schema, 3))))
	past, err := ledger.Store.SnapshotAt(oldHeight)
	require.NoError(t, err)
	require.Equal(t, oldRows, scanRows(t, past, past.Catalog().FindSchema("trade", "parents"), table.PrimaryIndex))
}

func TestDroppingPrimaryKeyGivesEachRowAHiddenKey(t *testing.T) {
	ledger := newJobLedger(t, 10)
	schema, position := findSchema(ledger, "items"), startAlter(t, ledger, "items", (*table.Schema).AddHiddenPrimaryKey)
	ledger.RunJobStep()
	ledger.CommitWrites(2, schema, updateItem(schema, 1, 100, "changed"), deleteItem(schema, 2))
	expected := readTable(t, ledger, "items")
	require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger, position).Code)
	actual := readTable(t, ledger, "items")
	for i, row := range actual {
		require.Len(t, row[3].Text(), table.HiddenKeyLength)
		actual[i] = row[:3]
	}
	require.ElementsMatch(t, expected, actual)
}

func TestJobAdvancesUnderALargeStepLimit(t *testing.T) {
	t.Parallel()
	const rowCount = 1 << 15
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: 2, EditLimits: func(limits *proof.Limits) {
		limits.SchemaStepRows, limits.MaxTransactionWrites = rowCount, rowCount
	}})
	items := ledger.CreateTable(1, newItemSchema("items"))
	var writes []txbody.Write
	for id := range int64(rowCount) {
		writes = append(writes, insertItem(items, id, id, ""))
	}
	ledger.CommitWrites(1, items, writes...)
	position := startAlter(t, ledger, "items", addCheck)
	ledger.RunJobStep()
	require.Zero(t, ledger.Store.Snapshot().Catalog().FindJob(position).RowCount, "version 2 spends the step's work on reading the keys")
	ledger.ActivateFormat(3)
	ledger.RunJobStep()
	require.Positive(t, ledger.Store.Snapshot().Catalog().FindJob(position).RowCount)
	require.EqualValues(t, rowCount, finishAlter(t, ledger, position).RowCount)
}
