package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// sampleRowCount is the number of rows by which an earlier import is recognized in the table.
const sampleRowCount = 16

// countSamples returns the number of the table's rows that equal each sample of rows. asOfClause may be empty.
func (l *loader) countSamples(ctx context.Context, rows *chunk, minHeight proof.Height, asOfClause string) ([]int, error) {
	counts := make([]int, len(rows.samples))
	var conditions, sums []string
	var destinations []any
	for index, sample := range rows.samples {
		condition := l.formatCondition(sample, l.columns)
		conditions, sums = append(conditions, condition), append(sums, fmt.Sprintf("COALESCE(SUM(%s), 0) AS count%d", condition, index))
		destinations = append(destinations, &counts[index])
	}
	query := "SELECT " + strings.Join(sums, ", ") + " FROM " + l.name.String() + asOfClause + " WHERE " + strings.Join(conditions, " OR ")
	_, err := l.queryRow(ctx, minHeight, query, destinations...)
	return counts, err
}

func countPositive(numbers []int) (count int) {
	for _, number := range numbers {
		if number > 0 {
			count++
		}
	}
	return count
}

// hasAllSamples reports whether counts, the result of countSamples, has a row for each occurrence of each sample.
func (s *source) hasAllSamples(samples [][]table.Value, counts []int) bool {
	expectedCounts := map[string]int{}
	for index, sample := range samples {
		condition := s.formatCondition(sample, s.columns)
		expectedCounts[condition]++
		if counts[index] < expectedCounts[condition] {
			return false
		}
	}
	return true
}

// hasRows reports whether a row of the table satisfies condition.
func (l *loader) hasRows(ctx context.Context, minHeight proof.Height, condition string) (bool, error) {
	return l.queryRow(ctx, minHeight, fmt.Sprintf("SELECT 1 FROM %s WHERE %s LIMIT 1", l.name, condition), new(int))
}

func (l *loader) queryRow(ctx context.Context, minHeight proof.Height, query string, destinations ...any) (exists bool, _ error) {
	rows, err := l.db.QueryAfter(ctx, minHeight, query)
	if err != nil {
		return false, fmt.Errorf("look for the rows of an earlier import: %w", err)
	}
	defer rows.Close()
	if rows.IsStale {
		return false, fmt.Errorf("the node is stale at height %d; use another node", rows.Height)
	} else if !rows.Next() {
		return false, rows.Err()
	}
	return true, rows.Scan(destinations...)
}

// formatCondition matches the values of row at ordinals, except for defaults.
func (s *source) formatCondition(row []table.Value, ordinals []int) string {
	var comparisons []string
	for _, ordinal := range ordinals {
		column, value := &s.schema.Columns[ordinal], row[ordinal]
		switch name := parse.QuoteIdentifier(column.Name); {
		case value.IsNull() && column.Nullable && !column.AutoIncrement:
			comparisons = append(comparisons, name+" IS NULL")
		case value.IsNull():
		case column.Type.Kind == table.TypeJSON:
			comparisons = append(comparisons, name+" = CAST("+parse.QuoteString(value.Text())+" AS JSON)")
		case value.IsFloat(): // A FLOAT is compared as a DOUBLE.
			comparisons = append(comparisons, name+" = "+strconv.FormatFloat(value.Float64(), 'e', -1, 64))
		default:
			comparisons = append(comparisons, name+" = "+string(appendLiteral(nil, column, value)))
		}
	}
	return cmp.Or(strings.Join(comparisons, " AND "), "TRUE")
}

// formatKeyCondition matches the rows that have the first unique key of one of samples.
func (s *source) formatKeyCondition(samples [][]table.Value) string {
	var conditions []string
	for _, sample := range samples {
		for _, index := range s.uniqueIndexes {
			if hasKey(sample, index) {
				conditions = append(conditions, s.formatCondition(sample, index.Ordinals()))
				break
			}
		}
	}
	return strings.Join(conditions, " OR ")
}

func hasKey(row []table.Value, index *table.Index) bool {
	return !slices.ContainsFunc(index.Ordinals(), func(ordinal int) bool { return row[ordinal].IsNull() })
}
