package sqltest

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExecuteAll runs statements in order and fails the test at the first error.
func ExecuteAll(t testing.TB, db *sql.DB, statements ...string) {
	t.Helper()
	for _, text := range statements {
		_, err := db.Exec(text)
		require.NoError(t, err, text)
	}
}
