package sqlshell

import (
	"bufio"
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/display"
)

// Format selects how result sets are written. All formats write binary values as 0x and hexadecimal digits.
type Format string

const (
	// FormatTable aligns columns under a header, and escapes control characters.
	FormatTable Format = "table"
	// FormatTSV has no header. It escapes backslash, tab, newline, carriage return and NUL as
	// `mariadb --batch` does, except that a single-line JSON object stays valid JSON.
	FormatTSV Format = "tsv"
	// FormatJSON writes one array of objects per result set. Decimals are strings.
	FormatJSON Format = "json"
)

// rowsPerTable bounds the rows that are buffered to find the column widths.
const rowsPerTable = 1000

var tsvEscaper = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`, "\x00", `\0`)

// visitRows calls visit with each row's values: nil, a number or a string.
func visitRows(rows driver.Rows, visit func(values []driver.Value)) (rowCount int64, _ error) {
	values := make([]driver.Value, len(rows.Columns()))
	isBinary := make([]bool, len(values))
	for index := range isBinary {
		typeName := rows.(driver.RowsColumnTypeDatabaseTypeName).ColumnTypeDatabaseTypeName(index)
		isBinary[index] = strings.HasSuffix(typeName, "BINARY") || strings.HasSuffix(typeName, "BLOB") || typeName == "BIT"
	}
	for ; ; rowCount++ {
		if err := rows.Next(values); errors.Is(err, io.EOF) {
			return rowCount, nil
		} else if err != nil {
			return rowCount, err
		}
		for index, value := range values {
			if content, isBytes := value.([]byte); isBytes && isBinary[index] {
				values[index] = fmt.Sprintf("0x%x", content)
			} else if isBytes {
				values[index] = string(content)
			}
		}
		visit(values)
	}
}

func formatCells(values []driver.Value, escape func(string) string) []string {
	cells := make([]string, len(values))
	for index, value := range values {
		cells[index] = "NULL"
		if value != nil {
			cells[index] = escape(fmt.Sprint(value))
		}
	}
	return cells
}

func writeRows(output io.Writer, format Format, rows driver.Rows) (rowCount int64, err error) {
	buffered := bufio.NewWriter(output)
	switch format {
	case FormatTable:
		rowCount, err = writeTables(buffered, rows)
	case FormatJSON:
		rowCount, err = writeJSONArray(buffered, rows)
	default:
		rowCount, err = visitRows(rows, func(values []driver.Value) {
			fmt.Fprintln(buffered, strings.Join(formatCells(values, escapeTSVCell), "\t"))
		})
	}
	return rowCount, errors.Join(err, buffered.Flush())
}

func escapeTSVCell(text string) string {
	if strings.HasPrefix(text, "{") && !strings.ContainsAny(text, "\t\n\r") && json.Valid([]byte(text)) {
		return text
	}
	return tsvEscaper.Replace(text)
}

func writeJSONArray(output io.Writer, rows driver.Rows) (int64, error) {
	separator := "\n"
	fmt.Fprint(output, "[")
	rowCount, err := visitRows(rows, func(values []driver.Value) {
		members := make([]string, len(values))
		for index, column := range rows.Columns() {
			// Strings, nil and finite numbers always encode.
			name, _ := json.Marshal(column)
			value, _ := json.Marshal(values[index])
			members[index] = fmt.Sprintf("%s: %s", name, value)
		}
		fmt.Fprintf(output, "%s  {%s}", separator, strings.Join(members, ", "))
		separator = ",\n"
	})
	if err == nil { // An incomplete result must not look like a complete one.
		fmt.Fprint(output, "\n]\n")
	}
	return rowCount, err
}

func writeTables(output io.Writer, rows driver.Rows) (int64, error) {
	lines := [][]string{nil}
	for _, column := range rows.Columns() {
		lines[0] = append(lines[0], display.EscapeText(column))
	}
	rowCount, err := visitRows(rows, func(values []driver.Value) {
		if len(lines) > rowsPerTable {
			writeTable(output, lines)
			lines = lines[:1]
		}
		lines = append(lines, formatCells(values, display.EscapeText))
	})
	writeTable(output, lines)
	return rowCount, err
}

// writeTable writes lines, of which the first is the header.
func writeTable(output io.Writer, lines [][]string) {
	// A longer value, such as a receipt, is written in full but does not widen its column.
	const maximumWidth = 80
	widths := make([]int, len(lines[0]))
	rules := make([]string, len(widths))
	for index := range widths {
		for _, cells := range lines {
			widths[index] = max(widths[index], min(utf8.RuneCountInString(cells[index]), maximumWidth))
		}
		rules[index] = strings.Repeat("-", widths[index])
	}
	padded := make([]string, len(widths))
	for lineIndex, cells := range lines {
		for index, cell := range cells {
			padded[index] = fmt.Sprintf("%-*s", widths[index], cell)
		}
		padded[len(padded)-1] = cells[len(cells)-1]
		fmt.Fprintln(output, strings.Join(padded, " | "))
		if lineIndex == 0 {
			fmt.Fprintln(output, strings.Join(rules, "-+-"))
		}
	}
}
