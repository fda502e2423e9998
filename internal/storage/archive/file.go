package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A stub holds the file's size and, per frame, its compressed size and SHA-256.
var stubFormat = durable.Format{Name: "vinterdb sealed file", Version: 1}

// frameBytes is the uncompressed size of every frame but the last. It is part of the format.
const frameBytes = 256 << 10

var getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(frameBytes)) })

func formatObjectName(stub []byte) string {
	return fmt.Sprintf("%x%s", sha256.Sum256(stub), objectSuffix)
}

// File reads a sealed file. It holds no resources, so it stays usable after Close.
type File struct {
	archive    *Archive
	objectName string
	size       int64
	frames     []frame
}

type frame struct {
	start, end int64
	hash       [sha256.Size]byte
}

// Open returns the sealed form of the file at path. The error wraps fs.ErrNotExist if there is none.
func (archive *Archive) Open(path string) (*File, error) {
	stub, err := stubFormat.ReadFile(archive.options.FS, path+durable.SealedSuffix)
	if err != nil {
		return nil, err
	}
	reader := canon.NewReader(stub)
	file := &File{archive: archive, objectName: formatObjectName(stub), size: int64(reader.ReadUvarint32())}
	for end := int64(0); reader.Remaining() > 0; {
		next := frame{start: end, end: end + int64(min(reader.ReadUvarint(), 2*frameBytes))}
		reader.ReadInto(next.hash[:])
		file.frames, end = append(file.frames, next), next.end
	}
	if reader.Finish() != nil || int64(len(file.frames)) != (file.size+frameBytes-1)/frameBytes {
		return nil, fmt.Errorf("%w: the stub of %s has %d frames for %d bytes", durable.ErrCorrupt, path, len(file.frames), file.size)
	}
	return file, nil
}

// Reader is an open vfs.File or a *File.
type Reader interface {
	io.ReaderAt
	io.Closer
}

// OpenEither opens the file at path, or else its sealed form. archive may be nil.
func (archive *Archive) OpenEither(fileSystem vfs.FS, path string) (Reader, error) {
	file, err := fileSystem.Open(path)
	if archive == nil || !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	return archive.Open(path)
}

// Size returns the uncompressed size.
func (file *File) Size() int64 { return file.size }

// GetObjectBytes returns the compressed size.
func (file *File) GetObjectBytes() int64 {
	if len(file.frames) == 0 {
		return 0
	}
	return file.frames[len(file.frames)-1].end
}

// Close implements io.Closer.
func (*File) Close() error { return nil }

// ReadAt implements io.ReaderAt. It can wait for the network, so the caller must hold no lock that others need.
func (file *File) ReadAt(destination []byte, offset int64) (length int, _ error) {
	for length < len(destination) {
		position := offset + int64(length)
		if position < 0 || position >= file.size {
			return length, io.EOF
		}
		frameIndex := int(position / frameBytes)
		content, err := file.readFrame(frameIndex)
		if errors.Is(err, durable.ErrCorrupt) {
			return length, &objectDamageError{file, frameIndex, err}
		} else if err != nil {
			return length, err
		}
		length += copy(destination[length:], content[position%frameBytes:])
	}
	return length, nil
}

// readFrame fetches several frames with one request for a sequential reader.
func (file *File) readFrame(index int) ([]byte, error) {
	const readAheadFrames = 8
	cache, name := file.archive.sealedFrames, ObjectName(file.objectName)
	if content, found := cache.get(frameKey{name, index}); found {
		return content, nil
	}
	count := 1
	if _, isSequential := cache.get(frameKey{name, index - 1}); isSequential {
		count = min(readAheadFrames, len(file.frames)-index)
	}
	frames := file.frames[index : index+count]
	compressed, err := file.archive.readExactRange(file.archive.lifetime, file.objectName, frames[0].start, int(frames[count-1].end-frames[0].start))
	if err != nil {
		return nil, err
	}
	var content []byte
	for distance := count - 1; distance >= 0; distance-- { // Only the error of the first frame counts.
		content, err = file.decodeFrame(index+distance, compressed[frames[distance].start-frames[0].start:frames[distance].end-frames[0].start])
		if err == nil {
			cache.put(frameKey{name, index + distance}, content)
		}
	}
	return content, err
}

func (file *File) decodeFrame(index int, compressed []byte) ([]byte, error) {
	if expected, actual := file.frames[index].hash, sha256.Sum256(compressed); expected != actual {
		return nil, fmt.Errorf("%w: archive object %s frame=%d: expected hash %x, actual %x", durable.ErrCorrupt, file.objectName, index, expected, actual)
	}
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	size := min(frameBytes, file.size-int64(index)*frameBytes)
	content, err := decoder.DecodeAll(compressed, make([]byte, 0, size))
	if err != nil || int64(len(content)) != size {
		return nil, fmt.Errorf("%w: archive object %s frame=%d does not decompress to %d bytes", durable.ErrCorrupt, file.objectName, index, size)
	}
	return content, nil
}
