package confidential

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// AppendPlaintext appends the padded encoding of the columns of rule. values is a decoded row, whose elements for those
// columns must be valid and not sealed. The length depends only on the schema and on the total length of the strings.
func AppendPlaintext(buffer []byte, schema *table.Schema, rule *table.ConfidentialRule, values []table.Value) []byte {
	start, maxLength := len(buffer), 2
	buffer = canon.AppendCount(buffer, len(rule.Columns))
	for _, id := range rule.Columns {
		ordinal := schema.GetOrdinal(id)
		buffer = values[ordinal].AppendEncoding(canon.AppendUvarint(buffer, id))
		maxLength += measureUvarint(uint64(id)) + measureLargestEncoding(&schema.Columns[ordinal].Type, values[ordinal])
	}
	return append(buffer, make([]byte, start+padLength(maxLength)-len(buffer))...)
}

func measureUvarint(number uint64) int { return (bits.Len64(number|1) + 6) / 7 }

// measureLargestEncoding bounds the encoding of all values of the type, or for a string of those with the length of value.
func measureLargestEncoding(columnType *table.Type, value table.Value) int {
	const maxHeaderLength, maxInt64Digits = 2, 18
	switch kind := columnType.ValueKind(); {
	case kind == table.KindString:
		return 1 + measureUvarint(uint64(len(value.Text()))) + len(value.Text())
	case kind == table.KindDecimal && columnType.Precision > maxInt64Digits:
		return maxHeaderLength + 2 + int(columnType.Precision+1)/2 // Two digits fit in each byte after the length and the sign.
	case kind == table.KindDecimal:
		return maxHeaderLength + binary.MaxVarintLen64
	}
	return 1 + binary.MaxVarintLen64
}

// padLength rounds up to a multiple of 32, or of a sixteenth of the largest power of two that length reaches if that is more.
func padLength(length int) int {
	step := max(32, 1<<bits.Len(uint(length))>>5)
	return (length + step - 1) / step * step
}

// DecodePlaintext sets the elements of values for the columns of rule, or returns an error that wraps ErrInvalidPayload and
// shows no value. lastColumn is that of the payload's cell. Strings alias plaintext.
func DecodePlaintext(values []table.Value, schema *table.Schema, rule *table.ConfidentialRule, lastColumn table.ColumnID, plaintext []byte) error {
	reader := canon.NewReader(plaintext)
	remainingCount, previous := reader.ReadCount(2), table.ColumnID(0)
	readEntry := func() (id table.ColumnID, value table.Value) {
		if remainingCount == 0 || reader.Err() != nil {
			return table.MaxColumnID + 1, value
		}
		id, value = table.ReadColumnID(&reader), table.ReadValue(&reader)
		if id <= previous || id > lastColumn {
			reader.Failf("column ID is out of order or above the cell's last column")
		}
		remainingCount, previous = remainingCount-1, id
		return id, value
	}
	id, value := readEntry()
	for _, expectedID := range rule.Columns {
		for id < expectedID { // The column was dropped.
			id, value = readEntry()
		}
		ordinal := schema.GetOrdinal(expectedID)
		column := &schema.Columns[ordinal]
		if values[ordinal] = column.Fill; id == expectedID {
			values[ordinal] = value
		}
		if reader.Err() == nil && column.ValidateValue(values[ordinal]) != nil {
			return fmt.Errorf("%w: its value does not fit column %q", ErrInvalidPayload, column.Name)
		}
	}
	for remainingCount > 0 && reader.Err() == nil {
		readEntry()
	}
	if padding := reader.ReadRaw(reader.Remaining()); reader.Err() != nil || slices.ContainsFunc(padding, func(pad byte) bool { return pad != 0 }) {
		return fmt.Errorf("%w: its plaintext is malformed", ErrInvalidPayload)
	}
	return nil
}

// HasDroppedColumn reports whether a plaintext that DecodePlaintext accepted has a value for a column outside rule.
func HasDroppedColumn(rule *table.ConfidentialRule, plaintext []byte) bool {
	reader := canon.NewReader(plaintext)
	for range reader.ReadCount(2) {
		if !slices.Contains(rule.Columns, table.ReadColumnID(&reader)) {
			return true
		}
		table.ReadValue(&reader)
	}
	return false
}
