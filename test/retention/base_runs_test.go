package retention

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
)

// ticketsPerBase make a little more than 1 MiB of stored bytes.
const ticketsPerBase = 500

func formatTicketCode(id int) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(nil, id)))
}

// addBases inserts the tickets of the bases [first, end), and changes and deletes some earlier ones.
func (n *network) addBases(first, end int) {
	db := n.OpenDB(prunedNode)
	for base := first; base < end; base++ {
		rows := make([]string, ticketsPerBase)
		for index := range rows {
			id := 2 * (base*ticketsPerBase + index)
			rows[index] = fmt.Sprintf("(%d, '%s', %d, REPEAT('x', 1000))", id, formatTicketCode(id), id%50)
		}
		n.executeWhenAccepted(db, "INSERT INTO tickets VALUES "+strings.Join(rows, ","))
		n.executeWhenAccepted(db, fmt.Sprintf("UPDATE tickets SET amount = amount + 1 WHERE id BETWEEN %d AND %d", 10*base, 10*base+20))
		n.executeWhenAccepted(db, fmt.Sprintf("DELETE FROM tickets WHERE id = %d", 400+2*base))
	}
}

// waitForBaseRuns waits until the nodes read all bases from at most runCount runs.
func (n *network) waitForBaseRuns(runCount float64, names ...string) {
	boundaryCount := n.readMetric(prunedNode, "boundaries")
	for _, name := range names {
		clustertest.WaitUntil(n.t, func() error {
			if bases, runs := n.readMetric(name, "bases_in_runs"), n.readMetric(name, "base_runs"); bases < boundaryCount || runs > runCount {
				return fmt.Errorf("%s has %v of %v bases in %v runs", name, bases, boundaryCount, runs)
			}
			return nil
		})
	}
}

func (n *network) proveTickets(verifierName string, arguments ...string) *claim.RowsDocument {
	verifier, path := n.GetNode(verifierName), filepath.Join(n.t.TempDir(), "proof.json")
	clustertest.RunSuccessfully(n.t, "vinterdb-audit", append([]string{
		"prove", "--genesis", n.GenesisFile, "--url", verifier.HTTPURL, "--token", verifier.Token, "--table", "trade.tickets", "--output", path,
	}, arguments...)...)
	content, err := os.ReadFile(path)
	require.NoError(n.t, err)
	document, err := proof.ParseDocument[claim.RowsDocument](content)
	require.NoError(n.t, err)
	return document
}

// The nodes of party1 share an archive, and the others have none.
func TestIndexesMoveToBaseRuns(t *testing.T) {
	t.Parallel()
	const otherVerifier = "party2-verifier"
	server := archivetest.StartCachingS3Server(t)
	n := &network{t: t, Cluster: clustertest.Start(t, cluster.Options{
		Topology: cluster.Topology{PartyCount: 3, ReplicaCount: 2, LogNodeCount: 1}, ArchiveURL: server.URL, MaxLocalMiB: 2 * limitMiB,
		EditGenesis: func(genesis *proof.Genesis) { genesis.Limits.BaseMiB = 1 },
		EditConfig: func(name string, config *nodeconfig.Config) {
			if !strings.HasPrefix(name, "party1") {
				config.Storage = nodeconfig.StorageConfig{CacheMiB: config.Storage.CacheMiB, HistoryRetention: nodeconfig.RetainAll}
			}
		},
	})}
	db := n.OpenDB(prunedNode)
	db.SetMaxOpenConns(1)
	n.executeStatement(db, "CREATE TABLE tickets (id INT PRIMARY KEY, code CHAR(24) UNIQUE, amount INT, body TEXT)")
	early, err := proof.ParseDocument[proof.Receipt]([]byte(n.queryText(db, "SELECT LAST_RECEIPT()")))
	require.NoError(t, err)
	n.addBases(0, 3)
	earlyHeight := n.queryText(db, "SELECT LEDGER_HEIGHT()")
	n.executeStatement(db, "CREATE INDEX by_amount ON tickets (amount)")
	n.restartNodes(prunedSibling)
	n.waitForBaseRuns(10, ownVerifier, prunedSibling)

	// One replica node stays on its older base runs, one verifier crashes while it builds, and one loses its disk.
	n.StopNodes(prunedSibling)
	n.addBases(3, 10)
	n.restartNodes(ownVerifier)
	n.replaceDisk(otherVerifier)
	n.addBases(10, 14)
	n.StartNodes(prunedSibling, otherVerifier)
	n.waitForBaseRuns(10, ownVerifier, otherVerifier, prunedSibling)

	// Restored nodes build and adopt the runs again, in the archive that their sibling is reading.
	backupDirectory := t.TempDir()
	clustertest.RunSuccessfully(t, "vinterdb", "backup", "--genesis", n.GenesisFile, "--data-dir", n.DataDirectory, backupDirectory)
	for _, name := range []string{ownVerifier, prunedSibling} {
		n.replaceDisk(name)
		clustertest.RunSuccessfully(t, "vinterdb", "restore", "--config", n.GetNode(name).ConfigFile, backupDirectory)
	}
	n.StartNodes(ownVerifier, prunedSibling)
	n.waitForBaseRuns(10, ownVerifier, prunedSibling)
	require.Zero(t, n.readMetric(completeNode, "base_runs"), "a replica node without an archive keeps its indexes")

	sibling, complete := n.OpenDB(prunedSibling), n.OpenDB(completeNode)
	_, err = sibling.Exec(fmt.Sprintf("INSERT INTO tickets VALUES (1, '%s', 0, '')", formatTicketCode(100)))
	require.ErrorContains(t, err, "Error 1062")
	n.executeStatement(sibling, fmt.Sprintf("INSERT INTO tickets VALUES (400, '%s', 0, '')", formatTicketCode(402)))
	height := n.queryText(sibling, "SELECT LEDGER_HEIGHT()")
	require.Equal(t, "1", n.queryText(complete, "SELECT WAIT_FOR_HEIGHT("+height+", 60)"))
	for _, query := range []string{
		"SELECT LEDGER_DIGEST(" + height + ")",
		"SELECT CONCAT(COUNT(*), ' ', SUM(amount), ' ', SUM(CRC32(code))) FROM tickets",
		"SELECT SUM(id) FROM tickets WHERE amount BETWEEN 1 AND 4",
		"SELECT CONCAT(COUNT(*), ' ', SUM(amount)) FROM tickets AS OF " + earlyHeight,
		"SELECT COUNT(*) FROM LEDGER_HISTORY('tickets', 400)",
		fmt.Sprintf("SELECT JSON_EXTRACT(LEDGER_OUTCOME('%s'), '$.position')", early.TransactionHash),
	} {
		require.Equal(t, n.queryText(complete, query), n.queryText(sibling, query), query)
	}

	for _, name := range []string{ownVerifier, otherVerifier} {
		require.NotEmpty(t, n.proveTickets(name, "--key", "7").KeyIndex.BaseRunProofs)
		require.Len(t, n.proveTickets(name, "--index", "code", "--key", formatTicketCode(100)).Rows, 1)
		require.Len(t, n.proveTickets(name, "--key", "9000", "--height", earlyHeight).LaterRows, 1)
	}
	for _, name := range n.ListOtherNames() {
		require.Empty(t, n.WaitForStatus(name, func(httpapi.Status) bool { return true }).Alarms, name)
	}
}

// A single party has no peer that could supply pages.
func TestNodesWithBaseRunsStartWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	server := archivetest.StartCachingS3Server(t)
	n := &network{t: t, Cluster: clustertest.Start(t, cluster.Options{
		Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}, ArchiveURL: server.URL,
		EditGenesis: func(genesis *proof.Genesis) { genesis.Limits.BaseMiB = 1 },
	})}
	db := n.OpenDB(prunedNode)
	n.executeStatement(db, "CREATE TABLE tickets (id INT PRIMARY KEY, code CHAR(24) UNIQUE, amount INT, body TEXT)")
	n.executeStatement(db, "CREATE USER clerk IDENTIFIED BY 'clerk-password'")
	n.addBases(0, 2)
	n.waitForBaseRuns(10, ownVerifier, prunedNode)
	// Writes that the verifier had yet to replay would need the archive.
	height := n.WaitForStatus(prunedNode, func(httpapi.Status) bool { return true }).Height
	n.WaitForStatus(ownVerifier, func(status httpapi.Status) bool { return status.Height >= height })
	n.StopNodes(prunedNode, ownVerifier)

	server.IsDown.Store(true)
	n.StartNodes(ownVerifier, prunedNode)
	db = n.OpenDB(prunedNode)
	n.executeStatement(db, "CREATE TABLE notes (id INT PRIMARY KEY)")
	n.executeStatement(db, "INSERT INTO notes VALUES (1)")
	_, err := db.Exec("SELECT MAX(code) FROM tickets WHERE id BETWEEN 500 AND 600")
	require.ErrorContains(t, err, "Error 1290")

	server.IsDown.Store(false)
	n.executeWhenAccepted(db, "DELETE FROM tickets WHERE id = 500")
}
