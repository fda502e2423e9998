package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestConflictsNameWinnersBeyond32Bits(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{})
	schema := audittest.CreateOffers(ledger)
	ledger.CommitWrites(1, schema, replaytest.NewInsert(schema, audittest.NewOffer(1, 1, 0)...))
	ledger.SkipToPosition(1<<32 - 1)
	for round := range int64(3) {
		loser := ledger.NewBody(schema, replaytest.NewUpdate(schema, audittest.NewOffer(1, 1, -1)...))
		loser.Tables[0].Reads = []txbody.Read{{Key: replaytest.EncodeKey(schema, table.PrimaryIndex, table.NewInt(1)), Columns: table.AllColumns}}
		ledger.CommitWrites(1, schema, replaytest.NewUpdate(schema, audittest.NewOffer(1, 1, round+1)...))
		if round == 2 {
			ledger.Restart()
		}
		require.Equal(t, proof.Position(1<<32-1+2*round), ledger.Commit(2, loser).WinningPosition)
	}
}
