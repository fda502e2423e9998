package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestTimestampRangeCoversTheRepeatedHour(t *testing.T) {
	_, _, db := startNode(t, nil)
	db.SetMaxOpenConns(1)
	// In Stockholm, these are 01:59, 02:10, 02:30, 02:50, then 02:00, 02:30, 02:50 again, and 03:00.
	sqltest.ExecuteAll(t, db, "CREATE TABLE arrivals (id INT PRIMARY KEY, plain TIMESTAMP NULL, indexed TIMESTAMP NULL UNIQUE, visit_count INT DEFAULT 0)",
		"INSERT INTO arrivals (id, plain) VALUES (1, '2026-10-24 23:59:00'), (2, '2026-10-25 00:10:00'), (3, '2026-10-25 00:30:00'), (4, '2026-10-25 00:50:00'), "+
			"(5, '2026-10-25 01:00:00'), (6, '2026-10-25 01:30:00'), (7, '2026-10-25 01:50:00'), (8, '2026-10-25 02:00:00'), (9, NULL)",
		"UPDATE arrivals SET indexed = plain")
	for condition, expected := range map[string]string{
		"# BETWEEN '2026-10-25 02:00:00' AND '2026-10-25 02:59:59'":       "2,3,4,5,6,7",
		"# NOT BETWEEN '2026-10-25 02:20:00' AND '2026-10-25 02:40:00'":   "1,2,4,5,7,8",
		"# = '2026-10-25 02:30:00'":                                       "3,6",
		"# <=> TIMESTAMP '2026-10-25 02:30:00'":                           "3,6",
		"# <> 20261025023000":                                             "1,2,4,5,7,8",
		"# IN ('2026-10-25 02:30:00', '2026-10-25 03:00:00')":             "3,6,8",
		"# < '2026-10-25 02:30:00'":                                       "1,2,5",
		"# <= '2026-10-25 02:30:00'":                                      "1,2,3,5,6",
		"'2026-10-25 02:30:00' < #":                                       "4,7,8",
		"# >= '2026-10-25 02:30:00'":                                      "3,4,6,7,8",
		"'2026-10-25 02:30:00' BETWEEN # AND indexed":                     "3,6",
		"(#, id) > ('2026-10-25 02:30:00', 3)":                            "4,6,7,8",
		"CASE # WHEN '2026-10-25 02:30:00' THEN 1 END":                    "3,6",
		"IF(RAND() < 2, #, NULL) > '2026-10-25 02:30:00'":                 "4,7,8",
		"# = '2026-10-25 02:30:00+02:00'":                                 "3",
		"# BETWEEN '2026-10-25 02:30:00+02:00' AND '2026-10-25 02:30:00'": "3,5,6",
		"# = (SELECT plain FROM arrivals WHERE id = 3)":                   "3",
	} {
		for _, column := range []string{"plain", "indexed"} {
			filter := " WHERE " + strings.ReplaceAll(condition, "#", column)
			query := "SELECT GROUP_CONCAT(id ORDER BY id) FROM arrivals"
			// The first execution caches a plan for UTC.
			sqltest.ExecuteAll(t, db, "SET time_zone = '+00:00'", "UPDATE arrivals SET visit_count = 0", query+filter, "SET time_zone = 'Europe/Stockholm'",
				"UPDATE arrivals SET visit_count = visit_count + 1"+filter)
			assert.Equal(t, expected, sqltest.QueryText(t, db, query+filter), filter)
			assert.Equal(t, expected, sqltest.QueryText(t, db, query+" WHERE visit_count = 1"), filter)
		}
	}
}

func TestSkippedTimeLiesBetweenTwoTimestamps(t *testing.T) {
	_, _, db := startNode(t, nil)
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "SET time_zone = 'Europe/Stockholm'", "CREATE TABLE arrivals (id INT PRIMARY KEY, arrived_at TIMESTAMP(6) UNIQUE)",
		"INSERT INTO arrivals VALUES (1, '2026-03-29 01:59:59.999999'), (2, '2026-03-29 03:00:00')")
	for operator, expected := range map[string]string{"=": "0", "<>": "3", "<": "1", "<=": "1", ">": "2", ">=": "2"} {
		query := "SELECT COALESCE(SUM(id), 0) FROM arrivals WHERE arrived_at " + operator + " '2026-03-29 02:30:00'"
		assert.Equal(t, expected, sqltest.QueryText(t, db, query), query)
	}
}

func TestLocalTimeEqualityDeterminesAGroupedColumn(t *testing.T) {
	_, _, db := startNode(t, nil)
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "SET time_zone = 'Europe/Stockholm', sql_mode = 'ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES'",
		"CREATE TABLE prices (item INT, valid_from TIMESTAMP, price INT, PRIMARY KEY (item, valid_from))", "INSERT INTO prices VALUES (1, '2025-01-01 01:00:00', 5)")
	for _, condition := range []string{"valid_from = '2025-01-01 01:00:00'", "'2025-01-01 01:00:00' = valid_from AND price > 0"} {
		assert.Equal(t, "5", sqltest.QueryText(t, db, "SELECT price FROM prices WHERE "+condition+" GROUP BY item"), condition)
		assert.Equal(t, "2026", sqltest.QueryText(t, db, "SELECT YEAR(valid_from) + COUNT(*) FROM prices WHERE "+condition), condition)
	}
	requireCode(t, db, sqlerror.CodeNotInGroupBy, "SELECT price FROM prices WHERE valid_from IN ('2025-01-01 01:00:00', '2025-01-02 01:00:00') GROUP BY item")
}
