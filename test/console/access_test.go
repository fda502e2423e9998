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

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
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
	expiring := network.issueToken("expiring", 5*time.Second, httpapi.ScopeAudit)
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

	clustertest.WaitUntil(t, func() error {
		if actual, _ := network.callAPI(expiring, "tables"); actual != http.StatusUnauthorized {
			return fmt.Errorf("expected status 401 after expiry, actual %d", actual)
		}
		return nil
	})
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
