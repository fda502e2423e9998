package replay

import (
	"bytes"
	"time"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// visitPrefixRows calls visit for the committed rows that have value as their prefix, until it returns false.
func (executor *executor) visitPrefixRows(prefix indexPrefix, value []byte, visit func(state.Row) bool) error {
	return executor.visitPrefixEntries(prefix, value, func(row state.Row, _ []byte) bool { return visit(row) })
}

// visitPrefixEntries is visitPrefixRows with each row's index entry, which is valid during the call of visit.
func (executor *executor) visitPrefixEntries(prefix indexPrefix, value []byte, visit func(row state.Row, entry []byte) bool) error {
	if err := executor.chargeWork(workPerScan); err != nil {
		return err
	}
	if executor.prestager != nil {
		return executor.prestager.assumeAbsence(prefix, value)
	}
	executor.boundBuffer = table.AppendPrefixEnd(append(executor.boundBuffer[:0], value...))
	cursor := prefixCursor{executor: executor, schema: prefix.schema, unread: state.Range{Index: prefix.index.ID, Lower: value, Upper: executor.boundBuffer}}
	cursor.includesTombstones = prefix.index.ID == table.PrimaryIndex && !executor.rules.SkipsDeletedChildren()
	if !cursor.includesTombstones && executor.canCacheGaps(prefix) {
		cursor.gaps = &executor.gaps
	}
	if executor.cannotScan {
		defer executor.reportStall(executor.store.StartStallTimer())
		if prefix.isUniqueKey() && executor.writer.IsUniqueKeyAbsent(prefix.schema, prefix.index, value) {
			return nil
		}
		return errNeedsScan
	}
	if !executor.isSpeculative() {
		if isAbsent, err := cursor.excludesUniqueKey(prefix); isAbsent || err != nil {
			return err
		}
		// The scan would wait as well, and that time must not count as a gap's.
		if err := executor.writer.PrepareScan(prefix.schema.ID, prefix.schema, cursor.unread); err != nil {
			return err
		}
	}
	defer cursor.closeIterator()
	for {
		row, isFound, err := cursor.readRow()
		if err != nil || !isFound {
			return err
		}
		if err := executor.chargeWork(workPerLookup + len(row.Data)); err != nil {
			return err
		}
		if row.Data == nil {
			continue
		}
		if !visit(row, cursor.lastKey) {
			return nil
		}
	}
}

// canCacheGaps is false for the secondary indexes that a job may fill, because it adds entries without staging them.
func (executor *executor) canCacheGaps(prefix indexPrefix) bool {
	committed := executor.committedCatalog.GetSchema(prefix.schema.ID)
	return prefix.schema == committed || prefix.index.ID == table.PrimaryIndex ||
		!prefix.index.Unique && committed != nil && committed.GetIndex(prefix.index.ID) != nil
}

// prefixCursor scans an index range and skips its known gaps. gaps is nil if the index has none.
type prefixCursor struct {
	executor *executor
	schema   *table.Schema
	gaps     *indexGaps
	// includesTombstones makes a scan of the primary index return deleted keys, which then count as work.
	includesTombstones bool
	// iterator, unless nil, covers the entries before unread. lastKey is its current entry.
	iterator *state.Iterator
	unread   state.Range
	lastKey  []byte
}

// excludesUniqueKey is true if the cursor's range is one key of a unique index, and is empty without a scan.
func (cursor *prefixCursor) excludesUniqueKey(prefix indexPrefix) (bool, error) {
	if !prefix.isUniqueKey() {
		return false, nil
	}
	sought := indexGap{cursor.schema.ID, prefix.index.ID, cursor.unread.Lower, cursor.unread.Upper}
	if location := cursor.executor.writer.LocateUniqueKey(cursor.schema, prefix.index, sought.lower, cursor.executor.absenceHeight); location != state.PossiblyOnDisk {
		return location == state.Absent, nil
	}
	if cursor.gaps == nil {
		defer cursor.executor.reportStall(cursor.executor.store.StartStallTimer())
		isFound, err := cursor.executor.writer.SeekUniqueKey(sought.table, prefix.index, sought.lower)
		return !isFound, err
	}
	if gap, isFound := cursor.gaps.findGap(sought.table, sought.index, sought.lower); isFound && bytes.Compare(gap.lower, sought.upper) < 0 {
		return false, nil // Only a scan skips the removed entries.
	}
	for range 2 { // A seek that was slow because of the disk or the scheduler is fast the second time.
		timer := cursor.executor.store.StartStallTimer()
		isFound, err := cursor.executor.writer.SeekUniqueKey(sought.table, prefix.index, sought.lower)
		cursor.executor.reportStall(timer)
		if isFound || err != nil || time.Since(timer.StartTime) < cursor.gaps.minScanTime {
			return !isFound, err
		}
	}
	cursor.gaps.addGap(sought)
	return true, nil
}

func (cursor *prefixCursor) readRow() (row state.Row, isFound bool, err error) {
	timer, skippedCount := cursor.executor.store.StartStallTimer(), 0
	defer cursor.executor.reportStall(timer)
	passed := indexGap{cursor.schema.ID, cursor.unread.Index, cursor.unread.Lower, cursor.unread.Upper}
	previousKey, hasRemovedEntries := cursor.lastKey, false
	for !isFound && err == nil && (cursor.iterator != nil || bytes.Compare(cursor.unread.Lower, cursor.unread.Upper) < 0) {
		switch {
		case cursor.iterator == nil:
			skippedCount += cursor.openIterator()
		case cursor.iterator.Next():
			row, isFound, cursor.lastKey = cursor.iterator.Row(), true, cursor.iterator.Key()
			passed.upper, hasRemovedEntries = cursor.lastKey, hasRemovedEntries || cursor.iterator.HasPassedRemovedEntry()
		default:
			err, hasRemovedEntries = cursor.iterator.Err(), hasRemovedEntries || cursor.iterator.HasPassedRemovedEntry()
			cursor.closeIterator()
		}
	}
	// Without removed entries the scheduler or the disk made the scan slow, and a gap would only slow the index's writes down.
	if err == nil && cursor.gaps != nil && (skippedCount > 1 || hasRemovedEntries && time.Since(timer.StartTime) >= cursor.gaps.minScanTime) {
		if previousKey != nil {
			passed.lower = computeSuccessor(previousKey)
		}
		cursor.gaps.addGap(passed)
	}
	return row, isFound, err
}

// openIterator covers the unread entries up to the next gap, and returns the number of gaps that it skips.
func (cursor *prefixCursor) openIterator() (skippedCount int) {
	id, bounds := cursor.schema.ID, cursor.unread
	cursor.unread.Lower = bounds.Upper
	if cursor.gaps != nil {
		if gap, isFound := cursor.gaps.findGap(id, bounds.Index, bounds.Lower); isFound && bytes.Compare(gap.lower, bounds.Upper) < 0 {
			bounds.Upper, cursor.unread.Lower, skippedCount = gap.lower, gap.upper, 1
		}
	}
	switch {
	case cursor.includesTombstones:
		cursor.iterator = cursor.executor.reader.ScanVersions(id, bounds)
	case bytes.Compare(bounds.Lower, bounds.Upper) < 0:
		cursor.iterator = cursor.executor.reader.Scan(id, cursor.schema, bounds)
	}
	return skippedCount
}

func (cursor *prefixCursor) closeIterator() {
	switch {
	case cursor.iterator == nil:
	case cursor.executor.isSpeculative():
		cursor.iterator.Close()
	default:
		cursor.executor.writer.ReleaseIterator(cursor.iterator)
	}
	cursor.iterator = nil
}
