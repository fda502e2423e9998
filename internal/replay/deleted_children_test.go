package replay_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestParentOfManyDeletedChildrenCanBeDeleted(t *testing.T) {
	t.Parallel()
	ledger := replaytest.New(t, replaytest.Options{EditLimits: func(limits *proof.Limits) { limits.MaxTransactionWorkBytes = 256 << 10 }})
	parents := ledger.CreateTable(1, newSchema("parents"))
	children := newSchema("children", table.Column{Name: "line", Type: bigIntType})
	children.PrimaryKey = []table.ColumnID{1, 2}
	children.ForeignKeys = []table.ForeignKey{{Name: "parent", Columns: []table.ColumnID{1}, ParentTable: parents.ID, ParentColumns: []table.ColumnID{1}}}
	children = ledger.CreateTable(1, children)
	ledger.CommitWrites(1, parents, replaytest.NewInsert(parents, table.NewInt(1)), replaytest.NewInsert(parents, table.NewInt(2)))
	for line := range int64(1200) {
		ledger.CommitWrites(1, children, replaytest.NewInsert(children, table.NewInt(1), table.NewInt(line)))
		ledger.CommitWrites(1, children, replaytest.NewDelete(children, table.NewInt(1), table.NewInt(line)))
	}
	ledger.CommitWrites(1, parents, deleteItem(parents, 2))
	var violation error
	if outcome := ledger.Commit(1, ledger.NewBody(parents, deleteItem(parents, 1))); !outcome.IsCommitted() {
		require.Equal(t, proof.OutcomeLimitExceeded, outcome.Code)
		violation = fmt.Errorf("the deletion of a parent without children has outcome %+v", outcome)
	}
	bugtest.ExpectFailure(t, "journal/bugs/deleted-children-block-their-parent.md", violation)
}
