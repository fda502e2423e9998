package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A chunk ends at the first of these limits.
const (
	defaultChunkRows = 8192
	chunkBytes       = 2 << 20
)

// chunk holds consecutive rows, which commit in one transaction.
type chunk struct {
	// tuples holds "(...)," for each row. Row i is tuples[offsets[i]:offsets[i+1]], from lines[i].
	tuples  []byte
	offsets []int
	lines   []int
	// end is the file's rows up to the chunk's last.
	end prefix
	// generatesIDs says that a row needs an AUTO_INCREMENT value.
	generatesIDs bool
}

// formatInsert returns a statement for the rows [start, end) of rows, where start < end <= maxEnd.
func (s *source) formatInsert(rows *chunk, start, maxEnd int) (statement string, end int) {
	var names []string
	for _, ordinal := range s.columns {
		names = append(names, parse.QuoteIdentifier(s.schema.Columns[ordinal].Name))
	}
	// The rows before boundary overwrite the primary key of a row that they match by another key.
	boundary, _ := slices.BinarySearch(rows.lines, s.lastKeyAssignmentLine+1)
	end, suffix := maxEnd, ""
	if start < boundary {
		end = min(end, boundary)
	}
	if s.options.UpdatesExisting {
		suffix = " ON DUPLICATE KEY UPDATE " + s.formatAssignments(names, start < boundary)
	}
	tuples := rows.tuples[rows.offsets[start] : rows.offsets[end]-len(",")]
	return "INSERT INTO " + s.name.String() + " (" + strings.Join(names, ",") + ") VALUES " + string(tuples) + suffix, end
}

// formatAssignments takes the quoted names of s.columns.
func (s *source) formatAssignments(names []string, includesPrimaryKey bool) string {
	var assignments []string
	for index, name := range names {
		if includesPrimaryKey || !s.schema.IsPrimaryKeyColumn(s.schema.Columns[s.columns[index]].ID) {
			assignments = append(assignments, name+"=VALUES("+name+")")
		}
	}
	return cmp.Or(strings.Join(assignments, ","), names[0]+"="+names[0])
}

func (s *source) appendTuple(buffer []byte, row []table.Value) []byte {
	separator := byte('(')
	for _, ordinal := range s.columns {
		buffer, separator = appendLiteral(append(buffer, separator), &s.schema.Columns[ordinal], row[ordinal]), ','
	}
	return append(buffer, "),"...)
}

// scanChunks passes the ownership of each chunk after the first skippedCount rows to visit.
func (s *source) scanChunks(ctx context.Context, skippedCount, maxRowCount int, visit func(*chunk) error) error {
	hasher, rowCount, current := newRowHasher(), 0, &chunk{offsets: []int{0}}
	finishChunk := func() error {
		finished := current
		finished.end = prefix{RowCount: rowCount, Digest: hasher.getDigest(), lastLine: finished.lines[len(finished.lines)-1]}
		current = &chunk{tuples: make([]byte, 0, len(finished.tuples)*9/8), offsets: []int{0}}
		return visit(finished)
	}
	row, autoIncrement := make([]table.Value, len(s.schema.Columns)), dml.FindAutoIncrement(s.schema)
	err := s.scanRecords(ctx, func(line int, fields []delimited.Field) error {
		hasher.addRecord(fields, s.ignoresQuotes(fields))
		if rowCount++; rowCount <= skippedCount {
			return nil
		} else if problems := s.convertRecord(row, line, fields); len(problems) > 0 {
			return newContentError("%w", errors.Join(problems...))
		}
		current.tuples = s.appendTuple(current.tuples, row)
		current.offsets, current.lines = append(current.offsets, len(current.tuples)), append(current.lines, line)
		current.generatesIDs = current.generatesIDs || autoIncrement >= 0 && row[autoIncrement].IsNull()
		if len(current.lines) < maxRowCount && len(current.tuples) < chunkBytes {
			return nil
		}
		return finishChunk()
	})
	if err != nil || len(current.lines) == 0 {
		return err
	}
	return finishChunk()
}

// insertRows passes statements for the rows [start, end) to execute. It halves one that exceeds the node's memory limit.
func (s *source) insertRows(rows *chunk, start, end int, execute func(statement string) error) error {
	for maxRowCount := end - start; start < end; {
		statement, statementEnd := s.formatInsert(rows, start, min(start+maxRowCount, end))
		switch err := execute(statement); {
		case err == nil:
			start = statementEnd
		case sqlclient.GetErrorNumber(err) == statementLimitNumber && statementEnd-start > 1:
			maxRowCount = (statementEnd - start) / 2
		default:
			return err
		}
	}
	return nil
}
