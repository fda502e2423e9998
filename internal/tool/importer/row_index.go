package importer

import (
	"cmp"
	"context"
	"database/sql"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowTexts holds a result of formatComparable, or NULL, for each of source.columns.
type rowTexts []sql.NullString

// formatComparable returns the same text for a value from the file and for that value after the server has stored it.
func formatComparable(columnType *table.Type, value table.Value) string {
	if columnType.Kind == table.TypeJSON {
		document, _ := jsondoc.Parse(value.Text())
		return string(document)
	} else if value.IsFloat() && value.Float64() == 0 { // The sign of zero is not stored.
		return "0"
	}
	return columnType.FormatValue(value)
}

// normalizeTexts converts the server's texts in place, and returns them.
func (s *source) normalizeTexts(texts rowTexts) rowTexts {
	for index, text := range texts {
		columnType := &s.schema.Columns[s.columns[index]].Type
		if value, err := columnType.Parse(text.String); err == nil && text.Valid {
			texts[index].String = formatComparable(columnType, value)
		}
	}
	return texts
}

// rowIndex finds rows of the file by their values. It pairs each with at most one row of the table.
type rowIndex struct {
	hash maphash.Hash
	// entries has one or more hashes for each line.
	entries []indexEntry
	// masks has a byte for each column, which is 1 if a row takes the default, so that any value matches.
	masks []string
	// lines is in ascending order, and isMatched has the same indexes.
	lines     []int
	isMatched []bool
}

type indexEntry struct {
	hash uint64
	// row is an index of rowIndex.lines.
	row int
	// matchedCount, in the first entry with a hash, is the number of entries from there on that are known to be matched.
	matchedCount int
}

// indexRows adds each row to the index that chooseIndex returns for its line, unless that is nil. A row is indexed with
// the values that each binding would have stored, because a change of type keeps the old type's rounding and padding.
func (s *source) indexRows(ctx context.Context, bindings []*source, chooseIndex func(line int) *rowIndex) error {
	texts, mask := make(rowTexts, len(s.columns)), make([]byte, len(s.columns))
	fieldIndexes := make([]int, len(s.columns))
	for index, ordinal := range s.columns {
		fieldIndexes[index] = slices.Index(s.header.ordinals, ordinal)
	}
	var boundRow []table.Value
	return s.scanRows(ctx, func(line int, fields []delimited.Field, row []table.Value) error {
		rows := chooseIndex(line)
		if rows == nil {
			return nil
		}
		rows.lines, rows.isMatched = append(rows.lines, line), append(rows.isMatched, false)
		for _, binding := range bindings {
			boundRow = slices.Grow(boundRow[:0], len(binding.schema.Columns))[:len(binding.schema.Columns)]
			if binding != s && len(binding.convertRecord(boundRow, line, fields)) > 0 {
				continue
			}
			for index, ordinal := range s.columns {
				column := &s.schema.Columns[ordinal]
				texts[index], mask[index] = describeValue(column, column, row[ordinal])
				if boundOrdinal := binding.header.ordinals[fieldIndexes[index]]; binding != s && boundOrdinal >= 0 && !boundRow[boundOrdinal].IsNull() {
					texts[index], mask[index] = describeValue(column, &binding.schema.Columns[boundOrdinal], boundRow[boundOrdinal])
				}
			}
			rows.addEntry(texts, mask)
		}
		return nil
	})
}

// describeValue returns the text and the mask in column of a value that was written to original.
func describeValue(column, original *table.Column, value table.Value) (_ sql.NullString, mask byte) {
	if value.IsNull() && (!column.Nullable || column.AutoIncrement) {
		return sql.NullString{}, 1
	} else if value.IsNull() {
		return sql.NullString{}, 0
	} else if column.Type.Equal(&original.Type) {
		return sql.NullString{String: formatComparable(&column.Type, value), Valid: true}, 0
	}
	text := original.Type.FormatValue(value)
	converted, err := column.Type.Parse(text)
	if value.IsFloat() && column.Type.Kind == table.TypeDouble { // The shortest text of a FLOAT denotes another DOUBLE.
		converted = table.NewFloat64(value.Float64())
	}
	if err == nil {
		text = formatComparable(&column.Type, converted)
	}
	return sql.NullString{String: text, Valid: true}, 0
}

// addEntry adds a hash for the last line.
func (rows *rowIndex) addEntry(texts rowTexts, mask []byte) {
	if !slices.Contains(rows.masks, string(mask)) {
		rows.masks = append(rows.masks, string(mask))
	}
	entry := indexEntry{hash: rows.hashRow(texts, string(mask)), row: len(rows.lines) - 1}
	for index := len(rows.entries) - 1; index >= 0 && rows.entries[index].row == entry.row; index-- {
		if rows.entries[index] == entry {
			return
		}
	}
	rows.entries = append(rows.entries, entry)
}

// sortEntries must be called between the last addEntry and the first lookup.
func (rows *rowIndex) sortEntries() {
	slices.SortFunc(rows.entries, func(left, right indexEntry) int {
		return cmp.Or(cmp.Compare(left.hash, right.hash), cmp.Compare(left.row, right.row))
	})
	// A row of the table is paired with the line that leaves the fewest values open.
	slices.SortStableFunc(rows.masks, func(left, right string) int { return strings.Count(left, "\x01") - strings.Count(right, "\x01") })
}

// findEntries returns the entries from the first one that matches texts under mask, or nil.
func (rows *rowIndex) findEntries(texts rowTexts, mask string) []indexEntry {
	index, isFound := slices.BinarySearchFunc(rows.entries, rows.hashRow(texts, mask), func(entry indexEntry, hash uint64) int { return cmp.Compare(entry.hash, hash) })
	if !isFound {
		return nil
	}
	return rows.entries[index:]
}

// findLine returns the first line that matches texts, or 0.
func (rows *rowIndex) findLine(texts rowTexts) int {
	for _, mask := range rows.masks {
		if entries := rows.findEntries(texts, mask); entries != nil {
			return rows.lines[entries[0].row]
		}
	}
	return 0
}

// matchRow pairs a row of the table with an unmatched line, and reports whether there was one.
func (rows *rowIndex) matchRow(texts rowTexts) bool {
	for _, mask := range rows.masks {
		entries := rows.findEntries(texts, mask)
		for entries != nil && entries[0].matchedCount < len(entries) && entries[entries[0].matchedCount].hash == entries[0].hash {
			row := entries[entries[0].matchedCount].row
			if entries[0].matchedCount++; !rows.isMatched[row] {
				rows.isMatched[row] = true
				return true
			}
		}
	}
	return false
}

func (rows *rowIndex) listLines(isMatched bool) (lines []int) {
	for row, line := range rows.lines {
		if rows.isMatched[row] == isMatched {
			lines = append(lines, line)
		}
	}
	return lines
}

func (rows *rowIndex) hashRow(texts rowTexts, mask string) uint64 {
	rows.hash.Reset()
	maphash.WriteComparable(&rows.hash, mask)
	for index, text := range texts {
		if mask[index] == 0 {
			maphash.WriteComparable(&rows.hash, text)
		}
	}
	return rows.hash.Sum64()
}
