package importer

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/importprogress"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	progressVersion = 1

	readProgressQuery = "SELECT IMPORT_PROGRESS(?, ?)"
	setProgressQuery  = "SELECT SET_IMPORT_PROGRESS(?, ?, ?, ?)"
)

// prefix identifies the first rows of a file.
type prefix struct {
	RowCount int `json:"rows"`
	// Digest is rowHasher's result for those rows.
	Digest string `json:"sha256"`
	// lastLine is the line on which the last of them starts.
	lastLine int
}

// progress is the value of an import's progress row. Later releases resume from it.
type progress struct {
	Version int `json:"version"`
	prefix
	// IsComplete says that the file had no further row.
	IsComplete bool `json:"complete"`
	// TableID, ColumnIDs and Notation are where and how the rows were stored. ColumnIDs has 0 for an ignored field.
	TableID   table.ID         `json:"table_id"`
	ColumnIDs []table.ColumnID `json:"column_ids"`
	Notation
	// RunID names the run that wrote the value, so that it can count the rows of a commit whose reply it lost.
	RunID string `json:"run"`
}

// rowHasher hashes the fields of records, so the result is the same for any encoding, separator, quoting and line end.
type rowHasher struct {
	hash   hash.Hash
	buffer []byte
}

func newRowHasher() *rowHasher { return &rowHasher{hash: sha256.New()} }

func (hasher *rowHasher) addRecord(fields []delimited.Field, ignoresQuotes bool) {
	hasher.buffer = binary.AppendUvarint(hasher.buffer[:0], uint64(len(fields)))
	for _, field := range fields {
		tag := 2 * uint64(len(field.Text))
		if field.IsQuoted && !ignoresQuotes && (field.Text == "" || field.Text == delimited.NullText) { // The quotes make it text instead of NULL.
			tag++
		}
		hasher.buffer = append(binary.AppendUvarint(hasher.buffer, tag), field.Text...)
	}
	hasher.hash.Write(hasher.buffer)
}

func (hasher *rowHasher) getDigest() string { return hex.EncodeToString(hasher.hash.Sum(nil)) }

// readPrefix returns the first rowCount rows, or all if the file has fewer.
func (s *source) readPrefix(ctx context.Context, rowCount int) (result prefix, _ error) {
	hasher := newRowHasher()
	err := s.scanRecords(ctx, func(line int, fields []delimited.Field) error {
		if result.RowCount == rowCount {
			return io.EOF
		}
		hasher.addRecord(fields, s.ignoresQuotes(fields))
		result.RowCount, result.lastLine = result.RowCount+1, line
		return nil
	})
	if result.Digest = hasher.getDigest(); errors.Is(err, io.EOF) {
		err = nil
	}
	return result, err
}

// listColumnIDs returns the column of each field, or 0.
func (s *source) listColumnIDs(status *importprogress.Status) []table.ColumnID {
	ids := make([]table.ColumnID, len(s.header.ordinals))
	for index, ordinal := range s.header.ordinals {
		if ordinal >= 0 {
			ids[index] = status.ColumnIDs[s.schema.Columns[ordinal].Name]
		}
	}
	return ids
}

// checkTable fails unless status describes the table and the columns against which the file was validated.
func (s *source) checkTable(status *importprogress.Status) error {
	if status.TableID != s.initialStatus.TableID || !slices.Equal(s.listColumnIDs(status), s.listColumnIDs(&s.initialStatus)) {
		return fmt.Errorf("%s was truncated or recreated, or its columns changed, after the import started", s.name)
	}
	return nil
}

// listProgressArguments returns the arguments of setProgressQuery.
func (l *loader) listProgressArguments(expectedToken []byte, rows prefix) []any {
	value, _ := json.Marshal(progress{ // Its types cannot fail.
		Version: progressVersion, prefix: rows, IsComplete: rows.RowCount == l.rowCount,
		TableID: l.initialStatus.TableID, ColumnIDs: l.listColumnIDs(&l.initialStatus), Notation: l.notation, RunID: l.runID,
	})
	return []any{l.formatName(), l.options.Name, base64.StdEncoding.EncodeToString(expectedToken), string(value)}
}

// queryStatus runs readProgressQuery or setProgressQuery.
func queryStatus(ctx context.Context, transaction *client.Transaction, query string, arguments ...any) (status importprogress.Status, _ error) {
	var encoded []byte
	err := transaction.QueryRow(ctx, query, arguments...).Scan(&encoded)
	if sqlclient.GetErrorNumber(err) == unknownFunctionNumber {
		return status, fmt.Errorf("the node cannot store an import's progress; upgrade it, or use its own release's command: %w", err)
	} else if err != nil {
		return status, err
	}
	return status, json.Unmarshal(encoded, &status)
}

// decodeProgress returns a zero value if status has no progress row.
func decodeProgress(status *importprogress.Status) (stored progress, _ error) {
	if status.Value == "" {
		return stored, nil
	} else if err := json.Unmarshal([]byte(status.Value), &stored); err != nil || stored.Version != progressVersion || stored.RowCount < 0 {
		return stored, fmt.Errorf("the import's progress is %.200q, expected version=%d; use the release that began it, or pass --restart", status.Value, progressVersion)
	}
	return stored, nil
}
