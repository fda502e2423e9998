package auditor_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

type offer struct{ id, ask, price int64 }

// modelState is the expected table at one height.
type modelState struct {
	rows     map[int64]offer
	hasIndex bool
}

const modelKeyCount, modelAskCount = 150, 12

// applyRandomStep changes rows or the schema. Intervals end independently, so indexes and tables
// also appear and disappear inside one.
func applyRandomStep(fixture *fixture, random *rand.Rand, model modelState) modelState {
	schema, rows := fixture.GetOffersSchema(), maps.Clone(model.rows)
	switch choice := random.IntN(100); {
	case choice == 0:
		fixture.RequireCommitted(fixture.RunCommands(1, txbody.TruncateTable{Table: schema.ID}))
		return modelState{map[int64]offer{}, model.hasIndex}
	case choice < 12 && model.hasIndex:
		fixture.AlterOffers(func(schema *table.Schema) { schema.Indexes = nil })
		return modelState{rows, false}
	case choice < 40 && !model.hasIndex:
		fixture.AlterOffers(func(schema *table.Schema) {
			schema.AddIndex(table.Index{Name: "by_ask", Columns: []table.ColumnID{2, 3}})
		})
		return modelState{rows, true}
	}
	var writes []txbody.Write
	for _, id := range random.Perm(modelKeyCount)[:1+random.IntN(8)] {
		row := offer{int64(id), random.Int64N(modelAskCount), random.Int64N(4)}
		values := audittest.NewOffer(row.id, row.ask, 100*row.price)
		_, exists := rows[row.id]
		rows[row.id] = row
		switch {
		case !exists:
			writes = append(writes, replaytest.NewInsert(schema, values...))
		case random.IntN(3) > 0:
			writes = append(writes, replaytest.NewUpdate(schema, values...))
		default:
			writes = append(writes, replaytest.NewDelete(schema, values[0]))
			delete(rows, row.id)
		}
	}
	fixture.CommitWrites(1, schema, writes...)
	return modelState{rows, model.hasIndex}
}

func TestProofsMatchModelOnRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			fixture, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			audittest.CreateOffers(fixture.Ledger)
			models := []modelState{{}, {}, {map[int64]offer{}, true}} // By height.
			for range 250 {
				previous := models[len(models)-1]
				next := applyRandomStep(fixture, random, previous)
				for len(models) < int(fixture.Store.Height()) {
					models = append(models, previous)
				}
				models = append(models, next)
				if random.IntN(5) < 2 {
					fixture.Countersign()
					requireRandomRange(fixture, random, fixture.Store.Height(), next)
				}
			}
			fixture.AppendBatch()
			fixture.Countersign()
			for height := len(models) - 1; height >= 2; height-- {
				requireRandomRange(fixture, random, proof.Height(height), models[height])
				if (len(models)-height)%50 == 2 {
					requireExport(fixture, proof.Height(height), models[height])
				}
			}
		})
	}
}

func requireRandomRange(fixture *fixture, random *rand.Rand, height proof.Height, model modelState) {
	query, from := audit.Query{Table: offers, Height: height}, random.Int64N(modelKeyCount)
	getKey := func(row offer) []int64 { return []int64{row.id} }
	if model.hasIndex && random.IntN(4) > 0 {
		query.Index, from = "by_ask", from%modelAskCount
		getKey = func(row offer) []int64 { return []int64{row.ask, row.price, row.id} }
	}
	to := from + random.Int64N(3)*random.Int64N(3)
	query.From, query.To = []string{fmt.Sprint(from)}, []string{fmt.Sprint(to)}
	var expected []string
	for _, row := range slices.SortedFunc(maps.Values(model.rows), func(left, right offer) int { return slices.Compare(getKey(left), getKey(right)) }) {
		if leading := getKey(row)[0]; leading >= from && leading <= to {
			expected = append(expected, fmt.Sprintf("%d %d.00", row.id, row.price))
		}
	}
	require.Equal(fixture.t, expected, listOffers(fixture.verifyDocument(fixture.proveRows(query))), "index=%s height=%d", cmp.Or(query.Index, "PRIMARY"), height)
}

func requireExport(fixture *fixture, height proof.Height, model modelState) {
	expected := []string{"id,ask,price,note"}
	for _, row := range model.rows {
		expected = append(expected, fmt.Sprintf(`%d,%d,%d.00,\N`, row.id, row.ask, row.price))
	}
	content, err := os.ReadFile(filepath.Join(fixture.exportOffers(height, false), offline.CSVFileName))
	require.NoError(fixture.t, err)
	require.ElementsMatch(fixture.t, expected, strings.Fields(string(content)), "height=%d", height)
}
