// Package retention tests pruned replica nodes on real processes, against one that keeps all history.
package retention

import (
	"bufio"
	"database/sql"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/role/replica/changefeed"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	prunedNode, prunedSibling, ownVerifier = "party1-replica1", "party1-replica2", "party1-verifier"
	completeNode                           = "party2-replica1"
	rowCount, updateCount                  = 200, 1500
)

// network has a table whose early history prunedNode no longer has.
type network struct {
	*clustertest.Cluster
	t *testing.T
	// early is the receipt of an update that is pruned.
	early *proof.Receipt
}

func startPrunedNetwork(t *testing.T, archiveURL string) *network {
	n := &network{t: t, Cluster: clustertest.Start(t, cluster.Options{
		Topology:         cluster.Topology{PartyCount: 2, ReplicaCount: 2, LogNodeCount: 1},
		HistoryRetention: nodeconfig.Retention(time.Second),
		EditGenesis:      func(genesis *proof.Genesis) { genesis.Limits.ConflictWindowWrites = 2000 },
		EditConfig: func(name string, config *nodeconfig.Config) {
			if name == ownVerifier {
				config.Storage.ArchiveURL = archiveURL
			}
			if name == completeNode {
				config.Storage.HistoryRetention = nodeconfig.RetainAll
			}
		},
	})}
	db := n.OpenDB(prunedNode)
	db.SetMaxOpenConns(1)
	n.executeStatement(db, "CREATE TABLE prices (id INT PRIMARY KEY, price INT, note VARCHAR(200), KEY (price))")
	for id := range rowCount {
		n.executeStatement(db, fmt.Sprintf("INSERT INTO prices VALUES (%d, 0, '%s')", id, strings.Repeat("x", id)))
	}
	for update := range updateCount {
		n.executeStatement(db, fmt.Sprintf("UPDATE prices SET price = %d WHERE id BETWEEN %d AND %d", update+1, update%150, update%150+9))
		if update == 100 {
			var err error
			n.early, err = proof.ParseDocument[proof.Receipt]([]byte(n.queryText(db, "SELECT LAST_RECEIPT()")))
			require.NoError(t, err)
			n.executeStatement(db, "DELETE FROM prices WHERE id = 190")
		}
	}
	clustertest.WaitUntil(t, func() error {
		for _, name := range []string{prunedNode, prunedSibling} {
			directory := n.GetNode(name).DataDirectory
			segments, _ := filepath.Glob(filepath.Join(directory, "state", "logs", "*.pruned"))
			if _, err := os.Stat(filepath.Join(directory, "ledger", "0000000003.segment")); err == nil || len(segments) == 0 {
				return fmt.Errorf("%s has not pruned both stores", name)
			}
		}
		return nil
	})
	return n
}

func (n *network) executeStatement(db *sql.DB, statement string) {
	_, err := db.Exec(statement)
	require.NoError(n.t, err)
}

func (n *network) queryText(db *sql.DB, query string) (text string) {
	n.t.Helper()
	require.NoError(n.t, db.QueryRow(query).Scan(&text), query)
	return text
}

func (n *network) listHistoricalQueries() []string {
	height := n.early.Height
	return []string{
		fmt.Sprintf("SELECT CONCAT(COUNT(*), ' ', SUM(id * price), ' ', SUM(LENGTH(note))) FROM prices AS OF %d", height),
		fmt.Sprintf("SELECT SUM(id) FROM prices AS OF %d WHERE price BETWEEN 50 AND 60", height),
		fmt.Sprintf("SELECT price FROM prices AS OF TIMESTAMP('%s') WHERE id = 100", n.early.Header.Timestamp.Time().UTC().Format("2006-01-02 15:04:05.000000")),
		"SELECT CONCAT(COUNT(*), ' ', SUM(price), ' ', MIN(ledger_party)) FROM LEDGER_HISTORY('prices', 100)",
		fmt.Sprintf("SELECT CONCAT(COUNT(*), ' ', SUM(price)) FROM LEDGER_CHANGES('prices', 1, %d)", height+500),
		fmt.Sprintf("SELECT transaction_hash FROM ledger.transactions WHERE position = %d", n.early.Position),
		fmt.Sprintf("SELECT CONCAT(state_digest, transaction_count) FROM ledger.batches WHERE height = %d", height),
	}
}

// openPastState returns one connection whose ledger_as_of is the height of n.early.
func (n *network) openPastState(name string) *sql.DB {
	db := n.OpenDB(name)
	db.SetMaxOpenConns(1)
	n.executeStatement(db, fmt.Sprint("SET ledger_as_of = ", n.early.Height))
	return db
}

// requireWholeHistory compares every kind of read at a replica node of party1 with completeNode.
func (n *network) requireWholeHistory(name string) {
	db, complete := n.OpenDB(name), n.OpenDB(completeNode)
	n.executeStatement(db, "UPDATE prices SET price = price + 1 WHERE id = 199")
	height := n.queryText(db, "SELECT LEDGER_HEIGHT()")
	require.Equal(n.t, "1", n.queryText(complete, "SELECT WAIT_FOR_HEIGHT("+height+", 60)"))
	for _, query := range append(n.listHistoricalQueries(), "SELECT LEDGER_DIGEST("+height+")", "SELECT SUM(id * price) FROM prices WHERE price > 0") {
		require.Equal(n.t, n.queryText(complete, query), n.queryText(db, query), query)
	}
	const report = "SELECT CONCAT(COUNT(*), ' ', SUM(id * price), ' ', LEDGER_HEIGHT()) FROM prices"
	require.Equal(n.t, n.queryText(n.openPastState(completeNode), report), n.queryText(n.openPastState(name), report))
	trust, err := proof.NewTrust(n.Genesis)
	require.NoError(n.t, err)
	for _, query := range []string{fmt.Sprintf("SELECT LEDGER_RECEIPT(%d)", n.early.Position), fmt.Sprintf("SELECT LEDGER_OUTCOME('%s')", n.early.TransactionHash)} {
		receipt, err := proof.ParseDocument[proof.Receipt]([]byte(n.queryText(db, query)))
		require.NoError(n.t, err, query)
		_, err = receipt.Verify(trust)
		require.NoError(n.t, err)
		require.Equal(n.t, n.early.TransactionHash, receipt.TransactionHash)
	}
	require.Equal(n.t, n.readFeed(completeNode), n.readFeed(name))
	require.Empty(n.t, n.WaitForStatus(name, func(status httpapi.Status) bool { return status.Ready }).Alarms)
}

// readFeed returns the first row events of the table.
func (n *network) readFeed(name string) (events []string) {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodGet, n.GetNode(name).HTTPURL+changefeed.Path+"?table=trade.prices&cursor=start", nil)
	require.NoError(n.t, err)
	request.Header.Set("Authorization", "Bearer "+n.GetNode(name).Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); len(events) < 9*updateCount; {
		require.True(n.t, lines.Scan(), "status=%d after %d events", response.StatusCode, len(events))
		if !strings.Contains(lines.Text(), `"progress"`) {
			events = append(events, lines.Text())
		}
	}
	return events
}

func (n *network) replaceDisk(name string) {
	n.KillNodes(name)
	require.NoError(n.t, os.RemoveAll(n.GetNode(name).DataDirectory))
}

func TestPrunedHistoryIsReadThroughTheVerifier(t *testing.T) {
	t.Parallel()
	n := startPrunedNetwork(t, "")
	n.requireWholeHistory(prunedNode)

	n.replaceDisk(ownVerifier)
	n.KillNodes(prunedNode)
	n.StartNodes(prunedNode)
	db := n.OpenDB(prunedNode)
	n.executeStatement(db, "UPDATE prices SET price = price + 1")
	require.Equal(t, fmt.Sprint(rowCount-1), n.queryText(db, "SELECT COUNT(*) FROM prices WHERE price > 0"))
	for _, query := range n.listHistoricalQueries() {
		require.ErrorContains(t, db.QueryRow(query).Scan(new(string)), "Error 1290 (HY000)", query)
	}

	// The verifier gets all history back from the log and the other party.
	n.StartNodes(ownVerifier)
	n.requireWholeHistory(prunedNode)
}

func TestPrunedNodeIsReplacedAndRestored(t *testing.T) {
	t.Parallel()
	n := startPrunedNetwork(t, "")
	n.replaceDisk(prunedSibling)
	n.StartNodes(prunedSibling)
	log, err := os.ReadFile(n.GetNode(prunedSibling).LogFile)
	require.NoError(t, err)
	require.Contains(t, string(log), "joining the ledger")
	require.Contains(t, string(log), "snapshot of the live rows")
	n.requireWholeHistory(prunedSibling)

	directory := t.TempDir()
	clustertest.RunSuccessfully(t, "vinterdb", "backup", "--genesis", n.GenesisFile, "--data-dir", n.DataDirectory, directory)
	n.replaceDisk(prunedSibling)
	clustertest.RunSuccessfully(t, "vinterdb", "restore", "--config", n.GetNode(prunedSibling).ConfigFile, directory)
	n.StopNodes(ownVerifier) // The backup has the whole history itself.
	n.StartNodes(prunedSibling)
	n.requireWholeHistory(prunedSibling)
}
