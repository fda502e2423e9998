package ordering

import (
	"time"

	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/proof"
)

// stageTimer derives a log node's commit stages from the heights of its ledger.
type stageTimer struct {
	trace *committrace.Trace
	// queuedSince is the arrival of the first submission after the batch at height, or zero.
	queuedSince time.Time
	height      proof.Height
	// One batch at a time is timed until its checkpoint. timedHeight is 0 in between.
	timedHeight proof.Height
	appendTime  time.Time
}

func (timer *stageTimer) observeSubmission(arrivalTime time.Time) {
	if timer.queuedSince.IsZero() {
		timer.queuedSince = arrivalTime
	}
}

func (timer *stageTimer) observeHeights(height, checkpointHeight proof.Height) {
	if timer.timedHeight != 0 && checkpointHeight >= timer.timedHeight {
		timer.trace.Observe(committrace.Replicate, time.Since(timer.appendTime))
		timer.timedHeight = 0
	}
	if height == timer.height {
		return
	}
	if !timer.queuedSince.IsZero() {
		timer.trace.Observe(committrace.Batch, time.Since(timer.queuedSince))
	}
	timer.height, timer.queuedSince = height, time.Time{}
	if timer.timedHeight == 0 && height > checkpointHeight {
		timer.timedHeight, timer.appendTime = height, time.Now()
	}
}
