// Package fastzstd writes Zstandard frames (RFC 8878) several times as fast as the library's fastest level, at about a third more bytes.
// It takes the matches from a Snappy encoder, stores the literals as they are, and codes the sequences with the predefined tables.
package fastzstd

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const (
	maxBlockBytes = 128 << 10
	// frameStart is the magic number, a descriptor for a content size of 4 bytes, and a window of maxBlockBytes.
	frameStart = "\x28\xb5\x2f\xfd\x80\x38"

	blockHeaderBytes           = 3
	rawBlock, compressedBlock  = 0 << 1, 2 << 1
	rawLiteralsWithLongLength  = 3 << 2
	minMatchLength, offsetBias = 3, 3
)

// sequence is literalLength literals, and then a copy of matchLength bytes from offset bytes back.
type sequence struct{ literalLength, matchLength, offset uint32 }

type encoder struct {
	snappy    []byte
	sequences []sequence
}

var encoders = sync.Pool{New: func() any { return &encoder{snappy: make([]byte, s2.MaxEncodedLen(maxBlockBytes)+copyBytes)} }}

// AppendFrame appends a frame with content, which must be shorter than 4 GiB. It is safe for concurrent use.
func AppendFrame(output, content []byte) []byte {
	state := encoders.Get().(*encoder)
	defer encoders.Put(state)
	output = binary.LittleEndian.AppendUint32(append(output, frameStart...), uint32(len(content)))
	for isLast := false; !isLast; {
		block := content[:min(len(content), maxBlockBytes)]
		content, isLast = content[len(block):], len(block) == len(content)
		start, header := len(output)+blockHeaderBytes, compressedBlock
		output = state.appendBlock(append(output, make([]byte, blockHeaderBytes)...), block)
		if len(output)-start >= len(block) {
			output, header = append(output[:start], block...), rawBlock
		}
		if isLast {
			header |= 1
		}
		putUint24(output[start-blockHeaderBytes:], header|(len(output)-start)<<3)
	}
	return output
}

func putUint24(target []byte, value int) {
	target[0], target[1], target[2] = byte(value), byte(value>>8), byte(value>>16)
}

func (state *encoder) appendBlock(output, block []byte) []byte {
	const literalHeaderBytes = 3
	start := len(output) + literalHeaderBytes
	output = slices.Grow(output, literalHeaderBytes+len(block)+copyBytes)
	literalCount := state.splitSnappyBlock(output[start:cap(output)], s2.EncodeSnappy(state.snappy, block))
	output = output[:start+literalCount]
	putUint24(output[start-literalHeaderBytes:], rawLiteralsWithLongLength|literalCount<<4)
	return appendSequences(output, state.sequences)
}

// copyBytes is the length up to which literals are copied with one move, which may read and write beyond them.
const copyBytes = 16

// splitSnappyBlock sets the sequences, and copies the literals. It joins the pieces into which Snappy cuts a long match.
func (state *encoder) splitSnappyBlock(literals, encoded []byte) (literalCount int) {
	const literalTag, shortCopyTag, copyTag, maxInlineLength = 0, 1, 2, 60
	sequences, assignedCount, end := state.sequences[:0], 0, len(encoded)
	_, position := binary.Uvarint(encoded)
	for encoded = encoded[:cap(encoded)]; position < end; {
		tag, operand := uint32(encoded[position]), binary.LittleEndian.Uint32(encoded[position+1:])
		length, offset := tag>>2+1, operand
		switch tag & 3 {
		case literalTag:
			if position++; length > maxInlineLength {
				operandBytes := length - maxInlineLength
				position, length = position+int(operandBytes), operand&(1<<(8*operandBytes)-1)+1
			}
			if length <= copyBytes {
				*(*[copyBytes]byte)(literals[literalCount:]) = [copyBytes]byte(encoded[position:])
			} else {
				copy(literals[literalCount:], encoded[position:][:length])
			}
			position, literalCount = position+int(length), literalCount+int(length)
			continue
		case shortCopyTag:
			position, length, offset = position+2, tag>>2&7+4, tag>>5<<8|operand&0xff
		case copyTag:
			position, offset = position+3, operand&0xffff
		default:
			position += 5
		}
		if last := len(sequences) - 1; literalCount == assignedCount && sequences[last].offset == offset {
			sequences[last].matchLength += length
		} else {
			sequences, assignedCount = append(sequences, sequence{uint32(literalCount - assignedCount), length, offset}), literalCount
		}
	}
	state.sequences = sequences
	return literalCount
}

// appendSequences writes them from last to first, because the decoder reads the bits backwards.
func appendSequences(output []byte, sequences []sequence) []byte {
	const maxShortCount, maxMediumCount, predefinedModes, maxSequenceBytes = 127, 0x7eff, 0, 9
	switch count := len(sequences); {
	case count == 0:
		return append(output, 0)
	case count <= maxShortCount:
		output = append(output, byte(count), predefinedModes)
	case count <= maxMediumCount:
		output = append(output, byte(count>>8|0x80), byte(count), predefinedModes)
	default:
		output = append(binary.LittleEndian.AppendUint16(append(output, 0xff), uint16(count-maxMediumCount-1)), predefinedModes)
	}
	output = slices.Grow(output, maxSequenceBytes*(len(sequences)+2))
	target, stream := output[:cap(output)], bitWriter{length: len(output)}
	var literalStep, matchStep, offsetStep transition
	for index, next := range slices.Backward(sequences) {
		literal, literalExtra := literalLengthCodes.findCode(next.literalLength)
		match, matchExtra := matchLengthCodes.findCode(next.matchLength - minMatchLength)
		offset := next.offset + offsetBias
		offsetBitCount := uint8(bits.Len32(offset) - 1)
		literalStep, matchStep = literalTable.findStep(literal.symbol, literalStep), matchTable.findStep(match.symbol, matchStep)
		offsetStep = offsetTable.findStep(offsetBitCount, offsetStep)
		if index < len(sequences)-1 {
			stream = stream.addStep(offsetStep).addStep(matchStep).addStep(literalStep)
		}
		stream = stream.addBits(literalExtra, literal.bitCount).flush(target)
		stream = stream.addBits(matchExtra, match.bitCount).addBits(offset&^(1<<offsetBitCount), offsetBitCount).flush(target)
	}
	stream = stream.addBits(uint32(matchStep.state), lengthAccuracy).addBits(uint32(offsetStep.state), offsetAccuracy).addBits(uint32(literalStep.state), lengthAccuracy)
	const endMark, endBitCount = 1, 8 // The mark, and zeros up to the end of its byte.
	return target[:stream.addBits(endMark, endBitCount).flush(target).length]
}

// bitWriter is passed by value, so that it stays in registers. At most 56 bits may be added between two flushes.
type bitWriter struct {
	pending      uint64
	pendingCount uint
	length       int
}

func (writer bitWriter) addBits(value uint32, bitCount uint8) bitWriter {
	return bitWriter{writer.pending | uint64(value)<<(writer.pendingCount%64), writer.pendingCount + uint(bitCount), writer.length}
}

func (writer bitWriter) addStep(step transition) bitWriter {
	return writer.addBits(uint32(step.bits), step.bitCount)
}

// flush writes the whole bytes.
func (writer bitWriter) flush(target []byte) bitWriter {
	binary.LittleEndian.PutUint64(target[writer.length:], writer.pending)
	return bitWriter{writer.pending >> (writer.pendingCount & 56), writer.pendingCount % 8, writer.length + int(writer.pendingCount/8)}
}
