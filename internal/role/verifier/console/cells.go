package console

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	maxCellBytes = 2048
	// differenceContextBytes is how much unchanged text precedes the first difference in an excerpt.
	differenceContextBytes = 40
)

func listColumns(schema *table.Schema) (names []string) {
	for _, column := range schema.Columns {
		if !column.Hidden {
			names = append(names, column.Name)
		}
	}
	return names
}

// formatCells returns one cell per element of listColumns. All are nil if encodedRow is nil.
func (request apiRequest) formatCells(schema *table.Schema, encodedRow []byte) (cells []*string, err error) {
	values := make([]table.Value, len(schema.Columns))
	if encodedRow != nil {
		if err := schema.DecodeRow(values, encodedRow); err != nil {
			return nil, err
		}
	}
	err = request.openRow(schema, values)
	return formatValues(schema, values), err
}

func formatValues(schema *table.Schema, values []table.Value) (cells []*string) {
	for ordinal, value := range values {
		switch column := &schema.Columns[ordinal]; {
		case column.Hidden:
		case value.IsNull():
			cells = append(cells, nil)
		default:
			cells = append(cells, new(string(column.Type.AppendPrintableText(nil, value))))
		}
	}
	return cells
}

// excerptCell returns at most maxCellBytes of cell from offset on, and says what it omits.
func excerptCell(cell *string, offset int) *string {
	if cell == nil || offset == 0 && len(*cell) <= maxCellBytes {
		return cell
	}
	end := min(len(*cell), offset+maxCellBytes)
	excerpt := strings.ToValidUTF8((*cell)[offset:end], "")
	if offset > 0 {
		excerpt = fmt.Sprintf("(unchanged start) …%s", excerpt)
	}
	if end < len(*cell) {
		excerpt = fmt.Sprintf("%s… (%d more characters)", excerpt, utf8.RuneCountInString(strings.ToValidUTF8((*cell)[end:], "?")))
	}
	return &excerpt
}

type cellChange struct {
	Column    string  `json:"column"`
	Old       *string `json:"old"`
	New       *string `json:"new"`
	IsChanged bool    `json:"is_changed"`
}

// compareCells returns the change of one column. The excerpts of long values start near their first difference.
func compareCells(column string, oldCell, newCell *string) cellChange {
	isChanged, offset := oldCell != newCell, 0
	if oldCell != nil && newCell != nil {
		oldText, newText := *oldCell, *newCell
		isChanged = oldText != newText
		if isChanged && max(len(oldText), len(newText)) > maxCellBytes {
			for offset < min(len(oldText), len(newText)) && oldText[offset] == newText[offset] {
				offset++
			}
			offset = max(0, offset-differenceContextBytes)
		}
	}
	change := cellChange{column, excerptCell(oldCell, offset), excerptCell(newCell, offset), isChanged}
	getOmittedEnd := func(text string) string { return text[min(len(text), offset+maxCellBytes):] }
	if oldCell != nil && newCell != nil && getOmittedEnd(*oldCell) != getOmittedEnd(*newCell) {
		change.New = new(*change.New + " (the omitted ends differ)")
	}
	return change
}
