package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// sampleRowCount is the number of rows by which an earlier import is recognized in the table.
const sampleRowCount = 16

func formatKey(repetition string, rows *chunk) string {
	return fmt.Sprintf("import/v1/%s/%x", repetition, rows.digest)
}

// chooseRepetition continues the newest import that began with the same chunk, unless the user
// asks for another one or its rows are gone.
func (l *loader) chooseRepetition(ctx context.Context, first *chunk) (string, error) {
	if l.options.UpdatesExisting {
		// Repeating an update is harmless, and skipping one is not: the rows may have changed since.
		return rand.Text(), nil
	}
	var newest *client.Receipt
	for repetition := 0; ; repetition++ {
		receipt, err := l.db.FindReceipt(ctx, formatKey(strconv.Itoa(repetition), first))
		if receipt != nil {
			newest = receipt
			continue
		} else if err != nil || newest == nil || l.options.Restarts {
			return strconv.Itoa(repetition), err
		}
		canResume, err := l.canResume(ctx, first, newest)
		if canResume {
			repetition--
		}
		return strconv.Itoa(repetition), err
	}
}

// canResume looks for rows of the earlier import, because its keys outlive DELETE and DROP TABLE.
func (l *loader) canResume(ctx context.Context, first *chunk, earlier *client.Receipt) (bool, error) {
	for _, condition := range first.conditions {
		if exists, err := l.hasRow(ctx, earlier.Height, condition); exists || err != nil {
			return exists, err
		}
	}
	// Starting over is safe if the table is empty or would reject a duplicate.
	if exists, err := l.hasRow(ctx, earlier.Height, "TRUE"); !exists || len(l.uniqueIndexes) > 0 {
		return false, err
	}
	return false, newContentError("the first rows of this file were imported at position %d and have since been changed or removed; pass --restart to import all rows again", earlier.Position)
}

func (l *loader) hasRow(ctx context.Context, minHeight proof.Height, condition string) (bool, error) {
	rows, err := l.db.QueryAfter(ctx, minHeight, "SELECT 1 FROM "+l.name.String()+" WHERE "+condition+" LIMIT 1")
	if err != nil {
		return false, fmt.Errorf("look for the rows of an earlier import: %w", err)
	}
	defer rows.Close()
	if rows.IsStale {
		return false, fmt.Errorf("the node is stale at height %d; use another node", rows.Height)
	}
	return rows.Next(), rows.Err()
}

// formatCondition matches row by a unique key, or else by all values that compare exactly.
func (s *source) formatCondition(row []table.Value) string {
	ordinals := s.columns
	if position := slices.IndexFunc(s.uniqueIndexes, func(index *table.Index) bool { return hasKey(row, index) }); position >= 0 {
		ordinals = s.uniqueIndexes[position].Ordinals()
	}
	var comparisons []string
	for _, ordinal := range ordinals {
		if column, value := &s.schema.Columns[ordinal], row[ordinal]; !value.IsNull() && !value.IsFloat() && column.Type.Kind != table.TypeJSON {
			comparisons = append(comparisons, parse.QuoteIdentifier(column.Name)+" = "+string(appendLiteral(nil, column, value)))
		}
	}
	return cmp.Or(strings.Join(comparisons, " AND "), "TRUE")
}

func hasKey(row []table.Value, index *table.Index) bool {
	return !slices.ContainsFunc(index.Ordinals(), func(ordinal int) bool { return row[ordinal].IsNull() })
}
