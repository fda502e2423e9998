package wire

import (
	"slices"
	"sync/atomic"
)

// ColumnSet describes the columns of many result sets, and caches their encoding. It is safe for concurrent use.
type ColumnSet struct {
	// Columns must not change after the first use.
	Columns []Column
	// encodings is indexed by the label's field, which varies between drivers.
	encodings [LabelTable + 1]atomic.Pointer[columnEncoding]
}

// columnEncoding holds the packets of the columns' definitions.
type columnEncoding struct {
	columnFormat
	packets []byte
	// suffixOffsets are those of the label's suffix in packets.
	suffixOffsets []int32
	lastSequence  byte
}

// columnFormat has everything that a columnEncoding depends on, except for the content of the label's suffix.
type columnFormat struct {
	suffixLength     int
	firstSequence    byte
	resultEncoding   Encoding
	hasBinaryResults bool
}

// maxCachedColumnBytes also keeps a cached packet within one frame.
const maxCachedColumnBytes = 8 << 10

// writeColumnSet writes the definitions of the columns, without the packet that ends them.
func (conn *Conn) writeColumnSet(set *ColumnSet, label Label) {
	format, start := columnFormat{len(label.Suffix), conn.sequence, conn.ResultEncoding, conn.HasBinaryResults}, len(conn.output)
	cached := set.encodings[label.Field].Load()
	if cached != nil && cached.columnFormat == format {
		conn.output, conn.sequence = append(conn.output, cached.packets...), cached.lastSequence
		for _, offset := range cached.suffixOffsets {
			copy(conn.output[start+int(offset):], label.Suffix)
		}
		return
	}
	// The encoding for the first result of a command is not displaced by that for a later one.
	isKept := format.firstSequence == firstColumnSequence
	var suffixOffsets []int32
	for index := range set.Columns {
		if suffixOffset := conn.writeColumn(&set.Columns[index], label); isKept && label.Field != LabelNone {
			suffixOffsets = append(suffixOffsets, int32(suffixOffset-start))
		}
	}
	if isKept && len(conn.output)-start <= maxCachedColumnBytes {
		set.encodings[label.Field].Store(&columnEncoding{format, slices.Clone(conn.output[start:]), suffixOffsets, conn.sequence})
	}
}

// firstColumnSequence follows those of a command and of the column count.
const firstColumnSequence = 2
