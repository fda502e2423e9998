package sqltest

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// QueryText returns a small result as one line: spaces between values, commas between rows, and "-" for NULL.
func QueryText(t testing.TB, db *sql.DB, query string) string {
	t.Helper()
	rows, err := db.Query(query)
	require.NoError(t, err)
	defer rows.Close()
	columns, err := rows.Columns()
	require.NoError(t, err)
	destinations, texts := make([]any, len(columns)), make([]string, len(columns))
	for index := range destinations {
		destinations[index] = new(sql.NullString)
	}
	var lines []string
	for rows.Next() {
		require.NoError(t, rows.Scan(destinations...))
		for index, destination := range destinations {
			texts[index] = "-"
			if value := destination.(*sql.NullString); value.Valid {
				texts[index] = value.String
			}
		}
		lines = append(lines, strings.Join(texts, " "))
	}
	require.NoError(t, rows.Err())
	return strings.Join(lines, ",")
}
