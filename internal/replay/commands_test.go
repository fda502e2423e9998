package replay_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestDatabasesAndViews(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{})
	view := txbody.PutView{Database: "SALES", Name: "report", Definition: "SELECT 1"}
	requireAbort(t, proof.OutcomeObjectNotFound, "SALES", ledger.RunCommands(1, view))
	ledger.RequireCommitted(ledger.RunCommands(1, txbody.CreateDatabase{Name: "Sales"}, view))
	requireAbort(t, proof.OutcomeObjectExists, "sales", ledger.RunCommands(2, txbody.CreateDatabase{Name: "sales"}))
	requireAbort(t, proof.OutcomeObjectExists, "LEDGER", ledger.RunCommands(2, txbody.CreateDatabase{Name: "LEDGER"}))
	requireAbort(t, proof.OutcomeObjectExists, "Sales.report", ledger.RunCommands(1, view))

	view.AllowsReplace, view.Definition = true, "SELECT 2"
	requireAbort(t, proof.OutcomePermissionDenied, "owner", ledger.RunCommands(2, view))
	ledger.RequireCommitted(ledger.RunCommands(1, view, txbody.AlterDatabase{Name: "sales", Collation: table.CollationBin}))
	ledger.Restart()
	current := ledger.Store.Snapshot().Catalog()
	require.Equal(t, &catalog.View{Database: "Sales", Name: "report", Owner: 1, Definition: "SELECT 2"}, current.FindView("sales", "REPORT"))
	require.Equal(t, &catalog.Database{Name: "Sales", Owner: 1, Collation: table.CollationBin}, current.FindDatabase("sales"))

	foreign := newItemSchema("items")
	foreign.Database = "sales"
	foreign = ledger.CreateTable(2, foreign)
	requireMissingVotes(t, ledger, 1, 1, txbody.DropDatabase{Name: "sales"})
	ledger.RequireCommitted(ledger.RunCommands(2, txbody.RenameTable{Table: foreign.ID, Database: "trade", Name: "items"}))
	ledger.RequireCommitted(ledger.RunCommands(1, txbody.DropDatabase{Name: "sales"}))
	require.Equal(t, 2, ledger.Store.Snapshot().Catalog().CountObjects(), "only trade and trade.items remain")
}

func TestCommandsAreAtomic(t *testing.T) {
	ledger := newJobLedger(t, 0)
	rename := func(id table.ID, name string) txbody.Command {
		return txbody.RenameTable{Table: id, Database: "trade", Name: name}
	}
	itemsID, before := catalog.FirstUserTableID, ledger.Store.Snapshot().Catalog()
	requireAbort(t, proof.OutcomeObjectExists, "trade.other", ledger.RunCommands(1, rename(itemsID, "other"), rename(parentsID, "other")))
	require.Same(t, before, ledger.Store.Snapshot().Catalog())

	ledger.RequireCommitted(ledger.RunCommands(1, rename(itemsID, "other"), rename(parentsID, "items"), rename(itemsID, "parents")))
	for range 2 {
		require.Equal(t, parentsID, findSchema(ledger, "items").ID)
		require.Equal(t, itemsID, findSchema(ledger, "parents").ID)
		require.Nil(t, findSchema(ledger, "other"))
		ledger.Restart()
	}
}

func TestHistorySurvivesTruncateAndDrop(t *testing.T) {
	ledger := newJobLedger(t, 5)
	original, expected, height := findSchema(ledger, "items"), readTable(t, ledger, "items"), ledger.Store.Height()
	ledger.RequireCommitted(ledger.RunCommands(1, txbody.TruncateTable{Table: original.ID}))
	truncated := ledger.Store.Snapshot().Catalog().FindTable("trade", "items")
	require.Equal(t, original.ID, truncated.Predecessor)
	require.Empty(t, readTable(t, ledger, "items"))
	requireAbort(t, proof.OutcomeSchemaChanged, "", ledger.Commit(1, ledger.NewBody(original, insertItem(original, 9, 9, ""))))

	ledger.RequireCommitted(ledger.RunCommands(1, txbody.DropTable{Table: truncated.Schema.ID}))
	require.Greater(t, ledger.CreateTable(1, newItemSchema("items")).ID, truncated.Schema.ID)
	past, err := ledger.Store.SnapshotAt(height)
	require.NoError(t, err)
	require.Equal(t, expected, scanRows(t, past, past.Catalog().FindSchema("trade", "items"), table.PrimaryIndex))
}

func TestMetadataChangeNeedsNoJob(t *testing.T) {
	ledger := newJobLedger(t, 1)
	staleHeight := ledger.Store.Height()
	startAlter(t, ledger, "items", func(schema *table.Schema) {
		schema.AddColumn(table.Column{Name: "added", Type: bigIntType, Fill: table.NewInt(7)})
		schema.Columns = append(schema.Columns[:1], schema.Columns[2:]...)
		schema.Columns[1].Type.Length++
		schema.Owner = 3
	})
	startAlter(t, ledger, "items", func(schema *table.Schema) { schema.Columns[2].Fill = table.NewInt(8) })
	require.False(t, ledger.Store.Snapshot().Catalog().HasJobs())
	require.Equal(t, [][]table.Value{{table.NewInt(0), table.NewString("0"), table.NewInt(7)}}, readTable(t, ledger, "items"),
		"a new fill value would change rows without a version")
	schema := findSchema(ledger, "items")
	require.EqualValues(t, 1, schema.Owner)

	body := ledger.NewBody(schema, deleteItem(schema, 0))
	body.SnapshotHeight = staleHeight
	requireAbort(t, proof.OutcomeSchemaChanged, "", ledger.Commit(1, body))
	requireAbort(t, proof.OutcomeSchemaChanged, "", ledger.RunCommands(1, newAlter(t, schema, func(target *table.Schema) {
		target.Columns = append(target.Columns, table.Column{ID: quantityColumn, Name: "reused", Type: textType, Nullable: true})
	})))
}

func TestForeignKeyDefinitionsStayValid(t *testing.T) {
	ledger := newJobLedger(t, 0)
	finishAlter(t, ledger, startAlter(t, ledger, "items", addParentKey))
	items := findSchema(ledger, "items")
	for _, invalid := range []struct {
		expectedReason string
		command        txbody.Command
	}{
		{"parent needs its parent table", txbody.DropTable{Table: parentsID}},
		{"parent needs its parent table", txbody.TruncateTable{Table: parentsID}},
		{"parent needs an index that starts with its columns", newAlter(t, items, func(schema *table.Schema) { schema.Indexes = nil })},
		{"other needs its parent table", newAlter(t, items, func(schema *table.Schema) { addForeignKey(schema, "other", 1, catalog.TablesID, 1) })},
		{"other needs columns of compatible types", newAlter(t, items, func(schema *table.Schema) { addForeignKey(schema, "other", labelColumn, parentsID, 1) })},
		{"other needs a primary or unique key on exactly its parent columns",
			newAlter(t, items, func(schema *table.Schema) { addForeignKey(schema, "other", 1, parentsID, quantityColumn) })},
		{"other refers to its own table and must be added by a separate statement",
			newAlter(t, items, func(schema *table.Schema) {
				addUniqueIndex(schema)
				addForeignKey(schema, "other", 1, items.ID, quantityColumn)
			})},
	} {
		requireAbort(t, proof.OutcomeInvalidSchemaChange, "foreign key "+invalid.expectedReason, ledger.RunCommands(1, invalid.command))
	}
	ledger.RequireCommitted(ledger.RunCommands(1, txbody.DropTable{Table: parentsID}, txbody.DropTable{Table: items.ID}))
}

func TestAutoIncrementBlocksNeverOverlap(t *testing.T) {
	ledger := newJobLedger(t, 0)
	reserve := func(count, minimum uint64) proof.Outcome {
		return ledger.RunCommands(1, txbody.ReserveAutoIncrement{Table: parentsID, Count: count, Minimum: minimum})
	}
	require.EqualValues(t, 1, reserve(10, 0).AffectedRows)
	require.EqualValues(t, 11, reserve(10, 5).AffectedRows)
	require.EqualValues(t, 500, reserve(0, 500).AffectedRows)
	requireAbort(t, proof.OutcomeOutOfRange, "AUTO_INCREMENT", reserve(math.MaxUint64, 0))
	requireAbort(t, proof.OutcomeOutOfRange, "AUTO_INCREMENT", reserve(2, catalog.MaxAutoIncrement))
	require.EqualValues(t, 500, reserve(1, 0).AffectedRows)
	require.EqualValues(t, catalog.MaxAutoIncrement, reserve(1, catalog.MaxAutoIncrement).AffectedRows)
	requireAbort(t, proof.OutcomeOutOfRange, "AUTO_INCREMENT", reserve(1, 0))
}
