package fastpath

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	valueSize = 32
	// maxAliasingBytes is the size up to which a buffer's strings may alias their rows.
	maxAliasingBytes = 64 << 10
	// maxRetainedBytes limits the buffers that a reset keeps.
	maxRetainedBytes = 1 << 20
	// maxRetainedKeys limits the map that a reset keeps, because clearing it takes time in proportion to its capacity.
	maxRetainedKeys = 256
)

// rowBuffer holds rows of one width in a single slice. A row is identified by the offset of its first value.
type rowBuffer struct {
	values []table.Value
	// size is the estimated memory of the rows and keys, in bytes. peakSize is its maximum so far.
	size, peakSize int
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

// retainValues accounts for values that were just appended to buffer.
func (execution *execution) retainValues(buffer *rowBuffer, values []table.Value) error {
	for index, value := range values {
		values[index] = buffer.detachValue(value)
	}
	return execution.chargeBytes(buffer, measureValues(values))
}

// detachValue copies a string for a large buffer. A decoded string keeps its whole cache block in memory.
func (buffer *rowBuffer) detachValue(value table.Value) table.Value {
	if buffer.size > maxAliasingBytes && value.Kind() == table.KindString {
		return table.NewString(strings.Clone(value.Text()))
	}
	return value
}

// chargeBytes adds byteCount to the size of buffer, and reserves the memory for a new peak.
func (execution *execution) chargeBytes(buffer *rowBuffer, byteCount int) error {
	if buffer.size += byteCount; buffer.size <= buffer.peakSize {
		return nil
	}
	growth := buffer.size - buffer.peakSize
	buffer.peakSize = buffer.size
	return execution.reserveMemory(growth)
}

// reserveMemory allows for the spare capacity of slices and maps. Beyond the statement's limit it
// returns engine.ErrFallback, because the general path may have a plan that needs less.
func (execution *execution) reserveMemory(byteCount int) error {
	if execution.memory.Reserve(2*byteCount) != nil {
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

// reset empties the buffer and keeps its memory, unless that is large.
func (buffer *rowBuffer) reset() {
	if buffer.peakSize > maxRetainedBytes {
		*buffer = rowBuffer{}
	}
	if len(buffer.offsetsByKey) > maxRetainedKeys {
		buffer.offsetsByKey = nil
	}
	clear(buffer.offsetsByKey)
	buffer.values, buffer.size, buffer.peakSize, buffer.keyBytes = clearValues(buffer.values), 0, 0, buffer.keyBytes[:0]
}
