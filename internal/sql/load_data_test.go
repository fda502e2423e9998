package sql_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

// registerLocalFile returns the start of a statement that loads content into the table t.
func registerLocalFile(t *testing.T, content string) string {
	mysql.RegisterReaderHandler("file", func() io.Reader { return strings.NewReader(content) })
	t.Cleanup(func() { mysql.DeregisterReaderHandler("file") })
	return "LOAD DATA LOCAL INFILE 'Reader::file' "
}

func TestLoadData(t *testing.T) {
	const intoCSV, existing = `INTO TABLE t FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' `, "1 old -"
	db := sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.MaxTransactionWrites = 50 }).StartNode(1, nil).OpenDB("multiStatements=true")
	db.SetMaxOpenConns(1) // The connection must stay usable after each error.
	for _, test := range []struct{ clauses, content, expected, expectedError string }{
		{clauses: "INTO TABLE t", content: "2\ta\\tb\r\t2027-01-08\n3\t\\N\t\\N\n", expected: "2: 1 old -,2 a\tb\r 2027-01-08,3 - -"},
		{clauses: intoCSV + "IGNORE 1 LINES (name)", content: "name\r\n\"a,\"\"b\"\r\nNULL\r\n\"NULL\"", expected: `3: 1 old -,2 a,"b -,3 - -,4 NULL -`},
		{clauses: intoCSV + "(id, name)", content: "\ufeff2,björk\r\n\r\n", expected: "1: 1 old -,2 björk -"},
		{clauses: intoCSV + "LINES TERMINATED BY ';' (id, @name, @day) SET name = NULLIF(@name, ''), day = STR_TO_DATE(NULLIF(@day, ''), '%d.%m.%Y')", content: "2,x,31.01.2027;3,,", expected: "2: 1 old -,2 x 2027-01-31,3 - -"},
		{clauses: intoCSV + "(id, @code) SET name = (SELECT label FROM (SELECT 7 AS code, 'x' AS label UNION SELECT 8, 'y') codes WHERE code = @code)", content: "2,8\n3,7\n", expected: "2: 1 old -,2 y -,3 x -"},
		{clauses: "REPLACE " + intoCSV + "(id, name)", content: "1,new\n2,b\n", expected: "3: 1 new -,2 b -"},
		{clauses: "IGNORE " + intoCSV + "(id, name)", content: "1,new\n2,b\n", expected: "1: 1 old -,2 b -"},
		{clauses: intoCSV, content: "", expected: "0: " + existing},

		{clauses: intoCSV + "(id, name)", content: "2,\"a\nb\"\n1,c\n", expectedError: `1062.*Duplicate entry '1'.* at line 3`},
		{clauses: intoCSV, content: "2,a,2027-01-08\n3,b,31/01/2027\n", expectedError: `1292.*column 'day'.* at line 2`},
		{clauses: intoCSV + "(name)", content: "bj\xf6rk\n", expectedError: `1366.*column 'name'.* at line 1`},
		{clauses: intoCSV + "(@a) SET name = 1 / @a", content: "0\n", expectedError: `1365.* at line 1`},
		{clauses: intoCSV + "(@a) SET day = STR_TO_DATE(@a, '%d.%m.%Y')", content: "soon\n", expectedError: `soon.* at line 1`},
		{clauses: intoCSV, content: "2;a;2027-01-08\n", expectedError: `Expected 3 fields, actual 1 at line 1`},
		{clauses: intoCSV, content: "2,\"a\n", expectedError: `line 1, column 2: the closing quote is missing`},
		{clauses: intoCSV + "(name)", content: strings.Repeat("a\n", 60), expectedError: "vinterdb import"},
		{clauses: intoCSV + "(name)", content: strings.Repeat("a\n", engine.MaxPacketSize), expectedError: "The file exceeds .*vinterdb import"},
		{clauses: "INTO TABLE t CHARACTER SET latin1", expectedError: `1235.*latin1`},
		{clauses: intoCSV + "IGNORE 1 LINES (name)", content: "\"name\na\nb\"\nc\n", expectedError: "continues after the last ignored line"},
		{clauses: "INTO TABLE missing", expectedError: `1146`},
	} {
		_, err := db.Exec("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9), day DATE); INSERT INTO t (name) VALUES ('old')")
		require.NoError(t, err)
		result, err := db.Exec(registerLocalFile(t, test.content) + test.clauses)
		actual := sqltest.QueryText(t, db, "SELECT * FROM t ORDER BY id")
		if test.expectedError != "" {
			require.Regexp(t, test.expectedError, err)
			require.Equal(t, existing, actual, test.clauses)
			continue
		}
		require.NoError(t, err, test.clauses)
		affectedRows, _ := result.RowsAffected()
		require.Equal(t, test.expected, fmt.Sprintf("%d: %s", affectedRows, actual))
	}
}

func TestLoadDataDistinguishesAQuotedColumnFromAVariable(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	_, err := db.Exec("CREATE TABLE t (id INT PRIMARY KEY, `@type` VARCHAR(9))")
	require.NoError(t, err)
	_, err = db.Exec(registerLocalFile(t, "1\tOrder\n") + "INTO TABLE t (@type, `@type`) SET id = @type")
	require.NoError(t, err)
	require.Equal(t, "1 Order", sqltest.QueryText(t, db, "SELECT * FROM t"))
}

func TestLoadDataIsRetriedAfterConflict(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	db := node.OpenDB("")
	_, err := db.Exec("CREATE TABLE t (id INT PRIMARY KEY, amount INT)")
	require.NoError(t, err)
	node.BeforeCommit.Store(new(func() error {
		node.BeforeCommit.Store(nil)
		_, err := db.Exec("INSERT INTO t VALUES (1, 100)")
		return err
	}))
	_, err = db.Exec(registerLocalFile(t, "1\t1\n2\t2\n") + "IGNORE INTO TABLE t")
	require.NoError(t, err)
	require.Equal(t, "1 100,2 2", sqltest.QueryText(t, db, "SELECT * FROM t ORDER BY id"))
}
