package scalar

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/table"
)

func TestAssignParameterEqualsAssign(t *testing.T) {
	values := []table.Value{{}, table.NewInt(0), table.NewInt(-1), table.NewInt(128), table.NewInt(math.MaxInt64), table.NewUint(math.MaxUint64), table.NewFloat64(2.5)}
	for _, text := range []string{"0.5", "-0.4", "127.5", "999.995", "123456789012345678901234567890.5"} {
		number, _ := ParseNumber(text)
		values = append(values, number)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, text := range []string{"", "é", "abc  ", "\xff", "12", "2026-02-28", "2026-02-28 23:59:59.999999", "9999-12-31T23:59:59.5", "0001-01-01 0:00:00.49", "1969-12-31 023:59:59.5"} {
		values = append(values, table.NewString(text))
		for range 20 * len(text) {
			const characters = "0123456789 -:.T+"
			altered := []byte(text)
			altered[random.IntN(len(altered))] = characters[random.IntN(len(characters))]
			values = append(values, table.NewBytes(altered), table.NewBytes(altered[:random.IntN(len(altered))]))
		}
	}
	ctx := &Context{Statement: &Statement{Zone: time.UTC, IsStrict: true}}
	for _, target := range []table.Type{
		{Kind: table.TypeTinyInt}, {Kind: table.TypeBigInt}, {Kind: table.TypeBigInt, Unsigned: true}, {Kind: table.TypeYear}, {Kind: table.TypeBit, Length: 8},
		{Kind: table.TypeDecimal, Precision: 5, Scale: 2}, {Kind: table.TypeDecimal, Precision: 5, Unsigned: true}, {Kind: table.TypeDatetime}, {Kind: table.TypeDatetime, Scale: 6},
		{Kind: table.TypeVarChar, Length: 3, Collation: DefaultCollation}, {Kind: table.TypeVarChar, Length: 30, Collation: DefaultCollation},
	} {
		column := &table.Column{Name: "assigned", Type: target}
		for _, value := range values {
			parameter := Parameter{Value: value}
			expected, expectedErr := Assign(ctx, column, value, new(parameter.GetType()))
			actual, actualErr := AssignParameter(ctx, column, &parameter)
			require.Equal(t, expectedErr, actualErr, "%v for %s", value, target)
			require.Equal(t, expected, actual, "%v for %s", value, target)
		}
	}
}
