package table

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

// findShortestDecimal specifies appendFloat with exact arithmetic. big.Float.Text rounds ties to even.
func findShortestDecimal(number float64, bitSize int) *big.Rat {
	for digitCount := 1; ; digitCount++ {
		digits, exponentText, _ := strings.Cut(strings.Replace(big.NewFloat(number).Text('e', digitCount-1), ".", "", 1), "e")
		exponent, _ := strconv.Atoi(exponentText)
		// Above a power of two the spacing doubles, so the next higher decimal can parse to it when the closest does not.
		for increment := range int64(2) {
			candidate, _ := new(big.Rat).SetString(fmt.Sprintf("%de%d", parseDigits(digits)+increment, exponent-digitCount+1))
			single, _ := candidate.Float32()
			if double, _ := candidate.Float64(); double == number || bitSize == 32 && float64(single) == number {
				return candidate
			}
		}
	}
}

// Replay hashes the text of floats, so a Go release that fails this test must not build a node.
func TestFloatTextDoesNotDependOnToolchain(t *testing.T) {
	var values []Value
	for exponent := -1074; exponent < 1024; exponent++ {
		values = append(values, NewFloat64(math.Ldexp(1, exponent)))
		if exponent >= -149 && exponent < 128 && exponent != -12 {
			values = append(values, NewFloat32(float32(math.Ldexp(1, exponent))))
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		values = append(values, NewFloat32(math.Float32frombits(1+random.Uint32N(0x7f7fffff))), NewFloat32(float32(1+random.IntN(1<<24))/8),
			NewFloat64(math.Float64frombits(1+random.Uint64N(0x7fe<<52))))
	}
	for _, value := range values {
		columnType, bitSize := Type{Kind: TypeDouble}, 64
		if value.Kind() == KindFloat32 {
			columnType, bitSize = Type{Kind: TypeFloat}, 32
		}
		text := columnType.FormatValue(value)
		actual, _ := new(big.Rat).SetString(text)
		require.Zero(t, findShortestDecimal(value.Float64(), bitSize).Cmp(actual), "%d-bit float %x has the text %s", bitSize, value.Float64(), text)
		parsed, err := columnType.Parse(text)
		require.NoError(t, err)
		require.Equal(t, value, parsed)
	}
	require.Equal(t, "-0.00024414063", NewFloat32(-0x1p-12).String())
}

func TestJSONValidity(t *testing.T) {
	nestArrays := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	for _, text := range []string{` {"a":1, "a" : [ ] } `, `"\ud800\/"`, "-0.0e+1", "1E999", "\"\x7f\"", nestArrays(MaxJSONDepth)} {
		require.True(t, isValidJSON(text), text)
	}
	for _, text := range []string{"", "01", "1.", "[1,]", "[,1]", `{"a"}`, `{1:2}`, `"\u12"`, "\"\n\"", "\"\xff\"", "\ufeff1", "1 2", "nul", nestArrays(MaxJSONDepth + 1)} {
		require.False(t, isValidJSON(text), text)
	}
}

func FuzzJSONValidityEqualsStandardLibrary(f *testing.F) {
	f.Add(` {"a": [1, -2.5e-3, true, false, null], "b\u00e5\n": {}} `)
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Count(text, "[")+strings.Count(text, "{") <= MaxJSONDepth {
			require.Equal(t, utf8.ValidString(text) && json.Valid([]byte(text)), isValidJSON(text))
		}
	})
}
