package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestAbortNamesTheWriteThatCausedIt(t *testing.T) {
	t.Parallel()
	ledger := replaytest.New(t, replaytest.Options{})
	items := ledger.CreateTable(1, newItemSchema("items"))
	relabeling := txbody.Write{Kind: txbody.Update, Key: encodeID(1), Row: items.AppendDelta(nil, newItem(1, 0, "counted"), table.NewColumnSet(labelColumn))}
	withdrawal := txbody.Write{
		Kind: txbody.DeferredUpdate, Key: encodeID(1), Allowed: txbody.EffectChanged, Condition: encodeOperation(items, 1, expr.OpGreaterOrEqual, 5),
		Assignments: []txbody.Assignment{{Column: quantityColumn, Expression: encodeOperation(items, 1, expr.OpMultiply, 0)}},
	}
	clearing := withdrawal
	clearing.Condition = nil
	for index, test := range []struct{ winner, loser txbody.Write }{
		{insertItem(items, 1, 5, ""), insertItem(items, 1, 6, "")},
		{updateItem(items, 1, 1, ""), withdrawal},
		{updateItem(items, 1, 0, ""), clearing},
	} {
		body := ledger.NewBody(items, test.loser)
		ledger.CommitWrites(2, items, test.winner)
		expected := ledger.LastPosition()
		ledger.CommitWrites(2, items, relabeling)
		require.Equal(t, expected, ledger.CommitTransaction(replaytest.NewTransaction(1, body)).Outcome.WinningPosition, "case=%d", index)
	}
}
