package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// minConnectionCount admits the importer's probe, one connection for reads and one for writes.
const minConnectionCount = 3

func startLimitedNode(t *testing.T, columns string) *fixture {
	return startNodeWithLimit(t, columns, minConnectionCount)
}

func startNodeWithLimit(t *testing.T, columns string, maxConnections int) *fixture {
	network := sqltest.NewNetwork(t, nil)
	unlimited := newNodeFixture(t, network.StartNode(1, nil))
	unlimited.execute("CREATE TABLE t (" + columns + ")")
	limited := newNodeFixture(t, network.StartNode(1, func(config *sql.Config) { config.MaxConnections = maxConnections }))
	limited.db = unlimited.db
	return limited
}

// The file has one chunk, so the result does not depend on the order in which chunks connect.
func TestFencesNeedNoAdditionalConnection(t *testing.T) {
	content := formatSequence(10)
	// A table with a primary key needs no fences.
	startLimitedNode(t, "n INT PRIMARY KEY, previous INT").requireImport(content, Options{}, 10, 0)
	startLimitedNode(t, "n INT, previous INT").requireImport(content, Options{retryTimeout: time.Second}, 10, 0)
}

func TestLaterChunkDoesNotTakeTheLastConnection(t *testing.T) {
	f := startLimitedNode(t, "n INT PRIMARY KEY, previous INT")
	f.requireImport(formatSequence(100), Options{}, 100, 0)
	require.Equal(t, "100 100 100", f.queryText(summaryQuery))
}

func TestFencesOnTheTransactionsConnectionExcludeAnotherSplit(t *testing.T) {
	const smallPoolBytes, largePoolBytes = 350_000, 8 << 20
	checkOverlappingRuns(t, largePoolBytes, smallPoolBytes, minConnectionCount)
	checkOverlappingRuns(t, smallPoolBytes, largePoolBytes, minConnectionCount)
}

func TestRetryingChunkGetsAConnection(t *testing.T) {
	// The node refuses the first chunk's commit until the second chunk's INSERT has raised the AUTO_INCREMENT counter.
	importWithRetry := func(connectionCount int) error {
		f := startNodeWithLimit(t, "n INT AUTO_INCREMENT PRIMARY KEY, previous INT", connectionCount)
		schema := f.node.Store().Snapshot().Catalog().FindSchema(f.queryText("SELECT DATABASE()"), "t")
		f.node.BeforeKeyedCommit.Store(new(func() error {
			if nextID, err := f.node.PeekAutoIncrement(schema.ID); err != nil || nextID > 20 {
				return err
			}
			return txn.ErrOverloaded
		}))
		_, err := f.importFile(formatSequence(20), Options{retryTimeout: 3 * time.Second})
		return err
	}
	require.NoError(t, importWithRetry(minConnectionCount+1))
	err := importWithRetry(minConnectionCount)
	if err != nil {
		require.EqualValues(t, 1040, sqlclient.GetErrorNumber(err), err)
	}
	bugtest.ExpectFailure(t, "journal/bugs/import-retry-lacks-a-connection.md", err)
}
