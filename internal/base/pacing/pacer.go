// Package pacing spreads background work over time. At full speed such work takes a core for seconds, on all
// nodes at once, which leaves a busy node with a backlog of transactions.
package pacing

import "time"

// A Pacer works for at least minQuantum of each period, which is a fifth of a core.
const (
	minQuantum = 500 * time.Microsecond
	period     = 2500 * time.Microsecond
)

// Pacer paces one goroutine. The zero value always pauses.
type Pacer struct {
	// CanPause, if set, reports whether the work may take several times as long.
	CanPause func() bool
	// GetUrgency, if set, shortens the pauses in proportion, until there are none at 1. Work that needs more than the
	// minimum then settles at its need, instead of alternating between falling behind and full speed.
	GetUrgency func() float64

	quantumEnd time.Time
}

// PauseIfDue is called between steps of work that are much shorter than a millisecond.
func (pacer *Pacer) PauseIfDue() {
	if time.Until(pacer.quantumEnd) > 0 {
		return
	}
	pause := pacer.computePause()
	if !pacer.quantumEnd.IsZero() {
		time.Sleep(pause)
	}
	pacer.quantumEnd = time.Now().Add(period - pause)
}

func (pacer *Pacer) computePause() time.Duration {
	switch {
	case pacer.CanPause != nil && !pacer.CanPause():
		return 0
	case pacer.GetUrgency == nil:
		return period - minQuantum
	}
	return time.Duration(float64(period-minQuantum) * (1 - min(max(pacer.GetUrgency(), 0), 1)))
}

// ExtendPause returns the pause of work that nothing waits for, such as a scrub. While isReplayLagging, which may be nil, returns true, that
// work leaves nine tenths of its time to replay. It does not stop, because a node can lag for hours.
func ExtendPause(pause time.Duration, isReplayLagging func() bool) time.Duration {
	const lagFactor = 10
	if isReplayLagging != nil && isReplayLagging() {
		return lagFactor * pause
	}
	return pause
}
