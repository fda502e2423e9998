package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestSubqueryWithoutTablesKeepsMemberNumbers(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE lots (grade ENUM('x', '10'), labels SET('p', '7'))", "INSERT INTO lots VALUES ('10', 'p,7')")
	assert.Equal(t, "10 2 3 10", sqltest.QueryText(t, db, "SELECT (SELECT grade), (SELECT grade) + 0, (SELECT labels) + 0, (SELECT grade FROM lots) + 0 FROM lots"))
}

func TestNegativeFractionIsOutOfRangeWithoutASign(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	for _, columnType := range []string{"INT UNSIGNED", "DECIMAL UNSIGNED", "YEAR", "BIT(8)"} {
		sqltest.ExecuteAll(t, db, "DROP TABLE IF EXISTS lots", "CREATE TABLE lots (code "+columnType+")")
		assertStatementError(t, db, "INSERT INTO lots VALUES (-0.2)", "Error 1264")
		assertStatementError(t, db, "ALTER TABLE lots ADD other "+columnType+" DEFAULT -0.2", "Error 1067")
	}
}

func TestYearRoundsAFractionAsInMySQL(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE lots (harvest YEAR)", "INSERT INTO lots VALUES (0), (1999.6e0), (1999.6)")
	assert.Equal(t, "0,1999,2000", sqltest.QueryText(t, db, "SELECT GROUP_CONCAT(harvest + 0) FROM lots WHERE harvest > -0.2"))
	assert.Equal(t, "0 0 1 2000", sqltest.QueryText(t, db,
		"SELECT CAST(-0.2 AS YEAR) + 0, CAST(-0.5e0 AS YEAR) + 0, CAST(-0.5 AS YEAR) IS NULL, CAST(1999.6e0 AS YEAR)"))
}

func TestWideColumnComparesExactlyWithADouble(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	for _, definition := range []string{"BIGINT", "BIGINT UNSIGNED UNIQUE", "DECIMAL(25,2)", "DECIMAL(25,2) UNIQUE"} {
		sqltest.ExecuteAll(t, db, "DROP TABLE IF EXISTS lots", "CREATE TABLE lots (id INT PRIMARY KEY, amount "+definition+")",
			"INSERT INTO lots VALUES (1, 0), (2, 999999999999999999), (3, 1000000000000000000), (4, 1000000000000000001)")
		for condition, expected := range map[string]string{
			"amount < 1e18": "1,2", "amount = 1e18": "3", "1e18 < amount": "4", "amount BETWEEN 1e-300 AND 1e18": "2,3", "amount IN (1e18, 0.5e0)": "3",
			"amount + 0 = 1e18": "2,3,4", "CASE amount WHEN 1e18 THEN 1 END": "2,3,4", "amount < 1e300": "1,2,3,4",
		} {
			assert.Equal(t, expected, sqltest.QueryText(t, db, "SELECT GROUP_CONCAT(id ORDER BY id) FROM lots WHERE "+condition), "%s for %s", condition, definition)
		}
		assertStatementError(t, db, "ALTER TABLE lots ADD CHECK (amount <= 1e18)", "Error 3819")
		sqltest.ExecuteAll(t, db, "DELETE FROM lots WHERE id = 4 AND amount > 1e18", "ALTER TABLE lots ADD CHECK (amount <= 1e18)")
	}
}

func TestCommentsKeepTheMeaningOfAStatement(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	for query, expected := range map[string]string{
		"SELECT 6//*c*/3":                                 "2.0000",
		"SELECT 1 + /*!2*/ - 3":                           "0",
		"SELECT /*+ SET_VAR(sort_buffer_size = 16M) */ 1": "1",
		"SELECT /* SET_VAR(time_zone = '+05:00') */ 1":    "1",
		"/*+ SET_VAR(time_zone = '+05:00') */ SELECT 1":   "1",
		"SELECT 1 /*+ SET_VAR(time_zone = '+05:00') */":   "1",
	} {
		assert.Equal(t, expected, sqltest.QueryText(t, db, query), query)
	}
	assertStatementError(t, db, "SELECT /*+ NO_BKA() set_var(time_zone = '+05:00') */ 1", "Error 1235")
}

func TestHintLimitsTheTimeOfOneQuery(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE lots (id INT PRIMARY KEY)", "INSERT INTO lots VALUES (1)")
	for _, hint := range []string{"MAX_EXECUTION_TIME(1)", "NO_BKA() SET_VAR(max_execution_time = 1)"} {
		query := "SELECT /*+ " + hint + " */ COUNT(*) FROM lots WHERE SLEEP(5) = "
		assert.Contains(t, formatRows(db.Query(query+"0")), "Error 3024")
		assert.Contains(t, formatRows(db.Query(query+"?", 0)), "Error 3024")
		assert.Equal(t, "1", sqltest.QueryText(t, db, "SELECT (SELECT /*+ "+hint+" */ COUNT(*) FROM lots WHERE SLEEP(0.05) = 0)"))
	}
	sqltest.ExecuteAll(t, db, "SET max_execution_time = 1")
	assert.Equal(t, "1", sqltest.QueryText(t, db, "SELECT /*+ MAX_EXECUTION_TIME(600000) */ COUNT(*) FROM lots WHERE SLEEP(0.05) = 0"))
}

func TestNegativeIntegerIsStoredAsItsBits(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE masks (id INT PRIMARY KEY, wide BIT(64), narrow BIT(63))",
		"INSERT INTO masks VALUES (1, -1, 0), (2, 0, 0)", "UPDATE masks SET wide = -id WHERE id = 2")
	require.Equal(t, "FFFFFFFFFFFFFFFF,FFFFFFFFFFFFFFFE", sqltest.QueryText(t, db, "SELECT GROUP_CONCAT(HEX(wide) ORDER BY id) FROM masks"))
	assertStatementError(t, db, "UPDATE masks SET narrow = -1", "Error 1406")
}
