package membership_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
)

// ticketsPerBase make a little more than 1 MiB of stored bytes.
const ticketsPerBase = 2500

// baseNetwork has a local limit on every party node, and seals its history after a second.
type baseNetwork struct {
	*consortium
	archiveDirectory string
	baseCount        int
	// early is the receipt of a transaction whose batch and result are sealed.
	early             *proof.Receipt
	historicalAnswers []string
}

func (c *consortium) configureArchive(name, directory string) {
	config := c.loadConfig(name)
	config.Storage.ArchiveURL, config.Storage.MaxLocalMiB, config.Storage.HistoryRetention = "file://"+directory, 128, nodeconfig.Retention(time.Second)
	require.NoError(c.t, nodeconfig.Write(c.getConfigPath(name), config))
}

// foundBaseNetwork founds the party farm, whose archive is the directory of that name in archiveDirectory.
func foundBaseNetwork(t *testing.T) *baseNetwork {
	n := &baseNetwork{archiveDirectory: t.TempDir()}
	n.consortium = foundWithSettings(t, []string{"farm"}, []string{"log1"}, func(c *consortium, name string) {
		if party, _, isPartyNode := strings.Cut(name, "-"); isPartyNode {
			c.configureArchive(name, filepath.Join(n.archiveDirectory, party))
		}
	}, "--limit", "base_mib=1", "--limit", "conflict_window_writes=2000")
	n.execute(firstReplica, "CREATE TABLE tickets (id INT PRIMARY KEY, code CHAR(24) UNIQUE, amount INT, body TEXT)")
	n.execute(firstReplica, "CREATE TABLE drafts (id INT PRIMARY KEY)")
	n.addBases(2)
	var err error
	n.early, err = proof.ParseDocument[proof.Receipt]([]byte(n.readFile(n.execute(firstReplica, "INSERT INTO drafts SELECT id FROM tickets"))))
	require.NoError(t, err)
	n.execute(firstReplica, "DROP TABLE drafts")
	db := n.openDB(firstReplica)
	for index := range 2500 { // Results are sealed in groups of 2,048.
		_, err := db.Exec(fmt.Sprintf("UPDATE tickets SET amount = amount + 1 WHERE id = %d", 2*(index%100)))
		if require.NoError(t, err); index == 1500 {
			n.addBases(2) // A boundary ends the file of results.
		}
	}
	n.execute(firstReplica, "CREATE INDEX by_amount ON tickets (amount)")
	n.addBases(2)
	n.waitForBaseRuns()
	n.stopNodes(syscall.SIGTERM, "farm-verifier") // That persists the key index, which sealing follows.
	n.startNodes("farm-verifier")
	clustertest.WaitUntil(t, func() error {
		for _, pattern := range []string{"ledger/packed-tree", "state/logs/results.records.sealed"} {
			if _, err := os.Stat(filepath.Join(n.loadConfig("farm-verifier").DataDirectory, pattern)); err != nil {
				return err
			}
		}
		return nil
	})
	sealedHeight := n.commit(firstReplica)
	n.addBases(2)
	n.waitForMetric("farm-verifier", "inventory_height", float64(sealedHeight))
	n.waitForBaseRuns()
	n.historicalAnswers = n.listHistoricalAnswers(firstReplica)
	return n
}

func formatTicketCode(id int) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(nil, id)))
}

func (n *baseNetwork) addBases(count int) {
	db := n.openDB(firstReplica)
	for end := n.baseCount + count; n.baseCount < end; n.baseCount++ {
		rows := make([]string, ticketsPerBase)
		for index := range rows {
			id := 2 * (n.baseCount*ticketsPerBase + index)
			rows[index] = fmt.Sprintf("(%d, '%s', %d, REPEAT('x', 150))", id, formatTicketCode(id), id%50)
		}
		for _, statement := range []string{"INSERT INTO tickets VALUES " + strings.Join(rows, ","), fmt.Sprintf("DELETE FROM tickets WHERE id = %d", 400+2*n.baseCount)} {
			_, err := db.Exec(statement)
			require.NoError(n.t, err)
		}
	}
}

func (n *baseNetwork) readMetric(name, metric string) (float64, error) {
	config := n.loadConfig(name).HTTP
	client, err := apiclient.New(apiclient.Options{URL: "http://" + config.Listen, Token: n.readFile(config.TokenFile)})
	require.NoError(n.t, err)
	stream, err := client.OpenStream(n.t.Context(), http.MethodGet, "/metrics", nil)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	metrics, err := io.ReadAll(stream)
	if match := regexp.MustCompile(`\nvinterdb_` + metric + ` (.*)`).FindSubmatch(metrics); match != nil {
		return strconv.ParseFloat(string(match[1]), 64)
	}
	return 0, errors.Join(fmt.Errorf("%s has no metric %s", name, metric), err)
}

func (n *baseNetwork) waitForMetric(name, metric string, minValue float64) {
	clustertest.WaitUntil(n.t, func() error {
		actual, err := n.readMetric(name, metric)
		if err == nil && actual < minValue {
			return fmt.Errorf("%s of %s is %v, expected at least %v", metric, name, actual, minValue)
		}
		return err
	})
}

// waitForBaseRuns returns once every base is in effect under a quorum statement.
func (n *baseNetwork) waitForBaseRuns() {
	boundaryCount, err := n.readMetric(firstReplica, "boundaries")
	require.NoError(n.t, err)
	n.waitForMetric(firstReplica, "bases_in_runs", boundaryCount)
	n.requireHealthy(n.commit(firstReplica) - 1)
}

func (n *baseNetwork) commit(name string) proof.Height {
	receipt, err := proof.ParseDocument[proof.Receipt]([]byte(n.readFile(n.execute(name, "UPDATE tickets SET amount = amount + 1 WHERE id = 9002"))))
	require.NoError(n.t, err)
	return receipt.Height
}

func (n *baseNetwork) queryText(name, query string) (text string) {
	require.NoError(n.t, n.openDB(name).QueryRow(query).Scan(&text), query)
	return text
}

func (n *baseNetwork) replaceDisk(name string) {
	n.stopNodes(syscall.SIGKILL, name)
	require.NoError(n.t, os.RemoveAll(n.loadConfig(name).DataDirectory))
}

func (n *baseNetwork) listHistoricalAnswers(name string) (answers []string) {
	for _, query := range []string{
		fmt.Sprint("SELECT CONCAT(COUNT(*), ' ', SUM(amount), ' ', SUM(CRC32(code))) FROM tickets AS OF ", n.early.Height),
		fmt.Sprint("SELECT COUNT(*) FROM tickets AS OF ", n.early.Height+1000),
		fmt.Sprint("SELECT SUM(id) FROM drafts AS OF ", n.early.Height),
		"SELECT CONCAT(COUNT(*), ' ', SUM(amount)) FROM LEDGER_HISTORY('tickets', 4)",
		fmt.Sprintf("SELECT JSON_EXTRACT(LEDGER_OUTCOME('%s'), '$.position')", n.early.TransactionHash),
		fmt.Sprint("SELECT CONCAT(state_digest, transaction_count) FROM ledger.batches WHERE height = ", n.early.Height+50),
	} {
		answers = append(answers, n.queryText(name, query))
	}
	return answers
}

// requireProofs checks an old row, an absence, a range and a past state.
func (n *baseNetwork) requireProofs(verifierName string) {
	prove := func(arguments ...string) *claim.RowsDocument {
		path, config := filepath.Join(n.t.TempDir(), "proof.json"), n.loadConfig(verifierName).HTTP
		arguments = append(arguments, "--genesis", n.getGenesisPath(), "--url", "http://"+config.Listen, "--token", n.readFile(config.TokenFile), "--table", "trade.tickets", "--output", path)
		clustertest.WaitUntil(n.t, func() error { // The verifier may still be building a run that is in effect.
			if result := clustertest.RunCommand(n.t, "vinterdb-audit", append([]string{"prove"}, arguments...)...); result.ExitCode != 0 {
				require.Contains(n.t, result.Stderr, "has not built the base run")
				return errors.New(result.Stderr)
			}
			return nil
		})
		document, err := proof.ParseDocument[claim.RowsDocument]([]byte(n.readFile(path)))
		require.NoError(n.t, err)
		return document
	}
	require.Len(n.t, prove("--key", "1000").Rows, 1)
	require.NotEmpty(n.t, prove("--key", "7").KeyIndex.BaseRunProofs)
	require.Len(n.t, prove("--index", "code", "--key", formatTicketCode(3000)).Rows, 1)
	require.Len(n.t, prove("--from", "2000", "--to", "2019").Rows, 10)
	require.Len(n.t, prove("--key", "4", "--height", fmt.Sprint(n.early.Height)).Rows, 1)
}

// requireSignaturesFrom checks that the verifier of a replica node has signed each interval from firstHeight to lastHeight.
func (n *baseNetwork) requireSignaturesFrom(replicaName string, firstHeight, lastHeight proof.Height) {
	actual := n.queryText(replicaName, fmt.Sprintf(
		"SELECT CONCAT(MIN(first_height), ' ', SUM(last_height + 1 - first_height) = MAX(last_height) + 1 - MIN(first_height), ' ', MAX(last_height) >= %d) "+
			"FROM ledger.countersignatures", lastHeight))
	require.Equal(n.t, fmt.Sprint(firstHeight, " 1 1"), actual)
}

// admitParty gives the party the archive of archiveOwner, and calls beforeStart between its admission and the start of its nodes.
func (n *baseNetwork) admitParty(party, archiveOwner string, approvers []string, beforeStart func()) (admissionHeight proof.Height) {
	descriptor, verifier, replica := n.initParty(party, 1), party+"-verifier", party+"-replica1"
	for _, name := range []string{verifier, replica} {
		n.configureArchive(name, filepath.Join(n.archiveDirectory, archiveOwner))
	}
	copies := n.collectApprovals(firstReplica, approvers, "admit", descriptor)
	admissionHeight = n.submitProposal(firstReplica, copies)
	for _, approver := range approvers { // A verifier that lacks the admission would refuse the first request, and this small history is soon copied.
		n.waitForStatus(approver+"-verifier", func(status httpapi.Status) bool { return status.Height >= admissionHeight })
	}
	beforeStart()
	n.joinNetwork(descriptor, copies)
	n.requireJoinedVerifier(party, admissionHeight+1)
	return admissionHeight
}

// requireJoinedVerifier checks a verifier that has just joined, and must have signed from firstHeight on.
func (n *baseNetwork) requireJoinedVerifier(party string, firstHeight proof.Height) {
	verifier, replica := party+"-verifier", party+"-replica1"
	lastHeight := n.commit(replica)
	n.requireHealthy(lastHeight - 1)
	log := n.readFile(n.getPath(verifier, verifier+".log"))
	require.Contains(n.t, log, "joined from the base")
	require.Contains(n.t, log, "rebuilt the key index from its outline")
	require.FileExists(n.t, filepath.Join(n.loadConfig(verifier).DataDirectory, "ledger", "adopted"))
	n.requireSignaturesFrom(replica, firstHeight, lastHeight)
	require.Equal(n.t, n.historicalAnswers, n.listHistoricalAnswers(replica))
	n.requireProofs(verifier)
}

// advanceQuorum adds bases that a quorum signs without the verifiers that are down.
func (n *baseNetwork) advanceQuorum() {
	n.addBases(2)
	height := n.commit(firstReplica)
	n.waitForStatus("yard-verifier", func(status httpapi.Status) bool { return status.QuorumHeight >= height })
}

func TestPartiesAndVerifiersJoinFromABase(t *testing.T) {
	t.Parallel()
	n := foundBaseNetwork(t)
	stopLoad := n.startLoad()
	yardHeight := n.admitParty("yard", "farm", []string{"farm"}, func() {})
	n.addBases(2)
	n.waitForBaseRuns()
	stopLoad("yard-replica1")

	// This party has an empty archive, and starts late.
	n.admitParty("port", "port", []string{"farm", "yard"}, n.advanceQuorum)
	clustertest.WaitUntil(t, func() error {
		if paths, _ := filepath.Glob(filepath.Join(n.archiveDirectory, "port", "pending-*")); len(paths) > 0 {
			return errors.New("the copy has not finished")
		}
		return nil
	})

	n.replaceDisk("farm-verifier")
	n.advanceQuorum()
	n.startNodes("farm-verifier")
	n.requireJoinedVerifier("farm", 1)
	require.Contains(t, n.readFile(n.getPath("farm", "farm-verifier.log")), "fetched the party's inventory")

	// The inventory of a verifier that has joined serves its replacement.
	n.waitForMetric("yard-verifier", "inventory_height", float64(yardHeight))
	n.replaceDisk("yard-verifier")
	n.replaceDisk("yard-replica1")
	n.startNodes("yard-verifier")
	n.startNodes("yard-replica1")
	n.requireJoinedVerifier("yard", yardHeight+1)

	// Alone, and without its caches, the party with the copied archive still has all history.
	n.stopNodes(syscall.SIGKILL, firstReplica, "farm-replica2", "farm-verifier", "yard-replica1", "yard-verifier", "port-replica1")
	n.stopNodes(syscall.SIGTERM, "port-verifier")
	n.startNodes("port-verifier", "port-replica1")
	require.Equal(t, n.historicalAnswers, n.listHistoricalAnswers("port-replica1"))
	n.requireProofs("port-verifier")
}
