package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// scenario is a sequence of imports and statements on a table t with the given columns.
type scenario struct {
	columns string
	steps   []step
}

type step func(*fixture)

func runScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, current := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, current.columns)
			f.db.SetMaxOpenConns(1)
			for _, run := range current.steps {
				run(f)
			}
		})
	}
}

func executeScript(script string) step {
	return func(f *fixture) {
		for statement := range strings.SplitSeq(script, "; ") {
			f.execute(statement)
		}
	}
}

func expectImport(content string, options Options, expectedCount, expectedResumedCount int) step {
	return func(f *fixture) {
		countRows := func() (rowCount int) {
			require.NoError(f.t, f.db.QueryRow("SELECT COUNT(*) FROM t").Scan(&rowCount))
			return rowCount
		}
		initialCount := countRows()
		f.requireImport(content, options, expectedCount, expectedResumedCount)
		require.Equal(f.t, initialCount+expectedCount, countRows())
	}
}

func expectRefusal(content, expectedMessage string) step {
	return func(f *fixture) {
		expectedCount := f.queryText("SELECT COUNT(*) FROM t")
		_, err := f.importFile(content, Options{})
		require.ErrorContains(f.t, err, expectedMessage)
		require.Equal(f.t, expectedCount, f.queryText("SELECT COUNT(*) FROM t"))
	}
}

// expectRejection imports content until a CHECK constraint stops it.
func expectRejection(content string, options Options, expectedCount int) step {
	return func(f *fixture) {
		_, err := f.importFile(content, options)
		require.ErrorContains(f.t, err, fmt.Sprintf("At least the %d rows", expectedCount))
	}
}

func interruptImport(content string) step { return func(f *fixture) { f.interruptSequence(content) } }

func useInsertOnlyAccount(f *fixture) {
	f.user, f.password = "loader", "a long password"
	executeScript("CREATE USER loader IDENTIFIED BY 'a long password'; GRANT INSERT ON t TO loader")(f)
}

// formatRows returns a file whose row n is n, a comma and suffix.
func formatRows(header, suffix string, rowCount int) string {
	var content strings.Builder
	content.WriteString(header + "\n")
	for n := 1; n <= rowCount; n++ {
		fmt.Fprintf(&content, "%d,%s\n", n, suffix)
	}
	return content.String()
}

const absentMessage, overlapMessage, deniedMessage = "changed or removed", "another version of this file", "without the SELECT privilege"

var skipsComparison = Options{SkipsComparison: true}

func TestAbsentValuesAreNotReportedAsStored(t *testing.T) {
	content, scenarios := formatRows("n,v", "5", 25), map[string]scenario{}
	for _, script := range []string{
		"ALTER TABLE t DROP v, RENAME COLUMN x TO v",
		"ALTER TABLE t RENAME COLUMN v TO w, ADD v INT",
		"ALTER TABLE t RENAME COLUMN v TO w; ALTER TABLE t RENAME COLUMN x TO v",
		"BEGIN; DELETE FROM t; INSERT INTO t (n, v) SELECT n, 6 FROM copied; COMMIT",
		"UPDATE t SET v = NULL WHERE n = 25",
		"UPDATE t SET n = n + 100",
		"UPDATE t SET n = 100 WHERE n = 1",
	} {
		for _, key := range []string{"", " PRIMARY KEY"} {
			scenarios[script+key] = scenario{"n INT" + key + ", v INT, x INT", []step{
				expectImport(content, Options{}, 25, 0), executeScript("CREATE TABLE copied LIKE t; INSERT INTO copied SELECT * FROM t; " + script),
				expectRefusal(content, absentMessage), expectImport(content, skipsComparison, 0, 25),
			}}
		}
	}
	identical := "v\n1\n1\n1\n"
	scenarios["one of three identical rows"] = scenario{"v INT", []step{
		expectImport(identical, Options{}, 3, 0), executeScript("DELETE FROM t LIMIT 1"), expectRefusal(identical, absentMessage),
	}}
	scenarios["ignored column added to the table"] = scenario{"n INT", []step{
		expectImport(content, Options{}, 25, 0), executeScript("ALTER TABLE t ADD v INT"), expectRefusal(content, absentMessage),
	}}
	scenarios["both rules are named"] = scenario{"n INT, v INT", []step{
		expectImport(content, Options{}, 25, 0), executeScript("DELETE FROM t WHERE n = 1"),
		expectRefusal(formatRows("n,v", "5", 40), absentMessage), expectRefusal(formatRows("n,v", "5", 40), "5 rows between lines 22 and 26"),
	}}
	runScenarios(t, scenarios)
}

func TestStoredValuesAreRecognized(t *testing.T) {
	scenarios := map[string]scenario{}
	for columnType, fields := range map[string][]string{
		"DOUBLE":                 {"1234567.5", "0.00001", "1e300", "-0", "0.1", "5e-324", "123456789012345678"},
		"FLOAT":                  {"59.3293235", "16777217", "1e-30", "0.1", "-0"},
		"DECIMAL(30,4)":          {"1.5", "-0", "12345678901234567890.25"},
		"BIGINT UNSIGNED":        {"18446744073709551615"},
		"BIT(64)":                {"0", "18446744073709551615", "49"},
		"BOOLEAN":                {"yes"},
		"YEAR":                   {"2027"},
		"DATE":                   {"31.01.2027"},
		"DATETIME(3)":            {"2027-01-31 10:00:00.5"},
		"TIMESTAMP(6) NULL":      {"2027-07-01T10:00:00.25Z", "", "2027-10-31T00:30:00Z"},
		"TIME(2)":                {"8:30", "17:30:05.25"},
		"CHAR(4)":                {"a ", `""`, " é"},
		"VARCHAR(4)":             {"a ", `""`, ""},
		"BINARY(3)":              {"0x00", "0xff20"},
		"BLOB":                   {"0xfffe00"},
		"ENUM('1','0','Oak','')": {"oak", "0", "1", `""`},
		"SET('x','y')":           {`"y,x"`, `""`},
		"JSON":                   {`"{""b"":1.0,""a"":[1e2, 12345678901234567890123, 0.10]}"`, "null", `"""é"""`, "-0.0"},
		"INT NOT NULL DEFAULT 7": {"", "7"},
	} {
		for _, field := range fields {
			content, extended := formatRows("n,v", field, 5), formatRows("n,v", field, 15)
			scenarios[columnType+" "+field] = scenario{"n INT, v " + columnType + ", x INT", []step{
				func(f *fixture) { f.dsnSuffix = "?parseTime=true&time_zone=%27Europe%2FStockholm%27" },
				expectImport(content, Options{}, 5, 0), expectImport(content, Options{}, 0, 5), expectRefusal(extended, overlapMessage),
				executeScript("UPDATE t SET n = -n"), expectRefusal(extended, "updated versions of 5 rows"),
			}}
		}
	}
	runScenarios(t, scenarios)
}

func TestTypeChangeKeepsRowsRecognized(t *testing.T) {
	scenarios := map[string]scenario{}
	for _, change := range [][3]string{
		{"CHAR(4)", "VARCHAR(8)", "a "}, {"BINARY(2)", "BINARY(4)", "0x41"}, {"BINARY(2)", "VARBINARY(4)", "0x41"}, {"FLOAT", "DOUBLE", "0.1"},
		{"DATE", "DATETIME(3)", "2027-01-31"}, {"INT", "VARCHAR(9)", "007"}, {"ENUM('a','b')", "ENUM('b','c','a')", "a"},
	} {
		content, alter := formatRows("n,v", change[2], 45), executeScript("ALTER TABLE t MODIFY v "+change[1])
		scenarios["resume "+change[0]+" as "+change[1]] = scenario{"n INT, v " + change[0], []step{
			interruptImport(content), alter, expectImport(content, Options{}, 15, 30), expectImport(content, Options{}, 0, 45),
		}}
		scenarios["extend "+change[0]+" as "+change[1]] = scenario{"n INT, v " + change[0], []step{
			expectImport(formatRows("n,v", change[2], 5), Options{}, 5, 0), alter, expectRefusal(content, overlapMessage),
		}}
	}
	runScenarios(t, scenarios)
}

func TestEditedFileIsNotStoredTwice(t *testing.T) {
	content, corrected := formatRows("n,v", "5", 25), formatRows("n,v", "6", 25)
	firstImport := expectImport(content, Options{}, 25, 0)
	prefix := formatRows("n,v", "5", 10)
	runScenarios(t, map[string]scenario{
		"same correction in table and file": {"n INT, v INT", []step{firstImport, executeScript("UPDATE t SET v = 6"), expectRefusal(corrected, overlapMessage)}},
		"small overlap": {"n INT, v INT", []step{
			firstImport, expectRefusal("n,v\n25,5\n26,5\n27,5\n", "already holds line 2,"), expectImport("n,v\n25,5\n26,5\n27,5\n", skipsComparison, 3, 0),
			expectImport("n,v\n25,5\n26,5\n27,5\n", Options{}, 0, 3),
		}},
		"rows updated after ALTER TABLE": {"n INT, v INT", []step{
			firstImport, executeScript("ALTER TABLE t ADD x INT DEFAULT 1; UPDATE t SET v = 6"), expectRefusal("n,v\n25,5\n26,5\n", overlapMessage),
		}},
		"ignored column added to the file": {"n INT, v INT", []step{firstImport, expectImport(formatRows("n,v,note", "5,x", 25), Options{}, 0, 25)}},
		"complete table takes the name": {"n INT, v INT", []step{
			expectImport(formatRows("n,v", "5", 45), Options{}, 45, 0), executeScript("RENAME TABLE t TO u; CREATE TABLE t LIKE u"),
			interruptImport(formatRows("n,v", "5", 45)), executeScript("RENAME TABLE t TO archived, u TO t"), expectRefusal(formatRows("n,v", "5", 45), overlapMessage),
		}},
		"restart of a file with a shared prefix": {"n INT, v INT", []step{
			firstImport, expectImport(prefix+"100,1\n", Options{Restarts: true}, 11, 0), expectRefusal(content, overlapMessage),
			executeScript("UPDATE t SET v = 6 WHERE n > 10"), expectRefusal(content, overlapMessage),
		}},
	})
}

func TestValidResumeIsAccepted(t *testing.T) {
	content, scenarios := formatRows("n,v", "5", 45), map[string]scenario{}
	for script, header := range map[string]string{
		"ALTER TABLE t DROP x, ADD y INT":                                                                   "n,v",
		"RENAME TABLE t TO u; RENAME TABLE u TO t":                                                          "n,v",
		"ALTER TABLE t ADD ledger_position INT; INSERT INTO t (n) VALUES (99)":                              "n,v",
		"INSERT INTO t (n, v) VALUES (45, 5); UPDATE t SET n = 99 WHERE n = 45; DELETE FROM t WHERE n = 99": "n,v",
		"INSERT INTO t (n) VALUES (99); ALTER TABLE t ADD y INT; DELETE FROM t WHERE n = 99":                "n,v",
		"UPDATE t SET x = 1":                 "n,v",
		"ALTER TABLE t CHANGE v w INT FIRST": "n,w",
		"ALTER TABLE t RENAME COLUMN v TO ledger_position; INSERT INTO t (n) VALUES (99)": "n,ledger_position",
	} {
		renamed := strings.Replace(content, "n,v", header, 1)
		scenarios[script] = scenario{"n INT, v INT, x INT", []step{
			interruptImport(content), executeScript(script), expectImport(renamed, Options{}, 15, 30), expectImport(renamed, Options{}, 0, 45),
		}}
	}
	scenarios["mapping to a renamed column"] = scenario{"n INT, x INT, v INT", []step{
		interruptImport(content), executeScript("ALTER TABLE t DROP x, RENAME COLUMN v TO w"), expectImport(content, Options{Mapping: map[string]string{"v": "w"}}, 15, 30),
	}}
	scenarios["name of a former view"] = scenario{"n INT", []step{
		executeScript("DROP TABLE t; CREATE VIEW t AS SELECT 1 AS n; CREATE TABLE u (n INT)" + strings.Repeat("; INSERT INTO u VALUES (1)", 9)),
		executeScript("DROP VIEW t; CREATE TABLE t (n INT, v INT); INSERT INTO t VALUES (99, 1)"), expectImport(content, Options{}, 45, 0),
	}}
	scenarios["restart"] = scenario{"n INT, v INT, x INT DEFAULT 0", []step{
		expectImport(content, Options{}, 45, 0), executeScript("UPDATE t SET x = 1; ALTER TABLE t ADD CONSTRAINT allowed CHECK (n <> 37 OR x = 1)"),
		expectRejection(content, Options{Restarts: true}, 30), executeScript("ALTER TABLE t DROP CHECK allowed"), expectImport(content, Options{}, 15, 30),
	}}
	scenarios["rows updated and deleted"] = scenario{"n INT, v INT", []step{
		expectImport("n,v\n0,0\n1,5\n", Options{}, 2, 0), executeScript("UPDATE t SET v = 6; DELETE FROM t WHERE n = 1"), expectImport(content, Options{}, 45, 0),
	}}
	for _, script := range []string{"TRUNCATE t", "DROP TABLE t; CREATE TABLE t (n INT PRIMARY KEY, v INT)"} {
		scenarios[script] = scenario{"n INT PRIMARY KEY, v INT", []step{
			expectImport(content, Options{}, 45, 0), executeScript(script + "; INSERT INTO t VALUES (99, 1)"), expectImport(content, Options{}, 45, 0),
		}}
	}
	runScenarios(t, scenarios)
}

func TestSplitChunkResumesAfterCorrection(t *testing.T) {
	// Ten rows exceed the limit of 8 MiB for a transaction.
	const columns = "n INT CHECK (n <> 12), v INT, padding MEDIUMTEXT DEFAULT (REPEAT('x', 900000))"
	content, scenarios := formatRows("n,v", "5", 12), map[string]scenario{}
	for name, corrected := range map[string]string{
		"removed": strings.Replace(content, "12,5\n", "", 1), "changed": strings.Replace(content, "12,5\n", "13,5\n", 1), "remainder removed": formatRows("n,v", "5", 8),
	} {
		rowCount := strings.Count(corrected, "\n") - 1
		options := Options{chunkRows: 12}
		scenarios[name] = scenario{columns, []step{
			expectRejection(content, options, 8),
			expectImport(corrected, options, rowCount-8, 8), expectImport(corrected, options, 0, rowCount),
		}}
		scenarios[name+" without SELECT"] = scenario{columns, []step{
			useInsertOnlyAccount, expectRejection(content, options, 8),
			expectRefusal(corrected, "continue after line 9"), expectImport(corrected, Options{chunkRows: 12, SkipsComparison: true}, rowCount-8, 8),
		}}
	}
	runScenarios(t, scenarios)
}

func TestImportWithoutSelectPrivilege(t *testing.T) {
	content := formatRows("n,v", "10.50", 45)
	runScenarios(t, map[string]scenario{
		"widened column": {"n INT, v DECIMAL(10,2)", []step{
			useInsertOnlyAccount, interruptImport(content), executeScript("ALTER TABLE t MODIFY v DECIMAL(14,4)"),
			expectRefusal(content, "continue after line 31"), expectImport(content, skipsComparison, 15, 30),
		}},
		"edited file": {"n INT, v DECIMAL(10,2)", []step{
			useInsertOnlyAccount, expectImport(formatRows("n,v", "10.50", 5), Options{}, 5, 0), expectRefusal(content, deniedMessage),
			executeScript("TRUNCATE t"), expectImport(formatRows("n,v", "10.50", 5), Options{}, 5, 0),
		}},
		"unique key": {"n INT PRIMARY KEY, v DECIMAL(10,2)", []step{
			useInsertOnlyAccount, executeScript("INSERT INTO t VALUES (99, 0)"), expectImport(content, Options{}, 45, 0), expectRefusal(content, deniedMessage),
		}},
	})
}
