// Package pacing spreads background work over time. At full speed such work takes a core for seconds, on all
// nodes at once, which leaves a busy node with a backlog of transactions.
package pacing

import "time"

// A Pacer pauses for pauseDuration after each quantum of work, so it uses at most a fifth of a core.
const (
	quantum       = 500 * time.Microsecond
	pauseDuration = 2 * time.Millisecond
)

// Pacer paces one goroutine. The zero value always pauses.
type Pacer struct {
	// CanPause, if set, reports whether the work may take several times as long.
	CanPause func() bool

	quantumStart time.Time
}

// PauseIfDue is called between steps of work that are much shorter than a millisecond.
func (pacer *Pacer) PauseIfDue() {
	if time.Since(pacer.quantumStart) < quantum {
		return
	}
	if !pacer.quantumStart.IsZero() && (pacer.CanPause == nil || pacer.CanPause()) {
		time.Sleep(pauseDuration)
	}
	pacer.quantumStart = time.Now()
}
