package importer

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"math/bits"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

// keyPrefix starts every idempotency key. Releases resume each other's imports, so the derivation of keys must not change.
const keyPrefix = "import/v1/"

// keySeries generates the idempotency keys of one import. A key covers the table's name, the column names and all rows
// up to the last one of its transaction, so its receipt proves that this prefix of the file has committed.
type keySeries struct {
	// source reads the file under the table's definition at the start of the import. Its column names and literals are hashed.
	source *source
	// repetition distinguishes deliberate repetitions of an import.
	repetition string
}

// formatKey returns the key of the transaction that inserts rows.
func (series keySeries) formatKey(rows rowRange) string {
	if rows.end < len(rows.lines) {
		return series.formatPartKey(rows)
	}
	return fmt.Sprintf("%s%s/%x", keyPrefix, series.repetition, rows.digest)
}

// formatPartKey returns the key that rows have if their chunk continues after them.
func (series keySeries) formatPartKey(rows rowRange) string {
	return fmt.Sprintf("%s%s/%x/part", keyPrefix, series.repetition, rows.computePrefixDigest(rows.end))
}

// keyedRange is the rows of a transaction and its idempotency key.
type keyedRange struct {
	rowRange
	key string
}

// listCandidates returns the transactions that a run may use for the rows from index start on, longest first.
func (series keySeries) listCandidates(rows *chunk, start int) []keyedRange {
	part := rowRange{rows, start, len(rows.lines)}
	candidates := []keyedRange{{part, series.formatKey(part)}}
	for size := getMaxPartSize(rows, start); size > 0; size /= 2 {
		// A part can end with the chunk if the rows after it were removed from the file.
		if part.end = start + size; part.end <= len(rows.lines) {
			candidates = append(candidates, keyedRange{part, series.formatPartKey(part)})
		}
	}
	return candidates
}

func (s *source) newDigest() hash.Cloner {
	digest := sha256.New().(hash.Cloner)
	fmt.Fprintln(digest, strings.ToLower(s.name.String()))
	for _, ordinal := range s.columns {
		fmt.Fprintln(digest, parse.QuoteIdentifier(s.schema.Columns[ordinal].Name))
	}
	return digest
}

// getMaxPartSize returns the first size to try for the transaction that begins at index start of rows. Further attempts
// halve it. Sizes are powers of two that divide start, so the parts depend neither on later rows nor on where a run began.
func getMaxPartSize(rows *chunk, start int) int {
	if start == 0 {
		return 1 << bits.Len(uint(len(rows.lines)-1))
	}
	return start & -start
}
