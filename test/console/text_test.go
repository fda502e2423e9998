package console_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

func TestPagesShowStoredText(t *testing.T) {
	const key = "株式会社 Москва Müller"
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE offers (id VARCHAR(30) PRIMARY KEY, price INT, reference TEXT, terms TEXT)",
		"INSERT INTO offers VALUES ('"+key+"', 10, '\u202e0091', CONCAT(REPEAT('å', 3000), ' net 30 days'))",
		"UPDATE offers SET terms = REPLACE(terms, '30', '90')")
	_, loser := network.causeConflict("offers", "'"+key+"'")
	contendedKey, err := network.Dial("party1-replica1", sqlclient.Options{}).QueryText("SELECT row_key FROM ledger.contended_keys")
	require.NoError(t, err)
	require.Equal(t, `("`+key+`")`, contendedKey)

	page := network.openConsole()
	page.openRoute(fmt.Sprint("transaction?position=", loser.Position))
	page.waitForText("Key\n" + contendedKey + "\n")
	page.openRoute("transactions")
	page.clickLabel(contendedKey)
	page.waitForText("trade.offers "+contendedKey, "å net 30 days", "å net 90 days", "unchanged start", "[U+202E]0091")
	require.NotContains(t, page.getText(), "\u202e")
	page.requireNoMarkup()
	page.saveScreenshot("long-text")
}
