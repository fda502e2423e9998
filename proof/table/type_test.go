package table

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestParseConvertsAndValidates(t *testing.T) {
	money := Type{Kind: TypeDecimal, Precision: 5, Scale: 2}
	name := Type{Kind: TypeVarChar, Length: 2, Collation: CollationUTF8MB3GeneralCI}
	for _, test := range []struct {
		columnType     Type
		text, expected string
		expectedErr    error
	}{
		{Type{Kind: TypeTinyInt}, "-128", "-128", nil},
		{Type{Kind: TypeTinyInt}, "127.5", "", ErrOutOfRange},
		{Type{Kind: TypeTinyInt}, "1x", "", ErrInvalidValue},
		{Type{Kind: TypeBigInt}, "9223372036854775808", "", ErrOutOfRange},
		{Type{Kind: TypeBigInt, Unsigned: true}, "18446744073709551615", "18446744073709551615", nil},
		{Type{Kind: TypeBigInt, Unsigned: true}, "-1", "", ErrOutOfRange},
		{money, "-0.005", "-0.01", nil},
		{money, "-.004", "0.00", nil},
		{money, "1.00499999999999999999999999", "1.00", nil},
		{money, "999.995", "", ErrOutOfRange},
		{Type{Kind: TypeDouble}, "NaN", "", ErrInvalidValue},
		{Type{Kind: TypeDouble}, "1e+20", "1e20", nil},
		{name, "åä", "åä", nil},
		{name, "abc", "", ErrTooLong},
		{name, "😀", "", ErrInvalidValue},
		{Type{Kind: TypeChar, Length: 2, Collation: CollationBin}, "a   ", "a", nil},
		{Type{Kind: TypeBinary, Length: 2}, "a", "a\x00", nil},
		{Type{Kind: TypeDate}, "1969-12-31 23:59:59", "1969-12-31", nil},
		{Type{Kind: TypeDate}, "2027-02-29", "", ErrInvalidValue},
		{Type{Kind: TypeDate}, "0000-00-00", "", ErrInvalidValue},
		{Type{Kind: TypeDatetime}, "1969-12-31T23:59:59.5", "1970-01-01 00:00:00", nil},
		{Type{Kind: TypeDatetime}, "9999-12-31 23:59:59.5", "", ErrOutOfRange},
		{Type{Kind: TypeTimestamp}, "1970-01-01 00:00:00", "", ErrOutOfRange},
		{Type{Kind: TypeTime, Scale: 1}, "-1:02:03.45", "-01:02:03.5", nil},
		{Type{Kind: TypeTime}, "839:00:00", "", ErrOutOfRange},
		{Type{Kind: TypeYear}, "1900", "", ErrOutOfRange},
		{Type{Kind: TypeSet, Members: []string{"a", "b"}, Collation: CollationGeneralCI}, "B,a", "a,b", nil},
		{Type{Kind: TypeBit, Length: 2}, "4", "", ErrTooLong},
		{Type{Kind: TypeJSON}, `{"a": "\"[["}`, `{"a": "\"[["}`, nil},
		{Type{Kind: TypeJSON}, `{`, "", ErrInvalidValue},
		{Type{Kind: TypeJSON}, strings.Repeat("[", 101) + strings.Repeat("]", 101), "", ErrInvalidValue},
	} {
		actual, err := test.columnType.Parse(test.text)
		require.ErrorIs(t, err, test.expectedErr, "%v %q", test.columnType, test.text)
		if err == nil {
			require.Equal(t, test.expected, test.columnType.FormatValue(actual))
		}
	}
}

func TestWideningKeepsValuesAndKeys(t *testing.T) {
	require.True(t, sampleTypes[0].CanWidenTo(&Type{Kind: TypeBigInt}))
	rapid.Check(t, func(t *rapid.T) {
		for _, narrow := range sampleTypes {
			value := drawValue(t, &narrow)
			for _, wide := range sampleTypes {
				if narrow.CanWidenTo(&wide) {
					require.NoError(t, wide.ValidateValue(value))
					require.Equal(t, narrow.AppendKeyValue(nil, value), wide.AppendKeyValue(nil, value))
				}
			}
		}
	})
}

func TestFoldName(t *testing.T) {
	require.Equal(t, "größe_å×ωёж", FoldName("GRÖßE_Å×ΩЁЖ"))
}
