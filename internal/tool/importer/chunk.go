package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A chunk ends at the first of these limits. They and the text of the statements determine the
// idempotency keys: after a change, an interrupted import could not be resumed.
const (
	defaultChunkRows = 8192
	chunkBytes       = 2 << 20
)

// chunk holds the consecutive rows of one transaction.
type chunk struct {
	// tuples holds "(...)," for each row. Row i is tuples[offsets[i]:offsets[i+1]], from lines[i].
	tuples  []byte
	offsets []int
	lines   []int
	// digest covers the table, the columns and all rows up to the chunk's last, but not their
	// spelling in the file. Correcting a later row therefore keeps the digests before it.
	digest []byte
	// generatesIDs says that a row needs an AUTO_INCREMENT value.
	generatesIDs bool
	// conditions has an SQL condition that matches each of the first sampleRowCount rows.
	conditions []string
}

// formatInsert returns the statement for the rows [start, end) of rows.
func (s *source) formatInsert(rows *chunk, start, end int) string {
	var names, assignments []string
	for _, ordinal := range s.columns {
		name := parse.QuoteIdentifier(s.schema.Columns[ordinal].Name)
		names = append(names, name)
		if !s.schema.IsPrimaryKeyColumn(s.schema.Columns[ordinal].ID) {
			assignments = append(assignments, name+"=VALUES("+name+")")
		}
	}
	suffix := ""
	if s.options.UpdatesExisting {
		suffix = " ON DUPLICATE KEY UPDATE " + cmp.Or(strings.Join(assignments, ","), names[0]+"="+names[0])
	}
	return "INSERT INTO " + s.name.String() + " (" + strings.Join(names, ",") + ") VALUES " + string(rows.tuples[rows.offsets[start]:rows.offsets[end]-len(",")]) + suffix
}

// scanChunks passes the ownership of each chunk to visit.
func (s *source) scanChunks(ctx context.Context, visit func(*chunk) error) error {
	digest := sha256.New()
	fmt.Fprintln(digest, strings.ToLower(s.name.String()))
	for _, ordinal := range s.columns {
		fmt.Fprintln(digest, parse.QuoteIdentifier(s.schema.Columns[ordinal].Name))
	}
	row, current := make([]table.Value, len(s.schema.Columns)), &chunk{offsets: []int{0}}
	finishChunk := func() error {
		finished := current
		digest.Write(finished.tuples)
		finished.digest = digest.Sum(nil)
		current = &chunk{tuples: slices.Grow([]byte(nil), len(finished.tuples)*9/8), offsets: []int{0}}
		return visit(finished)
	}
	autoIncrement := dml.FindAutoIncrement(s.schema)
	err := s.scanRecords(ctx, func(line int, fields []delimited.Field) error {
		if problems := s.convertRecord(row, line, fields); len(problems) > 0 {
			return newContentError("the file changed during the import: %w", errors.Join(problems...))
		}
		separator := byte('(')
		for _, ordinal := range s.columns {
			current.tuples, separator = appendLiteral(append(current.tuples, separator), &s.schema.Columns[ordinal], row[ordinal]), ','
		}
		current.tuples = append(current.tuples, "),"...)
		current.offsets, current.lines = append(current.offsets, len(current.tuples)), append(current.lines, line)
		current.generatesIDs = current.generatesIDs || autoIncrement >= 0 && row[autoIncrement].IsNull()
		if len(current.conditions) < sampleRowCount {
			current.conditions = append(current.conditions, s.formatCondition(row))
		}
		if len(current.lines) < cmp.Or(s.options.chunkRows, defaultChunkRows) && len(current.tuples) < chunkBytes {
			return nil
		}
		return finishChunk()
	})
	if err != nil || len(current.lines) == 0 {
		return err
	}
	return finishChunk()
}
