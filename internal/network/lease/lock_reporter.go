package lease

import (
	"maps"
	"slices"
)

// lockReporter tracks how a node's locked rows differ from those that it has reported. It is not safe for concurrent use.
type lockReporter struct {
	// Each locked row is in one of ordinary and bulk. In a full report, ordinary rows replace bulk rows.
	ordinary, bulk lockSet
	// unlocked were reported as locked and have been released or replaced since.
	unlocked []ID
}

// lockSet has each of its rows in one of reported and unreported.
type lockSet struct{ reported, unreported map[ID]struct{} }

func newLockSet() lockSet { return lockSet{map[ID]struct{}{}, map[ID]struct{}{}} }

func newLockReporter() *lockReporter {
	return &lockReporter{ordinary: newLockSet(), bulk: newLockSet()}
}

func (reporter *lockReporter) setLocked(id ID, isLocked bool) {
	if wasReported := reporter.removeRow(id); isLocked {
		reporter.ordinary.addRow(id, wasReported)
	} else if wasReported {
		reporter.unlocked = append(reporter.unlocked, id)
	}
}

func (reporter *lockReporter) addBulkLock(id ID) { reporter.bulk.addRow(id, reporter.removeRow(id)) }

func (reporter *lockReporter) removeRow(id ID) (wasReported bool) {
	return reporter.ordinary.removeRow(id) || reporter.bulk.removeRow(id)
}

func (set lockSet) addRow(id ID, isReported bool) {
	if isReported {
		set.reported[id] = struct{}{}
	} else {
		set.unreported[id] = struct{}{}
	}
}

func (set lockSet) removeRow(id ID) (wasReported bool) {
	_, wasReported = set.reported[id]
	delete(set.reported, id)
	delete(set.unreported, id)
	return wasReported
}

func (reporter *lockReporter) hasChanges() bool {
	return len(reporter.ordinary.unreported)+len(reporter.bulk.unreported)+len(reporter.unlocked) > 0
}

// resetReported makes the next report list all locked rows, for a new connection.
func (reporter *lockReporter) resetReported() {
	for _, set := range []lockSet{reporter.ordinary, reporter.bulk} {
		maps.Copy(set.unreported, set.reported)
		clear(set.reported)
	}
	reporter.unlocked = nil
}

// moveRows moves at most maxCount rows from source to destination, and returns them.
func moveRows(destination, source map[ID]struct{}, maxCount int) (moved []ID) {
	for id := range source {
		if len(moved) >= maxCount {
			break
		}
		delete(source, id)
		destination[id], moved = struct{}{}, append(moved, id)
	}
	return moved
}

// sendReport sends the changes, and then the answer to pollNumber. Rows beyond maxReportedLocks wait for a later report.
func (reporter *lockReporter) sendReport(send func(*message), pollNumber uint64) {
	ordinary, bulk := reporter.ordinary, reporter.bulk
	locked := moveRows(ordinary.reported, ordinary.unreported, maxReportedLocks-len(ordinary.reported))
	if freeCount := maxReportedLocks - len(ordinary.reported) - len(bulk.reported); freeCount >= 0 {
		locked = append(locked, moveRows(bulk.reported, bulk.unreported, freeCount)...)
	} else {
		reporter.unlocked = append(reporter.unlocked, moveRows(bulk.unreported, bulk.reported, -freeCount)...)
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
