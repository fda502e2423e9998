package importer

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
)

func TestOverlappingRunsWithDifferentSplitsImportEachRowOnce(t *testing.T) {
	// These pools admit transactions of 2, 4 and all 12 rows.
	poolSizes := []int64{350_000, 650_000, 8 << 20}
	for _, firstPoolBytes := range poolSizes {
		for _, secondPoolBytes := range poolSizes {
			t.Run(fmt.Sprint(firstPoolBytes, secondPoolBytes), func(t *testing.T) { checkOverlappingRuns(t, firstPoolBytes, secondPoolBytes, 0) })
		}
	}
}

// checkOverlappingRuns lets a second run commit one transaction while the first run's COMMIT is in flight.
// maxConnections, unless 0, limits each node.
func checkOverlappingRuns(t *testing.T, firstPoolBytes, secondPoolBytes int64, maxConnections int) {
	network := sqltest.NewNetwork(t, nil)
	startNode := func(poolBytes int64) *fixture {
		return newNodeFixture(t, network.StartNode(1, func(config *sql.Config) {
			config.Engine.MemoryPoolBytes, config.Engine.QueryMemoryLimit = poolBytes, 64<<20
			config.MaxConnections = cmp.Or(maxConnections, config.MaxConnections)
		}))
	}
	first, second := startNode(firstPoolBytes), startNode(secondPoolBytes)
	first.db = network.StartNode(1, nil).OpenDB("") // The test's queries must not count toward maxConnections.
	first.execute("CREATE TABLE t (n INT, previous INT, padding MEDIUMTEXT DEFAULT (REPEAT('x', 100000)))")
	content, options := formatSequence(12), Options{chunkRows: 12}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	second.ctx = ctx
	var firstCommitCount, secondCommitCount atomic.Int32
	second.node.BeforeKeyedCommit.Store(new(func() error {
		if secondCommitCount.Add(1) == 1 {
			return nil
		}
		interrupt()
		return txn.ErrOverloaded
	}))
	first.node.BeforeKeyedCommit.Store(new(func() error {
		if firstCommitCount.Add(1) == 1 {
			if _, err := second.importFile(content, options); err != nil {
				assert.ErrorIs(t, err, context.Canceled)
			}
		}
		return nil
	}))
	report, err := first.importFile(content, options)
	require.NoError(t, err)
	require.Equal(t, "12 12 12", first.queryText(summaryQuery))
	require.Positive(t, report.ResumedRowCount)
	require.Equal(t, 12, report.RowCount+report.ResumedRowCount)
	// A node releases closed connections asynchronously, so the repetition uses a new one.
	startNode(firstPoolBytes).requireImport(content, options, 0, 12)
}
