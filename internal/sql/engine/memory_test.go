package engine_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// The tests in this file measure the whole process, so they must not be parallel.

func readMemoryStatistics() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return statistics
}

// formatList joins count copies of element, in which # stands for the index.
func formatList(element string, count int) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = strings.ReplaceAll(element, "#", fmt.Sprint(index))
	}
	return strings.Join(elements, ", ")
}

func TestValuesOfOneRowCountTowardTheMemoryLimit(t *testing.T) {
	const valueCount, maxAllocatedBytes = 400, 250_000_000
	_, _, db := startNode(t, func(config *sqlserver.Config) { config.Engine.QueryMemoryLimit = 4 << 20 })
	sqltest.ExecuteAll(t, db, "CREATE TABLE wide (id INT PRIMARY KEY, "+formatList("c# LONGBLOB DEFAULT (REPEAT('x', 1000000))", valueCount)+")",
		"INSERT INTO wide VALUES (1, "+formatList("''", valueCount)+")")
	const value = "REPEAT(_binary'x', 1000000 + id + #)"
	for _, statement := range []string{
		"INSERT INTO wide (id) VALUES (2)",
		"UPDATE wide SET " + formatList("c# = "+value, valueCount),
		"UPDATE wide SET " + formatList("c# = DEFAULT", valueCount) + " WHERE id = 1",
		"SET " + formatList("@a = REPEAT('x', 1000000)", valueCount),
		"SELECT " + formatList(value, valueCount) + " FROM stock",
		"SELECT id FROM stock ORDER BY " + formatList(value, valueCount),
		"SELECT COUNT(*) FROM stock GROUP BY " + formatList(value, valueCount),
		"SELECT " + formatList("MAX("+value+")", valueCount) + " FROM stock",
		"SELECT " + formatList("FIRST_VALUE("+value+") OVER ()", valueCount) + " FROM stock",
		"SELECT RANK() OVER (PARTITION BY " + formatList(value, valueCount) + ") FROM stock",
		"SELECT (" + formatList(value, valueCount) + ") IN (SELECT " + formatList("c#", valueCount) + " FROM wide) FROM stock",
		"SELECT * FROM JSON_TABLE(JSON_ARRAY(REPEAT('x', 1000000)), '$' COLUMNS (" + formatList("c# JSON PATH '$**[0]'", valueCount) + ")) j",
	} {
		before := readMemoryStatistics()
		_, err := db.Exec(statement)
		assert.EqualValues(t, sqlerror.CodeQueryMemoryExceeded, sqlclient.GetErrorNumber(err), "%.80s: %v", statement, err)
		assert.Less(t, int(readMemoryStatistics().TotalAlloc-before.TotalAlloc), maxAllocatedBytes, "%.80s", statement)
	}
}

func TestResultHeaderIsLimited(t *testing.T) {
	_, _, db := startNode(t, nil)
	requireCode(t, db, sqlerror.CodeResultTooLarge, "SELECT "+formatList("id", 4000)+" FROM stock AS "+strings.Repeat("a", 10_000))
}

func TestStatementCacheDoesNotRetainPackets(t *testing.T) {
	const packetCount, packetSize = 20, 4 << 20
	_, origin, _ := startNode(t, nil)
	db, before := openSession(origin, "multiStatements=true"), readMemoryStatistics()
	for index := range packetCount {
		sqltest.ExecuteAll(t, db, fmt.Sprintf("BEGIN /* %s */; SHOW TABLES LIKE 't%d'", strings.Repeat("x", packetSize), index))
	}
	require.Less(t, int(readMemoryStatistics().HeapAlloc)-int(before.HeapAlloc), packetCount*packetSize/2)
}

func TestVariablesAndNamedStatementsShareAMemoryPool(t *testing.T) {
	_, origin, db := startNode(t, func(config *sqlserver.Config) { config.Engine.MemoryPoolBytes = 32 << 20 })
	holder := openSession(origin, "")
	sqltest.ExecuteAll(t, holder, "SET @large = REPEAT('x', 5000000)")
	const assignments = "SET @small = 1, @large = REPEAT('x', 5000000)"
	requireCode(t, db, sqlerror.CodeQueryMemoryExceeded, assignments)
	require.True(t, queryValue[bool](t, db, "SELECT @small IS NULL"))

	sqltest.ExecuteAll(t, holder, "SET @large = NULL", "PREPARE "+strings.Repeat("a", 2_500_000)+" FROM 'DO 1'", "PREPARE "+strings.Repeat("b", 2_500_000)+" FROM 'DO 1'")
	requireCode(t, db, sqlerror.CodeQueryMemoryExceeded, assignments)

	require.NoError(t, holder.Close())
	require.Eventually(t, func() bool {
		_, err := db.Exec(assignments)
		return err == nil
	}, waitTimeout, time.Millisecond)
}
