package importer

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// keyPrefix starts every idempotency key. Releases resume each other's imports, so the derivation of keys must not change.
const keyPrefix = "import/v1/"

// keySeries generates the idempotency keys of one import.
type keySeries struct {
	// source reads the file under the table's definition at the start of the import. Its column names and literals are hashed.
	source *source
	// repetition distinguishes deliberate repetitions of an import.
	repetition string
}

// formatKey returns the key of the transaction that inserts rows. For a part of a chunk, it does not depend on rows.end.
func (series keySeries) formatKey(rows rowRange) string {
	key := fmt.Sprintf("%s%s/%x", keyPrefix, series.repetition, rows.digest)
	if rows.isPartial() {
		key += "/" + strconv.Itoa(rows.start)
	}
	return key
}

func (s *source) newDigest() hash.Hash {
	digest := sha256.New()
	fmt.Fprintln(digest, strings.ToLower(s.name.String()))
	for _, ordinal := range s.columns {
		fmt.Fprintln(digest, parse.QuoteIdentifier(s.schema.Columns[ordinal].Name))
	}
	return digest
}

// bindEarlierSchema returns a copy of s for the schema before one ALTER TABLE, or nil if that statement added one of s.columns.
func (s *source) bindEarlierSchema(earlier *table.Schema) *source {
	bound, destination := *s, *s.target
	destination.schema = earlier
	bound.target, bound.header.ordinals, bound.columns, bound.uniqueIndexes = &destination, slices.Clone(s.header.ordinals), nil, nil
	for index, ordinal := range s.header.ordinals {
		if ordinal < 0 {
			continue
		}
		earlierOrdinal := earlier.FindOrdinal(s.schema.Columns[ordinal].Name)
		if earlierOrdinal < 0 && len(earlier.Columns) == len(s.schema.Columns) && s.schema.FindOrdinal(earlier.Columns[ordinal].Name) < 0 {
			earlierOrdinal = ordinal
		}
		if earlierOrdinal < 0 {
			return nil
		}
		bound.header.ordinals[index], bound.columns = earlierOrdinal, append(bound.columns, earlierOrdinal)
	}
	slices.Sort(bound.columns)
	return &bound
}
