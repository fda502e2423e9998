package replica_test

import (
	"bufio"
	"database/sql"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/role/replica/changefeed"
)

var replicaNames = []string{"party1-replica1", "party1-replica2", "party1-replica3"}

func startOneParty(t *testing.T) *clustertest.Cluster {
	return clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 3, LogNodeCount: 1}, UseProxies: true})
}

func executeStatements(t testing.TB, db *sql.DB, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
}

// runOnNode runs a vinterdb command against one node, with the operator's token unless arguments has another.
func runOnNode(t *testing.T, target cluster.Node, arguments ...string) clustertest.CommandResult {
	t.Setenv("VINTERDB_TOKEN", target.Token)
	return clustertest.RunCommand(t, "vinterdb", append(arguments, "--url", target.HTTPURL)...)
}

func readFeed(t *testing.T, target cluster.Node, arguments ...string) []changefeed.Event {
	t.Helper()
	result := runOnNode(t, target, append([]string{"feed"}, arguments...)...)
	require.Zero(t, result.ExitCode, result.Stderr)
	events := []changefeed.Event{}
	for line := range strings.Lines(result.Stdout) {
		var event changefeed.Event
		require.NoError(t, json.Unmarshal([]byte(line), &event))
		events = append(events, event)
	}
	return events
}

func TestFeedAndTokens(t *testing.T) {
	network := startOneParty(t)
	first, second, db := network.GetNode(replicaNames[0]), network.GetNode(replicaNames[1]), network.OpenDB(replicaNames[2])
	executeStatements(t, db,
		"CREATE TABLE items (id INT PRIMARY KEY, price DECIMAL(8,2))", "CREATE TABLE other (id INT PRIMARY KEY)",
		"INSERT INTO items VALUES (1, 1.50), (2, NULL)", "INSERT INTO other VALUES (1)", "UPDATE items SET price = price + 1 WHERE id = 1",
		"DELETE FROM items WHERE id = 2", "ALTER TABLE items MODIFY price VARCHAR(10)", "TRUNCATE items",
		"ALTER TABLE items ADD COLUMN note TEXT", "INSERT INTO items VALUES (3, 'x', '\"é')")

	t.Run("every cursor resumes on another node", func(t *testing.T) {
		events := readFeed(t, first, "trade.items")
		var actual []string
		for index, event := range events {
			rows, err := json.Marshal([]json.RawMessage{event.Old, event.New})
			require.NoError(t, err)
			actual = append(actual, fmt.Sprint(event.Operation, " ", event.Cause, " ", event.Party, " ", string(rows)))
			require.Equal(t, events[index+1:], readFeed(t, second, "trade.items", "--cursor", event.Cursor))
		}
		require.Equal(t, []string{
			`insert  party1 [null,{"id":"1","price":"1.50"}]`,
			`insert  party1 [null,{"id":"2","price":null}]`,
			`update  party1 [{"id":"1","price":"1.50"},{"id":"1","price":"2.50"}]`,
			`delete  party1 [{"id":"2","price":null},null]`,
			`truncate replace_table party1 [null,null]`,
			`insert copy  [null,{"id":"1","price":"2.50"}]`,
			`truncate replace_table party1 [null,null]`,
			`alter_table  party1 [null,null]`,
			`insert  party1 [null,{"id":"3","price":"x","note":"\"é"}]`,
		}, actual)
		require.Equal(t, []string{"added column note text COLLATE utf8mb4_0900_ai_ci"}, events[7].Details)
		require.Contains(t, runOnNode(t, first, "feed", "trade.items", "--cursor", "1"+events[4].Cursor[1:]).Stderr, "is from an earlier release")
		require.Contains(t, runOnNode(t, first, "feed", "trade.other", "--cursor", events[0].Cursor).Stderr, "belongs to other tables")
		require.Contains(t, runOnNode(t, first, "feed", "trade.missing").Stderr, "is not an existing")
	})

	t.Run("renamed table brings its rows", func(t *testing.T) {
		executeStatements(t, db, "CREATE TABLE draft (id INT PRIMARY KEY)", "INSERT INTO draft VALUES (1)", "CREATE TABLE unrelated (id INT)",
			"RENAME TABLE draft TO published", "DROP TABLE unrelated", "INSERT INTO published VALUES (2)")
		events := readFeed(t, first, "trade.published")
		require.Len(t, events, 3)
		require.Equal(t, []string{"changed name from trade.draft to trade.published"}, events[0].Details)
		require.JSONEq(t, `{"id":"1"}`, string(events[1].New))
		require.Equal(t, changefeed.OperationTruncate, readFeed(t, first, "trade.draft")[1].Operation)
	})

	t.Run("cursor file", func(t *testing.T) {
		arguments := []string{"trade.other", "--cursor-file", filepath.Join(t.TempDir(), "cursor")}
		require.Len(t, readFeed(t, first, arguments...), 1)
		executeStatements(t, db, "INSERT INTO other VALUES (2), (3)")
		require.Len(t, readFeed(t, second, arguments...), 2)
	})

	t.Run("token has scopes, tables and an expiry on every node", func(t *testing.T) {
		created := runOnNode(t, first, "token", "create", "consumer", "--scope", "feed,status", "--table", "trade.other")
		require.Zero(t, created.ExitCode, created.Stderr)
		verifier := network.GetNode("party1-verifier")
		verifier.Token = strings.TrimSpace(created.Stdout)
		clustertest.WaitUntil(t, func() error { _, err := verifier.GetStatus(t.Context()); return err })
		limited := second
		limited.Token = verifier.Token
		require.NotEmpty(t, readFeed(t, limited, "trade.other"))
		require.Contains(t, runOnNode(t, limited, "feed", "trade.items").Stderr, "403")
		require.Contains(t, runOnNode(t, limited, "token", "list").Stderr, "403")
		require.Contains(t, runOnNode(t, second, "token", "list").Stdout, "consumer")
		require.Contains(t, runOnNode(t, first, "token", "create", "root", "--scope", "admin").Stderr, "400")
		require.Zero(t, runOnNode(t, first, "token", "revoke", "consumer").ExitCode)
		require.Contains(t, runOnNode(t, limited, "feed", "trade.other").Stderr, "401")

		created = runOnNode(t, first, "token", "create", "brief", "--scope", "status", "--expires-in", "3s")
		require.Zero(t, created.ExitCode, created.Stderr)
		limited.Token = strings.TrimSpace(created.Stdout)
		clustertest.WaitUntil(t, func() error {
			if _, err := limited.GetStatus(t.Context()); err == nil || !strings.Contains(err.Error(), "401") {
				return fmt.Errorf("expected status 401, actual error: %w", err)
			}
			return nil
		})
	})

	t.Run("follower moves off a killed node", func(t *testing.T) {
		command := clustertest.NewCommand(t, "vinterdb", "feed", "trade.other", "--follow", "--url", first.HTTPURL+","+second.HTTPURL, "--token", first.Token)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		lines := bufio.NewScanner(output)
		for id := 1; id <= 8; id++ {
			if id == 6 {
				network.KillNodes(first.Name)
			}
			if id > 3 {
				executeStatements(t, db, fmt.Sprintf("INSERT INTO other VALUES (%d)", id))
			}
			require.True(t, lines.Scan())
			require.Contains(t, lines.Text(), fmt.Sprintf(`"new":{"id":"%d"}`, id))
		}
	})
}
