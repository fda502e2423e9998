// Package tamper tests, on real processes, that each misbehavior is flagged with evidence that a
// separate auditor process accepts. Run it with -v to see the time that each detection took.
package tamper

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/proof"
)

var (
	partyCount      = flag.Int("parties", 4, "parties in TestEvenSplitIsFlagged")
	loadClientCount = flag.Int("load-clients", 1, "background clients per replica; each inserts a row every 20 ms")
)

// maxDetectionTime is the guaranteed time from a reconnection to the alarm about the log.
const maxDetectionTime = 10 * time.Second

// network has three parties and a table of prices. Its ordering service is honest until a test says otherwise.
type network struct {
	*clustertest.Cluster
	t                   *testing.T
	log                 *dishonest.Service
	verifiers, replicas []string
}

func startNetwork(t *testing.T, options cluster.Options) *network {
	t.Parallel()
	options.Topology = options.WithDefaults(cluster.Topology{PartyCount: 3, ReplicaCount: 1, LogNodeCount: 3})
	n := &network{Cluster: clustertest.Open(t, options), t: t}
	n.verifiers, n.replicas = cluster.ListNames(n.ListNodes(proof.RoleVerifier)), cluster.ListNames(n.ListNodes(proof.RoleReplica))
	var configFiles []string
	for _, logNode := range n.ListNodes(proof.RoleLog) {
		configFiles = append(configFiles, logNode.ConfigFile)
	}
	var err error
	n.log, err = dishonest.Start(context.Background(), configFiles)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.log.Close()) })
	n.StartNodes(n.listPartyNodes()...)
	for _, name := range n.replicas { // Each commits its party's reader key in the background.
		n.WaitForStatus(name, func(status httpapi.Status) bool { return !status.LacksReaderKey })
	}
	n.commitStatement("party1-replica1", "CREATE TABLE prices (id BIGINT PRIMARY KEY, note VARCHAR(64))")
	n.waitForQuorum(n.commitStatement("party1-replica1", "CREATE TABLE shipments (id BIGINT PRIMARY KEY)").Height)
	return n
}

func (n *network) listPartyNodes() []string { return slices.Concat(n.verifiers, n.replicas) }

// startLoad inserts rows at every replica until the test ends, and ignores refusals.
func (n *network) startLoad() {
	var nextID, commitCount atomic.Int64
	var clients sync.WaitGroup
	for _, name := range n.replicas {
		db := n.OpenDB(name)
		db.SetMaxIdleConns(*loadClientCount)
		for range *loadClientCount {
			clients.Go(func() {
				for ctx := n.t.Context(); notify.Sleep(ctx, 20*time.Millisecond) == nil; {
					if _, err := db.ExecContext(ctx, fmt.Sprintf("INSERT INTO shipments VALUES (%d)", nextID.Add(1))); err == nil {
						commitCount.Add(1)
					}
				}
			})
		}
	}
	n.t.Cleanup(clients.Wait)
	start, expectedCount := time.Now(), int64(30**loadClientCount)
	require.Eventually(n.t, func() bool { return commitCount.Load() >= expectedCount }, clustertest.Timeout, 10*time.Millisecond)
	n.t.Logf("background load: %.0f commits/s", float64(commitCount.Load())/time.Since(start).Seconds())
}

func (n *network) commitStatement(replica, statement string) *proof.Receipt {
	conn, err := n.OpenDB(replica).Conn(n.t.Context())
	require.NoError(n.t, err)
	defer conn.Close()
	_, err = conn.ExecContext(n.t.Context(), statement)
	require.NoError(n.t, err)
	var content []byte
	require.NoError(n.t, conn.QueryRowContext(n.t.Context(), "SELECT LAST_RECEIPT()").Scan(&content))
	receipt, err := proof.ParseDocument[proof.Receipt](content)
	require.NoError(n.t, err)
	return receipt
}

func (n *network) insertPrice(replica string, id int) *proof.Receipt {
	return n.commitStatement(replica, fmt.Sprintf("INSERT INTO prices VALUES (%d, 'agreed price 4711')", id))
}

func (n *network) queryString(replica, query string) (value string) {
	require.NoError(n.t, n.OpenDB(replica).QueryRow(query).Scan(&value))
	return value
}

// waitForQuorum waits until every running party node has replayed height and knows a quorum for it.
func (n *network) waitForQuorum(height proof.Height) {
	for _, name := range n.listPartyNodes() {
		if n.IsRunning(name) {
			n.WaitForStatus(name, func(status httpapi.Status) bool { return min(status.Height, status.QuorumHeight) >= height })
		}
	}
}

// waitForAlarms returns the alarm of one of kinds at each of the named nodes. An alarm about rewritten history
// must reach all of them within maxDetectionTime.
func (n *network) waitForAlarms(names []string, kinds ...alarmstore.Kind) (alarms []alarmstore.Alarm) {
	n.t.Helper()
	hasKind := func(alarm alarmstore.Alarm) bool { return slices.Contains(kinds, alarm.Kind) }
	start := time.Now()
	for _, name := range names {
		status := n.WaitForStatus(name, func(status httpapi.Status) bool { return slices.ContainsFunc(status.Alarms, hasKind) })
		alarms = append(alarms, status.Alarms[slices.IndexFunc(status.Alarms, hasKind)])
	}
	n.t.Logf("%s: flagged at %d nodes after %d ms", n.t.Name(), len(names), time.Since(start).Milliseconds())
	switch kinds[0] {
	case alarmstore.KindFork, alarmstore.KindRollback, alarmstore.KindWithheld:
		require.LessOrEqual(n.t, time.Since(start), maxDetectionTime)
	}
	return alarms
}

func (n *network) requireOnlyAlarms(kinds ...alarmstore.Kind) {
	for _, name := range n.listPartyNodes() {
		if n.IsRunning(name) {
			for _, alarm := range n.WaitForStatus(name, func(httpapi.Status) bool { return true }).Alarms {
				require.Contains(n.t, kinds, alarm.Kind, "%s: %s", name, alarm.Message)
			}
		}
	}
}

// auditFile verifies a file in a process that has nothing else but the genesis file.
func (n *network) auditFile(path string) proof.Finding {
	result := clustertest.RunCommand(n.t, "vinterdb-audit", "--genesis", n.GenesisFile, "verify", path, "--json")
	require.Zero(n.t, result.ExitCode, result.Stdout+result.Stderr)
	var report struct{ Finding proof.Finding }
	require.NoError(n.t, json.Unmarshal([]byte(result.Stdout), &report))
	return report.Finding
}

func (n *network) writeDocument(document any) (path string) {
	content, err := json.Marshal(document)
	require.NoError(n.t, err)
	path = filepath.Join(n.t.TempDir(), "document.json")
	require.NoError(n.t, os.WriteFile(path, content, 0o600))
	return path
}

func (n *network) postDocument(name, path string, document any) (statusCode int, body []byte) {
	content, err := json.Marshal(document)
	require.NoError(n.t, err)
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodPost, n.GetNode(name).HTTPURL+path, bytes.NewReader(content))
	require.NoError(n.t, err)
	request.Header.Set("Authorization", "Bearer "+n.GetNode(name).Token)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(n.t, err)
	return response.StatusCode, body
}

func (n *network) checkReceipt(verifierName string, receipt *proof.Receipt) (check verifier.ReceiptCheck) {
	statusCode, body := n.postDocument(verifierName, "/v1/receipts", receipt)
	require.Equal(n.t, http.StatusOK, statusCode, string(body))
	require.NoError(n.t, json.Unmarshal(body, &check))
	return check
}

// requireProvenFork requires an alarm with valid evidence at every party node, and stopped writes.
func (n *network) requireProvenFork() {
	n.t.Helper()
	for _, alarm := range n.waitForAlarms(n.listPartyNodes(), alarmstore.KindFork, alarmstore.KindRollback) {
		require.Equal(n.t, alarm.Message, n.auditFile(alarm.EvidenceFile).Description)
	}
	for _, name := range n.replicas {
		n.requireWritesRefused(name)
	}
	n.requireOnlyAlarms(alarmstore.KindFork, alarmstore.KindRollback, alarmstore.KindWithheld)
}

func (n *network) requireWritesRefused(replica string) {
	_, err := n.OpenDB(replica).Exec("INSERT INTO prices VALUES (999, 'refused')")
	var refusal *mysql.MySQLError
	require.ErrorAs(n.t, err, &refusal)
	require.EqualValues(n.t, 1290, refusal.Number)
	require.Equal(n.t, "1", n.queryString(replica, "SELECT LEDGER_IS_STALE()"))
	require.NotEqual(n.t, "0", n.queryString(replica, "SELECT COUNT(*) FROM ledger.alarms"))
}

func listAccusedNames(finding proof.Finding) (names []string) {
	for _, accused := range finding.Accused {
		names = append(names, accused.Name)
	}
	return names
}
