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

const changedFileMessage, replacedTableMessage, otherColumnsMessage = "does not start with them", "truncated, recreated, or rewritten", "into other columns"

var continues = Options{Continues: true}

func TestChangedFileDoesNotDuplicateRows(t *testing.T) {
	content, scenarios := formatRows("n,v", "5", 45), map[string]scenario{}
	for name, changed := range map[string]string{
		"edited value":  strings.Replace(content, "\n1,5\n", "\n1,6\n", 1),
		"removed row":   strings.Replace(content, "\n15,5\n", "\n", 1),
		"prepended row": strings.Replace(content, "\n", "\n0,5\n", 1),
		"moved digit":   strings.Replace(content, "\n12,5\n", "\n125,\n", 1),
		"shortened":     formatRows("n,v", "5", 29),
	} {
		scenarios[name+" after completion"] = scenario{"n INT, v INT", []step{
			expectImport(content, Options{}, 45, 0), expectRefusal(changed, changedFileMessage), expectImport(content, Options{}, 0, 45),
		}}
		scenarios[name+" after an interruption"] = scenario{"n INT PRIMARY KEY, v INT", []step{
			interruptImport(content), expectRefusal(changed, changedFileMessage), expectImport(content, Options{}, 15, 30),
		}}
	}
	scenarios["longer last value"] = scenario{"n INT, v INT", []step{expectImport("n,v\n1,5", Options{}, 1, 0), expectRefusal("n,v\n1,55\n2,5\n", changedFileMessage)}}
	scenarios["NULL becomes text"] = scenario{"n INT, v TEXT", []step{expectImport("n,v\n1,\n", Options{}, 1, 0), expectRefusal("n,v\n1,\"\"\n", changedFileMessage)}}
	scenarios["empty key column"] = scenario{"n INT AUTO_INCREMENT PRIMARY KEY, v INT", []step{
		expectImport("n,v\n,1\n", Options{}, 1, 0), expectRefusal("n,v\n,2\n,1\n", changedFileMessage), expectImport("n,v\n,2\n", Options{Restarts: true}, 1, 0),
	}}
	scenarios["unique keys reject the stored rows"] = scenario{"n INT PRIMARY KEY, v INT", []step{
		expectImport(content, Options{}, 45, 0), expectRefusal("n,v\n50,5\n1,5\n", "line 3: Error 1062"), expectImport(content, Options{}, 0, 45),
		expectImport("n,v\n50,5\n", Options{}, 1, 0),
	}}
	runScenarios(t, scenarios)
}

func TestValidResumeIsAccepted(t *testing.T) {
	content, scenarios := formatRows("n,v", "5", 45), map[string]scenario{}
	for script, header := range map[string]string{
		"ALTER TABLE t DROP x, ADD y INT":          "n,v",
		"RENAME TABLE t TO u; RENAME TABLE u TO t": "n,v",
		"INSERT INTO t (n, v) VALUES (45, 5)":      "n,v",
		"UPDATE t SET x = 1":                       "n,v",
		"ALTER TABLE t CHANGE v w INT FIRST":       "n,w",
	} {
		renamed := strings.Replace(content, "n,v", header, 1)
		scenarios[script] = scenario{"n INT, v INT, x INT", []step{
			interruptImport(content), executeScript(script), expectImport(renamed, Options{}, 15, 30), expectImport(renamed, Options{}, 0, 45),
		}}
	}
	saved := "\ufeffExport\r\n\r\n" + strings.NewReplacer(",", `";"`, "\n", "\"\r\n\"").Replace(`"`+strings.TrimSuffix(content, "\n")) + `"`
	scenarios["saved by another program"] = scenario{"n INT, v INT", []step{interruptImport(content), expectImport(saved, Options{}, 15, 30)}}
	scenarios["appended rows"] = scenario{"n INT, v INT", []step{expectImport("n,v\n1,5\n2,5", Options{}, 2, 0), expectImport(content, Options{}, 43, 2)}}
	identical := "n\n" + strings.Repeat("1\n", 35) + "37\n"
	scenarios["identical rows"] = scenario{"n INT", []step{interruptImport(identical), expectImport(identical, Options{}, 6, 30)}}
	scenarios["mapping to a renamed column"] = scenario{"n INT, x INT, v INT", []step{
		interruptImport(content), executeScript("ALTER TABLE t DROP x, RENAME COLUMN v TO w"), expectImport(content, Options{Mapping: map[string]string{"v": "w"}}, 15, 30),
	}}
	scenarios["restart"] = scenario{"n INT, v INT, x INT DEFAULT 0", []step{
		expectImport(content, Options{}, 45, 0), executeScript("UPDATE t SET x = 1; ALTER TABLE t ADD CONSTRAINT allowed CHECK (n <> 37 OR x = 1)"),
		expectRejection(content, Options{Restarts: true}, 30), executeScript("ALTER TABLE t DROP CHECK allowed"), expectImport(content, Options{}, 15, 30),
	}}
	scenarios["another name"] = scenario{"n INT, v INT", []step{
		interruptImport(content), expectImport("n,v\n1,5\n", Options{Name: "other.csv"}, 1, 0), expectImport(content, Options{}, 15, 30),
	}}
	runScenarios(t, scenarios)
}

func TestResumeAfterSchemaChange(t *testing.T) {
	scenarios := map[string]scenario{}
	for _, change := range [][3]string{
		{"DECIMAL(10,2)", "DECIMAL(14,4)", "1.5"}, {"BINARY(2)", "BINARY(4)", "0x41"}, {"FLOAT", "DOUBLE", "59.3293235"},
		{"INT", "VARCHAR(9)", "007"}, {"ENUM('a','b')", "ENUM('b','c','a')", "a"},
	} {
		content, alter := formatRows("n,v", change[2], 45), executeScript("ALTER TABLE t MODIFY v "+change[1])
		scenarios[change[0]+" to "+change[1]] = scenario{"n INT, v " + change[0], []step{
			useInsertOnlyAccount, interruptImport(content), alter, expectRefusal(content, replacedTableMessage),
			expectImport(content, continues, 15, 30), expectImport(content, Options{}, 0, 45),
		}}
	}
	content := formatRows("n,v", "1.5", 25)
	scenarios["reverted"] = scenario{"n INT, v DECIMAL(10,2)", []step{
		useInsertOnlyAccount, executeScript("ALTER TABLE t MODIFY v DECIMAL(14,4)"), expectImport(content, Options{}, 25, 0),
		executeScript("ALTER TABLE t MODIFY v DECIMAL(10,2)"), expectRefusal(content, replacedTableMessage),
		expectImport(content, continues, 0, 25), expectImport(content, Options{}, 0, 25),
	}}
	runScenarios(t, scenarios)
}

func TestRowsOfAnotherTableOrColumnAreNotSkipped(t *testing.T) {
	content, scenarios := formatRows("n,v", "5", 25), map[string]scenario{}
	for script, expected := range map[string]string{
		"ALTER TABLE t DROP v, RENAME COLUMN x TO v":                                                         otherColumnsMessage,
		"ALTER TABLE t RENAME COLUMN v TO w, ADD v INT":                                                      otherColumnsMessage,
		"ALTER TABLE t DROP v, ADD v INT":                                                                    otherColumnsMessage,
		"TRUNCATE t; INSERT INTO t (n) VALUES (1)":                                                           replacedTableMessage,
		"CREATE TABLE other LIKE t; INSERT INTO other (n) VALUES (1); RENAME TABLE t TO earlier, other TO t": replacedTableMessage,
	} {
		scenarios[script] = scenario{"n INT, v INT, x INT", []step{
			expectImport(content, Options{}, 25, 0), executeScript(script), expectRefusal(content, expected), expectImport(content, Options{Restarts: true}, 25, 0),
		}}
	}
	scenarios["swapped header"] = scenario{"n INT, v INT", []step{
		expectImport(content, Options{}, 25, 0), expectRefusal(strings.Replace(content, "n,v", "v,n", 1), otherColumnsMessage),
	}}
	scenarios["other decimal mark"] = scenario{"n INT, v DECIMAL(9,3)", []step{
		expectImport("n;v\n1;1.200\n", Options{Notation: Notation{DecimalMark: "."}}, 1, 0), expectRefusal("n;v\n1;1.200\n2;0,5\n", "with --decimal-mark ."),
	}}
	for _, script := range []string{"TRUNCATE t", "DROP TABLE t; CREATE TABLE t (n INT PRIMARY KEY, v INT)"} {
		scenarios["unique key after "+script] = scenario{"n INT PRIMARY KEY, v INT", []step{
			expectImport(content, Options{}, 25, 0), executeScript(script + "; INSERT INTO t VALUES (2, 5)"), expectRefusal(content, "Duplicate entry '2'"),
			executeScript("UPDATE t SET n = 99"), expectImport(content, Options{}, 25, 0),
		}}
	}
	scenarios["emptied"] = scenario{"n INT, v INT", []step{
		expectImport(content, Options{}, 25, 0), executeScript("DELETE FROM t"), expectImport(content, continues, 0, 25), expectImport(content, Options{}, 25, 0),
	}}
	runScenarios(t, scenarios)
}

func TestSplitChunkResumesAfterCorrection(t *testing.T) {
	// Ten rows exceed the limit of 8 MiB for a transaction.
	const columns = "n INT CHECK (n <> 12), v INT, padding MEDIUMTEXT DEFAULT (REPEAT('x', 900000))"
	content, scenarios := formatRows("n,v", "5", 12), map[string]scenario{}
	for name, corrected := range map[string]string{
		"removed": strings.Replace(content, "12,5\n", "", 1), "changed": strings.Replace(content, "12,5\n", "13,5\n", 1), "remainder removed": formatRows("n,v", "5", 6),
	} {
		rowCount, options := strings.Count(corrected, "\n")-1, Options{chunkRows: 12}
		scenarios[name] = scenario{columns, []step{
			useInsertOnlyAccount, expectRejection(content, options, 6), expectImport(corrected, options, rowCount-6, 6), expectImport(corrected, options, 0, rowCount),
		}}
	}
	runScenarios(t, scenarios)
}
