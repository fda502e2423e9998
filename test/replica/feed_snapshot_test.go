package replica_test

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

type debeziumEvent struct {
	Source struct {
		Cursor, Table, Snapshot string
		Unreadable              []string
	}
	Before, After json.RawMessage
	Op            string
}

func readDebeziumFeed(t *testing.T, target cluster.Node, arguments ...string) []debeziumEvent {
	t.Helper()
	result := runOnNode(t, target, append([]string{"feed", "--format", "debezium"}, arguments...)...)
	require.Zero(t, result.ExitCode, result.Stderr)
	events := []debeziumEvent{}
	for line := range strings.Lines(result.Stdout) {
		var event debeziumEvent
		require.NoError(t, json.Unmarshal([]byte(line), &event), line)
		events = append(events, event)
	}
	return events
}

// requireSameRows applies events to empty tables, and fails at a gap or a duplicate. Each table has the columns id and amount.
func requireSameRows(t *testing.T, db *sql.DB, events []debeziumEvent) {
	t.Helper()
	var actual, expected []string
	formatRow := func(event debeziumEvent, encoded json.RawMessage) string {
		var row struct{ ID, Amount json.Number }
		require.NoError(t, json.Unmarshal(encoded, &row))
		return fmt.Sprint(event.Source.Table, " ", row.ID, " ", row.Amount)
	}
	for _, event := range events {
		switch event.Op {
		case "t":
			actual = slices.DeleteFunc(actual, func(row string) bool { return strings.HasPrefix(row, event.Source.Table+" ") })
		case "u", "d":
			require.Contains(t, actual, formatRow(event, event.Before))
			actual = slices.DeleteFunc(actual, func(row string) bool { return row == formatRow(event, event.Before) })
		}
		if event.Op == "r" || event.Op == "c" || event.Op == "u" {
			actual = append(actual, formatRow(event, event.After))
		}
	}
	for _, name := range sqltest.QueryRows(t, db, "SHOW TABLES") {
		for _, row := range sqltest.QueryRows(t, db, "SELECT id, amount FROM "+name[0].String) {
			expected = append(expected, fmt.Sprint(name[0].String, " ", row[0].String, " ", row[1].String))
		}
	}
	require.ElementsMatch(t, expected, actual)
}

func TestFeedOfADatabaseWithSnapshot(t *testing.T) {
	network := startOneParty(t)
	first, second, db := network.GetNode(replicaNames[0]), network.GetNode(replicaNames[1]), network.OpenDB(replicaNames[2])
	require.Empty(t, readDebeziumFeed(t, first, "trade.*", "--snapshot"))
	const columns = " (id INT PRIMARY KEY, amount INT)"
	executeStatements(t, db, "CREATE DATABASE other POLICY (SELECT BY ALL)", "CREATE TABLE other.moved"+columns, "INSERT INTO other.moved VALUES (1, 1)",
		"CREATE TABLE stock"+columns, "CREATE TABLE vacant"+columns, "CREATE TABLE orders"+columns,
		"INSERT INTO stock VALUES (1, 10), (2, 20), (3, 30)", "INSERT INTO orders VALUES (1, 5), (2, 6)", "DELETE FROM stock WHERE id = 2")

	cursorPath := filepath.Join(t.TempDir(), "cursor")
	events := readDebeziumFeed(t, first, "trade.*", "--snapshot", "--cursor-file", cursorPath)
	require.Len(t, events, 4)
	require.Equal(t, "r true", events[3].Op+" "+events[3].Source.Snapshot)
	requireSameRows(t, db, events)

	executeStatements(t, db, "UPDATE stock SET amount = amount + 1", "DELETE FROM orders WHERE id = 1",
		"CREATE TABLE later"+columns, "INSERT INTO later VALUES (7, 70)", "ALTER TABLE stock ADD note TEXT", "ALTER TABLE stock MODIFY amount VARCHAR(9)",
		"RENAME TABLE orders TO swapped, later TO orders, swapped TO later", "RENAME TABLE other.moved TO moved, stock TO other.stock",
		"UPDATE other.stock SET amount = 0", "DROP TABLE vacant", "TRUNCATE orders", "INSERT INTO orders VALUES (8, 80)")
	events = append(events, readDebeziumFeed(t, second, "trade.*", "--snapshot", "--cursor-file", cursorPath)...)
	requireSameRows(t, db, events)
	requireSameRows(t, db, readDebeziumFeed(t, first, "trade.*"))
	for index, event := range events {
		require.Equal(t, events[index+1:], readDebeziumFeed(t, second, "trade.*", "--cursor", event.Source.Cursor), "after event %d", index)
	}

	for expected, arguments := range map[string][]string{
		"belongs to other tables": {"other.*", "--cursor", events[0].Source.Cursor},
		"an event's cursor":       {"trade.*", "--cursor", "4-1-x"},
		"not an existing":         {"missing.*", "--snapshot"},
		"expected native":         {"trade.*", "--format", "avro"},
	} {
		require.Contains(t, runOnNode(t, first, append([]string{"feed"}, arguments...)...).Stderr, expected)
	}

	t.Run("types", func(t *testing.T) {
		executeStatements(t, db, `CREATE TABLE other.types (id BIGINT UNSIGNED PRIMARY KEY, amount DECIMAL(8,2), ratio FLOAT, day DATE, duration TIME(1),
			moment DATETIME(3), exact DATETIME(6), instant TIMESTAMP(2), season YEAR, flag BIT(1), flags BIT(10), content BLOB, grade ENUM('a', 'b'),
			document JSON, absent INT, seller VARCHAR(64), price INT) POLICY (SELECT (price) BY (seller), ALTER BY QUORUM)`,
			`INSERT INTO other.types VALUES (18446744073709551615, 41.5, 0.1, '1969-12-30', '-00:00:01.5', '2018-06-20 06:37:03', '1970-01-01 00:00:01.000002',
			'2018-06-20 06:37:03.25', 2027, 1, 258, x'00ff', 'b', '{"a": 1}', NULL, 'party1', 7)`)
		result := runOnNode(t, first, "feed", "other.types", "--snapshot", "--format", "debezium-with-schema")
		var message struct {
			Payload debeziumEvent
			Schema  struct {
				Fields []struct {
					Fields []struct{ Field, Type, Name string }
				}
			}
		}
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), &message), result.Stderr)
		const publicValues = `{"id":18446744073709551615,"amount":"41.50","ratio":0.1,"day":-2,"duration":-1500000,"moment":1529476623000,"exact":1000002,` +
			`"instant":"2018-06-20T06:37:03.25Z","season":2027,"flag":true,"flags":"AgE=","content":"AP8=","grade":"b","document":"{\"a\": 1}","absent":null,"seller":"party1"`
		require.Equal(t, publicValues+`,"price":7}`, string(message.Payload.After))
		require.Len(t, message.Schema.Fields[1].Fields, 17)
		require.Equal(t, "{exact int64 io.debezium.time.MicroTimestamp}", fmt.Sprint(message.Schema.Fields[1].Fields[6]))

		created := runOnNode(t, first, "token", "create", "warehouse", "--scope", "feed", "--table", "other.types")
		require.Zero(t, created.ExitCode, created.Stderr)
		tokenArguments := []string{"--token", strings.TrimSpace(created.Stdout)}
		undisclosed := readDebeziumFeed(t, first, append(tokenArguments, "other.types", "--snapshot")...)[0]
		require.Equal(t, publicValues+"}", string(undisclosed.After))
		require.Equal(t, []string{"price"}, undisclosed.Source.Unreadable)
		require.Contains(t, runOnNode(t, first, append([]string{"feed", "other.*"}, tokenArguments...)...).Stderr, "does not cover")
	})
}
