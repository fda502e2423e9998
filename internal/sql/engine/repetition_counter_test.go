package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestRepetitionKeepsTheCounterOfALaterTable(t *testing.T) {
	for _, version := range []uint32{3, proof.FormatVersion} {
		_, client := connectOrderClient(t, version)
		for name, text := range map[string]string{
			"orders":   "ALTER TABLE orders ADD INDEX (amount), AUTO_INCREMENT = 500",
			"invoices": "CREATE TABLE invoices (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 500",
		} {
			require.Equal(t, "affected 0", client.runRequest(name, text))
			for _, replacement := range [][]string{{"TRUNCATE " + name}, {"DROP TABLE " + name, "CREATE TABLE " + name + " (id INT AUTO_INCREMENT PRIMARY KEY)"}} {
				client.connectClient("", replacement...)
				require.Equal(t, "affected 0", client.runRequest(name, text))
				client.requireResult("affected 1, id 1", "INSERT INTO "+name+" () VALUES ()")
			}
		}
	}
}

func TestAlterationOfOnlyTheCounterCommitsItsKey(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	require.Equal(t, "affected 0", client.runRequest("migration", "ALTER TABLE orders AUTO_INCREMENT = 500"))
	outcome, err := client.LookUpOutcome(t.Context(), "migration", true)
	require.NoError(t, err)
	require.Contains(t, outcome, `"committed"`)
	client.requireResult("affected 1, id 500", "INSERT INTO orders () VALUES ()")
	client.requireResult("affected 0", "TRUNCATE orders")
	require.Equal(t, "affected 0", client.runRequest("migration", "ALTER TABLE orders AUTO_INCREMENT = 500"))
	client.requireResult("affected 1, id 1", "INSERT INTO orders () VALUES ()")
}

func TestRepetitionAfterAnUnknownOutcomeHasTheAutoIncrementOptionApplied(t *testing.T) {
	for text, name := range map[string]string{
		"ALTER TABLE orders AUTO_INCREMENT = 500":                                        "orders",
		"ALTER TABLE orders ADD INDEX (amount), AUTO_INCREMENT = 500":                    "orders",
		"ALTER TABLE orders MODIFY amount VARCHAR(9), AUTO_INCREMENT = 500":              "orders",
		"CREATE TABLE invoices (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 500": "invoices",
	} {
		_, client := connectOrderClient(t, proof.FormatVersion)
		client.LosesOutcomes.Store(true)
		require.Contains(t, client.connectClient("").runRequest(name, text), "error", text)
		client.LosesOutcomes.Store(false)
		require.Equal(t, "affected 0", client.runRequest(name, text), text)
		client.requireResult("affected 1, id 500", "INSERT INTO "+name+" () VALUES ()")
	}
}
