package sql_test

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestLatin1ConnectionRefusesTextThatItCannotCarry(t *testing.T) {
	ctx := t.Context()
	conn, err := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("collation=latin1_swedish_ci").Conn(ctx)
	require.NoError(t, err)
	defer conn.Close()
	runQuery := func(text string, arguments ...any) string {
		return formatRows(conn.QueryContext(ctx, text, arguments...))
	}
	const textQuery = "SELECT CONVERT(x'c582' USING utf8mb4)"
	require.Equal(t, "| a | \xff |\n", runQuery("SELECT 'a', x'ff'"))
	require.Contains(t, runQuery(textQuery), "Error 1235")
	require.Contains(t, runQuery(`SELECT CAST('"\\u0142"' AS JSON)`), "Error 1235")
	require.Contains(t, runQuery("SELECT 1 WHERE 'a' = '\xf6'"), "Error 1235")
	require.Contains(t, runQuery("SELECT 1 WHERE 'a' = ?", "\xf6"), "Error 1235")
	require.Contains(t, runQuery("SET NAMES latin1"), "Error 1235")
	require.Contains(t, runQuery(textQuery), "Error 1235")
	require.Empty(t, runQuery("SET NAMES utf8mb4"))
	require.Equal(t, "| ł | ö |\n", runQuery(textQuery+", 'ö'"))
}

func TestLatin1ConnectionSendsLatin1(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("collation=latin1_swedish_ci")
	sqltest.ExecuteAll(t, db, "CREATE TABLE names (id INT PRIMARY KEY, name VARCHAR(10), content BLOB)")
	_, violation := db.Exec("INSERT INTO names VALUES (1, '\xf6', '\xf6')")
	if violation == nil {
		require.Equal(t, "C3B6 F6", sqltest.QueryText(t, db, "SELECT HEX(name), HEX(content) FROM names"))
	}
	bugtest.ExpectFailure(t, "journal/bugs/latin1-input-is-refused.md", violation)
}

func TestLatin1ConnectionReceivesLatin1(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("collation=latin1_swedish_ci")
	db.SetMaxOpenConns(1)
	for _, setup := range [][]string{
		nil,
		{"SET character_set_results = @@character_set_results"},
		{"SET @saved = @@character_set_client", "SET NAMES utf8mb4", "SET character_set_client = @saved, character_set_results = @saved"},
	} {
		sqltest.ExecuteAll(t, db, setup...)
		require.Equal(t, "latin1 latin1", sqltest.QueryText(t, db, "SELECT @@character_set_client, @@character_set_results"))
		const query, expected = "SELECT CONVERT(x'c3b6e282acc281' USING utf8mb4), x'c3b6'", "| \xf6\x80\x81 | \xc3\xb6 |\n"
		require.Equal(t, expected, formatRows(db.Query(query)))
		require.Equal(t, expected, formatRows(db.Query(query+" WHERE ?", 1)))
	}
}

func TestASCIIConnectionReceivesNoUTF8(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	for _, options := range []string{"collation=ascii_general_ci", "charset=ascii"} {
		db := node.OpenDB(options)
		require.Equal(t, "| ascii | \xff |\n", formatRows(db.Query("SELECT @@character_set_results, _binary'\xff'")), options)
		require.Contains(t, formatRows(db.Query("SELECT CONVERT(x'c3a5' USING utf8mb4)")), "Error 1235", options)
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

func TestBinaryResultCharacterSetNeedsNoQuotes(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	for _, scope := range []string{"", "SESSION ", "@@", "@@session."} {
		sqltest.ExecuteAll(t, db, "SET NAMES utf8mb4", "SET "+scope+"character_set_results = BINARY, @text = BINARY 'a'")
		require.Equal(t, "binary", sqltest.QueryText(t, db, "SELECT @@character_set_results"))
	}
}

func TestBinaryIsACharacterSetOnlyAsAWholeValue(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "SET @character_set_results = BINARY 'a'")
	require.Equal(t, "a", sqltest.QueryText(t, db, "SELECT @character_set_results"))
	sqltest.ExecuteAll(t, db, "SET character_set_results = BINARY 'utf8mb4', character_set_client := binary, character_set_connection = binary;")
	require.Equal(t, "utf8mb4 binary binary", sqltest.QueryText(t, db, "SELECT @@character_set_results, @@character_set_client, @@character_set_connection"))
}

func TestBinaryResultCharacterSetDescribesTextAsBinary(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	for _, test := range []struct{ characterSet, expected string }{{"binary", "VARBINARY"}, {"NULL", "VARCHAR"}} {
		t.Run(test.characterSet, func(t *testing.T) {
			sqltest.ExecuteAll(t, db, "SET character_set_results = "+test.characterSet)
			rows, err := db.Query("SELECT 'a'")
			require.NoError(t, err)
			defer rows.Close()
			columns, err := rows.ColumnTypes()
			require.NoError(t, err)
			require.Equal(t, test.expected, columns[0].DatabaseTypeName())
			require.NoError(t, rows.Err())
		})
	}
}

func TestBinaryIsNoValueOfAUserVariable(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	assertStatementError(t, db, "SET @a := binary", "Error 1064")
	assertStatementError(t, db, "SET @character_set_results = binary", "Error 1064")
}

func TestBinaryConnectionComparesLiteralsAsBytes(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	for _, options := range []string{"charset=binary", "collation=binary", "collation_connection=binary", "character_set_connection=binary"} {
		db := node.OpenDB(options)
		require.Equal(t, "0 2 1", sqltest.QueryText(t, db, "SELECT 'a' = 'A', CHAR_LENGTH('é'), _utf8mb4'a' = _utf8mb4'A'"), options)
		require.Equal(t, "| 0 |\n", formatRows(db.Query("SELECT ? = ?", "a", "A")), options)
	}
}
