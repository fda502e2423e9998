package ledger

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

var (
	packedEntryFormat  = durable.Format{Name: "vinterdb packed ledger index", Version: 1}
	packedOffsetFormat = durable.Format{Name: "vinterdb packed ledger offsets", Version: 1}
)

const (
	packedOffsetSize = 8
	// packedLengthBits are the low bits of an entry of packedIndex.offsets. The others are the offset.
	packedLengthBits = 16
)

// indexGroup has the entries of consecutive heights. One with an encodedSize of 0 awaits its repair.
type indexGroup [groupLength]indexEntry

// encode returns the group's number, each field's difference from the entry before, and a checksum.
func (group *indexGroup) encode(number uint64) []byte {
	buffer := canon.AppendUvarint(nil, number)
	var previous indexEntry
	for _, entry := range group {
		buffer = canon.AppendVarint(buffer, int64(entry.start-previous.start)-int64(previous.encodedSize))
		buffer = canon.AppendVarint(buffer, int64(entry.encodedSize)-int64(previous.encodedSize))
		buffer = canon.AppendVarint(buffer, int64(entry.nextPosition-previous.nextPosition))
		buffer, previous = canon.AppendVarint(buffer, entry.timestamp-previous.timestamp), entry
	}
	return durable.AppendChecksum(buffer, 0)
}

func decodeIndexGroup(encoded []byte, number uint64) (group indexGroup, _ error) {
	if len(encoded) < durable.ChecksumSize {
		return group, fmt.Errorf("%w: group=%d has %d bytes", durable.ErrCorrupt, number, len(encoded))
	}
	content, err := durable.VerifyChecksum(encoded)
	if err != nil {
		return group, err
	}
	reader := canon.NewReader(content)
	if actual := reader.ReadUvarint(); actual != number {
		return group, fmt.Errorf("%w: expected group=%d, actual %d", durable.ErrCorrupt, number, actual)
	}
	var entry indexEntry
	for ordinal := range group {
		entry.start += location(reader.ReadVarint()) + location(entry.encodedSize)
		entry.encodedSize += uint32(reader.ReadVarint())
		entry.nextPosition += proof.Position(reader.ReadVarint())
		entry.timestamp += proof.Timestamp(reader.ReadVarint())
		group[ordinal] = entry
	}
	return group, markCorrupt(reader.Finish())
}

// packedIndex stores index groups. One goroutine at a time may write.
type packedIndex struct {
	// entries has one byte per entry. A crash or a repair can leave unused ones.
	entries, offsets *durable.Array
}

func (ledger *batchReader) openPackedIndex(groupCount uint64) (index packedIndex, err error) {
	index.entries, err = durable.OpenArray(ledger.options.FS, ledger.getPath(packedIndexFileName), packedEntryFormat, 1)
	if err != nil {
		return index, err
	}
	index.offsets, err = durable.OpenArray(ledger.options.FS, ledger.getPath(packedOffsetsFileName), packedOffsetFormat, packedOffsetSize)
	if err != nil {
		return index, errors.Join(err, index.entries.Close())
	}
	if err := index.offsets.Truncate(groupCount); err != nil {
		return index, errors.Join(err, index.close())
	}
	return index, nil
}

func (index packedIndex) sync() error { return errors.Join(index.entries.Sync(), index.offsets.Sync()) }
func (index packedIndex) close() error {
	return errors.Join(index.entries.Close(), index.offsets.Close())
}

func (index packedIndex) readGroup(number uint64) (indexGroup, error) {
	var reference [packedOffsetSize]byte
	if err := index.offsets.Read(number, reference[:]); err != nil {
		return indexGroup{}, err
	}
	reader := canon.NewReader(reference[:])
	fields := reader.ReadUint64()
	offset, encoded := fields>>packedLengthBits, make([]byte, fields%(1<<packedLengthBits))
	if offset+uint64(len(encoded)) > index.entries.Count() {
		return indexGroup{}, fmt.Errorf("%w: group=%d has offset=%d, which is beyond the packed index", durable.ErrCorrupt, number, offset)
	}
	if err := index.entries.Read(offset, encoded); err != nil {
		return indexGroup{}, err
	}
	return decodeIndexGroup(encoded, number)
}

// writeGroup replaces a group or adds the next one.
func (index packedIndex) writeGroup(number uint64, group *indexGroup) error {
	encoded := group.encode(number)
	reference := canon.AppendUint64(nil, index.entries.Count()<<packedLengthBits|uint64(len(encoded)))
	if err := index.entries.Append(encoded); err != nil {
		return err
	}
	if number < index.offsets.Count() {
		return index.offsets.Overwrite(number, reference)
	}
	return index.offsets.Append(reference)
}

func (index packedIndex) repairEntry(leafIndex uint64, entry indexEntry) error {
	group, err := index.readGroup(leafIndex / groupLength)
	if errors.Is(err, durable.ErrCorrupt) {
		group = indexGroup{}
	} else if err != nil {
		return err
	}
	group[leafIndex%groupLength] = entry
	return index.writeGroup(leafIndex/groupLength, &group)
}
