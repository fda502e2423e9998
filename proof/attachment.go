package proof

import (
	"crypto/sha256"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// AttachmentKind says who must keep an attachment's content. Decoding accepts any value, and replay aborts an unknown one.
type AttachmentKind uint8

const (
	// AttachmentPayload is the ciphertext of confidential columns. The log syncs it before it signs, and every party keeps it.
	AttachmentPayload AttachmentKind = 1
	// AttachmentWitness only accelerates replay, so any node may drop it.
	AttachmentWitness AttachmentKind = 2
)

const (
	// AttachmentOverheadBytes is what an attachment counts in addition to its length. It exceeds the size of its declaration.
	AttachmentOverheadBytes = 48

	minimumAttachmentBytes = 2 + merkle.HashSize
)

// Attachment declares a byte string that travels with a transaction but stays out of the ledger.
// Its identity is the transaction's position and its index in Transaction.Attachments.
type Attachment struct {
	Kind AttachmentKind
	// Length is at least 1.
	Length uint32
	// Hash is the plain SHA-256 of the content.
	Hash Hash
	// Content is nil, or matches Length and Hash. It is neither encoded nor hashed, and no outcome may depend on it.
	Content []byte
}

// NewAttachment declares content, which it retains.
func NewAttachment(kind AttachmentKind, content []byte) Attachment {
	return Attachment{Kind: kind, Length: uint32(len(content)), Hash: sha256.Sum256(content), Content: content}
}

// CountAttachmentBytes returns what attachments count toward Limits.MaxTransactionBytes.
func CountAttachmentBytes(attachments []Attachment) int {
	return sumLengths(attachments) + len(attachments)*AttachmentOverheadBytes
}

func sumLengths(attachments []Attachment) (byteCount int) {
	for index := range attachments {
		byteCount += int(attachments[index].Length)
	}
	return byteCount
}

func appendAttachments(buffer []byte, attachments []Attachment) []byte {
	buffer = canon.AppendCount(buffer, len(attachments))
	for index := range attachments {
		attachment := &attachments[index]
		buffer = canon.AppendUvarint(append(buffer, byte(attachment.Kind)), attachment.Length)
		buffer = append(buffer, attachment.Hash[:]...)
	}
	return buffer
}

// readAttachments allocates the list from unused, and replaces that by the remainder.
func readAttachments(reader *canon.Reader, unused *[]Attachment) []Attachment {
	const chunkLength = 16
	count := reader.ReadCount(minimumAttachmentBytes)
	if count == 0 {
		return nil
	}
	if count > len(*unused) {
		*unused = make([]Attachment, max(count, chunkLength))
	}
	attachments := (*unused)[:count:count]
	*unused = (*unused)[count:]
	for index := range attachments {
		attachments[index] = Attachment{Kind: AttachmentKind(reader.ReadUint8()), Length: reader.ReadUvarint32(), Hash: ReadHash(reader)}
	}
	return attachments
}

// hashBody returns the body_hash, which also covers the declarations of the attachments.
func (transaction *Transaction) hashBody() Hash {
	bodyHash := merkle.HashWithPrefix(prefixBody, transaction.Body)
	if len(transaction.Attachments) == 0 {
		return bodyHash
	}
	var scratch [256]byte
	return merkle.HashWithPrefix(prefixBodyWithAttachments, append(appendAttachments(scratch[:0], transaction.Attachments), bodyHash[:]...))
}
