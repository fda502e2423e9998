package statesync

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// buildLedgerWithJobs runs an index build, a failing one and a rewrite, with writes in the batch of
// each step.
func buildLedgerWithJobs(t *testing.T) *replaytest.Ledger {
	const rowCount = 40
	ledger := replaytest.New(t, replaytest.Options{EditLimits: func(limits *proof.Limits) { limits.SchemaStepRows, limits.ConflictWindowWrites = 8, 40 }})
	initial := statetest.NewSchema(t, 0)
	initial.Database, initial.Name = "trade", "items"
	ledger.CreateTable(1, initial)
	findSchema := func() *table.Schema { return ledger.Store.Snapshot().Catalog().FindSchema("trade", "items") }
	random := rand.New(rand.NewPCG(1, 2))
	writeRows := func() {
		var transactions []proof.Transaction
		for schema := findSchema(); len(transactions) < rowCount; {
			row := []table.Value{table.NewInt(random.Int64N(rowCount)), table.NewInt(random.Int64N(20)), table.NewBytes(nil)}
			var err error
			row[1], err = schema.Columns[1].Type.Parse(row[1].String())
			require.NoError(t, err)
			insert := replaytest.NewInsert(schema, row...)
			write := []txbody.Write{insert, insert, replaytest.NewUpdate(schema, row...), replaytest.NewDelete(schema, row[0])}[random.IntN(4)]
			transactions = append(transactions, replaytest.NewTransaction(1, ledger.NewBody(schema, write)))
		}
		ledger.Now = ledger.Now.Add(replay.MaxStepInterval)
		ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1), transactions...))
	}
	for _, job := range []struct {
		edit         func(*table.Schema)
		expectedCode proof.OutcomeCode
	}{
		{func(schema *table.Schema) {
			schema.AddIndex(table.Index{Name: "pair", Columns: []table.ColumnID{2, 1}})
		}, proof.OutcomeCommitted},
		{func(schema *table.Schema) {
			schema.AddIndex(table.Index{Name: "unique", Columns: []table.ColumnID{2}, Unique: true})
		}, proof.OutcomeDuplicateKey},
		{func(schema *table.Schema) { schema.Columns[1].Type = table.Type{Kind: table.TypeVarBinary, Length: 20} }, proof.OutcomeCommitted},
	} {
		writeRows()
		target := findSchema().Clone()
		job.edit(target)
		require.NoError(t, target.Finalize())
		ledger.RequireCommitted(ledger.RunCommands(1, txbody.AlterTable{Schema: target}))
		position := ledger.LastPosition()
		for ledger.Store.Snapshot().Catalog().HasJobs() {
			writeRows()
		}
		result, _, err := catalog.ReadJobResult(ledger.Store.Snapshot().GetData, position)
		require.NoError(t, err)
		require.Equal(t, job.expectedCode, result.Code)
	}
	return ledger
}

func TestReplayContinuesFromASnapshotOfEveryHeight(t *testing.T) {
	ledger := buildLedgerWithJobs(t)
	stream, finalTarget := encodeTransfer(t, ledger.Store, 1), getTarget(t, ledger.Store)
	for target := finalTarget; target.Height > 0; target.Height-- {
		store := statetest.Open(t, vfs.NewMem())
		require.NoError(t, ReadTransfer(t.Context(), bytes.NewReader(stream), store, target))
		replayer, err := replay.New(store, ledger.Genesis, replay.Options{})
		require.NoError(t, err)
		for _, batch := range ledger.Batches[target.Height:] {
			_, err := replayer.Apply(replayer.Prepare(batch, ledger.History.Latest()))
			require.NoError(t, err)
		}
		require.Equal(t, finalTarget, getTarget(t, store))
		for height := range finalTarget.Height + 1 {
			require.Equal(t, listIndexEntries(t, ledger.Store, height), listIndexEntries(t, store, height), "snapshot of height=%d, read at height=%d", target.Height, height)
		}
	}
}

func listIndexEntries(t *testing.T, store *state.Store, height proof.Height) (entries [][]byte) {
	snapshot, err := store.SnapshotAt(height)
	require.NoError(t, err)
	for _, listed := range snapshot.Catalog().ListTables("trade") {
		for _, index := range listed.Schema.ListIndexes() {
			rows := snapshot.Scan(listed.Schema.ID, state.Range{Index: index.ID})
			for rows.Next() {
				entries = append(entries, rows.Key())
			}
			rows.Close()
			require.NoError(t, rows.Err())
		}
	}
	return entries
}

// The joined stores have no source of history, so replay may read only what they keep.
func TestReplayContinuesFromAJoinAtEveryHeight(t *testing.T) {
	ledger := buildLedgerWithJobs(t)
	client, finalTarget := connectPeers(t, ledger.Store), getTarget(t, ledger.Store)
	for height := finalTarget.Height; height > 0; height-- {
		root, err := ledger.Store.ResultRootAt(height)
		require.NoError(t, err)
		options := statetest.NewPrunedOptions(vfs.NewMem(), nil)
		require.NoError(t, client.Join(t.Context(), options, NewTarget(proof.Statement{LastHeight: height, ResultRoot: root})))
		store := statetest.OpenWithOptions(t, options)
		require.Greater(t, store.BaseHeight()+10, height)
		replayer, err := replay.New(store, ledger.Genesis, replay.Options{})
		require.NoError(t, err)
		for _, batch := range ledger.Batches[height:] {
			_, err := replayer.Apply(replayer.Prepare(batch, ledger.History.Latest()))
			require.NoError(t, err)
		}
		require.Equal(t, finalTarget, getTarget(t, store))
		require.Equal(t, listIndexEntries(t, ledger.Store, finalTarget.Height), listIndexEntries(t, store, finalTarget.Height), "joined at height=%d", height)
	}
}

func TestJoinOmitsExpiredIdempotencyKeys(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{EditLimits: func(limits *proof.Limits) { limits.ConflictWindowWrites = 1 }})
	var firstKeys []string
	for range 7 {
		ledger.Now = ledger.Now.Add(24 * time.Hour)
		transactions := make([]proof.Transaction, 2*recordlog.PrefixAlignment)
		for index := range transactions {
			transactions[index] = replaytest.NewTransaction(1, txbody.NewPartyRecordBody(1, "record", []byte("value")))
			transactions[index].IdempotencyKey = []byte(proof.FormatExpiringKey(ledger.Now, strconv.Itoa(index)))
		}
		firstKeys = append(firstKeys, string(transactions[0].IdempotencyKey))
		ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1), transactions...))
	}
	options := statetest.NewPrunedOptions(vfs.NewMem(), nil)
	require.NoError(t, connectPeers(t, ledger.Store).Join(t.Context(), options, getTarget(t, ledger.Store)))
	snapshot := statetest.OpenWithOptions(t, options).Snapshot()
	for index, key := range firstKeys {
		_, isFound, err := catalog.LookUpIdempotencyKey(snapshot.GetData, 1, []byte(key))
		require.NoError(t, err)
		require.Equal(t, index >= len(firstKeys)-2, isFound, key)
	}
	expired := catalog.NewIdempotencyKey(1, []byte(firstKeys[0]), true)
	row, _ := snapshot.GetData(catalog.GetKeyBucketID(expired.Day), expired.BucketRowKey)
	require.Nil(t, row)
}
