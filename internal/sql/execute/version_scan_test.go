package execute_test

import (
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest/querygen"
)

func openVersionOrderDatabase(network *sqltest.Network) *sql.DB {
	return network.StartNode(1, func(config *sqlserver.Config) { config.Engine.MinVersionScanRows = 1 }).OpenDB("")
}

func TestGeneratedStatementsKeepTheirRowsInVersionOrder(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			generator := querygen.New(seed)
			byKey, byVersion := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB(""), openVersionOrderDatabase(sqltest.NewNetwork(t, nil))
			schema, reorderedCount := generator.GenerateSchema(true), 0
			sqltest.ExecuteAll(t, byKey, schema...)
			sqltest.ExecuteAll(t, byVersion, schema...)
			for round := range 300 {
				text, isOrdered := generator.GenerateQuery()
				if round%3 == 0 {
					write := generator.GenerateWrite()
					_, expectedErr := byKey.Exec(write)
					_, actualErr := byVersion.Exec(write)
					require.Equal(t, expectedErr == nil, actualErr == nil, write)
					text, isOrdered = querygen.FormatContentQuery(), false
				}
				expected, actual := readLowercase(byKey, text), readLowercase(byVersion, text)
				if !isOrdered && !slices.Equal(expected, actual) {
					reorderedCount++
					slices.Sort(expected)
					slices.Sort(actual)
				}
				require.Equal(t, expected, actual, text)
			}
			require.Positive(t, reorderedCount)
		})
	}
}

func readLowercase(db *sql.DB, query string) []string {
	return strings.Split(strings.ToLower(strings.Join(readResult(db, query), "\n")), "\n")
}

func TestOnlyAScanWithAFreeOrderFollowsTheVersions(t *testing.T) {
	db := openVersionOrderDatabase(sqltest.NewNetwork(t, nil))
	sqltest.ExecuteAll(t, db, "CREATE TABLE t (id INT PRIMARY KEY, v INT)",
		"INSERT INTO t VALUES (3, 1)", "INSERT INTO t VALUES (1, 1)", "INSERT INTO t VALUES (4, 1)", "INSERT INTO t VALUES (2, 1)", "UPDATE t SET v = 2 WHERE id = 1", "DELETE FROM t WHERE id = 4")
	for query, expected := range map[string]string{
		"SELECT id + 0 * v FROM t":                         "3,2,1",
		"SELECT id FROM t WHERE v > 0 LIMIT 2":             "3,2",
		"SELECT GROUP_CONCAT(id) FROM t WHERE v > 0":       "3,2,1",
		"SELECT id FROM t ORDER BY v":                      "3,2,1",
		"SELECT id FROM t":                                 "1,2,3",
		"SELECT id + 0 * v FROM t LIMIT 2":                 "1,2",
		"SELECT id FROM t WHERE v > 0 ORDER BY id":         "1,2,3",
		"SELECT id FROM t WHERE v > 0 GROUP BY id":         "1,2,3",
		"SELECT id FROM t WHERE v > 0 FOR UPDATE":          "1,2,3",
		"SELECT id FROM t WHERE v > 0 AND id > 0":          "1,2,3",
		"SELECT MIN(id), MAX(id) FROM t WHERE v IN (1, 2)": "1 3",
	} {
		require.Equal(t, expected, sqltest.QueryText(t, db, query), query)
	}
}

func TestVersionScanRecordsItsRead(t *testing.T) {
	network := sqltest.NewNetwork(t, nil)
	db, other := openVersionOrderDatabase(network), openVersionOrderDatabase(network)
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "CREATE TABLE totals (v INT PRIMARY KEY)", "INSERT INTO t VALUES (1, 1)", "BEGIN")
	require.Equal(t, "1", sqltest.QueryText(t, db, "SELECT SUM(v) FROM t"))
	sqltest.ExecuteAll(t, db, "INSERT INTO totals VALUES (1)")
	sqltest.ExecuteAll(t, other, "INSERT INTO t VALUES (2, 1)")
	_, err := db.Exec("COMMIT")
	require.ErrorContains(t, err, "Error 1213")
}

func TestVersionScanKeepsItsSnapshotAndOrderDuringWrites(t *testing.T) {
	t.Parallel()
	network := sqltest.NewNetwork(t, nil)
	db := openVersionOrderDatabase(network)
	createTrades(t, db)
	const query = "SELECT id, n, ratio FROM trades %s WHERE n %% 16 = 0"
	expected, total := readResult(db, fmt.Sprintf(query, "")), sqltest.QueryText(t, db, "SELECT SUM(n) FROM trades")
	past := fmt.Sprintf(query, fmt.Sprint("AS OF ", network.Replay.Store.Height()))
	var writer errgroup.Group
	isDone := make(chan struct{})
	writer.Go(func() (err error) {
		defer close(isDone)
		// The table more than doubles, after which a past scan no longer uses the live bitmap.
		for round := 0; round < 40 && err == nil; round++ {
			_, err = db.Exec(fmt.Sprintf("UPDATE trades SET ratio = ratio + 1 WHERE id %% 20 = %d", round%20))
		}
		return err
	})
	for isLast := false; !isLast; {
		select {
		case <-isDone:
			isLast = true
		default:
		}
		require.Equal(t, total, sqltest.QueryText(t, db, "SELECT SUM(n) FROM trades"))
		require.True(t, slices.Equal(expected, readResult(db, past)))
	}
	require.NoError(t, writer.Wait())
}
