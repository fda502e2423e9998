package console_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
	"github.com/vinterhall/vinterdb/proof"
)

// startArchiveOutage returns a network whose console's verifier cannot read the batch of early once its caches
// are empty. The verifier of party2 is down.
func startArchiveOutage(t *testing.T) (_ *network, early *proof.Receipt) {
	t.Parallel()
	server := archivetest.StartCachingS3Server(t)
	network := &network{clustertest.Start(t, cluster.Options{
		Topology: cluster.Topology{PartyCount: 3, ReplicaCount: 1, LogNodeCount: 1}, HistoryRetention: nodeconfig.Retention(time.Second),
		EditConfig: func(name string, config *nodeconfig.Config) {
			if name == verifierName {
				config.Storage.ArchiveURL = server.URL
			}
		},
	}), t}
	network.executeSQL("party1", "CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)")
	for early == nil || early.Height%2 == 0 { // The log root at an odd height needs a batch. That at a multiple of 16 stays local.
		early = network.executeSQL("party1", "INSERT INTO events (note) VALUES ('early')")
	}
	network.WaitForStatus(verifierName, func(status httpapi.Status) bool { return status.Parties[1].CountersignedHeight >= early.Height })
	network.KillNodes("party2-verifier")
	time.Sleep(3 * time.Second) // The sealed batches must span more than one refresh of the Network page.
	conn, directory := network.Dial("party1-replica1", sqlclient.Options{}), network.GetNode(verifierName).DataDirectory
	waitForMatches := func(pattern string, isExpected bool, statement string) {
		clustertest.WaitUntil(t, func() error {
			_, err := conn.Exec(statement)
			require.NoError(t, err)
			if paths, _ := filepath.Glob(filepath.Join(directory, pattern)); len(paths) > 0 != isExpected {
				return fmt.Errorf("%s matches %q", pattern, paths)
			}
			return nil
		})
	}
	const largeInsert = "INSERT INTO events (note) VALUES (REPEAT('n', 20000))"
	waitForMatches("ledger/0000000002.segment.sealed", true, largeInsert)
	// A log root needs the archive only once the tree is packed. That is durable when the next segment is sealed.
	waitForMatches("ledger/packed-tree", true, largeInsert)
	sealedPaths, err := filepath.Glob(filepath.Join(directory, "ledger/*.segment.sealed"))
	require.NoError(t, err)
	waitForMatches(fmt.Sprintf("ledger/%010d.segment.sealed", len(sealedPaths)+1), true, largeInsert)
	waitForMatches("archive/*.zst", false, "DO 0")
	server.IsDown.Store(true)
	return network, early
}

func TestVerifierReportsArchiveOutage(t *testing.T) {
	network, early := startArchiveOutage(t)
	network.KillNodes(verifierName) // This empties its caches.
	network.StartNodes(verifierName)
	verifier := network.GetNode(verifierName)

	client := network.newClient(verifierName, verifier.Token)
	for path, query := range map[string]audit.Query{
		audit.PathRows:         {Table: "trade.events", Key: []string{"1"}, Height: early.Height},
		audit.PathExport:       {Table: "trade.events", Height: early.Height},
		audit.PathChanges:      {Table: "trade.events", FromHeight: early.Height, Height: early.Height},
		audit.PathTransactions: {FromHeight: early.Height, Height: early.Height},
	} {
		var refusal *apiclient.StatusError
		require.ErrorAs(t, client.CallJSON(t.Context(), http.MethodPost, path, query, new(json.RawMessage)), &refusal, path)
		require.Contains(t, refusal.Message, "the archive is unavailable", path)
		require.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode, path)
	}
	var refusal *apiclient.StatusError
	require.ErrorAs(t, client.CallJSON(t.Context(), http.MethodPost, "/v1/receipts", early, new(json.RawMessage)), &refusal)
	require.Contains(t, refusal.Message, "the archive is unavailable")
	require.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode)
	network.requireStatus(http.StatusServiceUnavailable, verifier.Token, fmt.Sprint("transaction?position=", early.Position))

	network.WaitForStatus(verifierName, func(status httpapi.Status) bool { return status.IsArchiveFailing })
	page := network.openConsole()
	page.openRoute("network?window=600")
	page.waitForText("Parties and nodes", "This verifier cannot read older batches", "unknown over the period")
	require.NotContains(t, page.getText(), "Proofs are available")
	page.saveScreenshot("archive-outage")
	for _, route := range []string{"network?window=60", "transaction?position=999999", "disputes"} {
		page.openRoute(route)
		page.waitForText("This verifier's archive is unavailable")
	}
	other := network.GetNode("party3-verifier")
	require.Contains(t, clustertest.RunCommand(t, "vinterdb", "status", "--url", verifier.HTTPURL, "--token", verifier.Token).Stdout, "the archive is unavailable")
	otherPage := openPage(t, other.HTTPURL)
	otherPage.submitToken(other.Token)
	otherPage.waitForText("Without their archive: " + verifierName)
}

func TestUnknownCountersignedHeightIsNotZero(t *testing.T) {
	network := startNetwork(t)
	const replicaName = "party1-replica1"
	created := network.executeSQL("party1", "CREATE TABLE events (amount INT)")
	network.WaitForStatus(replicaName, func(status httpapi.Status) bool { return status.CountersignedHeight >= created.Height })
	network.KillNodes(verifierName, replicaName)
	network.StartNodes(replicaName)
	replica := network.GetNode(replicaName)

	status, err := replica.Get(t.Context(), "/v1/status")
	require.NoError(t, err)
	require.NotContains(t, string(status), `"countersigned_height"`)
	require.Regexp(t, `"countersignature_lag_seconds": ?null`, string(status))
	metrics, err := replica.GetMetrics(t.Context())
	require.NoError(t, err)
	require.True(t, math.IsNaN(metrics["vinterdb_countersigned_height"]))
	require.True(t, math.IsInf(metrics["vinterdb_countersignature_lag_seconds"], 1))
	result := clustertest.RunCommand(t, "vinterdb", "status", "--url", replica.HTTPURL, "--token", replica.Token)
	require.Regexp(t, replicaName+` +\d+ +unknown +unknown +unknown `, result.Stdout)
}
