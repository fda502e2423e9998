package console_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// requireVisibleOnPhone fails if an element that matches selector extends beyond a phone's screen.
func (page *page) requireVisibleOnPhone(selector, screenshotName string) {
	const phoneWidth = 390
	page.runActions(chromedp.EmulateViewport(phoneWidth, 800))
	rightEdge := evaluateScript[float64](page, fmt.Sprintf(`Math.max(0, ...[...document.querySelectorAll(%q)].map((element) => element.getBoundingClientRect().right))`, selector))
	page.saveScreenshot(screenshotName)
	require.Positive(page.t, rightEdge)
	require.Less(page.t, rightEdge, float64(phoneWidth))
	page.runActions(chromedp.EmulateViewport(1280, 800))
}

func TestClerkFindsAndProvesContractOfDroppedTable(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE contracts (id INT PRIMARY KEY, reference VARCHAR(20), buyer VARCHAR(40), terms TEXT, price DECIMAL(8,2))",
		`INSERT INTO contracts WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 120)
		SELECT n, CONCAT('PO-', 7000 + n), IF(n % 2, 'Birch Mill', 'Oak Yard'), 'Delivery within 30 days, carriage paid to the buyer', 42 FROM numbers`,
		"CREATE TABLE drafts (id INT PRIMARY KEY)", "RENAME TABLE drafts TO notes", "TRUNCATE TABLE notes")
	network.executeSQL("party2", "UPDATE contracts SET price = 48 WHERE id = 77")
	page := network.openConsole()
	page.openRoute("tables")
	page.waitForText("Table renamedto trade.notes\tparty1", "Table emptied\tparty1")
	page.setControl("rows", "match")
	page.setControl("equal", "birch mill")
	evaluateScript[bool](page, `document.querySelector("[name=index]").focus(), true`)
	page.setControl("index", "buyer:scan")
	require.Equal(t, "index", evaluateScript[string](page, "document.activeElement.name"))
	page.clickLabel("Show rows")
	page.waitForText("Found 60 matching rows.", "Rows 1 to 50")
	page.clickLabel("price")
	page.waitForText("price ▲")
	page.clickLabel("Next page")
	page.waitForText("Found 60 matching rows.", "Rows 51 to 60", "48.00")
	page.saveScreenshot("search")
	page.clickLabel("Previous page")
	page.waitForText("Rows 1 to 50")
	page.clickLabel("price")
	page.waitForText("price ▼")
	require.Equal(t, "77", evaluateScript[string](page, `document.querySelector(".value").textContent`))
	page.clickLabel("Timeline")
	page.waitForText("by party2")
	page.requireVisibleOnPhone(".value", "phone-timeline")
	require.Equal(t, "77", network.listRowIDs("table=trade.contracts&from=+77+&to=+77+"))
	network.requireStatus(http.StatusBadRequest, network.GetNode(verifierName).Token, "bundle?table=trade.contracts&column=price&from=48")

	network.executeSQL("party1", "DROP TABLE contracts")
	page.openRoute("tables?table=trade.contracts&text=po-7077")
	page.waitForText("party1 dropped trade.contracts", "Found 1 matching row.")
	page.clickLabel("Prove")
	bundlePath := page.downloadFile("Download bundle", "dispute-trade-contracts-77-*.html")
	network.requireVerified(bundlePath, `created the row with id 77: reference "PO-7077"`, "changed price from 42.00 to 48.00", "dropped the table")
	page.setControl("equal", "78")
	require.Contains(t, evaluateScript[string](page, "location.hash"), "from=78&to=78")
	page.requireNoMarkup()
	page.runActions(chromedp.Navigate("file://" + bundlePath))
	page.saveScreenshot("contract-report")
}

func TestDuplicateKeyAbortNamesWinnerAndRow(t *testing.T) {
	network := startNetwork(t)
	created := network.executeSQL("party1", "CREATE TABLE orders (id INT PRIMARY KEY, offer INT, UNIQUE KEY (offer))")
	page := network.openConsole()
	page.openRoute("transactions")
	conn := network.Dial("party1-replica1", sqlclient.Options{})
	for _, statement := range []string{"BEGIN", "INSERT INTO orders VALUES (1, 500)"} {
		_, err := conn.Exec(statement)
		require.NoError(t, err)
	}
	winner := network.executeSQL("party2", "INSERT INTO orders VALUES (2, 500)")
	_, err := conn.Exec("COMMIT")
	loser := network.waitForLastReceipt(conn)
	require.EqualValues(t, 1062, sqlclient.GetErrorNumber(err), err)
	require.ErrorContains(t, err, fmt.Sprintf("position %d was aborted; the winning transaction is at position %d", loser.Position, winner.Position))

	page.clickLabel("Refresh")
	page.waitForText("Aborted: duplicate key")
	page.setControl("position", fmt.Sprintf(" %d ", loser.Position))
	page.clickLabel("Find")
	page.waitForText(fmt.Sprint("Winning transaction\n", winner.Position))
	page.clickLabel("(500)")
	page.waitForText("trade.orders (2)", "by party2")
	page.openRoute(fmt.Sprint("transaction?position=", created.Position))
	page.waitForText("Table created", "trade.orders")
	page.openRoute(fmt.Sprint("transaction?position=", network.executeSQL("party1", "ALTER TABLE orders MODIFY id VARCHAR(10)").Position))
	page.waitForText("started a schema change", "trade.orders")
}

func TestNetworkPageKeepsSelectionAndStatesImpact(t *testing.T) {
	network := startNetwork(t)
	page := network.openConsole()
	page.requireVisibleOnPhone(".badge", "phone-network")
	require.Contains(t, evaluateScript[string](page, `document.querySelector(".chart rect title").textContent`), "transactions per second: ")
	evaluateScript[bool](page, `getSelection().selectAllChildren(document.querySelector("td b")), true`)
	network.KillNodes("party2-replica1")
	page.waitForText("Writes may have stopped for party2. Proofs are available. Stale or unreachable: party2-replica1.")
	require.Equal(t, "party1", evaluateScript[string](page, "getSelection().toString()"))
	network.KillNodes("log1")
	page.waitForText("Writes have stopped")
	page.requireNoMarkup()
}
