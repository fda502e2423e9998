package override

import (
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// characterFunctions replace functions that the library computes on bytes instead of characters.
var characterFunctions = map[string]func(arguments []string, collation sql.CollationID) table.Value{
	"lpad":   func(arguments []string, _ sql.CollationID) table.Value { return padText(arguments, true) },
	"rpad":   func(arguments []string, _ sql.CollationID) table.Value { return padText(arguments, false) },
	"locate": locateText,
	"insert": insertText,
}

// parseCount limits a number to a range in which sums cannot overflow.
func parseCount(text string) int {
	number, _ := sqltype.ToFloat(types.LongText, table.NewString(text))
	return int(math.Round(max(math.MinInt32, min(number, math.MaxInt32))))
}

func padText(arguments []string, padsLeft bool) table.Value {
	text, length, unit := []rune(arguments[0]), parseCount(arguments[1]), []rune(arguments[2])
	switch {
	case length < 0:
		return table.Value{}
	case length <= len(text):
		return table.NewString(string(text[:length]))
	case len(unit) == 0:
		return table.NewString("")
	}
	missingCount := length - len(text)
	padding := strings.Repeat(arguments[2], missingCount/len(unit)) + string(unit[:missingCount%len(unit)])
	if padsLeft {
		return table.NewString(padding + arguments[0])
	}
	return table.NewString(arguments[0] + padding)
}

func locateText(arguments []string, collation sql.CollationID) table.Value {
	needle, text, start, getWeight := []rune(arguments[0]), []rune(arguments[1]), 0, collation.Sorter()
	if len(arguments) > 2 {
		start = parseCount(arguments[2]) - 1
	}
	for ; start >= 0 && start+len(needle) <= len(text); start++ {
		if slices.EqualFunc(text[start:start+len(needle)], needle, func(left, right rune) bool { return getWeight(left) == getWeight(right) }) {
			return table.NewInt(int64(start) + 1)
		}
	}
	return table.NewInt(0)
}

func insertText(arguments []string, _ sql.CollationID) table.Value {
	text, start, length := []rune(arguments[0]), parseCount(arguments[1])-1, parseCount(arguments[2])
	if start < 0 || start >= len(text) {
		return table.NewString(arguments[0])
	}
	if length < 0 || length > len(text)-start {
		length = len(text) - start
	}
	return table.NewString(string(text[:start]) + arguments[3] + string(text[start+length:]))
}
