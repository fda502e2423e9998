package compile

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func compileLiteral(literal *ast.SQLVal) (operand, error) {
	switch text := string(literal.Val); literal.Type {
	case ast.StrVal:
		return operand{node: expr.NewConstant(table.NewString(text))}, nil
	case ast.IntVal, ast.FloatVal:
		if number, isValid := ParseNumber(text); isValid {
			return operand{node: expr.NewConstant(number)}, nil
		}
	case ast.HexNum, ast.HexVal:
		if content, err := hex.DecodeString(strings.TrimPrefix(text, "0x")); err == nil {
			return operand{node: expr.NewConstant(table.NewBytes(content)), isBinary: true}, nil
		}
	case ast.ValArg:
		if index, isPlaceholder := FindArgumentIndex(literal); isPlaceholder {
			return operand{node: expr.Node{Operator: expr.OpParameter, Slot: index}}, nil
		}
	}
	return operand{}, newUnsupportedError(literal, "is not a supported literal")
}

// FindArgumentIndex returns the index of a placeholder's argument. The parser names the placeholders :v1, :v2 and so on.
func FindArgumentIndex(source ast.Expr) (index int, isPlaceholder bool) {
	literal, isLiteral := source.(*ast.SQLVal)
	if !isLiteral || literal.Type != ast.ValArg {
		return 0, false
	}
	number, err := strconv.Atoi(strings.TrimPrefix(string(literal.Val), ":v"))
	return number - 1, err == nil && number > 0
}

// ParseNumber parses a numeric literal with MySQL's types: BIGINT if it fits, then BIGINT UNSIGNED, then
// DECIMAL, and DOUBLE only with an exponent.
func ParseNumber(text string) (number table.Value, isValid bool) {
	number, err := table.ParseDecimal(text)
	if err != nil && strings.ContainsAny(text, "eE") {
		number, err := doubleType.Parse(text)
		return number, err == nil
	}
	if err != nil || strings.IndexByte(text, '.') >= 0 {
		return number, err == nil && expr.IsWithinDecimalLimits(number)
	}
	if coefficient, fits := number.Coefficient(); fits {
		return table.NewInt(coefficient), true
	}
	if coefficient := number.BigCoefficient(); coefficient.IsUint64() {
		return table.NewUint(coefficient.Uint64()), true
	}
	return number, expr.IsWithinDecimalLimits(number)
}

// negateLiteral applies a minus sign to a literal or an argument.
func negateLiteral(value table.Value) (negated table.Value, isValid bool) {
	switch {
	case value.Kind() == table.KindInt:
		return table.NewInt(-value.Int()), value.Int() != math.MinInt64
	case value.IsFloat():
		return table.NewFloat64(-value.Float64()), true
	case value == table.NewUint(1<<63):
		return table.NewInt(math.MinInt64), true
	case value.IsExactNumber():
		negated, err := expr.ApplyArithmetic(expr.OpSubtract, table.NewDecimal(0, 0), value)
		return negated, err == nil
	}
	return value, value.IsNull()
}
