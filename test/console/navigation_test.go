package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestSearchFollowsRenamedColumnsAndChangedKeys(t *testing.T) {
	network := startNetwork(t)
	earlier := network.executeSQL("party1", "CREATE TABLE offers (id INT PRIMARY KEY, ask INT, note TEXT, KEY (ask))", "INSERT INTO offers VALUES (1, 7, 'birch'), (2, 8, 'oak')")
	network.executeSQL("party1", "ALTER TABLE offers RENAME COLUMN ask TO request, RENAME COLUMN note TO remark", "UPDATE offers SET id = id + 10")
	page := network.openConsole()
	for _, search := range []string{"column=remark&by=remark&from=oak&to=oak", "index=ask&by=request&from=8&to=8"} {
		page.openRoute(fmt.Sprintf("tables?table=trade.offers&height=%d&%s", earlier.Height, search))
		page.waitForText("Found 1 matching row.", "oak")
	}
	page.openRoute(fmt.Sprintf("disputes?table=trade.offers&height=%d&changes=0&index=ask&by=request&from=8&to=8", earlier.Height))
	page.setControl("state", "now")
	require.Contains(t, network.downloadBundle(page, "success"), "The same transaction deleted the row with id 2")

	page.openRoute("tables?table=trade.offers&from=2&to=2")
	page.clickLabel("Its timeline")
	page.waitForText("Deleted", "The same transaction inserted (12)")
	page.clickLabel("(12)")
	page.waitForText("trade.offers (12)", "The same transaction deleted (2)")
	page.clickLabel("Prove")
	require.Contains(t, network.downloadBundle(page, "success"), "exactly 1 row where id is 12")

	// Nothing tells which of the two rows became which.
	network.executeSQL("party1", "UPDATE offers SET id = id + 10, request = 0")
	page.openRoute("disputes?table=trade.offers&from=22&to=22")
	require.Contains(t, network.downloadBundle(page, "warning", "as an update of a primary key does"), "exactly 1 row where id is 22")
	page.requireNoMarkup()
}

func TestTransactionPageHasLosersVotesAndAllChanges(t *testing.T) {
	network := startNetwork(t)
	inserted := network.executeSQL("party1", "CREATE TABLE offers (id INT PRIMARY KEY, price INT) POLICY (ALTER BY QUORUM)", insertNumbers("offers", "n, n", 60))
	winner, loser := network.causeConflict("offers", "1")
	vote := network.castVote("party1", "DROP TABLE offers")
	page := network.openConsole()
	page.openRoute(fmt.Sprint("transaction?position=", inserted.Position))
	page.clickLabel("Next changes")
	page.waitForText("Changes 51 to 60", "trade.offers (60)")
	page.openRoute(fmt.Sprint("transaction?position=", winner.Position))
	page.clickLabel(fmt.Sprint(loser.Position))
	page.waitForText("Why it aborted")
	page.openRoute(fmt.Sprint("transaction?position=", vote.Position))
	page.waitForText("DROP TABLE `trade`.`offers`", "still needed 1 vote")

	page.openRoute("transactions")
	for text, isExpected := range map[string]bool{"1,5": false, "1,500": true, "1500": true} {
		page.setControl("position", text)
		require.Equal(t, isExpected, evaluateScript[bool](page, `document.querySelector("[name=position]").checkValidity()`), text)
	}
	page.requireNoMarkup()
}

func TestLongTextIsCompleteAndFitsTheWindow(t *testing.T) {
	network := startNetwork(t)
	name := strings.Repeat("w", 64)
	updated := network.executeSQL("party1", "CREATE TABLE "+name+" (id VARCHAR(300) PRIMARY KEY, terms TEXT, "+name+" TEXT)",
		"INSERT INTO "+name+" VALUES (REPEAT('k', 280), CONCAT('<b class=injected>', REPEAT('a', 5000), ' net 30 days'), '<erased 4.0>')",
		"UPDATE "+name+" SET terms = REPLACE(terms, '30', '95')")
	page := network.openConsole()
	page.runActions(chromedp.EmulateViewport(360, 800))
	requireFit := func() {
		t.Helper()
		require.LessOrEqual(t, evaluateScript[int](page, "document.documentElement.scrollWidth"), 360, page.getText())
		require.Zero(t, evaluateScript[int](page, `[...document.querySelectorAll(".badge")].filter((badge) => badge.textContent.includes("erased")).length`))
		page.requireNoMarkup()
	}
	requireWholeChange := func() {
		page.clickLabel("Show whole values")
		page.waitForText(strings.Repeat("a", 5000) + " net 95 days")
		require.Equal(t, []string{"30", "95"}, evaluateScript[[]string](page, `[...document.querySelectorAll("mark")].map((mark) => mark.textContent)`))
		requireFit()
	}
	page.openRoute("tables")
	page.clickLabel("Show all")
	page.waitForText(" net 95 days", "<erased 4.0>")
	requireFit()
	page.saveScreenshot("phone-long-table")
	page.clickLabel("Timeline")
	requireWholeChange()
	page.openRoute(fmt.Sprint("transaction?position=", updated.Position))
	requireWholeChange()
	page.saveScreenshot("phone-long-transaction")
	page.openRoute("disputes?from=" + strings.Repeat("k", 280) + "&to=" + strings.Repeat("k", 280))
	network.downloadBundle(page, "success")
	requireFit()
	network.requireStatus(http.StatusUnprocessableEntity, network.GetNode(verifierName).Token, "row?key=00&table=trade."+name)
}
