package payload

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	segmentSuffix = ".segment"
	summarySuffix = ".summary"
	// abandonedSuffix ends the name of a file in the format of a segment, in Options.AbandonedDirectory.
	abandonedSuffix = ".payloads"
)

var (
	segmentFormat = durable.Format{Name: "vinterdb payload segment", Version: 1}
	segmentHeader = segmentFormat.AppendRecord(nil, nil)
)

type payloadID proof.AttachmentID

func (reference *Reference) getID() payloadID { return payloadID{reference.Position, reference.Index} }

func (id payloadID) compare(other payloadID) int {
	if id.Position != other.Position {
		return cmp.Compare(id.Position, other.Position)
	}
	return cmp.Compare(id.Index, other.Index)
}

// segmentStart names the files of a segment.
type segmentStart struct {
	// firstHeight follows the last record of the previous segment, so the loss of a record or a segment shows.
	firstHeight proof.Height
	// firstPosition is that of the first record's batch.
	firstPosition proof.Position
}

const segmentNameFormat = "%012d-%015d"

func (start segmentStart) formatName(suffix string) string {
	return fmt.Sprintf(segmentNameFormat, start.firstHeight, start.firstPosition) + suffix
}

func parseSegmentName(name, suffix string) (start segmentStart, isValid bool) {
	_, err := fmt.Sscanf(name, "%d-%d", &start.firstHeight, &start.firstPosition)
	return start, err == nil && start.formatName(suffix) == name
}

// sharedFile closes its file when the last user releases it, so that closing never waits for a read.
type sharedFile struct {
	vfs.File
	userCount atomic.Int32
}

// newSharedFile returns a file that its caller has acquired.
func newSharedFile(file vfs.File) *sharedFile {
	shared := &sharedFile{File: file}
	shared.userCount.Store(1)
	return shared
}

func (file *sharedFile) tryAcquire() bool {
	for count := file.userCount.Load(); count > 0; count = file.userCount.Load() {
		if file.userCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (file *sharedFile) release() {
	if file.userCount.Add(-1) == 0 {
		_ = file.Close() // Sync reports the failure of a write.
	}
}

// openSegment is a segment that still grows, or whose slots can still change. Its index is in memory.
// A write of a field needs both Store.writeMutex and Store.indexMutex.
type openSegment struct {
	segmentStart
	file    *sharedFile
	records []recordEntry
	slots   []slotEntry

	// The remaining fields need only Store.writeMutex.
	firstTimestamp proof.Timestamp
	isDirty        bool
}

type recordEntry struct {
	height        proof.Height
	headerHash    proof.Hash
	firstPosition proof.Position
	// end is the offset that follows the record, and slotEnd the index that follows its slots.
	end     int64
	slotEnd int
}

type slotEntry struct {
	Reference
	offset uint32
	state  State
}

// getEnds returns the end and the slotEnd of the first recordCount records.
func (segment *openSegment) getEnds(recordCount int) (end int64, slotEnd int) {
	if recordCount == 0 {
		return int64(len(segmentHeader)), 0
	}
	return segment.records[recordCount-1].end, segment.records[recordCount-1].slotEnd
}

func (segment *openSegment) getSize() int64 {
	end, _ := segment.getEnds(len(segment.records))
	return end
}

func (segment *openSegment) getLastHeight() proof.Height {
	return segment.records[len(segment.records)-1].height
}

func (segment *openSegment) getSlots(recordIndex int) []slotEntry {
	_, start := segment.getEnds(recordIndex)
	return segment.slots[start:segment.records[recordIndex].slotEnd]
}

// countRecordsUpTo returns the number of records at or below height.
func (segment *openSegment) countRecordsUpTo(height proof.Height) int {
	count, _ := slices.BinarySearchFunc(segment.records, height+1, func(entry recordEntry, height proof.Height) int { return cmp.Compare(entry.height, height) })
	return count
}

// findSlot returns the index of the first slot at or after id.
func (segment *openSegment) findSlot(id payloadID) (index int, found bool) {
	low, high := 0, len(segment.slots)
	for low < high {
		if middle := (low + high) / 2; segment.slots[middle].getID().compare(id) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(segment.slots) && segment.slots[low].getID() == id
}

// addRecord indexes a record that ends at the given offset, and returns its number of missing payloads.
func (segment *openSegment) addRecord(record *Record, end int64) (missingCount int) {
	offset := end - record.countSlotBytes()
	for index := range record.Payloads {
		slot := &record.Payloads[index]
		state := cmp.Or(slot.State, StateMissing)
		segment.slots = append(segment.slots, slotEntry{slot.Reference, uint32(offset), state})
		offset += 1 + int64(slot.Length)
		if state == StateMissing {
			missingCount++
		}
	}
	segment.records = append(segment.records, recordEntry{record.Height, record.HeaderHash, record.FirstPosition, end, len(segment.slots)})
	return missingCount
}

// getRecord returns a record without its contents.
func (segment *openSegment) getRecord(recordIndex int) Record {
	entry := &segment.records[recordIndex]
	record := Record{Height: entry.height, HeaderHash: entry.headerHash, FirstPosition: entry.firstPosition}
	for _, slot := range segment.getSlots(recordIndex) {
		record.Payloads = append(record.Payloads, Payload{Reference: slot.Reference, State: slot.state})
	}
	return record
}

func countMissing(slots []slotEntry) (missingCount int) {
	for index := range slots {
		if slots[index].state == StateMissing {
			missingCount++
		}
	}
	return missingCount
}
