package replay_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	bigIntType = table.Type{Kind: table.TypeBigInt}
	textType   = table.Type{Kind: table.TypeVarChar, Length: 8000, Collation: table.Collation0900AICIV1}
	blobType   = table.Type{Kind: table.TypeBlob, Length: table.LongBlobLength}
)

// newSchema returns a table of the database "trade" with the primary key "id" and then columns.
func newSchema(name string, columns ...table.Column) *table.Schema {
	schema := &table.Schema{Database: "trade", Name: name}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: bigIntType})}
	for _, column := range columns {
		schema.AddColumn(column)
	}
	return schema
}

// Columns of newItemSchema.
const (
	quantityColumn table.ColumnID = 2
	labelColumn    table.ColumnID = 3
)

func newItemSchema(name string) *table.Schema {
	return newSchema(name, table.Column{Name: "quantity", Type: bigIntType, Nullable: true}, table.Column{Name: "label", Type: textType})
}

func newItem(id, quantity int64, label string) []table.Value {
	return []table.Value{table.NewInt(id), table.NewInt(quantity), table.NewString(label)}
}

func insertItem(schema *table.Schema, id, quantity int64, label string) txbody.Write {
	return replaytest.NewInsert(schema, newItem(id, quantity, label)...)
}

func updateItem(schema *table.Schema, id, quantity int64, label string) txbody.Write {
	return replaytest.NewUpdate(schema, newItem(id, quantity, label)...)
}

func deleteItem(schema *table.Schema, id int64) txbody.Write {
	return replaytest.NewDelete(schema, table.NewInt(id))
}

func encodeID(id int64) []byte { return bigIntType.AppendKeyValue(nil, table.NewInt(id)) }

// encodeOperation encodes "column operator constant".
func encodeOperation(schema *table.Schema, ordinal int, operator expr.Operator, constant int64) []byte {
	node := expr.NewOperation(operator, expr.NewColumn(schema, ordinal), expr.NewConstant(table.NewInt(constant)))
	return node.AppendEncoding(nil, nil)
}

func addForeignKey(child *table.Schema, name string, column table.ColumnID, parent table.ID, parentColumn table.ColumnID) {
	child.AddIndex(table.Index{Name: name, Columns: []table.ColumnID{column}})
	child.ForeignKeys = append(child.ForeignKeys, table.ForeignKey{
		Name: name, Columns: []table.ColumnID{column}, ParentTable: parent, ParentColumns: []table.ColumnID{parentColumn},
	})
}

func findSchema(ledger *replaytest.Ledger, name string) *table.Schema {
	return ledger.Store.Snapshot().Catalog().FindSchema("trade", name)
}

func newAlter(t testing.TB, schema *table.Schema, edit func(*table.Schema)) txbody.AlterTable {
	target := schema.Clone()
	edit(target)
	require.NoError(t, target.Finalize())
	return txbody.AlterTable{Schema: target}
}

// startAlter commits an ALTER TABLE of party 1 and returns its position.
func startAlter(t testing.TB, ledger *replaytest.Ledger, name string, edit func(*table.Schema)) proof.Position {
	t.Helper()
	ledger.RequireCommitted(ledger.RunCommands(1, newAlter(t, findSchema(ledger, name), edit)))
	return ledger.LastPosition()
}

func finishAlter(t testing.TB, ledger *replaytest.Ledger, position proof.Position) catalog.JobResult {
	t.Helper()
	ledger.FinishJobs()
	result, isFound, err := catalog.ReadJobResult(ledger.Store.Snapshot().GetData, position)
	require.NoError(t, err)
	require.True(t, isFound, "position %d started no job", position)
	return result
}

// scanRows returns the decoded rows in the order of an index.
func scanRows(t testing.TB, snapshot *state.Snapshot, schema *table.Schema, index table.IndexID) (rows [][]table.Value) {
	t.Helper()
	iterator := snapshot.Scan(schema.ID, state.Range{Index: index})
	defer iterator.Close()
	for iterator.Next() {
		values := make([]table.Value, len(schema.Columns))
		require.NoError(t, schema.DecodeRow(values, iterator.Row().Data))
		rows = append(rows, values)
	}
	require.NoError(t, iterator.Err())
	return rows
}

func readTable(t testing.TB, ledger *replaytest.Ledger, name string) [][]table.Value {
	t.Helper()
	return scanRows(t, ledger.Store.Snapshot(), findSchema(ledger, name), table.PrimaryIndex)
}

func requireAbort(t testing.TB, expectedCode proof.OutcomeCode, expectedDetail string, actual proof.Outcome) {
	t.Helper()
	require.Equal(t, expectedCode.String()+": "+expectedDetail, actual.Code.String()+": "+actual.Detail)
}

// requireReproducible replays the ledger's batches on other nodes, which differ in workers, cache size,
// sync points, restarts and crashes, and compares the result at every height.
func requireReproducible(t testing.TB, ledger *replaytest.Ledger, seed uint64) {
	t.Helper()
	for _, node := range []struct {
		workerCount, restartPeriod int
		cacheBytes, syncBytes      int64
	}{{1, 7, 64 << 10, 4 << 10}, {4, 40, 64 << 20, 0}} {
		random, disk := rand.New(rand.NewPCG(seed, 1)), crashfs.New()
		for isComplete := false; !isComplete; {
			store, err := state.Open(state.Options{Directory: "state", FS: disk, CacheBytes: node.cacheBytes, SyncBytes: node.syncBytes})
			require.NoError(t, err)
			end := min(len(ledger.Batches), int(store.Height())+1+random.IntN(2*node.restartPeriod))
			replayBatches(t, ledger, store, node.workerCount, end)
			isComplete = end == len(ledger.Batches)
			if random.IntN(3) == 0 {
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
			}
			require.NoError(t, store.Close())
		}
	}
}

// replayBatches applies the batches one by one, after speculation and without derived rows or prestaging, if workerCount is 1, and otherwise in the pipeline.
func replayBatches(t testing.TB, ledger *replaytest.Ledger, store *state.Store, workerCount, end int) {
	t.Helper()
	options := replay.Options{WorkerCount: workerCount, MinOverlapBytes: 1, MinGapScanTime: time.Nanosecond, RewindPause: 2, MinPrestagedWrites: 1}
	if workerCount == 1 {
		options.MinPrestagedWrites = math.MaxInt
	}
	replayer, err := replay.New(store, ledger.Genesis, options)
	require.NoError(t, err)
	readBatch := newBatchSource(ledger, proof.Height(end))
	var results []*replay.Result
	if workerCount > 1 {
		require.NoError(t, replayer.Run(t.Context(), offerEarlyBatches(ledger, replayer, readBatch), func(batch *proof.Batch, result *replay.Result) error {
			results = append(results, result)
			if store.Height() != batch.Header.Height {
				return fmt.Errorf("expected store height=%d, actual %d", batch.Header.Height, store.Height())
			}
			return nil
		}))
		require.Equal(t, proof.Height(end), store.Height())
	}
	for store.Height() < proof.Height(end) {
		batch, membership, err := readBatch(t.Context(), store.Height()+1)
		require.NoError(t, err)
		prepared := replayer.Prepare(batch, membership)
		prepared.DropDerivedRows()
		replayer.SpeculateAllWrites(prepared)
		result, err := replayer.Apply(prepared)
		require.NoError(t, err)
		results = append(results, result)
	}
	for _, actual := range results {
		expected, err := ledger.Store.ReadResultLeaf(actual.Height)
		require.NoError(t, err)
		require.Equal(t, expected, actual.ResultLeaf)
	}
}

func newBatchSource(ledger *replaytest.Ledger, lastHeight proof.Height) replay.BatchSource {
	return func(_ context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error) {
		if height > lastHeight {
			return nil, nil, nil
		}
		batch, err := proof.DecodeBatch(ledger.Batches[height-1].Encoded)
		return batch, ledger.History.At(height), err
	}
}
