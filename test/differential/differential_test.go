// Package differential runs generated statements on MariaDB and on VinterDB, and requires
// the same rows, affected-row counts and error numbers. The generators avoid the
// differences that docs/sql-compatibility.md lists.
package differential

import (
	"database/sql"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var (
	seedCount      = flag.Uint64("seeds", 4, "number of seeds; four consecutive ones cover both protocols with and without the fast path")
	statementCount = flag.Int("statements", 400, "number of statements per seed")
)

// Every table has the columns id, a, b, d, s and day, in different types.
var tableDefinitions = []string{
	"CREATE TABLE t1 (id INT NOT NULL, a INT, b BIGINT UNSIGNED, d DECIMAL(5,1), s VARCHAR(3), day DATE)",
	"CREATE TABLE t2 (id INT NOT NULL, a INT NOT NULL, b TINYINT, d DECIMAL(6,2) DEFAULT 1.5, s VARCHAR(8), day DATETIME)",
	"CREATE TABLE t3 (id INT, a SMALLINT, b INT, d DECIMAL(5,1), s CHAR(2), day DATE, CHECK (a < 100))",
}

var keyDefinitions = []string{
	"ALTER TABLE t1 ADD PRIMARY KEY (id), ADD KEY (a, d), ADD KEY (s), ADD KEY (day)",
	"ALTER TABLE t2 ADD PRIMARY KEY (a, id), ADD UNIQUE KEY (id), ADD KEY (d), ADD KEY (s(1), b)",
}

func TestSameResultsAsMariaDB(t *testing.T) {
	reference := startMariaDB(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("queries/", seed), func(t *testing.T) { compareQueries(t, reference, seed) })
		t.Run(fmt.Sprint("writes/", seed), func(t *testing.T) { compareWrites(t, reference, seed) })
	}
}

// compareQueries gives only VinterDB the keys. MariaDB rounds a constant to the type of an
// index, so that with one it finds a = 1 for a = 1.25.
func compareQueries(t *testing.T, reference *sql.DB, seed uint64) {
	servers, source := newComparison(t, reference, seed), newGenerator(seed)
	source.usesFractions = true
	servers.executeOnBoth(slices.Concat(tableDefinitions, source.generateInitialRows())...)
	sqltest.ExecuteAll(t, servers.tested, keyDefinitions...)
	nonEmptyCount := 0
	for range *statementCount {
		if len(servers.compareStatement(source.generateQuery()).rows) > 0 {
			nonEmptyCount++
		}
	}
	require.Greater(t, nonEmptyCount, *statementCount/2, "most queries must return rows")
}

func compareWrites(t *testing.T, reference *sql.DB, seed uint64) {
	servers, source := newComparison(t, reference, seed), newGenerator(seed)
	servers.executeOnBoth(slices.Concat(tableDefinitions, keyDefinitions, source.generateInitialRows())...)
	defer servers.executeOnBoth("ROLLBACK")
	changeCount := 0
	for range *statementCount {
		tableName := source.chooseTable()
		text := source.generateWrite(tableName)
		if servers.compareWrite(tableName, text).affectedRows > 0 {
			changeCount++
		}
		servers.compareStatement("SELECT id, a, b, d, HEX(s), day FROM " + tableName)
		require.False(t, t.Failed(), "the servers diverged at or before: %s", text)
	}
	require.Greater(t, changeCount, *statementCount/4, "many statements must change rows")
}
