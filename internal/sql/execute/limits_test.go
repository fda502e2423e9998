package execute_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// repeatNumbered joins count copies of pattern, in which %[1]d is the copy's number from 1 and %[2]d the previous one.
func repeatNumbered(pattern, separator string, count int) string {
	copies := make([]string, count)
	for index := range copies {
		copies[index] = strings.NewReplacer("%[1]d", fmt.Sprint(index+1), "%[2]d", fmt.Sprint(index)).Replace(pattern)
	}
	return strings.Join(copies, separator)
}

// nestText applies format to text depth times.
func nestText(format, text string, depth int) string {
	for range depth {
		text = fmt.Sprintf(format, text)
	}
	return text
}

// openLimitedDatabase has the table one with a row of ones, and the table numbers with the IDs from 1 to 1,000.
func openLimitedDatabase(t *testing.T, parameters string) *sql.DB {
	db := sqltest.NewNetwork(t, nil).StartNode(1, func(config *sqlserver.Config) { config.Engine.QueryMemoryLimit = 16 << 20 }).OpenDB(parameters)
	sqltest.ExecuteAll(t, db, "CREATE TABLE one (a INT, b INT, c INT, PRIMARY KEY (a, b, c), KEY (b), KEY (c))", "INSERT INTO one VALUES (1, 1, 1)",
		"CREATE TABLE numbers (id INT PRIMARY KEY)", "INSERT INTO numbers VALUES "+repeatNumbered("(%[1]d)", ",", 1000))
	return db
}

// TestPlanningIsNotExponential has queries that would not finish if it were.
func TestPlanningIsNotExponential(t *testing.T) {
	db, list := openLimitedDatabase(t, ""), repeatNumbered("%[1]d", ",", 3000)
	for name, query := range map[string]string{
		"product of lists":       fmt.Sprintf("SELECT a FROM one WHERE a IN (%[1]s) AND b IN (%[1]s) AND c IN (%[1]s)", list),
		"list of rows":           "SELECT a FROM one WHERE (a, b) IN (" + repeatNumbered("(%[1]d,%[1]d)", ",", 10_000) + ")",
		"conjunction":            "SELECT a FROM one WHERE " + repeatNumbered("(a < %[1]d OR b = 1)", " AND ", 1500),
		"star join":              "SELECT t0.a FROM one t0 " + repeatNumbered("JOIN one t%[1]d ON t%[1]d.a = t0.a", " ", 60),
		"outer joins":            "SELECT t60.a FROM one t0 " + repeatNumbered("RIGHT JOIN one t%[1]d ON t%[1]d.a <=> t%[2]d.b", " ", 60),
		"union":                  "SELECT MIN(n) FROM (" + repeatNumbered("SELECT %[1]d AS n", " UNION ALL ", 1500) + ") d",
		"nested joins":           nestText("SELECT DISTINCT d.a FROM one x, one y, one z, (%s) d WHERE d.a = x.a AND d.a = y.b AND d.a = z.c", "SELECT 1 AS a", 15),
		"nested subqueries":      nestText("SELECT x.a FROM one x, one y WHERE x.a = y.b AND x.b IN (%s)", "SELECT 1", 15),
		"nested row comparisons": "SELECT " + nestText("((%s, 1) < (1, 2))", "a", 45) + " FROM one",
		"doubling tables":        "WITH c0 AS (SELECT 1 AS a), " + repeatNumbered("c%[1]d AS (SELECT x.a FROM c%[2]d x, c%[2]d y)", ",", 100) + " SELECT * FROM c100",
		"doubling values":        "WITH c0 AS (SELECT a FROM one), " + repeatNumbered("c%[1]d AS (SELECT a * a AS a FROM c%[2]d)", ",", 200) + " SELECT * FROM c200 WHERE a = 1",
		"doubling aliases":       "SELECT a40 FROM (SELECT a + 0 AS a0, " + repeatNumbered("(SELECT a%[2]d * a%[2]d) AS a%[1]d", ",", 40) + " FROM one) d",
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, "1", sqltest.QueryText(t, db, query)) })
	}
}

// billionRows has the columns n, which is distinct, and id.
const billionRows = "(SELECT x.id * 1000000 + y.id * 1000 + z.id AS n, z.id FROM numbers x, numbers y, numbers z) large"

func TestOperatorsChargeTheirMemory(t *testing.T) {
	db := openLimitedDatabase(t, "")
	for _, query := range []string{
		"SELECT n FROM %s ORDER BY n DESC",
		"SELECT id FROM %s ORDER BY CONCAT(n, REPEAT('a', 1000000)) LIMIT 1000",
		"SELECT COUNT(*) FROM %s GROUP BY n",
		"SELECT COUNT(DISTINCT n) FROM %s",
		"SELECT JSON_ARRAYAGG(n) FROM %s GROUP BY id",
		"SELECT COUNT(*) FROM (SELECT DISTINCT n FROM %s) d",
		"SELECT COUNT(*) OVER () FROM %s",
		"SELECT 1 INTERSECT SELECT n FROM %s",
		"SELECT 0 IN (SELECT n FROM %s)",
		"SELECT COUNT(*) FROM numbers WHERE id IN (SELECT n FROM %s)",
		"WITH c AS (SELECT n FROM %s) SELECT COUNT(*) FROM c x JOIN c y USING (n)",
		"WITH RECURSIVE c AS (SELECT n FROM %s UNION ALL SELECT n FROM c) SELECT COUNT(*) FROM c",
	} {
		_, err := db.Exec(fmt.Sprintf(query, billionRows))
		require.ErrorContains(t, err, "Error 3170", query)
	}
	// An operator releases its memory after each run, and a sort with a limit keeps few rows.
	require.Equal(t, "499500", sqltest.QueryText(t, db, "SELECT SUM((SELECT COUNT(DISTINCT y.id) FROM numbers y WHERE y.id < x.id)) FROM numbers x"))
	require.Equal(t, "1000000", sqltest.QueryText(t, db, "SELECT x.id * y.id FROM numbers x, numbers y ORDER BY 1 DESC LIMIT 1"))
}

// TestOperatorsStopAtTheTimeout has queries that would run for hours.
func TestOperatorsStopAtTheTimeout(t *testing.T) {
	db := openLimitedDatabase(t, "max_execution_time=30")
	joinCopies := func(source string) string { return "SELECT COUNT(*) FROM " + repeatNumbered(source+" t%[1]d", ",", 20) }
	for _, query := range []string{
		joinCopies("numbers"),
		joinCopies("(SELECT 1 UNION ALL SELECT 2 UNION ALL SELECT 3 UNION ALL SELECT 4)"),
		joinCopies("JSON_TABLE('[1, 2, 3, 4]', '$[*]' COLUMNS (n INT PATH '$'))"),
		"WITH c AS (SELECT * FROM numbers) " + joinCopies("c"),
		"SELECT COUNT(*) FROM numbers w WHERE EXISTS (SELECT * FROM numbers x, numbers y, numbers z WHERE w.id + x.id + y.id + z.id = 0)",
		"SELECT STD(x.id) OVER (ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM numbers x, numbers y WHERE y.id < 20",
	} {
		_, err := db.Exec(query)
		require.ErrorContains(t, err, "Error 3024", query)
	}
}
