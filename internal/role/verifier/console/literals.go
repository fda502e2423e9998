package console

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

// normalizeBound removes the white space around each value, except in text columns, where it is significant. It also rewrites
// each date or time that SQL accepts in the form that the table package parses.
func (search *search) normalizeBound(bound []string) []string {
	normalized := slices.Clone(bound)
	for position, text := range bound {
		if columnType := &search.schema.Columns[search.ordinals[position]].Type; !columnType.HoldsText() {
			normalized[position] = normalizeTemporalText(columnType, strings.TrimSpace(text))
		}
	}
	return normalized
}

func normalizeTemporalText(columnType *table.Type, text string) string {
	switch columnType.ValueKind() {
	case table.KindDatetime:
		if parsed, isValid := temporal.ParseDatetime(text); isValid && !parsed.IsTruncated && parsed.HasTime {
			return time.UnixMicro(parsed.Microseconds).UTC().Format("2006-01-02 15:04:05.000000")
		} else if isValid && !parsed.IsTruncated {
			return time.UnixMicro(parsed.Microseconds).UTC().Format(time.DateOnly)
		}
	case table.KindTime:
		if parsed, isValid := temporal.ParseTime(text); isValid && !parsed.IsTruncated && !parsed.HasDate {
			return (&table.Type{Kind: table.TypeTime, Scale: temporal.MaxFractionDigits}).FormatValue(table.NewTime(parsed.Microseconds))
		}
	}
	return text
}

// parseLiteral returns the value with which SQL compares the column, even if its type cannot hold that. For an ENUM or SET it is text.
func parseLiteral(column *table.Column, text string) (table.Value, error) {
	value, err := audit.ParseKeyValue(column, text)
	switch columnType := &column.Type; {
	case err == nil && hasMembers(columnType) && !value.IsNull():
		return table.NewString(columnType.FormatValue(value)), nil
	case err == nil:
	case hasMembers(columnType) && text != "", columnType.IsCharacterString() && errors.Is(err, table.ErrTooLong):
		return table.NewString(text), nil
	case columnType.IsInteger() || columnType.Kind == table.TypeDecimal:
		return table.ParseDecimal(text)
	case columnType.ValueKind() == table.KindDatetime:
		if exact, isValid := table.ParseDatetime(text); isValid {
			return exact, nil
		}
	case columnType.ValueKind() == table.KindTime:
		if exact, isValid := table.ParseTime(text); isValid {
			return exact, nil
		}
	}
	return value, err
}

// widenBounds ends each bound of the query at its first value that the column cannot hold. matchesRow still applies the exact bounds.
func (search *search) widenBounds() {
	from, isAboveAll := search.widenBound(search.query.From, search.from)
	to, _ := search.widenBound(search.query.To, search.to)
	search.isExact = slices.Equal(from, search.query.From) && slices.Equal(to, search.query.To)
	search.query.From, search.query.To, search.isEmpty = from, to, isAboveAll
}

// widenBound replaces such a value with the nearest one of the type, so that no row lies between the two, or else omits it.
// isAboveAll says that the first value exceeds the type's range.
func (search *search) widenBound(bound []string, literals []table.Value) (widened []string, isAboveAll bool) {
	for position, text := range bound {
		column := &search.schema.Columns[search.ordinals[position]]
		if _, err := audit.ParseKeyValue(column, text); err == nil {
			continue
		} else if literals[position].Kind() == table.KindString {
			return bound[:position], false
		}
		nearest, err := column.Type.Convert(literals[position])
		if err != nil {
			if nearest = column.Type.GetMinimum(); table.Compare(literals[position], nearest, column.Type.Collation) > 0 {
				return bound[:position], position == 0
			}
		}
		return append(slices.Clone(bound[:position]), column.Type.FormatValue(nearest)), false
	}
	return bound, false
}
