package importer

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestOverlappingRunsUnderDifferentMemoryLimitsImportEachRowOnce(t *testing.T) {
	content := formatSequence(4000)
	options := Options{chunkRows: defaultChunkRows, SkipsComparison: true}
	// The second run starts and ends directly before one of the first run's commits, which include its fences.
	for overlappedCommit := int32(1); ; overlappedCommit++ {
		network := sqltest.NewNetwork(t, nil)
		limited := newNodeFixture(t, network.StartNode(1, func(config *sql.Config) { config.Engine.QueryMemoryLimit = 256 << 10 }))
		sibling := newNodeFixture(t, network.StartNode(1, nil))
		sibling.execute("CREATE TABLE t (n INT, previous INT, padding TEXT)")
		var commitCount atomic.Int32
		limited.node.BeforeCommit.Store(new(func() error {
			if commitCount.Add(1) == overlappedCommit {
				_, err := sibling.importFile(content, options)
				assert.NoError(t, err)
			}
			return nil
		}))
		_, err := limited.importFile(content, options)
		require.NoError(t, err)
		require.Equal(t, "4000 4000 4000", sibling.queryText(summaryQuery), "overlappedCommit=%d", overlappedCommit)
		if commitCount.Load() < overlappedCommit {
			require.Greater(t, commitCount.Load(), int32(1), "expected a fence after error 3170")
			return
		}
	}
}
