package override

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// bindDateFormat pads %y to two digits, and leaves the other specifiers to the library.
// It also serves DAYNAME, which in the library discards the errors of its argument.
func bindDateFormat(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if name == "dayname" {
		arguments = append(arguments, expression.NewLiteral("%W", types.LongText))
	}
	call, err := bindBuiltIn(ctx, "date_format", []sql.Expression{
		expression.NewGetField(0, types.DatetimeMaxPrecision, "", false), expression.NewGetField(1, types.LongText, "", false),
	})
	arguments[0] = newCoercion(ctx, arguments[0], types.DatetimeMaxPrecision)
	return &Function{Name: name, Arguments: arguments, ResultType: newTextType(ctx.GetCollation()),
		Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
			datetime, format := values[0].Datetime(), values[1].Text()
			if format == "" {
				return table.Value{}, nil
			} else if strings.Contains(format, "%y") {
				format = strings.NewReplacer("%%", "%%", "%y", datetime.Format("06")).Replace(format)
			}
			return Evaluate(ctx, call, sql.Row{datetime, format})
		},
	}, err
}

var (
	compoundSpecifiers = strings.NewReplacer("%%", "%%", "%T", "%H:%i:%s", "%r", "%h:%i:%s %p",
		"%c", "%m", "%e", "%d", "%k", "%H", "%I", "%h", "%l", "%h", "%S", "%s")
	dateSpecifier = regexp.MustCompile(`%[YymdMbWa]`)
	timeSpecifier = regexp.MustCompile(`%[Hhisfp]`)
	// digitCounts has the maximum length of each numeric field.
	digitCounts = map[byte]int{'Y': 4, 'y': 2, 'm': 2, 'd': 2, 'H': 2, 'h': 2, 'i': 2, 's': 2, 'f': 6}
	// wordLayouts has the layout for time.Parse of each alphabetic field.
	wordLayouts = map[byte]string{'M': "January", 'b': "Jan", 'W': "Monday", 'a': "Mon", 'p': "PM"}
)

// bindDateParser is STR_TO_DATE. The library ignores PM, and accepts days that the month does not have.
func bindDateParser(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	target := preciseDatetime
	if literal, isLiteral := arguments[1].(*expression.Literal); isLiteral {
		format := compoundSpecifiers.Replace(fmt.Sprintf("%s", literal.Value()))
		if !strings.Contains(format, "%f") {
			target.Scale = 0
		}
		if !timeSpecifier.MatchString(format) {
			target.Kind = table.TypeDate
		} else if !dateSpecifier.MatchString(format) {
			target.Kind = table.TypeTime
		}
	}
	resultType, err := sqltype.ToLibraryType(&target)
	return &Function{Name: name, Arguments: arguments, ResultType: resultType, Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
		fields, remainder, err := parseDateFields(values[0].Text(), compoundSpecifiers.Replace(values[1].Text()))
		text := fmt.Sprintf("%02d:%02d:%02d.%06d", fields['H'], fields['i'], fields['s'], fields['f'])
		result, isValid := table.ParseTime(text)
		if target.Kind != table.TypeTime {
			result, isValid = table.ParseDatetime(fmt.Sprintf("%04d-%02d-%02d %s", fields['Y'], fields['m'], fields['d'], text))
		}
		if !isValid || fields == nil || fields['H'] > 23 {
			result = table.Value{}
		}
		if err == nil && (result.IsNull() || remainder != "") {
			ctx.Warn(int(wire.CodeWrongValueForFunction), "Incorrect value %v for STR_TO_DATE with the format %v", values[0], values[1])
		}
		return result, err
	}}, err
}

// parseDateFields returns the value of each field by its specifier, or nil if text does not match format.
func parseDateFields(text, format string) (fields map[byte]int, remainder string, _ error) {
	fields = map[byte]int{}
	for {
		if text, format = strings.TrimSpace(text), strings.TrimSpace(format); text == "" || format == "" {
			return fields, text, nil
		}
		if format[0] != '%' || len(format) == 1 {
			if text[0] != format[0] {
				return nil, text, nil
			}
			text, format = text[1:], format[1:]
			continue
		}
		specifier := format[1]
		if digitCounts[specifier] == 0 && wordLayouts[specifier] == "" {
			return nil, text, wire.NewNotSupportedError("the specifier %q in STR_TO_DATE", format[:2])
		}
		size := parseDateField(fields, specifier, text)
		if size == 0 {
			return nil, text, nil
		}
		text, format = text[size:], format[2:]
	}
}

// parseDateField stores the field at the start of text and returns its size, or 0 if it is invalid.
func parseDateField(fields map[byte]int, specifier byte, text string) (size int) {
	if layout := wordLayouts[specifier]; layout != "" {
		size = len(text) - len(strings.TrimLeftFunc(text, unicode.IsLetter))
		parsed, err := time.Parse(layout, strings.ToUpper(text[:size]))
		if fields['H'] += parsed.Hour(); err != nil || specifier == 'p' && fields['h'] == 0 {
			return 0
		} else if specifier == 'M' || specifier == 'b' {
			fields['m'] = int(parsed.Month())
		}
		return size
	}
	size = min(digitCounts[specifier], len(text)-len(strings.TrimLeft(text, "0123456789")))
	number, _ := strconv.Atoi(text[:size]) // It fails only if size is 0.
	switch fields[specifier] = number; {
	case specifier == 'f':
		fields['f'] *= int(math.Pow10(sqltype.MaxFractionDigits - size))
	case specifier == 'y' || specifier == 'Y' && size <= 2:
		fields['Y'] = 1970 + (number+30)%100
	case specifier == 'h' && (number < 1 || number > 12):
		return 0
	case specifier == 'h':
		fields['H'] = number % 12
	}
	return size
}
