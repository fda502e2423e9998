package importer

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

const notUTF8 = `is not UTF-8 text; save the file as "CSV UTF-8"`

var booleanTexts = map[string]string{"true": "1", "yes": "1", "t": "1", "y": "1", "false": "0", "no": "0", "f": "0", "n": "0"}

// convertField returns NULL for a column that is not nullable if it takes its default. An error
// is a predicate whose subject is the field's text.
func (s *source) convertField(column *table.Column, field delimited.Field) (table.Value, error) {
	columnType, text := &column.Type, field.Text
	if !columnType.IsCharacterString() {
		text = strings.TrimSpace(text)
		field.IsNull = field.IsNull || text == "NULL" && columnType.Members == nil
	}
	canBeEmpty := columnType.IsCharacterString() || columnType.Kind == table.TypeSet || text == "" && slices.Contains(columnType.Members, "")
	switch hasFallback := column.Nullable || hasDefault(column); {
	case text != "" && !field.IsNull, text == "" && canBeEmpty && (field.IsQuoted || !hasFallback):
	case hasFallback:
		return table.Value{}, nil
	default:
		return table.Value{}, errors.New("is empty, but the column is NOT NULL and has no default")
	}
	value, err := s.parseValue(columnType, text)
	switch {
	case err == nil:
	case !utf8.ValidString(text):
		err = errors.New(notUTF8)
	case isNumberOrTime(columnType) && strings.ContainsFunc(text, isNonASCIIDigit):
		err = errors.New("has full-width or other non-ASCII digits; replace them with 0 to 9")
	case errors.Is(err, table.ErrTooLong):
		err = fmt.Errorf("is too long for %v", columnType)
	case errors.Is(err, table.ErrOutOfRange):
		err = fmt.Errorf("is out of range for %v", columnType)
	case errors.Is(err, table.ErrInvalidValue):
		err = fmt.Errorf("is not a value of %.200q", columnType)
	}
	return value, err
}

func isNumberOrTime(columnType *table.Type) bool {
	return !columnType.IsCharacterString() && !columnType.IsBinaryString() && columnType.Members == nil && columnType.Kind != table.TypeJSON
}

func isNonASCIIDigit(character rune) bool {
	return character > unicode.MaxASCII && unicode.IsDigit(character)
}

func (s *source) parseValue(columnType *table.Type, text string) (table.Value, error) {
	switch kind := columnType.ValueKind(); {
	case columnType.IsCharacterString():
		return columnType.Parse(text)
	case columnType.Members != nil:
		if value, err := columnType.Parse(text); err == nil {
			return value, nil
		}
		return columnType.Parse(norm.NFC.String(text))
	case columnType.Kind == table.TypeJSON:
		if !json.Valid([]byte(text)) || !utf8.ValidString(text) {
			return table.Value{}, errors.New("is not valid JSON")
		}
		return table.NewString(text), nil
	case columnType.IsBinaryString():
		digits, hasPrefix := strings.CutPrefix(text, "0x")
		content, err := hex.DecodeString(digits)
		if err != nil || !hasPrefix {
			return table.Value{}, errors.New("is not a binary value; expected 0x and pairs of hexadecimal digits")
		}
		return columnType.Convert(table.NewBytes(content))
	case kind == table.KindDatetime || kind == table.KindTime:
		return s.notation.parseTemporal(columnType, text, s.timeZone)
	case columnType.Length == 1: // BOOLEAN or BIT(1)
		if number, isBoolean := booleanTexts[strings.ToLower(text)]; isBoolean {
			text = number
		}
	}
	return s.notation.parseNumber(columnType, text)
}

// appendLiteral appends a result of convertField as SQL.
func appendLiteral(buffer []byte, column *table.Column, value table.Value) []byte {
	switch columnType := &column.Type; {
	case value.IsNull() && !column.Nullable && !column.AutoIncrement:
		return append(buffer, "DEFAULT"...)
	case value.IsNull():
		return append(buffer, "NULL"...)
	case columnType.IsBinaryString():
		return append(hex.AppendEncode(append(buffer, "X'"...), value.Bytes()), '\'')
	case value.Kind() == table.KindString:
		return append(buffer, parse.QuoteString(value.Text())...)
	case columnType.Members != nil:
		return append(buffer, parse.QuoteString(columnType.FormatValue(value))...)
	case value.Kind() == table.KindDatetime || value.Kind() == table.KindTime:
		return append(columnType.AppendText(append(buffer, '\''), value), '\'')
	default:
		return columnType.AppendText(buffer, value)
	}
}
