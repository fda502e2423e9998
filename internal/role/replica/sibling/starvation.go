package sibling

import (
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

// A node that its host seldom runs delays every commit of its party, but may never reach lateTimeout. Its siblings
// look just as late to it, so acknowledgements cannot tell which node is slow. Each node times its own timer instead.
const (
	starvationSampleInterval = 50 * time.Millisecond
	maxTimerDelay            = 40 * time.Millisecond
	// starvationSampleCount is the excess of late samples that starts starvation, and of on-time ones that ends it.
	starvationSampleCount = 16
)

// starvationDetector classifies timer delays. The zero value is not starved.
type starvationDetector struct {
	lateExcess int
	isStarved  bool
}

func (detector *starvationDetector) addSample(timerDelay time.Duration) {
	if timerDelay > maxTimerDelay {
		detector.lateExcess = min(detector.lateExcess+1, starvationSampleCount)
	} else {
		detector.lateExcess = max(detector.lateExcess-1, 0)
	}
	detector.isStarved = detector.lateExcess == starvationSampleCount || detector.isStarved && detector.lateExcess > 0
}

// IsStarved reports whether this process has lately waited long for a CPU. It then keeps itself detached.
func (group *Group) IsStarved() bool { return group.isStarved.Load() }

// detectStarvation runs until ctx ends. A healthy node with an idle ledger takes no samples.
func (group *Group) detectStarvation(ctx context.Context) {
	var detector starvationDetector
	for {
		if detector.lateExcess == 0 {
			select {
			case <-group.batchApplied.Changed():
			case <-ctx.Done():
			}
		}
		start := time.Now()
		if notify.Sleep(ctx, starvationSampleInterval) != nil {
			return
		}
		detector.addSample(time.Since(start) - starvationSampleInterval)
		if group.isStarved.Swap(detector.isStarved) != detector.isStarved {
			group.config.Logger.Warn("CPU starvation changed", "is_starved", detector.isStarved)
			group.changed.Broadcast()
		}
	}
}
