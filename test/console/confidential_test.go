package console_test

import (
	"net/http"
	"os"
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
