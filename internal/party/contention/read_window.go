package contention

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// slotTolerance is how late a slot may be before a reader concludes that the slots have ended.
	slotTolerance = 100 * time.Millisecond
	// The exposure is the 90th percentile of the last exposureSampleCount readers.
	exposureSampleCount    = 32
	exposureReportInterval = 250 * time.Millisecond
)

// readWindow times reads of contended columns so that their commits are ordered before the next write slot.
// It compares only this node's own clock readings. It is safe for concurrent use.
type readWindow struct {
	leader Leader
	// exposure is the time.Duration from such a read to the outcome of its commit, or 0 if there has been none.
	exposure atomic.Int64

	mutex       sync.Mutex
	samples     [exposureSampleCount]time.Duration
	sampleCount int
	reportTime  time.Time
}

// findCurrentSlot returns the last slot, or nil if no further one is expected.
func (window *readWindow) findCurrentSlot() *lease.Slot {
	if slot := window.leader.GetLastSlot(); slot != nil && time.Since(slot.EndTime) < slot.Period+slotTolerance {
		return slot
	}
	return nil
}

func (window *readWindow) hasTimeAfter(slot *lease.Slot) bool {
	exposure := time.Duration(window.exposure.Load())
	return exposure != 0 && time.Since(slot.EndTime)+exposure < slot.Period
}

// isOpen reports whether a read at height may proceed.
func (window *readWindow) isOpen(height proof.Height) bool {
	slot := window.findCurrentSlot()
	return slot == nil || slot.Height <= height && window.hasTimeAfter(slot)
}

// waitUntilOpen returns the height that the reader needs. It waits for the next slot, and if that starts too short a period, for a long one.
func (window *readWindow) waitUntilOpen(ctx context.Context) proof.Height {
	slot, start := window.findCurrentSlot(), time.Now()
	if slot == nil {
		return 0
	}
	exposure := time.Duration(window.exposure.Load())
	for isOpen := window.hasTimeAfter(slot); !isOpen; {
		if exposure != 0 && exposure >= slot.Period {
			window.renewReport()
		}
		previous := slot
		waitForSignal(ctx, slot.Superseded, slot.Period+slotTolerance-time.Since(slot.EndTime))
		slot = window.leader.GetLastSlot()
		// The leader may need a round trip to learn of the exposure, and one of the previous release has no long periods.
		isOpen = slot == previous || exposure < slot.Period || exposure > lease.MaxExposure || time.Since(start) > lease.MaxLongSlotInterval
	}
	return slot.Height
}

// renewReport keeps the leader granting long periods.
func (window *readWindow) renewReport() {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.reportExposure()
}

func (window *readWindow) recordExposure(sample time.Duration) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.samples[window.sampleCount%exposureSampleCount] = sample
	window.sampleCount++
	window.reportExposure()
}

// reportExposure needs the mutex and a sample.
func (window *readWindow) reportExposure() {
	if time.Since(window.reportTime) < exposureReportInterval {
		return
	}
	sorted := slices.Sorted(slices.Values(window.samples[:min(window.sampleCount, exposureSampleCount)]))
	exposure := sorted[(len(sorted)-1)*9/10]
	window.reportTime = time.Now()
	window.exposure.Store(int64(exposure))
	window.leader.ReportExposure(exposure)
}
