package console_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/role/verifier/console"
)

func (network *network) callAPI(bearerToken, path string) (statusCode int, body string) {
	var content json.RawMessage
	err := network.newClient(verifierName, bearerToken).CallJSON(network.t.Context(), http.MethodGet, console.Path+"api/"+path, nil, &content)
	if refusal, isRefusal := errors.AsType[*apiclient.StatusError](err); isRefusal {
		return refusal.StatusCode, refusal.Message
	}
	require.NoError(network.t, err, path)
	return http.StatusOK, string(content)
}

func (network *network) requireStatus(expected int, bearerToken, path string) (body string) {
	network.t.Helper()
	actual, body := network.callAPI(bearerToken, path)
	require.Equal(network.t, expected, actual, "%s: %s", path, body)
	return body
}

// findMember returns the value of the first string or number member called name.
func findMember(t *testing.T, body, name string) string {
	match := regexp.MustCompile(`"` + name + `":"?([\w-]+)`).FindStringSubmatch(body)
	require.NotNil(t, match, "no member %q in %s", name, body)
	return match[1]
}

func TestAPIEnforcesScopesTableLimitsAndExpiry(t *testing.T) {
	network := startNetwork(t)
	mixed := network.executeSQL("party1", "CREATE TABLE offers (id BIGINT PRIMARY KEY, price INT)", "CREATE TABLE salaries (id BIGINT PRIMARY KEY, price INT)",
		"BEGIN", "INSERT INTO offers VALUES (1, 10)", "INSERT INTO salaries VALUES (1, 20)", "COMMIT")
	winner, loser := network.causeConflict("salaries", "1")
	const lifetime = 5 * time.Second
	expiring := network.issueToken("expiring", lifetime, httpapi.ScopeAudit)
	latestExpiry := time.Now().Add(lifetime)
	limited, statusOnly := network.issueToken("limited", time.Hour, httpapi.ScopeAudit, "trade.offers"), network.issueToken("monitor", time.Hour, httpapi.ScopeStatus)

	for _, path := range []string{"tables", "rows", "row", "timeline", "activity", "transaction", "receipt", "bundle"} {
		network.requireStatus(http.StatusUnauthorized, "", path)
		network.requireStatus(http.StatusForbidden, statusOnly, path)
	}
	for _, path := range []string{"session", "network"} {
		network.requireStatus(http.StatusUnauthorized, "", path)
		network.requireStatus(http.StatusOK, statusOnly, path)
	}
	for _, path := range []string{
		"network", "rows?table=trade.salaries", "timeline?table=trade.salaries&key=00", "bundle?table=trade.salaries",
		fmt.Sprint("transaction?position=", winner.Position), fmt.Sprint("transaction?position=", loser.Position), fmt.Sprint("receipt?position=", loser.Position),
	} {
		network.requireStatus(http.StatusForbidden, limited, path)
	}
	for _, path := range []string{"tables", "activity", fmt.Sprint("transaction?position=", mixed.Position)} {
		require.Contains(t, network.requireStatus(http.StatusOK, network.GetNode(verifierName).Token, path), "salaries")
		require.NotContains(t, network.requireStatus(http.StatusOK, limited, path), "salaries")
	}
	for _, path := range []string{
		"tables?height=0", "tables?time=yesterday", "rows?table=offers", "rows?table=trade.offers&start=x",
		"rows?table=trade.offers&from=x", "timeline?table=trade.offers&key=00&start=x", "transaction?position=-1",
	} {
		network.requireStatus(http.StatusBadRequest, limited, path)
	}
	for _, path := range []string{"tables?time=2001-01-01T00:00:00Z", "transaction", "transaction?position=999999", "rows?table=trade.offers&height=1"} {
		network.requireStatus(http.StatusUnprocessableEntity, limited, path)
	}

	// A timeline omits the changes that the table received under a name outside the grant.
	key := findMember(t, network.requireStatus(http.StatusOK, limited, "rows?table=trade.offers"), "key")
	network.executeSQL("party1", "RENAME TABLE offers TO archive", "UPDATE archive SET price = 30")
	timeline := network.requireStatus(http.StatusOK, limited, fmt.Sprintf("timeline?table=trade.offers&key=%s&height=%d", key, mixed.Height))
	require.Contains(t, timeline, `"new":"10"`)
	require.NotContains(t, timeline, `"new":"30"`)

	time.Sleep(time.Until(latestExpiry)) // The node aborts a request during which the token expires, so polling could get no status.
	network.requireStatus(http.StatusUnauthorized, expiring, "tables")
}

func TestLinksRevealNothingOfOtherTables(t *testing.T) {
	network := startNetwork(t)
	const columns = " (id VARCHAR(20) PRIMARY KEY, price INT, %s TEXT)"
	inserted := network.executeSQL("party1", fmt.Sprintf("CREATE TABLE offers"+columns, "note"), fmt.Sprintf("CREATE TABLE payroll"+columns, "secret_note"),
		"BEGIN", "INSERT INTO offers VALUES ('a', 1, ''), ('b', 2, '')", insertNumbers("payroll", "CONCAT('secret', n), n, 'secret'", 60), "COMMIT")
	moved := network.executeSQL("party1", "BEGIN", "DELETE FROM offers WHERE id = 'a'", "INSERT INTO payroll VALUES ('secret0', 1, '')", "COMMIT")
	conn := network.Dial("party2-replica1", sqlclient.Options{})
	for _, statement := range []string{"BEGIN", "SELECT price FROM payroll WHERE id = 'secret1'", "UPDATE payroll SET price = 7 WHERE id = 'secret1'"} {
		_, err := conn.Exec(statement)
		require.NoError(t, err)
	}
	winner := network.executeSQL("party1", "BEGIN", "UPDATE offers SET price = 8", "UPDATE payroll SET price = 8 WHERE id = 'secret1'", "COMMIT")
	_, err := conn.Exec("COMMIT")
	require.EqualValues(t, 1213, sqlclient.GetErrorNumber(err))
	network.waitForLastReceipt(conn)
	renamed := network.executeSQL("party1", "RENAME TABLE offers TO hidden", "UPDATE hidden SET id = 'secret_b'", "UPDATE hidden SET id = 'b'",
		"ALTER TABLE hidden RENAME COLUMN note TO secret_remark", "ALTER TABLE hidden RENAME COLUMN secret_remark TO note", "RENAME TABLE hidden TO offers, payroll TO secret_payroll")
	limited, unlimited := network.issueToken("limited", time.Hour, httpapi.ScopeAudit, "trade.offers"), network.GetNode(verifierName).Token
	findKey := func(table, id string) string {
		return findMember(t, network.requireStatus(http.StatusOK, unlimited, fmt.Sprintf("rows?table=%s&height=%d&from=%s&to=%[3]s", table, inserted.Height, id)), "key")
	}
	for path, hiddenText := range map[string]string{
		fmt.Sprint("transaction?whole=1&position=", inserted.Position):  "secret",
		fmt.Sprint("transaction?offset=1&position=", inserted.Position): `"has_more_changes":true`,
		fmt.Sprint("transaction?position=", moved.Position):             "secret",
		fmt.Sprint("transaction?position=", winner.Position):            "losers",
		fmt.Sprint("transaction?position=", renamed.Position):           "secret",
		"tables?table=trade.offers&sort=note":                           "secret",
	} {
		require.Contains(t, network.requireStatus(http.StatusOK, unlimited, path), hiddenText, path)
		actual := network.requireStatus(http.StatusOK, limited, path)
		require.NotContains(t, actual, hiddenText, path)
		require.NotContains(t, actual, "secret", path)
	}
	for _, id := range []string{"a", "b"} {
		require.NotRegexp(t, "other_key|secret", network.requireStatus(http.StatusOK, limited, "timeline?table=trade.offers&key="+findKey("trade.offers", id)))
	}
	require.NotContains(t, network.requireStatus(http.StatusOK, limited, "rows?table=trade.offers&from=secret_b&to=secret_b"), "absent_key")
	network.requireStatus(http.StatusForbidden, limited, fmt.Sprint("transaction?offset=50&position=", inserted.Position))
	network.requireStatus(http.StatusForbidden, limited, "row?table=trade.secret_payroll&key="+findKey("trade.payroll", "secret1"))
}

func TestLoginFollowsTokenUntilRevocation(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE offers (id VARCHAR(100) PRIMARY KEY)", "INSERT INTO offers VALUES ('"+markupText+"')")
	page := openPage(t, network.GetNode(verifierName).HTTPURL+console.Path)
	page.submitToken("  ")
	page.waitForText("Paste a token")
	page.submitToken("wrong")
	page.waitForText("unknown, expired or revoked")
	page.saveScreenshot("login")
	require.Equal(t, "TypeError", evaluateScript[string](page, `try { document.body.innerHTML = "text" } catch (error) { error.name }`),
		"the Content-Security-Policy must require Trusted Types")

	limited := network.issueToken("auditor", time.Hour, httpapi.ScopeAudit, "trade.offers")
	page.submitToken(limited)
	page.waitForText("auditor at "+verifierName, markupText)
	require.Equal(t, "TablesTransactionsDisputes", evaluateScript[string](page, `document.querySelector("nav").textContent`))
	require.Empty(t, evaluateScript[[]string](page, `performance.getEntriesByType("resource").map(({ name }) => name).filter((url) => !url.startsWith(location.origin))`))
	page.clickLabel("Sign out")
	require.Zero(t, evaluateScript[int](page, "sessionStorage.length"))

	page.submitToken(limited)
	page.clickLabel("Timeline")
	page.waitForText("Inserted")
	require.Contains(t, evaluateScript[string](page, `document.querySelector("h1").textContent`), "<img class=injected")
	network.callTokenAPI(http.MethodDelete, "/auditor", nil)
	page.clickLabel("Tables")
	page.waitForText("unknown, expired or revoked")
	require.NotContains(t, page.getText(), markupText)

	page.submitToken(network.issueToken("monitor", time.Hour, httpapi.ScopeStatus))
	page.waitForText("needs a token with the scope audit", "Parties and nodes")
}
