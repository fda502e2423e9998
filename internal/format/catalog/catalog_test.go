package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newTestSchema(t testing.TB, id table.ID, name string) *table.Schema {
	schema := &table.Schema{ID: id, Database: "Trade", Name: name, Owner: 1, PrimaryKey: []table.ColumnID{1}}
	schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeInt}})
	schema.ForeignKeys = []table.ForeignKey{{Name: "parent", Columns: schema.PrimaryKey, ParentTable: 64, ParentColumns: schema.PrimaryKey}}
	require.NoError(t, schema.Finalize())
	return schema
}

func listTestRows(t testing.TB) []Row {
	indexed := newTestSchema(t, 64, "Offers")
	indexed.AddIndex(table.Index{Name: "added", Columns: []table.ColumnID{1}})
	require.NoError(t, indexed.Finalize())
	return []Row{
		(&Database{Name: "Trade", Collation: table.CollationBin}).EncodeRow(),
		(&Table{Schema: newTestSchema(t, 65, "Asks"), SchemaHeight: 1 << 40, Predecessor: 70}).EncodeRow(),
		(&Table{Schema: newTestSchema(t, 64, "Offers")}).EncodeRow(),
		(&View{Database: "Trade", Name: "Report", Owner: 2, Definition: "SELECT 1", SQLMode: "ANSI"}).EncodeRow(),
		(&Job{Table: 64, Target: indexed, Position: 9, Cursor: []byte{5}}).EncodeRow(),
		(&Job{Table: 65, Target: newTestSchema(t, 66, "Asks"), Position: 10}).EncodeRow(),
		Sequence{Incarnation: 1 << 63, Number: 4}.EncodeRow(7),
		new(NewIdempotencyKey(1, []byte("key"), false)).EncodeRow(IdempotencyRecord{Position: 1 << 33}),
		JobResult{Position: 3, Code: proof.OutcomeCommitted}.EncodeRow(),
		WindowLayout{Generations: make([]WindowGeneration, 1)}.EncodeRow(),
		WorkBudget{Used: 1, Time: 2}.EncodeRow(1),
		EncodeCounterRow(64, 5), EncodeVoteRow(64, 1, proof.Hash{1}), EncodePartyRecord(1, "name", nil),
	}
}

func applyRows(t testing.TB, current *Catalog, rows ...Row) *Catalog {
	for _, row := range rows {
		var err error
		current, err = current.WithRow(row.Table, row.Key, row.Data)
		require.NoError(t, err)
	}
	return current
}

func TestSystemRowsSatisfyTheirSchemas(t *testing.T) {
	for _, row := range listTestRows(t) {
		schema := NewEmpty().GetSchema(row.Table)
		values := make([]table.Value, len(schema.Columns))
		require.NoError(t, schema.ValidateRow(values, row.Data))
		require.Equal(t, row.Key, schema.AppendPrimaryKey(nil, values))
	}
}

func TestLoadEqualsIncrementalUpdates(t *testing.T) {
	rows := listTestRows(t)
	loaded, err := Load(func(id table.ID, visit func(key, data []byte) error) error {
		for _, row := range rows {
			if row.Table == id {
				require.NoError(t, visit(row.Key, row.Data))
			}
		}
		return nil
	})
	require.NoError(t, err)

	emptied := applyRows(t, loaded, loaded.GetJob(64).EncodeDeletion(), loaded.GetJob(65).EncodeDeletion(), loaded.GetTable(64).EncodeDeletion(),
		loaded.GetTable(65).EncodeDeletion(), loaded.FindView("trade", "report").EncodeDeletion(), loaded.FindDatabase("TRADE").EncodeDeletion())
	require.Equal(t, NewEmpty(), emptied)
	require.Equal(t, applyRows(t, NewEmpty(), rows...), loaded, "deriving a catalog must not change the original")
}

func TestLookups(t *testing.T) {
	current := applyRows(t, NewEmpty(), listTestRows(t)...)
	asks, offers := current.FindTable("trade", "ASKS"), current.GetTable(64)
	require.Equal(t, &Table{Schema: newTestSchema(t, 65, "Asks"), SchemaHeight: 1 << 40, Predecessor: 70}, asks)
	require.Equal(t, []*Table{asks, offers}, current.ListTables("trade"))
	require.Equal(t, []Reference{{offers.Schema, &offers.Schema.ForeignKeys[0]}, {asks.Schema, &asks.Schema.ForeignKeys[0]}}, current.ListReferences(64))
	require.Nil(t, current.FindSchema("trade", "report"))
	require.Nil(t, current.GetTable(SequencesID))
	require.Equal(t, 2, current.CountObjectsByOwner()[1])

	require.Len(t, current.GetIndexingSchema(64, []byte{4}, 0).Indexes, 1)
	require.Empty(t, current.GetIndexingSchema(64, []byte{5}, 0).Indexes)
	require.Same(t, current.FindJob(10).Target, current.GetIndexingSchema(66, nil, 0))
}

func FuzzWithRow(f *testing.F) {
	rows := listTestRows(f)
	for _, row := range rows {
		f.Add(uint8(row.Table), row.Key, row.Data)
	}
	original, expected := applyRows(f, NewEmpty(), rows...), applyRows(f, NewEmpty(), rows...)
	f.Fuzz(func(t *testing.T, id uint8, key, data []byte) {
		next, err := original.WithRow(table.ID(id), key, data)
		require.Equal(t, err != nil, next == nil)
		require.Equal(t, expected, original)
	})
}
