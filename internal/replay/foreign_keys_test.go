package replay_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// newChildOfAbsentParent returns a table whose quantity refers to trade.parents(id) by name.
func newChildOfAbsentParent(t *testing.T, name string) *table.Schema {
	child := newItemSchema(name)
	addForeignKey(child, "parent", quantityColumn, table.AbsentTableID, 0)
	key := &child.ForeignKeys[0]
	key.ParentColumns, key.IsUnvalidated, key.AbsentParent = nil, true, &table.ParentName{Database: "trade", Table: "Parents", Columns: []string{"ID"}}
	require.NoError(t, child.Finalize())
	return child
}

func validateKey(schema *table.Schema) { schema.ForeignKeys[0].IsUnvalidated = false }

func TestUnvalidatedForeignKeyExemptsOnlyTheOwner(t *testing.T) {
	t.Parallel()
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: 2})
	require.Equal(t, proof.OutcomeMalformed, ledger.RunCommands(1, txbody.CreateTable{Schema: newChildOfAbsentParent(t, "items")}).Code)
	ledger.ActivateFormat(3)
	items := ledger.CreateTable(1, newChildOfAbsentParent(t, "items"))
	ledger.CommitWrites(1, items, insertItem(items, 1, 7, ""))
	requireAbort(t, proof.OutcomeForeignKeyParentMissing, "parent", ledger.Commit(2, ledger.NewBody(items, insertItem(items, 2, 7, ""))))

	parents := ledger.CreateTable(1, newItemSchema("parents"))
	require.Equal(t, proof.OutcomeForeignKeyParentMissing, finishAlter(t, ledger, startAlter(t, ledger, "items", validateKey)).Code)
	items = findSchema(ledger, "items")
	require.Equal(t, []table.ForeignKey{{
		Name: "parent", Columns: []table.ColumnID{quantityColumn}, ParentTable: parents.ID, ParentColumns: []table.ColumnID{1}, IsUnvalidated: true,
	}}, items.ForeignKeys)
	ledger.CommitWrites(1, parents, insertItem(parents, 7, 0, ""))
	ledger.CommitWrites(2, items, insertItem(items, 2, 7, ""))
	requireAbort(t, proof.OutcomeForeignKeyParentMissing, "parent", ledger.Commit(2, ledger.NewBody(items, insertItem(items, 3, 8, ""))))
	requireAbort(t, proof.OutcomeForeignKeyChildExists, "parent", ledger.Commit(1, ledger.NewBody(parents, deleteItem(parents, 7))))

	require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger, startAlter(t, ledger, "items", validateKey)).Code)
	items = findSchema(ledger, "items")
	requireAbort(t, proof.OutcomeForeignKeyParentMissing, "parent", ledger.Commit(1, ledger.NewBody(items, insertItem(items, 3, 8, ""))))
	require.Equal(t, parents.ID, ledger.CreateTable(1, newChildOfAbsentParent(t, "late")).ForeignKeys[0].ParentTable)
	requireReproducible(t, ledger, 1)
}

func TestValidatedKeysHoldUnderArbitraryChangesOfUnvalidatedOnes(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		requireReproducible(t, buildUnvalidatedKeyLedger(t, proof.FormatVersion, seed), seed)
	}
}

// buildUnvalidatedKeyLedger applies generated writes and changes of foreign keys, and checks the state after each.
func buildUnvalidatedKeyLedger(t *testing.T, formatVersion uint32, seed uint64) *replaytest.Ledger {
	ledger, random := newVersionedJobLedger(t, formatVersion, 10), rand.New(rand.NewPCG(seed, 4))
	keyStates := map[[2]bool]bool{}
	for range 600 {
		generator := bodyGenerator{random, ledger.Store.Snapshot()}
		name, party := generator.generateTableName(), chooseOne[proof.PartyID](generator, 1, 1, 1, 1, 1, 2)
		switch schema, id, parentID := findSchema(ledger, name), random.Int64N(10), random.Int64N(4); {
		case schema == nil:
			ledger.RunCommands(1, txbody.CreateTable{Schema: newChildOfAbsentParent(t, name)})
		case random.IntN(3) == 0:
			ledger.RunCommands(party, generator.generateKeyCommand(t, schema))
			for _, key := range schema.ForeignKeys {
				keyStates[[2]bool{key.IsUnvalidated, key.AbsentParent != nil}] = true
			}
		default:
			write := chooseOne(generator, insertItem(schema, id, parentID, ""), insertItem(schema, parentID, parentID, ""), updateItem(schema, id, parentID, ""), deleteItem(schema, id))
			ledger.Commit(party, ledger.NewBody(schema, write))
		}
		ledger.Now = ledger.Now.Add(chooseOne(generator, 0, replay.MaxStepInterval))
		requireConsistent(t, ledger.Store.Snapshot())
	}
	require.Len(t, keyStates, 3)
	return ledger
}

func (generator bodyGenerator) generateTableName() string {
	return chooseOne(generator, "items", "parents", "others")
}

func (generator bodyGenerator) generateKeyCommand(t *testing.T, schema *table.Schema) txbody.Command {
	detachment := newAlter(t, schema, func(target *table.Schema) {
		child := newChildOfAbsentParent(t, schema.Name)
		target.Indexes, target.ForeignKeys = child.Indexes, child.ForeignKeys
	})
	toggle := newAlter(t, schema, func(target *table.Schema) {
		for position, key := range target.ForeignKeys {
			target.ForeignKeys[position].IsUnvalidated = !key.IsUnvalidated || key.AbsentParent != nil
		}
	})
	rewrite := newAlter(t, schema, func(target *table.Schema) { target.Columns[2].Type.Length-- })
	return chooseOne[txbody.Command](generator, detachment, toggle, toggle, toggle, rewrite, txbody.DropTable{Table: schema.ID}, txbody.TruncateTable{Table: schema.ID},
		txbody.RenameTable{Table: schema.ID, Database: "trade", Name: generator.generateTableName()})
}

func TestNamingAnAbsentParentDoesNotBypassItsConsent(t *testing.T) {
	t.Parallel()
	ledger := replaytest.New(t, replaytest.Options{})
	items := ledger.CreateTable(2, newChildOfAbsentParent(t, "items"))
	parents := ledger.CreateTable(1, newItemSchema("parents"))
	require.Empty(t, ledger.Store.Snapshot().Catalog().ListReferences(parents.ID))
	requireAbort(t, proof.OutcomePermissionDenied, "references", ledger.RunCommands(2, newAlter(t, items, func(schema *table.Schema) {
		key := &schema.ForeignKeys[0]
		key.ParentTable, key.ParentColumns, key.AbsentParent = parents.ID, []table.ColumnID{1}, nil
	})))
}

// newLargeParentLedger returns a ledger whose table "parents" has parentCount rows, each an eighth of the limit on accessed rows.
func newLargeParentLedger(t *testing.T, formatVersion uint32, parentCount int64) *replaytest.Ledger {
	const maxBytes = 16 << 10
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: formatVersion, EditLimits: func(limits *proof.Limits) {
		limits.SchemaStepRows, limits.MaxTransactionBytes, limits.MaxRowBytes = 1, maxBytes, maxBytes
	}})
	items := ledger.CreateTable(1, newItemSchema("items"))
	parents := ledger.CreateTable(1, newSchema("parents", table.Column{Name: "document", Type: blobType}))
	for id := range parentCount {
		ledger.CommitWrites(1, parents, replaytest.NewInsert(parents, table.NewInt(id), table.NewBytes(make([]byte, maxBytes*3/4))))
	}
	ledger.CommitWrites(1, items, insertItem(items, 100, 0, ""), insertItem(items, 101, 0, ""), insertItem(items, 102, 0, ""), insertItem(items, 103, 0, ""))
	return ledger
}

// insertChildren has party 2 insert 10 items that refer to parentCount parents in turn.
func insertChildren(ledger *replaytest.Ledger, parentCount int64) proof.Outcome {
	items := findSchema(ledger, "items")
	var writes []txbody.Write
	for id := range int64(10) {
		writes = append(writes, insertItem(items, id, id%parentCount, ""))
	}
	return ledger.Commit(2, ledger.NewBody(items, writes...))
}

func TestParentRowCountsOncePerTransaction(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint32]proof.OutcomeCode{2: proof.OutcomeLimitExceeded, 3: proof.OutcomeCommitted} {
		ledger := newLargeParentLedger(t, version, 2)
		require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger, startAlter(t, ledger, "items", addParentKey)).Code)
		require.Equal(t, expected, insertChildren(ledger, 2).Code, "version=%d", version)
	}
}

func TestWriterOverItsLimitDoesNotFailAJob(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint32][]string{2: {"", replay.DetailAccessedRows}, 3: {replay.DetailAccessedRows, ""}} {
		ledger := newLargeParentLedger(t, version, 10)
		position := startAlter(t, ledger, "items", addParentKey)
		ledger.RunJobStep()
		writerDetail := insertChildren(ledger, 10).Detail
		require.Equal(t, expected, []string{writerDetail, finishAlter(t, ledger, position).Detail}, "version=%d", version)
	}
}

func TestRewriteOfAParentDoesNotFailTheJobOfItsChild(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint32]proof.OutcomeCode{2: proof.OutcomeInvalidSchemaChange, 3: proof.OutcomeCommitted} {
		for _, edits := range [][]func(*table.Schema){{addParentKey, addUniqueIndex}, {addParentKey, replacePrimaryKey}, {addUniqueIndex, addParentKey}} {
			ledger := newVersionedJobLedger(t, version, 3*stepRows)
			require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger, startAlter(t, ledger, "items", edits[0])).Code)
			parentJob := startAlter(t, ledger, "parents", convertToText)
			ledger.RunJobStep()
			ledger.RunJobStep()
			require.Equal(t, expected, finishAlter(t, ledger, startAlter(t, ledger, "items", edits[1])).Code, "version=%d", version)
			require.Equal(t, proof.OutcomeCommitted, finishAlter(t, ledger, parentJob).Code)
			if parents := findSchema(ledger, "parents"); expected == proof.OutcomeCommitted {
				requireAbort(t, proof.OutcomeForeignKeyChildExists, "parent", ledger.Commit(1, ledger.NewBody(parents, deleteItem(parents, 1))))
			}
		}
	}
}
