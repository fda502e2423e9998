package importer

import (
	"database/sql"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyCellIsComparedAsConstantDefault(t *testing.T) {
	const columns = "item VARCHAR(9), quantity INT NOT NULL DEFAULT 1, discount INT NOT NULL DEFAULT 0"
	const content = "item,quantity,discount\npine,,0\nelm,5,\nelm,,0\n"
	scenarios := map[string]scenario{
		"several defaulted columns": {columns, []step{
			expectImport(content, Options{}, 3, 0), expectImport(content, Options{}, 0, 3), expectRefusal(content+"oak,,\n", "already holds 3 rows"),
			expectRefusal("item,quantity,discount\npine,1,\n", "already holds line 2,"),
		}},
	}
	for _, column := range [][2]string{
		{"INT NOT NULL DEFAULT -1", "2"}, {"INT NOT NULL DEFAULT (-1)", "2"}, {"BOOLEAN NOT NULL DEFAULT TRUE", "0"}, {"DECIMAL(6,2) NOT NULL DEFAULT 1.5", "2"},
		{"FLOAT NOT NULL DEFAULT 59.3293235", "2"}, {"DOUBLE NOT NULL DEFAULT 0.1", "2"}, {"BIT(8) NOT NULL DEFAULT b'101'", "2"}, {"YEAR NOT NULL DEFAULT 2027", "2000"},
		{"CHAR(4) NOT NULL DEFAULT 'a '", "'b'"}, {"VARCHAR(9) NOT NULL DEFAULT ''", "'b'"}, {`TEXT NOT NULL DEFAULT ('it''s \\ é')`, "'b'"},
		{"BINARY(3) NOT NULL DEFAULT 0xff", "'b'"}, {"ENUM('a','b') NOT NULL DEFAULT 'B'", "'a'"}, {"SET('x','y') NOT NULL DEFAULT 'y,x'", "'x'"},
		{`JSON NOT NULL DEFAULT ('{"b":1.0, "a":[]}')`, "'1'"}, {"DATE NOT NULL DEFAULT '2027-1-2'", "'2000-01-01'"}, {"TIME(2) NOT NULL DEFAULT '8:30'", "'1:00'"},
		{"DATETIME(3) NOT NULL DEFAULT '2027-07-01 10:00:00.5'", "'2000-01-01'"}, {"TIMESTAMP NOT NULL DEFAULT '2027-07-01 10:00:00'", "'2000-01-01'"},
	} {
		content := formatRows("n,v", "", 5)
		scenarios[column[0]] = scenario{"n INT, v " + column[0], []step{
			func(f *fixture) { f.dsnSuffix = "?time_zone=%27Europe%2FStockholm%27" }, executeScript("INSERT INTO t VALUES (1, " + column[1] + ")"),
			expectImport(content, Options{}, 5, 0), expectImport(content, Options{}, 0, 5), expectRefusal(formatRows("n,v", "", 6), "already holds 5 rows"),
			executeScript("UPDATE t SET v = " + column[1] + " WHERE n = 2"), expectRefusal(content, absentMessage),
		}}
	}
	runScenarios(t, scenarios)
}

func TestEmptyCellIsComparedUnderEarlierDefinition(t *testing.T) {
	content, scenarios := formatRows("n,v", "", 45), map[string]scenario{}
	for _, change := range [][2]string{
		{"VARCHAR(9) NOT NULL DEFAULT 'open'", "MODIFY v VARCHAR(40) DEFAULT 'open'"},
		{"VARCHAR(9) NOT NULL DEFAULT 'open'", "MODIFY v VARCHAR(9)"},
		{"VARCHAR(9) NOT NULL DEFAULT 'open'", "MODIFY v VARCHAR(9) NOT NULL"},
		{"VARCHAR(9) NOT NULL DEFAULT 'open'", "ALTER v SET DEFAULT 'closed'"},
		{"VARCHAR(9) DEFAULT 'open'", "ALTER v SET DEFAULT 'closed'"},
		{"VARCHAR(9)", "ALTER v SET DEFAULT 'open'; UPDATE t SET v = 'open'; ALTER TABLE t MODIFY v VARCHAR(9) NOT NULL DEFAULT 'open'"},
		{"FLOAT NOT NULL DEFAULT 0.1", "MODIFY v DOUBLE DEFAULT 0.1"},
		{"DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP", "MODIFY v DATETIME"},
		{"CHAR(36) NOT NULL DEFAULT (UUID())", "ALTER v SET DEFAULT 'none'"},
		{"CHAR(36) NOT NULL DEFAULT 'none'", "ALTER v SET DEFAULT (UUID())"},
	} {
		name, alter := change[0]+" "+change[1], executeScript("ALTER TABLE t "+change[1])
		scenarios["resume "+name] = scenario{"n INT, v " + change[0], []step{
			interruptImport(content), alter, expectImport(content, Options{}, 15, 30), expectImport(content, Options{}, 0, 45),
		}}
		scenarios["extend "+name] = scenario{"n INT, v " + change[0], []step{
			expectImport(formatRows("n,v", "", 5), Options{}, 5, 0), alter, expectRefusal(content, overlapMessage),
		}}
	}
	scenarios["reverted default"] = scenario{"n INT, v INT NOT NULL DEFAULT 1", []step{
		executeScript(strings.Repeat("INSERT INTO t VALUES (99, 1); ", 12) + "ALTER TABLE t ALTER v SET DEFAULT 2"), expectImport(formatRows("n,v", "", 5), Options{}, 5, 0),
		executeScript("ALTER TABLE t ALTER v SET DEFAULT 1" + strings.Repeat("; INSERT INTO t VALUES (99, 1)", 3)), expectRefusal(content, overlapMessage),
	}}
	const mixed = "n,v\n1,\n1,2\n"
	scenarios["new default equals a value of the file"] = scenario{"n INT, v INT NOT NULL DEFAULT 3, KEY (v, n)", []step{
		expectImport(mixed, Options{}, 2, 0), executeScript("UPDATE t SET v = 5 - v; ALTER TABLE t ALTER v SET DEFAULT 2"), expectImport(mixed, Options{}, 0, 2),
	}}
	runScenarios(t, scenarios)
}

func TestGeneratedValuesAreNotStoredTwice(t *testing.T) {
	const columns = "id INT AUTO_INCREMENT PRIMARY KEY, created DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP, token CHAR(36) NOT NULL DEFAULT (UUID()), n INT NOT NULL DEFAULT 1"
	const content = "id,created,token,n\n,,,5\n,,a,\n,2027-01-31 10:00,,\n50,,,\n"
	const overlapping = "n,a,b\n1,,5\n1,2,\n"
	runScenarios(t, map[string]scenario{
		"several generated columns": {columns, []step{
			expectImport(content, Options{}, 4, 0), expectImport(content, Options{}, 0, 4), expectRefusal(content+",,,7\n", "already holds 4 rows"),
			expectImport("id,created,token,n\n,,b,\n", Options{}, 1, 0), executeScript("UPDATE t SET token = 'c' WHERE token = 'a'"), expectRefusal(content, absentMessage),
		}},
		"one row matches two lines": {"n INT, a INT NOT NULL DEFAULT (1 + 1), b INT NOT NULL DEFAULT (1 + 1)", []step{
			expectImport(overlapping, Options{}, 2, 0), expectImport(overlapping, Options{}, 0, 2),
			executeScript("DELETE FROM t WHERE b = 2"), expectRefusal(overlapping, absentMessage),
		}},
	})
}

func TestComparisonWithManyPatternsOfEmptyCells(t *testing.T) {
	const columnCount, rowCount = 20, 10000
	scenarios := map[string]scenario{}
	for _, value := range []string{"0", "(1 + 2)", "(10 + FLOOR(RAND() * 1000))"} {
		random, columns := rand.New(rand.NewPCG(1, 1)), "n INT"
		var content strings.Builder
		content.WriteString("n")
		for index := range columnCount {
			columns += fmt.Sprintf(", c%d INT NOT NULL DEFAULT %s", index, value)
			fmt.Fprintf(&content, ",c%d", index)
		}
		for range rowCount {
			content.WriteString("\n1")
			for range columnCount {
				content.WriteString([]string{",", ",3"}[random.IntN(2)])
			}
		}
		options := Options{chunkRows: defaultChunkRows}
		scenarios[value] = scenario{columns, []step{expectImport(content.String(), options, rowCount, 0), expectImport(content.String(), options, 0, rowCount)}}
	}
	runScenarios(t, scenarios)
}

func TestMatchingPairsEveryLineInAnyOrder(t *testing.T) {
	const columnCount = 4
	for seed := range uint64(2000) {
		random, rows := rand.New(rand.NewPCG(seed, 0)), newRowIndex(maphash.MakeSeed(), slices.Repeat([]bool{true}, columnCount))
		storedRows := make([]rowTexts, 1+random.IntN(40))
		for line := range storedRows {
			texts, isGenerated := make(rowTexts, columnCount), make([]bool, columnCount)
			for index := range texts {
				storedRows[line] = append(storedRows[line], sql.NullString{String: strconv.Itoa(random.IntN(3)), Valid: true})
				if isGenerated[index] = random.IntN(2) == 0; !isGenerated[index] {
					texts[index] = storedRows[line][index]
				}
			}
			rows.addLine(line + 1)
			rows.addEntry(texts, isGenerated)
		}
		rows.sortEntries()
		removedCount := random.IntN(2)
		var unpaired []rowHashes
		for _, index := range random.Perm(len(storedRows))[removedCount:] {
			if stored := rows.hashRow(storedRows[index]); !rows.matchRow(stored) {
				unpaired = append(unpaired, stored)
			}
		}
		require.Empty(t, rows.completeMatching(unpaired), "seed %d", seed)
		require.Len(t, rows.listLines(false), removedCount, "seed %d", seed)
	}
}

// Most of these rows match more than minCachedGroupCount lines, so listing their groups would fill the cache.
func TestMatchingDoesNotListEveryPattern(t *testing.T) {
	const columnCount = 12
	rows := newRowIndex(maphash.MakeSeed(), slices.Repeat([]bool{true}, columnCount))
	var storedRows []rowHashes
	for pattern := range 1 << columnCount {
		texts, isGenerated := make(rowTexts, columnCount), make([]bool, columnCount)
		for index := range texts {
			isGenerated[index] = pattern>>index&1 == 1
			texts[index] = sql.NullString{String: strconv.FormatBool(isGenerated[index]), Valid: true}
		}
		rows.addLine(pattern + 1)
		rows.addEntry(texts, isGenerated)
		storedRows = append(storedRows, rows.hashRow(texts))
	}
	rows.sortEntries()
	for _, stored := range storedRows {
		require.True(t, rows.matchRow(stored))
	}
	require.Empty(t, rows.cachedGroups)
}

func TestTimestampExpressionDefaultIsRecognizedInAnotherTimeZone(t *testing.T) {
	content := formatRows("n,v", "", 5)
	runScenarios(t, map[string]scenario{"repetition and append": {"n INT, v TIMESTAMP NOT NULL DEFAULT ('2027-07-01 10:00:00')", []step{
		expectImport(content, Options{}, 5, 0), func(f *fixture) { f.dsnSuffix = "?time_zone=%27Europe%2FStockholm%27" },
		expectImport(content, Options{}, 0, 5), expectRefusal(formatRows("n,v", "", 6), "already holds 5 rows"),
	}}})
}
