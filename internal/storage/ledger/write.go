package ledger

import (
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const (
	// writeBufferBytes is the amount of staged records at which a long AppendCommitted writes them.
	writeBufferBytes = 1 << 20
	// With Options.SyncsEachBatch, the file grows by zeroFillBytes at once while batches have at most
	// maxSmallBatchBytes. For larger ones that would double the bytes written and gain little.
	zeroFillBytes      = 128 << 10
	maxSmallBatchBytes = 4 << 10
	// These bound the records that Options.DefersSmallWrites keeps in memory.
	maxDeferredBytes = 32 << 10
	maxWriteDelay    = 50 * time.Millisecond
)

// Append adds the batch at Height+1, which the store retains, without syncing it. A batch that does
// not follow the last header, or whose ConfigChange is invalid, is refused and changes nothing.
func (store *Store) Append(batch *proof.Batch) error {
	return store.writeRecords(func() error { return store.stageBatch(batch) })
}

// SetCheckpoint stores a checkpoint at or below Height without syncing it, and ignores one that is
// not newer than the current one. It checks the root. The caller has verified the signatures.
func (store *Store) SetCheckpoint(checkpoint *proof.Checkpoint) error {
	return store.writeRecords(func() error { return store.stageCheckpoint(checkpoint) })
}

// AppendCommitted appends batches that the caller knows to be under some checkpoint, and then sets
// checkpoint unless it is nil. One above the last batch only becomes NewestCheckpoint. The batches
// before a refused one remain appended.
func (store *Store) AppendCommitted(batches []*proof.Batch, checkpoint *proof.Checkpoint) error {
	return store.writeRecords(func() error {
		for _, batch := range batches {
			if len(store.buffer) >= writeBufferBytes {
				if err := store.flushBuffer(); err != nil {
					return err
				}
			}
			if err := store.stageBatch(batch); err != nil {
				return err
			}
			store.staged.committedHeight = batch.Header.Height
		}
		if checkpoint == nil || checkpoint.Height > store.staged.header.Height {
			store.staged.upcoming = checkpoint
			return nil
		}
		store.staged.upcoming = nil
		return store.stageCheckpoint(checkpoint)
	})
}

// TruncateAfter removes the batches above height, none of which may be under a checkpoint. The
// removal is durable with the next Sync, and always before any batch appended after it.
func (store *Store) TruncateAfter(height proof.Height) error {
	return store.writeRecords(func() error {
		if height < store.staged.committedHeight {
			return fmt.Errorf("truncate ledger: height=%d is below the committed height %d", height, store.staged.committedHeight)
		}
		return store.stageTruncation(height)
	})
}

// Rewind durably removes the batches above height even though they are committed, which only the
// recovery from a fork may do. No other write may overlap it.
func (store *Store) Rewind(height proof.Height) error {
	if err := store.writeRecords(func() error { return store.stageTruncation(height) }); err != nil {
		return err
	}
	// The previous sync point refers to index entries that the next append overwrites.
	return store.writeSyncPoint()
}

// writeRecords runs stageRecords, writes what it staged and publishes the result to readers.
func (store *Store) writeRecords(stageRecords func() error) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	if err := store.Err(); err != nil {
		return err
	}
	stageErr := stageRecords()
	if store.Err() != nil {
		return store.Err()
	}
	if store.flushOrDeferBuffer() != nil {
		return store.Err()
	}
	if store.staged != *store.published.Load() {
		store.published.Store(new(store.staged))
		store.changes.Broadcast()
	}
	return stageErr
}

func (store *Store) flushOrDeferBuffer() error {
	if !store.options.DefersSmallWrites || len(store.buffer) == 0 || len(store.buffer) > maxDeferredBytes {
		return store.flushBuffer()
	}
	store.deferredStart.Store(uint64(store.end))
	if !store.isFlushScheduled {
		store.isFlushScheduled = true
		time.AfterFunc(maxWriteDelay, func() {
			_ = store.writeRecords(func() error { // An error fails the store.
				store.isFlushScheduled = false
				return store.flushBuffer()
			})
		})
	}
	return nil
}

func (store *Store) stageRecord(kind recordKind, content []byte) {
	store.buffer = durable.AppendRecord(store.buffer, []byte{byte(kind)}, content)
}

func (store *Store) getStagedEnd() location { return store.end + location(len(store.buffer)) }

func (store *Store) stageBatch(batch *proof.Batch) error {
	if err := store.applyBatch(&batch.Header, batch.ConfigChange, store.getStagedEnd(), len(batch.Encoded)); err != nil {
		return err
	}
	store.stageRecord(recordBatch, batch.Encoded)
	store.witnesses.addBatch(batch)
	store.cache.addBatch(batch)
	store.isLastBatchSmall = len(batch.Encoded) <= maxSmallBatchBytes
	return nil
}

func (store *Store) stageCheckpoint(checkpoint *proof.Checkpoint) error {
	previous := store.staged.checkpoint
	err := store.applyCheckpoint(*checkpoint)
	if store.staged.checkpoint != previous {
		store.stageRecord(recordCheckpoint, checkpoint.Append(make([]byte, 0, 512)))
	}
	return err
}

func (store *Store) stageTruncation(height proof.Height) error {
	if height >= store.staged.header.Height {
		return nil
	}
	// applyTruncation reads the new last header from its segment.
	if err := store.flushBuffer(); err != nil {
		return err
	}
	store.stageRecord(recordTruncation, canon.AppendUint64(nil, height))
	store.syncableHeight = min(store.syncableHeight, height)
	store.syncedHeight.Store(uint64(min(store.SyncedHeight(), height)))
	return store.recordFailure(store.applyTruncation(height))
}

// The apply methods update the staged head, the index and the tree for one record. Writes and
// recovery share them.

func (store *Store) applyBatch(header *proof.Header, change *proof.ConfigChange, start location, encodedSize int) error {
	if err := header.VerifyLink(store.staged.history.Latest(), &store.staged.header); err != nil {
		return err
	}
	if change != nil && change.Action.GetBranchChange() != nil {
		if expected, actual := change.Action.GetBranchChange().SurvivingRoot, store.tree.Root(); expected != actual {
			return proof.NewInvalidError("fork recovery at height=%d: expected surviving_root %s, actual %s", header.Height, expected, actual)
		}
	}
	history, err := store.staged.history.Apply(header.Height, change)
	if err != nil {
		return err
	}
	err = errors.Join(store.index.Append(newIndexEntry(header, start, encodedSize).encode()), store.tree.Append(header.Hash()))
	store.staged.header, store.staged.history = *header, history
	return store.recordFailure(err)
}

func (store *Store) applyCheckpoint(checkpoint proof.Checkpoint) error {
	if current := store.staged.checkpoint; current != nil && checkpoint.Height <= current.Height {
		return nil
	}
	if err := checkHeight(checkpoint.Height, store.staged.header.Height); err != nil {
		return fmt.Errorf("set checkpoint: %w", err)
	}
	root, err := merkle.ReadRoot(store.tree, uint64(checkpoint.Height))
	if err != nil {
		return err
	}
	if root != checkpoint.Root {
		return proof.NewInvalidError("checkpoint at height=%d: expected root %s, actual %s", checkpoint.Height, root, checkpoint.Root)
	}
	store.staged.checkpoint = &checkpoint
	store.staged.committedHeight = max(store.staged.committedHeight, checkpoint.Height)
	return nil
}

func (store *Store) applyTruncation(height proof.Height) (err error) {
	staged := &store.staged
	staged.header, staged.upcoming = proof.Header{}, nil
	if height > 0 {
		staged.header, err = store.readStoredHeader(height)
		if err != nil {
			return err
		}
	}
	if err := store.unpackAbove(height); err != nil {
		return err
	}
	staged.history = staged.history.TruncateAfter(height)
	staged.committedHeight = min(staged.committedHeight, height)
	if staged.checkpoint != nil && staged.checkpoint.Height > height {
		staged.checkpoint = nil
	}
	store.cache.truncateAfter(height)
	return errors.Join(store.index.Truncate(uint64(height)), store.tree.Truncate(uint64(height)))
}

// flushBuffer writes the staged records, and starts a new segment if the active one is full.
func (store *Store) flushBuffer() error {
	if len(store.buffer) == 0 {
		return nil
	}
	stagedEnd := store.getStagedEnd()
	if store.options.SyncsEachBatch && store.isLastBatchSmall && stagedEnd > store.zeroFilledEnd {
		store.buffer = append(store.buffer, make([]byte, max(0, min(zeroFillBytes, store.options.SegmentBytes-stagedEnd.offset())))...)
		store.zeroFilledEnd = store.getStagedEnd()
	}
	if _, err := store.activeSegment.WriteAt(store.buffer, store.end.offset()); err != nil {
		return store.recordFailure(fmt.Errorf("write at %s: %w", store.end, err))
	}
	store.end, store.buffer = stagedEnd, store.buffer[:0]
	store.deferredStart.Store(0)
	if cap(store.buffer) > 4*writeBufferBytes {
		store.buffer = nil
	}
	if store.end.offset() < store.options.SegmentBytes {
		return nil
	}
	select {
	case store.syncPointRequests <- struct{}{}:
	default:
	}
	return store.recordFailure(store.startSegment())
}

// startSegment creates the segment that follows end. The next Sync makes it durable.
func (store *Store) startSegment() error {
	number := store.end.segment() + 1
	file, headerSize, err := createSegment(store.options, number, encodeSegmentLink(store.end, &store.staged.header))
	if err != nil {
		return err
	}
	if store.activeSegment != nil {
		store.unsyncedSegments = append(store.unsyncedSegments, store.activeSegment)
	}
	store.activeSegment, store.end = file, newLocation(number, headerSize)
	return nil
}

// Sync makes every write that preceded the call durable, with one fdatasync unless a segment has
// ended meanwhile. Reads and writes continue while the disk works.
func (store *Store) Sync() error {
	store.syncMutex.Lock()
	defer store.syncMutex.Unlock()
	store.writeMutex.Lock()
	flushErr := store.Err()
	if flushErr == nil {
		flushErr = store.flushBuffer()
	}
	if flushErr != nil {
		store.writeMutex.Unlock()
		return store.Err()
	}
	end, activeSegment, endedSegments := store.end, store.activeSegment, store.unsyncedSegments
	store.unsyncedSegments, store.syncableHeight = nil, store.staged.header.Height
	store.writeMutex.Unlock()
	if end == store.syncedEnd {
		return store.Err()
	}

	var err error
	for _, segment := range endedSegments {
		err = errors.Join(err, segment.SyncData(), segment.Close())
	}
	if end.segment() != store.syncedEnd.segment() {
		err = errors.Join(err, durable.SyncDirectory(store.options.FS, store.options.Directory))
	}
	if err = errors.Join(err, activeSegment.SyncData()); err == nil {
		err = store.writeSyncMark(end)
	}
	if store.recordFailure(err) != nil || store.Err() != nil {
		return store.Err()
	}
	store.syncedEnd = end
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	store.syncedHeight.Store(uint64(store.syncableHeight))
	return nil
}
