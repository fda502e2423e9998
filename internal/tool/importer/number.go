package importer

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/vinterhall/vinterdb/proof/table"
)

var typographicReplacer = strings.NewReplacer("\u2212", "-", "\u00a0", " ", "\u202f", " ", "\u2009", " ", "\u2019", "'")

func countLeadingDigits(text string) (count int) {
	for count < len(text) && text[count]-'0' <= 9 {
		count++
	}
	return count
}

func isDigits(text string) bool { return countLeadingDigits(text) == len(text) }

// normalizeNumber returns text in the syntax of strconv.ParseFloat, if it is a number with decimalMark.
func normalizeNumber(text, decimalMark string) (normalized string, isValid bool) {
	sign, exponent := "", ""
	switch last := len(text) - 1; {
	case text[0] == '(' && text[last] == ')':
		sign, text = "-", text[1:last]
	case text[0] == '-':
		sign, text = "-", text[1:]
	case text[0] == '+':
		text = text[1:]
	case text[last] == '-':
		sign, text = "-", text[:last]
	}
	if index := strings.IndexAny(text, "eE"); index >= 0 {
		const exponentBits = 10
		if _, err := strconv.ParseInt(text[index+1:], 10, exponentBits); err != nil {
			return "", false
		}
		text, exponent = text[:index], "e"+text[index+1:]
	}
	if digitCount := countLeadingDigits(text); text[digitCount:] == "." || text[digitCount:] == "," {
		text = text[:digitCount] // An ordinal such as "1." is valid with either mark, so it does not determine the file's.
	}
	whole, fraction, _ := strings.Cut(text, decimalMark)
	whole, isValid = removeThousandsSeparators(whole)
	if !isValid || !isDigits(fraction) || len(whole)+len(fraction) == 0 {
		return "", false
	} else if exponent != "" && !strings.HasPrefix(text, whole) {
		return "", false // A mantissa has no thousands.
	} else if fraction == "" {
		return sign + whole + exponent, true
	}
	return sign + whole + "." + fraction + exponent, true
}

// removeThousandsSeparators accepts only groups of three digits, with one kind of separator.
func removeThousandsSeparators(text string) (digits string, isValid bool) {
	start := countLeadingDigits(text)
	if start == len(text) {
		return text, true
	} else if start == 0 || start > 3 || text[0] == '0' || strings.IndexByte("., '", text[start]) < 0 {
		return "", false
	}
	separator := text[start : start+1]
	for group := range strings.SplitSeq(text[start+1:], separator) {
		if len(group) != 3 || !isDigits(group) {
			return "", false
		}
	}
	return strings.ReplaceAll(text, separator, ""), true
}

// parseNumber takes text that is not empty. It refuses to round an exact number.
func (notation *Notation) parseNumber(columnType *table.Type, text string) (table.Value, error) {
	if suffix := text[countLeadingDigits(text):]; suffix == "" ||
		notation.DecimalMark == "." && suffix[0] == '.' && len(suffix)-1 <= int(columnType.Scale) && isDigits(suffix[1:]) {
		return columnType.Parse(text) // Most numbers need no normalization.
	}
	if strings.ContainsFunc(text, func(character rune) bool { return character > '~' }) {
		text = typographicReplacer.Replace(text)
	}
	if strings.HasSuffix(text, ",-") || strings.HasSuffix(text, ".-") {
		return table.Value{}, errors.New("ends with a dash that may mean zero decimals or a minus sign; replace the dash with 00, or put the sign first")
	}
	number, isValid, isAmbiguous := resolveReading(&notation.DecimalMark, ".", ",", func(mark string) (string, bool) { return normalizeNumber(text, mark) })
	switch {
	case isAmbiguous:
		return table.Value{}, errAmbiguousNumber
	case !isValid && notation.DecimalMark != "" && strings.Trim(text, "+-0123456789., ") == "":
		return table.Value{}, fmt.Errorf("is not a number with the decimal mark %q, which applies to the whole file", notation.DecimalMark)
	case !isValid:
		return table.Value{}, errors.New("is not a number; a cell must have no unit, currency sign or other text")
	case columnType.Kind == table.TypeFloat || columnType.Kind == table.TypeDouble:
		return columnType.Parse(number)
	}
	if strings.Contains(number, "e") {
		// From this length on, spreadsheets shorten numbers such as barcodes when they save a file.
		const shortenedDigitCount = 12
		decimal, _, err := apd.NewFromString(number)
		if err != nil {
			return table.Value{}, table.ErrOutOfRange
		} else if decimal.Exponent > 0 && decimal.NumDigits()+int64(decimal.Exponent) >= shortenedDigitCount {
			return table.Value{}, errors.New("has probably lost digits to exponent notation; format the column as a number without decimals and save the file again")
		}
		number = decimal.Text('f')
	}
	if whole, fraction, _ := strings.Cut(number, "."); len(fraction) > int(columnType.Scale) {
		if strings.TrimRight(fraction[columnType.Scale:], "0") != "" {
			return table.Value{}, fmt.Errorf("has more decimals than %v stores; round it in the file", columnType)
		}
		number = number[:len(whole)+len(".0")+int(columnType.Scale)]
	}
	return columnType.Parse(number)
}
