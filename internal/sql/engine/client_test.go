package engine_test

import (
	databasesql "database/sql"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

type counter struct{ atomic.Int64 }

func (counter *counter) Inc() { counter.Add(1) }

type server struct {
	*sqltest.Node
	t                 testing.TB
	plannedStatements counter
}

func startServer(t testing.TB, network *sqltest.Network, usesOptimizer bool) *server {
	started := &server{t: t}
	started.Node = network.StartNode(1, func(config *sql.Config) {
		config.Engine.DisablesOptimizer, config.Engine.PlannedStatements = !usesOptimizer, &started.plannedStatements
	})
	return started
}

type client struct {
	*server
	conn *databasesql.Conn
	// columns describes the columns of the last result set.
	columns []string
}

func (server *server) connectClient(driverParameters string, statements ...string) *client {
	conn, err := server.OpenDB(driverParameters).Conn(server.t.Context())
	require.NoError(server.t, err)
	for _, text := range statements {
		_, err := conn.ExecContext(server.t.Context(), text)
		require.NoError(server.t, err, text)
	}
	return &client{server: server, conn: conn}
}

// runStatement returns the rows of a query separated by " | ", or the counts of another statement, or the error number.
func (client *client) runStatement(text string, arguments ...any) string {
	result, err := client.collectResult(text, arguments)
	if err != nil {
		require.NotZero(client.t, sqlclient.GetErrorNumber(err), "%s %v: %v", text, arguments, err)
		client.columns = nil
		return fmt.Sprint("error ", sqlclient.GetErrorNumber(err))
	}
	return result
}

func (client *client) requireResult(expected, text string, arguments ...any) {
	client.t.Helper()
	require.Equal(client.t, expected, client.runStatement(text, arguments...), text)
}

func (client *client) collectResult(text string, arguments []any) (string, error) {
	client.columns = nil
	if !strings.HasPrefix(text, "SELECT") {
		result, err := client.conn.ExecContext(client.t.Context(), text, arguments...)
		if err != nil {
			return "", err
		}
		affectedRows, _ := result.RowsAffected()
		id, _ := result.LastInsertId()
		return strings.TrimSuffix(fmt.Sprintf("affected %d, id %d", affectedRows, id), ", id 0"), nil
	}
	rows, err := client.conn.QueryContext(client.t.Context(), text, arguments...)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	columnTypes, err := rows.ColumnTypes()
	require.NoError(client.t, err)
	var targets []any
	for _, column := range columnTypes {
		_, scale, _ := column.DecimalSize()
		client.columns = append(client.columns, fmt.Sprintln(column.Name(), column.DatabaseTypeName(), scale))
		targets = append(targets, new(databasesql.NullString))
	}
	var lines []string
	for rows.Next() {
		require.NoError(client.t, rows.Scan(targets...))
		fields := make([]string, len(targets))
		for index, target := range targets {
			fields[index] = "NULL"
			if target.(*databasesql.NullString).Valid {
				fields[index] = target.(*databasesql.NullString).String
			}
		}
		lines = append(lines, strings.Join(fields, ","))
	}
	return strings.Join(lines, " | "), rows.Err()
}
