package execute

import "github.com/vinterhall/vinterdb/proof/table"

const (
	valueSize    = 32
	rowsPerChunk = 256
	// maxAliasingBytes is the size up to which a buffer's strings may alias their stored rows.
	maxAliasingBytes = 64 << 10
	// maxRetainedBytes limits each slice that a pooled operator keeps between runs.
	maxRetainedBytes = 64 << 10
)

// rowBuffer stores the values of slots for a sequence of rows.
type rowBuffer struct {
	slots   []int
	account *memoryAccount
	chunks  [][]table.Value
	count   int
}

// appendRow stores the slots of row.
func (rows *rowBuffer) appendRow(row []table.Value) error {
	chunkIndex := rows.count / rowsPerChunk
	if chunkIndex == len(rows.chunks) {
		// The first chunk grows as needed.
		rows.chunks = append(rows.chunks, make([]table.Value, 0, min(chunkIndex, 1)*rowsPerChunk*len(rows.slots)))
	}
	chunk, size := rows.chunks[chunkIndex], 1+valueSize*len(rows.slots)
	for _, slot := range rows.slots {
		value := row[slot]
		if length := len(value.Text()); length > 0 {
			// A decoded string keeps its whole cache block in memory. An account without a pool is short-lived.
			size += length
			if rows.account.granted > maxAliasingBytes {
				value = value.Clone()
			}
		}
		chunk = append(chunk, value)
	}
	rows.chunks[chunkIndex], rows.count = chunk, rows.count+1
	return rows.account.charge(size)
}

// getRow returns a value for each of slots.
func (rows *rowBuffer) getRow(index int) []table.Value {
	return rows.chunks[index/rowsPerChunk][index%rowsPerChunk*len(rows.slots):][:len(rows.slots)]
}

// reset removes all rows. The owner of the account releases it.
func (rows *rowBuffer) reset() {
	if rows.count == 0 {
		return
	}
	first := rows.chunks[0]
	if len(rows.chunks) > 1 || valueSize*cap(first) > maxRetainedBytes {
		rows.chunks = nil
	} else {
		clear(first)
		rows.chunks[0] = first[:0]
	}
	rows.count = 0
}

// truncateSlice returns an empty slice that keeps the memory of elements, unless that is large.
func truncateSlice[T any](elements []T, elementSize int) []T {
	if cap(elements)*elementSize > maxRetainedBytes {
		return nil
	}
	return elements[:0]
}
