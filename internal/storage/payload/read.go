package payload

import (
	"io"
	"slices"
	"sort"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// Read appends the content of reference to buffer if the state is StatePresent, and otherwise returns buffer unchanged.
// A payload without a slot is missing, and one whose slot is unreadable or has other content is damaged.
func (store *Store) Read(reference Reference, buffer []byte) ([]byte, State) {
	return store.readThrough(nil, &reference, buffer)
}

// readThrough takes a window that may be nil.
func (store *Store) readThrough(window *readWindow, reference *Reference, buffer []byte) ([]byte, State) {
	if _, isErased := store.FindErasure(*reference); isErased {
		return buffer, StateErased
	} else if content, found := window.findNextContent(store.finished.Load(), reference); found {
		return append(buffer, content...), StatePresent
	}
	store.indexMutex.RLock()
	segment := store.findOpenSegment(reference.Position)
	if segment == nil {
		store.indexMutex.RUnlock()
		return store.readFinished(window, reference, buffer)
	}
	state, offset := StateMissing, uint32(0)
	if index, found := segment.findSlot(reference.getID()); found && segment.slots[index].Reference == *reference {
		state, offset = segment.slots[index].state, segment.slots[index].offset
	}
	isAcquired := state == StatePresent && segment.file.tryAcquire()
	store.indexMutex.RUnlock()
	if !isAcquired {
		return buffer, state
	}
	defer segment.file.release()
	buffer, state = readSlot(window, segment.file.File, offset, reference, buffer)
	if window.containsOffset(offset) {
		store.indexMutex.RLock()
		index, _ := segment.findSlot(reference.getID())
		window.copyEntries(segment.slots[index:])
		store.indexMutex.RUnlock()
	}
	return buffer, state
}

// ReadPayloads returns the result of Read for each reference.
func (store *Store) ReadPayloads(references []Reference) []Payload {
	payloads := make([]Payload, len(references))
	for index, reference := range references {
		payloads[index].Reference = reference
		payloads[index].Content, payloads[index].State = store.Read(reference, nil)
	}
	return payloads
}

// findOpenSegment returns nil if position precedes the open segments. It requires indexMutex or writeMutex.
func (store *Store) findOpenSegment(position proof.Position) *openSegment {
	for _, segment := range slices.Backward(store.open) {
		if segment.firstPosition <= position {
			return segment
		}
	}
	return nil
}

// findFinishedSegment returns nil if position precedes the finished segments.
func (store *Store) findFinishedSegment(position proof.Position) *finishedSegment {
	segments := *store.finished.Load()
	if count := sort.Search(len(segments), func(index int) bool { return segments[index].firstPosition > position }); count > 0 {
		return segments[count-1]
	}
	return nil
}

func (store *Store) readFinished(window *readWindow, reference *Reference, buffer []byte) ([]byte, State) {
	for {
		segment := store.findFinishedSegment(reference.Position)
		if segment == nil {
			return buffer, StateMissing
		}
		content, state := store.readFinishedSlot(window, segment, reference, buffer)
		// The segment may just have been moved or replaced.
		if state != StateDamaged || store.findFinishedSegment(reference.Position) == segment {
			return content, state
		}
	}
}

func (store *Store) readFinishedSlot(window *readWindow, segment *finishedSegment, reference *Reference, buffer []byte) ([]byte, State) {
	reader, err := store.openReader(segment)
	if err != nil {
		return buffer, StateDamaged
	}
	defer reader.release()
	entries, err := store.seekEntries(reader, reference.getID())
	switch {
	case err != nil:
		return buffer, StateDamaged
	case len(entries) == 0 || entries.getFirstID() != reference.getID() || int64(entries.getFirstOffset())+int64(reference.Length) >= reader.recordBytes:
		return buffer, StateMissing
	}
	buffer, state := readSlot(window, reader.content, entries.getFirstOffset(), reference, buffer)
	if window.containsOffset(entries.getFirstOffset()) {
		window.entries = entries
	}
	return buffer, state
}

func readSlot(window *readWindow, segment io.ReaderAt, offset uint32, reference *Reference, buffer []byte) ([]byte, State) {
	if content, found := window.findContent(segment, int64(offset), reference); found {
		return append(buffer, content...), StatePresent
	}
	buffer = slices.Grow(buffer, 1+int(reference.Length))
	slot := buffer[len(buffer):][:1+reference.Length]
	if durable.ReadAt(segment, slot, int64(offset)) != nil {
		return buffer, StateDamaged
	}
	state, content := decodeSlot(reference, slot)
	return append(buffer, content...), state
}

// hasSlots reports whether the batch of header has a slot, or may have one.
func (store *Store) hasSlots(header *proof.Header) bool {
	first := payloadID{Position: header.FirstPosition}
	store.indexMutex.RLock()
	if segment := store.findOpenSegment(first.Position); segment != nil {
		defer store.indexMutex.RUnlock()
		index, _ := segment.findSlot(first)
		return index < len(segment.slots) && header.ContainsPosition(segment.slots[index].Position)
	}
	store.indexMutex.RUnlock()
	segment := store.findFinishedSegment(first.Position)
	if segment == nil {
		return false
	}
	reader, err := store.openReader(segment)
	if err != nil {
		return false
	}
	defer reader.release()
	id, _, err := store.seekIndex(reader, first)
	return err == nil && header.ContainsPosition(id.Position)
}

// ReadEncodedBatch returns a batch of the ledger in the form of proof.Batch.EncodeWithContents, with the contents that this node has.
func (store *Store) ReadEncodedBatch(height proof.Height) ([]byte, error) {
	if batch := store.options.Ledger.FindCachedBatch(height); batch != nil && batch.HasAllPayloads() {
		return batch.EncodeWithContents(), nil
	}
	encoded, err := store.options.Ledger.ReadEncodedBatch(height)
	if err != nil {
		return nil, err
	}
	return store.AttachContents(encoded), nil
}

// AttachContents returns an encoded batch followed by the contents that the store has.
func (store *Store) AttachContents(encoded []byte) []byte {
	if header, err := proof.DecodeHeader(encoded); err != nil || header.TransactionCount == 0 || !store.hasSlots(&header) && !store.options.Ledger.HasWitnesses(header.Height) {
		return encoded
	}
	batch, err := proof.DecodeBatch(encoded)
	if err != nil || batch.CountBytes() > maxBatchBytes {
		return encoded
	}
	store.options.Ledger.RestoreWitnesses(batch)
	attached, hasContent := append(make([]byte, 0, batch.CountBytes()+len(encoded)/minDeclarationBytes+1), encoded...), false
	for id, attachment := range batch.AllAttachments() {
		flagOffset, state := len(attached), StateMissing
		attached = canon.AppendBool(attached, false)
		if attachment.Kind == proof.AttachmentPayload {
			attached, state = store.Read(NewReference(id, attachment), attached)
		} else if attachment.Content != nil {
			attached, state = append(attached, attachment.Content...), StatePresent
		}
		if state == StatePresent {
			canon.AppendBool(attached[:flagOffset], true)
			hasContent = true
		}
	}
	if !hasContent {
		return encoded
	}
	return attached
}
