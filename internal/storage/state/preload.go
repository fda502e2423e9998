package state

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
)

// preloadPredecessors reads the uncached versions that the versions [first, end) have replaced, in parallel. It leaves
// errors for the next reader.
func (target *tableStore) preloadPredecessors(first, end uint64) {
	if !target.store.IsDiskSlow() {
		return
	}
	var uncached []uint64
	reader, probe := target.newVersionReader(), target.log.NewCursor()
	probe.Limits = recordlog.Limits{MaxLength: maxSpeculativeLength, IsCacheOnly: true}
	for index := first; index < end && reader.readVersion(index) == nil; index++ {
		if previous := uint64(reader.version.Previous); reader.version.HasPrevious && previous < first {
			if _, err := probe.ReadRecord(previous); errors.Is(err, appendfile.ErrNotCached) {
				uncached = append(uncached, previous)
			}
		}
	}
	_ = runTasks(len(uncached), maxConcurrentReads, true, func(ordinal int) error {
		cursor := target.log.NewCursor()
		cursor.MaxLength = maxSpeculativeLength
		_, _ = cursor.ReadRecord(uncached[ordinal])
		return nil
	})
}
