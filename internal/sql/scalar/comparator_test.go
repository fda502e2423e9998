package scalar

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/table"
)

func parseSampleNumbers(t *testing.T) (numbers []*Expr) {
	for _, text := range []string{
		"0", "1", "2", "2.00", "2.5", "2.505", "3", "0.1", "0.1e0", "2e0", "2.5e0", "1e-40", "1e300", "9007199254740992", "9007199254740993",
		"9007199254740992e0", "9223372036854775807", "18446744073709551615", "18446744073709551615.0", "1.8446744073709552e19",
	} {
		for _, sign := range []string{"", "-"} {
			number, err := bindText(new(Binder), sign+text)
			require.NoError(t, err)
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func TestKeysAgreeWithComparisons(t *testing.T) {
	numbers := parseSampleNumbers(t)
	for _, columnType := range []table.Type{
		{Kind: table.TypeBigInt}, {Kind: table.TypeBigInt, Unsigned: true}, {Kind: table.TypeDecimal, Precision: 30, Scale: 2},
		{Kind: table.TypeFloat}, {Kind: table.TypeDouble},
	} {
		column := &table.Column{Type: columnType}
		for _, source := range numbers {
			stored, err := EvaluateAssignment(newTestContext(), column, source)
			if err != nil {
				continue
			}
			for _, operand := range numbers {
				comparison, err := NewComparison(OpEqual, NewColumn(0, NewColumnType(column)), NewColumn(1, operand.Type))
				require.NoError(t, err)
				comparator, value := comparison.Comparator(), operand.Value
				order, description := comparator.Compare(stored, value), []any{"%v in %v and %v", stored, columnType, value}
				require.Equal(t, order == 0, bytes.Equal(comparator.AppendKey(nil, stored), comparator.AppendKey(nil, value)), description...)

				low, high, isExact := FindKeyBounds(&columnType, value)
				key := columnType.AppendKeyValue(nil, stored)
				lowOrder, highOrder := bytes.Compare(key, columnType.AppendKeyValue(nil, low)), bytes.Compare(key, columnType.AppendKeyValue(nil, high))
				require.False(t, order >= 0 && lowOrder < 0 || order <= 0 && highOrder > 0, description...)
				require.False(t, isExact && (lowOrder != order || highOrder != order), description...)
			}
		}
	}
}
