package rowjson_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/rowjson"
	"github.com/vinterhall/vinterdb/proof/table"
)

func FuzzAppendString(f *testing.F) {
	for character := range 256 {
		f.Add([]byte{'a', byte(character)})
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		expected, err := json.Marshal(string(text))
		require.NoError(t, err)
		require.Equal(t, expected, rowjson.AppendString(nil, text))
	})
}

func TestObjectTellsNullFromEmptyAndBinaryStrings(t *testing.T) {
	schema := &table.Schema{ID: 64, Version: 1, Database: "trade", Name: "notes", PrimaryKey: []table.ColumnID{1}}
	textType := table.Type{Kind: table.TypeVarChar, Length: 10, Collation: table.Collation0900AICI}
	row := table.AppendField(nil, schema.AddColumn(table.Column{Name: `a"b`, Type: textType}), table.NewString(""))
	row = table.AppendField(row, schema.AddColumn(table.Column{Name: "absent", Type: textType, Nullable: true}), table.Value{})
	row = table.AppendField(row, schema.AddColumn(table.Column{Name: "raw", Type: table.Type{Kind: table.TypeBinary, Length: 2}}), table.NewBytes([]byte{0, 255}))
	require.NoError(t, schema.Finalize())
	actual, err := new(rowjson.Formatter).AppendObject(nil, schema, row)
	require.NoError(t, err)
	require.JSONEq(t, `{"a\"b": "", "absent": null, "raw": "0x00ff"}`, string(actual))
}
