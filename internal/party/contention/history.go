package contention

import (
	"sync/atomic"

	"github.com/vinterhall/vinterdb/proof/table"
)

// statementHistory predicts what a transaction does after a read, from what earlier ones did after the same read.
// A read is identified by its table, its columns and its statement's number, so literals and protocols make no difference.
// Collisions and lost updates only cause wrong predictions, so it needs no keys and no mutex.
type statementHistory struct {
	entries [1 << historyBits]historyEntry
}

const (
	historyBits = 12
	maxScore    = 8
)

// The scores of a historyEntry range from -maxScore to maxScore. They are 0 while nothing is known.
type historyEntry struct {
	// modificationScore is positive if the transaction usually writes what it read.
	modificationScore atomic.Int32
	// commitScore is negative if the transaction usually writes nothing.
	commitScore atomic.Int32
	// leaseCredit is hotRow.leaseCredit for a FOR UPDATE whose conflicts are on ever new rows, as at the head of a queue.
	leaseCredit atomic.Int32
}

func (history *statementHistory) getEntry(tableID table.ID, columns table.ColumnSet, statementNumber int, isLocking bool) *historyEntry {
	hash := ((uint64(tableID)*oddMultiplier^uint64(columns))*oddMultiplier ^ uint64(statementNumber)) * oddMultiplier
	if isLocking {
		hash = ^hash
	}
	return &history.entries[hash>>(64-historyBits)]
}

// recordTransaction weighs the two errors. A needless lock limits readers to one commit per round trip, and a missing
// lock or wait costs an abort. A needless wait costs only latency.
func (entry *historyEntry) recordTransaction(hasCommit, hasModified bool) {
	switch {
	case hasModified:
		addScore(&entry.modificationScore, 1)
	case hasCommit:
		addScore(&entry.modificationScore, -3)
	}
	if hasCommit {
		addScore(&entry.commitScore, 2*maxScore)
	} else {
		addScore(&entry.commitScore, -1)
	}
}

func (entry *historyEntry) addLeaseCredit(change int) {
	entry.leaseCredit.Store(int32(addLeaseCredit(int(entry.leaseCredit.Load()), change)))
}

func addScore(score *atomic.Int32, change int32) {
	current := score.Load()
	if next := min(max(current+change, -maxScore), maxScore); next != current {
		score.Store(next)
	}
}
