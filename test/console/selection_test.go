package console_test

import (
	"fmt"
	"testing"
)

func TestBundleProvesTheSelectionOnScreen(t *testing.T) {
	network := startNetwork(t)
	earlier := network.executeSQL("party1", "CREATE TABLE bids (code VARCHAR(20) PRIMARY KEY, ask_id INT, seller_id INT, KEY lookup (ask_id), KEY spare (seller_id))",
		`INSERT INTO bids VALUES ('A-100\r', 1, 2), ('', 5, 6)`)
	network.executeSQL("party1", "ALTER TABLE bids DROP KEY lookup, DROP KEY spare", "ALTER TABLE bids ADD KEY lookup (seller_id)", "UPDATE bids SET ask_id = 3")
	page := network.openConsole()

	page.openRoute("tables?table=trade.bids&column=ask_id&from=1&to=1")
	selectEarlierHeight := func() {
		page.setControl("state", "height")
		page.setControl("height", fmt.Sprint(earlier.Height))
	}
	selectEarlierHeight()
	page.clickLabel("Show rows")
	page.waitForText("Found 1 matching row.", "ask_id is")

	page.clickLabel("Prove")
	network.requireVerified(page.downloadFile("Download bundle", "dispute-trade-bids-A-100-*.html"), `exactly 1 row where code is "A-100\r"`)

	page.openRoute("disputes?table=trade.bids&index=lookup&from=2&to=2")
	selectEarlierHeight()
	network.requireVerified(page.downloadFile("Download bundle", "dispute-trade-bids-2-*.html"), "exactly 1 row where seller_id is 2")

	page.openRoute("tables?table=trade.bids&index=lookup&from=6&to=6")
	page.clickLabel("Prove")
	network.requireVerified(page.downloadFile("Download bundle", "dispute-trade-bids-20*.html"), `exactly 1 row where code is ""`)
	page.requireNoMarkup()
}
