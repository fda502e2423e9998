package lease

import (
	"maps"
	"slices"
)

// lockReporter tracks how a node's locked rows differ from those that it has reported. It is not safe for concurrent use.
type lockReporter struct {
	// Each locked row is in one of reported and unreported.
	reported, unreported map[ID]struct{}
	// unlocked were reported as locked and have been released since.
	unlocked []ID
}

func newLockReporter() *lockReporter {
	return &lockReporter{reported: map[ID]struct{}{}, unreported: map[ID]struct{}{}}
}

func (reporter *lockReporter) setLocked(id ID, isLocked bool) {
	if isLocked {
		reporter.unreported[id] = struct{}{}
		return
	}
	delete(reporter.unreported, id)
	if _, isReported := reporter.reported[id]; isReported {
		delete(reporter.reported, id)
		reporter.unlocked = append(reporter.unlocked, id)
	}
}

func (reporter *lockReporter) hasChanges() bool {
	return len(reporter.unreported)+len(reporter.unlocked) > 0
}

// resetReported makes the next report list all locked rows, for a new connection.
func (reporter *lockReporter) resetReported() {
	maps.Copy(reporter.unreported, reporter.reported)
	clear(reporter.reported)
	reporter.unlocked = nil
}

// sendReport sends the changes, and then the answer to pollNumber. Rows beyond maxReportedLocks wait for a later report.
func (reporter *lockReporter) sendReport(send func(*message), pollNumber uint64) {
	var locked []ID
	for id := range reporter.unreported {
		if len(reporter.reported) == maxReportedLocks {
			break
		}
		delete(reporter.unreported, id)
		reporter.reported[id], locked = struct{}{}, append(locked, id)
	}
	for ids := range slices.Chunk(reporter.unlocked, MaxRequestSize) {
		send(&message{kind: kindRowsUnlocked, ids: ids})
	}
	for ids := range slices.Chunk(locked, MaxRequestSize) {
		send(&message{kind: kindRowsLocked, ids: ids})
	}
	reporter.unlocked = nil
	send(&message{kind: kindReportEnd, count: pollNumber})
}
