package importer

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/cli"
)

// hookedFile calls beforeRead before each read.
type hookedFile struct {
	io.ReaderAt
	beforeRead func()
}

func (file hookedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file.beforeRead()
	return file.ReaderAt.ReadAt(buffer, offset)
}

// The importer reads the file after the definition, so the node is stale only for the definition.
func TestStaleDefinitionIsNotUsed(t *testing.T) {
	f, content := newFixture(t, "n INT, previous INT"), strings.NewReader(formatSequence(5))
	f.node.IsStale.Store(true)
	file := io.NewSectionReader(hookedFile{content, func() { f.node.IsStale.Store(false) }}, 0, content.Size())
	_, err := Run(f.ctx, f.node.FormatDSN(f.user, f.password), file, Options{Table: "t", Progress: cli.NewProgress(io.Discard), retryTimeout: time.Millisecond})
	require.ErrorContains(t, err, "stale")
	require.Equal(t, "0", f.queryText("SELECT COUNT(*) FROM t"))
}

// The first run's COMMIT is in flight during the schema change and the second run.
func TestOverlappingRunsWithDifferentDefinitionsImportEachRowOnce(t *testing.T) {
	for _, change := range []string{"MODIFY previous DECIMAL(14,4)", "MODIFY previous DECIMAL(10,2) FIRST", "RENAME COLUMN previous TO PREVIOUS"} {
		t.Run(change, func(t *testing.T) {
			f, content := newFixture(t, "n INT, previous DECIMAL(10,2)"), formatSequence(25)
			f.node.BeforeKeyedCommit.Store(new(func() error {
				f.node.BeforeKeyedCommit.Store(nil)
				_, err := f.db.Exec("ALTER TABLE t " + change)
				assert.NoError(t, err)
				_, err = f.importFile(content, Options{})
				assert.NoError(t, err)
				return nil
			}))
			_, err := f.importFile(content, Options{})
			require.Equal(t, "25 25 25", f.queryText(summaryQuery))
			require.ErrorContains(t, err, "changed after the import started")
			f.requireImport(content, Options{}, 0, 25)
		})
	}
}

func TestImportContinuesAfterHarmlessSchemaChange(t *testing.T) {
	for change, commitNumber := range map[string]int32{"ADD note INT FIRST": 1, "MODIFY previous DECIMAL(14,4)": 2} {
		t.Run(change, func(t *testing.T) {
			f := newFixture(t, "n INT, previous DECIMAL(10,2)")
			var commitCount atomic.Int32
			f.node.BeforeKeyedCommit.Store(new(func() (err error) {
				if commitCount.Add(1) == commitNumber {
					_, err = f.db.Exec("ALTER TABLE t " + change)
				}
				return err
			}))
			f.requireImport(formatSequence(25), Options{}, 25, 0)
		})
	}
}

func TestSchemaChangesOfOtherTablesDoNotAbortImport(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	var commitCount atomic.Int32
	f.node.BeforeKeyedCommit.Store(new(func() error {
		_, err := f.db.Exec(fmt.Sprintf("CREATE TABLE other%d (n INT)", commitCount.Add(1)))
		return err
	}))
	f.requireImport(formatSequence(5), Options{retryTimeout: time.Second}, 5, 0)
}

// importUnderTemporaryDefinition imports 25 rows between the widening of a column and its reversal.
func importUnderTemporaryDefinition(t *testing.T) *fixture {
	f := newFixture(t, "n INT, previous DECIMAL(10,2)")
	for range 20 { // The bisection for the CREATE TABLE does not reach the later heights.
		f.execute("INSERT INTO t VALUES (0, 0)")
	}
	f.execute("ALTER TABLE t MODIFY previous DECIMAL(14,4)")
	f.requireImport(formatSequence(25), Options{chunkRows: 25}, 25, 0)
	f.execute("ALTER TABLE t MODIFY previous DECIMAL(10,2)")
	return f
}

func TestSkippedComparisonFindsImportUnderRevertedDefinition(t *testing.T) {
	f, options := importUnderTemporaryDefinition(t), Options{SkipsComparison: true, chunkRows: 25}
	f.requireImport(formatSequence(25), options, 0, 25)
	f.requireImport(formatSequence(30), options, 5, 25)
	f.requireImport(formatSequence(30), options, 0, 30)
}

func TestImportWithoutSelectMissesRevertedDefinition(t *testing.T) {
	f := importUnderTemporaryDefinition(t)
	f.user, f.password = "clerk", "long-enough-password"
	f.execute("CREATE USER clerk IDENTIFIED BY '" + f.password + "'")
	f.execute("GRANT INSERT ON t TO clerk")
	report, err := f.importFile(formatSequence(25), Options{SkipsComparison: true, chunkRows: 25})
	require.NoError(t, err)
	if report.RowCount > 0 {
		err = fmt.Errorf("%d rows were imported again", report.RowCount)
	}
	bugtest.ExpectFailure(t, "journal/bugs/import-misses-reverted-definition.md", err)
}

func TestImportReadsTheHistoryOfADatabaseWithADot(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	f.execute("CREATE DATABASE `acme.com` POLICY (SELECT BY ALL)")
	f.execute("CREATE TABLE `acme.com`.t LIKE t")
	f.execute("INSERT INTO `acme.com`.t VALUES (0, 0)")
	f.requireImport(formatSequence(25), Options{Table: "`acme.com`.t"}, 25, 0)
	f.requireImport("n,previous\n26,25\n", Options{Table: "`acme.com`.t", SkipsComparison: true}, 1, 0)
}

func TestStaleNodeThatLacksTheDatabaseIsRetried(t *testing.T) {
	f := newFixture(t, "n INT")
	config, err := mysql.ParseDSN(f.node.FormatDSN(f.user, f.password))
	require.NoError(t, err)
	config.DBName = ""
	f.proxyDSN = config.FormatDSN()
	_, err = f.importFile("n\n1\n", Options{})
	require.ErrorContains(t, err, "the DSN names no database")

	f.node.IsStale.Store(true)
	_, err = f.importFile("n\n1\n", Options{Table: "missing.t", retryTimeout: time.Millisecond})
	require.Regexp(t, `after \d+ attempts: .* is stale`, err)
}

func TestStaleNodeThatLacksTheGrantIsRetried(t *testing.T) {
	f := newFixture(t, "n INT")
	f.execute("CREATE USER clerk IDENTIFIED BY 'long-enough-password'")
	config, err := mysql.ParseDSN(f.node.FormatDSN("clerk", "long-enough-password"))
	require.NoError(t, err)
	options := Options{Table: config.DBName + ".t", retryTimeout: time.Millisecond}
	config.DBName = ""
	f.proxyDSN = config.FormatDSN()
	f.node.IsStale.Store(true)
	_, err = f.importFile("n\n1\n", options)
	require.Regexp(t, `after \d+ attempts: .* is stale`, err)
}
