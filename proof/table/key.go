package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"strconv"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// A key is the concatenation of its values' encodings. Byte order equals the order of Compare, and no
// value's encoding is a prefix of another's. Keys contain neither the table ID nor the index ID.
//
// The index key of a row covers the index's columns. An index entry is the index key followed, for a
// secondary index, by the primary key.

const (
	keyTagNull   = 0x00
	keyTagString = 0x01
	// keyTagZero is the number 0. A number with an n-byte magnitude has the tag keyTagZero+n, or
	// keyTagZero-n and a complemented magnitude if it is negative.
	keyTagZero        = 0x80
	maxMagnitudeBytes = 28 // 65 decimal digits
	keyTagEnd         = 0xff
)

// MaxKeyLength is the limit on the encoded length of a primary key or an index key.
const MaxKeyLength = 4096

// AppendKeyValue appends the key encoding of value. The value must have the type's kind and scale, except
// that KindInt and KindUint are interchangeable. It need not be within the type's range or length.
func (columnType *Type) AppendKeyValue(buffer []byte, value Value) []byte {
	switch value.kind {
	case KindNull:
		return append(buffer, keyTagNull)
	case KindString:
		return columnType.Collation.appendKey(append(buffer, keyTagString), value.text)
	case KindUint:
		return appendKeyNumber(buffer, false, value.Uint())
	case KindFloat32:
		return appendKeyNumber(buffer, value.number > math.MaxInt32, value.Uint()&math.MaxInt32)
	case KindFloat64:
		return appendKeyNumber(buffer, value.number < 0, value.Uint()&math.MaxInt64)
	}
	if value.text != "" {
		return appendKeyMagnitude(buffer, value.number < 0, value.Bytes())
	}
	return appendKeyNumber(buffer, value.number < 0, getMagnitude(value.number))
}

func appendKeyNumber(buffer []byte, isNegative bool, magnitude uint64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], magnitude)
	return appendKeyMagnitude(buffer, isNegative, encoded[bits.LeadingZeros64(magnitude)/8:])
}

func appendKeyMagnitude(buffer []byte, isNegative bool, magnitude []byte) []byte {
	if !isNegative {
		return append(append(buffer, keyTagZero+byte(len(magnitude))), magnitude...)
	}
	return appendComplement(append(buffer, keyTagZero-byte(len(magnitude))), magnitude)
}

func appendComplement(buffer, content []byte) []byte {
	for _, current := range content {
		buffer = append(buffer, ^current)
	}
	return buffer
}

// AppendPrefixEnd turns prefix, a sequence of whole key values, into the exclusive upper bound of the
// keys that start with it. The same bound is the inclusive lower bound of all greater keys.
func AppendPrefixEnd(prefix []byte) []byte { return append(prefix, keyTagEnd) }

// AppendNotNullStart turns prefix into the inclusive lower bound of the keys whose next value is not NULL.
func AppendNotNullStart(prefix []byte) []byte { return append(prefix, keyTagNull+1) }

// AppendPrimaryKey appends the primary key of a decoded row.
func (schema *Schema) AppendPrimaryKey(buffer []byte, values []Value) []byte {
	return schema.AppendIndexKey(buffer, &schema.primary, values)
}

// AppendIndexKey appends the index key of a decoded row, without the primary key suffix of an entry.
func (schema *Schema) AppendIndexKey(buffer []byte, index *Index, values []Value) []byte {
	for position, ordinal := range index.ordinals {
		buffer = schema.AppendIndexKeyValue(buffer, index, position, values[ordinal])
	}
	return buffer
}

// AppendIndexEntry appends the index key of an encoded row and then primaryKey. With a nil primaryKey it
// gives the index key alone, which for the primary index is the row's primary key.
func (schema *Schema) AppendIndexEntry(buffer []byte, index *Index, primaryKey, row []byte) ([]byte, error) {
	for position, ordinal := range index.ordinals {
		value, err := schema.DecodeValue(row, ordinal)
		if err != nil {
			return nil, err
		}
		buffer = schema.AppendIndexKeyValue(buffer, index, position, value)
	}
	return append(buffer, primaryKey...), nil
}

// AppendIndexKeyValue appends value as the index's column at position, truncated to its prefix length.
func (schema *Schema) AppendIndexKeyValue(buffer []byte, index *Index, position int, value Value) []byte {
	columnType := &schema.Columns[index.ordinals[position]].Type
	if index.PrefixLengths != nil && index.PrefixLengths[position] > 0 {
		value.text = columnType.Collation.truncateText(value.text, int(index.PrefixLengths[position]))
	}
	return columnType.AppendKeyValue(buffer, value)
}

func truncateString(text string, length int, isBinary bool) string {
	if isBinary || len(text) <= length {
		return text[:min(len(text), length)]
	}
	for offset := range text {
		if length == 0 {
			return text[:offset]
		}
		length--
	}
	return text
}

// HasNull reports whether one of the index's columns is NULL in a decoded row. Such a row is exempt from uniqueness.
func (index *Index) HasNull(values []Value) bool {
	for _, ordinal := range index.ordinals {
		if values[ordinal].IsNull() {
			return true
		}
	}
	return false
}

// SplitKey splits key after its first valueCount values. With len(index.Columns), it splits an entry of a
// secondary index into the index key and the primary key.
func SplitKey(key []byte, valueCount int) (prefix, suffix []byte, err error) {
	offset := 0
	for range valueCount {
		length := measureKeyValue(key[offset:])
		if length <= 0 || length > len(key)-offset {
			return nil, nil, fmt.Errorf("key %x: %w at offset %d: expected %d values", key, canon.ErrMalformed, offset, valueCount)
		}
		offset += length
	}
	return key[:offset:offset], key[offset:], nil
}

// measureKeyValue returns the encoded length of the first value of key, or 0 if there is none.
func measureKeyValue(key []byte) int {
	switch {
	case len(key) == 0:
		return 0
	case key[0] == keyTagNull:
		return 1
	case key[0] == keyTagString:
		return bytes.IndexByte(key, stringTerminator) + 1
	}
	if length := getMagnitude(int64(key[0]) - keyTagZero); length <= maxMagnitudeBytes {
		return 1 + int(length)
	}
	return 0
}

// DecodeKey decodes the leading values of an untrusted index key, entry or key prefix: at most one for
// each of the index's columns. Under a case-insensitive collation, a decoded string is equal but not
// necessarily identical to the original.
func (schema *Schema) DecodeKey(index *Index, key []byte) (values []Value, suffix []byte, err error) {
	for _, ordinal := range index.ordinals {
		if len(key) == 0 {
			break
		}
		var encoded []byte
		if encoded, key, err = SplitKey(key, 1); err != nil {
			return nil, nil, err
		}
		column := &schema.Columns[ordinal]
		value, isValid := column.Type.DecodeKeyValue(encoded)
		if !isValid || !bytes.Equal(column.Type.AppendKeyValue(nil, value), encoded) {
			return nil, nil, fmt.Errorf("key value %x: %w for column %q", encoded, canon.ErrMalformed, column.Name)
		}
		values = append(values, value)
	}
	return values, key, nil
}

// DecodeKeyValue decodes one value that SplitKey has separated. Unlike DecodeKey, it does not check that the encoding is canonical.
func (columnType *Type) DecodeKeyValue(encoded []byte) (value Value, isValid bool) {
	kind := columnType.ValueKind()
	switch encoded[0] {
	case keyTagNull:
		return Value{}, true
	case keyTagString:
		text, isValid := columnType.Collation.decodeKey(encoded[1 : len(encoded)-1])
		return NewBytes(text), isValid && kind == KindString
	}
	magnitude, signBit := encoded[1:], uint64(0)
	if encoded[0] < keyTagZero {
		magnitude, signBit = appendComplement(make([]byte, 0, maxMagnitudeBytes), magnitude), 1
	}
	var lowBits uint64
	for _, current := range magnitude {
		lowBits = lowBits<<8 | uint64(current)
	}
	number := int64(lowBits) * (1 - 2*int64(signBit))
	switch {
	case kind == KindUint:
		return NewUint(lowBits), true
	case kind == KindFloat32:
		return Value{kind: kind, number: int64(lowBits&math.MaxInt32 | signBit<<31)}, true
	case kind == KindFloat64:
		return Value{kind: kind, number: int64(lowBits | signBit<<63)}, true
	case kind != KindDecimal:
		return Value{kind: kind, number: number}, kind != KindString
	case len(magnitude) < wordSize:
		return NewDecimal(number, columnType.Scale), true
	}
	coefficient := new(big.Int).SetBytes(magnitude)
	if signBit == 1 {
		coefficient.Neg(coefficient)
	}
	return NewBigDecimal(coefficient, columnType.Scale), true
}

// FormatKey returns a readable form of an index key or entry for messages, such as (7, "EUR").
// It falls back to hexadecimal if the index is unknown or the key does not decode.
func (schema *Schema) FormatKey(id IndexID, key []byte) string {
	index := schema.GetIndex(id)
	if index == nil {
		return fmt.Sprintf("0x%x", key)
	}
	values, _, err := schema.DecodeKey(index, key)
	if err != nil {
		return fmt.Sprintf("0x%x", key)
	}
	text := []byte{'('}
	for position, value := range values {
		if position > 0 {
			text = append(text, ", "...)
		}
		if columnType := &schema.Columns[index.ordinals[position]].Type; value.kind == KindString && !columnType.IsBinaryString() {
			text = strconv.AppendQuote(text, value.text)
		} else {
			text = columnType.AppendPrintableText(text, value)
		}
	}
	return string(append(text, ')'))
}
