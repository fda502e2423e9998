package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// interruptSequence imports the first 30 rows of content, which must have n = 37 in its fourth chunk.
func (f *fixture) interruptSequence(content string) {
	f.execute("ALTER TABLE t ADD CONSTRAINT allowed CHECK (n <> 37)")
	_, err := f.importFile(content, Options{})
	require.ErrorContains(f.t, err, "At least the 30 rows")
	f.execute("ALTER TABLE t DROP CHECK allowed")
}

func TestResumeAfterSchemaChange(t *testing.T) {
	for _, change := range []string{"MODIFY previous DECIMAL(14,4)", "MODIFY n DECIMAL(9,1)", "MODIFY previous DOUBLE", "MODIFY previous DECIMAL(10,2) FIRST", "RENAME COLUMN previous TO previous_"} {
		t.Run(change, func(t *testing.T) {
			f, content := newFixture(t, "n INT, previous DECIMAL(10,2)"), formatSequence(95)
			f.interruptSequence(content)
			f.execute("ALTER TABLE t " + change)
			f.requireImport(content, Options{}, 65, 30)
			require.Equal(t, "95 95", f.queryText("SELECT COUNT(*), COUNT(DISTINCT n) FROM t"))
		})
	}
}

func TestResumeWithVersion1Keys(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	const tuples = "(1,NULL),(2,1),(3,2),(4,3),(5,4),(6,5),(7,6),(8,7),(9,8),(10,9)"
	digest := sha256.Sum256([]byte("`" + f.queryText("SELECT DATABASE()") + "`.`t`\n`n`\n`previous`\n" + tuples + ","))
	f.db.SetMaxOpenConns(1)
	f.execute(fmt.Sprintf("SET idempotency_key = 'import/v1/0/%x'", digest))
	f.execute("INSERT INTO t VALUES " + tuples)
	f.requireImport(formatSequence(25), Options{}, 15, 10)
	f.requireImport(formatSequence(25), Options{}, 0, 25)
	f.requireImport(formatSequence(25), Options{Restarts: true}, 25, 0)
	f.requireImport(formatSequence(25), Options{}, 0, 25)
	require.Equal(t, "50 25 25", f.queryText(summaryQuery))
}

func TestEmptyKeyColumnDoesNotPermitStartingOver(t *testing.T) {
	f, content := newFixture(t, "id INT AUTO_INCREMENT PRIMARY KEY, status TEXT"), "id,status\n,open\n,open\n"
	f.requireImport(content, Options{}, 2, 0)
	f.execute("UPDATE t SET status = 'paid'")
	_, err := f.importFile(content, Options{})
	require.ErrorContains(t, err, "changed or removed")
	require.Equal(t, "2", f.queryText("SELECT COUNT(*) FROM t"))
}

func TestNewRowInTruncatedTableIsNoEarlierImport(t *testing.T) {
	f, content := newFixture(t, "n INT PRIMARY KEY, previous INT"), formatSequence(25)
	f.requireImport(content, Options{}, 25, 0)
	for _, row := range []string{"(1, 99)", "(2, 1)"} {
		f.execute("TRUNCATE t")
		f.execute("INSERT INTO t VALUES " + row)
		_, err := f.importFile(content, Options{})
		require.ErrorContains(t, err, "changed or removed", row)
	}
}

func TestChangedFileDoesNotDuplicateRows(t *testing.T) {
	f, content := newFixture(t, "n INT, previous FLOAT"), formatSequence(25)
	f.requireImport(content, Options{}, 25, 0)
	for _, changed := range []string{formatSequence(40), formatSequence(23), strings.Replace(content, "\n1,\n", "\n1,7\n", 1), strings.Replace(content, "15,14\n", "", 1)} {
		_, err := f.importFile(changed, Options{})
		require.ErrorContains(t, err, "another version of this file")
		require.Equal(t, "25 25 25", f.queryText(summaryQuery))
	}
	f.requireImport(formatSequence(40), Options{Restarts: true}, 40, 0)
}

func TestOverlapOutsideSampleDoesNotDuplicateRows(t *testing.T) {
	var prependedRows strings.Builder
	for index := range sampleRowCount {
		fmt.Fprintf(&prependedRows, "%d,0\n", 100+index)
	}
	for name, testCase := range map[string]struct{ update, content string }{
		"prepended rows": {content: strings.Replace(formatSequence(25), "\n", "\n"+prependedRows.String(), 1)},
		"updated rows":   {update: "UPDATE t SET previous = 0 WHERE n > 20", content: formatSequence(40)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "n INT, previous INT")
			f.requireImport(formatSequence(25), Options{}, 25, 0)
			if testCase.update != "" {
				f.execute(testCase.update)
			}
			if _, err := f.importFile(testCase.content, Options{}); err != nil {
				require.ErrorContains(t, err, "another version of this file")
			}
			var violation error
			if duplicateCount := f.queryText("SELECT COUNT(*) - COUNT(DISTINCT n) FROM t"); duplicateCount != "0" {
				violation = fmt.Errorf("the import duplicated %s rows", duplicateCount)
			}
			bugtest.ExpectFailure(t, "journal/bugs/import-duplicates-changed-file.md", violation)
		})
	}
}

func TestResumeWithIdenticalRows(t *testing.T) {
	f, content := newFixture(t, "n INT"), "n\n"+strings.Repeat("1\n", 35)+"37\n"
	f.interruptSequence(content)
	f.requireImport(content, Options{}, 6, 30)
}

func TestStaleNodeDoesNotChooseKeys(t *testing.T) {
	f := newFixture(t, "id INT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE, previous INT")
	f.node.IsStale.Store(true)
	// This dry run sends no INSERT, so only the search for an earlier import can fail.
	_, err := f.importFile(formatSequence(5), Options{IsDryRun: true, retryTimeout: time.Millisecond})
	require.ErrorContains(t, err, "stale")
}

func TestInterruptedRestartNamesItsKey(t *testing.T) {
	f, content := newFixture(t, "n INT, previous INT"), formatSequence(5)
	f.requireImport(content, Options{}, 5, 0)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	f.ctx = ctx
	f.node.BeforeCommit.Store(new(func() error {
		interrupt()
		return txn.ErrOverloaded
	}))
	_, err := f.importFile(content, Options{Restarts: true})
	require.Regexp(t, `LEDGER_OUTCOME\('import/v2/1/\w+'\) returns not_committed, repeat the same command`, err)
}

func TestUpdateAboveServerLimitIsSplit(t *testing.T) {
	// Ten rows exceed the limit of 8 MiB for a transaction.
	f := newFixture(t, "n INT PRIMARY KEY, previous INT, padding MEDIUMTEXT DEFAULT (REPEAT('x', 900000))")
	f.requireImport(formatSequence(12), Options{UpdatesExisting: true}, 12, 0)
	require.Equal(t, "12 12 12", f.queryText(summaryQuery))
	f.execute("TRUNCATE t")
	_, err := f.importFile(formatSequence(12), Options{})
	bugtest.ExpectFailure(t, "journal/bugs/import-update-fails-on-wide-rows.md", err)
}

func TestOtherColumnMappingIsNotSkipped(t *testing.T) {
	const rows = "1,1\n1,2\n1,3\n"
	f := newFixture(t, "origin INT, destination INT")
	f.requireImport("origin,destination\n"+rows, Options{}, 3, 0)
	_, err := f.importFile("destination,origin\n"+rows, Options{})
	require.ErrorContains(t, err, "into other columns")
	f.requireImport("destination,origin\n"+rows, Options{Restarts: true}, 3, 0)
	require.Equal(t, "2", f.queryText("SELECT COUNT(*) FROM t WHERE origin > destination"))
}

func TestRefilledTableIsNoEarlierImport(t *testing.T) {
	for name, content := range map[string]string{"distinct rows": "n\n1\n2\n3\n", "identical rows": "n\n1\n1\n1\n"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "n INT")
			f.requireImport(content, Options{}, 3, 0)
			f.execute("TRUNCATE t")
			f.execute("INSERT INTO t VALUES (1), (7), (8), (9)")
			_, err := f.importFile(content, Options{})
			require.ErrorContains(t, err, "changed or removed")
			f.requireImport(content, Options{Restarts: true}, 3, 0)
		})
	}
}

func TestRowsMissingOutsideSampleAreNotSkipped(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	f.requireImport(formatSequence(25), Options{}, 25, 0)
	f.execute(fmt.Sprintf("DELETE FROM t WHERE n > %d", sampleRowCount))
	var violation error
	if _, err := f.importFile(formatSequence(25), Options{}); err != nil {
		require.ErrorContains(t, err, "changed or removed")
	} else if rowCount := f.queryText("SELECT COUNT(*) FROM t"); rowCount != "25" {
		violation = fmt.Errorf("the import succeeded with %s rows in the table, expected 25", rowCount)
	}
	bugtest.ExpectFailure(t, "journal/bugs/import-skips-rows-outside-sample.md", violation)
}

func TestResumeAfterFloatWidening(t *testing.T) {
	f, content := newFixture(t, "n INT, latitude FLOAT"), "n,latitude\n"+strings.Repeat("1,59.3293235\n", 35)+"37,0\n"
	f.interruptSequence(content)
	f.execute("ALTER TABLE t MODIFY latitude DOUBLE")
	_, violation := f.importFile(content, Options{})
	if rowCount := f.queryText("SELECT COUNT(*) FROM t"); violation == nil && rowCount != "36" {
		violation = fmt.Errorf("the table has %s rows, expected 36", rowCount)
	}
	bugtest.ExpectFailure(t, "journal/bugs/import-duplicates-after-float-widening.md", violation)
}

func TestVersion1ImporterSkipsCommittedRows(t *testing.T) {
	f := newFixture(t, "n INT")
	f.requireImport("n\n1\n2\n", Options{}, 2, 0)
	// An importer that has only version 1 keys sends this key and statement.
	digest := sha256.Sum256([]byte("`" + f.queryText("SELECT DATABASE()") + "`.`t`\n`n`\n(1),(2),"))
	f.db.SetMaxOpenConns(1)
	f.execute(fmt.Sprintf("SET idempotency_key = 'import/v1/0/%x'", digest))
	f.execute("INSERT INTO t VALUES (1),(2)")
	var violation error
	if rowCount := f.queryText("SELECT COUNT(*) FROM t"); rowCount != "2" {
		violation = fmt.Errorf("the table has %s rows, expected 2", rowCount)
	}
	bugtest.ExpectFailure(t, "journal/bugs/previous-importer-duplicates-rows.md", violation)
}

func TestResumeWithRepeatedRowAfterRename(t *testing.T) {
	f, content := newFixture(t, "n INT, previous INT"), formatSequence(38)+"2,1\n"
	f.interruptSequence(content)
	f.execute("ALTER TABLE t RENAME COLUMN previous TO previous_")
	_, err := f.importFile(content, Options{})
	if err != nil {
		require.ErrorContains(t, err, "Unknown column")
	}
	bugtest.ExpectFailure(t, "journal/bugs/import-cannot-resume-after-rename.md", err)
}
