package state

import (
	"iter"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxPreloadCount is the most versions that one call of PreloadVersions reads.
const MaxPreloadCount = 1024

// PreloadVersions reads versions and their live bits from disk into the caches, so that a later Writer does
// not wait for them. The indexes are untrusted. Errors are left for that Writer to find.
func (store *Store) PreloadVersions(versions iter.Seq2[table.ID, proof.VersionIndex]) {
	// The versions that this process wrote last are almost always cached, and reading them twice would only cost CPU time.
	const recentVersionCount = 1 << 17
	type location struct {
		table *tableStore
		index uint64
	}
	var locations []location
	snapshot := store.Snapshot()
	for id, index := range versions {
		if counts := snapshot.getCounts(id); uint64(index) < counts.versionCount &&
			(uint64(index)+recentVersionCount < counts.versionCount || uint64(index) < counts.table.initialCount) {
			locations = append(locations, location{counts.table, uint64(index)})
			if len(locations) == MaxPreloadCount {
				break
			}
		}
	}
	_ = runTasks(len(locations), maxConcurrentReads, store.IsDiskSlow(), func(number int) error {
		target, index := locations[number].table, locations[number].index
		if isLive, _ := target.bitmap.IsSet(index); !isLive {
			return nil
		}
		cursor := target.log.NewCursor()
		cursor.MaxLength = maxSpeculativeLength
		_, _ = cursor.ReadRecord(index)
		return nil
	})
}
