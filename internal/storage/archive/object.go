package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
)

// An object has three parts, of which a reader trusts none:
//
//	header  objectMagic, and the frame count as a big-endian uint32
//	index   per frame, the offset of its end from the start of the frames, as a big-endian uint32
//	frames  per frame, a uvarint of twice the content's length, plus 1 if Zstandard data follows instead of the content
const (
	objectMagic       = "VDBOBJ01"
	objectHeaderBytes = len(objectMagic) + 4
	framedSuffix      = ".frames"

	// MaxFrameCount and MaxObjectBytes bound an object. S3 accepts 5 GB in one request.
	MaxFrameCount  = 1 << 20
	MaxObjectBytes = 2 << 30

	maxUploads = 8
)

// ErrObjectMissing is wrapped by the error of a read from an archive that answers, but lacks the object. It wraps durable.ErrCorrupt.
var ErrObjectMissing = fmt.Errorf("%w: missing archive object", durable.ErrCorrupt)

// ObjectName is an object's file name or, after the URL's prefix, its S3 key.
type ObjectName string

// NewObjectName takes a lowercase word for the type of content, and a hash that determines the content of every frame. Any
// node can then write the object, and writing it twice is harmless.
func NewObjectName(kind string, hash [sha256.Size]byte) ObjectName {
	return ObjectName(fmt.Sprintf("%s-%x%s", kind, hash, framedSuffix))
}

// Object says how to read an object.
type Object struct {
	Name ObjectName
	// MaxFrameBytes bounds the content of a frame.
	MaxFrameBytes int
	// VerifyFrame checks any bytes against a trusted hash. It must be safe for concurrent use.
	VerifyFrame func(index int, content []byte) error
}

// ObjectBuilder collects the frames of an object in memory. The zero value is empty.
type ObjectBuilder struct {
	// Compression applies to the next AddFrame.
	Compression   Compression
	index, frames []byte
}

// AddFrame compresses content and appends it.
func (builder *ObjectBuilder) AddFrame(content []byte) {
	start := len(builder.frames)
	builder.ReserveBytes(len(content))
	builder.frames = builder.Compression.appendFrame(binary.AppendUvarint(builder.frames, 2*uint64(len(content))+1), content)
	if len(builder.frames)-start > len(content) {
		builder.frames = builder.frames[:start]
		builder.AddRawFrame(content)
		return
	}
	builder.endFrame()
}

// AddRawFrame appends content that would not compress.
func (builder *ObjectBuilder) AddRawFrame(content []byte) {
	builder.ReserveBytes(len(content))
	builder.frames = append(binary.AppendUvarint(builder.frames, 2*uint64(len(content))), content...)
	builder.endFrame()
}

// ReserveBytes makes room for byteCount more bytes. It at least doubles the buffer, which append would grow by a quarter.
func (builder *ObjectBuilder) ReserveBytes(byteCount int) {
	if cap(builder.frames)-len(builder.frames) < byteCount+binary.MaxVarintLen64 {
		builder.frames = slices.Grow(builder.frames, max(len(builder.frames), byteCount+binary.MaxVarintLen64))
	}
}

func (builder *ObjectBuilder) endFrame() {
	builder.index = binary.BigEndian.AppendUint32(builder.index, uint32(len(builder.frames)))
}

// CountFrames returns the number of frames so far.
func (builder *ObjectBuilder) CountFrames() int { return len(builder.index) / 4 }

// CountBytes returns the size of the object so far.
func (builder *ObjectBuilder) CountBytes() int {
	return objectHeaderBytes + len(builder.index) + len(builder.frames)
}

// Reset empties the builder and keeps its memory.
func (builder *ObjectBuilder) Reset() {
	builder.index, builder.frames = builder.index[:0], builder.frames[:0]
}

// joinedBytes reads two slices as one.
type joinedBytes struct{ first, second []byte }

func (joined joinedBytes) ReadAt(destination []byte, offset int64) (int, error) {
	length := copy(destination, joined.first[min(offset, int64(len(joined.first))):])
	if length == len(destination) {
		return length, nil
	}
	secondLength, err := bytes.NewReader(joined.second).ReadAt(destination[length:], offset+int64(length-len(joined.first)))
	return length + secondLength, err
}

// PutObject returns once the object is durable at the URL or, without one, in the local directory. It replaces a damaged
// object of that name. At most eight calls upload at once, and the others wait.
func (archive *Archive) PutObject(ctx context.Context, name ObjectName, builder *ObjectBuilder) error {
	if builder.CountFrames() > MaxFrameCount || builder.CountBytes() > MaxObjectBytes {
		return fmt.Errorf("archive object %s has %d frames and %d bytes; the limits are %d and %d", name, builder.CountFrames(), builder.CountBytes(), MaxFrameCount, MaxObjectBytes)
	}
	select {
	case archive.uploadSlots <- struct{}{}:
		defer func() { <-archive.uploadSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	start := append(binary.BigEndian.AppendUint32([]byte(objectMagic), uint32(builder.CountFrames())), builder.index...)
	content := io.NewSectionReader(joinedBytes{start, builder.frames}, 0, int64(builder.CountBytes()))
	var err error
	if archive.remote == nil {
		err = archive.local.putObject(ctx, string(name), content)
	} else if err = archive.prepareRemote(ctx); err == nil {
		err = archive.moveToRemote(ctx, string(name), content)
	}
	if err == nil {
		archive.indexes.put(frameKey{name, 0}, start[objectHeaderBytes:])
	}
	return err
}

// HasObject reports whether the archive has any object of that name, or has loaded a list in which it is pending.
func (archive *Archive) HasObject(ctx context.Context, name ObjectName) (bool, error) {
	if archive.isPending(string(name)) {
		return true, nil
	}
	return archive.hasStoredObject(ctx, string(name))
}

func (archive *Archive) hasStoredObject(ctx context.Context, name string) (bool, error) {
	_, err := archive.local.readRange(ctx, name, 0, 1)
	if errors.Is(err, fs.ErrNotExist) && archive.remote != nil {
		if _, err = archive.readWithTimeout(ctx, name, 0, 1); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, newUnavailableError(err)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// ListedObject is an entry of the remote archive.
type ListedObject struct {
	Name ObjectName
	// Hash is the argument of NewObjectName.
	Hash [sha256.Size]byte
	// IsPartial marks the temporary file of an upload to a directory, which may have crashed.
	IsPartial bool
}

// ListObjects returns the objects of a kind. It requires a remote archive, and fails if that is not mounted.
func (archive *Archive) ListObjects(ctx context.Context, kind string) (objects []ListedObject, _ error) {
	const listTimeout = 5 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	if err := archive.prepareRemote(ctx); err != nil {
		return nil, err
	}
	names, err := archive.remote.listObjects(ctx, kind+"-")
	if err != nil {
		return nil, newUnavailableError(fmt.Errorf("list the objects of kind=%s: %w", kind, err))
	}
	for _, name := range names {
		digits, suffix, _ := strings.Cut(strings.TrimPrefix(name, kind+"-"), framedSuffix)
		hash, err := hex.DecodeString(digits)
		if isPartial := strings.HasSuffix(suffix, temporarySuffix); err == nil && len(hash) == sha256.Size && (isPartial || isFramedObject(name)) {
			objects = append(objects, ListedObject{ObjectName(name), [sha256.Size]byte(hash), isPartial})
		}
	}
	return objects, nil
}

// RemovePartialObject lets a running upload finish for 2 s. One that takes longer fails.
func (archive *Archive) RemovePartialObject(ctx context.Context, name ObjectName) error {
	const probeCount = 20
	for range probeCount {
		if exists, err := archive.hasStoredObject(ctx, string(name)); !exists {
			return err
		} else if err := notify.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
	return archive.RemoveObject(ctx, name)
}

// CountFrames returns the number of frames that an object has now.
func (archive *Archive) CountFrames(ctx context.Context, object *Object) (int, error) {
	index, err := archive.fetchIndex(ctx, object)
	return frameIndex(index).countFrames(), err
}

// RemoveObject deletes an object, if it exists. The caller must know that no node which shares the URL needs it.
func (archive *Archive) RemoveObject(ctx context.Context, name ObjectName) error {
	archive.indexes.remove(frameKey{name, 0})
	if list := archive.pending.Load(); list != nil && list.isListed[string(name)] {
		list.removedNames.Store(string(name), true)
	}
	if err := archive.local.removeObject(ctx, string(name)); err != nil || archive.remote == nil {
		return err
	}
	if err := archive.remote.removeObject(ctx, string(name)); err != nil {
		return newUnavailableError(fmt.Errorf("delete %s: %w", name, err))
	}
	return nil
}
