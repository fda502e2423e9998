package table

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var sampleTypes = []Type{
	{Kind: TypeTinyInt}, {Kind: TypeMediumInt, Unsigned: true}, {Kind: TypeBigInt}, {Kind: TypeBigInt, Unsigned: true},
	{Kind: TypeDecimal, Precision: 5, Scale: 2}, {Kind: TypeDecimal, Precision: 20}, {Kind: TypeDecimal, Precision: 65, Scale: 30},
	{Kind: TypeFloat}, {Kind: TypeDouble},
	{Kind: TypeChar, Length: 6, Collation: CollationGeneralCI}, {Kind: TypeVarChar, Length: 6, Collation: Collation0900AICI},
	{Kind: TypeVarChar, Length: 6, Collation: Collation0900AICIV1}, {Kind: TypeVarChar, Length: 6, Collation: CollationUnicodeCIV1},
	{Kind: TypeVarChar, Length: 6, Collation: Collation0900Bin}, {Kind: TypeText, Length: BlobLength, Collation: CollationUnicodeCI},
	{Kind: TypeBinary, Length: 6}, {Kind: TypeVarBinary, Length: 6},
	{Kind: TypeDate}, {Kind: TypeTime, Scale: 3}, {Kind: TypeDatetime, Scale: 6}, {Kind: TypeTimestamp}, {Kind: TypeYear},
	{Kind: TypeEnum, Members: []string{"z", "a", "m"}, Collation: CollationBin}, {Kind: TypeSet, Members: []string{"x", "y"}, Collation: CollationBin},
	{Kind: TypeBit, Length: 64},
}

func drawValue(t *rapid.T, columnType *Type) Value {
	var value Value
	switch kind := columnType.Kind; {
	case columnType.IsInteger() && !columnType.Unsigned:
		value = NewInt(rapid.Int64().Draw(t, "int") >> (64 - integerBits[kind]))
	case columnType.IsInteger():
		value = NewUint(rapid.Uint64().Draw(t, "uint") >> (64 - integerBits[kind]))
	case kind == TypeDecimal:
		coefficient, _ := new(big.Int).SetString(rapid.StringMatching(fmt.Sprintf(`-?[0-9]{1,%d}`, columnType.Precision)).Draw(t, "digits"), 10)
		value = NewBigDecimal(coefficient, columnType.Scale)
	case kind == TypeFloat:
		value = NewFloat32(rapid.Float32().Draw(t, "float"))
	case kind == TypeDouble:
		value = NewFloat64(rapid.Float64().Draw(t, "double"))
	case columnType.IsCharacterString():
		value = NewString(rapid.StringOfN(rapid.OneOf(rapid.RuneFrom([]rune("\x00\x01 aAáßs")), rapid.Rune()), 0, 6, -1).Draw(t, "text"))
	case columnType.IsBinaryString():
		value = NewBytes(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xff}), 0, 6).Draw(t, "bytes"))
	case kind == TypeDate || kind == TypeDatetime:
		value = NewDatetime(rapid.Int64Range(minDatetime, maxDatetime).Draw(t, "datetime"))
	case kind == TypeTimestamp:
		value = NewDatetime(rapid.Int64Range(minTimestamp, maxTimestamp-microsecondsPerSecond).Draw(t, "timestamp"))
	case kind == TypeTime:
		value = NewTime(rapid.Int64Range(-maxTime, maxTime).Draw(t, "time"))
	case kind == TypeYear:
		value = NewUint(rapid.Uint64Range(minYear, maxYear).Draw(t, "year"))
	case kind == TypeBit:
		value = NewUint(rapid.Uint64().Draw(t, "bits"))
	default:
		value = NewUint(rapid.Uint64Range(1, 3).Draw(t, "member"))
	}
	value, err := columnType.Convert(value)
	require.NoError(t, err)
	return value
}

func drawRow(t *rapid.T, schema *Schema) []Value {
	values := make([]Value, len(schema.Columns))
	for ordinal := range values {
		if column := &schema.Columns[ordinal]; !column.Nullable || rapid.IntRange(0, 4).Draw(t, "null") < 4 {
			values[ordinal] = drawValue(t, &column.Type)
		}
	}
	return values
}

// drawSchema returns a table whose column order differs from its ID order, with an index on all but the key column.
func drawSchema(t *rapid.T) *Schema {
	schema := &Schema{ID: 70, Database: "trade", Name: "sample", PrimaryKey: []ColumnID{1}}
	var ids []ColumnID
	for ordinal, columnType := range rapid.SliceOfN(rapid.SampledFrom(sampleTypes), 2, 6).Draw(t, "types") {
		ids = append(ids, schema.AddColumn(Column{Name: strings.Repeat("c", ordinal+1), Type: columnType, Nullable: ordinal > 0}))
	}
	schema.Columns = rapid.Permutation(schema.Columns).Draw(t, "columns")
	schema.AddIndex(Index{Name: "secondary", Columns: ids[1:]})
	require.NoError(t, schema.Finalize())
	return schema
}

// newOffersSchema returns a schema that uses every field of the encoding.
func newOffersSchema(t require.TestingT) *Schema {
	schema := &Schema{ID: 64, Database: "trade", Name: "offers", Version: 3, Owner: 2, Collation: Collation0900AICIV1, Comment: "open offers"}
	id := schema.AddColumn(Column{Name: "id", Type: Type{Kind: TypeBigInt}, AutoIncrement: true})
	party := schema.AddColumn(Column{Name: "party", Type: Type{Kind: TypeVarChar, Length: 8, Collation: Collation0900AICIV1}, Comment: "supplier"})
	price := schema.AddColumn(Column{Name: "price", Type: Type{Kind: TypeDecimal, Precision: 30, Scale: 2}, Default: "1.50", Fill: NewDecimal(150, 2)})
	schema.AddColumn(Column{Name: "status", Type: Type{Kind: TypeEnum, Members: []string{"open", "closed"}, Collation: CollationBin}, Nullable: true})
	schema.PrimaryKey = []ColumnID{id}
	schema.AddIndex(Index{Name: "by_party", Columns: []ColumnID{party, price}, PrefixLengths: []uint16{2, 0}, Unique: true})
	schema.Checks = []Check{{Name: "is_positive", Expression: []byte{1, 2, 3}, SQL: "price"}}
	schema.ForeignKeys = []ForeignKey{{Name: "supplier", Columns: []ColumnID{party}, ParentTable: 65, ParentColumns: []ColumnID{1}, OnDelete: ActionCascade}}
	schema.Policy = Policy{Delete: Permission{Restricted: true, Parties: []PartyID{1, 4}}, OwnerColumn: party, QuorumControlled: true}
	require.NoError(t, schema.Finalize())
	return schema
}

var offerValues = []Value{NewInt(300), NewString("Åsa"), NewDecimal(-1999, 2), {}}
