package table

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// An encoded row is a sequence of fields in ascending order of column ID. An inserted row has one for
// every column of its schema. A delta has the same encoding, with fields for the assigned columns only.
// A decoded row is a []Value indexed by ordinal. A confidential column has no field, and decodes to a sealed value.

// AppendRow appends the encoding of values, which must be valid for their columns.
func (schema *Schema) AppendRow(buffer []byte, values []Value) []byte {
	for _, ordinal := range schema.ordinalsInIDOrder {
		buffer = AppendField(buffer, schema.Columns[ordinal].ID, values[ordinal])
	}
	return buffer
}

// AppendDelta appends the fields of the columns that columns may contain, except those of the primary key.
func (schema *Schema) AppendDelta(buffer []byte, values []Value, columns ColumnSet) []byte {
	for _, ordinal := range schema.ordinalsInIDOrder {
		if id := schema.Columns[ordinal].ID; columns.MayContain(id) && !schema.IsPrimaryKeyColumn(id) {
			buffer = AppendField(buffer, id, values[ordinal])
		}
	}
	return buffer
}

// AppendField appends one field of a row or delta. The caller appends fields in ascending order of id.
func AppendField(buffer []byte, id ColumnID, value Value) []byte {
	return appendField(buffer, uint64(id), value)
}

// IsPrimaryKeyColumn reports whether the column is part of the primary key.
func (schema *Schema) IsPrimaryKeyColumn(id ColumnID) bool {
	for _, keyColumn := range schema.PrimaryKey {
		if keyColumn == id {
			return true
		}
	}
	return false
}

func (schema *Schema) newMalformedRowError(offset int, reason string) error {
	return fmt.Errorf("row of table %s: %w at offset %d: %s", schema.QualifiedName(), canon.ErrMalformed, offset, reason)
}

const (
	reasonInvalidField = "field is truncated or not in canonical form"
	reasonWrongType    = "field does not match its column's type"
)

// DecodeRow decodes a stored row into values, which must have one element for each column. A column that
// the row lacks gets its fill value, and fields of dropped columns are skipped. Strings alias row.
func (schema *Schema) DecodeRow(values []Value, row []byte) error {
	return schema.DecodeColumns(values, row, AllColumns)
}

// DecodeColumns is DecodeRow for the columns that columns may contain. Other elements stay unchanged.
func (schema *Schema) DecodeColumns(values []Value, row []byte, columns ColumnSet) error {
	offset, isExact := 0, schema.HasExactColumnSets()
	for _, ordinal := range schema.ordinalsInIDOrder {
		column := &schema.Columns[ordinal]
		if !columns.MayContain(column.ID) {
			continue
		}
		values[ordinal], offset = seekValue(row, offset, column)
		if offset < 0 {
			return schema.newUndecodableColumnError(column)
		} else if isExact && columns>>column.ID == 0 {
			break
		}
	}
	if columns.Intersects(schema.confidentialColumns) {
		return schema.decodeSealedValues(values, row, columns)
	}
	return nil
}

// DecodeValue decodes one column of a stored row.
func (schema *Schema) DecodeValue(row []byte, ordinal int) (Value, error) {
	if column := &schema.Columns[ordinal]; schema.isConfidential(column.ID) {
		cell, err := schema.DecodeCellValue(row, schema.GetConfidentialRule(column.ID))
		return column.sealValue(cell), err
	}
	value, offset := seekValue(row, 0, &schema.Columns[ordinal])
	if offset < 0 {
		return Value{}, schema.newUndecodableColumnError(&schema.Columns[ordinal])
	}
	return value, nil
}

func (schema *Schema) newUndecodableColumnError(column *Column) error {
	return fmt.Errorf("row of table %s: %w at or before column %q", schema.QualifiedName(), canon.ErrMalformed, column.Name)
}

// seekValue returns the column's value among the fields of row from offset on, and the offset of the first field with a
// greater tag. That offset is negative if the row is malformed.
func seekValue(row []byte, offset int, column *Column) (_ Value, nextOffset int) {
	for offset < len(row) {
		offset = skipFields(row, offset, uint64(column.ID))
		parsed := parseFieldOrEnd(row, offset)
		switch {
		case parsed.end < 0:
			return Value{}, -1
		case parsed.tag > uint64(column.ID):
			return column.Fill, offset
		case parsed.tag == uint64(column.ID):
			value, isValid := parsed.decodeValue(row, column.Type.ValueKind(), column.Type.Scale)
			if !isValid {
				return Value{}, -1
			}
			return value, parsed.end
		}
		offset = parsed.end
	}
	return column.Fill, offset
}

// ValidateRow checks an untrusted inserted row and decodes it into values. The row must have a valid
// field for each column, except the confidential ones, and no other. The error is a *ColumnError or wraps canon.ErrMalformed.
func (schema *Schema) ValidateRow(values []Value, row []byte) error {
	_, fieldCount, err := schema.validateFields(values, row, true)
	if err == nil && fieldCount != len(schema.ordinalsInIDOrder) {
		return schema.newMalformedRowError(len(row), fmt.Sprintf("%d fields for %d columns", fieldCount, len(schema.ordinalsInIDOrder)))
	}
	return err
}

// ValidateDelta checks an untrusted delta, decodes it into the assigned columns' elements of values and
// returns those columns. It rejects a field of the primary key. Errors are as for ValidateRow.
func (schema *Schema) ValidateDelta(values []Value, delta []byte) (ColumnSet, error) {
	columns, _, err := schema.validateFields(values, delta, false)
	return columns, err
}

func (schema *Schema) validateFields(values []Value, row []byte, allowsPrimaryKey bool) (columns ColumnSet, fieldCount int, err error) {
	var previousTag uint64
	for offset := 0; offset < len(row); fieldCount++ {
		current := parseField(row, offset)
		if current.end < 0 {
			return 0, 0, schema.newMalformedRowError(offset, reasonInvalidField)
		}
		ordinal := schema.GetOrdinal(ColumnID(current.tag))
		if current.tag <= previousTag || current.tag > MaxColumnID || ordinal < 0 || schema.isConfidential(ColumnID(current.tag)) {
			return 0, 0, schema.newMalformedRowError(offset, fmt.Sprintf("column ID %d is unknown, confidential or out of order", current.tag))
		}
		column := &schema.Columns[ordinal]
		if !allowsPrimaryKey && schema.IsPrimaryKeyColumn(column.ID) {
			return 0, 0, schema.newMalformedRowError(offset, fmt.Sprintf("delta assigns primary key column %q", column.Name))
		}
		value, isValid := current.decodeValue(row, column.Type.ValueKind(), column.Type.Scale)
		if !isValid {
			return 0, 0, schema.newMalformedRowError(offset, reasonWrongType)
		}
		if err := column.ValidateValue(value); err != nil {
			return 0, 0, err
		}
		values[ordinal] = value
		columns, previousTag, offset = columns.With(column.ID), current.tag, current.end
	}
	return columns, fieldCount, nil
}

// AppendMergedRow appends row with the fields of a valid delta substituted or added, and without the
// fields of dropped columns. It decodes no value. buffer's spare capacity must not overlap its inputs.
func (schema *Schema) AppendMergedRow(buffer, row, delta []byte) ([]byte, error) {
	rowOffset, deltaOffset := 0, 0
	rowField, deltaField := parseFieldOrEnd(row, 0), parseFieldOrEnd(delta, 0)
	for rowOffset < len(row) || deltaOffset < len(delta) {
		if rowField.end < 0 || deltaField.end < 0 {
			return nil, schema.newMalformedRowError(rowOffset, reasonInvalidField)
		}
		rowTag, deltaTag := rowField.tag, deltaField.tag
		if deltaTag <= rowTag {
			buffer = append(buffer, delta[deltaOffset:deltaField.end]...)
			deltaOffset, deltaField = deltaField.end, parseFieldOrEnd(delta, deltaField.end)
		} else if schema.GetOrdinal(ColumnID(rowTag)) >= 0 || rowTag == importLabel {
			buffer = append(buffer, row[rowOffset:rowField.end]...)
		}
		if rowTag <= deltaTag {
			rowOffset, rowField = rowField.end, parseFieldOrEnd(row, rowField.end)
		}
	}
	return buffer, nil
}

// parseFieldOrEnd represents the end of the input as a field whose tag exceeds all others.
func parseFieldOrEnd(input []byte, offset int) field {
	if offset == len(input) {
		return field{tag: ^uint64(0), end: offset}
	}
	return parseField(input, offset)
}
