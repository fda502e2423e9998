package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestIndexBuildCompletesOnIdleNetworkAfterOriginDies(t *testing.T) {
	// With one row per step and at least 2 ms between steps, the build outlasts the kill.
	const rowCount = 1500
	network := clustertest.Start(t, cluster.Options{
		Topology: clustertest.SmallTopology, EditGenesis: func(genesis *proof.Genesis) { genesis.Limits.SchemaStepRows = 1 },
	})
	origin, other := network.OpenDB("party1-replica1"), network.OpenDB("party2-replica1")
	waitForCount := func(expected int, query string) {
		t.Helper()
		clustertest.WaitUntil(t, func() error {
			var actual int
			if err := other.QueryRow(query).Scan(&actual); err != nil || actual == expected {
				return err
			}
			return fmt.Errorf("%s: expected %d, actual %d", query, expected, actual)
		})
	}
	rows := make([]string, rowCount)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, %d)", id, id)
	}
	for _, statement := range []string{"CREATE TABLE items (id INT PRIMARY KEY, code INT)", "INSERT INTO items VALUES " + strings.Join(rows, ",")} {
		_, err := origin.Exec(statement)
		require.NoError(t, err)
	}

	alterResult := make(chan error, 1)
	go func() {
		_, err := origin.Exec("CREATE UNIQUE INDEX by_code ON items (code)")
		alterResult <- err
	}()
	waitForCount(1, "SELECT COUNT(*) FROM ledger.schema_changes")
	network.KillNodes("party1-replica1")
	require.Error(t, <-alterResult, "the build must still be running when its origin dies")
	_, err := other.Exec("UPDATE items SET code = -1 WHERE id = 0")
	require.NoError(t, err)

	waitForCount(0, "SELECT COUNT(*) FROM ledger.schema_changes")
	for _, usedCode := range []int{-1, rowCount - 1} {
		_, err = other.Exec("INSERT INTO items VALUES (-1, ?)", usedCode)
		require.ErrorContains(t, err, "by_code")
	}
	_, err = other.Exec("INSERT INTO items VALUES (-1, 0)")
	require.NoError(t, err, "the update freed this code")
}
