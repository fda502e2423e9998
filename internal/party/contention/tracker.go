package contention

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const maxKeyCount = 1024

// Key is a row whose writes have aborted other transactions.
type Key struct {
	Table      table.ID
	Key        []byte
	AbortCount uint64
	// LastPosition is that of the transaction that won the newest conflict.
	LastPosition proof.Position
}

type trackedRow struct {
	table table.ID
	key   string
}

// Tracker counts the aborts of all parties by key. When it is full it keeps the half with the most
// aborts. The zero value is ready, and safe for concurrent use.
type Tracker struct {
	mutex sync.Mutex
	keys  map[trackedRow]*Key
}

// CountConflicts records the conflicts among the outcomes of a batch.
func (tracker *Tracker) CountConflicts(outcomes []proof.Outcome) {
	for index := range outcomes {
		if outcomes[index].Code == proof.OutcomeConflict {
			tracker.countConflict(&outcomes[index])
		}
	}
}

func (tracker *Tracker) countConflict(outcome *proof.Outcome) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	entry := tracker.keys[trackedRow{outcome.Table, string(outcome.Key)}]
	if entry == nil {
		if len(tracker.keys) == maxKeyCount {
			for _, evicted := range tracker.sortKeys()[maxKeyCount/2:] {
				delete(tracker.keys, trackedRow{evicted.Table, string(evicted.Key)})
			}
		} else if tracker.keys == nil {
			tracker.keys = map[trackedRow]*Key{}
		}
		entry = &Key{Table: outcome.Table, Key: slices.Clone(outcome.Key)}
		tracker.keys[trackedRow{outcome.Table, string(outcome.Key)}] = entry
	}
	entry.AbortCount++
	entry.LastPosition = outcome.WinningPosition
}

func (tracker *Tracker) sortKeys() []*Key {
	return slices.SortedFunc(maps.Values(tracker.keys), func(left, right *Key) int {
		return cmp.Or(cmp.Compare(right.AbortCount, left.AbortCount), cmp.Compare(right.LastPosition, left.LastPosition))
	})
}

// ListKeys returns the tracked keys in descending order of AbortCount.
func (tracker *Tracker) ListKeys() (keys []Key) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, entry := range tracker.sortKeys() {
		keys = append(keys, *entry)
	}
	return keys
}
