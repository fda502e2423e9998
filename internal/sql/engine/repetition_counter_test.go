package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestRepetitionKeepsTheCounterOfALaterTable(t *testing.T) {
	for _, version := range []uint32{2, proof.FormatVersion} {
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

func TestRepetitionRaisesTheCounterAfterARewriteOrALaterAlteration(t *testing.T) {
	for text, laterStatements := range map[string][]string{
		"ALTER TABLE orders MODIFY amount VARCHAR(9), AUTO_INCREMENT = 500": nil,
		"ALTER TABLE orders ADD fee INT, AUTO_INCREMENT = 500":              {"ALTER TABLE orders ADD tax INT"},
	} {
		_, client := connectOrderClient(t, 2)
		client.LosesOutcomes.Store(true)
		require.Equal(t, "error 1180", client.connectClient("").runRequest("migration", text))
		client.LosesOutcomes.Store(false)
		client.connectClient("", laterStatements...)
		require.Equal(t, "affected 0", client.runRequest("migration", text))
		client.requireResult("affected 1, id 500", "INSERT INTO orders () VALUES ()")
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

func TestRepetitionInFormatVersion3HasTheAutoIncrementOptionApplied(t *testing.T) {
	for _, firstVersion := range []uint32{2, 3} {
		for text, name := range map[string]string{
			"ALTER TABLE orders AUTO_INCREMENT = 500":                                        "orders",
			"ALTER TABLE orders ADD INDEX (amount), AUTO_INCREMENT = 500":                    "orders",
			"ALTER TABLE orders MODIFY amount VARCHAR(9), AUTO_INCREMENT = 500":              "orders",
			"CREATE TABLE invoices (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 500": "invoices",
		} {
			network, client := connectOrderClient(t, firstVersion)
			client.LosesOutcomes.Store(true)
			require.Contains(t, client.connectClient("").runRequest(name, text), "error", text)
			client.LosesOutcomes.Store(false)
			if firstVersion == 2 {
				network.Replay.ActivateFormat(3)
			}
			require.Equal(t, "affected 0", client.runRequest(name, text), text)
			client.requireResult("affected 1, id 500", "INSERT INTO "+name+" () VALUES ()")
		}
	}
}

func TestVoteWithoutTheAutoIncrementOptionIsRepeatedAfterActivation(t *testing.T) {
	const alteration = "ALTER TABLE events ADD fee INT, AUTO_INCREMENT = 500"
	network, first := connectOrderClient(t, 2)
	second := (&server{t: t, Node: network.StartNode(2, nil)}).connectClient("")
	first.requireResult("affected 0", "CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY) POLICY (ALTER BY QUORUM)")
	first.requireResult("error 1644", alteration)
	network.Replay.ActivateFormat(3)
	second.requireResult("error 1644", alteration)
	first.requireResult("affected 0", alteration)
	second.requireResult("affected 1, id 500", "INSERT INTO events (fee) VALUES (1)")
}
