package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// With -race, this test fails if sessions share the library's table instances.
func TestSessionsReadInformationSchemaConcurrently(t *testing.T) {
	const sessionCount = 16
	_, started, _ := startNode(t, nil)
	db := started.OpenDB("")
	db.SetMaxIdleConns(sessionCount)
	for _, tableName := range []string{"tables", "statistics", "routines", "key_column_usage"} {
		query := "SELECT COUNT(*) FROM information_schema." + tableName
		actualCounts := make([]int, sessionCount)
		var sessions errgroup.Group
		for index := range actualCounts {
			sessions.Go(func() error { return db.QueryRow(query).Scan(&actualCounts[index]) })
		}
		require.NoError(t, sessions.Wait())
		expected := queryValue[int](t, db, query)
		for _, actual := range actualCounts {
			require.Equal(t, expected, actual, query)
		}
	}
}
