package console_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/party/token"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	verifierName = "party1-verifier"
	markupText   = `"></script></td><img class=injected src=x onerror=failures.push(1)>&amp;`
)

type network struct {
	*clustertest.Cluster
	t *testing.T
}

func startNetwork(t *testing.T) *network {
	t.Parallel()
	return &network{clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology}), t}
}

// openConsole signs in with the operator's token.
func (network *network) openConsole() *page {
	verifier := network.GetNode(verifierName)
	page := openPage(network.t, verifier.HTTPURL)
	page.submitToken(verifier.Token)
	page.waitForText("Parties and nodes")
	return page
}

func (network *network) executeSQL(party string, statements ...string) *proof.Receipt {
	network.t.Helper()
	conn := network.Dial(party+"-replica1", sqlclient.Options{})
	for _, statement := range statements {
		_, err := conn.Exec(statement)
		require.NoError(network.t, err)
	}
	return network.waitForLastReceipt(conn)
}

// castVote runs a statement that needs the vote of another party.
func (network *network) castVote(party, statement string) *proof.Receipt {
	conn := network.Dial(party+"-replica1", sqlclient.Options{})
	_, err := conn.Exec(statement)
	require.EqualValues(network.t, 1644, sqlclient.GetErrorNumber(err), err)
	return network.waitForLastReceipt(conn)
}

// waitForLastReceipt returns the last receipt of conn once the replicas and the console's verifier have applied it.
func (network *network) waitForLastReceipt(conn *sqlclient.Conn) *proof.Receipt {
	content, err := conn.QueryText("SELECT LAST_RECEIPT()")
	require.NoError(network.t, err)
	receipt, err := proof.ParseDocument[proof.Receipt]([]byte(content))
	require.NoError(network.t, err)
	height, err := conn.QueryInt("SELECT LEDGER_HEIGHT()") // A schema job ends above its receipt's height.
	require.NoError(network.t, err)
	for _, name := range append(cluster.ListNames(network.ListNodes(proof.RoleReplica)), verifierName) {
		network.WaitForStatus(name, func(status httpapi.Status) bool { return status.Height >= max(receipt.Height, proof.Height(height)) })
	}
	return receipt
}

// causeConflict makes party1 lose a conflict on the price of a row in table. id is an SQL literal.
func (network *network) causeConflict(table, id string) (winner, loser *proof.Receipt) {
	conn := network.Dial("party1-replica1", sqlclient.Options{})
	for _, statement := range []string{"BEGIN", "SELECT price FROM " + table + " WHERE id = " + id, "UPDATE " + table + " SET price = 1 WHERE id = " + id} {
		_, err := conn.Exec(statement)
		require.NoError(network.t, err)
	}
	winner = network.executeSQL("party2", "UPDATE "+table+" SET price = 48 WHERE id = "+id)
	_, err := conn.Exec("COMMIT")
	require.EqualValues(network.t, 1213, sqlclient.GetErrorNumber(err))
	return winner, network.waitForLastReceipt(conn)
}

func (network *network) newClient(nodeName, bearerToken string) *apiclient.Client {
	client, err := apiclient.New(apiclient.Options{URL: network.GetNode(nodeName).HTTPURL, Token: bearerToken})
	require.NoError(network.t, err)
	return client
}

// callTokenAPI returns once the console's verifier has applied the change.
func (network *network) callTokenAPI(method, path string, input any) (issued token.Issued) {
	replica := network.GetNode("party1-replica1")
	require.NoError(network.t, network.newClient(replica.Name, replica.Token).CallJSON(network.t.Context(), method, token.Path+path, input, &issued))
	committed, err := replica.GetStatus(network.t.Context())
	require.NoError(network.t, err)
	network.WaitForStatus(verifierName, func(status httpapi.Status) bool { return status.Height >= committed.Height })
	return issued
}

func (network *network) issueToken(name string, lifetime time.Duration, scope httpapi.Scope, tables ...string) string {
	grant := httpapi.Grant{Name: name, Scopes: []httpapi.Scope{scope}, Tables: tables}
	return network.callTokenAPI(http.MethodPost, "", token.Description{Grant: grant, ExpiresAt: time.Now().Add(lifetime)}).Token
}

func (network *network) verifyFile(path string) clustertest.CommandResult {
	return clustertest.RunCommand(network.t, "vinterdb-verify", "--genesis", network.GenesisFile, path)
}

func (network *network) requireVerified(path string, expectedTexts ...string) {
	network.t.Helper()
	result := network.verifyFile(path)
	require.Equal(network.t, cli.ExitSuccess, result.ExitCode, result.Stderr)
	for _, expected := range expectedTexts {
		require.Contains(network.t, result.Stdout, expected)
	}
}
