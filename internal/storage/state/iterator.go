package state

import (
	"bytes"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Range selects the entries [Lower, Upper) of one index. A nil bound is unbounded. An entry of a
// secondary index is the index key followed by the primary key. The bounds must stay unchanged
// until the iterator is closed.
type Range struct {
	Index        table.IndexID
	Lower, Upper []byte
	IsReverse    bool
	// isLazy keeps a forward scan from passing removed entries beyond the entry that it returns.
	isLazy bool
	// isOccasional keeps the scan from making later index buffers maintain a tree.
	isOccasional bool
	// ignoresSpans is for an index that may be backfilled, which adds entries with old versions.
	ignoresSpans bool
	// waitsForArchive is for a Writer, which must not fail during an outage.
	waitsForArchive bool
}

// Iterator visits rows in index order. It is not safe for concurrent use and must be closed.
type Iterator struct {
	entries entryIterator
	// lookahead is nil once the scan is closed, and if it is known to be empty.
	lookahead *lookahead
	// remote replaces entries and lookahead at a pruned height.
	remote *remoteScan
	entry  *overlay.Item
	reader versionReader
	// schema and index are set for a secondary index.
	schema             *table.Schema
	index              *table.Index
	height             proof.Height
	versionCount       uint64
	includesTombstones bool
	// waitsForArchive is as in slotLoader. skipsColdRows lets the scrub count the entries of evicted versions without their rows.
	waitsForArchive, skipsColdRows bool
	scratch, keyBuffer             []byte
	// rewindCount counts the entries with a later version until pastKeys is set.
	rewindCount uint64
	pastKeys    *pastKeyFilter
	// witnessed is set for a scan of a WitnessReader.
	witnessed *witnessedScan
}

// open scans the table as of height, at which it has counts.versionCount versions. It returns iterator, which must be unused.
func (iterator *Iterator) open(counts tableCounts, height proof.Height, schema *table.Schema, bounds Range, includesTombstones bool) *Iterator {
	iterator.height, iterator.versionCount, iterator.includesTombstones = height, counts.versionCount, includesTombstones
	if counts.versionCount == 0 {
		return iterator
	}
	if bounds.Index != table.PrimaryIndex {
		if schema != nil {
			iterator.schema, iterator.index = schema, schema.GetIndex(bounds.Index)
		}
		if iterator.index == nil {
			iterator.entries.err = fmt.Errorf("table=%d has no index=%d at height=%d", counts.id, bounds.Index, height)
			return iterator
		}
	}
	versionCount := counts.versionCount
	if includesTombstones {
		height, versionCount = 0, 0
	}
	iterator.reader, iterator.lookahead = counts.table.newVersionReader(), acquireLookahead()
	iterator.entries.open(counts.table.store, newSpace(spaceLive, counts.id, bounds.Index), bounds, height, versionCount)
	// Pruning publishes its limit before it deletes entries, so sources that were opened before this check are complete.
	if counts.isPruned() || counts.isIndexPruned(bounds.Index, iterator.height) {
		iterator.Close()
		iterator.remote = counts.table.newRemoteScan(iterator.height, bounds, includesTombstones)
	}
	return iterator
}

// Next advances to the next row. After it returns false, check Err.
func (iterator *Iterator) Next() bool {
	isFound := iterator.advance(true)
	if iterator.witnessed != nil {
		iterator.witnessed.recordStep(iterator, isFound)
	}
	return isFound
}

// NextEntry is Next for a caller that needs only the index entry, which is valid until the iterator moves. It returns
// nil at the end. It rarely reads the row, so Key, Row and Version are undefined afterwards.
func (iterator *Iterator) NextEntry() []byte {
	if !iterator.advance(false) {
		return nil
	}
	return iterator.entry.Key
}

// SetRange restarts an open iterator on [lower, upper) of its index, where lower is below upper. That is cheaper than
// a new scan, above all for a nearby range. If it returns false, it has had no effect and a new scan is needed.
func (iterator *Iterator) SetRange(lower, upper []byte) bool {
	if iterator.lookahead == nil || !iterator.entries.coversIndex || iterator.entries.err != nil {
		return false
	}
	iterator.entries.setRange(lower, upper)
	iterator.lookahead.reset()
	return true
}

func (iterator *Iterator) advance(needsRow bool) (found bool) {
	if iterator.remote != nil && iterator.entries.err == nil {
		iterator.entry, iterator.entries.err = iterator.remote.readRow(&iterator.reader)
		return iterator.entry != nil && iterator.entries.err == nil
	}
	for !found && iterator.lookahead != nil {
		iterator.entry = iterator.lookahead.readEntry(iterator, needsRow)
		if iterator.entry == nil {
			break
		} else if (!needsRow || iterator.isColdRowSkipped()) && !iterator.entry.IsDead && iterator.entry.Version < iterator.versionCount {
			return true
		}
		found, iterator.entries.err = iterator.resolveEntry()
		for iterator.entries.err != nil && iterator.waitsForArchive && iterator.reader.table.store.WaitForArchive(iterator.entries.err) {
			found, iterator.entries.err = iterator.resolveEntry()
		}
	}
	return found
}

// resolveEntry reads the row of the current entry, if the entry existed at the iterator's height.
func (iterator *Iterator) resolveEntry() (found bool, err error) {
	entry, reader := iterator.entry, &iterator.reader
	isUnchanged := entry.Version < iterator.versionCount
	if !isUnchanged && iterator.isLaterKey() {
		return false, nil
	}
	if isUnchanged && iterator.index != nil {
		return iterator.resolveUnchangedSecondaryEntry()
	}
	if found, err = reader.rewindVersions(entry.Version, iterator.versionCount); !found {
		return false, err
	}
	switch version := &reader.version; {
	case iterator.index == nil && !bytes.Equal(version.Key, entry.Key):
		return false, reader.newCorruptionError(fmt.Sprintf("expected key %x, actual %x", entry.Key, version.Key))
	case version.IsTombstone:
		return iterator.includesTombstones, nil
	case iterator.index == nil:
		return true, nil
	default:
		return iterator.matchesSecondaryEntry()
	}
}

// matchesSecondaryEntry reports whether the version just read has the current entry.
func (iterator *Iterator) matchesSecondaryEntry() (matches bool, err error) {
	version := &iterator.reader.version
	iterator.scratch, err = iterator.schema.AppendIndexEntry(iterator.scratch[:0], iterator.index, version.Key, version.Row)
	return err == nil && bytes.Equal(iterator.scratch, iterator.entry.Key), err
}

func (iterator *Iterator) resolveUnchangedSecondaryEntry() (found bool, err error) {
	entry, reader := iterator.entry, &iterator.reader
	isLive, err := reader.table.bitmap.IsSet(entry.Version)
	if err != nil {
		return false, err
	}
	if isLive {
		return reader.rewindVersions(entry.Version, iterator.versionCount)
	}
	_, key, err := table.SplitKey(entry.Key, len(iterator.index.Columns))
	if err != nil {
		return false, err
	}
	found, err = reader.findVersion(key, iterator.versionCount, iterator.height)
	if counts := (tableCounts{table: reader.table, versionCount: iterator.versionCount}); counts.isPruned() { // Pruning has overtaken the scan.
		found, err = reader.fetchVersion(key, iterator.height)
	}
	if err == nil && (!found || reader.version.IsTombstone) {
		return false, fmt.Errorf("%w: table=%d index=%d: entry %x has no row", ErrCorrupt, reader.table.id, iterator.index.ID, entry.Key)
	}
	return found, err
}

// Key returns the current index entry.
func (iterator *Iterator) Key() []byte {
	if iterator.index == nil {
		return iterator.reader.version.Key
	}
	// The LSM reuses its key buffer. Copies share an allocation.
	key := iterator.entry.Key
	if cap(iterator.keyBuffer) < len(key) {
		iterator.keyBuffer = make([]byte, 0, 16*len(key))
	}
	key = append(iterator.keyBuffer, key...)
	iterator.keyBuffer = key[len(key):]
	return key[:len(key):len(key)]
}

// Row returns the current row.
func (iterator *Iterator) Row() Row { return iterator.reader.version.toRow() }

// GetKeyAndData returns two fields of Row without copying the others.
func (iterator *Iterator) GetKeyAndData() (primaryKey, data []byte) {
	return iterator.reader.version.Key, iterator.reader.version.Row
}

// Version returns the current row's version.
func (iterator *Iterator) Version() Version { return iterator.reader.version }

// HasPassedRemovedEntry reports whether the scan has had to skip an index entry that was removed.
func (iterator *Iterator) HasPassedRemovedEntry() bool { return iterator.entries.hasPassedRemovedEntry }

// Err returns the error that made Next return false, also after Close.
func (iterator *Iterator) Err() error { return iterator.entries.err }

// Close releases the iterator. It may be called more than once.
func (iterator *Iterator) Close() {
	iterator.entries.close()
	iterator.remote = nil
	if iterator.lookahead != nil {
		lookaheadPool.Put(iterator.lookahead)
		iterator.lookahead, iterator.entry = nil, nil
	}
}
