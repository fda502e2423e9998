package offline

import (
	"bytes"
	"fmt"
	"io"
	"strings"

	"github.com/vinterhall/vinterdb/proof/table"
)

// NullText stands for NULL in exported CSV and in the key values of a query.
const NullText = `\N`

// csvWriter renders rows as RFC 4180 CSV with LF line ends. Verification compares a file with this
// rendering byte for byte, so it must never change; encoding/csv makes no such promise.
type csvWriter struct {
	output io.Writer
	schema *table.Schema
	// escapesFormulas puts an apostrophe before text that a spreadsheet would evaluate. It also does so
	// before text that starts with an apostrophe, which keeps the rendering reversible.
	escapesFormulas bool
	line, field     []byte
	// hasImportField ends each record of writeHeader and writeRow with the field ledger_imported.
	hasImportField bool
}

func (writer *csvWriter) writeHeader() error {
	for _, column := range writer.schema.Columns {
		if writer.hasImportField {
			column.Name = disambiguateColumnName(&column)
		}
		if !column.Hidden {
			writer.appendText([]byte(column.Name))
		}
	}
	if writer.hasImportField {
		writer.line = append(writer.line, "ledger_imported"...)
	}
	return writer.finishLine()
}

// disambiguateColumnName returns a name that cannot pass for one of the fields that an export adds.
func disambiguateColumnName(column *table.Column) string {
	if strings.HasPrefix(table.FoldName(column.Name), "ledger_") {
		return fmt.Sprintf("%s (column %d)", column.Name, column.ID)
	}
	return column.Name
}

func (writer *csvWriter) writeRow(values []table.Value, isImported bool) error {
	for ordinal, value := range values {
		if column := &writer.schema.Columns[ordinal]; !column.Hidden {
			writer.appendValue(&column.Type, value)
		}
	}
	if writer.hasImportField && isImported {
		writer.line = append(writer.line, '1')
	} else if writer.hasImportField {
		writer.line = append(writer.line, '0')
	}
	return writer.finishLine()
}

// appendValue appends one field and a comma.
func (writer *csvWriter) appendValue(columnType *table.Type, value table.Value) {
	switch {
	case value.IsNull():
		writer.line = append(writer.line, NullText+","...)
	case !columnType.HoldsText() || value.IsSealed():
		writer.line = append(columnType.AppendPrintableText(writer.line, value), ',')
	default:
		writer.field = columnType.AppendText(writer.field[:0], value)
		writer.appendText(writer.field)
	}
}

// appendText appends one field and a comma.
func (writer *csvWriter) appendText(text []byte) {
	// Spreadsheets in some locales split at semicolons and tabs, so those are quoted too.
	isQuoted := len(text) == 0 || string(text) == NullText || bytes.ContainsAny(text, "\",;\t\r\n")
	isQuoted = isQuoted || writer.schema.HasConfidentialColumns() && (bytes.HasPrefix(text, []byte(table.SealedTextPrefix)) || bytes.HasPrefix(text, []byte(table.ErasedTextPrefix)))
	if isQuoted {
		writer.line = append(writer.line, '"')
	}
	if trimmed := bytes.TrimLeft(text, " "); writer.escapesFormulas && len(trimmed) > 0 && strings.IndexByte("=+-@'\t\r\n", trimmed[0]) >= 0 {
		writer.line = append(writer.line, '\'')
	}
	for _, character := range text {
		writer.line = append(writer.line, character)
		if character == '"' {
			writer.line = append(writer.line, '"')
		}
	}
	if isQuoted {
		writer.line = append(writer.line, '"')
	}
	writer.line = append(writer.line, ',')
}

func (writer *csvWriter) finishLine() error {
	_, err := writer.output.Write(append(bytes.TrimSuffix(writer.line, []byte(",")), '\n'))
	writer.line = writer.line[:0]
	return err
}
