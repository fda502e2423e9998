package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestClaimRefusesARowThatAnotherNodeHasLocked(t *testing.T) {
	const query = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE"
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 2, LogNodeCount: 1}})
	holder, claimant := network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party1-replica2", sqlclient.Options{})
	require.NoError(t, executeAll(holder, "CREATE TABLE jobs (id INT PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2)"))

	checkClaims := func(startStatement string) error {
		require.NoError(t, executeAll(claimant, "ROLLBACK", startStatement))
		require.NoError(t, executeAll(holder, "BEGIN", query))
		if err := executeAll(claimant, query+" NOWAIT"); sqlclient.GetErrorNumber(err) != 3572 {
			return fmt.Errorf("after %q: expected error 3572, actual: %w", startStatement, err)
		}
		freeID, err := claimant.QueryInt(query + " SKIP LOCKED")
		require.NoError(t, err)
		require.EqualValues(t, 2, freeID)
		require.NoError(t, executeAll(holder, "ROLLBACK"))
		return executeAll(claimant, query+" NOWAIT")
	}
	// The nodes may not have connected to the lease server yet, and one misses a poll if it stalls for lease.PollTimeout.
	// The periodic reports alone cannot pass roundCount consecutive rounds.
	const roundCount = 15
	startStatements := []string{"BEGIN", "START TRANSACTION READ ONLY", "SET autocommit = 1"}
	clustertest.WaitUntil(t, func() (err error) {
		for round := 0; round < roundCount && err == nil; round++ {
			err = checkClaims(startStatements[round%len(startStatements)])
		}
		return err
	})
}
