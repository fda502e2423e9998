package expr

import (
	"bytes"
	"math"
	"math/big"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newPricesSchema(t require.TestingT) *table.Schema {
	schema := &table.Schema{Database: "trade", Name: "prices", PrimaryKey: []table.ColumnID{1}}
	schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeBigInt}})
	schema.AddColumn(table.Column{Name: "price", Type: table.Type{Kind: table.TypeDecimal, Precision: 10, Scale: 2}})
	schema.AddColumn(table.Column{Name: "status", Type: table.Type{Kind: table.TypeEnum, Members: []string{"open", "closed"}}})
	require.NoError(t, schema.Finalize())
	return schema
}

var priceRow = []table.Value{table.NewInt(7), table.NewDecimal(1250, 2), table.NewUint(2)}

func newInt(number int64) Node   { return NewConstant(table.NewInt(number)) }
func newString(text string) Node { return NewConstant(table.NewString(text)) }

func drawNumber(t *rapid.T) table.Value {
	switch rapid.IntRange(0, 4).Draw(t, "kind") {
	case 0:
		return table.NewInt(rapid.Int64().Draw(t, "int"))
	case 1:
		return table.NewUint(rapid.Uint64().Draw(t, "uint"))
	case 2:
		return table.NewInt(rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64, -1, 1, -1 << 31, -1 << 32}).Draw(t, "boundary"))
	}
	decimal, err := table.ParseDecimal(rapid.StringMatching(`-?[0-9]{1,35}\.[0-9]{0,30}`).Draw(t, "decimal"))
	require.NoError(t, err)
	return decimal
}

func convertToRational(value table.Value) *big.Rat {
	return new(big.Rat).SetFrac(value.ToDecimal().BigCoefficient(), table.ComputePowerOfTen(int(value.Scale())))
}

// computeExpectedText evaluates with rational numbers and returns "" for an overflow.
func computeExpectedText(operator Operator, left, right table.Value) string {
	result, operand := convertToRational(left), convertToRational(right)
	scale := max(left.Scale(), right.Scale())
	isDecimal := left.Kind() == table.KindDecimal || right.Kind() == table.KindDecimal
	isUnsigned := left.Kind() == table.KindUint || right.Kind() == table.KindUint
	switch {
	case operator == OpAdd:
		result.Add(result, operand)
	case operator == OpSubtract:
		result.Sub(result, operand)
	case operator == OpMultiply:
		result, scale = result.Mul(result, operand), left.Scale()+right.Scale()
	case operand.Sign() == 0:
		return "NULL"
	case operator == OpDivide:
		result, scale, isDecimal = result.Quo(result, operand), left.Scale()+4, true
	default:
		quotient := new(big.Rat).Quo(result, operand)
		quotient.SetInt(new(big.Int).Quo(quotient.Num(), quotient.Denom()))
		if operator == OpIntegerDivide {
			result, scale, isDecimal = quotient, 0, false
		} else {
			result, isUnsigned = result.Sub(result, quotient.Mul(quotient, operand)), left.Kind() == table.KindUint
		}
	}
	text := result.FloatString(int(min(scale, 30)))
	digits := strings.TrimLeft(strings.Replace(text, ".", "", 1), "-0")
	if len(digits) > 65 || !isDecimal && (isUnsigned && !result.Num().IsUint64() || !isUnsigned && !result.Num().IsInt64()) {
		return ""
	}
	if digits == "" {
		return strings.TrimPrefix(text, "-")
	}
	return text
}

func TestArithmeticMatchesRationalNumbers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			left, right := drawNumber(t), drawNumber(t)
			require.Equal(t, convertToRational(left).Cmp(convertToRational(right)), table.Compare(left, right, table.CollationBinary))
			for operator := OpAdd; operator <= OpModulo; operator++ {
				actual, err := ApplyArithmetic(operator, left, right)
				if expected := computeExpectedText(operator, left, right); expected == "" {
					require.ErrorIs(t, err, ErrOverflow)
				} else {
					require.NoError(t, err)
					require.Equal(t, expected, actual.String(), "%v %s %v", left, arithmeticSymbols[operator], right)
				}
			}
		}
	})
}

func TestLikeMatchesRegularExpression(t *testing.T) {
	translator := strings.NewReplacer(`\%`, "%", `\_`, "_", "%", ".*", "_", ".")
	rapid.Check(t, func(t *rapid.T) {
		pattern := rapid.StringMatching(`([aBø%_]|\\%|\\_){0,5}`).Draw(t, "pattern")
		reference := regexp.MustCompile("(?i)^" + translator.Replace(pattern) + "$")
		for range 20 {
			text := rapid.StringMatching(`[abø%]{0,5}`).Draw(t, "text")
			node := Node{Operator: OpLike, Collation: table.CollationGeneralCI, Operands: []Node{newString(text), newString(pattern)}}
			actual, err := new(Evaluator).Evaluate(&node)
			require.NoError(t, err)
			require.Equal(t, table.NewBool(reference.MatchString(text)), actual)
		}
	})
}

type evaluationTest struct {
	node        Node
	expected    string
	expectedErr error
}

func listEvaluationTests(schema *table.Schema) []evaluationTest {
	null, price := NewConstant(table.Value{}), NewColumn(schema, 1)
	overflow := NewOperation(OpAdd, newInt(math.MaxInt64), NewColumn(schema, 0))
	return []evaluationTest{
		{NewOperation(OpSubtract, price, Node{Operator: OpParameter}), "9.50", nil},
		{overflow, "NULL", ErrOverflow},
		{NewOperation(OpIsNull, overflow), "NULL", ErrOverflow},
		{NewOperation(OpNegate, newInt(math.MinInt64)), "NULL", ErrOverflow},
		{NewOperation(OpAbsolute, NewOperation(OpNegate, price)), "12.50", nil},
		{NewOperation(OpRound, price, newInt(0)), "13", nil},
		{NewOperation(OpCastDecimal, price, newInt(2), newInt(1)), "NULL", ErrOverflow},
		{NewOperation(OpCastDecimal, price, newInt(-1), newInt(1)), "NULL", ErrType},
		{NewOperation(OpAnd, null, newInt(0), overflow), "0", nil},
		{NewOperation(OpOr, null, newInt(0)), "NULL", nil},
		{NewOperation(OpNot, NewOperation(OpIn, price, newInt(1), null)), "NULL", nil},
		{NewOperation(OpNullSafeEqual, null, null), "1", nil},
		{NewOperation(OpLess, price, newString("13")), "NULL", ErrType},
		{NewOperation(OpCase, null, overflow, price, newInt(2), overflow), "2", nil},
		{NewOperation(OpCoalesce, NewOperation(OpGreatest, price, null), NewOperation(OpLeast, price, newInt(4))), "4", nil},
		{NewOperation(OpConcat, NewOperation(OpMemberName, NewColumn(schema, 2)), NewOperation(OpTrim, newString(" ! "))), `"closed!"`, nil},
		{NewOperation(OpSubtract, NewOperation(OpByteLength, newString("åa")), NewOperation(OpCharacterLength, newString("åa"))), "1", nil},
		{NewOperation(OpIsValidJSON, newString("[1,")), "0", nil},
		{NewProposed(schema, 1), "NULL", ErrType},
		{NewOperation(OpMemberName, price), "NULL", canon.ErrMalformed},
		{NewOperation(OpCase, price, price, price, price), "NULL", canon.ErrMalformed},
		{NewConstant(table.NewDecimal(1, 31)), "NULL", canon.ErrMalformed},
	}
}

func TestEvaluateEncoded(t *testing.T) {
	schema := newPricesSchema(t)
	evaluator := Evaluator{Row: priceRow}
	for index, test := range listEvaluationTests(schema) {
		actual, err := evaluator.EvaluateEncoded(test.node.AppendEncoding(nil, []table.Value{table.NewInt(3)}), schema)
		require.ErrorIs(t, err, test.expectedErr, "test %d", index)
		require.Equal(t, test.expected, actual.String(), "test %d", index)
	}
}

func TestLimitsAreEnforced(t *testing.T) {
	_, err := Decode(append([]byte{1}, bytes.Repeat([]byte{byte(OpNot)}, 1000)...), newPricesSchema(t))
	require.ErrorContains(t, err, "nesting exceeds")
	quadratic := NewOperation(OpLike, newString(strings.Repeat("a", 1<<20)), newString("%"+strings.Repeat("a", 1<<15)+"b"))
	_, err = new(Evaluator).Evaluate(&quadratic)
	require.ErrorIs(t, err, ErrWorkLimit)
}

func FuzzEvaluateEncoded(f *testing.F) {
	schema := newPricesSchema(f)
	for _, test := range listEvaluationTests(schema) {
		f.Add(test.node.AppendEncoding(nil, priceRow))
	}
	reused := Evaluator{Row: priceRow, Proposed: priceRow}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fresh := Evaluator{Row: priceRow, Proposed: priceRow}
		reused.Work = 0
		expected, expectedErr := fresh.EvaluateEncoded(encoded, schema)
		actual, actualErr := reused.EvaluateEncoded(encoded, schema)
		require.Equal(t, []any{expected, expectedErr, fresh.Work}, []any{actual, actualErr, reused.Work})
		if node, err := Decode(encoded, schema); err == nil {
			require.Equal(t, encoded, node.AppendEncoding(nil, nil))
		}
	})
}
