package retention

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
)

// auditEarlyHeight runs a command of vinterdb-audit, which verifies what it fetches.
func (n *network) auditEarlyHeight(arguments ...string) clustertest.CommandResult {
	verifier := n.GetNode(ownVerifier)
	return clustertest.RunCommand(n.t, "vinterdb-audit", append(arguments, "--genesis", n.GenesisFile, "--url", verifier.HTTPURL, "--token", verifier.Token,
		"--table", "trade.prices", "--height", fmt.Sprint(n.early.Height), "--output", filepath.Join(n.t.TempDir(), "output"))...)
}

func (n *network) waitForMetric(name, line string) {
	clustertest.WaitUntil(n.t, func() error {
		if metrics, _ := n.GetNode(name).Get(n.t.Context(), "/metrics"); !strings.Contains(string(metrics), "\n"+line+"\n") {
			return fmt.Errorf("%s does not report %q", name, line)
		}
		return nil
	})
}

// waitForUploads commits until the verifier has moved the early batches, versions and results to its archive.
func (n *network) waitForUploads(db *sql.DB) {
	clustertest.WaitUntil(n.t, func() error { // A chunk is sealed only once all of it has left the conflict window.
		for range 10 {
			n.executeStatement(db, "UPDATE prices SET price = price + 1 WHERE id >= 195")
		}
		if paths, _ := filepath.Glob(filepath.Join(n.GetNode(ownVerifier).DataDirectory, "state/logs/*.records.sealed")); len(paths) < 2 || filepath.Base(paths[0]) != "results.records.sealed" {
			return errors.New("the results or the version logs are not sealed")
		}
		return nil
	})
	clustertest.WaitUntil(n.t, func() error {
		for pattern, isExpected := range map[string]bool{"ledger/0000000002.segment.sealed": true, "archive/*.zst": false} {
			if paths, _ := filepath.Glob(filepath.Join(n.GetNode(ownVerifier).DataDirectory, pattern)); len(paths) > 0 != isExpected {
				return fmt.Errorf("%s matches %q", pattern, paths)
			}
		}
		return nil
	})
}

// waitForCountersignature commits, and returns the status of the verifier once it has signed that commit.
func (n *network) waitForCountersignature(db *sql.DB) httpapi.Status {
	n.executeStatement(db, "UPDATE prices SET price = price + 1")
	height := n.WaitForStatus(prunedNode, func(httpapi.Status) bool { return true }).Height
	return n.WaitForStatus(ownVerifier, func(status httpapi.Status) bool { return status.QuorumHeight >= height })
}

func TestVerifierKeepsHistoryInS3AndRepairsIt(t *testing.T) {
	t.Parallel()
	server := archivetest.StartCachingS3Server(t)
	n := startPrunedNetwork(t, server.URL)
	db, complete := n.OpenDB(prunedNode), n.OpenDB(completeNode)
	n.waitForUploads(db)
	restartVerifier := func() { // This empties its caches.
		n.KillNodes(ownVerifier)
		n.StartNodes(ownVerifier)
	}
	server.Delay.Store(int64(20 * time.Millisecond))
	require.Zero(t, n.auditEarlyHeight("export").ExitCode)
	restartVerifier()
	start, requestCount := time.Now(), server.RequestCount.Load()
	require.Zero(t, n.auditEarlyHeight("prove", "--key", "100").ExitCode)
	t.Logf("a row proof took %v and %d requests", time.Since(start), server.RequestCount.Load()-requestCount)
	n.requireWholeHistory(prunedNode)

	resumeRequests := server.SuspendRequests(t)
	restartVerifier()
	require.Empty(t, n.waitForCountersignature(db).Alarms)
	server.IsDown.Store(true)
	resumeRequests()
	restartVerifier()
	n.waitForMetric(ownVerifier, "vinterdb_archive_failing 1")
	n.executeStatement(db, "CREATE INDEX by_note ON prices (note)") // Its key index needs the sealed versions.
	require.Empty(t, n.waitForCountersignature(db).Alarms)
	require.Contains(t, n.auditEarlyHeight("prove", "--key", "100").Stderr, "the archive is unavailable")
	for _, rebuilt := range []string{"keyindex", "state"} {
		n.StopNodes(ownVerifier)
		directory := filepath.Join(n.GetNode(ownVerifier).DataDirectory, rebuilt)
		require.NoError(t, os.Rename(directory, directory+".saved"))
		n.StartNodes(ownVerifier)
		require.Empty(t, n.waitForCountersignature(db).Alarms, rebuilt)
		n.StopNodes(ownVerifier)
		require.NoError(t, durable.ReplaceDirectory(vfs.Default, directory, directory+".saved"))
	}

	objectNames := slices.DeleteFunc(server.ListObjects(t, ""), func(name string) bool { return !strings.HasSuffix(name, ".zst") })
	for index, name := range objectNames {
		server.EditObject(t, name, []func([]byte) []byte{func([]byte) []byte { return nil }, statetest.FlipMiddleBit}[index%2])
	}
	server.IsDown.Store(false)
	server.Delay.Store(0)
	restartVerifier()
	for _, kind := range []alarmstore.Kind{alarmstore.KindCorruptLedger, alarmstore.KindCorruptState} {
		n.WaitForStatus(ownVerifier, func(status httpapi.Status) bool {
			return slices.ContainsFunc(status.Alarms, func(alarm alarmstore.Alarm) bool { return alarm.Kind == kind })
		})
	}
	for _, query := range n.listHistoricalQueries() {
		var actual string
		clustertest.WaitUntil(t, func() error { return db.QueryRow(query).Scan(&actual) })
		require.Equal(t, n.queryText(complete, query), actual)
	}
	require.Eventually(t, func() bool { return n.auditEarlyHeight("export").ExitCode == 0 }, clustertest.Timeout, 100*time.Millisecond)
}
