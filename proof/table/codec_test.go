package table

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
)

// The expected bytes are the example in docs/reference/row-format.md.
func TestEncodingsAreFrozen(t *testing.T) {
	schema := newOffersSchema(t)
	require.Equal(t, "05d804"+"0b04c3857361"+"0d9d1f"+"10", hex.EncodeToString(schema.AppendRow(nil, offerValues)))
	require.Equal(t, "82012c", hex.EncodeToString(schema.AppendPrimaryKey(nil, offerValues)))
	require.Equal(t, "01648800"+"7ef830", hex.EncodeToString(schema.AppendIndexKey(nil, &schema.Indexes[0], offerValues)))
	require.Equal(t, "819cf344c9bf79ba4b19be14e400c9dac472d04d87739bc21999738e77a15e89", fmt.Sprintf("%x", sha256.Sum256(schema.AppendEncoding(nil))))
	weights := slices.Concat(encoded0900Weights, encodedGeneralWeights, encodedUnicodeWeights)
	require.Equal(t, "f5f97ba393de06ab773e5b0acd0feb532563516a34014712fc4ce9ab9ac90195", fmt.Sprintf("%x", sha256.Sum256(weights)))
}

func TestRowsAndTextRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		schema := drawSchema(t)
		expected := drawRow(t, schema)
		row := schema.AppendRow(nil, expected)
		for _, decode := range []func([]Value, []byte) error{schema.DecodeRow, schema.ValidateRow} {
			actual := make([]Value, len(expected))
			require.NoError(t, decode(actual, row))
			require.Equal(t, expected, actual)
		}
		for ordinal, value := range expected {
			reader := canon.NewReader(value.AppendEncoding(nil))
			require.Equal(t, value, ReadValue(&reader))
			require.NoError(t, reader.Finish())
			if columnType := &schema.Columns[ordinal].Type; !value.IsNull() {
				actual, err := columnType.Parse(columnType.FormatValue(value))
				require.NoError(t, err)
				require.Equal(t, value, actual)
			}
		}
	})
}

func TestKeyOrderEqualsValueOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		schema := drawSchema(t)
		index := &schema.Indexes[0]
		for range 20 {
			left, right := drawRow(t, schema), drawRow(t, schema)
			expected := 0
			for _, ordinal := range index.Ordinals() {
				if rapid.Bool().Draw(t, "isShared") {
					right[ordinal] = left[ordinal]
				}
				expected = cmp.Or(expected, Compare(left[ordinal], right[ordinal], schema.Columns[ordinal].Type.Collation))
			}
			require.Equal(t, expected, bytes.Compare(schema.AppendIndexKey(nil, index, left), schema.AppendIndexKey(nil, index, right)))
		}
	})
}

func TestIndexEntriesSplitAndDecode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		schema := drawSchema(t)
		index, values := &schema.Indexes[0], drawRow(t, schema)
		primaryKey := schema.AppendPrimaryKey(nil, values)
		entry, err := schema.AppendIndexEntry(nil, index, primaryKey, schema.AppendRow(nil, values))
		require.NoError(t, err)
		prefix, suffix, err := SplitKey(entry, len(index.Columns))
		require.NoError(t, err)
		require.Equal(t, schema.AppendIndexKey(nil, index, values), prefix)
		require.Equal(t, primaryKey, suffix)
		require.Negative(t, bytes.Compare(entry, AppendPrefixEnd(prefix)))
		decoded, _, err := schema.DecodeKey(index, entry)
		require.NoError(t, err)
		for position, ordinal := range index.Ordinals() {
			require.Zero(t, Compare(values[ordinal], decoded[position], schema.Columns[ordinal].Type.Collation))
		}
	})
}

func TestMergedRowEqualsReencodedRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		schema := drawSchema(t)
		values, assigned := drawRow(t, schema), drawRow(t, schema)
		columns := ColumnSet(rapid.Uint64Range(0, 1<<len(values)-1).Draw(t, "columns")) &^ NewColumnSet(1)
		row, delta := schema.AppendRow(nil, values), schema.AppendDelta(nil, assigned, columns)
		actualColumns, err := schema.ValidateDelta(values, delta)
		require.NoError(t, err)
		require.Equal(t, columns, actualColumns)
		actual, err := schema.AppendMergedRow(nil, row, delta)
		require.NoError(t, err)
		require.Equal(t, schema.AppendRow(nil, values), actual)
	})
}

func TestOldRowsSurviveSchemaChanges(t *testing.T) {
	original := newOffersSchema(t)
	row := original.AppendRow(nil, offerValues)
	altered := original.Clone()
	altered.Columns = altered.Columns[:3]
	require.Equal(t, ColumnID(5), altered.AddColumn(Column{Name: "status", Type: Type{Kind: TypeInt}, Fill: NewInt(7)}))
	require.NoError(t, altered.Finalize())
	require.Equal(t, newOffersSchema(t), original)

	values := make([]Value, 4)
	require.NoError(t, altered.DecodeRow(values, row))
	require.Equal(t, append(offerValues[:3:3], NewInt(7)), values)
	merged, err := altered.AppendMergedRow(nil, row, AppendField(nil, 5, NewInt(7)))
	require.NoError(t, err)
	require.Equal(t, altered.AppendRow(nil, values), merged)
}

func TestValidateRowRejectsInvalidInput(t *testing.T) {
	schema := newOffersSchema(t)
	for encoded, expected := range map[string]error{
		"0502" + "0b00" + "0d00":                          canon.ErrMalformed, // missing column
		"0502" + "0b00" + "0d00" + "10" + "14":            canon.ErrMalformed, // unknown column
		"0b00" + "0502" + "0d00" + "10":                   canon.ErrMalformed, // out of order
		"058200" + "0b00" + "0d00" + "10":                 canon.ErrMalformed, // padded varint
		"0602" + "0b00" + "0d00" + "10":                   canon.ErrMalformed, // unsigned for signed
		"0502" + "0b00" + "0f09000100000000000000" + "10": canon.ErrMalformed, // long form of a small decimal
		"0502" + "0b01ff" + "0d00" + "10":                 ErrInvalidValue,
		"0502" + "0b00" + "0d00" + "1203":                 ErrInvalidValue,
		"0502" + "08" + "0d00" + "10":                     ErrNull,
	} {
		row, err := hex.DecodeString(encoded)
		require.NoError(t, err)
		require.ErrorIs(t, schema.ValidateRow(make([]Value, 4), row), expected, encoded)
	}
	_, err := schema.ValidateDelta(make([]Value, 4), AppendField(nil, 1, NewInt(1)))
	require.ErrorContains(t, err, "assigns primary key")
}

func TestFormatKey(t *testing.T) {
	schema := newOffersSchema(t)
	require.Equal(t, `("AS", -19.99)`, schema.FormatKey(1, schema.AppendIndexKey(nil, &schema.Indexes[0], offerValues)))
	require.Equal(t, "0x82", schema.FormatKey(PrimaryIndex, []byte{0x82}))
}

func TestSchemaRoundTripsAndRefusesNewerVersion(t *testing.T) {
	expected := newOffersSchema(t)
	encoded := expected.AppendEncoding(nil)
	actual, err := DecodeSchema(encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	encoded[0]++
	_, err = DecodeSchema(encoded)
	require.ErrorContains(t, err, "not in canonical form", "a schema declares the lowest version that can express it")
	encoded[0] = format.LatestVersion + 1
	_, err = DecodeSchema(encoded)
	require.ErrorContains(t, err, "format version=5")
}

func TestFinalizeRejectsInvalidSchemas(t *testing.T) {
	for expected, modify := range map[string]func(*Schema){
		"duplicate column name": func(schema *Schema) { schema.Columns[1].Name = "ID" },
		"zero or repeated":      func(schema *Schema) { schema.Columns[3].ID = 1 },
		"must be NOT NULL":      func(schema *Schema) { schema.Columns[0].Nullable = true },
		"0 columns":             func(schema *Schema) { schema.PrimaryKey = nil },
		"unknown or repeated":   func(schema *Schema) { schema.Indexes[0].Columns[1] = 9 },
		"prefix length":         func(schema *Schema) { schema.Indexes[0].PrefixLengths[1] = 1 },
		"precision=66":          func(schema *Schema) { schema.Columns[2].Type.Precision = 66 },
		"fill value":            func(schema *Schema) { schema.Columns[2].Fill = NewInt(1) },
		"duplicate member":      func(schema *Schema) { schema.Columns[3].Type.Members[1] = "open" },
		"owner column":          func(schema *Schema) { schema.Policy.OwnerColumn = 1 },
		"ascending order":       func(schema *Schema) { schema.Policy.Delete.Parties[1] = 1 },
		"hidden column":         func(schema *Schema) { schema.Columns[1].Hidden = true },
	} {
		schema := newOffersSchema(t)
		modify(schema)
		err := schema.Finalize()
		require.ErrorIs(t, err, ErrInvalidSchema)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeSchema(f *testing.F) {
	f.Add(newOffersSchema(f).AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if schema, err := DecodeSchema(encoded); err == nil {
			clone := schema.Clone()
			require.NoError(t, clone.Finalize())
			require.Equal(t, encoded, clone.AppendEncoding(nil))
		}
	})
}

func FuzzDecodeRow(f *testing.F) {
	schema := newOffersSchema(f)
	f.Add(schema.AppendRow(nil, offerValues))
	f.Fuzz(func(t *testing.T, row []byte) {
		values := make([]Value, len(schema.Columns))
		decodeErr := schema.DecodeRow(values, row)
		merged, mergeErr := schema.AppendMergedRow(nil, row, nil)
		if schema.ValidateRow(values, row) == nil {
			require.NoError(t, cmp.Or(decodeErr, mergeErr))
			require.Equal(t, row, merged)
			require.Equal(t, row, schema.AppendRow(nil, values))
		}
	})
}

func FuzzDecodeKey(f *testing.F) {
	f.Add(uint8(10), []byte{0x01, 0x64, 0x88, 0x00})
	f.Add(uint8(6), []byte{0x7e, 0xf8, 0x30})
	f.Fuzz(func(t *testing.T, typeIndex uint8, key []byte) {
		schema := &Schema{Database: "trade", Name: "sample"}
		schema.PrimaryKey = []ColumnID{schema.AddColumn(Column{Name: "id", Type: sampleTypes[int(typeIndex)%len(sampleTypes)]})}
		require.NoError(t, schema.Finalize())
		require.NotEmpty(t, schema.FormatKey(PrimaryIndex, key))
		if values, suffix, err := schema.DecodeKey(schema.GetIndex(PrimaryIndex), key); err == nil && len(values) == 1 {
			require.Equal(t, key, append(schema.AppendPrimaryKey(nil, values), suffix...))
		}
	})
}
