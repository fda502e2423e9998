package sqltest

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// QueryRows returns all rows of a result.
func QueryRows(t testing.TB, db *sql.DB, query string) (result [][]sql.NullString) {
	t.Helper()
	rows, err := db.Query(query)
	require.NoError(t, err, "%.1000s", query)
	defer rows.Close()
	columns, err := rows.Columns()
	require.NoError(t, err)
	for rows.Next() {
		values, destinations := make([]sql.NullString, len(columns)), make([]any, len(columns))
		for index := range values {
			destinations[index] = &values[index]
		}
		require.NoError(t, rows.Scan(destinations...))
		result = append(result, values)
	}
	require.NoError(t, rows.Err(), "%.1000s", query)
	return result
}

// QueryText returns a small result as one line: spaces between values, commas between rows, and "-" for NULL.
func QueryText(t testing.TB, db *sql.DB, query string) string {
	t.Helper()
	var lines []string
	for _, row := range QueryRows(t, db, query) {
		texts := make([]string, len(row))
		for index, value := range row {
			texts[index] = "-"
			if value.Valid {
				texts[index] = value.String
			}
		}
		lines = append(lines, strings.Join(texts, " "))
	}
	return strings.Join(lines, ",")
}
