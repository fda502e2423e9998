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

func TestSchemaChangesOfOtherTablesDoNotAbortImport(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	sibling := f.startSibling(nil).db
	var commitCount atomic.Int32
	f.node.BeforeCommit.Store(new(func() error {
		_, err := sibling.Exec(fmt.Sprintf("CREATE TABLE other%d (n INT)", commitCount.Add(1)))
		return err
	}))
	f.requireImport(formatSequence(5), Options{retryTimeout: time.Second}, 5, 0)
}

func TestImportIntoADatabaseWithADot(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	f.execute("CREATE DATABASE `acme.com` POLICY (SELECT BY ALL)")
	f.execute("CREATE TABLE `acme.com`.t LIKE t")
	f.execute("INSERT INTO `acme.com`.t VALUES (0, 0)")
	f.requireImport(formatSequence(25), Options{Table: "`acme.com`.t"}, 25, 0)
	f.requireImport("n,previous\n26,25\n", Options{Table: "`acme.com`.t", Name: "other.csv"}, 1, 0)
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

// The first run's COMMIT is in flight during the schema change and the second run.
func TestOverlappingRunsWithDifferentDefinitionsImportEachRowOnce(t *testing.T) {
	for _, change := range []string{"MODIFY previous DECIMAL(14,4)", "MODIFY previous DECIMAL(10,2) FIRST", "RENAME COLUMN previous TO PREVIOUS"} {
		t.Run(change, func(t *testing.T) {
			f, content := newFixture(t, "n INT, previous DECIMAL(10,2)"), formatSequence(25)
			f.runBeforeCommit(1, func() {
				_, err := f.db.Exec("ALTER TABLE t " + change)
				assert.NoError(t, err)
				_, err = f.importFile(content, Options{})
				assert.NoError(t, err)
			})
			if _, err := f.importFile(content, Options{}); err != nil {
				require.ErrorContains(t, err, "after the import started")
			}
			require.Equal(t, "25 25 25", f.queryText(summaryQuery))
			f.requireImport(content, Options{}, 0, 25)
		})
	}
}

func TestSchemaChangeDuringImport(t *testing.T) {
	for statement, expectedSummary := range map[string]string{
		"ALTER TABLE t ADD note INT FIRST":                     "25 25 25",
		"ALTER TABLE t ADD KEY (n)":                            "25 25 25",
		"ALTER TABLE t MODIFY previous DECIMAL(10,1)":          "10 10 10",
		"ALTER TABLE t DROP previous, ADD previous DECIMAL(9)": "10 10 10",
		"TRUNCATE t": "0 0 -",
	} {
		t.Run(statement, func(t *testing.T) {
			f := newFixture(t, "n INT, previous DECIMAL(10,2)")
			f.runBeforeCommit(2, func() {
				_, err := f.db.Exec(statement)
				assert.NoError(t, err)
			})
			if _, err := f.importFile(formatSequence(25), Options{}); expectedSummary == "25 25 25" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "after the import started")
			}
			require.Equal(t, expectedSummary, f.queryText(summaryQuery))
		})
	}
}
