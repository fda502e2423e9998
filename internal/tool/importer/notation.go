package importer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The values of Notation.DateOrder.
const (
	DayFirst   = "dmy"
	MonthFirst = "mdy"
)

// Notation is how a file spells numbers and dates. An empty field is set by the first value
// that has only one reading, and then binds all other values.
type Notation struct {
	// DecimalMark is "." or ",". The other one may separate thousands.
	DecimalMark string `json:"decimal_mark,omitempty"`
	// DateOrder applies to dates that end with the year.
	DateOrder string `json:"date_order,omitempty"`
	// dateSeparator is that of the date that set DateOrder, or 0 if an option did. A date with another
	// separator comes from another locale, so the order does not apply to it.
	dateSeparator byte
}

// These are returned for a value with two readings while the Notation's field is empty.
var (
	errAmbiguousNumber = errors.New("may have a decimal mark or a thousands separator, and no other number in the file shows which; pass --decimal-mark . or --decimal-mark ,")
	errAmbiguousDate   = errors.New("may start with the day or the month, and no other date with its separator shows which; pass --date-order dmy or --date-order mdy")
)

func (options Options) validate() error {
	switch {
	case !slices.Contains([]string{"", ".", ","}, options.DecimalMark):
		return fmt.Errorf(`--decimal-mark is %q, expected "." or ","`, options.DecimalMark)
	case !slices.Contains([]string{"", DayFirst, MonthFirst}, options.DateOrder):
		return fmt.Errorf("--date-order is %q, expected %s or %s", options.DateOrder, DayFirst, MonthFirst)
	case strings.ContainsAny(options.Separator, "\" \r\n"):
		return fmt.Errorf("--separator %q must not contain a quote, a space or a line end", options.Separator)
	case options.Continues && (options.Restarts || options.UpdatesExisting):
		return errors.New("--continue skips the imported rows, so it excludes --restart and --update")
	case options.IsHistorical && options.UpdatesExisting:
		return errors.New("--historical only inserts, so it excludes --update")
	case options.LastLine < 0:
		return fmt.Errorf("--last-line %d is negative", options.LastLine)
	}
	return nil
}

// resolveReading returns the result of parse under *setting. If that is empty, it tries both
// choices, and stores the choice if only one is valid. Two valid readings that differ are ambiguous.
func resolveReading[T comparable](setting *string, first, second string, parse func(choice string) (T, bool)) (result T, isValid, isAmbiguous bool) {
	if *setting != "" {
		result, isValid = parse(*setting)
		return result, isValid, false
	}
	firstResult, isFirstValid := parse(first)
	secondResult, isSecondValid := parse(second)
	switch {
	case isFirstValid && isSecondValid:
		return firstResult, true, firstResult != secondResult
	case isSecondValid:
		*setting = second
		return secondResult, true, false
	case isFirstValid:
		*setting = first
	}
	return firstResult, isFirstValid, false
}
