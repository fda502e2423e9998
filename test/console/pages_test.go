package console_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata" // browserTimeZone must load on a machine without zone files.

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestUserTracesRowAndDownloadsBundle(t *testing.T) {
	const markupColumn = "<i class=injected>note"
	network := startNetwork(t)
	rows := []string{"(1, 4711, 41.50, '" + markupText + "')", "(2, 4711, 43.00, NULL)"}
	for id := 3; id <= 60; id++ {
		rows = append(rows, fmt.Sprintf("(%d, %[1]d, 5.00, 'offer number %[1]d')", id))
	}
	inserted := network.executeSQL("party1",
		"CREATE TABLE offers (id BIGINT PRIMARY KEY, ask BIGINT NOT NULL, price DECIMAL(12,2) NOT NULL, `"+markupColumn+"` TEXT, KEY by_ask (ask, price))",
		"INSERT INTO offers VALUES "+strings.Join(rows, ", "))
	disputedTime := inserted.Header.Timestamp.Time()
	page := network.openConsole()
	winner, loser := network.causeConflict("offers", "1")
	network.executeSQL("party2", "DELETE FROM offers WHERE id = 2")

	page.clickLabel("Tables")
	page.waitForText("59 rows", "48.00", markupText, markupColumn)
	page.requireNoMarkup()
	require.NotContains(t, page.getText(), "offer number 52")
	page.clickLabel("Next page")
	page.waitForText("offer number 52", "offer number 60")
	require.NotContains(t, page.getText(), "offer number 51")

	page.setControl("state", "height")
	page.setControl("height", "999999")
	page.clickLabel("Show rows")
	page.waitForText("is above this node's height")
	page.setControl("height", fmt.Sprint(inserted.Height))
	page.setControl("rows", "match")
	page.setControl("index", "by_ask:1")
	page.setControl("equal", "4711")
	page.clickLabel("Show rows")
	page.waitForText("60 rows")
	require.Equal(t, []string{"41.50", "43.00"}, evaluateScript[[]string](page, `[...document.querySelectorAll("td:nth-child(4)")].map((cell) => cell.textContent)`))
	page.setControl("rows", "range")
	page.setControl("index", "by_ask:2")
	page.setControl("equal", "4711")
	page.setControl("to", "41.49")
	page.clickLabel("Show rows")
	page.waitForText("No rows match")
	page.clickLabel("Prove this selection")
	absencePath := page.downloadFile("Download bundle", "dispute-*.html")
	network.requireVerified(absencePath, "had no row where ask is 4711 and price is at most 41.49", "had no row with (ask) >= (4711) and (ask, price) <= (4711, 41.49)")
	require.NoError(t, os.Remove(absencePath))
	evaluateScript[bool](page, "history.go(-2), true")
	page.waitForText("43.00")
	page.saveScreenshot("tables")

	page.clickLabel("Timeline")
	page.waitForText("Updated", "by party2", "41.50\n48.00", "Inserted", "by party1", markupText)
	page.requireNoMarkup()
	page.saveScreenshot("timeline")
	page.clickLabel(fmt.Sprintf("transaction %d", winner.Position))
	page.waitForText(winner.TransactionHash.String(), "Committed", markupText)
	page.requireNoMarkup()

	page.clickLabel("Transactions")
	page.waitForText(fmt.Sprintf("trade.offers\t(1)\t1\t%d", winner.Position), "Aborted: conflict")
	page.saveScreenshot("transactions")
	page.clickLabel(fmt.Sprint(loser.Position))
	page.waitForText("Another transaction changed data", fmt.Sprintf("Winning transaction\n%d", winner.Position))
	network.requireVerified(page.downloadFile("Download receipt", "receipt-*.json"), loser.TransactionHash.String(), "aborted (conflict", "A quorum")
	page.saveScreenshot("abort")

	zone, err := time.LoadLocation(browserTimeZone)
	require.NoError(t, err)
	page.clickLabel("Disputes")
	page.waitForText("Which rows are disputed?")
	page.setControl("rows", "range")
	page.setControl("index", "by_ask:1")
	page.setControl("from", "ten")
	page.clickLabel("Download bundle")
	page.waitForText(`value "ten" for column "ask"`)
	page.setControl("from", "4000")
	page.setControl("state", "time")
	page.setControl("time", disputedTime.In(zone).Format("2006-01-02T15:04:05.000000"))
	bundlePath := page.downloadFile("Download bundle", "dispute-*.html")
	page.saveScreenshot("disputes")
	page.requireNoMarkup()

	network.KillNodes(network.ListOtherNames()...)
	network.requireVerified(bundlePath, "exactly 2 rows", "41.50", "exactly 2 changes", winner.TransactionHash.String())
	page.runActions(chromedp.Navigate("file://" + bundlePath))
	page.waitForText("exactly 2 rows", "41.50", "party2", markupText, markupColumn)
	page.requireNoMarkup()
	page.saveScreenshot("bundle")

	content, err := os.ReadFile(bundlePath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(bundlePath, bytes.Replace(content, []byte(">41.50<"), []byte(">31.50<"), 1), 0o600))
	result := network.verifyFile(bundlePath)
	require.Equal(t, cli.ExitCheckFailed, result.ExitCode)
	require.Contains(t, result.Stderr, "the report was edited")
}

func TestNetworkPageShowsLoadOutagesAndAlarms(t *testing.T) {
	t.Parallel()
	network := &network{clustertest.Open(t, cluster.Options{Topology: cluster.Topology{PartyCount: 3, ReplicaCount: 1, LogNodeCount: 1}, UseProxies: true}), t}
	service, err := dishonest.Start(context.Background(), []string{network.GetNode("log1").ConfigFile})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, service.Close()) })
	network.StartNodes(network.ListOtherNames("log1")...)
	created := network.executeSQL("party1", "CREATE TABLE events (amount INT)")
	page := network.openConsole()
	page.waitForText("All 7 nodes are up to date", "log1 (leader)")

	// Only another party commits, so the latency must come from the peer service.
	conn := network.Dial("party2-replica1", sqlclient.Options{})
	clustertest.WaitUntil(t, func() error {
		_, err := conn.Exec("INSERT INTO events VALUES (1)")
		require.NoError(t, err)
		actual := evaluateScript[[]int](page, `[...document.querySelectorAll(".chart")].map((chart) => chart.querySelectorAll("g:has(.line)").length)`)
		if !slices.Equal([]int{1, 2}, actual) {
			return fmt.Errorf("expected 1 throughput series and 2 latency series, actual %v", actual)
		}
		return nil
	})

	network.KillNodes("party2-verifier")
	network.executeSQL("party1", "INSERT INTO events VALUES (2)")
	network.Network.Partition(cluster.ListNames(network.ListPartyNodes("party3")), append(cluster.ListNames(network.ListNodes(proof.RoleLog)), "party1-replica1", "party2-replica1"))
	page.waitForText("party2-verifier: unreachable", "party3-replica1: stale", "s behind", "No reachable node reports an integrity alarm")
	page.waitForText("New changes cannot be proved", "Writes may have stopped for party3", "Stale or unreachable: party2-verifier, party3-replica1")
	page.saveScreenshot("outage")
	network.Network.Heal()

	branch, err := service.GetMainBranch().Drop(created.Position)
	require.NoError(t, err)
	service.Show(branch)
	page.waitForText("An integrity alarm is active", "Writes may have stopped for party1", "With an alarm: party1-", "Stale or unreachable: ")
	network.requireVerified(page.downloadFile("Download evidence", "evidence-*.json"), "authentic evidence of misbehavior (fork)")
	page.saveScreenshot("alarm")

	network.KillNodes(verifierName)
	page.waitForText("The figures below are out of date")
	page.requireNoMarkup()
}
