package differential

import (
	"cmp"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/cluster/clustertest"
	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/sqlclient"
)

// startMariaDB runs a private server on a Unix socket until the test ends.
func startMariaDB(t *testing.T) *sql.DB {
	clustertest.RequireProgram(t, "mariadb-install-db")
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin") // where Debian installs mariadbd
	directory := t.TempDir()
	current, err := user.Current()
	require.NoError(t, err)
	options := []string{
		"--no-defaults", "--datadir=" + directory, "--user=" + current.Username,
		"--tmpdir=" + t.TempDir(), // A starting server deletes the temporary tables that it finds there.
		"--innodb-flush-log-at-trx-commit=0", "--innodb-log-file-size=8M", "--innodb-file-per-table=0",
	}
	output, err := exec.Command("mariadb-install-db", append(options, "--auth-root-authentication-method=normal")...).CombinedOutput()
	require.NoError(t, err, "%s", output)

	socket := filepath.Join(directory, "socket")
	server := exec.CommandContext(t.Context(), "mariadbd", append(options, "--skip-networking", "--socket="+socket)...)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // It reports that it was killed.
	db, err := sql.Open("mysql", "root@unix("+socket+")/")
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	require.Eventually(t, func() bool { return db.Ping() == nil }, time.Minute, 20*time.Millisecond)
	db.SetMaxOpenConns(1)
	return db
}

// comparison sends each statement to MariaDB and to VinterDB.
type comparison struct {
	t                 *testing.T
	reference, tested *sql.DB
	prepares          bool
}

// newComparison starts with an empty database on both servers. The seed selects the
// protocol and whether VinterDB may use its fast path.
func newComparison(t *testing.T, reference *sql.DB, seed uint64) *comparison {
	tested := sqltest.NewNetwork(t, nil).StartNode(1, func(config *sqlserver.Config) { config.Engine.DisablesOptimizer = seed&1 == 0 }).OpenDB("")
	tested.SetMaxOpenConns(1)
	servers := &comparison{t: t, reference: reference, tested: tested, prepares: seed&2 != 0}
	servers.executeOnBoth("DROP DATABASE IF EXISTS compared", "CREATE DATABASE compared COLLATE utf8mb4_general_ci /*!99999 POLICY (SELECT BY ALL) */", "USE compared")
	return servers
}

func (servers *comparison) executeOnBoth(statements ...string) {
	sqltest.ExecuteAll(servers.t, servers.reference, statements...)
	sqltest.ExecuteAll(servers.t, servers.tested, statements...)
}

// outcome is what a client observes of one statement.
type outcome struct {
	rows         []string
	affectedRows int64
	errorNumber  uint16
}

// compareStatement reports a difference as a test failure, and returns MariaDB's outcome.
func (servers *comparison) compareStatement(text string) outcome {
	expected, expectedErr := runStatement(servers.reference, text, false)
	return servers.checkOutcome(text, expected, expectedErr)
}

// compareWrite is compareStatement for a write to tableName. It corrects one defect of MariaDB: an upsert
// that changes nothing reports 1 affected row, as for an insert, if it assigns NULL to a column that is
// NULL and has a non-NULL default. MariaDB's row count distinguishes the two cases.
func (servers *comparison) compareWrite(tableName, text string) outcome {
	if !strings.Contains(text, "ON DUPLICATE KEY UPDATE") {
		return servers.compareStatement(text)
	}
	previousRowCount := servers.countReferenceRows(tableName)
	expected, expectedErr := runStatement(servers.reference, text, false)
	if expected.affectedRows == 1 && servers.countReferenceRows(tableName) == previousRowCount {
		servers.t.Logf("MariaDB reported 1 affected row without an insert, expecting 0: %s", text)
		expected.affectedRows = 0
	}
	return servers.checkOutcome(text, expected, expectedErr)
}

func (servers *comparison) countReferenceRows(tableName string) (rowCount int) {
	require.NoError(servers.t, servers.reference.QueryRow("SELECT COUNT(*) FROM "+tableName).Scan(&rowCount))
	return rowCount
}

// checkOutcome runs text on VinterDB and returns expected.
func (servers *comparison) checkOutcome(text string, expected outcome, expectedErr error) outcome {
	actual, actualErr := runStatement(servers.tested, text, servers.prepares)
	if !reflect.DeepEqual(expected, actual) || (expectedErr == nil) != (actualErr == nil) {
		servers.t.Errorf("%s\nexpected %.300s %v\nactual   %.300s %v", text, fmt.Sprint(len(expected.rows), expected), expectedErr, fmt.Sprint(len(actual.rows), actual), actualErr)
		if explanation, err := readRows(servers.tested.Query("EXPLAIN " + text)); err == nil {
			servers.t.Log(strings.Join(explanation, "\n"))
		}
	}
	return expected
}

// MariaDB has its own number for a violated CHECK constraint. VinterDB uses MySQL's.
const mariaDBCheckViolated = 4025

func runStatement(db *sql.DB, text string, prepares bool) (result outcome, err error) {
	defer func() {
		if number := sqlclient.GetErrorNumber(err); number == mariaDBCheckViolated {
			result = outcome{errorNumber: uint16(wire.CodeCheckViolated)}
		} else if err != nil {
			result = outcome{errorNumber: number}
		}
	}()
	query, execute := func(...any) (*sql.Rows, error) { return db.Query(text) }, func(...any) (sql.Result, error) { return db.Exec(text) }
	if prepares {
		statement, err := db.Prepare(text)
		if err != nil {
			return outcome{}, err
		}
		defer statement.Close()
		query, execute = statement.Query, statement.Exec
	}
	if strings.HasPrefix(text, "SELECT") {
		if result.rows, err = readRows(query()); !strings.HasSuffix(text, orderedSuffix) {
			slices.Sort(result.rows)
		}
		return result, err
	}
	written, err := execute()
	if err == nil {
		result.affectedRows, err = written.RowsAffected()
	}
	return result, err
}

var trailingZeros = regexp.MustCompile(`^(?:-(0)\.0+|(-?\d+)(?:(\.\d*[1-9])0*|\.0+))$`)

// readRows ignores trailing zeros of a fraction, the sign of zero, and case: which of several
// equal strings represents a group is unspecified. Select HEX(column) to compare exactly.
func readRows(rows *sql.Rows, err error) (lines []string, _ error) {
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	for err == nil && rows.Next() {
		values, line := make([]any, len(names)), ""
		for index := range values {
			values[index] = new(sql.NullString)
		}
		err = rows.Scan(values...)
		for _, scanned := range values {
			if value := scanned.(*sql.NullString); value.Valid {
				line += trailingZeros.ReplaceAllString(strings.ToLower(value.String), "$1$2$3") + "|"
			} else {
				line += "NULL|"
			}
		}
		lines = append(lines, line)
	}
	return lines, cmp.Or(err, rows.Err())
}
