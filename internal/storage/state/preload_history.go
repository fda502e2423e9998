package state

import (
	"math"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// HistoryReader reads the versions of keys from the newest to the oldest. Each names the next, so once many have come from the
// archive, it follows the chains below several anchors in parallel. The zero value with a Store is usable.
type HistoryReader struct {
	Store     *Store
	coldCount int
	// The versions in table from preloadedFirst on are preloaded.
	table          *tableStore
	preloadedFirst uint64
}

// ReadPrevious returns the predecessor of a version that has one.
func (history *HistoryReader) ReadPrevious(id table.ID, version *proof.Version) (Version, error) {
	const minColdCount, coldVersionsPerChain = 8, 2
	target, index := history.Store.Snapshot().getCounts(id).table, uint64(version.Previous)
	if target != nil && target.log.IsOnlyCold(index) {
		if history.coldCount++; history.coldCount >= minColdCount && (target != history.table || index < history.preloadedFirst) {
			history.table, history.preloadedFirst = target, target.preloadChains(version.Key, index, min(history.coldCount/coldVersionsPerChain, maxConcurrentReads))
		}
	}
	return history.Store.ReadVersion(id, version.Previous)
}

// preloadChains caches the versions of key from newest down to the chainCount-th anchor below it, and returns the index after that
// anchor, or 0. It leaves errors for the next reader.
func (target *tableStore) preloadChains(key []byte, newest uint64, chainCount int) (first uint64) {
	const maxChainLength = 4 * anchorInterval
	var anchors entryIterator
	bounds := Range{Lower: appendAnchorKey(nil, key, 0), Upper: appendAnchorKey(nil, key, newest), IsReverse: true, ignoresSpans: true}
	anchors.open(target.store, newSpace(spaceAnchor, target.id, 0), bounds, maxHeight, math.MaxUint64)
	ends := []uint64{newest + 1}
	for len(ends) <= chainCount && anchors.next() {
		ends = append(ends, anchors.item.Version+1)
	}
	if anchors.close(); len(ends) <= chainCount {
		ends = append(ends, 0)
	}
	_ = runTasks(len(ends)-1, maxConcurrentReads, true, func(chain int) error {
		reader := target.newVersionReader()
		reader.cursor.MaxLength = maxSpeculativeLength
		for index, length := ends[chain]-1, 0; index >= ends[chain+1] && length < maxChainLength; index, length = uint64(reader.version.Previous), length+1 {
			if !target.log.IsOnlyCold(index) || reader.readVersion(index) != nil || !reader.version.HasPrevious {
				break
			}
		}
		return nil
	})
	return ends[len(ends)-1]
}
