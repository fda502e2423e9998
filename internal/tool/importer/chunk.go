package importer

import (
	"cmp"
	"context"
	"hash"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A chunk ends at the first of these limits. They determine the idempotency
// keys: after a change, an interrupted import could not be resumed.
const (
	defaultChunkRows = 8192
	chunkBytes       = 2 << 20
)

// chunk holds consecutive rows, which commit in one transaction if the server's limits allow it.
type chunk struct {
	// tuples holds "(...)," for each row. Row i is tuples[offsets[i]:offsets[i+1]], from lines[i].
	tuples  []byte
	offsets []int
	lines   []int
	// digest covers the table's name and all rows up to the chunk's last, but not their
	// spelling in the file. Correcting a later row therefore keeps the digests before it.
	digest []byte
	// initialDigest is the state of the hash before the chunk. Rows [0, i) add hashed[:hashedOffsets[i]] to it.
	initialDigest hash.Cloner
	hashed        []byte
	hashedOffsets []int
	// generatesIDs says that a row needs an AUTO_INCREMENT value.
	generatesIDs bool
	// isFirst says that the chunk begins with the file's first row.
	isFirst bool
}

// computePrefixDigest returns the digest that the chunk would have if it ended before row end.
func (rows *chunk) computePrefixDigest(end int) []byte {
	digest := cloneDigest(rows.initialDigest)
	digest.Write(rows.hashed[:rows.hashedOffsets[end]])
	return digest.Sum(nil)
}

func cloneDigest(digest hash.Cloner) hash.Cloner {
	clone, _ := digest.Clone() // SHA-256 supports it.
	return clone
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

// scanChunks passes the ownership of each chunk to visit. The tuples of keySource determine the digests and boundaries.
func (s *source) scanChunks(ctx context.Context, keySource *source, visit func(*chunk) error) error {
	digest := keySource.newDigest()
	startChunk := func(byteCount int) *chunk {
		return &chunk{tuples: make([]byte, 0, byteCount), offsets: []int{0}, initialDigest: cloneDigest(digest), hashed: make([]byte, 0, byteCount), hashedOffsets: []int{0}}
	}
	keyRow, current := make([]table.Value, len(keySource.schema.Columns)), startChunk(0)
	current.isFirst = true
	finishChunk := func() error {
		finished := current
		digest.Write(finished.hashed)
		finished.digest, current = digest.Sum(nil), startChunk(len(finished.tuples)*9/8)
		return visit(finished)
	}
	autoIncrement := dml.FindAutoIncrement(s.schema)
	err := s.scanRows(ctx, func(line int, fields []delimited.Field, row []table.Value) error {
		tupleStart := len(current.tuples)
		current.tuples = s.appendTuple(current.tuples, row)
		if keySource != s && len(keySource.convertRecord(keyRow, line, fields)) == 0 {
			current.hashed = keySource.appendTuple(current.hashed, keyRow)
		} else {
			current.hashed = append(current.hashed, current.tuples[tupleStart:]...)
		}
		current.hashedOffsets = append(current.hashedOffsets, len(current.hashed))
		current.offsets, current.lines = append(current.offsets, len(current.tuples)), append(current.lines, line)
		current.generatesIDs = current.generatesIDs || autoIncrement >= 0 && row[autoIncrement].IsNull()
		if len(current.lines) < cmp.Or(s.options.chunkRows, defaultChunkRows) && len(current.hashed) < chunkBytes {
			return nil
		}
		return finishChunk()
	})
	if err != nil || len(current.lines) == 0 {
		return err
	}
	return finishChunk()
}
