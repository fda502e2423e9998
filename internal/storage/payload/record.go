package payload

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// State says what a store has of a declared payload. The numbers are stored, and sent between nodes.
type State uint8

const (
	// StateDamaged is never written: the slot is torn, or its content does not match its hash.
	StateDamaged State = iota
	// StatePresent means that the slot holds the content.
	StatePresent
	// StateMissing means that the content has yet to be fetched.
	StateMissing
	// StateDiscarded means that the transaction aborted, so no row refers to the payload.
	StateDiscarded
	// StateLost means that no peer had the content when the node stopped waiting for it.
	StateLost
	// StateErased is a tombstone. Only Store.FindErasure confirms it, because it can come from a peer or the archive.
	StateErased
)

const (
	// maxBatchBytes is the largest frame between nodes. Only a log that breaks the limits declares more in one batch.
	maxBatchBytes = 128 << 20
	// minDeclarationBytes is the least size of a payload's entry in the header of a record.
	minDeclarationBytes = 3 + merkle.HashSize
)

// Payload is one slot of a Record. Content is nil unless State is StatePresent.
type Payload struct {
	Reference
	State   State
	Content []byte
}

// Record holds the payloads that one batch declares, in order. It has at least one.
//
// Its encoding is a durable record with the declarations, and then a slot per payload: the state, and the content or as many
// zeros. So its size depends only on the batch, and a slot is filled or erased in place.
type Record struct {
	Height        proof.Height
	HeaderHash    proof.Hash
	FirstPosition proof.Position
	Payloads      []Payload
}

// NewRecord returns the payloads of batch, or false if it declares none.
func NewRecord(batch *proof.Batch) (record Record, hasPayloads bool) {
	if batch.AttachedBytes == 0 || batch.CountBytes() > maxBatchBytes {
		return Record{}, false
	}
	for id, attachment := range batch.AllAttachments() {
		if attachment.Kind != proof.AttachmentPayload {
			continue
		}
		state := StatePresent
		if attachment.Content == nil {
			state = StateMissing
		}
		record.Payloads = append(record.Payloads, Payload{NewReference(id, attachment), state, attachment.Content})
	}
	record.Height, record.HeaderHash, record.FirstPosition = batch.Header.Height, batch.Header.Hash(), batch.Header.FirstPosition
	return record, len(record.Payloads) > 0
}

// ApplyOutcomes discards the payloads of the aborted transactions of the record's batch. A discarded payload of a committed one
// becomes damaged: the node has replayed the batch on a damaged state before.
func (record *Record) ApplyOutcomes(outcomes []proof.Outcome) {
	for index := range record.Payloads {
		if slot := &record.Payloads[index]; isAborted(outcomes, slot.Position-record.FirstPosition) {
			slot.State, slot.Content = StateDiscarded, nil
		} else if slot.State == StateDiscarded {
			slot.State = StateDamaged
		}
	}
}

func isAborted(outcomes []proof.Outcome, offset proof.Position) bool {
	return offset < proof.Position(len(outcomes)) && !outcomes[offset].IsCommitted()
}

func (record *Record) appendHeader(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, durable.RecordHeaderSize)...)
	buffer = append(canon.AppendUvarint(buffer, record.Height), record.HeaderHash[:]...)
	buffer = canon.AppendCount(canon.AppendUvarint(buffer, record.FirstPosition), len(record.Payloads))
	for index := range record.Payloads {
		slot := &record.Payloads[index]
		buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, slot.Position-record.FirstPosition), slot.Index)
		buffer = append(canon.AppendUvarint(buffer, slot.Length), slot.Hash[:]...)
	}
	durable.SealRecord(buffer[start:])
	return buffer
}

func (slot *Payload) appendSlot(buffer []byte) []byte {
	if slot.State == StatePresent {
		return append(append(buffer, byte(slot.State)), slot.Content...)
	}
	return append(append(buffer, byte(cmp.Or(slot.State, StateMissing))), make([]byte, slot.Length)...)
}

// Append appends the encoding of the record.
func (record *Record) Append(buffer []byte) []byte {
	buffer = record.appendHeader(buffer)
	for index := range record.Payloads {
		buffer = record.Payloads[index].appendSlot(buffer)
	}
	return buffer
}

func (record *Record) countSlotBytes() (byteCount int64) {
	for index := range record.Payloads {
		byteCount += 1 + int64(record.Payloads[index].Length)
	}
	return byteCount
}

// decodeSlot checks the 1+reference.Length bytes of a slot.
func decodeSlot(reference *Reference, slot []byte) (State, []byte) {
	switch state := State(slot[0]); {
	case state == StatePresent && reference.Matches(slot[1:]):
		return state, slot[1:]
	case state >= StateMissing && state <= StateErased && bytes.Count(slot[1:], []byte{0}) == len(slot)-1:
		return state, nil
	}
	return StateDamaged, nil
}

func decodeHeader(encoded []byte) (record Record, _ error) {
	reader := canon.NewReader(encoded)
	record.Height, record.HeaderHash = proof.Height(reader.ReadUvarint()), proof.ReadHash(&reader)
	record.FirstPosition = proof.Position(reader.ReadUvarint())
	record.Payloads = make([]Payload, reader.ReadCount(minDeclarationBytes))
	for index := range record.Payloads {
		reference := Reference{record.FirstPosition + proof.Position(reader.ReadUvarint32()), reader.ReadUvarint32(), reader.ReadUvarint32(), proof.ReadHash(&reader)}
		if index > 0 && record.Payloads[index-1].getID().compare(reference.getID()) >= 0 {
			reader.Failf("%s is out of order", reference)
		}
		record.Payloads[index].Reference = reference
	}
	if len(record.Payloads) == 0 || record.countSlotBytes() > maxBatchBytes {
		reader.Failf("%d payloads with %d bytes", len(record.Payloads), record.countSlotBytes())
	}
	if err := reader.Finish(); err != nil {
		return Record{}, fmt.Errorf("%w: header of a payload record: %w", durable.ErrCorrupt, err)
	}
	return record, nil
}

// ReadRecord is the inverse of Record.Append, and checks each content. It returns the size of the encoding, or io.EOF at the
// end of input. Damage to a slot gives it StateDamaged, and other damage is durable.ErrCorrupt.
func ReadRecord(input io.Reader) (_ Record, size int64, _ error) {
	header, err := durable.ReadRecord(input, 2*maxBatchBytes)
	if err != nil {
		return Record{}, 0, err
	}
	record, err := decodeHeader(header)
	if err != nil {
		return Record{}, 0, err
	}
	slots := make([]byte, record.countSlotBytes())
	size = int64(durable.RecordHeaderSize + len(header) + len(slots))
	if _, err := io.ReadFull(input, slots); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return Record{}, 0, fmt.Errorf("%w: the payload record at height=%d is truncated", durable.ErrCorrupt, record.Height)
	} else if err != nil {
		return Record{}, 0, err
	}
	for index := range record.Payloads {
		slot := &record.Payloads[index]
		slot.State, slot.Content = decodeSlot(&slot.Reference, slots[:1+slot.Length])
		slots = slots[1+slot.Length:]
	}
	return record, size, nil
}

// visitRecords passes the records in the first size bytes of a segment to visit, each with the offset of its end.
func visitRecords(segment io.ReaderAt, size int64, visit func(record Record, end int64) error) error {
	input := bufio.NewReaderSize(io.NewSectionReader(segment, 0, size), 256<<10)
	header, err := durable.ReadRecord(input, durable.FileHeaderSize)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: empty payload segment", durable.ErrCorrupt)
	} else if err != nil {
		return err
	}
	if _, _, err := segmentFormat.DecodeRecord(durable.AppendRecord(nil, header)); err != nil {
		return err
	}
	for end := int64(len(segmentHeader)); end < size; {
		record, recordSize, err := ReadRecord(input)
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: the payload segment ends at offset=%d, expected %d", durable.ErrCorrupt, end, size)
		} else if err != nil {
			return err
		}
		end += recordSize
		if err := visit(record, end); err != nil {
			return err
		}
	}
	return nil
}
