package upgrade_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestActivationIsRefusedWhileAJobConvertsByText(t *testing.T) {
	oldBinary := filepath.Join(buildRelease(t, version1Commit), "vinterdb")
	network := startReleasedNetwork(t, oldBinary, 1, 1)
	// At one row per step, and at least 2 ms between steps, the job outlasts the test.
	runProgram(t, oldBinary, network.ApproveProposal("party1-replica1", "set-limits", "schema_step_rows=1")...)
	db := network.OpenDB("party1-replica1")
	_, err := db.Exec("CREATE TABLE sheets (thickness FLOAT PRIMARY KEY)")
	require.NoError(t, err)
	rows := make([]string, 10_000)
	for first := 0; first < 6*len(rows); first += len(rows) {
		for index := range rows {
			rows[index] = fmt.Sprintf("(%d.1)", first+index)
		}
		_, err := db.Exec("INSERT INTO sheets VALUES " + strings.Join(rows, ","))
		require.NoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := db.ExecContext(ctx, "ALTER TABLE sheets MODIFY thickness DOUBLE NOT NULL")
		result <- err
	}()
	var position uint64
	clustertest.WaitUntil(t, func() error { return db.QueryRow("SELECT position FROM ledger.schema_changes").Scan(&position) })
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)

	upgradeAllNodes(t, network)
	clustertest.WaitUntil(t, func() error {
		refusal := submitActivation(t, network)
		require.NotZero(t, refusal.ExitCode)
		if !strings.Contains(refusal.Stderr, fmt.Sprintf("schema change at position %d,", position)) {
			return fmt.Errorf("expected the job's position=%d in the refusal: %s", position, refusal.Stderr)
		}
		return nil
	})
}
