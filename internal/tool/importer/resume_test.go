package importer

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// interruptSequence imports the first 30 rows of content, which must have n = 37 in its fourth chunk.
func (f *fixture) interruptSequence(content string) {
	f.execute("ALTER TABLE t ADD CONSTRAINT allowed CHECK (n <> 37)")
	_, err := f.importFile(content, Options{})
	require.ErrorContains(f.t, err, "At least the 30 rows")
	f.execute("ALTER TABLE t DROP CHECK allowed")
}

func TestUpdateAboveServerLimitIsSplit(t *testing.T) {
	// Ten rows exceed the limit of 8 MiB for a transaction.
	f := newFixture(t, "n INT PRIMARY KEY, previous INT, padding MEDIUMTEXT DEFAULT (REPEAT('x', 900000))")
	f.requireImport(formatSequence(12), Options{UpdatesExisting: true}, 12, 0)
	require.Equal(t, "12 12 12", f.queryText(summaryQuery))
	f.execute("TRUNCATE t")
	f.requireImport(formatSequence(12), Options{}, 12, 0)
}

func TestStaleNodeReportsNoSkippedRows(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	f.requireImport(formatSequence(5), Options{}, 5, 0)
	f.node.IsStale.Store(true)
	_, err := f.importFile(formatSequence(5), Options{retryTimeout: time.Millisecond})
	require.ErrorContains(t, err, "stale")
}

func TestInterruptedRestartContinuesWithoutTheFlag(t *testing.T) {
	f, content := newFixture(t, "n INT, previous INT"), formatSequence(5)
	f.requireImport(content, Options{}, 5, 0)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	f.ctx = ctx
	f.runBeforeCommit(2, interrupt)
	_, err := f.importFile(content, Options{Restarts: true})
	require.ErrorContains(t, err, "repeat the command without --restart")
	f.ctx = t.Context()
	_, err = f.importFile(content, Options{})
	require.NoError(t, err)
	require.Equal(t, "10 5 5", f.queryText(summaryQuery))
}

func TestRowsOfACommitWithALostReplyAreCounted(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	f.node.LosesOutcomes.Store(true)
	report := f.requireImport(formatSequence(25), Options{}, 25, 0)
	require.Equal(t, "25 25 25", f.queryText(summaryQuery))
	require.Equal(t, f.node.Store().Height(), report.Height)
}

// A second run starts and ends while one of the first run's commits is in flight.
func TestOverlappingRunsWithDifferentSplitsImportEachRowOnce(t *testing.T) {
	for _, key := range []string{"", " PRIMARY KEY"} {
		for commitNumber := int32(1); commitNumber <= 3; commitNumber++ {
			f, content := newFixture(t, "n INT"+key+", previous INT"), formatSequence(45)
			sibling := f.startSibling(nil)
			f.runBeforeCommit(commitNumber, func() {
				_, err := sibling.importFile(content, Options{chunkRows: 7, LastLine: 34})
				assert.NoError(t, err)
			})
			ownCount := 10*int(commitNumber-1) + 12
			f.requireImport(content, Options{}, ownCount, 45-ownCount)
			require.Equal(t, "45 45 45", f.queryText(summaryQuery))
		}
	}
}

func TestOverlappingRunsUnderDifferentMemoryLimitsImportEachRowOnce(t *testing.T) {
	f, content := newFixture(t, "n INT, previous INT, padding TEXT"), formatSequence(8000)
	var runs errgroup.Group
	var importedCount atomic.Int64
	for _, limit := range []int64{256 << 10, 1 << 20, 64 << 20} {
		limited := f.startSibling(func(config *sql.Config) { config.Engine.QueryMemoryLimit = limit })
		runs.Go(func() error {
			report, err := limited.importFile(content, Options{chunkRows: 2000})
			if err == nil {
				importedCount.Add(int64(report.RowCount))
			}
			return err
		})
	}
	require.NoError(t, runs.Wait())
	require.Equal(t, "8000 8000 8000", f.queryText(summaryQuery))
	require.EqualValues(t, 8000, importedCount.Load())
}

func TestOverlappingRunOfAnotherFileStopsTheImport(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	sibling := f.startSibling(nil)
	f.runBeforeCommit(1, func() {
		_, err := sibling.importFile("n\n100\n", Options{})
		assert.NoError(t, err)
	})
	_, err := f.importFile(formatSequence(25), Options{})
	require.ErrorContains(t, err, "another run")
	require.Equal(t, "1 1 100", f.queryText(summaryQuery))
}

func TestRetryingChunkGetsAConnection(t *testing.T) {
	// The importer's probe, one connection for the progress row and one for the chunks.
	const minConnectionCount = 3
	f := newFixture(t, "n INT AUTO_INCREMENT PRIMARY KEY, previous INT").startSibling(func(config *sql.Config) { config.MaxConnections = minConnectionCount })
	var commitCount atomic.Int32
	f.node.BeforeCommit.Store(new(func() error {
		if commitCount.Add(1)%2 == 1 {
			return txn.ErrOverloaded
		}
		return nil
	}))
	f.requireImport(formatSequence(100), Options{}, 100, 0)
	require.Equal(t, "100 100 100", f.queryText(summaryQuery))
}

func TestProgressNeedsTheInsertPrivilegeAndIsEncrypted(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	f.requireImport(formatSequence(5), Options{}, 5, 0)
	const query = "SELECT IMPORT_PROGRESS('t', 'rows.csv')"
	require.Contains(t, f.queryText(query), "sha256")
	require.NotContains(t, f.queryText(fmt.Sprintf("SELECT HEX(FROM_BASE64(JSON_UNQUOTE(JSON_EXTRACT((%s), '$.token'))))", query)), fmt.Sprintf("%X", "sha256"))

	f.execute("CREATE USER reader IDENTIFIED BY 'a long password'")
	f.execute("GRANT SELECT ON t TO reader")
	f.user, f.password = "reader", "a long password"
	_, err := f.importFile(formatSequence(5), Options{})
	require.ErrorContains(t, err, "1142")

	otherSecret := f.startSibling(func(config *sql.Config) { config.Engine.PartySecret = []byte("another secret with at least 32 bytes") })
	_, err = otherSecret.importFile(formatSequence(5), Options{})
	require.ErrorContains(t, err, "another party secret")
	require.Equal(t, "5 5 5", f.queryText(summaryQuery))
}

func TestReadOnlyTransactionCannotSetProgress(t *testing.T) {
	f := newFixture(t, "n INT")
	conn, err := sqlclient.Dial(t.Context(), f.node.FormatDSN(f.user, f.password), sqlclient.Options{})
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Exec("START TRANSACTION READ ONLY")
	require.NoError(t, err)
	_, err = conn.Exec("SELECT SET_IMPORT_PROGRESS('t', 'rows.csv', '', 'value')")
	require.EqualValues(t, 1792, sqlclient.GetErrorNumber(err), "error: %v", err)
}
