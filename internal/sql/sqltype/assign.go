package sqltype

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/proof/table"
)

// ConvertToType converts the result of an expression to a column type, as an
// assignment does in MySQL's strict mode: it rounds, but never truncates or
// clamps. The error wraps one of the value errors of package table.
func ConvertToType(ctx *sql.Context, target *table.Type, sourceType sql.Type, boxed any) (table.Value, error) {
	if (target.IsInteger() || target.Kind == table.TypeDecimal) && (types.IsEnum(sourceType) || types.IsSet(sourceType)) {
		sourceType = types.Uint64
	}
	value, err := FromLibraryValue(ctx, sourceType, boxed)
	if err != nil || value.IsNull() {
		return value, err
	}
	switch target.Kind {
	case table.TypeTinyInt, table.TypeSmallInt, table.TypeMediumInt, table.TypeInt, table.TypeBigInt:
		if value.IsFloat() {
			value = table.NewFloat64(math.RoundToEven(value.Float64()))
		}
		value, err = convertToExactNumber(sourceType, value)
	case table.TypeDecimal:
		value, err = convertToExactNumber(sourceType, value)
	case table.TypeFloat, table.TypeDouble:
		value, err = convertToFloat(target, sourceType, value)
	case table.TypeDate, table.TypeDatetime, table.TypeTimestamp, table.TypeTime:
		value = convertToTemporal(ctx, target, sourceType, value)
	case table.TypeYear, table.TypeBit, table.TypeEnum, table.TypeSet:
		value, err = convertToCode(target, sourceType, value)
	default:
		value = convertToString(target, sourceType, value)
	}
	if err != nil {
		return table.Value{}, err
	}
	return target.Convert(value)
}

// FormatValue returns the text of the result of an expression of type libraryType.
func FormatValue(libraryType sql.Type, value table.Value) string {
	if value.Kind() == table.KindString {
		return value.Text()
	}
	format, value := ChooseFormat(libraryType, value)
	return format.FormatValue(value)
}

var temporalSeparators = strings.NewReplacer("-", "", ":", "", " ", "")

// unwrapJSONScalar returns the text from which a JSON string or boolean is read as a number.
func unwrapJSONScalar(sourceType sql.Type, text string) string {
	switch {
	case !types.IsJSON(sourceType):
		return text
	case text == "true":
		return "1"
	case text == "false":
		return "0"
	}
	return strings.Trim(text, `"`)
}

// ToExactNumber converts a value that is not NULL to an integer or a decimal. As
// in MySQL, text counts as its numeric prefix; isComplete is false if that is
// not all of it.
func ToExactNumber(sourceType sql.Type, value table.Value) (number table.Value, isComplete bool, err error) {
	if value.IsExactNumber() {
		return value, true, nil
	}
	text := unwrapJSONScalar(sourceType, strings.TrimSpace(FormatValue(sourceType, value)))
	// Some of the library's date functions return their text.
	if value.Kind() == table.KindDatetime || value.Kind() == table.KindTime || types.IsTime(sourceType) && text != "" {
		text = text[:1] + temporalSeparators.Replace(text[1:])
	}
	if len(text) <= table.MaxDecimalScale && strings.Contains(text, ".") {
		if decimal, err := table.ParseDecimal(text); err == nil {
			return decimal, true, nil
		}
	} else if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return table.NewInt(integer), true, nil
	}
	prefix, isTruncated := types.TruncateStringToDouble(text)
	if len(prefix) > 2*maxDecimalExponent {
		return table.Value{}, false, fmt.Errorf("%w: a number of %d characters", table.ErrOutOfRange, len(prefix))
	}
	decimal, _, err := apd.NewFromString(prefix)
	if err != nil {
		return table.Value{}, false, fmt.Errorf("%w: %s", table.ErrOutOfRange, prefix)
	}
	number, err = convertDecimal(decimal)
	return number, !isTruncated && text != "", err
}

func convertToExactNumber(sourceType sql.Type, value table.Value) (table.Value, error) {
	number, isComplete, err := ToExactNumber(sourceType, value)
	if err == nil && !isComplete {
		err = fmt.Errorf("%w: %v is not a number", table.ErrInvalidValue, value)
	}
	return number, err
}

// ToFloat is ToExactNumber for DOUBLE. A number beyond its range becomes infinite.
func ToFloat(sourceType sql.Type, value table.Value) (number float64, isComplete bool) {
	switch value.Kind() {
	case table.KindFloat32, table.KindFloat64:
		return value.Float64(), true
	case table.KindInt:
		return float64(value.Int()), true
	case table.KindDatetime, table.KindTime:
		value, _, _ = ToExactNumber(sourceType, value) // The digits of a date or time always form a number.
	}
	text := unwrapJSONScalar(sourceType, strings.TrimSpace(FormatValue(types.LongText, value)))
	prefix, isTruncated := types.TruncateStringToDouble(text)
	number, err := strconv.ParseFloat(prefix, 64)
	return number, !isTruncated && text != "" && !errors.Is(err, strconv.ErrSyntax)
}

func convertToFloat(target *table.Type, sourceType sql.Type, value table.Value) (table.Value, error) {
	number, isComplete := ToFloat(sourceType, value)
	if !isComplete {
		return table.Value{}, fmt.Errorf("%w: %v is not a number", table.ErrInvalidValue, value)
	}
	if target.Kind == table.TypeFloat {
		return table.NewFloat32(float32(number)), nil
	}
	return table.NewFloat64(number), nil
}

// dateTimeLayouts are the forms that MySQL accepts besides the canonical one.
var dateTimeLayouts = []string{
	"2006-1-2 15:4:5", "2006-1-2T15:4:5", "2006-1-2 15:4", "2006-1-2T15:4", "2006-1-2", "2006/1/2 15:4:5", "2006/1/2",
	"20060102150405", "20060102",
}

// convertToTemporal returns value unchanged if it has no temporal meaning, and
// leaves its rejection to the type's validation.
func convertToTemporal(ctx *sql.Context, target *table.Type, sourceType sql.Type, value table.Value) table.Value {
	const day = 24 * time.Hour
	switch value.Kind() {
	case target.ValueKind():
		return value
	case table.KindDatetime:
		return table.NewTime(value.Datetime().Sub(value.Datetime().Truncate(day)).Microseconds())
	case table.KindTime:
		return table.NewDatetime(ctx.QueryTime().Truncate(day).UnixMicro() + value.Int())
	}
	text := strings.TrimSpace(FormatValue(sourceType, value))
	if parsed, isValid := table.ParseDatetime(text); isValid {
		return convertToTemporal(ctx, target, sourceType, parsed)
	}
	if target.Kind == table.TypeTime {
		return parseTime(text, value)
	}
	for _, layout := range dateTimeLayouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return table.NewDatetime(parsed.Round(time.Microsecond).UnixMicro())
		}
	}
	return value
}

// parseTime accepts hh:mm:ss, hh:mm and hhmmss, and otherwise returns fallback.
func parseTime(text string, fallback table.Value) table.Value {
	digits, _, _ := strings.Cut(strings.TrimPrefix(text, "-"), ".")
	if number, err := strconv.ParseUint(digits, 10, 32); err == nil {
		text = strings.Replace(text, digits, fmt.Sprintf("%d:%02d:%02d", number/10000, number/100%100, number%100), 1)
	} else if strings.Count(text, ":") == 1 {
		text += ":00"
	}
	if parsed, isValid := table.ParseTime(text); isValid {
		return parsed
	}
	return fallback
}

// convertToCode converts to the types that are stored as an unsigned number.
func convertToCode(target *table.Type, sourceType sql.Type, value table.Value) (table.Value, error) {
	if value.Kind() == table.KindString && target.Kind == table.TypeBit {
		value = table.NewBigDecimal(new(big.Int).SetBytes(value.Bytes()[:min(len(value.Bytes()), 9)]), 0)
	} else if value.Kind() == table.KindString && target.Kind != table.TypeYear {
		return target.Parse(strings.TrimRight(value.Text(), " "))
	}
	value, err := convertToExactNumber(sourceType, value)
	if err != nil {
		return table.Value{}, err
	}
	value, err = (&table.Type{Kind: table.TypeBigInt, Unsigned: true}).Convert(value)
	if year := value.Uint(); target.Kind == table.TypeYear && year >= 1 && year <= 99 {
		value = table.NewUint(1970 + (year+30)%100)
	}
	return value, err
}

func convertToString(target *table.Type, sourceType sql.Type, value table.Value) table.Value {
	text := FormatValue(sourceType, value)
	if target.Kind == table.TypeVarChar && len(text) > int(target.Length) {
		// Trailing spaces beyond the length are dropped in every SQL mode.
		excess := utf8.RuneCountInString(text) - int(target.Length)
		text = text[:max(len(strings.TrimRight(text, " ")), len(text)-max(excess, 0))]
	}
	return table.NewString(text)
}
