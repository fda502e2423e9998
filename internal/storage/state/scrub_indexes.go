package state

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof/table"
)

// unknownEntryCount is the cursor's entryCount for an index whose scan moved to a later height, because pruning
// overtook it. Its entries are still compared with their rows, but not counted.
const unknownEntryCount = math.MaxUint64

// scrubIndexes checks that each index has one entry per row. It holds no iterator while it is throttled.
func (pass *scrubPass) scrubIndexes() error {
	for cursor := &pass.cursor; ; {
		snapshot := pass.store.Snapshot()
		var err error
		switch {
		case snapshot.getCounts(cursor.table).table.isDiscarded() || snapshot.isExpiredKeyBucket(cursor.table): // Merges of base runs omit the latter.
			return nil
		case cursor.height == 0 || cursor.height > snapshot.Height(): // A crash can lose the cursor's height.
			*cursor = scrubCursor{phase: cursor.phase, table: cursor.table, height: snapshot.Height()}
		case cursor.height < pass.store.BaseHeight():
			cursor.height, cursor.entryCount = snapshot.Height(), unknownEntryCount
		default:
			snapshot, err = pass.store.SnapshotAt(cursor.height)
		}
		if err == nil {
			err = pass.scrubIndexesAt(snapshot)
		}
		if !errors.Is(err, recordlog.ErrPruned) && (!errors.Is(err, readthrough.ErrUnavailable) || cursor.height >= pass.store.BaseHeight()) {
			return err
		}
	}
}

// isTablePruned reports whether pruning may have deleted index entries that the cursor's table has in snapshot. Its rows
// then come from another node. A dropped table loses its entries at all heights.
func (pass *scrubPass) isTablePruned(snapshot *Snapshot) bool {
	newest := pass.store.Snapshot()
	return snapshot.Height() < pass.store.BaseHeight() || newest.getCounts(pass.cursor.table).table.isDiscarded() || newest.isExpiredKeyBucket(pass.cursor.table)
}

// scrubIndexesAt returns recordlog.ErrPruned once isTablePruned holds.
func (pass *scrubPass) scrubIndexesAt(snapshot *Snapshot) error {
	cursor, indexIDs := &pass.cursor, []table.IndexID{table.PrimaryIndex}
	if schema := snapshot.catalog.GetSchema(cursor.table); schema != nil {
		for _, index := range schema.Indexes {
			indexIDs = append(indexIDs, index.ID)
		}
	}
	slices.Sort(indexIDs)
	firstOrdinal, isResumed := slices.BinarySearch(indexIDs, cursor.index)
	if !isResumed {
		cursor.nextKey = nil
	}
	for _, cursor.index = range indexIDs[firstOrdinal:] {
		for isDone := false; !isDone; isDone = cursor.nextKey == nil {
			if err := pass.hooks.Throttle(pass.saveCursor); err != nil {
				return err
			}
			if pass.isTablePruned(snapshot) {
				return recordlog.ErrPruned
			}
			checkedCount, nextKey, err := snapshot.Scan(cursor.table, Range{Index: cursor.index, Lower: cursor.nextKey, isOccasional: true}).scrubEntries(snapshot)
			if pass.isTablePruned(snapshot) {
				return recordlog.ErrPruned
			}
			if err != nil {
				return err
			}
			cursor.nextKey = nextKey
			if cursor.entryCount != unknownEntryCount {
				cursor.entryCount += checkedCount
			}
		}
		if err := snapshot.compareEntryCount(cursor.table, cursor.index, cursor.entryCount); err != nil && cursor.entryCount != unknownEntryCount {
			return err
		}
		cursor.entryCount = 0
	}
	return nil
}

// scrubEntries checks the first entries and closes the iterator. nextKey is nil at the end of the index.
func (iterator *Iterator) scrubEntries(snapshot *Snapshot) (checkedCount uint64, nextKey []byte, err error) {
	const entriesPerStep = 256
	defer iterator.Close()
	for iterator.skipsColdRows = true; iterator.Next(); checkedCount++ {
		if checkedCount == entriesPerStep {
			return checkedCount, slices.Clone(iterator.entry.Key), nil
		}
		if iterator.isColdRowSkipped() {
			continue
		}
		checkEntry := iterator.matchesSecondaryEntry
		if iterator.index == nil {
			checkEntry = iterator.matchesPrimaryEntry
		}
		if isConsistent, err := checkEntry(); err != nil {
			return 0, nil, err
		} else if !isConsistent || iterator.isUniqueKeyHidden(snapshot) {
			return 0, nil, iterator.reader.newCorruptionError(fmt.Sprintf("index entry %x does not belong to this version", iterator.Key()))
		}
	}
	return checkedCount, nil, iterator.Err()
}

// isColdRowSkipped spares the scrub a request per index entry. Eviction is final, so a true result stays true.
func (iterator *Iterator) isColdRowSkipped() bool {
	target := iterator.reader.table
	return iterator.skipsColdRows && target.isEvicted.Load() && target.log.IsOnlyCold(iterator.entry.Version)
}

// isUniqueKeyHidden reports whether an edited key filter would let a second row take the current entry's unique key.
func (iterator *Iterator) isUniqueKeyHidden(snapshot *Snapshot) bool {
	index, entry := iterator.index, iterator.entry.Key
	return index != nil && index.Unique && snapshot.ExcludesUniqueKey(iterator.schema.ID, index, entry[:len(entry)-len(iterator.reader.version.Key)])
}

// matchesPrimaryEntry is false if the primary index ends at a version that the bitmap says is superseded,
// or if an edited key filter hides the row from lookups.
func (iterator *Iterator) matchesPrimaryEntry() (bool, error) {
	target, version := iterator.reader.table, &iterator.reader.version
	if target.store.lsm.IsKnownAbsent(newSpace(spaceLive, target.id, table.PrimaryIndex), version.Key) {
		if _, found, err := target.findNewestVersion(version.Key, 0); !found {
			return false, err
		}
	}
	if isLive, err := target.bitmap.IsSet(uint64(version.Index)); isLive || err != nil {
		return isLive, err
	}
	// The writer clears the bit just before it updates the index.
	target.store.writeMutex.Lock()
	defer target.store.writeMutex.Unlock()
	if err := target.store.Err(); err != nil {
		return false, err
	}
	newest, _, err := target.findNewestVersion(version.Key, 0)
	return newest > uint64(version.Index), err
}
