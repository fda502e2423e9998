package payload

import (
	"context"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// CheckedHeight returns the height up to which the payloads of aborted transactions have been discarded.
func (store *Store) CheckedHeight() proof.Height { return proof.Height(store.checkedHeight.Load()) }

// DiscardAborted erases the payloads of the aborted transactions up to lastHeight, and advances CheckedHeight. readOutcomes returns those
// of a batch, or none to keep its slots as they are. If it is nil, all are kept. Calls must not overlap.
func (store *Store) DiscardAborted(lastHeight proof.Height, readOutcomes func(proof.Height) ([]proof.Outcome, error)) error {
	lastHeight = min(lastHeight, store.Height())
	for store.CheckedHeight() < lastHeight {
		var record Record
		found := readOutcomes != nil
		if found {
			record, found = store.findRecordAfter(store.CheckedHeight())
		}
		if !found || record.Height > lastHeight {
			store.checkedHeight.Store(uint64(lastHeight))
			break
		}
		outcomes, err := readOutcomes(record.Height)
		if err != nil {
			return err
		}
		var discarded []Payload
		for _, slot := range record.Payloads {
			if slot.State != StateDiscarded && isAborted(outcomes, slot.Position-record.FirstPosition) {
				discarded = append(discarded, Payload{Reference: slot.Reference, State: StateDiscarded})
			}
		}
		if err := store.WriteSlots(discarded); err != nil {
			return err
		}
		store.checkedHeight.Store(uint64(record.Height))
	}
	return nil
}

// findRecordAfter returns the first record of an open segment above height, without its contents.
func (store *Store) findRecordAfter(height proof.Height) (_ Record, found bool) {
	store.indexMutex.RLock()
	defer store.indexMutex.RUnlock()
	for _, segment := range store.open {
		if segment.getLastHeight() > height {
			return segment.getRecord(segment.countRecordsUpTo(height)), true
		}
	}
	return Record{}, false
}

// WriteSlots overwrites slots of the open segments, without syncing them. The caller has checked each content. It ignores a
// payload that has no such slot, and changes an erased one to a tombstone.
func (store *Store) WriteSlots(payloads []Payload) error {
	if len(payloads) == 0 {
		return nil
	}
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	defer store.changes.Broadcast()
	store.maskErased(payloads)
	for len(payloads) > 0 {
		count, err := store.writeAdjacentSlots(payloads)
		if err != nil {
			return err
		}
		payloads = payloads[count:]
	}
	return nil
}

// writeAdjacentSlots handles the first payloads with one write, so that many small ones are cheap, and returns their number.
func (store *Store) writeAdjacentSlots(payloads []Payload) (count int, _ error) {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	segment := store.findOpenSegment(payloads[0].Position)
	if segment == nil || store.Err() != nil {
		return 1, store.Err()
	}
	first, _ := segment.findSlot(payloads[0].getID())
	slots, buffer := segment.slots[first:], store.buffer[:0]
	for count < min(len(slots), len(payloads)) && len(buffer) < maxRetainedBufferBytes &&
		slots[count].Reference == payloads[count].Reference && int(slots[count].offset-slots[0].offset) == len(buffer) {
		// A log node has no erasure journal, so only the tombstone keeps out the result of an earlier request to a peer.
		if store.options.IsLogNode && slots[count].state == StateErased {
			payloads[count].State, payloads[count].Content = StateErased, nil
		}
		buffer, count = payloads[count].appendSlot(buffer), count+1
	}
	if count == 0 {
		return 1, nil
	}
	if err := store.recordFailure(segment.writeAt(buffer, int64(slots[0].offset))); err != nil {
		return 0, err
	}
	store.indexMutex.Lock()
	defer store.indexMutex.Unlock()
	previousCount := countMissing(slots[:count])
	for index := range count {
		slots[index].state = payloads[index].State
	}
	store.missingCount.Add(int64(countMissing(slots[:count]) - previousCount))
	return count, nil
}

// Missing is a payload in StateMissing, and the height of its batch.
type Missing struct {
	Reference
	Height proof.Height
}

// ListMissing returns up to maxCount missing payloads in order, that follow after and end with the batch at lastHeight.
func (store *Store) ListMissing(after Reference, lastHeight proof.Height, maxCount int) (missing []Missing) {
	for next := (payloadID{after.Position, after.Index + 1}); store.CountMissing() > 0 && next != (payloadID{}); {
		missing, next = store.appendMissing(missing, next, lastHeight, maxCount)
	}
	return missing
}

// appendMissing visits a bounded number of records, so that no append waits long. It returns where to continue, or zero.
func (store *Store) appendMissing(missing []Missing, first payloadID, lastHeight proof.Height, maxCount int) (_ []Missing, next payloadID) {
	const maxSlotCount = 16 << 10
	store.indexMutex.RLock()
	defer store.indexMutex.RUnlock()
	visitedCount := 0
	for _, segment := range store.open {
		slotIndex, _ := segment.findSlot(first)
		recordIndex, _ := slices.BinarySearchFunc(segment.records, slotIndex+1, func(entry recordEntry, slotEnd int) int { return entry.slotEnd - slotEnd })
		for _, record := range segment.records[recordIndex:] {
			if record.height > lastHeight {
				return missing, payloadID{}
			} else if visitedCount >= maxSlotCount {
				return missing, payloadID{Position: record.firstPosition}
			}
			for ; slotIndex < record.slotEnd; slotIndex, visitedCount = slotIndex+1, visitedCount+1 {
				if slot := &segment.slots[slotIndex]; slot.state == StateMissing {
					if missing = append(missing, Missing{slot.Reference, record.height}); len(missing) == maxCount {
						return missing, payloadID{}
					}
				}
			}
		}
	}
	return missing, payloadID{}
}

// IsAwaited reports whether a payload has a slot in StateMissing.
func (store *Store) IsAwaited(reference Reference) bool {
	store.indexMutex.RLock()
	defer store.indexMutex.RUnlock()
	segment := store.findOpenSegment(reference.Position)
	if segment == nil {
		return false
	}
	index, found := segment.findSlot(reference.getID())
	return found && segment.slots[index].Reference == reference && segment.slots[index].state == StateMissing
}

// IsComplete reports whether the store has reached height, and no payload up to it is missing.
func (store *Store) IsComplete(height proof.Height) bool {
	return store.Height() >= height && len(store.ListMissing(Reference{}, height, 1)) == 0
}

// WaitUntilComplete returns once IsComplete is true, ctx ends or the store fails.
func (store *Store) WaitUntilComplete(ctx context.Context, height proof.Height) error {
	for changed := store.Changed(); !store.IsComplete(height); changed = store.Changed() {
		select {
		case <-changed:
		case <-store.Failed():
			return store.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
