// Package diskspace watches the free space of a node's data directory, so that the node prunes, refuses and
// stops writing before a write fails, and resumes by itself.
package diskspace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

// Level is how full a disk is. Each level includes the measures of those before it.
type Level int32

// The levels. The margin is a sixteenth of the disk, and at most maxMarginBytes.
const (
	Normal Level = iota
	// Low is below a tenth of the disk, or of the limit if that is smaller. A replica node keeps little history.
	Low
	// Critical is below 1.5 margins. A replica node keeps only the history that it needs.
	Critical
	// Full is below the margin. The node refuses writes, and is not ready.
	Full
	// FetchingStopped is below 3/4 of the margin. The node stores no more batches.
	FetchingStopped
	// ReplayStopped is below half of the margin. Until then replay continues, because only replayed batches can be pruned.
	ReplayStopped
)

const (
	lowDivisor     = 10
	maxMarginBytes = 1 << 30
	// minLimitWithReserve keeps the reserve file a small part of a limit.
	minLimitWithReserve = 32 * maxReserveBytes
	// The monitor polls as often as a writer of maxBytesPerSecond requires, within these bounds.
	maxBytesPerSecond                = 500 << 20
	minPollInterval, maxPollInterval = 50 * time.Millisecond, 2 * time.Second
)

// ErrFull is the cause of the errors of Monitor.Check.
var ErrFull = errors.New("the disk is almost full")

// Monitor is safe for concurrent use. On a file system that reports no usage, its level stays Normal.
type Monitor struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
	reserve   reserveFile
	// maxBytes is the limit of the directory, or 0. The two levels belong to the goroutine that measures.
	maxBytes              uint64
	diskLevel, limitLevel Level

	level   atomic.Int32
	usage   atomic.Pointer[vfs.DiskUsage]
	changed notify.Signal
	// admittedBytes counts the arguments of WaitForSpace since measured was last signaled.
	admittedBytes atomic.Uint64
	measured      notify.Signal
	// isLimitFull says that the limit causes the level Full.
	isLimitFull atomic.Bool
	// usedBytes is the measured size of the directory, which lacks temporaryBytes.
	usedBytes, temporaryBytes atomic.Uint64
}

// Open measures the disk of directory. If that is full, it releases the reserve file, so that the node can start and prune.
// Unless maxBytes is 0, the levels also apply to the size of directory, as if it had a disk of about that size.
func Open(fs vfs.FS, directory string, maxBytes uint64, logger *slog.Logger) *Monitor {
	monitor := &Monitor{fs: fs, maxBytes: maxBytes, directory: directory, logger: logger, reserve: newReserveFile(fs, directory, logger)}
	monitor.usage.Store(new(vfs.DiskUsage))
	if monitor.measureUsage(); monitor.diskLevel >= Full {
		monitor.reserve.release()
		monitor.measureUsage()
	}
	return monitor
}

// Run keeps the level current until ctx ends.
func (monitor *Monitor) Run(ctx context.Context) {
	for pause := minPollInterval; notify.Sleep(ctx, pause) == nil; {
		pause = monitor.measureUsage()
		if monitor.maxBytes == 0 || monitor.maxBytes >= minLimitWithReserve {
			monitor.reserve.createIfDue(*monitor.usage.Load())
		}
	}
}

// measureUsage returns the time until the next measurement.
func (monitor *Monitor) measureUsage() time.Duration {
	if usage, err := monitor.fs.GetDiskUsage(monitor.directory); err == nil { // Otherwise the last measurement stays in force.
		monitor.usage.Store(&usage)
		monitor.diskLevel = monitor.computeLevel(usage, monitor.diskLevel)
	}
	pause := choosePollInterval(*monitor.usage.Load())
	if monitor.maxBytes > 0 {
		usage, limitPause := monitor.measureLimit()
		monitor.limitLevel = monitor.computeLevel(usage, monitor.limitLevel)
		monitor.isLimitFull.Store(monitor.limitLevel >= Full)
		pause = min(pause, limitPause)
	}
	if previous, level := monitor.GetLevel(), max(monitor.diskLevel, monitor.limitLevel); level != previous {
		monitor.level.Store(int32(level))
		monitor.changed.Broadcast()
		if (level >= Full) != (previous >= Full) {
			monitor.logger.Warn("disk space changed", "is_full", level >= Full, "available_bytes", monitor.usage.Load().AvailBytes, "error", monitor.Check())
		}
	}
	monitor.admittedBytes.Store(0)
	monitor.measured.Broadcast()
	return pause
}

func computeMargin(usage vfs.DiskUsage) uint64 { return min(usage.TotalBytes/16, maxMarginBytes) }

// computeLevel leaves a level only an eighth of the margin above its threshold, so that it does not alternate.
func (monitor *Monitor) computeLevel(usage vfs.DiskUsage, previous Level) Level {
	margin, lowBytes := computeMargin(usage), min(usage.TotalBytes, cmp.Or(monitor.maxBytes, usage.TotalBytes))/lowDivisor
	thresholds := [...]uint64{Low: lowBytes, Critical: margin * 3 / 2, Full: margin, FetchingStopped: margin * 3 / 4, ReplayStopped: margin / 2}
	for level := ReplayStopped; level > Normal; level-- {
		if usage.AvailBytes < thresholds[level] || level <= previous && usage.AvailBytes < thresholds[level]+margin/8 {
			return level
		}
	}
	return Normal
}

func choosePollInterval(usage vfs.DiskUsage) time.Duration {
	if usage.TotalBytes == 0 {
		return maxPollInterval
	}
	seconds := (float64(usage.AvailBytes) - float64(computeMargin(usage))) / maxBytesPerSecond
	return max(time.Duration(min(seconds, maxPollInterval.Seconds())*float64(time.Second)), minPollInterval)
}

// GetLevel returns the level of the last measurement.
func (monitor *Monitor) GetLevel() Level { return Level(monitor.level.Load()) }

// Changed returns a channel that is closed when the level changes.
func (monitor *Monitor) Changed() <-chan struct{} { return monitor.changed.Changed() }

// GetTotalBytes returns the limit or else the size of the disk, or 0 if that is unknown.
func (monitor *Monitor) GetTotalBytes() uint64 {
	return cmp.Or(monitor.maxBytes, monitor.usage.Load().TotalBytes)
}

// GetFreeRatio returns the available share of the disk, or NaN if that is unknown.
func (monitor *Monitor) GetFreeRatio() float64 {
	usage := monitor.usage.Load()
	return float64(usage.AvailBytes) / float64(usage.TotalBytes)
}

// Check returns an error from the level Full on. The node must then refuse new writes.
func (monitor *Monitor) Check() error {
	if monitor.GetLevel() < Full {
		return nil
	}
	if monitor.isLimitFull.Load() {
		return monitor.newLimitError()
	}
	usage := monitor.usage.Load()
	return fmt.Errorf("%w: %d bytes are available in data_dir, and writes resume at %d", ErrFull, usage.AvailBytes, computeMargin(*usage)*9/8)
}

// WaitForSpace returns nil once the node may store byteCount more bytes of batches.
func (monitor *Monitor) WaitForSpace(ctx context.Context, byteCount int) error {
	if err := monitor.admitBytes(ctx, uint64(byteCount)); err != nil {
		return err
	}
	return monitor.WaitUntilBelow(ctx, FetchingStopped)
}

// WaitUntilBelow returns nil once the disk's level is below level.
func (monitor *Monitor) WaitUntilBelow(ctx context.Context, level Level) error {
	for monitor.GetLevel() >= level {
		changed := monitor.Changed()
		if monitor.GetLevel() < level {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
