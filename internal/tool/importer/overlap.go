package importer

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// checkOverlap fails if the rows that state has not committed are another version of an imported file: they repeat most
// rows of one transaction, or most of them repeat inserted rows. Such a file has other idempotency keys.
func (l *loader) checkOverlap(ctx context.Context, state importState, lastHeight proof.Height) error {
	if !l.hasKeylessRow || state.rowCount == l.rowCount {
		return nil
	}
	pending, err := l.indexRows(ctx, state.lastLine)
	if err != nil {
		return err
	}
	overlaps, err := l.findOverlaps(ctx, pending, state, lastHeight)
	if err != nil {
		return err
	}
	equalCount := 0
	for _, position := range slices.Sorted(maps.Keys(overlaps)) {
		current := overlaps[position]
		equalCount += current.equalCount
		// A single equal row, which an application may have inserted, counts only as the start of an extended file.
		repeatsTransaction := 2*current.equalCount > current.insertCount && (current.insertCount > 1 || current.firstLine == pending.firstLine)
		if repeatsTransaction || 2*equalCount > l.rowCount-state.rowCount {
			return newContentError("the transaction at position %d stored %d rows of this file, such as line %d, possibly from another version of this file, and no unique key would reject duplicates; "+
				"remove the imported rows from the file, or pass --restart to import all rows", position, current.equalCount, current.firstLine)
		}
	}
	return nil
}

// overlap says that equalCount of the insertCount rows of a transaction are in the file, from firstLine on.
type overlap struct{ insertCount, equalCount, firstLine int }

// findOverlaps compares pending with the rows that were inserted after state's last transaction and not deleted.
func (l *loader) findOverlaps(ctx context.Context, pending *rowIndex, state importState, lastHeight proof.Height) (map[proof.Position]overlap, error) {
	var position, lastPosition proof.Position
	var operation history.Operation
	if len(state.receipts) > 0 {
		lastPosition = state.receipts[len(state.receipts)-1].Position
	}
	texts := make([]sql.NullString, len(l.columns))
	expressions, destinations := []string{"ledger_position", "ledger_operation"}, []any{&position, &operation}
	for index, ordinal := range l.columns {
		expression := parse.QuoteIdentifier(l.schema.Columns[ordinal].Name)
		if l.schema.Columns[ordinal].Type.Kind == table.TypeBit {
			expression += " + 0"
		}
		expressions, destinations = append(expressions, expression), append(destinations, &texts[index])
	}
	query := fmt.Sprintf("SELECT %s FROM %s WHERE ledger_position > %d AND ledger_height <= %d", strings.Join(expressions, ", "), l.formatChanges(state.getLastHeight()), lastPosition, lastHeight)
	insertCounts, positionsByLine := map[proof.Position]int{}, map[int][]proof.Position{}
	err := l.scanChanges(ctx, max(lastHeight, state.getLastHeight()), query, destinations, &operation, func(operation history.Operation) {
		switch operation {
		case history.OperationInsert:
			insertCounts[position]++
			if line := pending.findLine(texts); line > 0 {
				positionsByLine[line] = append(positionsByLine[line], position)
			}
		case history.OperationDelete:
			if line := pending.findLine(texts); len(positionsByLine[line]) > 0 {
				positionsByLine[line] = positionsByLine[line][1:]
			}
		case history.OperationDropTable, history.OperationCreateTable:
			clear(positionsByLine)
		}
	})
	overlaps := map[proof.Position]overlap{}
	for _, line := range slices.Backward(slices.Sorted(maps.Keys(positionsByLine))) {
		// Each occurrence in the file accounts for one inserted row, the newest first.
		positions := positionsByLine[line]
		for _, position := range positions[max(len(positions)-1-pending.repetitionCounts[line], 0):] {
			overlaps[position] = overlap{insertCounts[position], overlaps[position].equalCount + 1, line}
		}
	}
	return overlaps, err
}

// rowIndex finds rows of the file by the text of their values, in the order of source.columns.
type rowIndex struct {
	*source
	hash maphash.Hash
	// firstLine is that of the first indexed row.
	firstLine int
	// firstLines is indexed by a result of hashRow.
	firstLines map[uint64]int
	// repetitionCounts has the number of later rows that equal the one on a line.
	repetitionCounts map[int]int
	// masks has a byte for each column, which is 1 if a row takes the default, so that any value matches.
	masks []string
}

// indexRows indexes the rows after lastSkippedLine.
func (s *source) indexRows(ctx context.Context, lastSkippedLine int) (*rowIndex, error) {
	rows := &rowIndex{source: s, firstLines: map[uint64]int{}, repetitionCounts: map[int]int{}}
	texts, mask := make([]sql.NullString, len(s.columns)), make([]byte, len(s.columns))
	return rows, s.scanRows(ctx, func(line int, _ []delimited.Field, row []table.Value) error {
		if line <= lastSkippedLine {
			return nil
		}
		rows.firstLine = cmp.Or(rows.firstLine, line)
		for index, ordinal := range s.columns {
			texts[index], mask[index] = sql.NullString{}, 0
			switch column, value := &s.schema.Columns[ordinal], row[ordinal]; {
			case !value.IsNull():
				texts[index] = sql.NullString{String: string(column.Type.AppendText(nil, value)), Valid: true}
			case !column.Nullable || column.AutoIncrement:
				mask[index] = 1
			}
		}
		if !slices.Contains(rows.masks, string(mask)) {
			rows.masks = append(rows.masks, string(mask))
		}
		if hash := rows.hashRow(texts, string(mask)); rows.firstLines[hash] == 0 {
			rows.firstLines[hash] = line
		} else {
			rows.repetitionCounts[rows.firstLines[hash]]++
		}
		return nil
	})
}

// findLine returns the first line of a row that matches texts, or 0.
func (rows *rowIndex) findLine(texts []sql.NullString) int {
	for _, mask := range rows.masks {
		if line := rows.firstLines[rows.hashRow(texts, mask)]; line > 0 {
			return line
		}
	}
	return 0
}

func (rows *rowIndex) hashRow(texts []sql.NullString, mask string) uint64 {
	rows.hash.Reset()
	maphash.WriteComparable(&rows.hash, mask)
	for index, text := range texts {
		if mask[index] == 0 {
			text.String = normalizeText(&rows.schema.Columns[rows.columns[index]].Type, text.String)
			maphash.WriteComparable(&rows.hash, text)
		}
	}
	return rows.hash.Sum64()
}

// normalizeText removes the differences between the server's text for a value and the importer's.
func normalizeText(columnType *table.Type, text string) string {
	switch columnType.Kind {
	case table.TypeFloat: // The text protocol has six digits.
		if number, err := strconv.ParseFloat(text, 32); err == nil {
			return strconv.FormatFloat(number, 'g', 6, 32)
		}
	case table.TypeDecimal:
		if strings.Contains(text, ".") {
			return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
		}
	case table.TypeJSON:
		var document any
		if json.Unmarshal([]byte(text), &document) == nil {
			return fmt.Sprintf("%#v", document)
		}
	}
	return text
}
