package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestRareExpressionsMatchMySQL(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id BIGINT PRIMARY KEY)", "INSERT INTO items VALUES (9007199254740992), (9007199254740993)",
		"CREATE VIEW labels AS SELECT MAX('Open') AS label FROM items", "SET NAMES binary")
	for _, query := range []string{
		"SELECT COUNT(*) FROM items WHERE id IN (SELECT _utf8mb4'9007199254740993' FROM items)",
		"SELECT label = 'OPEN' FROM labels",
	} {
		var violation error
		if actual := sqltest.QueryText(t, db, query); actual != "1" {
			violation = fmt.Errorf("%s returned %s, expected 1", query, actual)
		}
		bugtest.ExpectFailure(t, "journal/bugs/rare-forms-differ-from-mysql.md", violation)
	}
}

func TestRareSpellingsOfMySQLAreAccepted(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY)", "SET TRANSACTION READ ONLY")
	for _, statement := range []string{
		"DROP TABLE IF EXISTS absent", "SELECT 1 AS é$",
		"ALTER TABLE items", "ALTER TABLE items PACK_KEYS=DEFAULT",
		"SET NAMES binary COLLATE binary",
	} {
		_, err := db.Exec(statement)
		bugtest.ExpectFailure(t, "journal/bugs/rare-forms-differ-from-mysql.md", err)
	}
}

func TestQuantifiedComparisonOfAStringConstantWithABigintIsExact(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id BIGINT PRIMARY KEY)", "INSERT INTO items VALUES (9007199254740992), (9007199254740993)")
	for condition, expected := range map[string]string{
		"id IN (SELECT '9007199254740993')":                                            "3",
		"id NOT IN (SELECT '9007199254740993' FROM DUAL)":                              "2",
		"id = ANY (SELECT '9007199254740993')":                                         "3",
		"id <> ALL (SELECT '9007199254740993')":                                        "2",
		"'9007199254740993' IN (SELECT id FROM items other WHERE other.id = items.id)": "3",
	} {
		t.Run(condition, func(t *testing.T) {
			require.Equal(t, expected, sqltest.QueryText(t, db, "SELECT id % 10 FROM items WHERE "+condition))
		})
	}
}

func TestAlterTableAcceptsAQuotedEngineAndConvertToCharset(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(9))", "INSERT INTO items VALUES (1, 'a')",
		"ALTER TABLE items ENGINE 'InnoDB'", "ALTER TABLE items ENGINE='InnoDB', CONVERT TO CHARSET utf8mb4 COLLATE utf8mb4_bin")
	require.Equal(t, "utf8mb4_bin", sqltest.QueryText(t, db, "SELECT COLLATION(name) FROM items"))
}

func TestStringConstantInSubqueryUsesAnIndex(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id BIGINT PRIMARY KEY, code BIGINT, KEY (code))", "INSERT INTO items VALUES "+formatTuples("(%[1]d, %[1]d)", 5000))
	for _, subquery := range []string{"SELECT code FROM items", "SELECT code FROM (SELECT DISTINCT code FROM items) codes"} {
		query := "SELECT 1 WHERE '5' IN (" + subquery + ")"
		require.Equal(t, "1", sqltest.QueryText(t, db, query))
		require.NotContains(t, sqltest.QueryText(t, db, "EXPLAIN "+query), "Full scan")
	}
}
