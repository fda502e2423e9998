package table

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// HoldsText reports whether the text form of a value can have any characters.
func (columnType *Type) HoldsText() bool {
	return columnType.IsCharacterString() || columnType.Kind == TypeEnum || columnType.Kind == TypeSet || columnType.Kind == TypeJSON
}

// ParsePrintableText is the inverse of AppendPrintableText for non-NULL values. It refuses a number or time
// that the type would round, because a proof would then answer another question.
func (columnType *Type) ParsePrintableText(text string) (Value, error) {
	if digits, isHex := strings.CutPrefix(text, "0x"); isHex && columnType.IsBinaryString() {
		content, err := hex.DecodeString(digits)
		if err != nil {
			return Value{}, err
		}
		text = string(content)
	}
	value, err := columnType.Parse(text)
	if err == nil && columnType.isRounded(text, value) {
		return Value{}, fmt.Errorf("%w: it would be rounded to %s", ErrInvalidValue, columnType.FormatValue(value))
	}
	return value, err
}

func (columnType *Type) isRounded(text string, parsed Value) bool {
	exact := parsed
	if number, err := ParseDecimal(text); err == nil && (columnType.IsInteger() || columnType.Kind == TypeDecimal) {
		exact = number
	} else if datetime, isValid := ParseDatetime(text); isValid && parsed.Kind() == KindDatetime {
		exact = datetime
	} else if duration, isValid := ParseTime(text); isValid && parsed.Kind() == KindTime {
		exact = duration
	}
	return Compare(exact, parsed, CollationBinary) != 0
}

// HasAmbiguousText reports whether another value of the type has the same text form as value. That is so for the
// empty SET, and for the SET of only a member whose name is empty.
func (columnType *Type) HasAmbiguousText(value Value) bool {
	return columnType.Kind == TypeSet && slices.Contains(columnType.Members, "") && columnType.FormatValue(value) == ""
}
