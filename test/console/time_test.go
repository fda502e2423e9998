package console_test

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// getRouteTime returns the time parameter of the page's address.
func (page *page) getRouteTime() time.Time {
	instant, err := time.Parse(time.RFC3339Nano, evaluateScript[string](page, `new URLSearchParams(location.hash.split("?")[1]).get("time")`))
	require.NoError(page.t, err)
	return instant.UTC()
}

func (page *page) showRowsAt(timeText string) {
	page.setControl("state", "time")
	page.setControl("time", timeText)
	page.clickLabel("Show rows")
}

func TestTimeControlSelectsTheExactMoment(t *testing.T) {
	network := startNetwork(t)
	updated := network.executeSQL("party1", "CREATE TABLE offers (id INT PRIMARY KEY, note TEXT)",
		"INSERT INTO offers WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 60) SELECT n, CONCAT('offer ', n) FROM numbers",
		"UPDATE offers SET note = 'revised' WHERE id = 1")
	page := network.openConsole()
	page.openRoute("tables")
	page.clickLabel("Timeline")
	page.waitForText("Updated")
	copiedTime := regexp.MustCompile(`(?m)^(.*) · height`).FindStringSubmatch(page.getText())[1]
	page.openRoute("tables")
	page.showRowsAt(copiedTime)
	page.waitUntilLoaded()
	page.waitForText("revised", fmt.Sprintf("At height %d ", updated.Height))
	page.clickLabel("Next page")
	page.waitForText("offer 60")
	page.clickLabel("Prove this selection")
	network.requireVerified(page.downloadFile("Download bundle", "dispute-*.html"), fmt.Sprintf("At %s, the ledger was at height %d", updated.Header.Timestamp, updated.Height))

	// browserTimeZone repeats 02:00 to 03:00 on 2026-10-25, and skips that hour on 2026-03-29.
	for _, hour := range []int{0, 1} {
		expected := time.Date(2026, time.October, 25, hour, 30, 0, 0, time.UTC)
		page.openRoute("tables?time=" + expected.Format(time.RFC3339))
		for range 2 {
			page.clickLabel("Show rows")
			page.waitUntilLoaded()
			require.Equal(t, expected, page.getRouteTime())
		}
	}
	future := time.Now().AddDate(0, 7, 0)
	for timeText, expected := range map[string]string{
		"2026-10-25 02:30": "occurs twice", "2026-03-29 02:30": "does not exist", "2026-02-30 12:00": "is not a date and time", future.Format(time.DateTime): "is in the future",
	} {
		page.showRowsAt(timeText)
		page.waitForText(expected)
	}
	network.requireStatus(http.StatusBadRequest, network.GetNode(verifierName).Token, "bundle?table=trade.offers&time="+url.QueryEscape(future.Format(time.RFC3339)))
	page.requireNoMarkup()
}

func TestPausedVerifiersAreReported(t *testing.T) {
	network := startNetwork(t)
	inserted := network.executeSQL("party1", "CREATE TABLE offers (id INT PRIMARY KEY, price INT)", "INSERT INTO offers VALUES (1, 48)")
	page := network.openConsole()
	network.requireStatus(http.StatusOK, network.GetNode(verifierName).Token, fmt.Sprint("receipt?position=", inserted.Position))
	require.NoError(t, network.SignalNodes(syscall.SIGSTOP, "party2-verifier"))
	network.executeSQL("party1", "UPDATE offers SET price = 55055")
	for _, query := range []string{"table=trade.offers", fmt.Sprint("table=trade.offers&height=", inserted.Height)} {
		page.openRoute("disputes?" + query)
		page.clickLabel("Download bundle")
		page.waitForText("is not countersigned", "The newest changes cannot be proved yet")
	}
	require.NoError(t, network.SignalNodes(syscall.SIGCONT, "party2-verifier"))
	network.requireVerified(page.downloadFile("Download bundle", "dispute-*.html"), "55055")

	require.NoError(t, network.SignalNodes(syscall.SIGSTOP, verifierName))
	page.clickLabel("Download bundle")
	page.waitForText("Waiting for the verifier")
	require.NoError(t, network.SignalNodes(syscall.SIGCONT, verifierName))

	page.openRoute("network")
	require.NoError(t, network.SignalNodes(syscall.SIGSTOP, verifierName))
	page.waitForText("The figures below are out of date")
	require.NotContains(t, page.getText(), "Check that it is running", "the warning must precede the request's timeout")
	require.NoError(t, network.SignalNodes(syscall.SIGCONT, verifierName))
	page.waitForText("All 5 nodes are up to date", "confirms the ledger, not consent to a row")
}
