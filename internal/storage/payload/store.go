package payload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

// DirectoryName is the subdirectory of a data directory or a backup that holds the store.
const DirectoryName = "payloads"

const (
	// DefaultMaxSegmentBytes is the default of Options.MaxSegmentBytes.
	DefaultMaxSegmentBytes = 16 << 20
	// The size at which a segment ends starts at minSegmentBytes, and doubles with every second one. So a small store has small files.
	minSegmentBytes = 16 << 10
	// maxLogSegmentAge lets a log node delete a segment soon after its oldest payload has expired.
	maxLogSegmentAge       = 5 * time.Minute
	maxRetainedBufferBytes = 1 << 20
)

// ErrClosed is returned by writes to a closed Store.
var ErrClosed = errors.New("payload store is closed")

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// Ledger declares the payloads. Open removes those of batches that it lacks.
	Ledger *ledger.Store
	// Archive holds the segments that MoveToArchive has moved. It may be nil if there are none.
	Archive *archive.Archive
	// MaxSegmentBytes bounds the size at which a segment ends. Nodes share archive objects only if it is equal.
	MaxSegmentBytes int64
	// MaxOpenBytes, unless it is 0, is the size of the open segments and their index at which the store takes no further record.
	// The index, which is in memory, then also has a limit of its own.
	MaxOpenBytes int64
	// IsLogNode says that old segments are deleted, so the first one need not start at height 1.
	IsLogNode bool
	// AbandonedDirectory, if set, receives the records of the batches that a recovery has removed from Ledger.
	AbandonedDirectory string
	// IsErasable reports whether a request can reach an abandoned payload. The others are not saved. If it is nil, none is saved, and
	// Open removes those that were.
	IsErasable func(Reference) bool
	// KeepsAbandonedObjects leaves the objects of abandoned batches in the archive, for a sibling that has yet to save them. It needs IsErasable.
	KeepsAbandonedObjects bool
}

// Store has a slot for each payload that the batches up to its Height declare. It is safe for concurrent use.
//
// Segments are first open, then finished with an index, and then perhaps archived. The first failed write or sync
// fails the store for good, because the file's content is then unknown.
type Store struct {
	options Options
	// The first three are proof.Heights.
	height, checkedHeight, savedHeight atomic.Uint64
	missingCount                       atomic.Int64
	appendedBytes                      atomic.Uint64
	changes                            notify.Signal
	lifetime                           context.Context
	endLifetime                        context.CancelCauseFunc

	finished  atomic.Pointer[[]*finishedSegment]
	pages     pageCache
	openFiles openFileList
	journal   erasureJournal

	// objectMutex serializes the writes of objects, and guards listing.
	objectMutex notify.Mutex
	listing     objectListing
	// Lock order: objectMutex, maintenanceMutex, syncMutex, writeMutex, indexMutex.
	// maintenanceMutex serializes the changes of existing slots, of finished segments and of saved.
	maintenanceMutex sync.Mutex
	saved            progress
	syncMutex        sync.Mutex
	writeMutex       sync.Mutex
	buffer           []byte
	isDirectoryDirty bool
	// indexMutex is never held during I/O.
	indexMutex sync.RWMutex
	open       []*openSegment
	// finishedHeight is the height of the last record before the open segments.
	finishedHeight proof.Height
}

// Open opens or creates a store. Everything that it recovers is durable on return. Its Height can be below that of the ledger.
func Open(options Options) (*Store, error) {
	options.MaxSegmentBytes = cmp.Or(options.MaxSegmentBytes, DefaultMaxSegmentBytes)
	store := &Store{options: options}
	store.lifetime, store.endLifetime = context.WithCancelCause(context.Background())
	store.finished.Store(new([]*finishedSegment))
	if err := store.recoverFiles(); err != nil {
		store.closeFiles()
		return nil, fmt.Errorf("open the payloads in %s: %w", options.Directory, err)
	}
	return store, nil
}

// Close saves the progress, unless a store has failed, and releases the files. The ledger must still be open.
func (store *Store) Close() (err error) {
	if store.Err() == nil && store.options.Ledger.Sync() == nil {
		err = store.SaveProgress()
	}
	store.closeFiles()
	return err
}

func (store *Store) closeFiles() {
	store.endLifetime(ErrClosed)
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	store.indexMutex.Lock()
	segments := store.open
	store.open = nil
	store.finished.Store(new([]*finishedSegment))
	store.indexMutex.Unlock()
	for _, segment := range segments {
		segment.file.release()
	}
	store.openFiles.closeAll()
}

// Err returns the error that failed the store, ErrClosed after Close, and otherwise nil.
func (store *Store) Err() error { return context.Cause(store.lifetime) }

// Failed returns a channel that is closed once Err is not nil.
func (store *Store) Failed() <-chan struct{} { return store.lifetime.Done() }

// recordFailure fails the store if err is not nil, and then returns Err.
func (store *Store) recordFailure(err error) error {
	if err != nil {
		store.endLifetime(fmt.Errorf("payload store %s failed: %w", store.options.Directory, err))
	}
	return store.Err()
}

// Height returns the height of the last batch that the store has seen.
func (store *Store) Height() proof.Height { return proof.Height(store.height.Load()) }

// CountMissing returns the number of payloads in StateMissing.
func (store *Store) CountMissing() int64 { return store.missingCount.Load() }

// CountAppendedBytes returns the declared lengths of the payloads that were appended since Open.
func (store *Store) CountAppendedBytes() uint64 { return store.appendedBytes.Load() }

// Changed returns a channel that is closed at the next change of Height or of a slot. Call it before reading them.
func (store *Store) Changed() <-chan struct{} { return store.changes.Changed() }

func (store *Store) getPath(name string) string {
	return store.options.FS.PathJoin(store.options.Directory, name)
}

// AppendBatch adds the payloads of the batch at Height+1, without syncing them. It ignores any other batch. It also does so
// without HasRoom, and the store then falls behind its ledger until a segment is finished.
func (store *Store) AppendBatch(batch *proof.Batch) error {
	record, _ := NewRecord(batch)
	return store.appendRecord(batch.Header.Height-1, batch.Header.Height, &record, batch.Header.Timestamp)
}

// AppendRecord is AppendBatch for the only record of the batches above afterHeight, up to its own.
func (store *Store) AppendRecord(afterHeight proof.Height, record *Record) error {
	return store.appendRecord(afterHeight, record.Height, record, 0)
}

// SkipBatches is AppendBatch for the batches in (afterHeight, lastHeight], which have no payloads to keep.
func (store *Store) SkipBatches(afterHeight, lastHeight proof.Height) error {
	return store.appendRecord(afterHeight, lastHeight, &Record{}, 0)
}

func (store *Store) appendRecord(afterHeight, lastHeight proof.Height, record *Record, timestamp proof.Timestamp) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	if store.Err() != nil || afterHeight != store.Height() || lastHeight <= afterHeight {
		return store.Err()
	}
	if len(record.Payloads) > 0 {
		if !store.HasRoom() {
			return nil
		}
		store.maskErased(record.Payloads)
		if err := store.recordFailure(store.writeRecord(record, timestamp)); err != nil {
			return err
		}
	}
	store.height.Store(uint64(lastHeight))
	store.changes.Broadcast()
	return nil
}

// HasRoom reports whether the open segments are small enough for the store to take another record.
func (store *Store) HasRoom() bool {
	store.indexMutex.RLock()
	defer store.indexMutex.RUnlock()
	const maxIndexBytes = 256 << 20
	var segmentBytes, indexBytes int64
	for _, segment := range store.open {
		segmentBytes, indexBytes = segmentBytes+segment.getSize(), indexBytes+int64(len(segment.slots))*int64(unsafe.Sizeof(slotEntry{}))
	}
	// A segment is finished only once it has a successor.
	return store.options.MaxOpenBytes == 0 || len(store.open) < 2 || segmentBytes+indexBytes < store.options.MaxOpenBytes && indexBytes < maxIndexBytes
}

// HasSegments reports whether the store has any record.
func (store *Store) HasSegments() bool {
	store.indexMutex.RLock()
	defer store.indexMutex.RUnlock()
	return len(store.open)+len(*store.finished.Load()) > 0
}

// FindLastHeightWithoutAttachments returns the height up to which the format version of the ledger allows none.
func (store *Store) FindLastHeightWithoutAttachments() proof.Height {
	height, history := store.options.Ledger.Height(), store.options.Ledger.Membership()
	if history.At(1).Rules().HasAttachments() {
		return 0
	}
	for _, applied := range history.Changes() {
		if history.At(applied.Height + 1).Rules().HasAttachments() {
			return min(height, applied.Height)
		}
	}
	return height
}

// getLastRecordHeight requires writeMutex or indexMutex.
func (store *Store) getLastRecordHeight() proof.Height {
	if len(store.open) == 0 {
		return store.finishedHeight
	}
	return store.open[len(store.open)-1].getLastHeight()
}

func (store *Store) needsNewSegment(timestamp proof.Timestamp) bool {
	if len(store.open) == 0 {
		return true
	}
	const maxDoublingCount = 20
	last, segmentCount := store.open[len(store.open)-1], len(store.open)+len(*store.finished.Load())
	maxBytes := min(minSegmentBytes<<min(segmentCount/2, maxDoublingCount), store.options.MaxSegmentBytes)
	return last.getSize() >= maxBytes || store.options.IsLogNode && timestamp > last.firstTimestamp.Add(maxLogSegmentAge)
}

func (store *Store) writeRecord(record *Record, timestamp proof.Timestamp) error {
	var segment *openSegment
	buffer, offset, isNew := store.buffer[:0], int64(0), store.needsNewSegment(timestamp)
	if isNew {
		start := segmentStart{store.getLastRecordHeight() + 1, record.FirstPosition}
		file, err := store.options.FS.OpenReadWrite(store.getPath(start.formatName(segmentSuffix)), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		segment = &openSegment{segmentStart: start, file: newSharedFile(file), firstTimestamp: timestamp}
		buffer, store.isDirectoryDirty = append(buffer, segmentHeader...), true
	} else {
		segment = store.open[len(store.open)-1]
		offset = segment.getSize()
	}
	buffer = record.Append(buffer)
	end := offset + int64(len(buffer))
	if cap(buffer) <= maxRetainedBufferBytes {
		store.buffer = buffer
	}
	_, err := segment.file.WriteAt(buffer, offset)
	segment.isDirty = true
	store.appendedBytes.Add(uint64(record.countSlotBytes()) - uint64(len(record.Payloads)))

	store.indexMutex.Lock()
	defer store.indexMutex.Unlock()
	if isNew {
		store.open = append(store.open, segment)
	}
	store.missingCount.Add(int64(segment.addRecord(record, end)))
	return err
}

// TruncateAfter removes the payloads of the batches above height, which no checkpoint may cover. It is durable with the next Sync.
func (store *Store) TruncateAfter(height proof.Height) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	if store.Err() != nil {
		return store.Err()
	}
	return store.recordFailure(store.truncateOpenSegments(height))
}

func (store *Store) truncateOpenSegments(height proof.Height) error {
	store.height.Store(uint64(min(store.Height(), height)))
	store.checkedHeight.Store(min(store.checkedHeight.Load(), uint64(height)))
	for _, segment := range slices.Backward(store.open) {
		recordCount, oldSize := segment.countRecordsUpTo(height), segment.getSize()
		size, slotCount := segment.getEnds(recordCount)
		store.indexMutex.Lock()
		store.missingCount.Add(-int64(countMissing(segment.slots[slotCount:])))
		if recordCount > 0 {
			segment.records, segment.slots = segment.records[:recordCount], segment.slots[:slotCount]
		} else {
			store.open = store.open[:len(store.open)-1]
		}
		store.indexMutex.Unlock()
		if recordCount > 0 {
			return segment.writeAt(make([]byte, oldSize-size), size)
		}
		segment.file.release()
		// The removal is durable before a new segment can overlap the heights of this one.
		if err := store.removeFiles(segment.formatName(segmentSuffix)); err != nil {
			return err
		}
	}
	return nil
}

// writeAt requires Store.writeMutex.
func (segment *openSegment) writeAt(content []byte, offset int64) error {
	if len(content) == 0 {
		return nil
	}
	segment.isDirty = true
	_, err := segment.file.WriteAt(content, offset)
	return err
}

// HasUnsyncedWrites reports whether Sync would wait for the disk.
func (store *Store) HasUnsyncedWrites() bool {
	if !store.syncMutex.TryLock() {
		return true
	}
	defer store.syncMutex.Unlock()
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	return store.Err() != nil || slices.ContainsFunc(store.open, func(segment *openSegment) bool { return segment.isDirty })
}

// Sync makes every earlier write durable, usually with one fdatasync. Reads and writes continue while the disk works.
func (store *Store) Sync() (err error) {
	store.syncMutex.Lock()
	defer store.syncMutex.Unlock()
	var files []*sharedFile
	store.writeMutex.Lock()
	for _, segment := range store.open {
		if segment.isDirty && segment.file.tryAcquire() {
			files, segment.isDirty = append(files, segment.file), false
		}
	}
	isDirectoryDirty := store.isDirectoryDirty
	store.isDirectoryDirty = false
	store.writeMutex.Unlock()
	for _, file := range files {
		err = errors.Join(err, file.SyncData())
		file.release()
	}
	if isDirectoryDirty {
		err = errors.Join(err, durable.SyncDirectory(store.options.FS, store.options.Directory))
	}
	return store.recordFailure(err)
}
