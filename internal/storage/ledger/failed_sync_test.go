package ledger_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestRecoveryRewritesTheBytesOfAFailedSync(t *testing.T) {
	const segmentBytes = 16 << 10
	// The larger body ends the segment, so the sync that fails can be that of either segment.
	for _, test := range []struct{ bodyBytes, failingSegment int }{{10, 1}, {segmentBytes, 1}, {segmentBytes, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			fileSystem := crashfs.NewWritebackFS()
			options := ledger.Options{FS: fileSystem, Directory: "/ledger", Genesis: prooftest.NewGenesis(3, 1, 3), SyncsEachBatch: true, SegmentBytes: segmentBytes}
			store, err := ledger.Open(options)
			require.NoError(t, err)
			fileSystem.FailNextSync(fmt.Sprint(test.failingSegment, ".segment"))
			expected := ledgertest.BuildBatch(store, nil, make([]byte, test.bodyBytes))
			require.NoError(t, store.Append(expected))
			require.ErrorIs(t, store.Sync(), syscall.EIO)
			require.NoError(t, store.Close())

			store, err = ledger.Open(options)
			require.NoError(t, err)
			ledgertest.CommitBatch(t, store, nil, []byte("body"))
			require.NoError(t, store.Sync())
			require.EqualValues(t, 2, store.SyncedHeight())
			require.NoError(t, fileSystem.EvictPageCache())

			// The first store stays open, as after a crash, so recovery scans the segments again.
			reopened, err := ledger.Open(options)
			require.NoError(t, err)
			actual, err := reopened.ReadEncodedBatch(1)
			require.NoError(t, err)
			require.Equal(t, expected.Encoded, actual)
			require.EqualValues(t, 2, reopened.Height())
			require.NoError(t, reopened.Close())
			require.NoError(t, store.Close())
		})
	}
}
