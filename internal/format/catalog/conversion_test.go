package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The expected values are those of ALTER TABLE in MySQL 8.4.
func TestConvertValue(t *testing.T) {
	float, double, integer := table.Type{Kind: table.TypeFloat}, table.Type{Kind: table.TypeDouble}, table.Type{Kind: table.TypeInt}
	enum := table.Type{Kind: table.TypeEnum, Members: []string{"2", "1"}}
	newSchema := func(columnType table.Type) *table.Schema {
		schema := &table.Schema{Database: "trade", Name: "converted"}
		schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "value", Type: columnType})}
		require.NoError(t, schema.Finalize())
		return schema
	}
	for _, test := range []struct {
		value                    table.Value
		from, to                 table.Type
		expected, version1Result string
	}{
		{table.NewFloat32(0.1), float, double, "0.10000000149011612", "0.1"},
		{table.NewFloat32(0x1p-12), float, double, "0.000244140625", "0.00024414063"},
		{table.NewFloat32(0.1), float, table.Type{Kind: table.TypeDecimal, Precision: 20, Scale: 10}, "0.1000000015", "0.1000000000"},
		{table.NewFloat64(2.5), double, integer, "2", "3"},
		{table.NewFloat64(1 + 0x1p-24), double, float, "1", "1.0000001"},
		{table.NewUint(2), enum, double, "2", "1"},
		{table.NewString("0"), table.Type{Kind: table.TypeVarBinary, Length: 4}, table.Type{Kind: table.TypeYear}, "2000", "0000"},
	} {
		for version, expected := range map[uint32]string{1: test.version1Result, 2: test.expected} {
			actual, err := ConvertValue(format.NewRules(version), test.value, &test.from, &test.to)
			require.NoError(t, err)
			require.Equal(t, expected, test.to.FormatValue(actual), "version=%d %+v", version, test)
		}
		require.ErrorIs(t, CheckConversions(format.NewRules(1), newSchema(test.from), newSchema(test.to)), format.ErrInactive)
		require.NoError(t, CheckConversions(format.NewRules(2), newSchema(test.from), newSchema(test.to)))
	}
	require.ErrorIs(t, CheckConversions(format.NewRules(2), newSchema(integer), newSchema(enum)), ErrAmbiguousConversion)
}

func TestConversionToDateRoundsFromVersion3(t *testing.T) {
	text, date := table.Type{Kind: table.TypeVarBinary, Length: 30}, table.Type{Kind: table.TypeDate}
	for version, expected := range map[uint32]string{1: "2020-01-01", 2: "2020-01-01", 3: "2020-01-02"} {
		actual, err := ConvertValue(format.NewRules(version), table.NewString("2020-01-01 23:59:59.5"), &text, &date)
		require.NoError(t, err)
		require.Equal(t, expected, date.FormatValue(actual), "version=%d", version)
	}
}
