package scalar

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Assign converts a value of type source for a column, as MySQL does in strict mode: it rounds, but never
// truncates or limits a value. The error is a *table.ColumnError.
func Assign(ctx *Context, column *table.Column, value table.Value, source *Type) (table.Value, error) {
	if !value.IsNull() {
		converted, err := ctx.convertForAssignment(&column.Type, value, source)
		if err != nil {
			return null, &table.ColumnError{Column: column, Err: fmt.Errorf("%w: %v for type %s", err, value, column.Type)}
		}
		value = converted
	}
	return column.Convert(value)
}

// AssignParameter is Assign for a parameter. The forms in which applications usually send a column's value need no type.
func AssignParameter(ctx *Context, column *table.Column, parameter *Parameter) (table.Value, error) {
	if value, isUsual := parameter.readUsualForm(&column.Type); isUsual {
		if converted, err := column.Convert(value); err == nil {
			return converted, nil
		}
	}
	source := parameter.GetType()
	return Assign(ctx, column, parameter.Value, &source)
}

// readUsualForm returns what convertForAssignment would, or a value that table.Type.Convert treats alike.
func (parameter *Parameter) readUsualForm(target *table.Type) (_ table.Value, isUsual bool) {
	switch value := parameter.Value; {
	case parameter.Form != FormPlain:
	case value.IsExactNumber():
		return value, (target.IsInteger() || target.Kind == table.TypeDecimal) && value.Sign() >= 0
	case value.Kind() != table.KindString:
	case target.Kind == table.TypeVarChar:
		return value, len(value.Text()) <= int(target.Length)
	case target.Kind == table.TypeDatetime && len(value.Text()) <= len("2006-01-02 15:04:05.000000"):
		return table.ParseDatetime(value.Text())
	}
	return null, false
}

// EvaluateAssignment is Assign for the value of node, whose guard digits count if the column can hold them.
func EvaluateAssignment(ctx *Context, column *table.Column, node *Expr) (table.Value, error) {
	value, source := ctx.evaluateForConversion(node, column.Type.Kind)
	if ctx.err != nil {
		return null, ctx.err
	}
	return Assign(ctx, column, value, source)
}

// convertForAssignment returns a value that table.Type.Convert accepts or rejects, or one of that package's value errors.
func (ctx *Context) convertForAssignment(target *table.Type, value table.Value, source *Type) (table.Value, error) {
	switch target.Kind {
	case table.TypeTinyInt, table.TypeSmallInt, table.TypeMediumInt, table.TypeInt, table.TypeBigInt:
		if target.Unsigned && value.Kind() == table.KindDecimal && value.Sign() < 0 {
			return null, table.ErrOutOfRange // MySQL rounds only a float or text before it checks the sign.
		}
		return ctx.readCompleteNumber(value, source, true)
	case table.TypeDecimal:
		number, err := ctx.readCompleteNumber(value, source, false)
		if err == nil && target.Unsigned && number.Sign() < 0 {
			return null, table.ErrOutOfRange
		}
		return number, err
	case table.TypeFloat, table.TypeDouble:
		return ctx.readCompleteFloat(target, value, source)
	case table.TypeDate, table.TypeDatetime, table.TypeTimestamp, table.TypeTime:
		if target.Kind == table.TypeDate {
			target = &table.Type{Kind: table.TypeDatetime} // MySQL rounds to a second before it drops the time.
		}
		converted, isComplete := ctx.tryConvertToTemporal(value, source, target)
		if !isComplete || target.Kind == table.TypeTimestamp && ctx.isSkippedTime(value, source, target.Scale) {
			return null, table.ErrInvalidValue
		}
		return converted, nil
	case table.TypeYear, table.TypeBit, table.TypeEnum, table.TypeSet:
		return ctx.convertToCode(target, value, source)
	case table.TypeJSON:
		document, isValid := jsondoc.Parse(source.FormatText(ctx, value))
		if !isValid || !source.isIn(familyString|familyJSON) {
			return null, table.ErrInvalidValue
		}
		return newJSON(document), nil
	}
	text := source.FormatText(ctx, value)
	if target.Kind == table.TypeVarChar && len(text) > int(target.Length) {
		// Trailing spaces beyond the length are dropped in every SQL mode.
		excess := utf8.RuneCountInString(text) - int(target.Length)
		text = text[:max(len(strings.TrimRight(text, " ")), len(text)-max(excess, 0))]
	}
	return table.NewString(text), nil
}

// readCompleteNumber returns an integer or a decimal. A text must be a number and nothing else.
func (ctx *Context) readCompleteNumber(value table.Value, source *Type, roundsFloat bool) (table.Value, error) {
	value = ctx.unwrapNumber(value, source)
	if value.IsExactNumber() {
		return value, nil
	}
	text := getNumericText(value)
	if value.IsFloat() && roundsFloat {
		text = strconv.FormatFloat(value.Float64(), 'f', 0, 64)
	}
	prefix := findNumericPrefix(text)
	if !prefix.isComplete || prefix.text == "" {
		return null, table.ErrInvalidValue
	}
	decimal, isInRange := prefix.toDecimal()
	if !isInRange {
		return null, table.ErrOutOfRange
	}
	return decimal, nil
}

func (ctx *Context) readCompleteFloat(target *table.Type, value table.Value, source *Type) (table.Value, error) {
	value = ctx.unwrapNumber(value, source)
	var number float64
	if value.Kind() != table.KindString {
		number = getFloat(value)
	} else if prefix := findNumericPrefix(value.Text()); prefix.isComplete && prefix.text != "" {
		number, _ = strconv.ParseFloat(prefix.text, 64) // Beyond the range it is infinite, which the column rejects.
	} else {
		return null, table.ErrInvalidValue
	}
	if target.Kind == table.TypeFloat {
		return table.NewFloat32(float32(number)), nil
	}
	return table.NewFloat64(number), nil
}

// convertToCode converts to the types that are stored as an unsigned number.
func (ctx *Context) convertToCode(target *table.Type, value table.Value, source *Type) (table.Value, error) {
	const maxYear = 2155
	hasMembers := len(target.Members) > 0
	isText := !source.isIn(familyNumber) && (hasMembers || !source.hasMembers())
	switch {
	case !hasMembers && (value.Kind() == table.KindDecimal || value.IsFloat() && target.Kind == table.TypeYear) && getFloat(value) < 0:
		return null, table.ErrOutOfRange // MySQL checks the sign of these numbers before it removes their fraction.
	case value.IsFloat() && target.Kind == table.TypeYear && value.Float64() > maxYear:
		return null, table.ErrOutOfRange
	case value.Kind() == table.KindInt && target.Kind == table.TypeBit:
		return table.NewUint(value.Uint()), nil // A negative integer has 64 bits, as in MySQL.
	case value.IsFloat():
		value = table.NewFloat64(math.Trunc(value.Float64()))
	case value.Kind() == table.KindDecimal && hasMembers:
		value = expr.DivideTruncated(value, table.NewInt(1), 0)
	case target.Kind == table.TypeYear && source.isIn(familyDatetime):
		return table.NewUint(uint64(temporal.ToTime(ctx.getLocalDatetime(value, source)).Year())), nil
	case isText && target.Kind == table.TypeBit:
		content := strings.TrimLeft(source.FormatText(ctx, value), "\x00")
		if len(content) > 8 {
			return null, table.ErrTooLong
		}
		return table.NewUint(new(big.Int).SetBytes([]byte(content)).Uint64()), nil
	case isText && target.Kind != table.TypeYear:
		text := strings.TrimRight(source.FormatText(ctx, value), " ")
		if code, err := target.Parse(text); err == nil {
			return code, nil
		} else if code, err := strconv.ParseUint(text, 10, 64); err == nil {
			return table.NewUint(code), nil
		}
		return null, table.ErrInvalidValue
	}
	number, err := ctx.readCompleteNumber(value, source, true)
	if err != nil {
		return null, err
	}
	code, err := UnsignedType.Convert(number)
	if err != nil {
		return null, table.ErrOutOfRange
	}
	// The number 0 and the text '0000' are the year 0000, but '0' and '00' are 2000.
	if target.Kind == table.TypeYear && code.Uint() < 100 && (code.Uint() > 0 || isText && len(value.Text()) != len("0000")) {
		return table.NewUint(uint64(temporal.ExpandYear(code.Int()))), nil
	}
	return code, nil
}
