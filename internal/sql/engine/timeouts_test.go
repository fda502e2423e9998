package engine_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestClientThatExceedsATimeoutIsDisconnected(t *testing.T) {
	_, origin, db := startNode(t, nil)
	countSessions := func() int { return queryValue[int](t, db, "SELECT COUNT(*) FROM information_schema.processlist") }
	idle, stalled, busy := openSession(origin, ""), openSession(origin, ""), openSession(origin, "")
	sqltest.ExecuteAll(t, idle, "SET wait_timeout = 1")
	sqltest.ExecuteAll(t, stalled, "SET net_write_timeout = 1")
	unread, err := stalled.Query(numbers + "SELECT REPEAT('x', 1000000) FROM numbers")
	require.NoError(t, err)
	defer unread.Close()

	// The timeouts limit waits for the client, not the statement.
	sqltest.ExecuteAll(t, busy, "SET net_read_timeout = 1, net_write_timeout = 1")
	require.Zero(t, queryValue[int](t, busy, "SELECT SLEEP(2) /*"+strings.Repeat(" ", 1<<20)+"*/"))

	require.Eventually(t, func() bool { return countSessions() == 2 }, waitTimeout, 10*time.Millisecond)
	rowCount := 0
	for unread.Next() {
		rowCount++
	}
	require.Error(t, unread.Err(), "after %d rows", rowCount)
}
