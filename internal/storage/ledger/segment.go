package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

var segmentFormat = durable.Format{Name: "vinterdb ledger segment", Version: 1}

// recordKind is the first payload byte of each record after a segment's header.
type recordKind byte

const (
	recordBatch       recordKind = 1 // an encoded batch
	recordCheckpoint  recordKind = 2 // an encoded checkpoint
	recordTruncation  recordKind = 3 // the last height that remains, as a uint64
	recordRepair      recordKind = 4 // an encoded batch that replaces a damaged record
	recordErasedBatch recordKind = 5 // a sealed recordBatch with zeros for the hashes that a reader can compute

	recordOverhead  = durable.RecordHeaderSize + 1
	maxOpenSegments = 32
	segmentSuffix   = ".segment"
)

// location is a segment number, from 1, in the upper 32 bits and a byte offset in the lower 32.
// Locations compare in write order.
type location uint64

func newLocation(segment uint32, offset int) location {
	return location(segment)<<32 | location(offset)
}

func (location location) segment() uint32 { return uint32(location >> 32) }
func (location location) offset() int64   { return int64(uint32(location)) }

func (location location) String() string {
	return fmt.Sprintf("%s offset=%d", formatSegmentName(location.segment()), location.offset())
}

func formatSegmentName(number uint32) string { return fmt.Sprintf("%010d%s", number, segmentSuffix) }

// encodeSegmentLink returns the payload of a segment header, which names the end of the previous
// segment. Recovery follows only a link that matches, because after a power loss a segment can exist
// although the tail of its predecessor is lost.
func encodeSegmentLink(previousEnd location, lastHeader *proof.Header) []byte {
	headerHash := lastHeader.Hash()
	return append(canon.AppendUint64(nil, previousEnd), headerHash[:]...)
}

func createSegment(options Options, number uint32, link []byte) (file vfs.File, headerSize int, err error) {
	path := options.FS.PathJoin(options.Directory, formatSegmentName(number))
	if file, err = options.FS.Create(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, 0, err
	}
	if headerSize, err = file.WriteAt(segmentFormat.AppendRecord(nil, link), 0); err != nil {
		return nil, 0, errors.Join(fmt.Errorf("write %s: %w", path, err), file.Close())
	}
	return file, headerSize, nil
}

// segmentReader reads segments from the ledger directory or the archive, with a bounded number of
// open files.
type segmentReader struct {
	options Options
	// mutex is read-locked during a read, so no file is closed while in use.
	mutex sync.RWMutex
	files map[uint32]archive.Reader // nil once closed
}

func newSegmentReader(options Options) *segmentReader {
	return &segmentReader{options: options, files: map[uint32]archive.Reader{}}
}

// findPath returns the path of a segment, or an error that wraps fs.ErrNotExist.
func (reader *segmentReader) findPath(number uint32) (string, error) {
	fileSystem, name := reader.options.FS, formatSegmentName(number)
	path := fileSystem.PathJoin(reader.options.Directory, name)
	_, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) && reader.options.ArchiveDirectory != "" {
		path = fileSystem.PathJoin(reader.options.ArchiveDirectory, name)
		_, err = fileSystem.Stat(path)
	}
	return path, err
}

func (reader *segmentReader) readSegment(number uint32) ([]byte, error) {
	path, err := reader.findPath(number)
	if err != nil {
		return nil, err
	}
	return durable.ReadFile(reader.options.FS, path)
}

func (reader *segmentReader) readAt(destination []byte, start location) error {
	for {
		reader.mutex.RLock()
		if file := reader.files[start.segment()]; file != nil {
			if _, isSealed := file.(*archive.File); isSealed {
				reader.mutex.RUnlock()
			} else {
				defer reader.mutex.RUnlock()
			}
			return durable.ReadAt(file, destination, start.offset())
		}
		reader.mutex.RUnlock()
		if err := reader.openSegment(start.segment()); err != nil {
			return err
		}
	}
}

func (reader *segmentReader) isSealed(number uint32) bool {
	reader.mutex.RLock()
	defer reader.mutex.RUnlock()
	if file := reader.files[number]; file != nil {
		_, isSealed := file.(*archive.File)
		return isSealed
	}
	_, err := reader.options.FS.Stat(reader.options.FS.PathJoin(reader.options.Directory, formatSegmentName(number)))
	return errors.Is(err, fs.ErrNotExist)
}

func (reader *segmentReader) openSegment(number uint32) error {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	if reader.files == nil {
		return ErrClosed
	}
	if reader.files[number] != nil {
		return nil
	}
	options := &reader.options
	file, err := options.Archive.OpenEither(options.FS, options.FS.PathJoin(options.Directory, formatSegmentName(number)))
	if errors.Is(err, fs.ErrNotExist) && options.ArchiveDirectory != "" {
		file, err = options.FS.Open(options.FS.PathJoin(options.ArchiveDirectory, formatSegmentName(number)))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return reader.describeMissingSegment(number)
	}
	if err != nil {
		return err
	}
	for evicted := range reader.files {
		if len(reader.files) < maxOpenSegments {
			break
		}
		err = reader.closeSegment(evicted)
	}
	reader.files[number] = file
	return err
}

// describeMissingSegment separates an archive that is not mounted, which is an outage, from damage.
func (reader *segmentReader) describeMissingSegment(number uint32) error {
	if _, err := checkArchive(reader.options); err != nil {
		return err
	}
	return fmt.Errorf("%w: %s is missing", durable.ErrCorrupt, formatSegmentName(number))
}

// closeSegment requires the write lock.
func (reader *segmentReader) closeSegment(number uint32) error {
	file := reader.files[number]
	if file == nil {
		return nil
	}
	delete(reader.files, number)
	return file.Close()
}

// removeLocalSegment removes a segment from the ledger directory.
func (reader *segmentReader) removeLocalSegment(number uint32) error {
	return reader.removeFile(number, reader.options.FS.PathJoin(reader.options.Directory, formatSegmentName(number)))
}

func (reader *segmentReader) removeFile(number uint32, path string) error {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	return errors.Join(reader.closeSegment(number), reader.options.FS.Remove(path))
}

func (reader *segmentReader) close() (err error) {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	for number := range reader.files {
		err = errors.Join(err, reader.closeSegment(number))
	}
	reader.files = nil
	return err
}
