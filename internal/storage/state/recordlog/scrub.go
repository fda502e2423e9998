package recordlog

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
)

// GroupLength is the number of records under the lowest stored tree node, which is the precision
// with which a scrub locates damage, and the unit of repair.
const GroupLength = 1 << lowestStoredLevel

// Scrubber re-encodes a log's records and compares the result with its three files, bypassing the cache.
type Scrubber struct {
	log                    *Log
	checked, end           Extent
	encoder                encoder
	records, offsets, tree appendfile.Reader
}

// NewScrubber returns a scrubber of the records within end, which must be flushed. It skips checked, a
// result of GetChecked, unless that exceeds end.
func (log *Log) NewScrubber(checked, end Extent) *Scrubber {
	if checked.RecordCount() > end.RecordCount() {
		checked = Extent{}
	}
	scrubber := &Scrubber{log: log, checked: checked, end: end}
	scrubber.restartGroup()
	return scrubber
}

// GetChecked returns the whole groups that have been checked. The caller must not modify it.
func (scrubber *Scrubber) GetChecked() Extent { return scrubber.checked }

// skipPrefix moves past the records that pruning has replaced.
func (scrubber *Scrubber) skipPrefix(prefix *Prefix) {
	if scrubber.checked.RecordCount() >= prefix.End() || prefix.IsSealed {
		return
	}
	scrubber.checked = prefix.extent
	if scrubber.end.RecordCount() < prefix.End() {
		scrubber.end = prefix.extent
	}
	scrubber.restartGroup()
}

func (scrubber *Scrubber) restartGroup() {
	start := scrubber.checked.clone()
	scrubber.encoder.extent = start
	scrubber.records = scrubber.log.records.NewUncachedReader(start.RecordBytes)
	scrubber.offsets = scrubber.log.offsets.NewUncachedReader(computeOffsetBytes(start.RecordCount()))
	scrubber.tree = scrubber.log.tree.NewUncachedReader(computeTreeBytes(start.RecordCount()))
}

// CheckNextGroup checks one group. After a *CorruptionError, reads of that group fail until
// RewriteGroup or the return of its archive object, and the next call checks it again. An edit that also
// replaced the tree nodes cannot be located; it is reported at the end as a plain appendfile.ErrCorrupt.
func (scrubber *Scrubber) CheckNextGroup() (isDone bool, err error) {
	prefix := scrubber.log.prefix.Load()
	scrubber.skipPrefix(prefix)
	checked := &scrubber.encoder.extent
	if checked.RecordCount() == scrubber.end.RecordCount() {
		if expected, actual := scrubber.end.Frontier.Root(), checked.Frontier.Root(); expected != actual {
			return true, fmt.Errorf("%w: %s: expected root %s, actual %s", appendfile.ErrCorrupt, scrubber.log.name, expected, actual)
		}
		return true, nil
	}
	firstIndex := checked.RecordCount()
	err = scrubber.compareGroup()
	if err != nil && scrubber.log.prefix.Load() != prefix { // Pruning may have deleted the group or its sources.
		scrubber.restartGroup()
		return false, nil
	}
	if errors.Is(err, appendfile.ErrCorrupt) {
		scrubber.restartGroup()
		// The archive authenticates every read, so reads of a damaged object fail until it is restored or repaired.
		if _, isInSource := errors.AsType[*CorruptionError](err); !isInSource && !archive.IsObjectDamage(err) {
			scrubber.log.damagedGroupEnd.Store(firstIndex + GroupLength)
		}
	} else if err == nil && checked.RecordCount()%GroupLength == 0 {
		scrubber.checked = checked.clone()
	}
	return false, scrubber.log.wrapError(firstIndex, SourceRecords, err)
}

func (extent *Extent) clone() Extent {
	return Extent{RecordBytes: extent.RecordBytes, Frontier: extent.Frontier.Clone()}
}

func (scrubber *Scrubber) compareGroup() error {
	encoder := &scrubber.encoder
	encoder.clearBuffers()
	for range min(GroupLength, scrubber.end.RecordCount()-encoder.extent.RecordCount()) {
		stored, payload, err := scrubber.log.readDensePayload(&scrubber.records, encoder.extent.RecordCount())
		if err != nil {
			return err
		}
		encoder.addRecord(stored, scrubber.log.hashPayload(payload))
	}
	return errors.Join(compareBytes(&scrubber.offsets, encoder.offsets, "offsets"), compareBytes(&scrubber.tree, encoder.tree, "tree nodes"))
}

func compareBytes(reader *appendfile.Reader, expected []byte, description string) error {
	actual, err := reader.ReadBytes(uint64(len(expected)))
	if err == nil && !bytes.Equal(expected, actual) {
		return fmt.Errorf("%w: the next %d records do not match their stored %s", appendfile.ErrCorrupt, GroupLength, description)
	}
	return err
}

// FindRecordEnd returns the offset after an intact record, or the first offset if the record is pruned.
func (log *Log) FindRecordEnd(index uint64) (uint64, error) {
	if prefix := log.prefix.Load(); index+1 == prefix.End() || index < prefix.End() && !prefix.IsSealed {
		return prefix.RecordBytes, nil
	}
	cursor := log.NewCursor()
	_, err := cursor.readStored(nil, index)
	return cursor.reader.Offset(), log.wrapError(index, SourceRecords, err)
}

// RewriteGroup durably overwrites the group that follows start with authentic records. It must not
// run concurrently with Append.
func (log *Log) RewriteGroup(start Extent, records []Record) error {
	firstIndex := start.RecordCount()
	encoder := encoder{extent: Extent{RecordBytes: start.RecordBytes, Frontier: start.Frontier.Clone()}}
	for _, record := range records {
		// A jump that is copied from another record could be the damage.
		encoder.addRecord(log.encodeRecord(record, false), log.hashPayload(record.Payload))
	}
	err := errors.Join(
		log.records.Overwrite(start.RecordBytes, encoder.records),
		log.offsets.Overwrite(computeOffsetBytes(firstIndex), encoder.offsets),
		log.tree.Overwrite(computeTreeBytes(firstIndex), encoder.tree))
	if err == nil {
		log.damagedGroupEnd.CompareAndSwap(firstIndex+GroupLength, 0)
	}
	return err
}
