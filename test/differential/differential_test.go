// Package differential runs generated statements on MySQL 8.4 and on VinterDB, and requires
// the same rows, affected-row counts and error numbers. The generators avoid the
// differences that docs/reference/sql-compatibility.md lists. A third server decides each mismatch.
package differential

import (
	"database/sql"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest/querygen"
)

var (
	firstSeed      = flag.Uint64("first-seed", 0, "the first seed")
	seedCount      = flag.Uint64("seeds", 4, "number of seeds; two consecutive ones cover both protocols")
	statementCount = flag.Int("statements", 300, "number of statements per generator and seed")
	minDuration    = flag.Duration("duration", 0, "continue each generator with further seeds for this long")
	usesAllForms   = flag.Bool("all-forms", false, "also generate the forms that MySQL often gets wrong or crashes on, which is slower")
)

func TestSameResultsAsMySQL(t *testing.T) {
	socket := startMySQL(t)
	t.Run("functions", func(t *testing.T) { compareFunctions(t, socket) })
	t.Run("assignments", func(t *testing.T) { compareAssignments(t, socket) })
	t.Run("metadata", func(t *testing.T) { compareMetadata(t, socket) })
	t.Run("queries", func(t *testing.T) { compareSeeds(t, socket, startPostgreSQL(t), compareQueries) })
	t.Run("equalities", func(t *testing.T) { compareSeeds(t, socket, startPostgreSQL(t), compareEqualities) })
	t.Run("writes", func(t *testing.T) { compareSeeds(t, socket, startMariaDB(t), compareWrites) })
}

// compareSeeds calls compare for each seed, and logs the number of statements with each verdict.
func compareSeeds(t *testing.T, socket string, breakTie tieBreaker, compare func(*testing.T, string, uint64, *generatedRun)) {
	run := &generatedRun{breakTie: breakTie, verdictCounts: map[verdict]int{}}
	start, seed := time.Now(), *firstSeed
	for ; seed < *firstSeed+*seedCount || time.Since(start) < *minDuration; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compare(t, socket, seed, run) })
	}
	t.Logf("seeds %d to %d: %d statements, %d with rows or changes: %v", *firstSeed, seed-1, run.totalCount, run.effectiveCount, run.verdictCounts)
	require.Greater(t, run.effectiveCount, run.totalCount/4, "many statements must return or change rows")
	require.Greater(t, run.verdictCounts[verdictEqual], run.totalCount*9/10, "MySQL must decide most statements")
}

// compareQueries runs each query with indexes, without them, and without the optimizer. MySQL has no indexes,
// because it rounds a constant to the type of one.
func compareQueries(t *testing.T, socket string, seed uint64, run *generatedRun) {
	prepares := seed%2 == 1
	servers := newComparison(t, socket, variant{name: "with indexes", prepares: prepares},
		variant{name: "without indexes", prepares: !prepares}, variant{name: "unoptimized", disablesOptimizer: true})
	generator := newGenerator(seed)
	schema := generator.GenerateSchema(false)
	createSchemaOrSkip(t, servers.reference, schema)
	sqltest.ExecuteAll(t, servers.variants[0].db, newGenerator(seed).GenerateSchema(true)...)
	for _, tested := range servers.variants[1:] {
		sqltest.ExecuteAll(t, tested.db, schema...)
	}
	for range *statementCount {
		text, isOrdered := generator.GenerateQuery()
		if isOrdered {
			text += orderedSuffix
		}
		run.judgeStatement(servers, schema, text)
	}
}

// compareWrites ends at the first mismatch, after which the servers have different rows.
func compareWrites(t *testing.T, socket string, seed uint64, run *generatedRun) {
	servers := newComparison(t, socket, variant{name: "optimized", prepares: seed%2 == 1}, variant{name: "unoptimized", disablesOptimizer: true})
	generator := newGenerator(seed)
	schema := generator.GenerateSchema(true)
	createSchemaOrSkip(t, servers.reference, schema)
	for _, tested := range servers.variants {
		sqltest.ExecuteAll(t, tested.db, schema...)
	}
	defer servers.executeOnAll("ROLLBACK")
	setup := schema
	for range *statementCount {
		expected, result := run.judgeStatement(servers, setup, generator.GenerateWrite())
		if result != verdictEqual {
			return
		}
		setup = slices.Concat(schema, formatContentStatements(expected.rows))
	}
}

// formatContentStatements returns the writes after which querygen's content query returns rows.
func formatContentStatements(rows []string) []string {
	statements := []string{"DELETE FROM t0", "DELETE FROM t1", "DELETE FROM t2", "DELETE FROM t3"}
	for _, row := range rows {
		values := strings.Split(row, "|")
		statements = append(statements, "INSERT INTO t"+values[0]+" VALUES ("+strings.Join(values[1:5], ", ")+
			", UNHEX(NULLIF('"+values[5]+"', 'NULL')), NULLIF('"+values[6]+"', 'NULL'))")
	}
	return statements
}

// createSchemaOrSkip skips the seed if MySQL refuses a generated view, as it does for some valid columns in HAVING.
func createSchemaOrSkip(t *testing.T, reference *sql.DB, schema []string) {
	for _, text := range schema {
		_, err := reference.Exec(text)
		if err != nil && strings.HasPrefix(text, "CREATE VIEW") {
			t.Skipf("MySQL refuses %s: %v", text, err)
		}
		require.NoError(t, err, text)
	}
}

func newGenerator(seed uint64) *querygen.Generator {
	generator := querygen.New(seed)
	generator.AvoidsMySQLDefects = !*usesAllForms
	return generator
}
