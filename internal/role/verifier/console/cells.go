package console

import (
	"encoding/json"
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

// cell is the text of a non-NULL value.
type cell struct {
	Text string `json:"text"`
	// IsSealed says that Text stands for a confidential or erased value. Stored text can look the same.
	IsSealed bool `json:"is_sealed,omitempty"`
	// OmitsStart and OmittedEndLength, in characters, describe an excerpt.
	OmitsStart       bool `json:"omits_start,omitempty"`
	OmittedEndLength int  `json:"omitted_end_length,omitempty"`
}

// MarshalJSON encodes a whole, readable value as a string.
func (value cell) MarshalJSON() ([]byte, error) {
	if value == (cell{Text: value.Text}) {
		return json.Marshal(value.Text)
	}
	type members cell
	return json.Marshal(members(value))
}

// formatCells returns one cell per element of listColumns. All are nil if encodedRow is nil.
func (request apiRequest) formatCells(schema *table.Schema, encodedRow []byte) (cells []*cell, err error) {
	values := make([]table.Value, len(schema.Columns))
	if encodedRow != nil {
		if err := schema.DecodeRow(values, encodedRow); err != nil {
			return nil, err
		}
	}
	err = request.openRow(schema, values)
	return formatValues(schema, values), err
}

func formatValues(schema *table.Schema, values []table.Value) (cells []*cell) {
	for ordinal, value := range values {
		switch column := &schema.Columns[ordinal]; {
		case column.Hidden:
		case value.IsNull():
			cells = append(cells, nil)
		default:
			cells = append(cells, &cell{Text: string(column.Type.AppendPrintableText(nil, value)), IsSealed: value.IsSealed()})
		}
	}
	return cells
}

// excerptCell returns at most maxCellBytes of whole from offset on.
func excerptCell(whole *cell, offset int) *cell {
	if whole == nil || offset == 0 && len(whole.Text) <= maxCellBytes {
		return whole
	}
	end := min(len(whole.Text), offset+maxCellBytes)
	return &cell{
		Text: strings.ToValidUTF8(whole.Text[offset:end], ""), IsSealed: whole.IsSealed,
		OmitsStart: offset > 0, OmittedEndLength: utf8.RuneCountInString(strings.ToValidUTF8(whole.Text[end:], "?")),
	}
}

type cellChange struct {
	Column    string `json:"column"`
	Old       *cell  `json:"old"`
	New       *cell  `json:"new"`
	IsChanged bool   `json:"is_changed"`
	// HasOmittedChange says that the values also differ after their excerpts.
	HasOmittedChange bool `json:"has_omitted_change,omitempty"`
}

// compareCells returns the change of one column. Unless the request has "whole", long values become excerpts that
// start near their first difference.
func (request apiRequest) compareCells(column string, oldCell, newCell *cell) cellChange {
	hasBoth := oldCell != nil && newCell != nil
	change := cellChange{Column: column, Old: oldCell, New: newCell, IsChanged: oldCell != newCell && (!hasBoth || *oldCell != *newCell)}
	if request.Has("whole") {
		return change
	}
	offset := 0
	if hasBoth && change.IsChanged && max(len(oldCell.Text), len(newCell.Text)) > maxCellBytes {
		oldText, newText := oldCell.Text, newCell.Text
		for offset < min(len(oldText), len(newText)) && oldText[offset] == newText[offset] {
			offset++
		}
		offset = max(0, offset-differenceContextBytes)
		getOmittedEnd := func(text string) string { return text[min(len(text), offset+maxCellBytes):] }
		change.HasOmittedChange = getOmittedEnd(oldText) != getOmittedEnd(newText)
	}
	change.Old, change.New = excerptCell(oldCell, offset), excerptCell(newCell, offset)
	return change
}
