package upgrade_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

func TestStoredCheckWithAnExponentIsNotSuspect(t *testing.T) {
	t.Parallel()
	const replica = "party1-replica1"
	network := startReleasedNetwork(t, filepath.Join(buildRelease(t, version2Commit), "vinterdb"), 2, 1)
	conditions := []string{"price IN (1e6, 1)", "price BETWEEN 0.50 AND 1e9", "price BETWEEN quantity AND 1e6", "quantity < id + 1e3"}
	connection := network.Dial(replica, sqlclient.Options{})
	for _, statement := range []string{
		"CREATE TABLE sums (id INT PRIMARY KEY, quantity INT, CHECK (id < quantity + 1e3)) POLICY (APPEND ONLY)",
		"CREATE TABLE wide_sums (id INT PRIMARY KEY, quantity BIGINT, CHECK (id < quantity + 1e3))", "INSERT INTO wide_sums VALUES (1, 1800000000000000)",
	} {
		_, err := connection.Exec(statement)
		require.NoError(t, err)
	}
	for index, condition := range conditions {
		_, err := connection.Exec(fmt.Sprintf("CREATE TABLE offers%d (id INT PRIMARY KEY, price DECIMAL(19,4), quantity INT, CHECK (%s)) POLICY (INSERT CHECK (%[2]s))", index, condition))
		require.NoError(t, err)
	}
	upgradeAllNodes(t, network)
	waitForActivation(t, network)
	connection = network.Dial(replica, sqlclient.Options{})
	for index, condition := range conditions {
		suspectCount, err := connection.QueryInt("SELECT COUNT(*) FROM ledger.suspect_checks WHERE table_name NOT LIKE '%wide_sums'")
		require.NoError(t, err)
		require.Zero(t, suspectCount)
		_, err = connection.Exec(fmt.Sprintf("ALTER TABLE offers%d MODIFY price DECIMAL(20,4), MODIFY quantity BIGINT", index))
		require.NoError(t, err, "the bound owner needs no quorum to widen the columns of %s", condition)
		_, err = connection.Exec(fmt.Sprintf("ALTER TABLE offers%d SET POLICY (INSERT CHECK (%s), REFERENCES BY NONE)", index, condition))
		require.NoError(t, err, "the bound owner needs no quorum to repeat %s", condition)
	}
	t.Run("a sum beyond the digits of a DOUBLE is suspect", func(t *testing.T) {
		_, err := connection.Exec("ALTER TABLE sums MODIFY quantity BIGINT")
		require.ErrorContains(t, err, "vote is recorded")
		suspectCount, err := connection.QueryInt("SELECT COUNT(*) FROM ledger.suspect_checks")
		require.NoError(t, err)
		require.EqualValues(t, 1, suspectCount)
	})
	t.Run("a dump keeps a row on which the recompiled check overflows", func(t *testing.T) {
		_, err := connection.Exec("SET unique_checks = 0, foreign_key_checks = 0")
		require.NoError(t, err)
		_, err = connection.Exec("DROP TABLE wide_sums")
		require.ErrorContains(t, err, "was not dropped")
	})
}
