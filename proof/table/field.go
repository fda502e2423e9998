package table

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// A field is uvarint(tag<<2 | wire type) and a payload. In a row the tag is the column ID.
// The wire type alone gives the payload's length, so fields are skipped and merged without decoding.
const (
	wireNull     = 0 // no payload
	wireSigned   = 1 // varint
	wireUnsigned = 2 // uvarint
	wireBytes    = 3 // uvarint length, then the content
	wireBits     = 2
	wireMask     = 1<<wireBits - 1
)

type field struct {
	tag  uint64
	wire uint8
	// number is the payload's uvarint: the number (still in zigzag form) or the content's length.
	number uint64
	// end is the offset after the field, or negative if the field is malformed.
	end int
}

// readUvarintAt returns a shortest-form uvarint and the offset after it, or a negative offset. It is
// the allocation-free counterpart of canon.Reader.ReadUvarint for the row decoder's inner loop.
func readUvarintAt(input []byte, offset int) (number uint64, end int) {
	for shift := uint(0); offset < len(input) && shift < 64; shift += 7 {
		current := input[offset]
		offset++
		number |= uint64(current&0x7f) << (shift & 63)
		if current < 0x80 {
			if shift > 0 && (current == 0 || shift == 63 && current > 1) {
				break
			}
			return number, offset
		}
	}
	return 0, -1
}

// wordSize is the number of bytes of a uvarint that are examined at once.
const wordSize = 8

// measureUvarint returns the length of the shortest-form uvarint at the start of the little-endian word, or 0 if it has none.
// Unlike a loop over the bytes, it has no branch that depends on that length.
func measureUvarint(word uint64) int {
	lastIndex := bits.TrailingZeros64(^word&0x8080808080808080) / 8
	if byte((word|1)>>(8*uint(lastIndex))) == 0 {
		return 0
	}
	return lastIndex + 1
}

// extractUvarint returns the value of the uvarint in the first length bytes of word.
func extractUvarint(word uint64, length int) uint64 {
	word &= 0x7f7f7f7f7f7f7f7f >> (uint(64-8*length) & 63)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x0fffffff | word>>32<<28
}

// skipFields advances offset over valid fields whose tags are below tag. It may stop early, at a field that needs parseField.
func skipFields(input []byte, offset int, tag uint64) int {
	headerLimit := byte(min(tag<<wireBits, 0x80))
	for len(input)-offset > wordSize && input[offset] < headerLimit {
		word := binary.LittleEndian.Uint64(input[offset+1 : offset+1+wordSize])
		switch wire, firstByte := input[offset]&wireMask, int(byte(word)); {
		case wire == wireNull:
			offset++
		case wire != wireBytes && measureUvarint(word) > 0:
			offset += 1 + measureUvarint(word)
		case wire == wireBytes && firstByte < 0x80 && offset+2+firstByte <= len(input):
			offset += 2 + firstByte
		default:
			return offset
		}
	}
	return offset
}

func parseField(input []byte, offset int) (parsed field) {
	header, offset := readUvarintAt(input, offset)
	parsed = field{tag: header >> wireBits, wire: uint8(header & wireMask), end: offset}
	if parsed.wire == wireNull {
		return parsed
	}
	word := ^uint64(0)
	if len(input)-offset >= wordSize {
		word = binary.LittleEndian.Uint64(input[offset : offset+wordSize])
	}
	if length := measureUvarint(word); length > 0 {
		parsed.number, parsed.end = extractUvarint(word, length), offset+length
	} else {
		parsed.number, parsed.end = readUvarintAt(input, offset)
	}
	if parsed.wire == wireBytes && parsed.end >= 0 {
		if parsed.number > uint64(len(input)-parsed.end) {
			parsed.end = -1
		} else {
			parsed.end += int(parsed.number)
		}
	}
	return parsed
}

func appendField(buffer []byte, tag uint64, value Value) []byte {
	header := tag << wireBits
	switch value.kind {
	case KindNull:
		return binary.AppendUvarint(buffer, header|wireNull)
	case KindUint, KindFloat32, KindFloat64:
		return binary.AppendUvarint(binary.AppendUvarint(buffer, header|wireUnsigned), value.Uint())
	case KindString:
		return canon.AppendString(binary.AppendUvarint(buffer, header|wireBytes), value.text)
	}
	if value.text == "" {
		return binary.AppendVarint(binary.AppendUvarint(buffer, header|wireSigned), value.number)
	}
	buffer = canon.AppendCount(binary.AppendUvarint(buffer, header|wireBytes), 1+len(value.text))
	return append(canon.AppendBool(buffer, value.number < 0), value.text...)
}

// decodeValue interprets the field's payload as a value of the given kind. It rejects every
// payload that appendField would not produce.
func (parsed field) decodeValue(input []byte, kind Kind, scale uint8) (value Value, isValid bool) {
	switch parsed.wire {
	case wireNull:
		return Value{}, true
	case wireUnsigned:
		return Value{kind: kind, number: int64(parsed.number)},
			kind == KindUint || kind == KindFloat64 || kind == KindFloat32 && parsed.number <= math.MaxUint32
	case wireSigned:
		number := int64(parsed.number>>1) ^ -int64(parsed.number&1)
		if kind == KindDecimal {
			return NewDecimal(number, scale), true
		}
		return Value{kind: kind, number: number}, kind == KindInt || kind == KindDatetime || kind == KindTime
	}
	content := aliasString(input[parsed.end-int(parsed.number) : parsed.end])
	if kind == KindDecimal {
		return decodeBigDecimal(content, scale)
	}
	return NewString(content), kind == KindString
}

// decodeBigDecimal decodes a sign byte and the shortest magnitude of a coefficient outside the range of int64.
func decodeBigDecimal(content string, scale uint8) (value Value, isValid bool) {
	if len(content) < 9 || content[0] > 1 || content[1] == 0 {
		return Value{}, false
	}
	value = Value{kind: KindDecimal, scale: scale, number: 1 - 2*int64(content[0]), text: content[1:]}
	return value, len(value.text) > 8 || binary.BigEndian.Uint64(value.Bytes()) > math.MaxInt64+uint64(content[0])
}

// AppendEncoding appends a self-describing encoding, for a value outside a row: a field whose tag is scale<<4 | kind.
func (value Value) AppendEncoding(buffer []byte) []byte {
	return appendField(buffer, uint64(value.scale)<<4|uint64(value.kind), value)
}

// ReadValue is the inverse of Value.AppendEncoding. The result aliases the reader's input.
func ReadValue(reader *canon.Reader) Value {
	lookahead := *reader
	input := lookahead.ReadRaw(lookahead.Remaining())
	if parsed := parseField(input, 0); parsed.end >= 0 {
		value, isValid := parsed.decodeValue(input, Kind(parsed.tag&15), uint8(parsed.tag>>4))
		if isValid && parsed.tag == uint64(value.scale)<<4|uint64(value.kind) {
			reader.ReadRaw(parsed.end)
			return value
		}
	}
	reader.Failf("value is truncated or not in canonical form")
	return Value{}
}
