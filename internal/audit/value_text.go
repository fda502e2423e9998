package audit

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/proof/table"
)

// NullText stands for NULL in a query's key values and in exported CSV.
const NullText = `\N`

// ParseValue parses NullText, 0x and hexadecimal digits for a binary type, or MySQL's text form.
func ParseValue(columnType *table.Type, text string) (table.Value, error) {
	if text == NullText {
		return table.Value{}, nil
	}
	if digits, isHex := strings.CutPrefix(text, "0x"); isHex && columnType.IsBinaryString() {
		content, err := hex.DecodeString(digits)
		if err != nil {
			return table.Value{}, err
		}
		text = string(content)
	}
	value, err := columnType.Parse(text)
	if err == nil && isRounded(columnType, text, value) {
		return table.Value{}, fmt.Errorf("%w: it would be rounded to %s", table.ErrInvalidValue, columnType.FormatValue(value))
	}
	return value, err
}

// isRounded reports whether parsing changed a number or time, so that a proof would answer another question.
func isRounded(columnType *table.Type, text string, parsed table.Value) bool {
	exact := parsed
	if number, err := table.ParseDecimal(text); err == nil && (columnType.IsInteger() || columnType.Kind == table.TypeDecimal) {
		exact = number
	} else if datetime, isValid := table.ParseDatetime(text); isValid && parsed.Kind() == table.KindDatetime {
		exact = datetime
	}
	return table.Compare(exact, parsed, table.CollationBinary) != 0
}

// AppendValue is the inverse of ParseValue.
func AppendValue(buffer []byte, columnType *table.Type, value table.Value) []byte {
	if value.IsNull() {
		return append(buffer, NullText...)
	}
	return columnType.AppendPrintableText(buffer, value)
}
