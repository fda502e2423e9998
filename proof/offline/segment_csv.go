package offline

import (
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The fields that precede a table's columns in the CSV files of a database export.
const (
	rowsHeader    = "ledger_version,ledger_imported,"
	changesHeader = "ledger_height,ledger_position,ledger_operation,ledger_previous_version," + rowsHeader
)

// segmentWriter renders a segment. Like csvWriter's, its output must never change.
type segmentWriter struct {
	csvWriter
	isChanges bool
	names     []string
	columnIDs []table.ColumnID
	// ordinals has the position of each of columnIDs in csvWriter.schema, or -1.
	ordinals []int
}

// newSegmentWriter gives a segment of changes the columns of all the table's definitions, each under its last name.
func newSegmentWriter(segment claim.Segment, output io.Writer, escapesFormulas bool) *segmentWriter {
	writer := &segmentWriter{csvWriter: csvWriter{output: output, escapesFormulas: escapesFormulas}, isChanges: segment.Kind == claim.SegmentChanges}
	definitions := segment.Table.Definitions
	if !writer.isChanges {
		definitions = definitions[:1]
	}
	for index, definition := range slices.Backward(definitions) {
		for _, column := range definition.Schema.Columns {
			if column.Hidden || slices.Contains(writer.columnIDs, column.ID) {
				continue
			}
			if index < len(definitions)-1 {
				column.Name = fmt.Sprintf("%s (dropped column %d)", column.Name, column.ID)
			} else {
				column.Name = disambiguateColumnName(&column)
			}
			writer.names, writer.columnIDs = append(writer.names, column.Name), append(writer.columnIDs, column.ID)
		}
	}
	writer.setSchema(definitions[0].Schema)
	return writer
}

func (writer *segmentWriter) setSchema(schema *table.Schema) {
	writer.schema, writer.ordinals = schema, writer.ordinals[:0]
	for _, id := range writer.columnIDs {
		writer.ordinals = append(writer.ordinals, slices.IndexFunc(schema.Columns, func(column table.Column) bool { return column.ID == id }))
	}
}

func (writer *segmentWriter) writeHeader() error {
	if writer.line = []byte(rowsHeader); writer.isChanges {
		writer.line = []byte(changesHeader)
	}
	for _, name := range writer.names {
		writer.appendText([]byte(name))
	}
	return writer.finishLine()
}

func (writer *segmentWriter) appendNumber(number uint64) {
	writer.line = append(strconv.AppendUint(writer.line, number, 10), ',')
}

func (writer *segmentWriter) writeRow(row *claim.ExportedRow) error {
	if row.Schema != writer.schema {
		writer.setSchema(row.Schema)
	}
	if writer.isChanges {
		writer.appendChangeFields(row)
	}
	writer.appendNumber(uint64(row.Index))
	values := row.Values
	switch {
	case row.IsTombstone:
		values, writer.line = decodeKeyColumns(row.Schema, row.Key), append(writer.line, ',')
	case table.IsImportedRow(row.Row):
		writer.appendNumber(1)
	default:
		writer.appendNumber(0)
	}
	for _, ordinal := range writer.ordinals {
		if ordinal < 0 || row.IsTombstone && values[ordinal].IsNull() {
			writer.line = append(writer.line, ',')
		} else {
			writer.appendValue(&row.Schema.Columns[ordinal].Type, values[ordinal])
		}
	}
	return writer.finishLine()
}

func (writer *segmentWriter) appendChangeFields(row *claim.ExportedRow) {
	writer.appendNumber(uint64(row.Height))
	writer.appendNumber(uint64(row.Position))
	switch {
	case row.IsTombstone:
		writer.line = append(writer.line, "delete,"...)
	case row.IsCopy:
		writer.line = append(writer.line, "copy,"...)
	default:
		writer.line = append(writer.line, "write,"...)
	}
	if row.HasPrevious {
		writer.appendNumber(uint64(row.Previous))
	} else {
		writer.line = append(writer.line, ',')
	}
}

// decodeKeyColumns returns a row with the values that a primary key holds exactly. The others are NULL.
func decodeKeyColumns(schema *table.Schema, key []byte) []table.Value {
	row, index := make([]table.Value, len(schema.Columns)), schema.GetIndex(table.PrimaryIndex)
	values, _, err := schema.DecodeKey(index, key)
	for position := 0; err == nil && position < len(values); position++ {
		ordinal, isPrefix := schema.GetOrdinal(index.Columns[position]), index.PrefixLengths != nil && index.PrefixLengths[position] > 0
		if !isPrefix && (values[position].Kind() != table.KindString || schema.Columns[ordinal].Type.Collation.IsByteOrder()) {
			row[ordinal] = values[position]
		}
	}
	return row
}
