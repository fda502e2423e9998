package proof

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// MaxHeaderBytes is at least the size of any encoded Header.
const MaxHeaderBytes = 200

// Header commits to one batch and, through PreviousHash, to all earlier ones.
type Header struct {
	FormatVersion uint32 `json:"format_version"`
	Epoch         Epoch  `json:"epoch"`
	// Term is the Raft term of the leader that built the batch. It never decreases, even across epochs.
	Term      uint64    `json:"term"`
	Height    Height    `json:"height"`
	Timestamp Timestamp `json:"timestamp"`
	// PreviousHash is the Hash of the previous header, or the network ID at height 1.
	PreviousHash Hash `json:"previous_hash"`
	// FirstPosition is 1 plus the number of transactions in all earlier batches.
	FirstPosition    Position `json:"first_position"`
	TransactionCount uint32   `json:"transaction_count"`
	TransactionRoot  Hash     `json:"transaction_root"`
	SubmissionCount  uint32   `json:"submission_count"`
	SubmissionRoot   Hash     `json:"submission_root"`
	// ConfigChangeHash is zero if the batch carries no ConfigChange.
	ConfigChangeHash Hash `json:"config_change_hash,omitzero"`
}

// Rules returns the rules under which the batch is replayed.
func (header *Header) Rules() format.Rules { return format.NewRules(header.FormatVersion) }

// NextPosition returns the FirstPosition of the next batch. For the zero Header it returns 1.
func (header *Header) NextPosition() Position {
	return max(1, header.FirstPosition+Position(header.TransactionCount))
}

// ContainsPosition reports whether the transaction at position is in this batch.
func (header *Header) ContainsPosition(position Position) bool {
	return position >= header.FirstPosition && position-header.FirstPosition < Position(header.TransactionCount)
}

// Hash returns the header's leaf hash in the log tree. It does not allocate.
func (header *Header) Hash() Hash {
	var scratch [MaxHeaderBytes]byte
	return merkle.HashLeaf(header.Append(scratch[:0]))
}

// Append appends the canonical encoding.
func (header *Header) Append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, header.FormatVersion)
	buffer = canon.AppendUvarint(buffer, header.Epoch)
	buffer = canon.AppendUvarint(buffer, header.Term)
	buffer = canon.AppendUvarint(buffer, header.Height)
	buffer = canon.AppendVarint(buffer, header.Timestamp)
	buffer = append(buffer, header.PreviousHash[:]...)
	buffer = canon.AppendUvarint(buffer, header.FirstPosition)
	buffer = canon.AppendUvarint(buffer, header.TransactionCount)
	buffer = append(buffer, header.TransactionRoot[:]...)
	buffer = canon.AppendUvarint(buffer, header.SubmissionCount)
	buffer = append(buffer, header.SubmissionRoot[:]...)
	return appendOptionalHash(buffer, header.ConfigChangeHash)
}

// ReadHeader is the inverse of Header.Append. It does not check FormatVersion.
func ReadHeader(reader *canon.Reader) Header {
	return Header{
		FormatVersion:    reader.ReadUvarint32(),
		Epoch:            Epoch(reader.ReadUvarint()),
		Term:             reader.ReadUvarint(),
		Height:           Height(reader.ReadUvarint()),
		Timestamp:        Timestamp(reader.ReadVarint()),
		PreviousHash:     ReadHash(reader),
		FirstPosition:    Position(reader.ReadUvarint()),
		TransactionCount: reader.ReadUvarint32(),
		TransactionRoot:  ReadHash(reader),
		SubmissionCount:  reader.ReadUvarint32(),
		SubmissionRoot:   ReadHash(reader),
		ConfigChangeHash: readOptionalHash(reader),
	}
}

// DecodeHeader decodes the header at the start of encoded and ignores the rest, so the first
// MaxHeaderBytes of an encoded batch suffice.
func DecodeHeader(encoded []byte) (Header, error) {
	reader := canon.NewReader(encoded)
	return readSupportedHeader(&reader)
}

func readSupportedHeader(reader *canon.Reader) (Header, error) {
	header := ReadHeader(reader)
	if header.FormatVersion > FormatVersion {
		return Header{}, CheckVersion(fmt.Sprintf("the batch at height=%d", header.Height), header.FormatVersion)
	}
	if err := reader.Err(); err != nil {
		return Header{}, fmt.Errorf("decode header: %w", err)
	}
	return header, nil
}

// deriveHeader returns the fields of the successor of previous that do not depend on its content,
// with the lowest valid Term and Timestamp.
func deriveHeader(membership *Membership, previous *Header) Header {
	header := Header{
		FormatVersion: membership.FormatVersion, Epoch: membership.Epoch,
		Height: 1, PreviousHash: membership.NetworkID, FirstPosition: 1,
	}
	if previous != nil && previous.Height > 0 {
		header.Term, header.Height, header.Timestamp = previous.Term, previous.Height+1, previous.Timestamp
		header.PreviousHash, header.FirstPosition = previous.Hash(), previous.NextPosition()
	}
	return header
}

// VerifyLink checks that header directly follows previous, which is nil or the zero Header at
// height 1. membership is the one at header.Height.
func (header *Header) VerifyLink(membership *Membership, previous *Header) error {
	expected := deriveHeader(membership, previous)
	newError := func(field string, expected, actual any) error {
		return NewInvalidError("header at height=%d: expected %s %v, actual %v", header.Height, field, expected, actual)
	}
	switch {
	case header.Height != expected.Height:
		return newError("height", expected.Height, header.Height)
	case header.PreviousHash != expected.PreviousHash:
		return newError("previous_hash", expected.PreviousHash, header.PreviousHash)
	case header.FirstPosition != expected.FirstPosition:
		return newError("first_position", expected.FirstPosition, header.FirstPosition)
	case header.FormatVersion != expected.FormatVersion:
		return newError("format_version", expected.FormatVersion, header.FormatVersion)
	case header.Epoch != expected.Epoch:
		return newError("epoch", expected.Epoch, header.Epoch)
	case header.Term < expected.Term:
		return newError("term of at least", expected.Term, header.Term)
	case header.Timestamp < expected.Timestamp:
		return newError("timestamp of at least", expected.Timestamp, header.Timestamp)
	}
	return nil
}
