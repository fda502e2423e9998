package diskspace

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
)

const (
	marginBytes = 1024
	totalBytes  = 16 * marginBytes
)

// smallDisk counts the reserve file and otherBytes as used.
type smallDisk struct {
	vfs.FS
	otherBytes atomic.Uint64
}

func (disk *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	availableBytes := totalBytes - disk.otherBytes.Load()
	if info, err := disk.Stat(ReserveFileName); err == nil {
		availableBytes -= uint64(info.Size())
	}
	return vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: totalBytes}, nil
}

// setAvailableBytes returns after the next poll.
func (disk *smallDisk) setAvailableBytes(expected uint64) {
	usage, _ := disk.GetDiskUsage("")
	disk.otherBytes.Add(usage.AvailBytes - expected)
	time.Sleep(maxPollInterval)
	synctest.Wait()
}

func startMonitor(t *testing.T, disk vfs.FS) *Monitor {
	monitor := Open(disk, "", 0, slog.New(slog.DiscardHandler))
	go monitor.Run(t.Context())
	return monitor
}

func TestLevelsFollowTheFreeSpaceWithHysteresis(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &smallDisk{FS: vfs.NewMem()}
		monitor := startMonitor(t, disk)
		for _, step := range []struct {
			availableBytes uint64
			expected       Level
		}{
			{1638, Normal}, {1637, Low}, {1535, Critical}, {1024, Critical}, {1023, Full}, {1151, Full}, {1152, Critical},
			{767, FetchingStopped}, {511, ReplayStopped}, {0, ReplayStopped}, {640, FetchingStopped}, {2000, Normal},
		} {
			disk.setAvailableBytes(step.availableBytes)
			require.Equal(t, step.expected, monitor.GetLevel(), "available_bytes=%d", step.availableBytes)
			require.Equal(t, step.expected >= Full, monitor.Check() != nil)
		}
	})
}

func TestLimitCountsTheFilesOfTheDirectory(t *testing.T) {
	const mebibyte = 1 << 20
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll("data/state", 0o700))
	monitor := Open(disk, "data", 64*mebibyte, slog.New(slog.DiscardHandler))
	for _, step := range []struct {
		mebibytes              int
		expectedLevel          Level
		minUrgency, maxUrgency float64
	}{{30, Normal, 0, 0}, {38, Normal, 0.5, 0.6}, {45, Full, 1, 1}, {47, ReplayStopped, 1, 1}, {10, Normal, 0, 0}} {
		require.NoError(t, durable.WriteFile(disk, "data/state/file", make([]byte, step.mebibytes*mebibyte-mebibyte/8)))
		monitor.measureUsage()
		require.Equal(t, step.expectedLevel, monitor.GetLevel(), step)
		require.True(t, step.minUrgency <= monitor.GetUrgency() && monitor.GetUrgency() <= step.maxUrgency, monitor.GetUrgency())
		if step.expectedLevel >= Full {
			require.ErrorContains(t, monitor.Check(), "storage.max_local_mib=64 is too low")
		}
	}

	// Batches that could fill the directory wait for a measurement.
	require.NoError(t, monitor.WaitForSpace(t.Context(), 30*mebibyte))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, monitor.WaitForSpace(canceled, 1), context.Canceled)
	monitor.measureUsage()
	require.NoError(t, monitor.WaitForSpace(canceled, 1))
}

func TestLimitExcludesAbandonedBranchesAndADamagedState(t *testing.T) {
	const maxBytes = 1 << 20
	disk := vfs.NewMem()
	for _, name := range []string{BranchDirectoryName, DamagedStateDirectoryName} {
		require.NoError(t, disk.MkdirAll("data/"+name, 0o700))
		require.NoError(t, durable.WriteFile(disk, "data/"+name+"/file", make([]byte, maxBytes)))
	}
	require.Equal(t, Normal, Open(disk, "data", maxBytes, slog.New(slog.DiscardHandler)).GetLevel())
}

func TestWaitForSpaceEndsWhenSpaceReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, result := &smallDisk{FS: vfs.NewMem()}, make(chan error, 1)
		monitor := startMonitor(t, disk)
		disk.setAvailableBytes(0)
		go func() { result <- monitor.WaitForSpace(t.Context(), 0) }()
		disk.setAvailableBytes(700)
		require.Empty(t, result)
		disk.setAvailableBytes(1000)
		require.NoError(t, <-result)
		require.ErrorIs(t, monitor.Check(), ErrFull)
	})
}

func TestReserveIsReleasedOnlyByAStartOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &smallDisk{FS: vfs.NewMem()}
		hasReserve := func() bool {
			_, err := disk.Stat(ReserveFileName)
			return err == nil
		}
		startMonitor(t, disk)
		disk.setAvailableBytes(9 * marginBytes)
		require.False(t, hasReserve())
		disk.setAvailableBytes(7 * marginBytes)
		startMonitor(t, disk)
		disk.setAvailableBytes(0)
		require.True(t, hasReserve())

		restarted := startMonitor(t, disk)
		require.False(t, hasReserve())
		require.Equal(t, float64(marginBytes/reserveDivisor)/totalBytes, restarted.GetFreeRatio())
		disk.setAvailableBytes(4 * marginBytes)
		require.True(t, hasReserve())
	})
}

func TestUnknownUsageIsNormal(t *testing.T) {
	require.Equal(t, Normal, Open(vfs.NewMem(), "", 0, slog.New(slog.DiscardHandler)).GetLevel())
}

func TestDiskWithSpaceForTheLimitIsNotLow(t *testing.T) {
	usage := vfs.DiskUsage{TotalBytes: 250 << 30, AvailBytes: 24 << 30}
	require.Equal(t, Low, new(Monitor).computeLevel(usage, Normal))
	limited := &Monitor{maxBytes: 20 << 30}
	require.Equal(t, Normal, limited.computeLevel(usage, Normal))
	usage.AvailBytes = 2<<30 - 1
	require.Equal(t, Low, limited.computeLevel(usage, Normal))
}
