package recordlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
)

// A record of NAME.records can omit spans of its payload that an earlier record has too. Its length then includes
// referenceFlag, and its content is a count (one byte), that many references, and the rest of the payload. A reference has
// a fixed size, so a repair reproduces the record's length, whichever jump it chooses. Segments hold whole payloads.
const (
	referenceFlag = 1 << 30
	referenceSize = 37
)

// Record is a payload to store.
type Record struct {
	Payload []byte
	// SharedSpans are at most 255, in ascending order and without overlaps.
	SharedSpans []SharedSpan
}

// CountUnsharedBytes returns the length of the payload without its shared spans.
func (record *Record) CountUnsharedBytes() int {
	byteCount := len(record.Payload)
	for _, span := range record.SharedSpans {
		byteCount -= span.End - span.Start
	}
	return byteCount
}

// SharedSpan says that Payload[Start:End] also occurs at Source. Until the record is in the log's prefix, a prefix that
// covers the source must keep it.
type SharedSpan struct {
	Start, End int
	Source     Location
}

// Location addresses a byte of a payload.
type Location struct {
	Index uint64
	// Distance is the number of bytes from there to the end of the payload.
	Distance uint32
}

// reference replaces a span. The records that share one span form a chain, which ends at a record that has its bytes.
type reference struct {
	distance, length, checksum uint32
	// jump is 2^(jumpLevel+1)-1 steps along the chain, as in a skew-binary list, so a search takes logarithmic time.
	source, jump Location
	jumpLevel    uint8
}

func (location Location) append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, location.Index), location.Distance)
}

func decodeLocation(encoded []byte) Location {
	return Location{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])}
}

func (link *reference) append(buffer []byte) []byte {
	for _, field := range [...]uint32{link.distance, link.length, link.checksum} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return append(link.jump.append(link.source.append(buffer)), link.jumpLevel)
}

func decodeReference(encoded []byte) reference {
	return reference{
		distance: binary.BigEndian.Uint32(encoded), length: binary.BigEndian.Uint32(encoded[4:]), checksum: binary.BigEndian.Uint32(encoded[8:]),
		source: decodeLocation(encoded[12:]), jump: decodeLocation(encoded[24:]), jumpLevel: encoded[36],
	}
}

// storedRecord is the checksummed content of a record.
type storedRecord struct {
	content       []byte
	hasReferences bool
}

func (log *Log) encodeRecord(record Record, extendsJumps bool) storedRecord {
	if len(record.SharedSpans) == 0 {
		return storedRecord{content: record.Payload}
	}
	content := []byte{byte(len(record.SharedSpans))}
	for _, span := range record.SharedSpans {
		link := reference{
			distance: uint32(len(record.Payload) - span.Start), length: uint32(span.End - span.Start),
			checksum: crc32.Checksum(record.Payload[span.Start:span.End], castagnoliTable), source: span.Source, jump: span.Source,
		}
		if extendsJumps {
			log.extendJump(&link)
		}
		content = link.append(content)
	}
	start := 0
	for _, span := range record.SharedSpans {
		content, start = append(content, record.Payload[start:span.Start]...), span.End
	}
	return storedRecord{append(content, record.Payload[start:]...), true}
}

// extendJump joins the next two jumps of the chain if they are equally long. A short jump is valid too, so it ignores errors.
func (log *Log) extendJump(link *reference) {
	prefix := log.prefix.Load()
	findReference := func(location Location) *reference {
		if location.Index < prefix.End() {
			return nil
		}
		cursor := log.NewCursor()
		found, _ := cursor.seekSpan(nil, location)
		return found
	}
	first := findReference(link.source)
	if first == nil {
		return
	}
	if second := findReference(first.jump); second != nil && second.jumpLevel == first.jumpLevel {
		link.jump, link.jumpLevel = second.jump, first.jumpLevel+1
	}
}

// seekSpan returns the reference that replaces the span at location, or else moves the reader to the span's bytes.
// prefix is as for seekRecord. It checks no checksum, so its cost does not depend on the rest of the record.
func (cursor *Cursor) seekSpan(prefix *Prefix, location Location) (*reference, error) {
	if err := cursor.seekRecord(prefix, location.Index); err != nil {
		return nil, err
	}
	reader := &cursor.reader
	length, err := reader.ReadUvarint()
	if err != nil {
		return nil, err
	}
	reader.Skip(checksumSize)
	end, storedDistance := reader.Offset()+length&^referenceFlag, uint64(location.Distance)
	var references []byte
	if length&referenceFlag != 0 {
		if references, err = readReferences(reader); err != nil {
			return nil, err
		}
	}
	for encoded := range slices.Chunk(references, referenceSize) {
		switch link := decodeReference(encoded); {
		case !link.pointsBefore(location.Index):
			return nil, errInvalidReference
		case link.distance == location.Distance:
			return &link, nil
		case link.distance < location.Distance:
			storedDistance -= uint64(link.length)
		}
	}
	if end < reader.Offset() || storedDistance > end-reader.Offset() {
		return nil, errInvalidReference
	}
	reader.Skip(end - storedDistance - reader.Offset())
	return nil, nil
}

var errInvalidReference = fmt.Errorf("%w: a reference is outside its record or not to an earlier one", appendfile.ErrCorrupt)

func (link *reference) pointsBefore(index uint64) bool {
	return link.jump.Index <= link.source.Index && link.source.Index < index
}

func readReferences(reader *appendfile.Reader) ([]byte, error) {
	count, err := reader.ReadBytes(1)
	if err != nil {
		return nil, err
	}
	return reader.ReadBytes(uint64(count[0]) * referenceSize)
}
