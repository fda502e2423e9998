package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestRareSpellingsOfMySQLAreAccepted(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY)", "SET TRANSACTION READ ONLY")
	sqltest.ExecuteAll(t, db, "DROP TABLE IF EXISTS absent", "INSERT INTO items VALUES (1)", "SELECT 1 AS é$", "ALTER TABLE items", "ALTER TABLE items PACK_KEYS=DEFAULT STATS_PERSISTENT DEFAULT",
		"SET character_set_filesystem = binary", "SET NAMES binary COLLATE binary")
	require.Equal(t, "0", sqltest.QueryText(t, db, "SELECT 'a' = 'A'"))
}

func TestQuantifiedComparisonOfAStringConstantWithABigintIsExact(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id BIGINT PRIMARY KEY)", "INSERT INTO items VALUES (9007199254740992), (9007199254740993)")
	for condition, expected := range map[string]string{
		"id IN (SELECT '9007199254740993')":                                                "3",
		"id NOT IN (SELECT '9007199254740993' FROM DUAL)":                                  "2",
		"id IN (SELECT '9007199254740993' FROM items)":                                     "3",
		"id NOT IN (SELECT '9007199254740993' FROM items other WHERE other.id < items.id)": "2",
		"id NOT IN (SELECT '9007199254740993' FROM items WHERE FALSE) AND id % 2 = 1":      "3",
		"id = ANY (SELECT '9007199254740993')":                                             "3",
		"id <> ALL (SELECT '9007199254740993')":                                            "2",
		"'9007199254740993' IN (SELECT id FROM items other WHERE other.id = items.id)":     "3",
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
	for clauses, expected := range map[string]string{
		"CONVERT TO CHARSET utf8mb4 COLLATE utf8mb4_bin, COLLATE utf8mb4_general_ci": "utf8mb4_general_ci",
		"COLLATE utf8mb4_unicode_ci, CONVERT TO CHARSET utf8mb4 COLLATE utf8mb4_bin": "utf8mb4_bin",
	} {
		sqltest.ExecuteAll(t, db, "ALTER TABLE items "+clauses)
		require.Equal(t, expected, sqltest.QueryText(t, db, "SELECT table_collation FROM information_schema.tables WHERE table_name = 'items'"), clauses)
	}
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
