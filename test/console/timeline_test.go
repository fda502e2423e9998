package console_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

func TestTimelinePagesReachVersionsBeforeTruncate(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE offers (id BIGINT PRIMARY KEY, price INT)", "INSERT INTO offers VALUES (1, 777)",
		"TRUNCATE TABLE offers", "INSERT INTO offers VALUES (1, 0)")
	network.executeSQL("party2", slices.Repeat([]string{"UPDATE offers SET price = price + 1 WHERE id = 1"}, 54)...)
	fetchBody := func(path string) string {
		return network.requireStatus(http.StatusOK, network.GetNode(verifierName).Token, path)
	}
	path := "timeline?table=trade.offers&key=" + findMember(t, fetchBody("rows?table=trade.offers"), "key")
	firstPage := fetchBody(path)
	require.Equal(t, 50, strings.Count(firstPage, `"operation"`))
	lastPage := fetchBody(path + "&start=" + findMember(t, firstPage, "next"))
	require.Equal(t, 7, strings.Count(lastPage, `"operation"`))
	require.Regexp(t, `removed all rows.*"new":"777"`, lastPage)
}

func TestTimelineShowsSchemaChangesWithTheirAuthors(t *testing.T) {
	network := startNetwork(t)
	dropped := network.executeSQL("party1", "CREATE TABLE prices (id INT PRIMARY KEY, unit_price DECIMAL(8,2), quantity INT)",
		"INSERT INTO prices VALUES (7, 99.90, 10)", "ALTER TABLE prices DROP COLUMN unit_price")
	network.executeSQL("party1", "ALTER TABLE prices ADD COLUMN unit_price DECIMAL(8,2) DEFAULT 150")
	network.executeSQL("party2", "UPDATE prices SET quantity = 11")
	network.executeSQL("party1", "ALTER TABLE prices RENAME COLUMN quantity TO stock", "ALTER TABLE prices MODIFY id VARCHAR(10)")

	page := network.openConsole()
	page.openRoute("tables")
	page.clickLabel("Timeline")
	page.waitForText("99.90", "stock", "rewrote all rows")
	const alteredByOwner = "Table altered by party1"
	require.Equal(t,
		[]string{"Copied", "Table rewritten by party1", alteredByOwner, "Updated by party2", alteredByOwner, alteredByOwner, "Inserted by party1"},
		evaluateScript[[]string](page, `[...document.querySelectorAll(".timeline .title")].map((title) => [...title.querySelectorAll(".badge, b")].map((part) => part.textContent).join(" by "))`))
	require.Equal(t, []string{"11"}, evaluateScript[[]string](page, `[...document.querySelectorAll("ins")].map((value) => value.textContent)`))
	page.saveScreenshot("schema-timeline")
	page.clickLabel(fmt.Sprint("transaction ", dropped.Position))
	page.waitForText(dropped.TransactionHash.String(), "Table altered", "unit_price")
	page.requireNoMarkup()
}

func TestPagesReportFailedJobAndOmittedChanges(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE offers (id INT PRIMARY KEY, revision INT NOT NULL, price INT, terms TEXT)",
		"INSERT INTO offers VALUES (1, 1, 5, REPEAT('a', 4000)), (2, 1, 5, '')", "UPDATE offers SET terms = CONCAT('\u00a0', REPEAT('a', 3997), 'b')")
	network.causeConflict("offers", "1")
	page := network.openConsole()
	page.openRoute("tables")
	page.clickLabel("Timeline")
	page.waitForText("[U+00A0]", "the omitted ends differ")

	_, err := network.Dial("party1-replica1", sqlclient.Options{}).Exec("ALTER TABLE offers ADD UNIQUE KEY (revision)")
	require.EqualValues(t, 1062, sqlclient.GetErrorNumber(err))
	rewritten := network.executeSQL("party1", "ALTER TABLE offers DROP PRIMARY KEY, ADD PRIMARY KEY (id, revision)")
	network.executeSQL("party1", "UPDATE offers SET price = 6")
	page.openRoute(fmt.Sprint("transaction?position=", rewritten.Position-1))
	page.waitForText("Schema change failed: duplicate key")
	page.openRoute("transactions")
	page.waitForText("Last winning transaction")
	page.openRoute("tables")
	page.clickLabel("Timeline")
	page.waitForText("Versions may be missing")
}

func TestTimelineMarksValuesThatRewriteConverted(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE invoices (id INT PRIMARY KEY, note TEXT, amount DECIMAL(18,2))", "INSERT INTO invoices VALUES (1, 'first', 10)",
		"DELETE FROM invoices", "INSERT INTO invoices VALUES (1, 'second', 14655.77)", "ALTER TABLE invoices CHANGE amount total DECIMAL(18,0) AFTER id")
	page := network.openConsole()
	page.openRoute("tables")
	page.clickLabel("Timeline")
	page.waitForText("Copied", "only the last voter is named", "Deleted", "10.00")
	require.Equal(t, []string{"14655.77 14656"},
		evaluateScript[[]string](page, `[...document.querySelectorAll("ins")].map((value) => value.previousSibling.textContent + " " + value.textContent)`))
}
