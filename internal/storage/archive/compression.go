package archive

import (
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/vinterhall/vinterdb/internal/storage/archive/fastzstd"
)

// Compression trades the size of a Zstandard frame for CPU time. journal/bulk-load.md has the figures.
type Compression int

const (
	// Fast is the library's fastest level.
	Fast Compression = iota
	// dense saves about 4% of the size, in 1.8 times the time.
	dense
	// hurried adds a third to the size, in a quarter to half of the time.
	hurried
)

var (
	getFastEncoder  = sync.OnceValue(func() *zstd.Encoder { return newEncoder(zstd.SpeedFastest, maxUploads) })
	getDenseEncoder = sync.OnceValue(func() *zstd.Encoder { return newEncoder(zstd.SpeedDefault, 2) })
)

func newEncoder(level zstd.EncoderLevel, concurrency int) *zstd.Encoder {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(concurrency), zstd.WithWindowSize(frameBytes))
	if err != nil {
		panic(err) // The options are constant.
	}
	return encoder
}

func (compression Compression) appendFrame(output, content []byte) []byte {
	switch compression {
	case dense:
		return getDenseEncoder().EncodeAll(content, output)
	case hurried:
		return fastzstd.AppendFrame(output, content)
	}
	return getFastEncoder().EncodeAll(content, output)
}

const (
	// maxFastBytesPerSecond takes about half a core. 50,000 tx/s write about 50 MiB/s.
	maxFastBytesPerSecond = 64 << 20
	// maxFastBurstBytes covers the versions of a sync point and several segments.
	maxFastBurstBytes = 512 << 20
	hurryDuration     = 10 * time.Second
)

// compressionMeter is a leaky bucket of the bytes that a node compresses.
type compressionMeter struct {
	mutex      sync.Mutex
	level      float64
	updateTime time.Time
	// hurryEnd is set by HurryCompression.
	hurryEnd time.Time
}

// HurryCompression leaves more CPU time to a replay that is behind, for the next hurryDuration.
func (archive *Archive) HurryCompression() {
	archive.compression.mutex.Lock()
	defer archive.compression.mutex.Unlock()
	archive.compression.hurryEnd = time.Now().Add(hurryDuration)
}

// ChooseCompression records that byteCount bytes are about to be compressed. It also hurries while they keep arriving faster
// than maxFastBytesPerSecond, as in a load.
func (archive *Archive) ChooseCompression(byteCount int) Compression {
	meter, now := &archive.compression, time.Now()
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.level = min(max(meter.level-now.Sub(meter.updateTime).Seconds()*maxFastBytesPerSecond, 0)+float64(byteCount), 2*maxFastBurstBytes)
	if meter.updateTime = now; meter.level > maxFastBurstBytes || now.Before(meter.hurryEnd) {
		return hurried
	}
	return Fast
}
