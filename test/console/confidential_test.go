package console_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

func TestOnlyADisclosingTokenSeesAndDisclosesConfidentialValues(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1",
		"CREATE TABLE bids (id INT PRIMARY KEY, seller VARCHAR(64), price DECIMAL(8,2)) POLICY (INSERT BY ALL, UPDATE BY ALL, SELECT (price) BY (seller))",
		"INSERT INTO bids VALUES (1, 'party1', 4150.25)", "UPDATE bids SET price = 4025.75")
	network.executeSQL("party2", "INSERT INTO bids VALUES (2, 'party2', 6666.66)")
	auditing, disclosing := network.issueToken("auditor", time.Hour, httpapi.ScopeAudit), network.issueToken("counsel", time.Hour, httpapi.ScopeDisclose)
	rows := network.requireStatus(http.StatusOK, auditing, "rows?table=trade.bids")
	require.NotContains(t, rows+network.requireStatus(http.StatusOK, auditing, "timeline?table=trade.bids&key="+findMember(t, rows, "key")), "4025.75")
	network.requireStatus(http.StatusForbidden, auditing, "bundle?table=trade.bids&disclose=1")
	network.requireStatus(http.StatusBadRequest, disclosing, "rows?table=trade.bids&sort=price")

	page := network.openConsole()
	page.clickLabel("Sign out")
	page.submitToken(disclosing)
	page.waitForText("counsel at")
	page.openRoute("tables?table=trade.bids")
	page.waitForText("4025.75", "<confidential ")
	require.NotContains(t, page.getText(), "6666.66")
	page.saveScreenshot("confidential-rows")
	page.clickLabel("Prove")
	closedPath := page.downloadFile("Download bundle", "dispute-trade-bids-1-*.html")
	network.requireVerified(closedPath, "CONFIDENTIAL: this does not open 2 payloads")
	require.NoError(t, os.Remove(closedPath))
	page.runActions(chromedp.Click(chromedp.CSS("[name=disclose]")))
	network.requireVerified(page.downloadFile("Download bundle", "dispute-trade-bids-1-*.html"), "DISCLOSED", "changed price from 4150.25 to 4025.75")
	page.requireNoMarkup()
}

func TestTimelineMarksErasedValues(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE drivers (id INT PRIMARY KEY, phone VARCHAR(20)) POLICY (SELECT (phone) BY ALL ERASE BY ('party1'))",
		"INSERT INTO drivers VALUES (1, '555-0101')", "UPDATE drivers SET phone = '555-0202'", "ERASE HISTORY (phone) FROM drivers WHERE id = 1")
	for _, scope := range []httpapi.Scope{httpapi.ScopeAudit, httpapi.ScopeDisclose} {
		token := network.issueToken(string(scope), time.Hour, scope)
		timeline := network.requireStatus(http.StatusOK, token, "timeline?table=trade.drivers&key="+findMember(t, network.requireStatus(http.StatusOK, token, "rows?table=trade.drivers"), "key"))
		require.Contains(t, timeline, "erased ")
		require.NotContains(t, timeline, "555-0101")
		require.Equal(t, scope == httpapi.ScopeDisclose, strings.Contains(timeline, "555-0202"))
	}
}
