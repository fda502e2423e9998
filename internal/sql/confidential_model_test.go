package sql_test

import (
	"database/sql"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest/querygen"
)

var confidentialSeedCount = flag.Uint64("confidential-seeds", 3, "number of seeds of TestConfidentialColumnsBehaveLikePublicOnes")

var createdTable = regexp.MustCompile(`^CREATE TABLE (t\d) \((.*)\)$`)

// createGeneratedTables creates querygen's tables with policy, and with only the keys that a confidential table can have.
func createGeneratedTables(t *testing.T, db *sql.DB, schema []string, policy string) {
	for _, statement := range schema {
		sqltest.ExecuteAll(t, db, createdTable.ReplaceAllString(statement, "CREATE TABLE $1 ($2, PRIMARY KEY (id), KEY (a)) POLICY ("+policy+")"))
	}
}

// summarizeResult returns the error number of text, or its sorted rows in lower case, or its count of affected rows.
func summarizeResult(t *testing.T, db *sql.DB, text string, isQuery bool) []string {
	if result, err := db.Exec(text); err != nil {
		return []string{fmt.Sprint("error ", sqlclient.GetErrorNumber(err))}
	} else if !isQuery {
		return []string{fmt.Sprint(result.RowsAffected())}
	}
	var rows []string
	for _, row := range sqltest.QueryRows(t, db, text) {
		rows = append(rows, strings.ToLower(fmt.Sprint(row)))
	}
	return slices.Sorted(slices.Values(rows))
}

func TestConfidentialColumnsBehaveLikePublicOnes(t *testing.T) {
	const statementCount = 150
	for seed := range *confidentialSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			generator := querygen.New(seed)
			schema := generator.GenerateSchema(false)
			public, confidential := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB(""), sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
			public.SetMaxOpenConns(1)
			confidential.SetMaxOpenConns(1)
			createGeneratedTables(t, public, schema, "")
			createGeneratedTables(t, confidential, schema, "SELECT (b, amount, label) BY ('party1'), SELECT (due) BY ('party1', 'party2')"+[]string{"", ", HIDE UNREADABLE ROWS"}[seed%2])
			for range statementCount {
				text, _ := generator.GenerateQuery()
				require.Equal(t, summarizeResult(t, public, text, true), summarizeResult(t, confidential, text, true), text)
			}
			refusedCount := 0
			for range statementCount {
				text := generator.GenerateWrite()
				isQuery := strings.HasPrefix(text, "SELECT")
				if actual := summarizeResult(t, confidential, text, isQuery); slices.Equal(actual, []string{"error 1142"}) {
					refusedCount++ // It assigns a confidential value to a public column.
				} else {
					require.Equal(t, summarizeResult(t, public, text, isQuery), actual, text)
				}
			}
			require.Less(t, refusedCount, statementCount/10)
			require.Equal(t, summarizeResult(t, public, querygen.FormatContentQuery(), true), summarizeResult(t, confidential, querygen.FormatContentQuery(), true))
		})
	}
}
