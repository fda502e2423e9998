package fastpath

import (
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxBufferedBytes limits the rows held for grouping, and those held for sorting and DISTINCT. A larger
	// result falls back to the general path, which accounts for its memory.
	maxBufferedBytes = 1 << 20
	valueSize        = 32
	// maxRetainedKeys limits the map that a reset keeps, because clearing it takes time in proportion to its capacity.
	maxRetainedKeys = 256
)

// rowBuffer holds rows of one width in a single slice. A row is identified by the offset of its first value.
type rowBuffer struct {
	values []table.Value
	// size is the estimated memory of the rows and keys, in bytes.
	size int
	// offsetsByKey has keys that alias keyBytes.
	offsetsByKey map[string]int
	keyBytes     []byte
}

// addKey returns the offset stored for key. A new key is copied, and gets the offset of the next row.
func (buffer *rowBuffer) addKey(key []byte) (offset int, isNew bool) {
	if offset, exists := buffer.offsetsByKey[string(key)]; exists {
		return offset, false
	}
	if buffer.offsetsByKey == nil {
		buffer.offsetsByKey = map[string]int{}
	}
	start := len(buffer.keyBytes)
	buffer.keyBytes, buffer.size = append(buffer.keyBytes, key...), buffer.size+valueSize+len(key)
	buffer.offsetsByKey[table.NewBytes(buffer.keyBytes[start:]).Text()] = len(buffer.values)
	return len(buffer.values), true
}

// chargeBytes adds byteCount to size, and returns engine.ErrFallback once that exceeds maxBufferedBytes.
func (buffer *rowBuffer) chargeBytes(byteCount int) error {
	if buffer.size += byteCount; buffer.size > maxBufferedBytes {
		return engine.ErrFallback
	}
	return nil
}

func measureValues(values []table.Value) (size int) {
	for _, value := range values {
		size += valueSize + len(value.Text())
	}
	return size
}

// reset empties the buffer and keeps its memory.
func (buffer *rowBuffer) reset() {
	if len(buffer.offsetsByKey) > maxRetainedKeys {
		buffer.offsetsByKey = nil
	}
	clear(buffer.offsetsByKey)
	buffer.values, buffer.size, buffer.keyBytes = clearValues(buffer.values), 0, buffer.keyBytes[:0]
}
