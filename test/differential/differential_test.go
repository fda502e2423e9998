// Package differential runs generated statements on MySQL 8.4 and on VinterDB, and requires
// the same rows, affected-row counts and error numbers. The generators avoid the
// differences that docs/reference/sql-compatibility.md lists.
package differential

import (
	"database/sql"
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest/querygen"
)

var (
	firstSeed      = flag.Uint64("first-seed", 0, "the first seed")
	seedCount      = flag.Uint64("seeds", 4, "number of seeds; two consecutive ones cover both protocols")
	statementCount = flag.Int("statements", 300, "number of queries, and of writes, per seed")
)

func TestSameResultsAsMySQL(t *testing.T) {
	socket := startMySQL(t)
	t.Run("functions", func(t *testing.T) { compareFunctions(t, socket) })
	t.Run("assignments", func(t *testing.T) { compareAssignments(t, socket) })
	t.Run("metadata", func(t *testing.T) { compareMetadata(t, socket) })
	t.Run("queries", func(t *testing.T) { compareSeeds(t, socket, compareQueries) })
	t.Run("writes", func(t *testing.T) { compareSeeds(t, socket, compareWrites) })
}

// compareSeeds calls compare, which counts the statements that returned or changed rows, for each seed.
func compareSeeds(t *testing.T, socket string, compare func(t *testing.T, socket string, seed uint64) int) {
	effectiveCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { effectiveCount += compare(t, socket, seed) })
	}
	totalCount := int(*seedCount) * *statementCount
	require.Greater(t, effectiveCount, totalCount/4, "many statements must return or change rows")
}

// compareQueries runs each query with indexes, without them, and without the optimizer. MySQL has no indexes,
// because it rounds a constant to the type of one.
func compareQueries(t *testing.T, socket string, seed uint64) (nonEmptyCount int) {
	prepares := seed%2 == 1
	servers := newComparison(t, socket, variant{name: "with indexes", prepares: prepares},
		variant{name: "without indexes", prepares: !prepares}, variant{name: "unoptimized", disablesOptimizer: true})
	generator := newGenerator(seed)
	schema := generator.GenerateSchema(false)
	sqltest.ExecuteAll(t, servers.variants[0].db, newGenerator(seed).GenerateSchema(true)...)
	for _, db := range []*sql.DB{servers.reference, servers.variants[1].db, servers.variants[2].db} {
		sqltest.ExecuteAll(t, db, schema...)
	}
	for range *statementCount {
		text, isOrdered := generator.GenerateQuery()
		if isOrdered {
			text += orderedSuffix
		}
		if len(servers.compareStatement(text).rows) > 0 {
			nonEmptyCount++
		}
	}
	return nonEmptyCount
}

func compareWrites(t *testing.T, socket string, seed uint64) (changeCount int) {
	servers := newComparison(t, socket, variant{name: "optimized", prepares: seed%2 == 1}, variant{name: "unoptimized", disablesOptimizer: true})
	generator := newGenerator(seed)
	servers.executeOnAll(generator.GenerateSchema(true)...)
	defer servers.executeOnAll("ROLLBACK")
	for range *statementCount {
		text := generator.GenerateWrite()
		if servers.compareStatement(text).affectedRows > 0 {
			changeCount++
		}
		servers.compareStatement(querygen.FormatContentQuery())
		require.False(t, t.Failed(), "the servers diverged at or before: %s", text)
	}
	return changeCount
}

func newGenerator(seed uint64) *querygen.Generator {
	generator := querygen.New(seed)
	generator.AvoidsMySQLDefects = true
	return generator
}
