package confidential_test

import (
	"bytes"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

// Each write has both markers, so a search that finds the public one would have found a leak of the secret one.
const secretMarker, publicMarker = "Zq7secretW9x", "Jk4publicV2y"

var markerReplacer = strings.NewReplacer("$SECRET", secretMarker, "$PUBLIC", publicMarker)

func runWithToken(t *testing.T, node cluster.Node, token, binaryName string, arguments ...string) string {
	t.Helper()
	return clustertest.RunSuccessfully(t, binaryName, append(arguments, "--url", node.HTTPURL, "--token", token)...)
}

func readFiles(t *testing.T, root string) (content []byte) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file []byte
			file, err = os.ReadFile(path)
			content = append(content, file...)
		}
		return err
	}))
	return content
}

func TestSecretsReachNoFileAndNoOtherParty(t *testing.T) {
	t.Parallel()
	network, directory := startNetwork(t), t.TempDir()
	network.execute(buyer, "CREATE TABLE offers (id INT PRIMARY KEY, seller VARCHAR(64), buyer VARCHAR(64), terms TEXT, note TEXT) POLICY (SELECT (terms) BY (seller, buyer), "+
		"INSERT CHECK (id < 100 OR EXISTS (SELECT 1 FROM offers WHERE id = 0)))")
	file := filepath.Join(directory, "offers.csv")
	require.NoError(t, os.WriteFile(file, []byte(markerReplacer.Replace("id,seller,buyer,terms,note\n1,party2,party1,$SECRET,$PUBLIC\n2,party2,,$SECRET,$PUBLIC\n")), 0o600))
	network.connect(seller)
	for _, flag := range []string{"--dry-run", "--json", "--update"} {
		clustertest.RunSuccessfully(t, "vinterdb", "import", file, "--table", "offers", "--dsn", network.GetNode(seller+"-replica1").DSN, flag)
	}
	for _, statement := range []string{
		"INSERT /*+ IDEMPOTENCY_KEY('offer 3') */ INTO offers VALUES (3, 'party2', 'party1', '$SECRET', '$PUBLIC')",
		"UPDATE offers SET terms = CONCAT(terms, ' or $SECRET') WHERE id = 3 AND terms = '$SECRET'",
		"UPDATE offers SET buyer = 'party1' WHERE id = 2",
		"DELETE FROM offers WHERE id = 1",
	} {
		network.execute(seller, markerReplacer.Replace(statement))
	}
	network.requireError(seller, markerReplacer.Replace("INSERT INTO offers VALUES (100, 'party2', NULL, '$SECRET', '$PUBLIC')"), isDenied) // It is aborted in the ledger.
	network.requireError(seller, markerReplacer.Replace("SELECT '$SECRET' FROM"), 1064)

	reader, other, verifier := network.GetNode(buyer+"-replica1"), network.GetNode(outsider+"-replica1"), network.GetNode(outsider+"-verifier")
	network.connect(outsider)
	feedToken := runWithToken(t, reader, reader.Token, "vinterdb", "token", "create", "consumer", "--scope", "feed")
	readerFeed, otherFeed := runWithToken(t, reader, reader.Token, "vinterdb", "feed", "trade.offers"), runWithToken(t, other, other.Token, "vinterdb", "feed", "trade.offers")
	require.Contains(t, readerFeed, markerReplacer.Replace(`"new":{"id":"3","seller":"party2","buyer":"party1","terms":"$SECRET or $SECRET","note":"$PUBLIC"}`))
	require.Contains(t, otherFeed, `"terms":{"unreadable":"not_reader"}`)
	undisclosedFeed := runWithToken(t, reader, feedToken, "vinterdb", "feed", "trade.offers")
	require.Contains(t, undisclosedFeed, `"terms":{"unreadable":"not_disclosed"}`)

	network.waitForQuorum(verifier)
	runWithToken(t, verifier, verifier.Token, "vinterdb-audit", "--genesis", network.GenesisFile, "export", "--table", "trade.offers", "--output", filepath.Join(directory, "export"))
	runWithToken(t, reader, reader.Token, "vinterdb", "backup", "--genesis", network.GenesisFile, filepath.Join(directory, "backup"))
	searched := map[string][]byte{
		"the other party's feed": []byte(otherFeed), "a feed without the scope disclose": []byte(undisclosedFeed),
		"the other party's history": []byte(network.queryText(outsider, "SELECT ledger_old_row, ledger_new_row FROM LEDGER_CHANGES('offers', 1)")),
		"an export":                 readFiles(t, filepath.Join(directory, "export")), "a reader's backup": readFiles(t, filepath.Join(directory, "backup")),
	}
	metrics := map[string][]byte{}
	for _, node := range network.Nodes {
		var err error
		metrics[node.Name], err = node.Get(t.Context(), "/metrics")
		require.NoError(t, err)
	}
	network.StopNodes(cluster.ListNames(network.Nodes)...)
	for _, node := range network.Nodes {
		searched["the files, log and metrics of "+node.Name] = bytes.Join([][]byte{readFiles(t, node.DataDirectory), readFiles(t, node.LogFile), metrics[node.Name]}, nil)
	}
	for name, content := range searched {
		assert.True(t, bytes.Contains(content, []byte(publicMarker)), "the public marker is in %s", name)
		assert.False(t, bytes.Contains(content, []byte(secretMarker)), "the secret marker is not in %s", name)
	}
}

func TestToolsShowNoErasedValue(t *testing.T) {
	t.Parallel()
	network, directory := startNetwork(t), t.TempDir()
	network.execute(buyer, readGuideDefinition(t, "deliveries"))
	network.execute(seller, markerReplacer.Replace("INSERT INTO deliveries VALUES (7, CURRENT_PARTY(), 'party1', '$SECRET', NULL), (8, CURRENT_PARTY(), 'party1', '$PUBLIC', NULL)"))
	pastHeight := network.height
	network.execute(seller, "UPDATE deliveries SET driver = NULL", "ERASE HISTORY (driver) FROM deliveries WHERE id = 7")
	reader, verifier := network.GetNode(buyer+"-replica1"), network.GetNode(buyer+"-verifier")
	network.requireError(buyer, "SELECT driver FROM deliveries AS OF "+pastHeight, isUnreadable)
	feed := runWithToken(t, reader, reader.Token, "vinterdb", "feed", "trade.deliveries")
	require.Contains(t, feed, `"driver":{"unreadable":"erased"}`)
	network.waitForQuorum(verifier)
	runWithToken(t, verifier, verifier.Token, "vinterdb-audit", "--genesis", network.GenesisFile, "export", "--table", "trade.deliveries", "--height", pastHeight, "--disclose", "--output", directory)
	for _, output := range []string{feed, string(readFiles(t, directory))} {
		require.Contains(t, output, publicMarker)
		require.NotContains(t, output, secretMarker)
	}
	databaseDirectory := t.TempDir()
	runWithToken(t, verifier, verifier.Token, "vinterdb-audit", "--genesis", network.GenesisFile, "export", "--database", "trade", "--height", pastHeight, "--disclose", "--output", databaseDirectory)
	for _, exported := range []string{directory, databaseDirectory} {
		require.Regexp(t, `7,party2,party1,<erased \d+.\d>,<erased \d+.\d>`, string(readFiles(t, exported)))
		require.Contains(t, clustertest.RunCommand(t, "vinterdb-audit", "--genesis", network.GenesisFile, "verify", exported).Stdout, "declared 1 payload erased")
		result := clustertest.RunCommand(t, "vinterdb", "sql", "--genesis", network.GenesisFile, "--export", exported, "-e",
			"SELECT id FROM deliveries WHERE IS_READABLE(driver); SELECT driver FROM deliveries WHERE id = 7")
		require.Equal(t, "8\n", result.Stdout, result.Stderr)
		require.Contains(t, result.Stderr, "the exporting verifier declared it erased")
	}
}

func TestSQLReadsWhatAnExportDiscloses(t *testing.T) {
	t.Parallel()
	network, directory := startNetwork(t), t.TempDir()
	network.execute(buyer, "CREATE TABLE offers (id INT PRIMARY KEY, party VARCHAR(64), price INT) POLICY (SELECT (price) BY (party), HIDE UNREADABLE ROWS)",
		"INSERT INTO offers VALUES (1, CURRENT_PARTY(), 10), (3, CURRENT_PARTY(), 30)")
	network.execute(seller, "INSERT INTO offers VALUES (2, CURRENT_PARTY(), 20)")
	verifier := network.GetNode(buyer + "-verifier")
	network.waitForQuorum(verifier)
	runWithToken(t, verifier, verifier.Token, "vinterdb-audit", "--genesis", network.GenesisFile, "export", "--table", "trade.offers", "--disclose", "--output", directory)
	result := clustertest.RunCommand(t, "vinterdb", "sql", "--genesis", network.GenesisFile, "--export", directory, "-e",
		"SELECT COUNT(*), SUM(IF(IS_READABLE(price), price, 0)) FROM offers; SELECT SUM(price) FROM offers")
	require.Equal(t, "3\t40\n", result.Stdout, result.Stderr)
	require.Regexp(t, "1143.*the export does not open it", result.Stderr)
}

func (network *network) waitForQuorum(verifier cluster.Node) {
	height, err := strconv.ParseUint(network.height, 10, 64)
	require.NoError(network.t, err)
	network.WaitForStatus(verifier.Name, func(status httpapi.Status) bool { return uint64(status.QuorumHeight) >= height })
}

// runMariaDBTool runs a client program on a database of party, and returns its output and errors.
func (network *network) runMariaDBTool(party, program, input string, arguments ...string) (string, error) {
	network.connect(party)
	dsn, err := mysql.ParseDSN(network.GetNode(party + "-replica1").DSN)
	require.NoError(network.t, err)
	host, port, err := net.SplitHostPort(dsn.Addr)
	require.NoError(network.t, err)
	command := exec.CommandContext(network.t.Context(), clustertest.RequireProgram(network.t, program),
		append([]string{"--no-defaults", "-h" + host, "-P" + port, "-u" + dsn.User, "-p" + dsn.Passwd}, arguments...)...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestDumpNeitherLosesNorPublishesAValue(t *testing.T) {
	t.Parallel()
	network := startNetwork(t)
	network.execute(buyer, "CREATE DATABASE copy POLICY (SELECT BY ALL)",
		"CREATE TABLE hidden (id INT PRIMARY KEY, party VARCHAR(64), price INT) POLICY (SELECT (price) BY (party), HIDE UNREADABLE ROWS)",
		"CREATE TABLE shown (id INT PRIMARY KEY, party VARCHAR(64), price INT) POLICY (SELECT (price) BY (party))")
	for _, name := range []string{"hidden", "shown"} {
		network.execute(buyer, "INSERT INTO "+name+" VALUES (1, CURRENT_PARTY(), 10)")
		network.execute(seller, "INSERT INTO "+name+" VALUES (2, CURRENT_PARTY(), 20)")
	}
	output, err := network.runMariaDBTool(buyer, "mariadb-dump", "", "trade", "shown")
	require.Error(t, err)
	require.Contains(t, output, "1143")

	dump, err := network.runMariaDBTool(buyer, "mariadb-dump", "", "trade", "hidden")
	require.NoError(t, err, dump)
	require.Contains(t, dump, "A dump of this table is partial")
	output, err = network.runMariaDBTool(buyer, "mariadb", dump, "trade")
	require.Error(t, err)
	require.Contains(t, output, "has confidential values")
	require.Equal(t, "20", network.queryText(seller, "SELECT price FROM hidden"))

	output, err = network.runMariaDBTool(buyer, "mariadb", dump, "copy")
	require.NoError(t, err, output)
	network.execute(buyer)
	require.Equal(t, "1 party1 10", network.queryText(buyer, "SELECT * FROM copy.hidden"))
	require.Empty(t, network.queryText(seller, "SELECT * FROM copy.hidden"))
}
