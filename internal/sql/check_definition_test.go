package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestPolicyKeepsAJSONColumnImmutable(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE contracts (id INT PRIMARY KEY, terms JSON, note INT) POLICY (UPDATE CHECK (NEW.terms <=> OLD.terms))",
		"INSERT INTO contracts VALUES (1, '[\"a\"]', 0)", "UPDATE contracts SET note = 1")
	for _, terms := range []string{`'["A"]'`, "NULL"} {
		require.Contains(t, formatResult(db.Exec("UPDATE contracts SET terms = "+terms)), "Error 1142")
	}
}

func TestValidChecksAreAccepted(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	for _, test := range []struct{ setup, statement string }{
		{"CREATE TABLE prices (id INT PRIMARY KEY, amount DECIMAL(19,4))", "ALTER TABLE prices ADD CHECK (amount < 1e12)"},
		{"CREATE TABLE events (id INT PRIMARY KEY, created TIMESTAMP NULL, CHECK (created >= '2020-01-01'))", "ALTER TABLE events MODIFY created DATETIME"},
		{"SET time_zone = '-05:00'", "CREATE TABLE offers (id INT PRIMARY KEY, expires TIMESTAMP NULL, CHECK (expires <= '9999-12-31 23:59:59'))"},
	} {
		sqltest.ExecuteAll(t, db, test.setup)
		_, err := db.Exec(test.statement)
		bugtest.ExpectFailure(t, "journal/bugs/valid-checks-are-refused.md", err)
	}
}

func TestPrintedTableAcceptsItsOwnRows(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE contracts (id INT PRIMARY KEY, stage INT) POLICY (INSERT CHECK (stage = 0))",
		"INSERT INTO contracts VALUES (1, 0)", "UPDATE contracts SET stage = 1")
	var name, definition string
	require.NoError(t, db.QueryRow("SHOW CREATE TABLE contracts").Scan(&name, &definition))
	sqltest.ExecuteAll(t, db, "CREATE DATABASE copied POLICY (SELECT BY ALL)", "USE copied", definition)
	_, err := db.Exec("INSERT INTO contracts VALUES (1, 1)")
	bugtest.ExpectFailure(t, "journal/bugs/reload-empties-table-with-policy.md", err)
}
