package replica_test

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	replicasibling "github.com/vinterhall/vinterdb/internal/role/replica/sibling"
)

const failoverParameter = "connectionAttributes=vinterdb_failover:1"

func checkLogMatches(member cluster.Node, pattern string) error {
	if !regexp.MustCompile("(?s)" + pattern).MatchString(member.ReadLogTail(100)) {
		return fmt.Errorf("the log of %s does not match %s", member.Name, pattern)
	}
	return nil
}

func checkRefusesClients(t *testing.T, network *clustertest.Cluster, member cluster.Node) error {
	_, readinessErr := member.Get(t.Context(), "/readyz")
	if err := network.OpenDB(member.Name, failoverParameter).Ping(); sqlclient.GetErrorNumber(err) != 1290 || readinessErr == nil {
		return fmt.Errorf("expected error 1290 and a failure of /readyz, actual %w and %w", err, readinessErr)
	}
	return nil
}

func TestStarvedRelayLeavesTheCommitPathUntilItRecovers(t *testing.T) {
	t.Parallel()
	network := startOneParty(t)
	var relay cluster.Node
	clustertest.WaitUntil(t, func() (err error) {
		relay, err = findFetcher(t, network, replicaNames)
		return err
	})
	siblingNames := slices.DeleteFunc(slices.Clone(replicaNames), func(name string) bool { return name == relay.Name })
	db := network.OpenDB(siblingNames[0])
	executeStatements(t, db, "CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT INTO counter VALUES (1, 0), (2, 0)")
	for range replicasibling.MinMovedConnectionCount {
		network.Dial(relay.Name, sqlclient.Options{})
	}
	go func() {
		for t.Context().Err() == nil {
			_, _ = db.ExecContext(t.Context(), "UPDATE counter SET n = n + 1 WHERE id = 1")
		}
	}()

	writeCount := 0
	clustertest.WaitUntil(t, func() error {
		for range 5 {
			require.NoError(t, network.SignalNodes(syscall.SIGSTOP, relay.Name))
			time.Sleep(120 * time.Millisecond)
			require.NoError(t, network.SignalNodes(syscall.SIGCONT, relay.Name))
			time.Sleep(10 * time.Millisecond)
		}
		executeStatements(t, db, "UPDATE counter SET n = n + 1 WHERE id = 2")
		writeCount++
		var readCount int
		var isStale bool
		err := network.OpenDB(relay.Name).QueryRow("SELECT n, LEDGER_IS_STALE() FROM counter WHERE id = 2").Scan(&readCount, &isStale)
		require.NoError(t, err, "a client without failover must keep its service")
		require.True(t, isStale || readCount == writeCount, "the slow node read n=%d after %d commits at its sibling", readCount, writeCount)
		_, err = findFetcher(t, network, siblingNames)
		return cmp.Or(checkLogMatches(relay, `"moves_clients":true`), err, checkRefusesClients(t, network, relay))
	})
	// Only a node that was detached writes the mark 0.
	clustertest.WaitUntil(t, func() error {
		return cmp.Or(checkLogMatches(relay, `"is_withdrawn":false.*"mark":0`), network.OpenDB(relay.Name, failoverParameter).Ping())
	})
	require.NoError(t, network.TerminateNodes(syscall.SIGKILL, siblingNames...))
	clustertest.WaitUntil(t, func() error {
		_, err := findFetcher(t, network, []string{relay.Name})
		return err
	})
}

// findFetcher returns the first of the named nodes that takes its batches from the log.
func findFetcher(t *testing.T, network *clustertest.Cluster, names []string) (cluster.Node, error) {
	for _, name := range names {
		if metrics, err := network.GetNode(name).GetMetrics(t.Context()); err == nil && metrics["vinterdb_ledger_fetch_state"] > 0 {
			return network.GetNode(name), nil
		}
	}
	return cluster.Node{}, fmt.Errorf("none of %v fetches", names)
}
