// Package confidential_test runs the patterns of docs/guide/confidential.md and the tools on real node processes.
package confidential_test

import (
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

const (
	buyer, seller, outsider = "party1", "party2", "party3"
	isDenied, isUnreadable  = 1142, 1143
)

// network runs each statement after all earlier ones, at any party.
type network struct {
	*clustertest.Cluster
	t           *testing.T
	connections map[string]*sql.DB
	height      string
}

func startNetwork(t *testing.T) *network {
	started := &network{t: t, connections: map[string]*sql.DB{}, height: "1"}
	started.Cluster = clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 3, ReplicaCount: 1, LogNodeCount: 1}})
	for _, party := range []string{buyer, seller, outsider} {
		started.connections[party] = started.OpenDB(party + "-replica1")
	}
	return started
}

func (network *network) connect(party string) *sql.DB {
	network.t.Helper()
	db := network.connections[party]
	require.Equal(network.t, "1", sqltest.QueryText(network.t, db, "SELECT WAIT_FOR_HEIGHT("+network.height+", 60)"))
	return db
}

func (network *network) execute(party string, statements ...string) {
	network.t.Helper()
	sqltest.ExecuteAll(network.t, network.connect(party), statements...)
	network.height = network.queryText(party, "SELECT LEDGER_HEIGHT()")
}

func (network *network) queryText(party, query string) string {
	network.t.Helper()
	return sqltest.QueryText(network.t, network.connect(party), query)
}

func (network *network) requireError(party, statement string, expectedNumber int) {
	network.t.Helper()
	_, err := network.connect(party).Exec(statement)
	require.EqualValues(network.t, expectedNumber, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
}

// readGuideDefinition returns the guide's CREATE TABLE statement for name.
func readGuideDefinition(t *testing.T, name string) string {
	guide, err := os.ReadFile(filepath.Join(clustertest.FindModuleRoot(t), "docs/guide/confidential.md"))
	require.NoError(t, err)
	definition := regexp.MustCompile(`CREATE TABLE ` + name + ` [^;]+`).Find(guide)
	require.NotNil(t, definition, name)
	return string(definition)
}

func TestSealedBidsOpenToTheBuyerAfterTheDeadline(t *testing.T) {
	t.Parallel()
	network := startNetwork(t)
	// The buyer may move the deadline, so that the test need not wait for it.
	network.execute(buyer, "CREATE TABLE tenders (id INT PRIMARY KEY, buyer VARCHAR(64) NOT NULL, closes_at TIMESTAMP) POLICY (OWNER COLUMN buyer)",
		readGuideDefinition(t, "bids"), "INSERT INTO tenders VALUES (7, CURRENT_PARTY(), NOW() + INTERVAL 1 DAY)")
	const openBid = "UPDATE bids SET buyer = 'party1' WHERE tender_id = 7 AND bidder = CURRENT_PARTY()"
	network.execute(seller, "INSERT INTO bids VALUES (7, CURRENT_PARTY(), NULL, 41.50)")
	network.execute(outsider, "INSERT INTO bids VALUES (7, CURRENT_PARTY(), NULL, 43.00)")
	network.requireError(buyer, "SELECT MIN(price) FROM bids", isUnreadable)
	network.requireError(outsider, "SELECT price FROM bids WHERE bidder = 'party2'", isUnreadable)
	network.requireError(buyer, "UPDATE bids SET buyer = 'party1'", isDenied)
	network.requireError(seller, openBid, isDenied)

	network.execute(buyer, "UPDATE tenders SET closes_at = NOW() - INTERVAL 1 MINUTE")
	network.requireError(buyer, "INSERT INTO bids VALUES (7, CURRENT_PARTY(), NULL, 1)", isDenied)
	network.execute(seller, openBid)
	network.requireError(outsider, "UPDATE bids SET buyer = 'party1', price = 41.49 WHERE bidder = CURRENT_PARTY()", isDenied)
	network.execute(outsider, openBid)
	require.Equal(t, "party2 41.50,party3 43.00", network.queryText(buyer, "SELECT bidder, price FROM bids ORDER BY price"))
	require.Equal(t, "party3", network.queryText(outsider, "SELECT bidder FROM bids WHERE IS_READABLE(price)"))
}

func TestBuyerCannotReopenATender(t *testing.T) {
	t.Parallel()
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, readGuideDefinition(t, "tenders"), readGuideDefinition(t, "bids"), "INSERT INTO tenders VALUES (7, CURRENT_PARTY(), '2020-01-01')")
	for _, statement := range []string{
		"UPDATE tenders SET closes_at = '2037-01-01'", "DELETE FROM tenders", "REPLACE INTO tenders VALUES (7, CURRENT_PARTY(), '2037-01-01')",
		"TRUNCATE tenders", "DROP TABLE tenders", "RENAME TABLE tenders TO closed", "ALTER TABLE tenders SET POLICY (UPDATE BY ALL)",
		"INSERT INTO bids VALUES (7, CURRENT_PARTY(), NULL, 1)",
	} {
		_, err := db.Exec(statement)
		require.Error(t, err, statement)
	}
}

// No applied batch has a timestamp at which the rule holds, so the origin must request one before it submits the key.
func TestOriginAdvancesTheTimeOfAnIdleLedger(t *testing.T) {
	t.Parallel()
	network := startNetwork(t)
	network.execute(seller, `CREATE TABLE quotes (id INT PRIMARY KEY, seller VARCHAR(64), buyer VARCHAR(64), valid_from TIMESTAMP(6), price INT)
		POLICY (SELECT (price) BY (seller, buyer), INSERT CHECK (valid_from <= LEDGER_TIME()))`,
		"INSERT INTO quotes VALUES (1, 'party2', 'party1', NOW(6), 41)", "INSERT INTO quotes VALUES (2, 'party2', 'party1', NOW(6), 42)")
	require.Equal(t, "41,42", network.queryText(buyer, "SELECT price FROM quotes"))
}

func TestBankReadsTheTermsThatBothSidesSigned(t *testing.T) {
	t.Parallel()
	const bank = outsider
	network := startNetwork(t)
	network.execute(buyer, readGuideDefinition(t, "deals"), "INSERT INTO deals VALUES (1, CURRENT_PARTY(), 'party2', NULL, 'proposed', 4150, 'net 30')")
	require.Equal(t, "4150.00 net 30", network.queryText(seller, "SELECT amount, terms FROM deals"))
	network.requireError(buyer, "UPDATE deals SET status = 'signed'", isDenied)
	network.requireError(seller, "UPDATE deals SET status = 'signed', amount = 9000", isDenied)
	network.execute(seller, "UPDATE deals SET status = 'signed'")
	signingHeight := network.height

	network.execute(bank, "UPDATE deals SET bank = CURRENT_PARTY()")
	require.Empty(t, network.queryText(bank, "SELECT * FROM deals"))
	network.requireError(seller, "UPDATE deals SET bank = 'party3', terms = 'cash'", isDenied)
	network.execute(seller, "UPDATE deals SET bank = 'party3'")
	require.Equal(t, "1 party1 party2 party3 signed 4150.00 net 30", network.queryText(bank, "SELECT * FROM deals"))
	require.Empty(t, network.queryText(bank, "SELECT * FROM deals AS OF "+signingHeight))
	require.Equal(t, "party2 4150.00,party2 4150.00,party1 4150.00", network.queryText(buyer, "SELECT ledger_party, amount FROM LEDGER_HISTORY('deals', 1)"))

	digestQuery := fmt.Sprintf("SELECT LEDGER_DIGEST(%s)", network.height)
	require.Equal(t, network.queryText(buyer, digestQuery), network.queryText(bank, digestQuery))
}
