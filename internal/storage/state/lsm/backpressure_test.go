package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Nearly ascending keys produce this layout, which Pebble has no reason to compact.
func TestChainOfOverlappingCommitsDoesNotWaitForACompaction(t *testing.T) {
	for _, expectedDepth := range []uint64{2, 5} {
		db := openDB(t, vfs.NewMem(), "index", 1<<20)
		for height := range uint64(2 * maxOverlapDepth) {
			require.NoError(t, db.Commit(height+1, func(writer *Writer) {
				for offset := range expectedDepth {
					writer.Set(Space{0: 1}, encodeKey(height+offset), nil)
				}
			}))
		}
		require.Greater(t, db.pebble.Metrics().Levels[0].Sublevels, int32(maxOverlapDepth))
		require.EqualValues(t, expectedDepth, db.overlapDepth.Load())
	}
}
