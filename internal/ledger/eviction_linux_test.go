package ledger_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vinterhall/vinterdb/internal/durable"
	"github.com/vinterhall/vinterdb/internal/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
)

func countCachedPages(t *testing.T, path string) uint64 {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	var statistics unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &statistics, 0); err != nil {
		t.Skip("cachestat is not available:", err)
	}
	return statistics.Cache
}

func TestOldSegmentsLeaveThePageCacheAfterWritesAndScrubs(t *testing.T) {
	const segmentBytes, batchCount = 3 << 20, 16
	options := newOptions(vfs.Default)
	options.Directory, options.SegmentBytes = t.TempDir(), segmentBytes
	probePath, segmentPath := filepath.Join(t.TempDir(), "probe"), filepath.Join(options.Directory, filepath.Base(firstSegmentPath))
	require.NoError(t, durable.WriteFile(vfs.Default, probePath, make([]byte, segmentBytes)))
	require.NoError(t, durable.EvictCachedPages(vfs.Default, probePath, segmentBytes))
	if countCachedPages(t, probePath) > 0 {
		t.Skip("this file system ignores eviction advice")
	}
	store := openStore(t, options)
	for range batchCount {
		ledgertest.CommitBatch(t, store, nil, make([]byte, 1<<20))
		require.NoError(t, store.Sync())
	}
	// The kernel may keep a few pages that are in use.
	isEvicted := func() bool { return countCachedPages(t, segmentPath)*uint64(os.Getpagesize()) < segmentBytes/2 }
	require.Eventually(t, isEvicted, 30*time.Second, time.Millisecond)
	for height := proof.Height(1); height <= batchCount; height++ {
		_, err := store.VerifyBatch(height, store.Checkpoint())
		require.NoError(t, err)
	}
	require.True(t, isEvicted())
	require.Positive(t, countCachedPages(t, filepath.Join(options.Directory, "0000000005.segment")))
}
