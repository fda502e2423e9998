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
	return &comparison{t: t, reference: createEmptyDatabase(t, socket), variants: variants}
}

func (servers *comparison) executeOnAll(statements ...string) {
	sqltest.ExecuteAll(servers.t, servers.reference, statements...)
	for _, tested := range servers.variants {
		sqltest.ExecuteAll(servers.t, tested.db, statements...)
	}
}

// outcome is what a client observes of one statement.
type outcome struct {
	rows             []string
	affectedRows     int64
	errorNumber      uint16
	isConnectionLost bool
}

// compareStatement requires MySQL's outcome from each variant.
func (servers *comparison) compareStatement(text string) {
	expected, expectedErr := runStatement(servers.reference, text, false)
	for _, tested := range servers.variants {
		if actual, actualErr := runStatement(tested.db, text, tested.prepares); !reflect.DeepEqual(expected, actual) {
			servers.t.Errorf("%s: expected %s, actual %s", text, expected.describe(actual, expectedErr), actual.describe(expected, actualErr))
		}
	}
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
			number := sqlclient.GetErrorNumber(err)
			result = outcome{errorNumber: number, isConnectionLost: number == 0}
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

func trimTrailingZeros(value string) string {
	if !strings.HasSuffix(value, "0") || !strings.Contains(value, ".") {
		return value
	}
	return trailingZeros.ReplaceAllString(value, "$1$2$3")
}

const nullText = "NULL"

// readRows ignores trailing zeros of a fraction, the sign of zero, and case: which of several
// equal strings represents a group is unspecified. Select HEX(column) to compare exactly.
func readRows(rows *sql.Rows, err error) (lines []string, _ error) {
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	for err == nil && rows.Next() {
		values, texts := make([]any, len(names)), make([]string, len(names))
		for index := range values {
			values[index] = new(sql.NullString)
		}
		err = rows.Scan(values...)
		for index, scanned := range values {
			texts[index] = nullText
			if value := scanned.(*sql.NullString); value.Valid {
				texts[index] = trimTrailingZeros(strings.ToLower(value.String))
			}
		}
		lines = append(lines, strings.Join(texts, "|"))
	}
	return lines, cmp.Or(err, rows.Err())
}
