package replica_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestWriteStatementLocksTheRowsThatItSelectsForUpdate(t *testing.T) {
	const query = "SELECT id FROM jobs WHERE id = 1 FOR UPDATE"
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	holder, claimant := network.Dial("party1-replica1", sqlclient.Options{}), network.Dial("party1-replica1", sqlclient.Options{})
	require.NoError(t, executeAll(holder, "CREATE TABLE jobs (id INT PRIMARY KEY)", "CREATE TABLE copies (id INT PRIMARY KEY)", "INSERT INTO jobs VALUES (1)",
		"BEGIN", "INSERT INTO copies "+query))
	var violation error
	if executeAll(claimant, query+" NOWAIT") == nil {
		violation = errors.New("NOWAIT returned the source row of an INSERT ... SELECT ... FOR UPDATE")
	}
	bugtest.ExpectFailure(t, "journal/bugs/write-statement-locks-no-source-rows.md", violation)
}
