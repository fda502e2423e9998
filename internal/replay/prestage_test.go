package replay_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// buildInsertLedger returns a ledger, replayed without prestaging, whose inserts often meet the keys and parents that recent transactions have
// added or removed. outcomeCounts is by code.
func buildInsertLedger(t *testing.T, seed uint64) (_ *replaytest.Ledger, outcomeCounts map[proof.OutcomeCode]int) {
	const parentCount, batchCount = 40, 150
	ledger := replaytest.New(t, replaytest.Options{
		Replay: replay.Options{MinPrestagedWrites: math.MaxInt}, EditLimits: func(limits *proof.Limits) { limits.SchemaStepRows = 8 },
	})
	parent := ledger.CreateTable(1, newItemSchema("parent"))
	child := newItemSchema("child")
	child.AddIndex(table.Index{Name: "label", Columns: []table.ColumnID{labelColumn}, Unique: true})
	addForeignKey(child, "parent", quantityColumn, parent.ID, 1)
	child = ledger.CreateTable(1, child)
	for id := range int64(parentCount) {
		ledger.CommitWrites(1, parent, insertItem(parent, id, 0, ""))
	}

	random, lastID := rand.New(rand.NewPCG(seed, 0)), int64(0)
	drawRecentID := func() int64 { return lastID - random.Int64N(30) }
	drawID := func() int64 {
		if lastID++; random.IntN(12) == 0 {
			return drawRecentID()
		}
		return lastID
	}
	generateAccess := func() (*table.Schema, []txbody.Write) {
		switch parentID := random.Int64N(parentCount); random.IntN(10) {
		case 0:
			return parent, []txbody.Write{deleteItem(parent, parentID)}
		case 1:
			return parent, []txbody.Write{updateItem(parent, parentID, 0, fmt.Sprint(random.Uint64()>>random.IntN(64)))}
		case 2:
			return parent, []txbody.Write{insertItem(parent, parentID, 0, "")}
		case 3:
			return child, []txbody.Write{deleteItem(child, drawRecentID())}
		}
		var writes []txbody.Write
		for range 1 + random.IntN(3) {
			writes = append(writes, insertItem(child, drawID(), random.Int64N(parentCount), fmt.Sprint(drawID())))
		}
		return child, writes
	}
	outcomeCounts = map[proof.OutcomeCode]int{}
	for number := range batchCount {
		switch number {
		case batchCount / 2:
			startAlter(t, ledger, "child", func(schema *table.Schema) {
				schema.AddIndex(table.Index{Name: "pair", Columns: []table.ColumnID{quantityColumn, labelColumn}, Unique: true})
			})
		case batchCount/2 + 10:
			ledger.FinishJobs()
		}
		child = findSchema(ledger, "child")
		var transactions []proof.Transaction
		for range 1 + random.IntN(3) {
			schema, writes := generateAccess()
			access := txbody.TableAccess{ID: schema.ID, SchemaVersion: schema.Version, Writes: writes}
			transactions = append(transactions, replaytest.NewTransaction(1, &txbody.Body{SnapshotHeight: ledger.Store.Height(), Tables: []txbody.TableAccess{access}}))
		}
		for _, outcome := range ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1), transactions...)).Outcomes {
			outcomeCounts[outcome.Code]++
		}
	}
	return ledger, outcomeCounts
}

func TestPrestagingOnAnOutdatedStateChangesNoResult(t *testing.T) {
	for seed := range uint64(3) {
		ledger, outcomeCounts := buildInsertLedger(t, seed)
		for _, code := range []proof.OutcomeCode{proof.OutcomeCommitted, proof.OutcomeDuplicateKey, proof.OutcomeForeignKeyParentMissing} {
			require.Positive(t, outcomeCounts[code], code)
		}
		for _, node := range []struct{ leadCount, syncPeriod int }{{0, 5}, {3, 1000}, {3, 4}, {8, 2}} {
			store, err := state.Open(state.Options{Directory: "state", FS: vfs.NewMem()})
			require.NoError(t, err)
			replayer, err := replay.New(store, ledger.Genesis, replay.Options{MinPrestagedWrites: 1})
			require.NoError(t, err)
			var prepared []*replay.Prepared
			prestagedCount := 0
			for index := range ledger.Batches {
				for len(prepared) < min(len(ledger.Batches), index+1+node.leadCount) {
					batch, membership, err := newBatchSource(ledger, math.MaxInt64)(t.Context(), proof.Height(len(prepared)+1))
					require.NoError(t, err)
					prepared = append(prepared, replayer.Prepare(batch, membership))
					prepared[len(prepared)-1].WaitForRows()
				}
				result, err := replayer.Apply(prepared[index])
				require.NoError(t, err)
				expected, err := ledger.Store.ReadResultLeaf(result.Height)
				require.NoError(t, err)
				require.Equal(t, expected, result.ResultLeaf, "seed=%d node=%+v", seed, node)
				if prestagedCount += result.PrestagedCount; index%node.syncPeriod == 0 {
					require.NoError(t, store.Sync())
				}
			}
			require.Greater(t, prestagedCount, 50)
			require.NoError(t, store.Close())
		}
		requireReproducible(t, ledger, seed)
	}
}

func TestPrestagedWorkCountsTowardTheLimit(t *testing.T) {
	prestagedCount := 0
	ledger := replaytest.New(t, replaytest.Options{
		Replay: replay.Options{MinPrestagedWrites: 1}, EditLimits: func(limits *proof.Limits) { limits.MaxTransactionWorkBytes = 64 << 10 },
		OnBatch: func(_ *proof.Batch, result *replay.Result) { prestagedCount += result.PrestagedCount },
	})
	schema := ledger.CreateTable(1, newItemSchema("items"))
	// Each range takes less work than the inserts, so some transaction exceeds the limit only through those.
	var ranges []txbody.Range
	for id := int64(0); ; id++ {
		ledger.Now = ledger.Now.Add(2 * replay.BudgetRefillTime)
		body := ledger.NewBody(schema, insertItem(schema, 3*id, 0, ""), insertItem(schema, 3*id+1, 0, ""), insertItem(schema, 3*id+2, 0, ""))
		ranges = append(ranges, txbody.Range{Lower: []byte{1}, Upper: []byte{2}})
		body.Tables[0].Ranges = ranges
		if outcome := ledger.Commit(1, body); !outcome.IsCommitted() {
			requireAbort(t, proof.OutcomeLimitExceeded, "max_transaction_work_bytes", outcome)
			require.EqualValues(t, id, prestagedCount)
			break
		}
	}
	requireReproducible(t, ledger, 1)
}
