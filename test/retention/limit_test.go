package retention

import (
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	limitMiB = 64
	// The documents take more than the limit in the ledger and again in the state.
	documentCount, documentBytes, documentsPerInsert = 64_000, 1100, 200

	refusalPattern = "^Error (1290|1637)"
)

// startLimitedNetwork gives party1's nodes the limit and archiveURL. The other parties keep everything on their disks.
func startLimitedNetwork(t *testing.T, archiveURL string, partyCount int) *network {
	n := &network{t: t, Cluster: clustertest.Start(t, cluster.Options{
		Topology: cluster.Topology{PartyCount: partyCount, ReplicaCount: 2, LogNodeCount: 1}, ArchiveURL: archiveURL, MaxLocalMiB: limitMiB,
		EditGenesis: func(genesis *proof.Genesis) { genesis.Limits.ConflictWindowWrites = 4000 },
		EditConfig: func(name string, config *nodeconfig.Config) {
			if !strings.HasPrefix(name, "party1") {
				config.Storage = nodeconfig.StorageConfig{CacheMiB: config.Storage.CacheMiB, HistoryRetention: nodeconfig.RetainAll}
			}
		},
	})}
	n.executeStatement(n.OpenDB(prunedNode), "CREATE TABLE documents (id INT PRIMARY KEY, amount INT, body TEXT, KEY (amount))")
	return n
}

// tryStatement returns the refusal of a node whose uploads lag. Any other error fails the test.
func (n *network) tryStatement(db *sql.DB, statement string) error {
	_, err := db.Exec(statement)
	if err != nil {
		require.Regexp(n.t, refusalPattern, err.Error())
	}
	return err
}

func (n *network) executeWhenAccepted(db *sql.DB, statement string) {
	clustertest.WaitUntil(n.t, func() error { return n.tryStatement(db, statement) })
}

// createIndex waits until statement has built the index indexName of documents. A step of the job reads the archive, and if that
// takes 2 s, the node is stale and answers that the job continues.
func (n *network) createIndex(indexName, statement string) {
	db := n.OpenDB(prunedNode)
	clustertest.WaitUntil(n.t, func() error {
		_, err := db.Exec(statement)
		if err == nil || strings.Contains(err.Error(), "continues, see ledger.schema_changes") {
			return nil
		}
		require.Regexp(n.t, refusalPattern, err.Error())
		return err
	})
	clustertest.WaitUntil(n.t, func() error {
		if jobCount := n.queryText(db, "SELECT COUNT(*) FROM ledger.schema_changes"); jobCount != "0" {
			return errors.New("the schema job is still running")
		}
		return nil
	})
	require.NotEqual(n.t, "0", n.queryText(db, "SELECT COUNT(*) FROM information_schema.statistics WHERE table_name = 'documents' AND index_name = '"+indexName+"'"))
}

// waitForQuorum returns once each of the nodes has applied what prunedNode has now, and holds a quorum statement about it.
func (n *network) waitForQuorum(names ...string) {
	height := n.WaitForStatus(prunedNode, func(httpapi.Status) bool { return true }).Height
	for _, name := range names {
		n.WaitForStatus(name, func(status httpapi.Status) bool { return min(status.Height, status.QuorumHeight) >= height })
	}
}

func formatDocumentInsert(firstID int) string {
	random, rows := rand.New(rand.NewPCG(uint64(firstID), 0)), make([]string, documentsPerInsert)
	for index := range rows {
		body := make([]byte, documentBytes)
		for offset := range body {
			body[offset] = byte('a' + random.IntN(16))
		}
		rows[index] = fmt.Sprintf("(%d, %d, '%s')", firstID+index, random.IntN(1000), body)
	}
	return "INSERT INTO documents VALUES " + strings.Join(rows, ",")
}

func (n *network) loadDocuments(firstID, endID int) {
	db := n.OpenDB(prunedNode)
	for ; firstID < endID; firstID += documentsPerInsert {
		n.executeWhenAccepted(db, formatDocumentInsert(firstID))
		n.requireLimits()
	}
}

func (n *network) checkLimits(names ...string) error {
	for _, name := range names {
		var byteCount int64
		_ = filepath.Walk(n.GetNode(name).DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil { // A file may vanish.
				byteCount += info.Size()
			}
			return nil
		})
		config, err := nodeconfig.Load(n.GetNode(name).ConfigFile)
		require.NoError(n.t, err)
		if byteCount > config.Storage.MaxLocalMiB<<20 {
			return fmt.Errorf("the data directory of %s has %d bytes", name, byteCount)
		}
	}
	return nil
}

func (n *network) requireLimits() {
	require.NoError(n.t, n.checkLimits(prunedNode, prunedSibling, ownVerifier))
}

func (n *network) readMetric(name, metric string) float64 {
	metrics, err := n.GetNode(name).Get(n.t.Context(), "/metrics")
	require.NoError(n.t, err)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`\nvinterdb_` + metric + ` (.*)`).FindSubmatch(metrics)[1]), 64)
	require.NoError(n.t, err)
	return value
}

func (n *network) restartNodes(names ...string) {
	n.KillNodes(names...)
	n.StartNodes(names...)
}

// requireEqualDocuments compares a replica node of party1 with completeNode. Its reads may wait for a repair.
func (n *network) requireEqualDocuments(name, earlyHeight string) {
	db, complete := n.OpenDB(name), n.OpenDB(completeNode)
	n.executeWhenAccepted(db, "UPDATE documents SET amount = amount + 1 WHERE id IN (7, 9000)")
	height := n.queryText(db, "SELECT LEDGER_HEIGHT()")
	require.Equal(n.t, "1", n.queryText(complete, "SELECT WAIT_FOR_HEIGHT("+height+", 60)"))
	for _, query := range []string{
		"SELECT LEDGER_DIGEST(" + height + ")",
		"SELECT CONCAT(COUNT(*), ' ', SUM(amount), ' ', SUM(CRC32(body))) FROM documents",
		"SELECT SUM(CRC32(body)) FROM documents WHERE amount = 17",
		"SELECT CONCAT(COUNT(*), ' ', SUM(amount)) FROM documents AS OF " + earlyHeight,
		"SELECT CONCAT(COUNT(*), ' ', SUM(amount)) FROM LEDGER_HISTORY('documents', 7)",
		"SELECT CONCAT(COUNT(*), ' ', SUM(amount)) FROM LEDGER_CHANGES('documents', 1, " + earlyHeight + ")",
	} {
		var actual string
		clustertest.WaitUntil(n.t, func() error { return db.QueryRow(query).Scan(&actual) })
		require.Equal(n.t, n.queryText(complete, query), actual, query)
	}
}

func (n *network) auditDocuments(arguments ...string) {
	verifier := n.GetNode(ownVerifier)
	clustertest.RunSuccessfully(n.t, "vinterdb-audit", append(arguments, "--genesis", n.GenesisFile, "--url", verifier.HTTPURL, "--token", verifier.Token,
		"--table", "trade.documents", "--output", filepath.Join(n.t.TempDir(), "output"))...)
}

func TestPartyStaysWithinItsLimitThroughFaultsOfItsArchive(t *testing.T) {
	t.Parallel()
	server := archivetest.StartSeaweedFS(t)
	n := startLimitedNetwork(t, server.URL, 2)
	n.loadDocuments(0, documentCount/4)
	earlyHeight := n.queryText(n.OpenDB(prunedNode), "SELECT LEDGER_HEIGHT()")
	n.waitForBaseRuns(10, prunedNode) // A join needs them before its conflict window.
	n.loadDocuments(documentCount/4, documentCount)
	n.waitForQuorum(prunedSibling, ownVerifier)
	var adoptedCount float64 // Any node can be the writer, because one takes over from a slower one.
	for _, name := range []string{prunedNode, prunedSibling, ownVerifier} {
		adoptedCount += n.readMetric(name, "adopted_objects_total")
	}
	require.Positive(t, adoptedCount)
	n.createIndex("by_amount_and_id", "CREATE UNIQUE INDEX by_amount_and_id ON documents (amount, id)")
	for _, statement := range []string{
		"CREATE TABLE notes (id INT PRIMARY KEY, document INT, FOREIGN KEY (document) REFERENCES documents (id))",
		"INSERT INTO notes SELECT id, id FROM documents WHERE amount = 5",
		"DELETE FROM documents WHERE amount = 6",
	} {
		n.executeWhenAccepted(n.OpenDB(prunedNode), statement)
	}
	n.requireEqualDocuments(prunedSibling, earlyHeight)
	n.waitForQuorum(ownVerifier)
	n.auditDocuments("prove", "--key", "100")
	n.auditDocuments("export", "--height", earlyHeight)
	verifier := n.GetNode(ownVerifier)
	clustertest.RunSuccessfully(t, "vinterdb-audit", "export", "--genesis", n.GenesisFile, "--url", verifier.HTTPURL, "--token", verifier.Token, "--database", "trade",
		"--height", earlyHeight, "--changes-to", n.queryText(n.OpenDB(prunedNode), "SELECT LEDGER_HEIGHT()"), "--output", t.TempDir())

	witnessBytes, coldID := n.readMetric(prunedSibling, "witness_bytes_total"), 200
	clustertest.WaitUntil(t, func() error { // A node that is behind gets no witnesses.
		coldID++
		n.executeWhenAccepted(n.OpenDB(prunedNode), fmt.Sprintf("UPDATE documents SET body = '' WHERE id = %d", coldID))
		if n.readMetric(prunedSibling, "witness_bytes_total") < witnessBytes+documentBytes {
			return errors.New("the sibling has received no witness of a cold row")
		}
		return nil
	})

	// Replay gets the cold rows from the other party, and statements fail.
	server.IsDown.Store(true)
	n.executeStatement(n.OpenDB(completeNode), "UPDATE documents SET amount = 0 WHERE id IN (1000, 5000, 12000)")
	n.restartNodes(prunedNode)
	db, height := n.OpenDB(prunedNode), n.queryText(n.OpenDB(completeNode), "SELECT LEDGER_HEIGHT()")
	require.Equal(t, "1", n.queryText(db, "SELECT WAIT_FOR_HEIGHT("+height+", 60)"))
	require.ErrorContains(t, db.QueryRow("SELECT MAX(body) FROM documents WHERE id BETWEEN 20000 AND 20009").Scan(new(string)), "Error 1290 (HY000): the archive is unavailable")
	n.executeWhenAccepted(db, "INSERT INTO documents VALUES (1000000, 0, '')")

	var restorations []func()
	for index, name := range server.ListObjects(t, "party1/versions-")[:6] {
		restorations = append(restorations, server.EditObject(t, name, []func([]byte) []byte{func([]byte) []byte { return nil }, statetest.FlipMiddleBit}[index%2]))
	}
	server.IsDown.Store(false)
	n.requireEqualDocuments(prunedNode, earlyHeight)

	// An object that no read has needed may still be damaged. The verifier could then refuse a plan from a base.
	for _, restore := range restorations {
		restore()
	}
	n.replaceDisk(prunedSibling)
	n.StartNodes(prunedSibling)
	log, err := os.ReadFile(n.GetNode(prunedSibling).LogFile)
	require.NoError(t, err)
	require.Regexp(t, `"base_run_count":[1-9]`, string(log))
	n.requireEqualDocuments(prunedSibling, earlyHeight)
	n.replaceDisk(ownVerifier)
	n.StartNodes(ownVerifier)
	n.requireEqualDocuments(prunedNode, earlyHeight)
	n.requireLimits()
	n.waitForQuorum(ownVerifier)
}

func TestNodeRefusesWritesAtItsLimitAndOtherNodesMigrate(t *testing.T) {
	t.Parallel()
	server := archivetest.StartSeaweedFS(t)
	n := startLimitedNetwork(t, server.URL, 2)
	server.IsDown.Store(true)
	db, nextID := n.OpenDB(prunedNode), 0
	// A refusal is temporary while pruning still frees space, so the load continues until a small write is refused too.
	clustertest.WaitUntil(t, func() error {
		for ; n.tryStatement(db, formatDocumentInsert(nextID)) == nil; nextID += documentsPerInsert {
			require.Less(t, nextID, documentCount)
		}
		if _, err := db.Exec("DELETE FROM documents WHERE id = 1"); err == nil || !strings.Contains(err.Error(), "storage.max_local_mib=64 is too low") {
			return cmp.Or(err, errors.New("the node accepts writes"))
		}
		return nil
	})
	n.requireLimits()
	server.IsDown.Store(false)
	n.loadDocuments(nextID, documentCount*3/4)

	// A restored node and those that have kept everything start above their limits. A backup's state ends at the newest
	// quorum statement, for which party1's verifier must first catch up.
	n.waitForQuorum(n.ListOtherNames("log1")...)
	directory := t.TempDir()
	clustertest.RunSuccessfully(t, "vinterdb", "backup", "--genesis", n.GenesisFile, "--data-dir", n.DataDirectory, directory)
	n.replaceDisk(prunedSibling)
	clustertest.RunSuccessfully(t, "vinterdb", "restore", "--config", n.GetNode(prunedSibling).ConfigFile, directory)
	migrated := []string{"party2-replica2", "party2-verifier", prunedSibling}
	n.StopNodes(migrated[:2]...)
	for _, name := range migrated {
		config, err := nodeconfig.Load(n.GetNode(name).ConfigFile)
		require.NoError(t, err)
		config.Storage.MaxLocalMiB = 3 * limitMiB / 2 // Their last ledger segment has 51 MiB.
		config.Storage.ArchiveURL = cmp.Or(config.Storage.ArchiveURL, "file://"+filepath.Join(directory, "party2"))
		require.NoError(t, nodeconfig.Write(n.GetNode(name).ConfigFile, config))
		require.Error(t, n.checkLimits(name))
	}
	n.StartNodes(migrated...)
	clustertest.WaitUntil(t, func() error { return n.checkLimits(migrated...) })
	n.requireEqualDocuments(prunedSibling, "20")
	n.requireEqualDocuments("party2-replica2", "20")
}

func TestReplicaNodePassesABacklogAboveItsLimitWhileItsVerifierIsDown(t *testing.T) {
	t.Parallel()
	n := startLimitedNetwork(t, archivetest.StartCachingS3Server(t).URL, 3)
	n.waitForQuorum(ownVerifier, completeNode)
	n.StopNodes(prunedNode, prunedSibling, ownVerifier)
	complete := n.OpenDB(completeNode)
	for firstID := 0; firstID < documentCount; firstID += documentsPerInsert {
		n.executeWhenAccepted(complete, formatDocumentInsert(firstID))
	}
	height := n.queryText(complete, "SELECT LEDGER_HEIGHT()")

	n.StartNodes(prunedNode)
	db := n.OpenDB(prunedNode)
	require.Equal(t, "1", n.queryText(db, "SELECT WAIT_FOR_HEIGHT("+height+", 60)"))
	n.executeWhenAccepted(db, "INSERT INTO documents VALUES (1000000, 0, '')")
	const query = "SELECT CONCAT(COUNT(*), ' ', SUM(amount)) FROM documents WHERE id < 1000000"
	require.Equal(t, n.queryText(complete, query), n.queryText(db, query))
	require.NoError(t, n.checkLimits(prunedNode))
}

func TestFewLargeRowsAndManySmallTablesStayWithinTheLimit(t *testing.T) {
	t.Parallel()
	const tableCount = 64
	n := startLimitedNetwork(t, "file://"+t.TempDir(), 2)
	db, complete := n.OpenDB(prunedNode), n.OpenDB(completeNode)
	for id := range tableCount {
		n.executeWhenAccepted(db, fmt.Sprintf("CREATE TABLE IF NOT EXISTS small%d (id INT PRIMARY KEY, body LONGTEXT)", id))
		n.executeWhenAccepted(db, fmt.Sprintf("INSERT INTO small0 VALUES (%d, REPEAT('%[1]d.', 300000))", id))
		n.executeWhenAccepted(db, fmt.Sprintf("INSERT INTO small%d VALUES (-1, REPEAT('%[1]d,', 100000))", id))
		n.requireLimits()
	}
	n.restartNodes(prunedNode)
	db = n.OpenDB(prunedNode)
	n.executeWhenAccepted(db, "UPDATE small0 SET body = CONCAT(body, 'x') WHERE id = 3")
	n.waitForQuorum(ownVerifier, completeNode)
	for _, query := range []string{"SELECT SUM(CRC32(body)) FROM small0", "SELECT SUM(CRC32(body)) FROM small7"} {
		require.Equal(t, n.queryText(complete, query), n.queryText(db, query))
	}
}
