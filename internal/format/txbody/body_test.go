package txbody

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newTestSchema(t testing.TB) *table.Schema {
	schema := &table.Schema{Database: "trade", Name: "items", PrimaryKey: []table.ColumnID{1}}
	for _, name := range []string{"id", "quantity", "copy"} {
		schema.AddColumn(table.Column{Name: name, Type: table.Type{Kind: table.TypeTinyInt}})
	}
	require.NoError(t, schema.Finalize())
	return schema
}

func newCompleteBody(t testing.TB) Body {
	key, row, assignments := []byte("key"), []byte("row"), []Assignment{{Column: 2, IsOnlyIfChanged: true, Expression: []byte("sum")}}
	return Body{
		SnapshotHeight: 1 << 40, IdempotencyHeight: 7, CountsMatchedRows: true,
		Tables: []TableAccess{{ID: 65}, {
			ID: 64, SchemaVersion: 3,
			Reads:  []Read{{Key: key, Columns: table.AllColumns, Hint: NewHint(1 << 35)}},
			Ranges: []Range{{Index: 2, Lower: key, Upper: row, Columns: 5}},
			Writes: []Write{
				{Kind: Insert, Row: row}, {Kind: Update, Key: key, Hint: 1, Row: row}, {Kind: Delete, Key: key, Hint: 2},
				{Kind: DeferredUpdate, Key: key, Hint: 3, Condition: row, Assignments: assignments, Allowed: EffectChanged},
				{Kind: DeferredDelete, Key: key, Hint: 4, Condition: row, Allowed: EffectNotMatched},
				{Kind: Upsert, Hint: 5, Row: row, Assignments: assignments, Allowed: allEffects},
				{Kind: Merge, Row: row, Assignments: assignments}, {Kind: Replace, Row: row},
				{Kind: DeferredInsert, Row: row, Source: &Source{[]Lookup{{65, 2, [][]byte{key}, []table.ColumnID{3, 4}, true}}, row, assignments}},
			},
		}},
		Commands: []Command{
			CreateDatabase{"a", table.CollationBin}, AlterDatabase{"b", table.CollationGeneralCI}, DropDatabase{"c"},
			CreateTable{Schema: newTestSchema(t)}, AlterTable{Schema: newTestSchema(t)}, RenameTable{1, "d", "e"}, TruncateTable{2}, DropTable{3}, CancelJob{4},
			PutView{"f", "g", "h", "i", true}, DropView{"j", "k"}, ReserveAutoIncrement{5, 6, 7}, FenceIdempotencyKey{key},
			RequestErasure{table.RuleID{Position: 8, Index: 9}, key, 10},
		},
	}
}

func TestDecoderKeepsEarlierResultsAndRejectsEveryTruncation(t *testing.T) {
	expected := newCompleteBody(t)
	encoded := expected.AppendEncoding(nil)
	var decoder Decoder
	var decoded []Body
	for length := range encoded {
		_, err := decoder.Decode(encoded[:length])
		require.ErrorIs(t, err, canon.ErrMalformed)
		body, err := decoder.Decode(encoded)
		require.NoError(t, err)
		decoded = append(decoded, body)
	}
	for _, actual := range decoded {
		require.Equal(t, expected, actual)
	}
}

// docs/reference/transaction-format.md shows the same bytes.
func TestEncodingVector(t *testing.T) {
	key := []byte{0x81, 0x07}
	body := Body{SnapshotHeight: 812, Tables: []TableAccess{{
		ID: 64, SchemaVersion: 1, Reads: []Read{{Key: key, Columns: table.NewColumnSet(2, 3)}}, Writes: []Write{{Kind: Delete, Key: key, Hint: NewHint(41)}},
	}}}
	expected := "01 ac06 00 00 01  40 01  01 028107 06 00  00  01 03 028107 2a  00"
	require.Equal(t, strings.ReplaceAll(expected, " ", ""), hex.EncodeToString(body.AppendEncoding(nil)))
}

func TestNewerFormatIsRefusedByName(t *testing.T) {
	_, err := Decode([]byte{format.LatestVersion + 1, 0, 0, 0, 0, 0})
	require.ErrorContains(t, err, "format version=5, expected 1 to 4")
	_, err = (&Decoder{Rules: format.NewRules(1)}).Decode([]byte{2, 0, 0, 0, 0, 0})
	require.ErrorContains(t, err, "format version=2, expected 1 to 1")
	_, err = Decode([]byte{2, 0, 0, 0, 0, 0})
	require.ErrorContains(t, err, "expected 1 for this content")
}

func TestShortSchemasCannotDecodeToLargeOnes(t *testing.T) {
	schema := newTestSchema(t)
	schema.LastColumnID = table.MaxColumnID
	body := Body{Commands: []Command{AlterTable{Schema: schema}}}
	_, err := Decode(body.AppendEncoding(nil))
	require.NoError(t, err)
	body.Commands = append(body.Commands, CreateTable{Schema: schema})
	_, err = Decode(body.AppendEncoding(nil))
	require.ErrorContains(t, err, "highest column IDs")
}

func FuzzDecode(f *testing.F) {
	complete := newCompleteBody(f)
	f.Add(complete.AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if body, err := Decode(encoded); err == nil {
			require.Equal(t, encoded, body.AppendEncoding(nil), "a body has exactly one encoding")
		}
	})
}

func TestEvaluateDeferred(t *testing.T) {
	schema := newTestSchema(t)
	addToQuantity := func(amount int64) []byte {
		sum := expr.NewOperation(expr.OpAdd, expr.NewColumn(schema, 1), expr.NewConstant(table.NewInt(amount)))
		return sum.AppendEncoding(nil, nil)
	}
	updated := make([]table.Value, 3)
	evaluate := func(amount int64, condition []byte) (Effect, table.ColumnSet, error) {
		write := Write{Kind: DeferredUpdate, Condition: condition, Assignments: []Assignment{
			{Column: 2, Expression: addToQuantity(amount)}, {Column: 3, IsOnlyIfChanged: true, Expression: addToQuantity(0)},
		}}
		return write.EvaluateDeferred(new(expr.Evaluator), schema, []table.Value{table.NewInt(1), table.NewInt(10), table.NewInt(0)}, nil, updated)
	}

	effect, columns, err := evaluate(5, nil)
	require.Equal(t, []any{EffectChanged, table.NewColumnSet(2, 3), nil}, []any{effect, columns, err})
	require.Equal(t, []table.Value{table.NewInt(1), table.NewInt(15), table.NewInt(15)}, updated, "an assignment sees the earlier ones")
	effect, columns, err = evaluate(0, addToQuantity(1))
	require.Equal(t, []any{EffectUnchanged, table.NewColumnSet(2), nil}, []any{effect, columns, err})
	effect, columns, err = evaluate(5, addToQuantity(-10))
	require.Equal(t, []any{EffectNotMatched, table.NewColumnSet(), nil}, []any{effect, columns, err})
	_, _, err = evaluate(118, nil)
	require.ErrorIs(t, err, table.ErrOutOfRange)
}

func TestAffectedRowsFollowMySQL(t *testing.T) {
	for effect, expected := range map[Effect][3]uint64{
		EffectNotMatched: {0, 0, 0}, EffectUnchanged: {0, 0, 1}, EffectChanged: {1, 2, 2}, EffectInserted: {1, 1, 1},
	} {
		require.Equal(t, expected, [3]uint64{
			DeferredUpdate.CountAffectedRows(effect, false), Upsert.CountAffectedRows(effect, false), Upsert.CountAffectedRows(effect, true),
		})
	}
}

func TestRequestRecordNeedsFormatVersion3(t *testing.T) {
	encoded := (&Body{RequestRecord: []byte{7}}).AppendEncoding(nil)
	require.Equal(t, "0300000000000107", hex.EncodeToString(encoded))
	actual, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, []byte{7}, actual.RequestRecord)
	_, err = (&Decoder{Rules: format.NewRules(2)}).Decode(encoded)
	require.ErrorIs(t, err, canon.ErrMalformed)
	_, err = Decode([]byte{3, 0, 0, 0, 0, 0, 0})
	require.ErrorContains(t, err, "expected 1 for this content")
}
