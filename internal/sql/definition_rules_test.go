package sql_test

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

const dumpSettings = "SET unique_checks = 0, foreign_key_checks = 0"

func recreateTable(t *testing.T, db *sql.DB, name string) {
	t.Helper()
	definition := sqltest.QueryRows(t, db, "SHOW CREATE TABLE "+name)[0][1].String
	sqltest.ExecuteAll(t, db, dumpSettings, "DROP TABLE "+name, definition, "SET unique_checks = 1, foreign_key_checks = 1")
	require.Equal(t, definition, sqltest.QueryRows(t, db, "SHOW CREATE TABLE "+name)[0][1].String)
}

func TestAlterTableFollowsTheRulesOfCreateTable(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE parents (id INT UNSIGNED PRIMARY KEY, code CHAR(10) UNIQUE)",
		`CREATE TABLE children (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE, city VARCHAR(20) DEFAULT 'Göteborg', parent_id INT UNSIGNED, code VARCHAR(20),
			FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE SET NULL, FOREIGN KEY (code) REFERENCES parents (code))`,
		"CREATE TABLE cities (name VARCHAR(20) DEFAULT 'Göteborg')")
	for statement, expected := range map[string]string{
		"ALTER TABLE children MODIFY name TEXT":                              "Error 1170",
		"ALTER TABLE children MODIFY id BLOB":                                "Error 1170",
		"ALTER TABLE children MODIFY parent_id INT UNSIGNED NOT NULL":        "Error 3780",
		"ALTER TABLE children DROP PRIMARY KEY, ADD PRIMARY KEY (parent_id)": "Error 3780",
		"ALTER TABLE children MODIFY parent_id BIGINT":                       "Error 3780",
		"ALTER TABLE parents MODIFY code CHAR(30)":                           "Error 3780",
		"ALTER TABLE cities CONVERT TO CHARACTER SET ascii":                  "Error 1067",
	} {
		require.Contains(t, formatResult(db.Exec(statement)), expected, statement)
	}
	sqltest.ExecuteAll(t, db, "ALTER TABLE children MODIFY name TEXT, DROP INDEX name, ADD UNIQUE (name(20))",
		"ALTER TABLE children MODIFY parent_id BIGINT UNSIGNED", "ALTER TABLE parents MODIFY id BIGINT UNSIGNED",
		"ALTER TABLE cities CONVERT TO CHARACTER SET ascii, ALTER name SET DEFAULT 'Lund'")
}

// The ALTER TABLE of earlier releases left such tables.
func TestTableThatViolatesDefinitionRulesLoadsAndStaysAlterable(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE parents (id INT UNSIGNED PRIMARY KEY)", dumpSettings,
		`CREATE TABLE children (id INT PRIMARY KEY, name TEXT UNIQUE, city VARCHAR(20) CHARACTER SET ascii DEFAULT 'Göteborg', parent_id BIGINT NOT NULL,
			FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE SET NULL)`)
	require.Regexp(t, `(?s)1067.*1170.*3780.*3780`, sqltest.QueryRows(t, db, "SHOW WARNINGS"))
	assertStatementError(t, db, "CREATE TABLE amounts (amount INT DEFAULT 'none')", "Error 1067")
	sqltest.ExecuteAll(t, db, "SET unique_checks = 1, foreign_key_checks = 1", "ALTER TABLE children ADD note VARCHAR(9) UNIQUE",
		"ALTER TABLE children RENAME COLUMN name TO title, RENAME INDEX name TO title", "ALTER TABLE parents ADD note INT")
	assertStatementError(t, db, "ALTER TABLE children MODIFY note TEXT", "Error 1170")
	assertStatementError(t, db, "ALTER TABLE children ADD INDEX second (title)", "Error 1170")
	recreateTable(t, db, "children")
	recreateTable(t, db, "parents")
	recreateTable(t, db, "children")
}
