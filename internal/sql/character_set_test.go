package sql_test

import (
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestLatin1ConnectionCarriesOnlyASCIIText(t *testing.T) {
	ctx := t.Context()
	conn, err := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("collation=latin1_swedish_ci").Conn(ctx)
	require.NoError(t, err)
	defer conn.Close()
	runQuery := func(text string, arguments ...any) string {
		return formatRows(conn.QueryContext(ctx, text, arguments...))
	}
	const textQuery = "SELECT CONVERT(x'c3b6' USING utf8mb4)"
	require.Equal(t, "| a | \xff |\n", runQuery("SELECT 'a', x'ff'"))
	require.Contains(t, runQuery(textQuery), "Error 1235")
	require.Contains(t, runQuery(`SELECT CAST('"\\u00f6"' AS JSON)`), "Error 1235")
	require.Contains(t, runQuery("SELECT 1 WHERE 'a' = '\xf6'"), "Error 1235")
	require.Contains(t, runQuery("SELECT 1 WHERE 'a' = ?", "\xf6"), "Error 1235")
	require.Contains(t, runQuery("SET NAMES latin1"), "Error 1235")
	require.Contains(t, runQuery(textQuery), "Error 1235")
	require.Empty(t, runQuery("SET NAMES utf8mb4"))
	require.Equal(t, "| ö | ö |\n", runQuery(textQuery+", 'ö'"))
}

func TestLatin1ConnectionReceivesLatin1(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("collation=latin1_swedish_ci")
	db.SetMaxOpenConns(1)
	for _, setup := range []string{"DO 1", "SET character_set_results = @@character_set_results"} {
		sqltest.ExecuteAll(t, db, setup)
		var violation error
		if actual := formatRows(db.Query("SELECT CONVERT(x'c3b6' USING utf8mb4)")); actual != "| \xf6 |\n" {
			violation = fmt.Errorf("after %s: expected the byte 0xf6, actual %q", setup, actual)
		}
		bugtest.ExpectFailure(t, "journal/bugs/mariadb-without-locale-is-refused.md", violation)
	}
}

func TestSchemaWithBinaryLiteralsIsDescribedInUTF8(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	_, err := db.Exec("CREATE TABLE files (id INT PRIMARY KEY, content BLOB DEFAULT (_binary'\xff'), CHECK (content <> _binary'\xfe'))")
	require.NoError(t, err)
	var name, definition string
	require.NoError(t, db.QueryRow("SHOW CREATE TABLE files").Scan(&name, &definition))
	require.True(t, utf8.ValidString(definition), definition)
	require.Equal(t, "| _binary X'ff' |\n", formatRows(db.Query("SELECT column_default FROM information_schema.columns WHERE table_name = 'files' AND column_name = 'content'")))
	require.Contains(t, formatRows(db.Query("SELECT check_clause FROM information_schema.check_constraints")), "X'fe'")
	require.Empty(t, formatResult(db.Exec(strings.ReplaceAll(definition, "files", "copies"))))
	require.Equal(t, "affected 1\n", formatResult(db.Exec("INSERT INTO copies (id) VALUES (1)")))
	require.Equal(t, "| FF | 0 |\n", formatRows(db.Query("SELECT HEX(content), (SELECT COUNT(*) FROM ledger.suspect_checks) FROM copies")))
}
