// Package payload stores the contents of the payloads that a ledger declares. docs/internals/attachments.md specifies the files.
package payload

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	// ErrUnavailable means that this node has not fetched the payload yet. A later read can succeed.
	ErrUnavailable = errors.New("the payload is not available on this node yet")
	// ErrLost means that neither this node, nor the log, nor the verifier of any party has the payload.
	ErrLost = errors.New("no node has the payload")
	// ErrErased means that the payload was erased.
	ErrErased = errors.New("the payload was erased")
)

// Reference names one payload. Positions repeat across branches, so a store compares all fields.
type Reference struct {
	Position proof.Position
	Index    uint32
	Length   uint32
	Hash     proof.Hash
}

// NewReference returns the reference of an attachment.
func NewReference(id proof.AttachmentID, attachment *proof.Attachment) Reference {
	return Reference{id.Position, id.Index, attachment.Length, attachment.Hash}
}

// NewCellReference returns the reference in a stored cell.
func NewCellReference(stored *table.PayloadReference) Reference {
	return Reference{proof.Position(stored.Position), stored.Index, stored.Length, stored.Hash}
}

// Append appends the encoding that ReadReference reads.
func (reference *Reference) Append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, reference.Position), reference.Index)
	return append(canon.AppendUvarint(buffer, reference.Length), reference.Hash[:]...)
}

// ReadReference is the inverse of Reference.Append.
func ReadReference(reader *canon.Reader) Reference {
	return Reference{proof.Position(reader.ReadUvarint()), reader.ReadUvarint32(), reader.ReadUvarint32(), proof.ReadHash(reader)}
}

// Matches reports whether content has the length and the hash of reference.
func (reference *Reference) Matches(content []byte) bool {
	return len(content) == int(reference.Length) && sha256.Sum256(content) == reference.Hash
}

// String returns the identity of the payload.
func (reference Reference) String() string {
	return fmt.Sprintf("payload at position=%d index=%d", reference.Position, reference.Index)
}

// Reader reads the payloads of committed transactions. It is safe for concurrent use.
type Reader interface {
	// ReadPayload appends content that matches reference to buffer. Its error wraps ErrUnavailable, ErrLost or ErrErased, or is that of ctx.
	ReadPayload(ctx context.Context, reference Reference, buffer []byte) ([]byte, error)
}
