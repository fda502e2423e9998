package limits

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// formatList joins count copies of format, in which %[1]d is the index of the copy.
func formatList(format, separator string, count int) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(elements, separator)
}

// BenchmarkKill kills statements near the size limit at evenly spaced times, and reports the longest wait for their end.
func BenchmarkKill(b *testing.B) {
	const killCount = 16
	tested := startReplica(b)
	sqltest.ExecuteAll(b, tested.db, "CREATE TABLE pairs (a INT, b INT, PRIMARY KEY (a, b))")
	for _, statement := range []struct{ name, text string }{
		{"values", "SELECT COUNT(*) FROM pairs WHERE a IN (" + formatList("%[1]d", ",", 900_000) + ")"},
		{"rows", "SELECT COUNT(*) FROM pairs WHERE (a, b) IN (" + formatList("(%[1]d,%[1]d)", ",", 300_000) + ")"},
		{"expressions", "SELECT COUNT(*) FROM pairs WHERE a IN (" + formatList("b+%[1]d", ",", 450_000) + ")"},
	} {
		b.Run(statement.name, func(b *testing.B) {
			conn := tested.WithTest(b).Dial(replicaName, sqlclient.Options{})
			connectionID, err := conn.QueryInt("SELECT CONNECTION_ID()")
			require.NoError(b, err)
			start := time.Now()
			_, err = conn.Exec(statement.text)
			require.NoError(b, err)
			duration, longestWait, interruptedCount := time.Since(start), time.Duration(0), 0
			for index := range time.Duration(killCount) {
				result := make(chan error)
				go func() {
					_, err := conn.Exec(statement.text)
					result <- err
				}()
				time.Sleep(duration * (index + 1) / (killCount + 1))
				start := time.Now()
				sqltest.ExecuteAll(b, tested.db, fmt.Sprint("KILL QUERY ", connectionID))
				if err := <-result; err != nil {
					require.ErrorContains(b, err, "1317")
					longestWait, interruptedCount = max(longestWait, time.Since(start)), interruptedCount+1
				}
			}
			require.Positive(b, interruptedCount)
			b.ReportMetric(float64(duration.Milliseconds()), "statement-ms")
			b.ReportMetric(float64(longestWait.Milliseconds()), "max-kill-ms")
			b.ReportMetric(float64(interruptedCount), "interrupted")
		})
	}
}
