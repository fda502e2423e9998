package state

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minSlowReadTime separates reads that reach a device from those that the page cache answers.
	minSlowReadTime = 50 * time.Microsecond
	// maxMonitoredReadBytes excludes the reads of merges and scrubs, which are slow because of their size.
	maxMonitoredReadBytes = 32 << 10
	// averagedReadCount is the inverse weight of a read in the moving average.
	averagedReadCount = 32
	// maxAveragedReadTime keeps one read that waited for a core from making the disk slow.
	maxAveragedReadTime = 8 * minSlowReadTime
	// From an average of minDoubtedReadTime on, a read that the page cache answers counts as instant, because only a lack of
	// CPU time has slowed it. No single read raises a lower average to that of a slow disk.
	minDoubtedReadTime = minSlowReadTime / 5
	remotePeriod       = 10 * time.Second
)

// diskMonitor is a file system that notices slow reads.
type diskMonitor struct {
	vfs.FS
	// slowReadTime is the total duration of the slow reads that have ended.
	slowReadTime atomic.Int64
	// averageReadTime may lose concurrent updates.
	averageReadTime atomic.Int64
	// isRemote is set for remotePeriod after a read from the archive, which fast local reads must not average out.
	isRemote atomic.Bool
}

type monitoredFile struct {
	vfs.File
	monitor *diskMonitor
}

func (monitor *diskMonitor) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := monitor.FS.Open(name, options...)
	// Only a lack of CPU time slows a read from memory.
	if _, isInMemory := monitor.FS.(*vfs.MemFS); err != nil || isInMemory {
		return file, err
	}
	return monitoredFile{file, monitor}, nil
}

func (file monitoredFile) ReadAt(destination []byte, offset int64) (int, error) {
	if len(destination) > maxMonitoredReadBytes {
		return file.File.ReadAt(destination, offset)
	}
	monitor, startTime := file.monitor, time.Now()
	// Only the operating system's own files have their content at the same offsets of their descriptor.
	if time.Duration(monitor.averageReadTime.Load()) >= minDoubtedReadTime && monitor.FS == vfs.Default &&
		offset >= 0 && readFromPageCache(file.Fd(), destination, offset) {
		monitor.recordRead(0)
		return len(destination), nil
	}
	length, err := file.File.ReadAt(destination, offset)
	monitor.recordRead(time.Since(startTime))
	return length, err
}

func (monitor *diskMonitor) recordRead(readTime time.Duration) {
	average := monitor.averageReadTime.Load()
	monitor.averageReadTime.Store(average + (int64(min(readTime, maxAveragedReadTime))-average)/averagedReadCount)
	if readTime >= minSlowReadTime {
		monitor.slowReadTime.Add(int64(readTime))
	}
}

// IsDiskSlow reports whether the last reads took so long that the next ones are worth other goroutines.
func (store *Store) IsDiskSlow() bool { return store.disk.isSlow() }

func (monitor *diskMonitor) isSlow() bool {
	return time.Duration(monitor.averageReadTime.Load()) >= minSlowReadTime/2 || monitor.isRemote.Load()
}

// recordRemoteRead follows a read that has waited for the archive.
func (monitor *diskMonitor) recordRemoteRead() {
	monitor.slowReadTime.Add(int64(remotePeriod)) // Any wait that it overlaps counts in full.
	if monitor.isRemote.CompareAndSwap(false, true) {
		time.AfterFunc(remotePeriod, func() { monitor.isRemote.Store(false) })
	}
}

// StallTimer tells whether an operation has waited for the disk.
type StallTimer struct {
	StartTime    time.Time
	monitor      *diskMonitor
	slowReadTime int64
}

// StartStallTimer precedes the operation.
func (store *Store) StartStallTimer() StallTimer {
	return StallTimer{time.Now(), &store.disk, store.disk.slowReadTime.Load()}
}

// GetStallTime returns the time since the start if that is long enough for a slow read and the disk is slow, and otherwise 0. It is at most
// the duration of the slow reads that have ended meanwhile, so that a wait for a core does not count because of another goroutine's read.
func (timer StallTimer) GetStallTime() time.Duration {
	readTime := time.Duration(timer.monitor.slowReadTime.Load() - timer.slowReadTime)
	if readTime == 0 || !timer.monitor.isSlow() {
		return 0
	}
	if elapsed := time.Since(timer.StartTime); elapsed >= minSlowReadTime {
		return min(elapsed, readTime)
	}
	return 0
}
