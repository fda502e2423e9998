package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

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

func TestCommentsKeepTheMeaningOfAStatement(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	for query, expected := range map[string]string{
		"SELECT 6//*c*/3":                                 "2.0000",
		"SELECT 1 + /*!2*/ - 3":                           "0",
		"SELECT /*+ SET_VAR(sort_buffer_size = 16M) */ 1": "1",
		"SELECT /* SET_VAR(time_zone = '+05:00') */ 1":    "1",
	} {
		assert.Equal(t, expected, sqltest.QueryText(t, db, query), query)
	}
	assertStatementError(t, db, "SELECT /*+ NO_BKA() set_var(time_zone = '+05:00') */ 1", "Error 1235")
}
