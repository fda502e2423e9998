package replay

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// packedRows holds a value of an index prefix and its rows, in the order of the index, in one allocation without pointers:
//
//	end of the last row, start of the row that was changed last, length of the value (4 bytes each), value
//	for each row: length of its index entry, of its primary key (2 bytes each) and of its data (4 bytes), entry, data
//
// The slice's length is its capacity, so that most changes happen in place.
type packedRows []byte

const packedHeaderBytes, packedRowHeaderBytes = 12, 8

type packedRow struct {
	entry, key, data []byte
	end              int
}

// newPackedRows returns no rows, in buffer if that is large enough.
func newPackedRows(buffer, value []byte) packedRows {
	buffer = append(append(buffer[:0], make([]byte, packedHeaderBytes)...), value...)
	rows := packedRows(buffer[:cap(buffer)])
	binary.LittleEndian.PutUint32(rows[8:], uint32(len(value)))
	rows.setBounds(len(buffer), len(buffer))
	return rows
}

func (rows packedRows) getEnd() int       { return int(binary.LittleEndian.Uint32(rows)) }
func (rows packedRows) getLastStart() int { return int(binary.LittleEndian.Uint32(rows[4:])) }
func (rows packedRows) getStart() int {
	return packedHeaderBytes + int(binary.LittleEndian.Uint32(rows[8:]))
}
func (rows packedRows) getValue() []byte { return rows[packedHeaderBytes:rows.getStart()] }

// setBounds takes, as lastStart, the start of any row or else end.
func (rows packedRows) setBounds(lastStart, end int) {
	binary.LittleEndian.PutUint32(rows, uint32(end))
	binary.LittleEndian.PutUint32(rows[4:], uint32(lastStart))
}

// readRow returns slices that are valid until the next putRow.
func (rows packedRows) readRow(start int) packedRow {
	header := binary.LittleEndian.Uint64(rows[start:])
	entryStart := start + packedRowHeaderBytes
	dataStart := entryStart + int(uint16(header))
	end := dataStart + int(header>>32)
	return packedRow{rows[entryStart:dataStart], rows[dataStart-int(uint16(header>>16)) : dataStart], rows[dataStart:end:end], end}
}

// findRow returns the bytes of the row of entry, or the empty range where it belongs.
func (rows packedRows) findRow(entry []byte) (start, end int) {
	start, rowsEnd := rows.getLastStart(), rows.getEnd()
	if start == rowsEnd || bytes.Compare(rows.readRow(start).entry, entry) > 0 {
		start = rows.getStart()
	}
	for start < rowsEnd {
		row := rows.readRow(start)
		if order := bytes.Compare(row.entry, entry); order == 0 {
			return start, row.end
		} else if order > 0 {
			break
		}
		start = row.end
	}
	return start, start
}

// putRow sets the row of entry, which ends with a primary key of keyLength bytes, or removes it if data is nil. Like append, it may return a copy.
func (rows packedRows) putRow(entry []byte, keyLength int, data []byte) packedRows {
	start, oldEnd := rows.findRow(entry)
	end, rowsEnd := start, rows.getEnd()
	if data != nil {
		end += packedRowHeaderBytes + len(entry) + len(data)
	}
	rows = slices.Grow(rows[:rowsEnd], max(0, end-oldEnd))
	rows = rows[:cap(rows)]
	copy(rows[end:], rows[oldEnd:rowsEnd])
	rows.setBounds(start, rowsEnd+end-oldEnd)
	if data != nil {
		binary.LittleEndian.PutUint64(rows[start:], uint64(len(entry))|uint64(keyLength)<<16|uint64(len(data))<<32)
		copy(rows[start+packedRowHeaderBytes:], entry)
		copy(rows[end-len(data):], data)
	}
	return rows
}
