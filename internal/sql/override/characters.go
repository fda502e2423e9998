package override

import (
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/vinterhall/vinterdb/proof/table"
)

// textFunction takes strings, and integers within the range of convertToCount.
type textFunction func(arguments []table.Value, collation sql.CollationID) table.Value

// textFunctions return a string. The library's versions confuse bytes with characters, or overflow.
var textFunctions = map[string]textFunction{
	"lpad": func(arguments []table.Value, _ sql.CollationID) table.Value { return padText(arguments, true) },
	"rpad": func(arguments []table.Value, _ sql.CollationID) table.Value { return padText(arguments, false) },
	"left": func(arguments []table.Value, collation sql.CollationID) table.Value {
		return sliceText([]table.Value{arguments[0], table.NewInt(1), arguments[1]}, collation)
	},
	"right": func(arguments []table.Value, _ sql.CollationID) table.Value {
		text := []rune(arguments[0].Text())
		return table.NewString(string(text[len(text)-min(max(int(arguments[1].Int()), 0), len(text)):]))
	},
	"reverse": func(arguments []table.Value, _ sql.CollationID) table.Value {
		text := []rune(arguments[0].Text())
		slices.Reverse(text)
		return table.NewString(string(text))
	},
	"repeat": func(arguments []table.Value, _ sql.CollationID) table.Value {
		return table.NewString(strings.Repeat(arguments[0].Text(), max(int(arguments[1].Int()), 0)))
	},
	"space": func(arguments []table.Value, _ sql.CollationID) table.Value {
		return table.NewString(strings.Repeat(" ", max(int(arguments[0].Int()), 0)))
	},
	"replace": func(arguments []table.Value, _ sql.CollationID) table.Value {
		if arguments[1].Text() == "" {
			return arguments[0]
		}
		return table.NewString(strings.ReplaceAll(arguments[0].Text(), arguments[1].Text(), arguments[2].Text()))
	},
	"ltrim": newTrimFunction(strings.CutPrefix), "rtrim": newTrimFunction(strings.CutSuffix), "trim": newTrimFunction(strings.CutPrefix, strings.CutSuffix),
	"substring": sliceText, "substr": sliceText, "mid": sliceText, "substring_index": sliceAtDelimiter, "insert": insertText,
}

// textProperties return an integer.
var textProperties = map[string]textFunction{
	"instr": func(arguments []table.Value, collation sql.CollationID) table.Value {
		return locateText([]table.Value{arguments[1], arguments[0]}, collation)
	},
	"ascii": func(arguments []table.Value, collation sql.CollationID) table.Value {
		if text := arguments[0].Text(); text != "" && collation != sql.Collation_binary {
			return table.NewInt(int64(text[0]))
		}
		return computeCharacterCode(arguments, collation)
	},
	"locate": locateText, "ord": computeCharacterCode, "inet_aton": parseAddress,
}

// newTrimFunction returns a function that removes its second argument, by default a space.
func newTrimFunction(cutFunctions ...func(text, affix string) (string, bool)) textFunction {
	return func(arguments []table.Value, _ sql.CollationID) table.Value {
		text, affix := arguments[0].Text(), append(arguments, table.NewString(" "))[1].Text()
		for _, cut := range cutFunctions {
			for isFound := affix != ""; isFound; {
				text, isFound = cut(text, affix)
			}
		}
		return table.NewString(text)
	}
}

func sliceText(arguments []table.Value, _ sql.CollationID) table.Value {
	text, start := []rune(arguments[0].Text()), int(arguments[1].Int())-1
	if start < 0 {
		start += len(text) + 1
	}
	end := len(text)
	if len(arguments) > 2 {
		end = min(end, start+int(arguments[2].Int()))
	}
	if start < 0 || start >= end {
		return table.NewString("")
	}
	return table.NewString(string(text[start:end]))
}

func sliceAtDelimiter(arguments []table.Value, _ sql.CollationID) table.Value {
	text, delimiter, count := arguments[0].Text(), arguments[1].Text(), int(arguments[2].Int())
	delimiterCount := strings.Count(text, delimiter)
	if delimiter == "" || count == 0 {
		return table.NewString("")
	} else if max(count, -count) > delimiterCount {
		return arguments[0]
	}
	suffix := text
	for range (count + delimiterCount + 1) % (delimiterCount + 1) {
		_, suffix, _ = strings.Cut(suffix, delimiter)
	}
	if count < 0 {
		return table.NewString(suffix)
	}
	return table.NewString(text[:len(text)-len(suffix)-len(delimiter)])
}

func padText(arguments []table.Value, padsLeft bool) table.Value {
	text, length, unit := []rune(arguments[0].Text()), int(arguments[1].Int()), []rune(arguments[2].Text())
	switch {
	case length < 0:
		return table.Value{}
	case length <= len(text):
		return table.NewString(string(text[:length]))
	case len(unit) == 0:
		return table.NewString("")
	}
	missingCount := length - len(text)
	padding := strings.Repeat(arguments[2].Text(), missingCount/len(unit)) + string(unit[:missingCount%len(unit)])
	if padsLeft {
		return table.NewString(padding + arguments[0].Text())
	}
	return table.NewString(arguments[0].Text() + padding)
}

func locateText(arguments []table.Value, collation sql.CollationID) table.Value {
	needle, text, start, getWeight := []rune(arguments[0].Text()), []rune(arguments[1].Text()), 0, collation.Sorter()
	if len(arguments) > 2 {
		start = int(arguments[2].Int()) - 1
	}
	for ; start >= 0 && start+len(needle) <= len(text); start++ {
		if slices.EqualFunc(text[start:start+len(needle)], needle, func(left, right rune) bool { return getWeight(left) == getWeight(right) }) {
			return table.NewInt(int64(start) + 1)
		}
	}
	return table.NewInt(0)
}

func insertText(arguments []table.Value, _ sql.CollationID) table.Value {
	text, start, length := []rune(arguments[0].Text()), int(arguments[1].Int())-1, int(arguments[2].Int())
	if start < 0 || start >= len(text) {
		return arguments[0]
	}
	if length < 0 || length > len(text)-start {
		length = len(text) - start
	}
	return table.NewString(string(text[:start]) + arguments[3].Text() + string(text[start+length:]))
}

// computeCharacterCode returns the bytes of the first character as a big-endian number.
func computeCharacterCode(arguments []table.Value, collation sql.CollationID) table.Value {
	character, size := utf8.DecodeRuneInString(arguments[0].Text())
	if collation == sql.Collation_binary && size > 0 {
		return table.NewInt(int64(character))
	}
	return table.NewInt(new(big.Int).SetBytes(arguments[0].Bytes()[:size]).Int64())
}

// parseAddress accepts the short forms of an IPv4 address too: 127.1 is 127.0.0.1.
func parseAddress(arguments []table.Value, _ sql.CollationID) table.Value {
	var address uint64
	octets := strings.SplitN(arguments[0].Text(), ".", 4)
	for index, text := range octets {
		octet, err := strconv.ParseUint(text, 10, 8)
		if err != nil {
			return table.Value{}
		} else if index < len(octets)-1 {
			octet <<= 24 - 8*index
		}
		address |= octet
	}
	return table.NewInt(int64(address))
}
