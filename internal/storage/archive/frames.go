package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/vinterhall/vinterdb/internal/base/durable"
)

const (
	// firstIndexBytes is the size of the first request for an index. It covers 16,381 frames.
	firstIndexBytes = 64 << 10
	// A request takes frames up to maxRequestBytes. ReadFrames has up to maxRequestsAhead in flight.
	maxRequestBytes  = 2 << 20
	maxRequestsAhead = 4
)

var getFrameDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(err) // The options are constant.
	}
	return decoder
})

func (object *Object) newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: archive object %s: %s", durable.ErrCorrupt, object.Name, fmt.Sprintf(format, arguments...))
}

// frameIndex is the index of an object, as stored.
type frameIndex []byte

func (index frameIndex) countFrames() int { return len(index) / 4 }

// getStart returns the offset of a frame in the object, or the object's size for countFrames.
func (index frameIndex) getStart(frame int) int64 {
	start := int64(objectHeaderBytes + len(index))
	if frame > 0 {
		start += int64(binary.BigEndian.Uint32(index[4*(frame-1):]))
	}
	return start
}

// findRequestEnd returns the end of the frames from first that one request takes.
func (index frameIndex) findRequestEnd(first, maxEnd int) int {
	end := first + 1
	for end < maxEnd && index.getStart(end+1)-index.getStart(first) <= maxRequestBytes {
		end++
	}
	return end
}

// fetchIndex returns an index whose frames have plausible sizes.
func (archive *Archive) fetchIndex(ctx context.Context, object *Object) ([]byte, error) {
	start, err := archive.readRange(ctx, string(object.Name), 0, firstIndexBytes, frameTimeout)
	if err != nil {
		return nil, err
	}
	if len(start) < objectHeaderBytes || string(start[:len(objectMagic)]) != objectMagic {
		return nil, object.newCorruptionError("expected the header %q", objectMagic)
	}
	frameCount := binary.BigEndian.Uint32(start[len(objectMagic):])
	if frameCount > MaxFrameCount {
		return nil, object.newCorruptionError("frame count %d exceeds %d", frameCount, MaxFrameCount)
	}
	var index frameIndex
	if indexBytes := 4 * int(frameCount); objectHeaderBytes+indexBytes <= len(start) {
		index = bytes.Clone(start[objectHeaderBytes:][:indexBytes])
	} else if index, err = archive.readExactRange(ctx, string(object.Name), int64(objectHeaderBytes), indexBytes); err != nil {
		return nil, err
	}
	for frame := range index.countFrames() {
		if size := index.getStart(frame+1) - index.getStart(frame); size <= 0 || size > int64(object.MaxFrameBytes+binary.MaxVarintLen64) {
			return nil, object.newCorruptionError("frame=%d has the size %d", frame, size)
		}
	}
	return index, nil
}

// readWithIndex calls read with an index that has at least frameCount frames. After damage it tries once more with a new
// index, because another node may have written the object again, with other offsets.
func (archive *Archive) readWithIndex(object *Object, frameCount int, read func(frameIndex) error) (err error) {
	key := frameKey{object.Name, 0}
	for range 2 {
		var index frameIndex
		if index, err = archive.indexes.load(key, 0, func() ([]byte, error) { return archive.fetchIndex(archive.lifetime, object) }); err != nil {
			return err
		}
		if index.countFrames() < frameCount {
			err = object.newCorruptionError("expected at least %d frames, actual %d", frameCount, index.countFrames())
		} else {
			err = read(index)
		}
		if !errors.Is(err, durable.ErrCorrupt) {
			break
		}
		archive.indexes.remove(key)
	}
	return err
}

// storedFrames are the frames [first, end) of an object, as one request has returned them.
type storedFrames struct {
	index      frameIndex
	first, end int
	data       []byte
	err        error
}

func (archive *Archive) fetchFrames(ctx context.Context, object *Object, index frameIndex, first, end int, timeout time.Duration) storedFrames {
	data, err := archive.readRange(ctx, string(object.Name), index.getStart(first), int(index.getStart(end)-index.getStart(first)), timeout)
	return storedFrames{index, first, end, data, err}
}

// decodeFrame returns verified content, in buffer if that is large enough.
func (frames *storedFrames) decodeFrame(object *Object, frame int, buffer []byte) ([]byte, error) {
	if frames.err != nil {
		return nil, frames.err
	}
	origin := frames.index.getStart(frames.first)
	if frames.index.getStart(frame+1)-origin > int64(len(frames.data)) {
		return nil, object.newCorruptionError("it ends before the end of frame=%d", frame)
	}
	stored := frames.data[frames.index.getStart(frame)-origin : frames.index.getStart(frame+1)-origin]
	header, headerLength := binary.Uvarint(stored)
	if headerLength <= 0 || header/2 > uint64(object.MaxFrameBytes) {
		return nil, object.newCorruptionError("frame=%d exceeds %d bytes", frame, object.MaxFrameBytes)
	}
	const decoderSlackBytes = 16 // The decoder is faster if it may write beyond the content.
	length := int(header / 2)
	if cap(buffer) < length+decoderSlackBytes {
		buffer = make([]byte, 0, length+decoderSlackBytes)
	}
	var content []byte
	var err error
	if header%2 == 0 {
		content = append(buffer[:0], stored[headerLength:]...)
	} else {
		content, err = getFrameDecoder().DecodeAll(stored[headerLength:], buffer[:0])
	}
	if err != nil || len(content) != length {
		return nil, object.newCorruptionError("frame=%d does not decompress to %d bytes", frame, length)
	}
	if err := object.VerifyFrame(frame, content); err != nil {
		return nil, object.newCorruptionError("frame=%d: %v", frame, err)
	}
	return content, nil
}

// GetCachedFrame is ReadFrame without I/O.
func (archive *Archive) GetCachedFrame(name ObjectName, frame int) (content []byte, found bool) {
	return archive.frames.get(frameKey{name, frame})
}

// AddCachedFrame takes verified, immutable content from another source.
func (archive *Archive) AddCachedFrame(name ObjectName, frame int, content []byte) {
	archive.frames.put(frameKey{name, frame}, content)
}

// HasFrame reports whether a frame is cached or being loaded, without counting as a use.
func (archive *Archive) HasFrame(name ObjectName, frame int) bool {
	key := frameKey{name, frame}
	shard := archive.frames.lockShard(key)
	defer shard.mutex.Unlock()
	return shard.entries[key] != nil || shard.loads[key] != nil
}

// ForgetFrame removes a frame from the cache.
func (archive *Archive) ForgetFrame(name ObjectName, frame int) {
	archive.frames.remove(frameKey{name, frame})
	archive.indexes.remove(frameKey{name, 0})
}

// ReadFrame returns the verified content of a frame, which is immutable. It caches the frame, and concurrent callers share
// one request. It can wait for the network, so the caller must hold no lock that others need.
func (archive *Archive) ReadFrame(object *Object, frame int) ([]byte, error) {
	prefetchTimeout := minRepeatInterval // A prefetch has the long timeout of a sequential read.
	if archive.getSuspendingError() != nil {
		prefetchTimeout = 0
	}
	return archive.frames.load(frameKey{object.Name, frame}, prefetchTimeout, func() (content []byte, err error) {
		err = archive.readWithIndex(object, frame+1, func(index frameIndex) (err error) {
			stored := archive.fetchFrames(archive.lifetime, object, index, frame, frame+1, frameTimeout)
			content, err = stored.decodeFrame(object, frame, nil)
			return err
		})
		return content, err
	})
}

// PrefetchFrames starts to cache count frames, with few requests, which ReadFrame then shares. It does nothing if too many calls are running.
func (archive *Archive) PrefetchFrames(object *Object, first, count int) {
	select {
	case archive.prefetchSlots <- struct{}{}:
	default:
		return
	}
	first, loads := archive.startLoads(object, first, count)
	if len(loads) == 0 {
		<-archive.prefetchSlots
		return
	}
	go func() {
		defer func() { <-archive.prefetchSlots }()
		_, _ = archive.finishLoads(object, first, loads) // ReadFrame reports the error.
	}()
}

// LoadFrames is PrefetchFrames that always reads, and waits for that. It returns the average size of the frames that it has read, or 0.
func (archive *Archive) LoadFrames(object *Object, first, count int) (averageBytes int, _ error) {
	first, loads := archive.startLoads(object, first, count)
	if len(loads) == 0 {
		return 0, nil
	}
	byteCount, err := archive.finishLoads(object, first, loads)
	return byteCount / len(loads), err
}

// GetCacheBytes returns the capacity of the frame cache.
func (archive *Archive) GetCacheBytes() int {
	return int(archive.frames.shards[0].maxBytes) * cacheShardCount
}

// startLoads returns a load for each frame from loadedFirst on, or nil for one that is cached or being loaded. The first and last are not nil.
func (archive *Archive) startLoads(object *Object, first, count int) (loadedFirst int, _ []*cacheLoad) {
	loads, loadCount := make([]*cacheLoad, count), 0
	for ordinal := range loads {
		if loads[ordinal] = archive.frames.startLoad(frameKey{object.Name, first + ordinal}); loads[ordinal] != nil {
			loadCount = ordinal + 1
		}
	}
	for loads = loads[:loadCount]; len(loads) > 0 && loads[0] == nil; {
		first, loads = first+1, loads[1:]
	}
	return first, loads
}

func (archive *Archive) finishLoads(object *Object, first int, loads []*cacheLoad) (byteCount int, _ error) {
	err := archive.ReadFrames(archive.lifetime, object, first, len(loads), func(_ int, content []byte) error {
		if loads[0] != nil {
			archive.frames.finishLoad(loads[0], bytes.Clone(content), nil)
		}
		loads, byteCount = loads[1:], byteCount+len(content)
		return nil
	})
	loadErr := err
	if !errors.Is(err, ErrUnavailable) {
		loadErr = errLoadAbandoned // The damage may concern only one of the frames.
	}
	for _, load := range loads {
		if load != nil {
			archive.frames.finishLoad(load, nil, loadErr)
		}
	}
	return byteCount, err
}

// ReadFrames passes count verified frames to visit, in order, and neither consults nor fills the cache. It reads ahead with
// parallel requests. content is valid only during the call.
func (archive *Archive) ReadFrames(ctx context.Context, object *Object, first, count int, visit func(frame int, content []byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	next, end := first, first+count
	var buffer []byte
	var visitErr error
	readErr := archive.readWithIndex(object, end, func(index frameIndex) (err error) {
		var requests []chan storedFrames
		for requestedEnd := next; next < end; requests = requests[1:] {
			for requestedEnd < end && len(requests) < maxRequestsAhead {
				result, requestFirst, requestEnd := make(chan storedFrames, 1), requestedEnd, index.findRequestEnd(requestedEnd, end)
				go func() { result <- archive.fetchFrames(ctx, object, index, requestFirst, requestEnd, readTimeout) }()
				requests, requestedEnd = append(requests, result), requestEnd
			}
			for stored := <-requests[0]; next < stored.end; next++ {
				if buffer, err = stored.decodeFrame(object, next, buffer); err != nil {
					return err
				}
				if visitErr = visit(next, buffer); visitErr != nil {
					return nil
				}
			}
		}
		return nil
	})
	if visitErr != nil {
		return visitErr
	}
	return readErr
}

// CheckObject reads and verifies the first frameCount frames of an object, such as one that another node has written.
func (archive *Archive) CheckObject(ctx context.Context, object *Object, frameCount int) error {
	return archive.ReadFrames(ctx, object, 0, frameCount, func(int, []byte) error { return nil })
}
