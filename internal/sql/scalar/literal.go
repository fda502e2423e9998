package scalar

import (
	"encoding/hex"
	"strconv"
	"strings"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// NewLiteral returns a constant with the type of a literal of that value.
func NewLiteral(value table.Value) *Expr {
	return newLiteral(Parameter{Value: value}, DefaultCollation)
}

func newLiteral(literal Parameter, collation table.Collation) *Expr {
	literalType, value := literal.getCollatedType(collation), literal.Value
	switch {
	case value.IsExactNumber():
		literalType.Precision = uint8(min(len(strings.TrimPrefix(value.String(), "-"))-int(min(value.Scale(), 1)), table.MaxDecimalPrecision))
	case literalType.IsBinaryString():
		literalType.Type = NewStringType(len(value.Text()), table.CollationBinary).Type
	case literalType.IsCharacterString():
		literalType.Type = NewStringType(utf8.RuneCountInString(value.Text()), collation).Type
	}
	return NewConstant(value, literalType)
}

func newBoolean(isTrue bool) *Expr { return NewConstant(table.NewBool(isTrue), BooleanType) }

// ParseNumber parses a numeric literal with MySQL's types: BIGINT if it fits, then BIGINT UNSIGNED, then
// DECIMAL, and DOUBLE only with an exponent.
func ParseNumber(text string) (number table.Value, isValid bool) {
	if integer, isShort := parseShortInteger(text); isShort {
		return table.NewInt(integer), true
	} else if strings.ContainsAny(text, "eE") {
		number, err := DoubleType.Parse(text)
		return number, err == nil
	}
	number, err := table.ParseDecimal(text)
	if err != nil {
		return null, false
	} else if !strings.Contains(text, ".") {
		if integer, fits := narrowDecimal(number); fits {
			return integer, true
		}
	}
	number = number.Rescale(min(number.Scale(), table.MaxDecimalScale))
	return number, expr.IsWithinDecimalLimits(number)
}

// parseShortInteger accepts only digits, and too few of them to overflow.
func parseShortInteger(text string) (integer int64, isShort bool) {
	const maxDigitCount = 18
	for _, character := range []byte(text) {
		if character < '0' || character > '9' {
			return 0, false
		}
		integer = 10*integer + int64(character-'0')
	}
	return integer, text != "" && len(text) <= maxDigitCount
}

// ParseNumericLiteral is ParseNumber, except that the text of a DOUBLE loses no digit.
func ParseNumericLiteral(text string) (literal Parameter, isValid bool) {
	if _, fraction, _ := strings.Cut(text, "."); len(fraction) > table.MaxDecimalScale {
		if number, err := DoubleType.Parse(text); err == nil && DoubleType.FormatValue(number) == text {
			return Parameter{number, FormLongFraction}, true
		}
	}
	literal.Value, isValid = ParseNumber(text)
	return literal, isValid
}

// FindParameterIndex returns the index of a placeholder's parameter. The parser names the placeholders :v1, :v2 and so on.
func FindParameterIndex(source ast.Expr) (index int, isPlaceholder bool) {
	literal, isLiteral := source.(*ast.SQLVal)
	if !isLiteral || literal.Type != ast.ValArg {
		return 0, false
	}
	number, err := strconv.Atoi(strings.TrimPrefix(string(literal.Val), ":v"))
	return number - 1, err == nil && number > 0
}

// ParseLiteral returns the value of a literal that is not a placeholder.
func ParseLiteral(literal *ast.SQLVal) (Parameter, error) {
	text := string(literal.Val)
	switch literal.Type {
	case ast.StrVal:
		return Parameter{Value: table.NewString(text)}, nil
	case ast.IntVal, ast.FloatVal:
		if number, isValid := ParseNumericLiteral(text); isValid {
			return number, nil
		}
		return Parameter{}, sqlerror.NewError(sqlerror.CodeArithmeticOverflow, "The number %.128s is out of range", text)
	case ast.HexNum, ast.HexVal:
		if literal.Type == ast.HexNum {
			text = "0"[:len(text)%2] + text[len("0x"):]
		}
		if content, err := hex.DecodeString(text); err == nil {
			return Parameter{table.NewBytes(content), FormHexadecimal}, nil
		}
	case ast.BitVal:
		content := make([]byte, (len(text)+7)/8)
		for bit := range len(text) {
			content[len(content)-1-bit/8] |= (text[len(text)-1-bit] & 1) << (bit % 8)
		}
		return Parameter{table.NewBytes(content), FormHexadecimal}, nil
	}
	return Parameter{}, sqlerror.NewError(sqlerror.CodeSyntax, "Invalid literal %.128s", text)
}

func (binder *Binder) bindLiteral(literal *ast.SQLVal) (*Expr, error) {
	if index, isPlaceholder := FindParameterIndex(literal); isPlaceholder {
		return binder.bindParameter(index)
	}
	parsed, err := ParseLiteral(literal)
	if err != nil {
		return nil, err
	}
	return newLiteral(parsed, binder.GetLiteralCollation()), nil
}

func (binder *Binder) bindParameter(index int) (*Expr, error) {
	signature := binder.Signature
	if signature == nil || index >= len(signature.parameters) {
		return nil, sqlerror.NewError(sqlerror.CodeSyntax, "Placeholder %d has no value", index+1)
	}
	parameter := signature.parameters[index]
	signature.classes = append(signature.classes, assumedClass{index, parameter.getClass()})
	parameterType := parameter.getCollatedType(binder.GetLiteralCollation())
	node := newNode(Expr{Op: OpParameter, Type: parameterType, Index: index, ownStability: PerStatement, compute: evaluateParameter})
	if parameter.Form == FormWholeDouble {
		node = toDouble(node)
		node.Name = nameWholeDouble
	}
	return node, nil
}

func evaluateParameter(ctx *Context, node *Expr) table.Value { return ctx.Parameters[node.Index].Value }
