package replay_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func createParentsAndChildren(ledger *replaytest.Ledger) (parents, children *table.Schema) {
	parents = ledger.CreateTable(1, newSchema("parents"))
	children = newSchema("children", table.Column{Name: "line", Type: bigIntType})
	children.PrimaryKey = []table.ColumnID{1, 2}
	children.ForeignKeys = []table.ForeignKey{{Name: "parent", Columns: []table.ColumnID{1}, ParentTable: parents.ID, ParentColumns: []table.ColumnID{1}}}
	children = ledger.CreateTable(1, children)
	ledger.CommitWrites(1, parents, replaytest.NewInsert(parents, table.NewInt(1)), replaytest.NewInsert(parents, table.NewInt(2)))
	return parents, children
}

func TestParentOfManyDeletedChildrenCanBeDeleted(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint32]proof.OutcomeCode{2: proof.OutcomeLimitExceeded, 3: proof.OutcomeCommitted} {
		ledger := replaytest.New(t, replaytest.Options{FormatVersion: version, EditLimits: func(limits *proof.Limits) { limits.MaxTransactionWorkBytes = 256 << 10 }})
		parents, children := createParentsAndChildren(ledger)
		for line := range int64(1200) {
			ledger.CommitWrites(1, children, replaytest.NewInsert(children, table.NewInt(1), table.NewInt(line)))
			ledger.CommitWrites(1, children, replaytest.NewDelete(children, table.NewInt(1), table.NewInt(line)))
		}
		ledger.CommitWrites(1, parents, deleteItem(parents, 2))
		require.Equal(t, expected, ledger.Commit(1, ledger.NewBody(parents, deleteItem(parents, 1))).Code, "version=%d", version)
	}
}

func TestChildInACachedGapOfThePrimaryIndexKeepsItsParent(t *testing.T) {
	t.Parallel()
	ledger := replaytest.New(t, replaytest.Options{Replay: replay.Options{MinGapScanTime: time.Nanosecond}})
	parents, children := createParentsAndChildren(ledger)
	random, lines := rand.New(rand.NewPCG(1, 2)), map[int64]bool{}
	for range 400 {
		line := random.Int64N(3)
		if lines[line] {
			ledger.CommitWrites(1, children, replaytest.NewDelete(children, table.NewInt(1), table.NewInt(line)))
			delete(lines, line)
		} else {
			ledger.CommitWrites(1, children, replaytest.NewInsert(children, table.NewInt(1), table.NewInt(line)))
			lines[line] = true
		}
		if outcome := ledger.Commit(1, ledger.NewBody(parents, deleteItem(parents, 1))); len(lines) > 0 {
			requireAbort(t, proof.OutcomeForeignKeyChildExists, "parent", outcome)
		} else {
			ledger.RequireCommitted(outcome)
			ledger.CommitWrites(1, parents, replaytest.NewInsert(parents, table.NewInt(1)))
		}
	}
	requireReproducible(t, ledger, 1)
}
