package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestCommitWithoutARecordRefusesOtherRowsThatTheClockSelects(t *testing.T) {
	for _, template := range []string{
		"UPDATE stock SET quantity = LENGTH(UUID()) WHERE id = %d AND changed < NOW()",
		"DELETE FROM stock WHERE id = %d AND changed < NOW() AND UUID() <> ''",
		"BEGIN; INSERT INTO payments VALUES (1); DELETE FROM stock WHERE id = %d AND changed < NOW(); COMMIT",
		"BEGIN; UPDATE stock SET quantity = 0 WHERE id = %d AND changed < NOW(); INSERT INTO payments VALUES (1); COMMIT",
		"UPDATE stock SET quantity = %[1]d WHERE id = 1 AND (%[1]d = 1 OR changed > NOW())",
	} {
		t.Run(template, func(t *testing.T) {
			client := connectStockClient(t)
			first, second := strings.Split(fmt.Sprintf(template, 1), "; "), strings.Split(fmt.Sprintf(template, 2), "; ")
			expected := client.runRequest("change", first...)
			require.NotContains(t, expected, "error")
			assert.Regexp(t, "error 1440$", client.runRequest("change", second...))
			assert.Equal(t, expected, client.runRequest("change", first...))
		})
	}
}

func TestCommitWithoutARecordDoesNotConfirmOtherRandomRows(t *testing.T) {
	const deletion = "DELETE FROM stock WHERE id > 1 ORDER BY RAND() LIMIT 1"
	client := connectStockClient(t)
	require.Equal(t, "affected 1", client.runRequest("deletion", "DELETE FROM stock WHERE id = 1"))
	require.Equal(t, "error 1180", client.runRequest("deletion", deletion))
	require.Equal(t, "affected 0; error 1180", client.connectClient("").runRequest("deletion", "BEGIN", deletion))
}

func TestCommitWithoutARecordRepeatsRowsThatExpiredBeforeIt(t *testing.T) {
	for _, text := range []string{
		"UPDATE stock SET quantity = 0 WHERE id = 2 AND changed > NOW(6)",
		"UPDATE stock SET quantity = quantity + 1, changed = NOW(6) WHERE changed > NOW(6)",
		"DELETE FROM stock WHERE changed < NOW(6)",
		"INSERT INTO notes (content) SELECT id FROM stock WHERE changed > NOW(6)",
		"INSERT INTO events SELECT CONCAT(id, NOW(6)) FROM stock WHERE changed < NOW(6)",
	} {
		t.Run(text, func(t *testing.T) {
			network, client := connectStockNetwork(t)
			// Row 1 expires before the statement, row 2 between it and COMMIT, and row 3 after COMMIT.
			client.requireResult("affected 3", "UPDATE stock SET changed = NOW(6) + INTERVAL (id - 1) * 3600 SECOND")
			expected := client.runRequest("expiry", "BEGIN", text)
			require.NotContains(t, expected, "error")
			network.Replay.Now = proof.NewTimestamp(time.Now().Add(90 * time.Minute))
			client.requireResult("affected 0", "COMMIT")
			require.Equal(t, expected+"; affected 0", client.runRequest("expiry", "BEGIN", text, "COMMIT"))
		})
	}
}

func TestCommitWithoutARecordRepeatsAnAssignmentOfTheSameTime(t *testing.T) {
	network, client := connectStockNetwork(t)
	request := []string{"BEGIN", "UPDATE stock SET quantity = FLOOR(UNIX_TIMESTAMP() / 86400) WHERE id = 1", "INSERT INTO payments VALUES (1)", "COMMIT"}
	client.requireResult("affected 1", request[1])
	expected := client.runRequest("visit", request[:3]...)
	network.Replay.Now = proof.NewTimestamp(time.Now().Add(48 * time.Hour))
	client.requireResult("affected 0", "COMMIT")
	require.Equal(t, expected+"; affected 0", client.runRequest("visit", request...))
}

func TestCommitWithoutARecordRepeatsPlanningErrorsAndTransientRows(t *testing.T) {
	for _, statements := range [][]string{
		{"INSERT INTO absent VALUES (1)", "UPDATE stock SET absent = 1", "INSERT INTO payments VALUES (1)"},
		{"REPLACE INTO orders (name) VALUES ('elm'), ('elm')"},
		{"REPLACE INTO orders (name, amount) VALUES ('oak', 1), ('elm', 2), ('oak', 3), ('oak', 4)"},
		{"REPLACE INTO orders (id, name) VALUES (7, 'elm'), (8, 'elm')"},
		{"REPLACE INTO orders (name) VALUES ('elm'), ('elm')", "REPLACE INTO orders (name) VALUES ('elm'), ('elm')"},
	} {
		requests := [][]string{slices.Concat([]string{"BEGIN"}, statements, []string{"COMMIT"})}
		if len(statements) == 1 {
			requests = append(requests, statements)
		}
		for _, request := range requests {
			t.Run(statements[0], func(t *testing.T) {
				client := connectStockClient(t)
				expected := client.runRequest("request", request...)
				require.NotRegexp(t, `error \d+$`, expected)
				require.Equal(t, expected, client.runRequest("request", request...))
			})
		}
	}
}

func TestCommitWithoutARecordConfirmsARareRandomOutcome(t *testing.T) {
	client := connectStockClient(t)
	values := make([]string, 100)
	for index := range values {
		values[index] = fmt.Sprintf("(%d)", index)
	}
	client.requireResult("affected 100", "INSERT INTO payments VALUES "+strings.Join(values, ", "))
	const deletion = "DELETE FROM payments ORDER BY RAND() LIMIT 50"
	require.Equal(t, "affected 50", client.runRequest("sample", deletion))
	var violation error
	if actual := client.runRequest("sample", deletion); actual != "affected 50" {
		require.Equal(t, "error 1180", actual)
		violation = fmt.Errorf("an identical repetition gave %q", actual)
	}
	bugtest.ExpectFailure(t, "journal/bugs/version-2-refuses-copy-then-update.md", violation)
}

func TestCommitWithoutARecordRefusesAnotherVariableValue(t *testing.T) {
	client := connectStockClient(t)
	const insert = "INSERT INTO events VALUES (CONCAT('%s ', NOW(6)))"
	require.Equal(t, "affected 1", client.runRequest("event", fmt.Sprintf(insert, "opened")))
	var violation error
	if actual := client.runRequest("event", fmt.Sprintf(insert, "closed")); actual != "error 1440" {
		violation = fmt.Errorf("another request gave %q", actual)
	}
	bugtest.ExpectFailure(t, "journal/bugs/version-2-confirms-other-inserted-row.md", violation)
}
