package replay_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestArbitraryBodiesKeepStateConsistent(t *testing.T) {
	t.Parallel()
	jobCounts := map[proof.OutcomeCode]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			ledger := buildArbitraryLedger(t, proof.FormatVersion, seed, 200)
			for _, result := range scanRows(t, ledger.Store.Snapshot(), catalog.JobResults, table.PrimaryIndex) {
				jobCounts[proof.OutcomeCode(result[1].Uint())]++
			}
			requireReproducible(t, ledger, seed)
		})
	}
	t.Log(jobCounts)
	require.Positive(t, jobCounts[proof.OutcomeCommitted])
	require.Positive(t, jobCounts[proof.OutcomeDuplicateKey])
}

// buildArbitraryLedger applies generated bodies, some with a corrupted byte, and checks the state after each batch.
func buildArbitraryLedger(t *testing.T, formatVersion uint32, seed uint64, batchCount int) *replaytest.Ledger {
	ledger, random := newVersionedJobLedger(t, formatVersion, 10), rand.New(rand.NewPCG(seed, 2))
	for range batchCount {
		generator := bodyGenerator{random, ledger.Store.Snapshot()}
		transactions := make([]proof.Transaction, random.IntN(40))
		for i := range transactions {
			body := generator.generateBody()
			if formatVersion > 1 && random.IntN(3) == 0 {
				body = generator.addArbitrarySources(body)
			}
			if random.IntN(8) == 0 {
				body[random.IntN(len(body))] += chooseOne(generator, 1, 255, byte(random.Uint32()))
			}
			transactions[i] = proof.Transaction{Party: 1, Body: body}
		}
		ledger.Now = ledger.Now.Add(chooseOne(generator, 0, replay.MaxStepInterval, replay.MaxStepInterval))
		ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1), transactions...))
		requireConsistent(t, ledger.Store.Snapshot())
	}
	return ledger
}

// FuzzReplay checks that no two bodies make replay fail, break a constraint or depend on a restart.
func FuzzReplay(f *testing.F) {
	generator := bodyGenerator{rand.New(rand.NewPCG(1, 3)), newJobLedger(f, 10).Store.Snapshot()}
	for range 20 {
		altered := generator.generateSchema(chooseOne(generator, generator.listTables()...).Schema, 2)
		f.Add((&txbody.Body{Commands: []txbody.Command{txbody.AlterTable{Schema: altered}}}).AppendEncoding(nil), generator.generateBody())
		f.Add(generator.generateBody(), generator.addArbitrarySources(generator.generateBody()))
	}
	f.Fuzz(func(t *testing.T, firstBody, secondBody []byte) {
		var resultRoots [2]proof.Hash
		for run := range resultRoots {
			ledger := newJobLedger(t, 10)
			ledger.CommitTransaction(proof.Transaction{Party: 1, Body: firstBody})
			ledger.RunJobStep()
			if run == 1 {
				ledger.Restart()
			}
			ledger.CommitTransaction(proof.Transaction{Party: 1, Body: secondBody})
			ledger.FinishJobs()
			requireConsistent(t, ledger.Store.Snapshot())
			resultRoots[run] = ledger.AppendBatch().ResultRoot
		}
		require.Equal(t, resultRoots[0], resultRoots[1])
	})
}

// requireConsistent checks every type, constraint and index of every table by brute force.
func requireConsistent(t testing.TB, snapshot *state.Snapshot) {
	for _, database := range snapshot.Catalog().ListDatabases() {
		for _, checked := range snapshot.Catalog().ListTables(database.Name) {
			rows := scanRows(t, snapshot, checked.Schema, table.PrimaryIndex)
			requireValidRows(t, checked.Schema, rows)
			requireValidIndexes(t, snapshot, checked.Schema, rows)
			for _, key := range checked.Schema.ForeignKeys {
				parent := snapshot.Catalog().GetSchema(key.ParentTable)
				require.Equal(t, key.AbsentParent != nil, parent == nil, "height %d", snapshot.Height())
				if key.IsUnvalidated {
					continue
				}
				parentKeys := listKeys(parent, key.ParentColumns, scanRows(t, snapshot, parent, table.PrimaryIndex))
				require.Subset(t, parentKeys, listKeys(checked.Schema, key.Columns, rows), "height %d", snapshot.Height())
			}
		}
	}
}

func requireValidRows(t testing.TB, schema *table.Schema, rows [][]table.Value) {
	for _, row := range rows {
		for ordinal, value := range row {
			if err := schema.Columns[ordinal].ValidateValue(value); err != nil {
				t.Fatalf("row %v: %v", row, err)
			}
		}
		for _, check := range schema.Checks {
			result, err := (&expr.Evaluator{Row: row}).EvaluateEncoded(check.Expression, schema)
			require.True(t, check.NotEnforced || err == nil && !expr.IsFalse(result), "row %v violates a CHECK constraint", row)
		}
	}
}

func requireValidIndexes(t testing.TB, snapshot *state.Snapshot, schema *table.Schema, rows [][]table.Value) {
	for _, index := range schema.ListIndexes() {
		listEntries := func(rows [][]table.Value) (entries []string) {
			for _, row := range rows {
				entries = append(entries, string(schema.AppendRow(schema.AppendPrimaryKey(schema.AppendIndexKey(nil, index, row), row), row)))
			}
			return entries
		}
		expected := slices.Sorted(slices.Values(listEntries(rows)))
		require.Equal(t, expected, listEntries(scanRows(t, snapshot, schema, index.ID)), "height %d, index %d", snapshot.Height(), index.ID)
		usedKeys := map[string]bool{}
		for _, row := range rows {
			key := string(schema.AppendIndexKey(nil, index, row))
			if len(key) > table.MaxKeyLength || usedKeys[key] && index.Unique && !index.HasNull(row) {
				t.Fatalf("height %d: the key of row %v in index %d is too long or a duplicate", snapshot.Height(), row, index.ID)
			}
			usedKeys[key] = true
		}
	}
}

// listKeys encodes columns for each row in which none of them is NULL.
func listKeys(schema *table.Schema, columns []table.ColumnID, rows [][]table.Value) []string {
	keys := []string{}
	for _, row := range rows {
		var key []byte
		hasNull := false
		for _, id := range columns {
			value := row[schema.GetOrdinal(id)]
			key, hasNull = schema.GetColumn(id).Type.AppendKeyValue(key, value), hasNull || value.IsNull()
		}
		if !hasNull {
			keys = append(keys, string(key))
		}
	}
	return keys
}
