package diskspace

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// From targetShare of the usable bytes on, a node evicts its oldest data.
	targetShare = 0.7
	// The levels of a limit come earlier by its headroom, for the writes that are already under way, such as a merge.
	headroomDivisor, maxHeadroomBytes = 4, 3 << 29
	fileSystemBlockBytes              = 4096
	// pausePerFile keeps the measurements within about 5% of a core.
	pausePerFile         = 50 * time.Microsecond
	minLimitPollInterval = 10 * time.Millisecond
)

// These subdirectories count toward the disk, but not toward a limit. Neither can move to the archive, so a node would wait for their space forever.
const (
	// BranchDirectoryName keeps the batches that fork recoveries have abandoned.
	BranchDirectoryName = "branches"
	// DamagedStateDirectoryName holds a state that could not be repaired, until its replacement is complete.
	DamagedStateDirectoryName = "state.damaged"
)

// measureDirectory skips excludedNames, and the files that vanish meanwhile.
func measureDirectory(fileSystem vfs.FS, directory string, excludedNames ...string) (byteCount uint64, fileCount int) {
	names, _ := fileSystem.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(excludedNames, name) })
	fileCount = len(names)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		info, err := fileSystem.Stat(path)
		if err != nil {
			continue
		}
		byteCount += (uint64(info.Size()) + fileSystemBlockBytes - 1) / fileSystemBlockBytes * fileSystemBlockBytes
		if info.IsDir() {
			childBytes, childCount := measureDirectory(fileSystem, path)
			byteCount, fileCount = byteCount+childBytes, fileCount+childCount
		}
	}
	return byteCount, fileCount
}

func (monitor *Monitor) getUsableBytes() uint64 {
	return monitor.maxBytes - min(monitor.maxBytes/headroomDivisor, maxHeadroomBytes)
}

// measureLimit returns the usage of a disk that the limit stands for, and the time until the next measurement.
func (monitor *Monitor) measureLimit() (vfs.DiskUsage, time.Duration) {
	usedBytes, fileCount := measureDirectory(monitor.fs, monitor.directory, BranchDirectoryName, DamagedStateDirectoryName)
	monitor.usedBytes.Store(usedBytes)
	usedBytes = monitor.GetUsedBytes()
	usableBytes := monitor.getUsableBytes()
	usage := vfs.DiskUsage{TotalBytes: monitor.maxBytes, UsedBytes: usedBytes, AvailBytes: usableBytes - min(usedBytes, usableBytes)}
	// Eviction follows the measurements, so they are more frequent than the levels need.
	pause := time.Duration(float64(usage.AvailBytes) / maxBytesPerSecond / 8 * float64(time.Second))
	return usage, max(pause, minLimitPollInterval, time.Duration(fileCount)*pausePerFile)
}

// admitBytes waits for the next measurement if the bytes since the last one could use up the headroom.
func (monitor *Monitor) admitBytes(ctx context.Context, byteCount uint64) error {
	const stepsPerHeadroom = 8
	if monitor.maxBytes == 0 {
		return nil
	}
	usableBytes, measured := monitor.getUsableBytes(), monitor.measured.Changed()
	maxBytes := (usableBytes-min(monitor.GetUsedBytes(), usableBytes))/2 + (monitor.maxBytes-usableBytes)/stepsPerHeadroom
	if monitor.admittedBytes.Add(byteCount)-byteCount < maxBytes {
		return nil
	}
	select {
	case <-measured:
		monitor.admittedBytes.Add(byteCount)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetUsedBytes returns the size of the directory with the temporary files, or 0 without a limit.
func (monitor *Monitor) GetUsedBytes() uint64 {
	if monitor.maxBytes == 0 {
		return 0
	}
	return monitor.usedBytes.Load() + monitor.temporaryBytes.Load()
}

// GetUrgency returns 0 up to the target size of the directory, and grows to 1 at the level Low.
func (monitor *Monitor) GetUrgency() float64 {
	switch {
	case monitor.GetLevel() >= Low:
		return 1
	case monitor.maxBytes == 0:
		return 0
	}
	usableBytes := float64(monitor.getUsableBytes())
	targetBytes, lowBytes := targetShare*usableBytes, usableBytes-float64(monitor.maxBytes/lowDivisor)
	return min(max(float64(monitor.GetUsedBytes())-targetBytes, 0)/(lowBytes-targetBytes), 1)
}

func (monitor *Monitor) newLimitError() error {
	return fmt.Errorf("%w: data_dir has %d MiB that cannot move to the archive now, so storage.max_local_mib=%d is too low, or the archive is failing or too slow",
		ErrFull, monitor.GetUsedBytes()>>20, monitor.maxBytes>>20)
}
