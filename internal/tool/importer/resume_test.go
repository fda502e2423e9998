package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	for row, expected := range map[string]string{"(1, 99)": "Duplicate entry '1'", "(2, 1)": "Duplicate entry '2'"} {
		f.execute("TRUNCATE t")
		f.execute("INSERT INTO t VALUES " + row)
		_, err := f.importFile(content, Options{})
		require.ErrorContains(t, err, expected, row)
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
	for index := range 16 {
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
			_, err := f.importFile(testCase.content, Options{})
			require.ErrorContains(t, err, "another version of this file")
			require.Equal(t, "25 25 25", f.queryText(summaryQuery))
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
	require.Regexp(t, `LEDGER_OUTCOME\('import/v1/1/\w+'\) returns not_committed, repeat the same command`, err)
}

func TestUpdateAboveServerLimitIsSplit(t *testing.T) {
	// Ten rows exceed the limit of 8 MiB for a transaction.
	f := newFixture(t, "n INT PRIMARY KEY, previous INT, padding MEDIUMTEXT DEFAULT (REPEAT('x', 900000))")
	f.requireImport(formatSequence(12), Options{UpdatesExisting: true}, 12, 0)
	require.Equal(t, "12 12 12", f.queryText(summaryQuery))
	f.execute("TRUNCATE t")
	f.requireImport(formatSequence(12), Options{}, 12, 0)
}

func TestResumeInsideSplitChunk(t *testing.T) {
	f, content := newFixture(t, "n INT, previous INT, padding MEDIUMTEXT DEFAULT (REPEAT('x', 900000))"), formatSequence(12)
	f.execute("ALTER TABLE t ADD CONSTRAINT allowed CHECK (n <> 12)")
	_, err := f.importFile(content, Options{chunkRows: 12})
	require.ErrorContains(t, err, "At least the 8 rows")
	f.execute("ALTER TABLE t DROP CHECK allowed")
	f.requireImport(content, Options{chunkRows: 12}, 4, 8)
	f.requireImport(content, Options{chunkRows: 12}, 0, 12)
	require.Equal(t, "12 12 12", f.queryText(summaryQuery))
}

func TestOtherColumnMappingIsNotSkipped(t *testing.T) {
	const rows = "1,2\n1,3\n"
	f := newFixture(t, "origin INT, destination INT")
	f.requireImport("origin,destination\n"+rows, Options{}, 2, 0)
	f.requireImport("destination,origin\n"+rows, Options{}, 2, 0)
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
	f.execute("INSERT INTO t VALUES (99, 0)")
	f.execute("DELETE FROM t WHERE n = 99")
	f.requireImport(formatSequence(25), Options{}, 0, 25)
	f.execute("DELETE FROM t WHERE n = 25")
	_, err := f.importFile(formatSequence(25), Options{})
	require.ErrorContains(t, err, "changed or removed")
}

func TestRowsLostInSchemaChangeAreNotSkipped(t *testing.T) {
	for _, script := range []string{
		"ALTER TABLE t DROP previous; ALTER TABLE t ADD previous INT",
		"ALTER TABLE t DROP previous, ADD previous INT",
		"ALTER TABLE t ADD note INT DEFAULT 1; DELETE FROM t WHERE n = 25",
		"CREATE TABLE other LIKE t; INSERT INTO other VALUES (1, NULL); RENAME TABLE t TO archived, other TO t",
	} {
		t.Run(script, func(t *testing.T) {
			f := newFixture(t, "n INT, previous INT")
			f.requireImport(formatSequence(25), Options{}, 25, 0)
			for statement := range strings.SplitSeq(script, "; ") {
				f.execute(statement)
			}
			_, err := f.importFile(formatSequence(25), Options{})
			require.ErrorContains(t, err, "changed or removed")
		})
	}
}

func TestResumeAfterFloatWidening(t *testing.T) {
	f, content := newFixture(t, "n INT, latitude FLOAT"), "n,latitude\n"+strings.Repeat("1,59.3293235\n", 35)+"37,0\n"
	f.interruptSequence(content)
	f.execute("ALTER TABLE t MODIFY latitude DOUBLE")
	f.requireImport(content, Options{}, 6, 30)
	f.requireImport(content, Options{}, 0, 36)
	require.Equal(t, "36", f.queryText("SELECT COUNT(*) FROM t"))
}

func TestVersion1ImporterSkipsCommittedRows(t *testing.T) {
	f := newFixture(t, "n INT")
	f.requireImport("n\n1\n2\n", Options{}, 2, 0)
	// An importer that has only version 1 keys sends this key and statement.
	digest := sha256.Sum256([]byte("`" + f.queryText("SELECT DATABASE()") + "`.`t`\n`n`\n(1),(2),"))
	f.db.SetMaxOpenConns(1)
	f.execute("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'")
	f.execute(fmt.Sprintf("SET idempotency_key = 'import/v1/0/%x'", digest))
	f.execute("INSERT INTO `" + f.queryText("SELECT DATABASE()") + "`.`t` (`n`) VALUES (1),(2)")
	require.Equal(t, "2", f.queryText("SELECT COUNT(*) FROM t"))
}

func TestResumeWithRepeatedRowAfterRename(t *testing.T) {
	f, content := newFixture(t, "n INT, previous INT"), formatSequence(38)+"2,1\n"
	f.interruptSequence(content)
	f.execute("ALTER TABLE t RENAME COLUMN previous TO previous_")
	f.requireImport(content, Options{}, 9, 30)
}
