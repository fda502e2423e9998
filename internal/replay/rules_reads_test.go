package replay_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The rule's work exceeds the allowance, so each result root also covers the exact work, through the party's budget.
func TestPrefixRowCacheAffectsNoResult(t *testing.T) {
	t.Parallel()
	const noRowFits = 1
	expected := runPrefixWorkload(t, noRowFits)
	for _, maxBytes := range []int{0, 100_000} {
		require.Equal(t, expected, runPrefixWorkload(t, maxBytes), "MaxPrefixRowBytes=%d", maxBytes)
	}
}

// A restart empties the cache of decoded checks, so two nodes evict a plan at different times. The work exceeds the
// allowance, as above.
func TestCheckCacheEvictionAffectsNoResult(t *testing.T) {
	t.Parallel()
	require.Equal(t, runEvictionWorkload(t, false), runEvictionWorkload(t, true))
}

// runEvictionWorkload returns the result root of a body that lists one table again before each of several others.
// Their checks fill the cache, and overflow it only if it still has those of earlier transactions.
func runEvictionWorkload(t *testing.T, restarts bool) proof.Hash {
	const largeTableCount, constantLength = 11, 60_000
	ledger := replaytest.New(t, replaytest.Options{})
	_, bookings := createBookings(t, ledger, 1000)
	rule := "YEAR(LEDGER_TIME()) <> LENGTH(CONCAT(contract, '" + strings.Repeat("x", constantLength) + "'))"
	newAccess := func(schema *table.Schema, id int) txbody.TableAccess {
		return ledger.NewBody(schema, replaytest.NewInsert(schema, newIntegers(int64(id), 1, 1)...)).Tables[0]
	}
	var accesses []txbody.TableAccess
	for index := range largeTableCount {
		large := ledger.CreateTable(1, setRule(t, ledger, newBookingSchema(fmt.Sprintf("large%d", index)), policy.InsertCheck, rule))
		if index < 2 {
			ledger.CommitWrites(1, large, newAccess(large, 1).Writes...)
		} else {
			accesses = append(accesses, newAccess(bookings, index), newAccess(large, 1))
		}
	}
	if restarts {
		ledger.Restart()
	}
	body := ledger.NewBody(bookings)
	body.Tables = accesses
	result := ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1), replaytest.NewTransaction(1, body)))
	ledger.RequireCommitted(result.Outcomes[0])
	return result.ResultRoot
}

func createLines(t *testing.T, ledger *replaytest.Ledger) *table.Schema {
	schema := newSchema("lines", table.Column{Name: "line", Type: bigIntType}, table.Column{Name: "lot", Type: bigIntType, Nullable: true},
		table.Column{Name: "code", Type: bigIntType, Nullable: true}, table.Column{Name: "label", Type: textType})
	schema.PrimaryKey = []table.ColumnID{1, 2}
	schema.AddIndex(table.Index{Name: "by_lot", Columns: []table.ColumnID{3, 5}})
	schema.AddIndex(table.Index{Name: "by_code", Columns: []table.ColumnID{4}, Unique: true})
	for _, kind := range []policy.CheckKind{policy.InsertCheck, policy.UpdateCheck} {
		schema = setRule(t, ledger, schema.Clone(), kind, "(COALESCE((SELECT SUM(line + LENGTH(label)) FROM `lines` WHERE lot = NEW.lot), 0)"+
			" + (SELECT SUM(LENGTH(label)) FROM `lines` WHERE id = NEW.id) + EXISTS (SELECT 1 FROM `lines` WHERE lot = NEW.id)"+
			" + COALESCE((SELECT LENGTH(label) FROM `lines` WHERE code = NEW.line), 0)) % 8 <> 0")
	}
	return ledger.CreateTable(1, schema)
}

func drawLineWrite(random *rand.Rand, schema *table.Schema) txbody.Write {
	label := strings.Repeat("x", random.IntN(20))
	values := append(newIntegers(random.Int64N(4), random.Int64N(60), random.Int64N(4), random.Int64N(200)), table.NewString(label))
	if ordinal := 2 + random.IntN(8); ordinal < 4 {
		values[ordinal] = table.Value{}
	}
	switch choice := random.IntN(8); {
	case choice == 0:
		return replaytest.NewDelete(schema, values[:2]...)
	case choice < 4:
		return replaytest.NewUpdate(schema, values...)
	}
	return replaytest.NewInsert(schema, values...)
}

func runPrefixWorkload(t *testing.T, maxBytes int) (roots []proof.Hash) {
	ledger := replaytest.New(t, replaytest.Options{Replay: replay.Options{MaxPrefixRowBytes: maxBytes}})
	createLines(t, ledger)
	random, commitCount := rand.New(rand.NewPCG(3, 4)), 0
	for round := range 150 {
		schema := findSchema(ledger, "lines")
		transactions := make([]proof.Transaction, 20)
		for index := range transactions {
			writes := []txbody.Write{drawLineWrite(random, schema), drawLineWrite(random, schema)}
			transactions[index] = replaytest.NewTransaction(1, ledger.NewBody(schema, writes[:1+random.IntN(2)]...))
		}
		result := ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1), transactions...))
		for _, outcome := range result.Outcomes {
			if outcome.IsCommitted() {
				commitCount++
			}
		}
		roots = append(roots, result.ResultRoot)
		if round == 100 { // A schema change empties the cache.
			ledger.RunCommands(1, newAlter(t, schema, func(target *table.Schema) { target.Columns[4].Type.Length-- }))
			ledger.FinishJobs()
			require.NotEqual(t, schema.Version, findSchema(ledger, "lines").Version)
		}
	}
	require.Greater(t, commitCount, 500)
	return roots
}

func TestInsertCheckPredictsItsLookupsByPrimaryKey(t *testing.T) {
	t.Parallel()
	ledger := replaytest.New(t, replaytest.Options{})
	items, bookings := createBookings(t, ledger, 10)
	check, err := policy.DecodeCheck(bookings, policy.InsertCheck, format.Rules{})
	require.NoError(t, err)
	plan, err := check.BuildPlan(bookings, ledger.Store.Snapshot().Catalog().FindSchema)
	require.NoError(t, err)
	actual := map[table.ID]string{}
	for _, schema := range []*table.Schema{bookings, items} {
		row := replaytest.NewInsert(bookings, newIntegers(1, int64(schema.ID), 3)...).Row
		plan.PredictLookups(schema, row, new([]byte), func(id table.ID, key []byte) { actual[id] += string(key) })
	}
	require.Equal(t, map[table.ID]string{items.ID: string(encodeID(int64(bookings.ID)))}, actual)
}
