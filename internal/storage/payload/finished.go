package payload

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// maxOpenFiles bounds the descriptors of finished segments.
const maxOpenFiles = 128

var summaryFormat = durable.Format{Name: "vinterdb payload summary", Version: 1}

// summary is the content of the file that marks a segment as finished. It is immutable.
type summary struct {
	lastHeight     proof.Height
	lastHeaderHash proof.Hash
	// The index lies between the offsets recordBytes and size.
	recordBytes, size int64
	// lastIDs has the last identity of each index page.
	lastIDs []payloadID
	// objectHash names the object of an archived segment, and is zero for a local one.
	objectHash proof.Hash

	// The remaining fields are not stored.
	firstPageSlot int
	object        io.ReaderAt
}

func (content *summary) encode() []byte {
	buffer := append(canon.AppendUvarint(nil, content.lastHeight), content.lastHeaderHash[:]...)
	buffer = canon.AppendCount(canon.AppendCount(append(buffer, content.objectHash[:]...), int(content.recordBytes)), int(content.size))
	buffer = canon.AppendCount(buffer, len(content.lastIDs))
	for _, id := range content.lastIDs {
		buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, id.Position), id.Index)
	}
	return buffer
}

// getObjectHash returns the name that the segment has or would have in the archive. The header hash determines all declarations, and no
// erasure changes the name. So a segment has one object, which any node of the party can find and erase in.
func (content *summary) getObjectHash(start segmentStart) proof.Hash {
	if !content.objectHash.IsZero() {
		return content.objectHash
	}
	hash := proof.Hash(sha256.Sum256(append(canon.AppendUvarint(nil, start.firstHeight), content.lastHeaderHash[:]...)))
	objectExtent{start.firstPosition, content.lastIDs[len(content.lastIDs)-1].Position, uint32(content.recordBytes)}.writeTo(&hash)
	return hash
}

func decodeSummary(encoded []byte) (*summary, error) {
	reader := canon.NewReader(encoded)
	content := &summary{
		lastHeight: proof.Height(reader.ReadUvarint()), lastHeaderHash: proof.ReadHash(&reader), objectHash: proof.ReadHash(&reader),
		recordBytes: int64(reader.ReadUvarint32()), size: int64(reader.ReadUvarint32()), lastIDs: make([]payloadID, reader.ReadCount(2)),
	}
	for index := range content.lastIDs {
		content.lastIDs[index] = payloadID{proof.Position(reader.ReadUvarint()), reader.ReadUvarint32()}
	}
	if minSize := content.recordBytes + int64(len(content.lastIDs)-1)*pageBytes + entryBytes + durable.ChecksumSize; len(content.lastIDs) == 0 || content.size < minSize {
		reader.Failf("size=%d does not fit %d index pages", content.size, len(content.lastIDs))
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: summary of a payload segment: %w", durable.ErrCorrupt, err)
	}
	return content, nil
}

// finishedSegment loads its summary and opens its file on demand. A change of either replaces the whole value.
type finishedSegment struct {
	segmentStart
	summary atomic.Pointer[summary]
	file    atomic.Pointer[sharedFile]
}

func (segment *finishedSegment) closeFile() {
	if file := segment.file.Swap(nil); file != nil {
		file.release()
	}
}

// openFileList closes the file that was opened first once there are too many. The zero value is empty.
type openFileList struct {
	mutex    sync.Mutex
	segments []*finishedSegment
	isClosed bool
	// pageCount is the number of index pages in all loaded summaries, so that their pages get consecutive cache slots.
	pageCount atomic.Int64
}

// addFile takes over one acquisition of file.
func (list *openFileList) addFile(segment *finishedSegment, file *sharedFile) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if list.isClosed || !segment.file.CompareAndSwap(nil, file) {
		file.release()
		return
	}
	if list.segments = append(list.segments, segment); len(list.segments) > maxOpenFiles {
		list.segments[0].closeFile()
		list.segments = slices.Delete(list.segments, 0, 1)
	}
}

func (list *openFileList) closeFile(segment *finishedSegment) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.segments = slices.DeleteFunc(list.segments, func(listed *finishedSegment) bool { return listed == segment })
	segment.closeFile()
}

func (list *openFileList) closeAll() {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	for _, segment := range list.segments {
		segment.closeFile()
	}
	list.segments, list.isClosed = nil, true
}

func (store *Store) loadSummary(segment *finishedSegment) (*summary, error) {
	if content := segment.summary.Load(); content != nil {
		return content, nil
	}
	encoded, err := summaryFormat.ReadFile(store.options.FS, store.getPath(segment.formatName(summarySuffix)))
	if err != nil {
		return nil, markMissingAsCorrupt(err)
	}
	content, err := decodeSummary(encoded)
	if err != nil {
		return nil, err
	}
	content.firstPageSlot = int((store.openFiles.pageCount.Add(int64(len(content.lastIDs))) - int64(len(content.lastIDs))) % cachedPageCount)
	if !content.objectHash.IsZero() {
		if store.options.Archive == nil {
			return nil, fmt.Errorf("%w: none is configured for %s", archive.ErrUnavailable, segment.formatName(segmentSuffix))
		}
		content.object = newObjectReader(store.options.Archive, content, segment.segmentStart)
	}
	segment.summary.CompareAndSwap(nil, content)
	return segment.summary.Load(), nil
}

func markMissingAsCorrupt(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", durable.ErrCorrupt, err)
	}
	return err
}

// segmentReader reads a finished segment until release.
type segmentReader struct {
	*summary
	content io.ReaderAt
	file    *sharedFile
}

func (reader segmentReader) release() {
	if reader.file != nil {
		reader.file.release()
	}
}

func (store *Store) openReader(segment *finishedSegment) (segmentReader, error) {
	content, err := store.loadSummary(segment)
	if err != nil {
		return segmentReader{}, err
	} else if content.object != nil {
		return segmentReader{content, content.object, nil}, nil
	}
	file := segment.file.Load()
	if file == nil || !file.tryAcquire() {
		opened, err := store.options.FS.Open(store.getPath(segment.formatName(segmentSuffix)))
		if err != nil {
			return segmentReader{}, markMissingAsCorrupt(err)
		}
		file = newSharedFile(opened)
		file.userCount.Add(1)
		store.openFiles.addFile(segment, file)
	}
	return segmentReader{content, file.File, file}, nil
}

// encodeIndex returns the index that follows the records of segment, and its summary.
func (segment *openSegment) encodeIndex() ([]byte, *summary) {
	index, lastIDs := appendIndex(nil, segment.slots)
	last := &segment.records[len(segment.records)-1]
	return index, &summary{lastHeight: last.height, lastHeaderHash: last.headerHash, recordBytes: last.end, size: last.end + int64(len(index)), lastIDs: lastIDs}
}

func (store *Store) writeSummary(start segmentStart, content *summary) error {
	return summaryFormat.WriteFile(store.options.FS, store.getPath(start.formatName(summarySuffix)), content.encode())
}

// findFinalSegment returns the first open segment if, under saved, it can no longer change. Otherwise it returns nil.
func (store *Store) findFinalSegment(saved progress) *openSegment {
	store.indexMutex.RLock()
	defer store.indexMutex.RUnlock()
	// A truncation of the next segment would make this one grow again.
	if len(store.open) < 2 || store.open[1].records[0].height > saved.height || store.open[0].getLastHeight() > saved.checkedHeight ||
		store.CountMissing() > 0 && countMissing(store.open[0].slots) > 0 {
		return nil
	}
	return store.open[0]
}

// CanFinishSegment reports whether SaveProgress would finish a segment.
func (store *Store) CanFinishSegment() bool {
	return store.findFinalSegment(store.getProgress()) != nil
}

// finishSegments writes the index of each open segment but the last, if its slots no longer change and a restart would keep it.
// It requires maintenanceMutex.
func (store *Store) finishSegments() error {
	for {
		segment := store.findFinalSegment(store.saved)
		if segment == nil || !segment.file.tryAcquire() {
			return nil
		}
		index, content := segment.encodeIndex()
		_, err := segment.file.WriteAt(index, content.recordBytes)
		store.syncMutex.Lock() // Of two overlapping syncs, only one would report an error.
		err = store.recordFailure(errors.Join(err, segment.file.SyncData()))
		store.syncMutex.Unlock()
		segment.file.release()
		if err != nil || store.recordFailure(store.writeSummary(segment.segmentStart, content)) != nil {
			return store.Err()
		}
		store.writeMutex.Lock()
		if store.Err() == nil {
			store.dropFirstOpenSegment(&finishedSegment{segmentStart: segment.segmentStart})
		}
		store.writeMutex.Unlock()
	}
}

// dropFirstOpenSegment requires writeMutex. successor, unless it is nil, takes over the segment's reads.
func (store *Store) dropFirstOpenSegment(successor *finishedSegment) {
	store.indexMutex.Lock()
	segment := store.open[0]
	if successor != nil {
		store.finished.Store(new(append(slices.Clip(*store.finished.Load()), successor)))
	}
	store.open, store.finishedHeight = slices.Delete(store.open, 0, 1), segment.getLastHeight()
	store.missingCount.Add(-int64(countMissing(segment.slots)))
	store.indexMutex.Unlock()
	segment.file.release()
	store.changes.Broadcast()
}

// reloadSegment makes later reads use the current files of segment. It requires maintenanceMutex.
func (store *Store) reloadSegment(segment *finishedSegment) {
	segments := slices.Clone(*store.finished.Load())
	if index := slices.Index(segments, segment); index >= 0 {
		segments[index] = &finishedSegment{segmentStart: segment.segmentStart}
		store.finished.Store(&segments)
	}
	store.openFiles.closeFile(segment)
}

// removeFiles durably removes those of the named files that exist.
func (store *Store) removeFiles(names ...string) error {
	for _, name := range names {
		if err := store.options.FS.Remove(store.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.SyncDirectory(store.options.FS, store.options.Directory)
}

// DeleteUpTo deletes the segments that end at or below height, which a checkpoint covers. Only a log node may call it.
func (store *Store) DeleteUpTo(height proof.Height) error {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	// Otherwise a restart would take the deleted payloads for a torn tail.
	height = min(height, store.saved.height)
	for segments := *store.finished.Load(); len(segments) > 0; segments = segments[1:] {
		if store.findSpan(segments[0].firstHeight).LastHeight > height {
			return nil
		}
		store.finished.Store(new(segments[1:]))
		store.openFiles.closeFile(segments[0])
		if err := store.removeFiles(segments[0].formatName(segmentSuffix), segments[0].formatName(summarySuffix)); err != nil {
			return err
		}
	}
	for {
		store.writeMutex.Lock()
		if len(store.open) == 0 || store.open[0].getLastHeight() > height {
			store.writeMutex.Unlock()
			return nil
		}
		name := store.open[0].formatName(segmentSuffix)
		store.dropFirstOpenSegment(nil)
		store.writeMutex.Unlock()
		if err := store.removeFiles(name); err != nil {
			return err
		}
	}
}
