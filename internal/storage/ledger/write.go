package ledger

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// appender writes, syncs and recovers the end of the ledger.
type appender struct {
	batchReader
	syncMark     vfs.File
	syncedHeight atomic.Uint64
	// needsNewReader selects prunableSyncPointFormat.
	needsNewReader    atomic.Bool
	syncPointRequests chan struct{}

	// Lock order: syncPointMutex, syncMutex, writeMutex.
	syncPointMutex sync.Mutex

	syncMutex sync.Mutex
	syncedEnd location

	writeMutex       sync.Mutex
	staged           head
	buffer           []byte   // staged records, which follow end
	end              location // of the written records
	zeroFilledEnd    location // of the zeros that follow end, if it is greater
	isLastBatchSmall bool
	isFlushScheduled bool
	activeSegment    vfs.File
	unsyncedSegments []vfs.File // ended since the last Sync
	// syncableHeight is the height that the Sync in progress makes durable.
	syncableHeight proof.Height
}

// SyncedHeight returns the height up to which the batches are durable.
func (appender *appender) SyncedHeight() proof.Height {
	return proof.Height(appender.syncedHeight.Load())
}

// Append adds the batch at Height+1, which the store retains, without syncing it. A batch that does
// not follow the last header, or whose ConfigChange is invalid, is refused and changes nothing.
func (appender *appender) Append(batch *proof.Batch) error {
	return appender.writeRecords(func() error { return appender.stageBatch(batch) })
}

// SetCheckpoint stores a checkpoint at or below Height without syncing it, and ignores one that is
// not newer than the current one. It checks the root. The caller has verified the signatures.
func (appender *appender) SetCheckpoint(checkpoint *proof.Checkpoint) error {
	return appender.writeRecords(func() error { return appender.stageCheckpoint(checkpoint) })
}

// AppendCommitted appends batches that the caller knows to be under some checkpoint, and then sets
// checkpoint unless it is nil. One above the last batch only becomes NewestCheckpoint. The batches
// before a refused one remain appended.
func (appender *appender) AppendCommitted(batches []*proof.Batch, checkpoint *proof.Checkpoint) error {
	return appender.writeRecords(func() error {
		for _, batch := range batches {
			if len(appender.buffer) >= writeBufferBytes {
				if err := appender.flushBuffer(); err != nil {
					return err
				}
			}
			if err := appender.stageBatch(batch); err != nil {
				return err
			}
			appender.staged.committedHeight = batch.Header.Height
		}
		if checkpoint == nil || checkpoint.Height > appender.staged.header.Height {
			appender.staged.upcoming = checkpoint
			return nil
		}
		appender.staged.upcoming = nil
		return appender.stageCheckpoint(checkpoint)
	})
}

// TruncateAfter removes the batches above height, none of which may be under a checkpoint. The
// removal is durable with the next Sync, and always before any batch appended after it.
func (appender *appender) TruncateAfter(height proof.Height) error {
	return appender.writeRecords(func() error {
		if height < appender.staged.committedHeight {
			return fmt.Errorf("truncate ledger: height=%d is below the committed height %d", height, appender.staged.committedHeight)
		}
		return appender.stageTruncation(height)
	})
}

// Rewind durably removes the batches above height even though they are committed, which only the
// recovery from a fork may do. No other write may overlap it.
func (appender *appender) Rewind(height proof.Height) error {
	if err := appender.writeRecords(func() error { return appender.stageTruncation(height) }); err != nil {
		return err
	}
	// The previous sync point refers to index entries that the next append overwrites.
	return appender.writeSyncPoint()
}

// writeRecords runs stageRecords, writes what it staged and publishes the result to readers.
func (appender *appender) writeRecords(stageRecords func() error) error {
	appender.writeMutex.Lock()
	defer appender.writeMutex.Unlock()
	if err := appender.Err(); err != nil {
		return err
	}
	stageErr := stageRecords()
	if appender.Err() != nil {
		return appender.Err()
	}
	if appender.flushOrDeferBuffer() != nil {
		return appender.Err()
	}
	if appender.staged != *appender.published.Load() {
		appender.published.Store(new(appender.staged))
		appender.changes.Broadcast()
	}
	return stageErr
}

func (appender *appender) flushOrDeferBuffer() error {
	if !appender.options.DefersSmallWrites || len(appender.buffer) == 0 || len(appender.buffer) > maxDeferredBytes {
		return appender.flushBuffer()
	}
	appender.deferredStart.Store(uint64(appender.end))
	if !appender.isFlushScheduled {
		appender.isFlushScheduled = true
		time.AfterFunc(maxWriteDelay, func() {
			_ = appender.writeRecords(func() error { // An error fails the store.
				appender.isFlushScheduled = false
				return appender.flushBuffer()
			})
		})
	}
	return nil
}

func (appender *appender) stageRecord(kind recordKind, content []byte) {
	appender.buffer = durable.AppendRecord(appender.buffer, []byte{byte(kind)}, content)
}

func (appender *appender) getStagedEnd() location {
	return appender.end + location(len(appender.buffer))
}

func (appender *appender) stageBatch(batch *proof.Batch) error {
	if err := appender.applyBatch(&batch.Header, batch.ConfigChange, appender.getStagedEnd(), len(batch.Encoded)); err != nil {
		return err
	}
	appender.stageRecord(recordBatch, batch.Encoded)
	appender.witnesses.addBatch(batch)
	appender.cache.addBatch(batch)
	appender.isLastBatchSmall = len(batch.Encoded) <= maxSmallBatchBytes
	return nil
}

func (appender *appender) stageCheckpoint(checkpoint *proof.Checkpoint) error {
	previous := appender.staged.checkpoint
	err := appender.applyCheckpoint(*checkpoint)
	if appender.staged.checkpoint != previous {
		appender.stageRecord(recordCheckpoint, checkpoint.Append(make([]byte, 0, 512)))
	}
	return err
}

func (appender *appender) stageTruncation(height proof.Height) error {
	if height >= appender.staged.header.Height {
		return nil
	}
	// applyTruncation reads the new last header from its segment.
	if err := appender.flushBuffer(); err != nil {
		return err
	}
	appender.stageRecord(recordTruncation, canon.AppendUint64(nil, height))
	appender.syncableHeight = min(appender.syncableHeight, height)
	appender.syncedHeight.Store(uint64(min(appender.SyncedHeight(), height)))
	return appender.recordFailure(appender.applyTruncation(height))
}

// The apply methods update the staged head, the index and the tree for one record. Writes and
// recovery share them.

func (appender *appender) applyBatch(header *proof.Header, change *proof.ConfigChange, start location, encodedSize int) error {
	if err := header.VerifyLink(appender.staged.history.Latest(), &appender.staged.header); err != nil {
		return err
	}
	if change != nil && change.Action.GetBranchChange() != nil {
		if expected, actual := change.Action.GetBranchChange().SurvivingRoot, appender.tree.Root(); expected != actual {
			return proof.NewInvalidError("fork recovery at height=%d: expected surviving_root %s, actual %s", header.Height, expected, actual)
		}
	}
	history, err := appender.staged.history.Apply(header.Height, change)
	if err != nil {
		return err
	}
	err = errors.Join(appender.index.Append(newIndexEntry(header, start, encodedSize).encode()), appender.tree.Append(header.Hash()))
	appender.staged.header, appender.staged.history = *header, history
	return appender.recordFailure(err)
}

func (appender *appender) applyCheckpoint(checkpoint proof.Checkpoint) error {
	if current := appender.staged.checkpoint; current != nil && checkpoint.Height <= current.Height {
		return nil
	}
	if err := checkHeight(checkpoint.Height, appender.staged.header.Height); err != nil {
		return fmt.Errorf("set checkpoint: %w", err)
	}
	root, err := merkle.ReadRoot(appender.tree, uint64(checkpoint.Height))
	if err != nil {
		return err
	}
	if root != checkpoint.Root {
		return proof.NewInvalidError("checkpoint at height=%d: expected root %s, actual %s", checkpoint.Height, root, checkpoint.Root)
	}
	appender.staged.checkpoint = &checkpoint
	appender.staged.committedHeight = max(appender.staged.committedHeight, checkpoint.Height)
	return nil
}

func (appender *appender) applyTruncation(height proof.Height) (err error) {
	staged := &appender.staged
	staged.header, staged.upcoming = proof.Header{}, nil
	if height > 0 {
		staged.header, err = appender.readStoredHeader(height)
		if err != nil {
			return err
		}
	}
	if err := appender.unpackAbove(height); err != nil {
		return err
	}
	staged.history = staged.history.TruncateAfter(height)
	staged.committedHeight = min(staged.committedHeight, height)
	if staged.checkpoint != nil && staged.checkpoint.Height > height {
		staged.checkpoint = nil
	}
	appender.cache.truncateAfter(height)
	return errors.Join(appender.index.Truncate(uint64(height)), appender.tree.Truncate(uint64(height)))
}

// flushBuffer writes the staged records, and starts a new segment if the active one is full.
func (appender *appender) flushBuffer() error {
	if len(appender.buffer) == 0 {
		return nil
	}
	stagedEnd := appender.getStagedEnd()
	if appender.options.SyncsEachBatch && appender.isLastBatchSmall && stagedEnd > appender.zeroFilledEnd {
		appender.buffer = append(appender.buffer, make([]byte, max(0, min(zeroFillBytes, appender.options.SegmentBytes-stagedEnd.offset())))...)
		appender.zeroFilledEnd = appender.getStagedEnd()
	}
	if _, err := appender.activeSegment.WriteAt(appender.buffer, appender.end.offset()); err != nil {
		return appender.recordFailure(fmt.Errorf("write at %s: %w", appender.end, err))
	}
	appender.end, appender.buffer = stagedEnd, appender.buffer[:0]
	appender.deferredStart.Store(0)
	if cap(appender.buffer) > 4*writeBufferBytes {
		appender.buffer = nil
	}
	if appender.end.offset() < appender.options.SegmentBytes {
		return nil
	}
	select {
	case appender.syncPointRequests <- struct{}{}:
	default:
	}
	return appender.recordFailure(appender.startSegment())
}

// startSegment creates the segment that follows end. The next Sync makes it durable.
func (appender *appender) startSegment() error {
	number := appender.end.segment() + 1
	file, headerSize, err := createSegment(appender.options, number, encodeSegmentLink(appender.end, &appender.staged.header))
	if err != nil {
		return err
	}
	if appender.activeSegment != nil {
		appender.unsyncedSegments = append(appender.unsyncedSegments, appender.activeSegment)
	}
	appender.activeSegment, appender.end = file, newLocation(number, headerSize)
	return nil
}

// Sync makes every write that preceded the call durable, with one fdatasync unless a segment has
// ended meanwhile. Reads and writes continue while the disk works.
func (appender *appender) Sync() error {
	appender.syncMutex.Lock()
	defer appender.syncMutex.Unlock()
	appender.writeMutex.Lock()
	flushErr := appender.Err()
	if flushErr == nil {
		flushErr = appender.flushBuffer()
	}
	if flushErr != nil {
		appender.writeMutex.Unlock()
		return appender.Err()
	}
	end, activeSegment, endedSegments := appender.end, appender.activeSegment, appender.unsyncedSegments
	appender.unsyncedSegments, appender.syncableHeight = nil, appender.staged.header.Height
	appender.writeMutex.Unlock()
	if end == appender.syncedEnd {
		return appender.Err()
	}

	var err error
	for _, segment := range endedSegments {
		err = errors.Join(err, segment.SyncData(), segment.Close())
	}
	if end.segment() != appender.syncedEnd.segment() {
		err = errors.Join(err, durable.SyncDirectory(appender.options.FS, appender.options.Directory))
	}
	if err = errors.Join(err, activeSegment.SyncData()); err == nil {
		err = appender.writeSyncMark(end)
	}
	if appender.recordFailure(err) != nil || appender.Err() != nil {
		return appender.Err()
	}
	appender.syncedEnd = end
	appender.writeMutex.Lock()
	defer appender.writeMutex.Unlock()
	appender.syncedHeight.Store(uint64(appender.syncableHeight))
	return nil
}
