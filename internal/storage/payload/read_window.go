package payload

import (
	"io"
	"sync"
)

const (
	// A slot continues a sequence if it starts less than maxGapBytes after the previous one.
	windowBytes, maxGapBytes = 32 << 10, 4 << 10
	// A sequence in an archived segment requests framesPerStep at a time, one step ahead.
	framesPerStep = 64
)

// readWindow has the bytes of a segment that follow a sequence of slots, which saves a scan a system call for each row. They can be
// outdated, so only a content that matches its hash is taken from them.
type readWindow struct {
	segment io.ReaderAt
	// content starts at the offset start. lastEnd follows the last slot that was read.
	content        []byte
	start, lastEnd int64
	// prefetchedEnd is the frame after those that were requested.
	prefetchedEnd int
	// entries locate the next slots of segment, which saves a search of the index and its locks. They may alias entryStorage.
	entries, entryStorage indexEntries
	// finished is Store.finished at the previous read. It tells stores apart, and changes when a segment is replaced or deleted.
	finished *[]*finishedSegment
}

// windowPool mostly returns the same window to the same processor, and so to each worker of a scan.
var windowPool = sync.Pool{New: func() any { return new(readWindow) }}

// ReadInSequence is Read for a query, which may go on to read the next slots. It can miss a recent damage of the slot.
func (store *Store) ReadInSequence(reference Reference, buffer []byte) ([]byte, State) {
	window := windowPool.Get().(*readWindow)
	defer windowPool.Put(window)
	return store.readThrough(window, &reference, buffer)
}

// findNextContent returns false unless the window has both the entry and the content of reference. window may be nil.
func (window *readWindow) findNextContent(finished *[]*finishedSegment, reference *Reference) (content []byte, found bool) {
	if window == nil {
		return nil, false
	} else if window.finished != finished {
		window.finished, window.entries = finished, nil
	}
	entries, id := window.entries, reference.getID()
	if len(entries) == 0 || entries[len(entries)-entryBytes:].getFirstID().compare(id) < 0 {
		return nil, false
	}
	for entries.getFirstID().compare(id) < 0 {
		entries = entries[entryBytes:]
	}
	if window.entries = entries; entries.getFirstID() != id {
		return nil, false
	}
	return window.decodeContent(int64(entries.getFirstOffset()), reference)
}

// containsOffset accepts a nil window.
func (window *readWindow) containsOffset(offset uint32) bool {
	return window != nil && window.start <= int64(offset) && int64(offset) < window.start+int64(len(window.content))
}

// copyEntries takes the next slots of an open segment.
func (window *readWindow) copyEntries(slots []slotEntry) {
	window.entryStorage = appendEntries(window.entryStorage[:0], slots[:min(len(slots), pageEntryCount)])
	window.entries = window.entryStorage
}

// findContent returns false if the caller must read the slot itself. window may be nil.
func (window *readWindow) findContent(segment io.ReaderAt, offset int64, reference *Reference) (content []byte, found bool) {
	if window == nil {
		return nil, false
	} else if window.segment != segment {
		*window = readWindow{segment: segment, content: window.content[:0], lastEnd: -maxGapBytes, entryStorage: window.entryStorage, finished: window.finished}
	}
	end, gap := offset+1+int64(reference.Length), offset-window.lastEnd
	if window.lastEnd = end; offset < window.start || end > window.start+int64(len(window.content)) {
		if gap < 0 || gap >= maxGapBytes || end-offset > windowBytes/2 {
			return nil, false
		}
		window.fill(offset)
	}
	return window.decodeContent(offset, reference)
}

// decodeContent returns false unless the window has the whole slot at offset, with a content that matches reference.
func (window *readWindow) decodeContent(offset int64, reference *Reference) (content []byte, found bool) {
	end := offset + 1 + int64(reference.Length)
	if offset < window.start || end > window.start+int64(len(window.content)) {
		return nil, false
	}
	window.lastEnd = end
	state, content := decodeSlot(reference, window.content[offset-window.start:end-window.start])
	if state != StatePresent {
		window.content = window.content[:0]
	}
	return content, state == StatePresent
}

func (window *readWindow) fill(offset int64) {
	frame := int(offset / frameBytes)
	if object, isArchived := window.segment.(*objectReader); isArchived && (frame+framesPerStep > window.prefetchedEnd || offset < window.start) {
		window.prefetchedEnd = frame + 2*framesPerStep
		object.archive.PrefetchFrames(&object.object, frame, min(window.prefetchedEnd, object.countFrames())-frame)
	}
	if window.content == nil {
		window.content = make([]byte, windowBytes)
	}
	length, _ := window.segment.ReadAt(window.content[:windowBytes], offset) // The caller's own read finds an error that matters.
	window.content, window.start = window.content[:length], offset
}
