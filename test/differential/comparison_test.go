package differential

import (
	"cmp"
	"database/sql"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// variant is a VinterDB server with its own data.
type variant struct {
	name                        string
	prepares, disablesOptimizer bool
	db                          *sql.DB
}

// comparison sends each statement to MySQL and to each variant.
type comparison struct {
	t         *testing.T
	reference *sql.DB
	variants  []variant
}

// newComparison starts with an empty database on all servers.
func newComparison(t *testing.T, socket string, variants ...variant) *comparison {
	for index := range variants {
		tested := &variants[index]
		tested.db = sqltest.NewNetwork(t, nil).StartNode(1, func(config *sqlserver.Config) {
			config.Engine.DisablesOptimizer = tested.disablesOptimizer
		}).OpenDB("")
		tested.db.SetMaxOpenConns(1)
		sqltest.ExecuteAll(t, tested.db, "SET NAMES utf8mb4", "CREATE DATABASE compared POLICY (SELECT BY ALL)", "USE compared")
	}
	sqltest.ExecuteAll(t, connectToMySQL(t, socket, ""), "DROP DATABASE IF EXISTS compared", "CREATE DATABASE compared")
	return &comparison{t: t, reference: connectToMySQL(t, socket, "compared"), variants: variants}
}

func (servers *comparison) executeOnAll(statements ...string) {
	sqltest.ExecuteAll(servers.t, servers.reference, statements...)
	for _, tested := range servers.variants {
		sqltest.ExecuteAll(servers.t, tested.db, statements...)
	}
}

// outcome is what a client observes of one statement.
type outcome struct {
	rows         []string
	affectedRows int64
	errorNumber  uint16
}

// refusalCodes are the errors with which MySQL refuses valid queries. The last two concern columns in HAVING.
var refusalCodes = []sqlerror.Code{sqlerror.CodeNotSupported, sqlerror.CodeUnknownColumn, 1247}

// compareStatement reports a difference as a test failure, and returns MySQL's outcome.
func (servers *comparison) compareStatement(text string) outcome {
	expected, expectedErr := runStatement(servers.reference, text, false)
	if expectedErr != nil && expected.errorNumber == 0 && queryPrefix.MatchString(text) {
		servers.t.Logf("MySQL crashed on %s", text)
		waitUntilConnected(servers.t, servers.reference)
		return expected
	} else if slices.Contains(refusalCodes, sqlerror.Code(expected.errorNumber)) {
		return expected
	}
	var differences string
	for _, tested := range servers.variants {
		actual, actualErr := runStatement(tested.db, text, tested.prepares)
		isConnectionLost := actualErr != nil && actual.errorNumber == 0
		if isConnectionLost || !reflect.DeepEqual(expected, actual) && !servers.hasPlanWithOutcome(text, actual) {
			differences += fmt.Sprintf("\n%s: expected %s, actual %s", tested.name, expected.describe(actual, expectedErr), actual.describe(expected, actualErr))
		}
	}
	if differences != "" {
		servers.t.Error(text + differences)
		servers.executeOnAll("USE compared") // A connection may be new.
	}
	return expected
}

// hasPlanWithOutcome reports whether MySQL gives a query's outcome with other optimizations than its default ones.
// Each of them gives wrong results for some generated queries.
func (servers *comparison) hasPlanWithOutcome(text string, actual outcome) bool {
	if !queryPrefix.MatchString(text) {
		return false
	}
	return slices.ContainsFunc([]string{
		"semijoin=off,materialization=off", "semijoin=off,subquery_materialization_cost_based=off", "derived_merge=off,derived_condition_pushdown=off",
		"semijoin=off,materialization=off,derived_merge=off,derived_condition_pushdown=off,block_nested_loop=off,hash_set_operations=off",
	}, func(switches string) bool {
		sqltest.ExecuteAll(servers.t, servers.reference, "SET optimizer_switch = '"+switches+"'")
		expected, err := runStatement(servers.reference, text, false)
		waitUntilConnected(servers.t, servers.reference)
		sqltest.ExecuteAll(servers.t, servers.reference, "SET optimizer_switch = DEFAULT")
		return err == nil && reflect.DeepEqual(expected, actual)
	})
}

// describe omits the rows before the first difference from other.
func (result outcome) describe(other outcome, err error) string {
	if err != nil {
		return err.Error()
	}
	start := 0
	for start < min(len(result.rows), len(other.rows)) && result.rows[start] == other.rows[start] {
		start++
	}
	return fmt.Sprintf("%d affected, %d rows %q", result.affectedRows, len(result.rows), result.rows[start:min(start+3, len(result.rows))])
}

// orderedSuffix ends a query whose rows have a specified order.
const orderedSuffix = " /* ordered */"

var queryPrefix = regexp.MustCompile(`^\(*(SELECT|WITH|SHOW) `)

func runStatement(db *sql.DB, text string, prepares bool) (result outcome, err error) {
	defer func() {
		if err != nil {
			result = outcome{errorNumber: sqlclient.GetErrorNumber(err)}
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
	if queryPrefix.MatchString(text) {
		result.rows, err = readRows(query())
		if !strings.HasSuffix(text, orderedSuffix) {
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
