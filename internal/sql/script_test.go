package sql_test

import (
	"cmp"
	"database/sql"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var (
	updatesScripts = flag.Bool("update", false, "replace the expected results in testdata with the actual ones")
	referenceDSN   = flag.String("reference", "", "run the scripts on the MySQL-compatible server with this DSN, whose database is replaced")
)

// TestScripts runs each file of testdata with the text protocol and with prepared statements,
// and without the optimizer.
//
// A line "> SQL" runs a statement, and the lines below it are its expected result. Lines
// that start with two spaces continue the statement. "NAME> SQL" uses another connection,
// by default as the administrator of party1, or of the party that NAME names.
// "@connect NAME PARTY USER PASSWORD" opens one on a node of its own, and "@stale on" or
// "@stale off" changes the first node of party1.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			actual := runScript(t, string(expected), scriptMode{usesOptimizer: true})
			if *updatesScripts {
				expected = []byte(actual)
				require.NoError(t, os.WriteFile(path, expected, 0o644))
			}
			requireSameLines(t, string(expected), actual, scriptMode{usesOptimizer: true})
			modes := []scriptMode{{prepares: true, usesOptimizer: true}, {restartsStatements: true, usesOptimizer: true}}
			// Unoptimized plans read whole tables, so they have other conflicts.
			if !strings.Contains(actual, "Error 1213") && !strings.Contains(actual, "> EXPLAIN") {
				modes = append(modes, scriptMode{})
			}
			for _, mode := range modes {
				requireSameLines(t, string(expected), runScript(t, string(expected), mode), mode)
			}
		})
	}
}

type scriptMode struct{ prepares, usesOptimizer, restartsStatements bool }

// requireSameLines reports the first difference with the lines before it.
func requireSameLines(t *testing.T, expected, actual string, mode scriptMode) {
	expectedLines, actualLines := strings.Split(expected, "\n"), strings.Split(actual, "\n")
	for index := range min(len(expectedLines), len(actualLines)) {
		require.Equal(t, expectedLines[index], actualLines[index], "%+v, line %d, after:\n%s", mode, index+1, strings.Join(actualLines[max(index-3, 0):index], "\n"))
	}
	require.Len(t, actualLines, len(expectedLines))
}

func (mode scriptMode) configureServer(config *sqlserver.Config) {
	config.Engine.DisablesOptimizer = !mode.usesOptimizer
	config.Engine.Node.(*sqltest.Node).RestartsStatements = mode.restartsStatements
}

type scriptRunner struct {
	t           *testing.T
	network     *sqltest.Network
	firstNode   *sqltest.Node
	connections map[string]*sql.Conn
	mode        scriptMode
}

var scriptInput = regexp.MustCompile(`(?m)^(?:(\w*)> (.*(?:\n  .*)*)|@((?:connect|stale) .*)|#.*|)\n`)

// runScript returns script with the actual results.
func runScript(t *testing.T, script string, mode scriptMode) string {
	runner := scriptRunner{t: t, network: sqltest.NewNetwork(t, nil), connections: map[string]*sql.Conn{}, mode: mode}
	runner.firstNode = runner.network.StartNode(1, runner.mode.configureServer)
	if *referenceDSN != "" {
		config, err := mysql.ParseDSN(*referenceDSN)
		require.NoError(t, err)
		runner.runStatement("setup", "DROP DATABASE "+config.DBName)
		runner.runStatement("setup", "CREATE DATABASE "+config.DBName+" CHARACTER SET utf8mb4")
	}
	var output strings.Builder
	for _, match := range scriptInput.FindAllStringSubmatch(script, -1) {
		output.WriteString(match[0])
		if match[2] != "" {
			output.WriteString(runner.runStatement(match[1], match[2]))
		} else if fields := strings.Fields(match[3]); len(fields) == 2 {
			runner.firstNode.IsStale.Store(fields[1] == "on")
		} else if len(fields) > 0 {
			output.WriteString(formatError(runner.openConnection(fields[1], runner.startNode(fields[2]).FormatDSN(fields[3], fields[4]))))
		}
	}
	return output.String()
}

func (runner *scriptRunner) startNode(partyName string) *sqltest.Node {
	party, exists := runner.network.Replay.History.Latest().FindPartyByName(partyName)
	if !exists {
		return runner.firstNode
	}
	return runner.network.StartNode(party.ID, runner.mode.configureServer)
}

func (runner *scriptRunner) openConnection(name, dsn string) error {
	db, err := sql.Open("mysql", cmp.Or(*referenceDSN, dsn))
	require.NoError(runner.t, err)
	runner.t.Cleanup(func() { _ = db.Close() })
	runner.connections[name], err = db.Conn(runner.t.Context())
	return err
}

var returnsRows = regexp.MustCompile(`(?i)^(\(|select|show|with|describe|explain|execute)|-- receipt$`)

func (runner *scriptRunner) runStatement(name, text string) string {
	if runner.connections[name] == nil {
		require.NoError(runner.t, runner.openConnection(name, runner.startNode(name).FormatDSN(sqltest.AdminUser, sqltest.AdminPassword)))
	}
	ctx, conn := runner.t.Context(), runner.connections[name]
	query := func() (*sql.Rows, error) { return conn.QueryContext(ctx, text) }
	execute := func() (sql.Result, error) { return conn.ExecContext(ctx, text) }
	// Preparing a statement clears the warnings, as in MySQL.
	if runner.mode.prepares && text != "SHOW WARNINGS" {
		statement, err := conn.PrepareContext(ctx, text)
		if err != nil {
			return formatError(err)
		}
		defer statement.Close()
		query = func() (*sql.Rows, error) { return statement.QueryContext(ctx) }
		execute = func() (sql.Result, error) { return statement.ExecContext(ctx) }
	}
	if returnsRows.MatchString(text) {
		return formatRows(query())
	}
	return formatResult(execute())
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return strings.ReplaceAll(err.Error(), "\n", " ") + "\n"
}

// formatResult returns "" if no row was affected.
func formatResult(result sql.Result, err error) string {
	if err != nil {
		return formatError(err)
	}
	rowCount, countErr := result.RowsAffected()
	switch id, err := result.LastInsertId(); {
	case id != 0:
		return fmt.Sprintf("affected %d, id %d\n", rowCount, id)
	case rowCount != 0:
		return fmt.Sprintf("affected %d\n", rowCount)
	default:
		return formatError(cmp.Or(err, countErr))
	}
}

// formatRows returns one line per row, such as "| 1 | NULL |".
func formatRows(rows *sql.Rows, err error) string {
	if err != nil {
		return formatError(err)
	}
	defer rows.Close()
	var output strings.Builder
	names, err := rows.Columns()
	for err == nil && rows.Next() {
		values := make([]any, len(names))
		for index := range values {
			values[index] = new(sql.NullString)
		}
		err = rows.Scan(values...)
		for _, scanned := range values {
			value := scanned.(*sql.NullString)
			if !value.Valid {
				value.String = "NULL"
			}
			output.WriteString("| " + strings.ReplaceAll(value.String, "\n", "\n| ") + " ")
		}
		output.WriteString("|\n")
	}
	return output.String() + formatError(cmp.Or(err, rows.Err()))
}
