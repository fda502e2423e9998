package upgrade_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestStoredCheckWithAnExponentIsNotSuspect(t *testing.T) {
	t.Parallel()
	const replica = "party1-replica1"
	network := startReleasedNetwork(t, filepath.Join(buildRelease(t, version2Commit), "vinterdb"), 1, 1)
	_, err := network.Dial(replica, sqlclient.Options{}).Exec("CREATE TABLE offers (id INT PRIMARY KEY, price DECIMAL(19,4), CHECK (price IN (1e6, 1)))")
	require.NoError(t, err)
	network.StopNodes(cluster.ListNames(network.Nodes)...)
	for _, member := range network.Nodes {
		require.NoError(t, startRelease(network, member, clustertest.BuildBinary(t, "cmd/vinterdb")))
	}
	network.StartAll()
	suspectCount, err := network.Dial(replica, sqlclient.Options{}).QueryInt("SELECT COUNT(*) FROM ledger.suspect_checks")
	require.NoError(t, err)
	var violation error
	if suspectCount > 0 {
		violation = fmt.Errorf("ledger.suspect_checks lists %d checks, expected 0", suspectCount)
	}
	bugtest.ExpectFailure(t, "journal/bugs/stored-exponent-check-is-suspect.md", violation)
}
