package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// compareEqualities joins tables on chains of equalities, from which the optimizer infers some conditions and drops others.
// querygen rarely produces such a chain, least of all with a repeated column.
func compareEqualities(t *testing.T, socket string, seed uint64, run *generatedRun) {
	servers := newComparison(t, socket, variant{name: "optimized", prepares: seed%2 == 1})
	schema := []string{
		"CREATE TABLE pairs (id INT PRIMARY KEY, a INT, b DECIMAL(3,1))",
		"INSERT INTO pairs VALUES (0, 0, 0), (1, 1, 1), (2, 1, 2), (3, 2, 1), (4, NULL, 0.5), (5, 2, NULL)",
	}
	servers.executeOnAll(schema...)
	if seed%4 >= 2 {
		sqltest.ExecuteAll(t, servers.variants[0].db, "CREATE INDEX by_a ON pairs (a)")
	}
	random := rand.New(rand.NewPCG(seed, 0))
	choose := func(alternatives ...string) string { return alternatives[random.IntN(len(alternatives))] }
	generateEqualities := func(tableCount int) string {
		generateColumn := func() string {
			return fmt.Sprint("x", random.IntN(tableCount), ".", choose("a", "a", "a", "a", "b", "id"))
		}
		equalities := make([]string, 1+random.IntN(2))
		for index := range equalities {
			equalities[index] = generateColumn() + " = " + choose(generateColumn(), generateColumn(), generateColumn(), generateColumn(), "1")
		}
		return strings.Join(equalities, " AND ")
	}
	for range *statementCount {
		// x0 is a table of the join or of the enclosing query.
		format := choose("SELECT COUNT(*), SUM(x1.id) FROM pairs x0 CROSS JOIN pairs x1%s", "SELECT id, (SELECT COUNT(*) FROM pairs x1%s) FROM pairs x0")
		joins, tableCount := "", 3+random.IntN(2)
		for index := 2; index < tableCount; index++ {
			joins += fmt.Sprintf(" %s pairs x%d ON %s", choose("JOIN", "JOIN", "LEFT JOIN"), index, generateEqualities(index+1))
		}
		run.judgeStatement(servers, schema, fmt.Sprintf(format, joins+" WHERE "+generateEqualities(tableCount)))
	}
}
