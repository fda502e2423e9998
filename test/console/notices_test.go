package console_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

// insertNumbers returns a statement that inserts columns for each n from 1 to rowCount.
func insertNumbers(table, columns string, rowCount int) string {
	return fmt.Sprintf("INSERT INTO %s WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < %d) SELECT %s FROM numbers", table, rowCount, columns)
}

// downloadBundle requires a notice of expectedLevel, and that the command in it succeeds. It returns that command's output.
func (network *network) downloadBundle(page *page, expectedLevel string, expectedTexts ...string) string {
	network.t.Helper()
	path := page.downloadFile("Download bundle", "dispute-*.html")
	page.waitForText(append(expectedTexts, "Downloaded dispute-")...)
	require.Equal(network.t, "notice "+expectedLevel, evaluateScript[string](page, `document.querySelector("form > .notice").className`))
	words := strings.Fields(evaluateScript[string](page, `document.querySelector("form > .notice code").textContent`))
	result := clustertest.RunCommand(network.t, words[0], append(words[3:len(words)-1], "--genesis", network.GenesisFile, path)...)
	require.Equal(network.t, cli.ExitSuccess, result.ExitCode, result.Stderr)
	require.NoError(network.t, os.Remove(path))
	return result.Stdout
}

func TestBundleNoticeStatesWhatTheCheckWillReport(t *testing.T) {
	network := startNetwork(t)
	renamed := network.executeSQL("party1", "CREATE TABLE lots (id INT PRIMARY KEY, size ENUM('small', 'medium', 'large'), KEY (size))", insertNumbers("lots", "n, 1 + n % 3", 120),
		"CREATE TABLE drafts (id INT PRIMARY KEY)", "INSERT INTO drafts VALUES (1)", "RENAME TABLE drafts TO notes")
	page := network.openConsole()
	page.openRoute("disputes?table=trade.drafts&from=1&to=1")
	network.downloadBundle(page, "warning", "the usual check rejects it", "the table got another name", "--require-complete=false")
	page.saveScreenshot("incomplete-bundle")
	page.runActions(chromedp.Click(chromedp.CSS("[name=changes]")))
	network.downloadBundle(page, "success")

	page.openRoute("disputes?table=trade.lots&index=size&from=medium")
	network.downloadBundle(page, "warning", "40 of its 120 do not match")
	page.openRoute(fmt.Sprint("disputes?table=trade.lots&height=", renamed.Height))
	network.downloadBundle(page, "warning", "later changes cannot be included", "the limit is 100")

	page.openRoute("disputes?table=trade.notes")
	start := time.Now().Truncate(time.Microsecond)
	_, claim, _ := strings.Cut(network.downloadBundle(page, "success"), "At 2")
	provenTime, err := time.Parse(time.RFC3339Nano, "2"+claim[:strings.Index(claim, ",")])
	require.NoError(t, err)
	require.False(t, provenTime.Before(start), "expected a time from %s on, actual %s", start, provenTime)
	page.requireNoMarkup()
}

func TestOldRowsAreNeverShownAsCurrent(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE offers (id INT PRIMARY KEY, note TEXT)", insertNumbers("offers", "n, CONCAT('offer ', n)", 60),
		"CREATE TABLE drafts (id INT PRIMARY KEY)", "DROP TABLE drafts")
	page := network.openConsole()
	page.openRoute("tables?table=trade.offers&sort=id")
	network.executeSQL("party1", "UPDATE offers SET note = 'revised' WHERE id IN (1, 60)")
	page.clickLabel("Next page")
	page.waitForText("offer 60", "The ledger has since reached height")
	page.clickLabel("Show rows")
	page.waitForText("revised", "Rows 1 to 50", "id ▲")
	require.NotContains(t, page.getText(), "has since reached")

	for _, name := range []string{"tables", "disputes"} {
		page.openRoute(name + "?table=trade.drafts&from=1&to=1")
		page.waitForText("party1 dropped trade.drafts", "The table's last moment")
		page.setControl("table", "trade.offers")
		page.waitUntilLoaded()
		require.NotContains(t, evaluateScript[string](page, "location.hash"), "height")
	}
	require.Contains(t, network.downloadBundle(page, "success"), "revised")

	network.executeSQL("party1", "ALTER TABLE offers MODIFY id VARCHAR(10)")
	page.openRoute("tables?table=trade.offers")
	page.waitForText("A schema change converted the rows of trade.offers")
	page.clickLabel("Rows before that")
	page.waitForText("Past state", "The ledger has since reached height")
	page.clickLabel("Show the current rows")
	page.waitForText("A schema change converted")
	page.requireNoMarkup()
}

func TestStaleVerifierReportsUnknownFigures(t *testing.T) {
	t.Parallel()
	network := &network{clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology, UseProxies: true}), t}
	created := network.executeSQL("party1", "CREATE TABLE events (amount INT)")
	page := network.openConsole()
	network.Network.Partition([]string{verifierName}, network.ListOtherNames(verifierName))
	network.WaitForStatus(verifierName, func(status httpapi.Status) bool { return status.Stale })
	page.waitForText("This verifier is stale", "Transactions per second\nunknown")
	require.Equal(t, []string{"unknown", "unknown", "–"}, evaluateScript[[]string](page, `[...document.querySelectorAll("td:nth-child(3)")].map((cell) => cell.textContent)`))
	page.openRoute(fmt.Sprint("transaction?position=", created.Position+1000))
	page.waitForText("This verifier is stale", "has replayed no transaction at position")
}

func TestPagesShowRulesImportsErasuresAndThrottles(t *testing.T) {
	network := startNetwork(t)
	created := network.executeSQL("party1", "CREATE TABLE deals (id INT PRIMARY KEY, amount INT) POLICY (INSERT BY ALL, INSERT CHECK (NEW.amount > 100))")
	const grant = "GRANT IMPORT ON deals TO 'party1' UNTIL '2037-01-01'"
	network.castVote("party1", grant)
	network.executeSQL("party2", grant)
	network.executeSQL("party1", "INSERT INTO deals VALUES (2, 200)", "SET ledger_historical_import = 1", "INSERT INTO deals VALUES (1, 5)")
	network.executeSQL("party1", "CREATE TABLE drivers (id INT PRIMARY KEY, phone VARCHAR(20)) POLICY (SELECT (phone) BY ALL ERASE BY ('party1'))",
		"INSERT INTO drivers VALUES (1, '555-0101')", "UPDATE drivers SET phone = '555-0202'", "ERASE HISTORY (phone) FROM drivers WHERE id = 1")
	page := network.openConsole()
	// A real throttle needs a flood, so the page gets one in the form of httpapi.ThrottleStatus.
	throttles, err := json.Marshal([]httpapi.ThrottleStatus{{Party: "party2", TransactionsPerSecond: 1200, Reason: markupText}})
	require.NoError(t, err)
	evaluateScript[bool](page, fmt.Sprintf(`const realFetch = fetch;
		window.fetch = async (url, options) => url.startsWith("api/network")
			? Response.json({ ...await (await realFetch(url, options)).json(), throttles: %s }) : realFetch(url, options);
		true`, throttles))
	page.waitForText("The log limits party2 to 1,200 transactions per second, because " + markupText)

	listTexts := func(selector string) string {
		return evaluateScript[string](page, fmt.Sprintf(`[...document.querySelectorAll(%q)].map((element) => element.textContent).join("|")`, selector))
	}
	page.openRoute(fmt.Sprint("tables?table=trade.deals&height=", created.Height))
	require.Contains(t, listTexts("details code"), "amount > 100")
	require.NotContains(t, listTexts("details code"), "IMPORT")
	page.openRoute("tables?table=trade.deals")
	require.Contains(t, listTexts("details code"), "IMPORT")
	require.Equal(t, "ImportedTimeline · Prove|Timeline · Prove", listTexts("td:first-child"))
	page.clickLabel("Timeline")
	page.waitForText("InsertedImported")
	page.clickLabel("Prove")
	network.downloadBundle(page, "warning", "IMPORTED")

	page.openRoute("tables?table=trade.drivers")
	page.clickLabel("Timeline")
	page.waitForText("Updated")
	require.Contains(t, listTexts("del .badge"), "<erased ")
	page.requireNoMarkup()
}
