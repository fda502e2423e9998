package differential

import (
	"cmp"
	"database/sql"
	"fmt"
	"reflect"
	"testing"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest/querygen"
)

// tieBreaker returns the outcome of text on a third server, after the statements of setup in an empty database.
type tieBreaker func(t *testing.T, setup []string, text string) (outcome, error)

type verdict string

const (
	// verdictEqual means that every variant has MySQL's outcome.
	verdictEqual verdict = "equal"
	// verdictMySQLWrong means that MySQL has another result than every variant and the tie-breaker.
	verdictMySQLWrong verdict = "mysql-wrong"
	// verdictMySQLFailed means that MySQL returned an error or crashed, and every variant has the tie-breaker's outcome.
	verdictMySQLFailed verdict = "mysql-failed"
	// verdictMismatch fails the test.
	verdictMismatch verdict = "mismatch"
)

// generatedRun judges and counts the generated statements of all seeds.
type generatedRun struct {
	breakTie      tieBreaker
	verdictCounts map[verdict]int
	// effectiveCount is the number of statements that returned or changed rows in MySQL.
	totalCount, effectiveCount int
}

// judgeStatement runs text on all servers, whose state is the result of setup. The outcome is MySQL's.
func (run *generatedRun) judgeStatement(servers *comparison, setup []string, text string) (outcome, verdict) {
	expected, expectedErr := observeStatement(servers.reference, text, false)
	if expected.isConnectionLost {
		waitUntilConnected(servers.t, servers.reference)
	}
	actual, actualErr := observeStatement(servers.variants[0].db, text, servers.variants[0].prepares)
	result, report := verdictEqual, ""
	addDifference := func(name string, other outcome, otherErr error) {
		report += fmt.Sprintf("\n%s: %s; %s: %s", name, other.describe(actual, otherErr), servers.variants[0].name, actual.describe(other, actualErr))
	}
	for _, tested := range servers.variants[1:] {
		if other, err := observeStatement(tested.db, text, tested.prepares); !reflect.DeepEqual(other, actual) {
			result = verdictMismatch
			addDifference(tested.name, other, err)
		}
	}
	if actual.isConnectionLost || !reflect.DeepEqual(expected, actual) {
		addDifference("MySQL", expected, expectedErr)
		third, thirdErr := run.breakTie(servers.t, setup, text)
		switch {
		case result == verdictMismatch || actual.isConnectionLost || (thirdErr == nil) != (actualErr == nil) || !reflect.DeepEqual(third, actual):
			result = verdictMismatch
			addDifference("tie-breaker", third, thirdErr)
		case expectedErr != nil:
			result = verdictMySQLFailed
		default:
			result = verdictMySQLWrong
		}
	}
	run.countStatement(text, expected, result)
	if result == verdictMismatch {
		servers.t.Fatalf("%s: %s%s", result, text, report)
	} else if result != verdictEqual {
		servers.t.Logf("%s: %s%s", result, text, report)
	}
	return expected, result
}

func (run *generatedRun) countStatement(text string, expected outcome, result verdict) {
	run.totalCount++
	run.verdictCounts[result]++
	if expected.affectedRows > 0 || len(expected.rows) > 0 && queryPrefix.MatchString(text) {
		run.effectiveCount++
	}
}

// observeStatement runs a generated statement. The rows of a write's outcome are the content of all tables after it.
func observeStatement(db *sql.DB, text string, prepares bool) (outcome, error) {
	result, err := runStatement(db, text, prepares)
	if queryPrefix.MatchString(text) {
		return result, err
	}
	content, contentErr := runStatement(db, querygen.FormatContentQuery(), prepares)
	result.rows = content.rows
	return result, cmp.Or(err, contentErr)
}
