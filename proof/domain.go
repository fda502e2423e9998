package proof

import (
	"crypto/ed25519"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// Prefixes of hashes that are not Merkle tree nodes. The trees use 0x00 and 0x01, package
// keyrun uses 0x09, and schema votes use 0x0a.
const (
	prefixGenesis      = 0x02
	prefixBody         = 0x03
	prefixProposal     = 0x04
	prefixConfigChange = 0x05
	prefixMembership   = 0x06
	prefixLogHead      = 0x07
	prefixStateDigest  = 0x08

	prefixBodyWithAttachments = 0x0b
)

// Contexts of signed messages.
const (
	contextSubmission = "vinterdb/1/submission"
	contextCheckpoint = "vinterdb/1/checkpoint"
	contextStatement  = "vinterdb/1/statement"
	contextResult     = "vinterdb/1/result"
	contextProposal   = "vinterdb/1/proposal"
	contextNodeKey    = "vinterdb/4/node-key"
)

// beginMessage returns the start of every signed message.
func beginMessage(context string, signingID Hash, epoch Epoch) []byte {
	return appendMessagePrefix(make([]byte, 0, typicalMessageBytes), context, signingID, epoch)
}

const typicalMessageBytes = 256

func appendMessagePrefix(buffer []byte, context string, signingID Hash, epoch Epoch) []byte {
	message := canon.AppendString(buffer, context)
	message = append(message, signingID[:]...)
	return canon.AppendUvarint(message, epoch)
}

func signMessage(privateKey ed25519.PrivateKey, message []byte) Signature {
	return Signature(ed25519.Sign(privateKey, message))
}

// SignatureVerifier checks Ed25519 signatures. An implementation must be safe for concurrent use and
// accept exactly the signatures that crypto/ed25519 accepts, or replay would diverge.
type SignatureVerifier interface {
	VerifySignature(key PublicKey, message []byte, signature Signature) bool
}

type standardSignatureVerifier struct{}

func (standardSignatureVerifier) VerifySignature(key PublicKey, message []byte, signature Signature) bool {
	return ed25519.Verify(key[:], message, signature[:])
}

func (membership *Membership) verifyMessage(signerName string, key PublicKey, message []byte, signature Signature) error {
	if !membership.signatureVerifier.VerifySignature(key, message, signature) {
		return newSignatureError(signerName, key)
	}
	return nil
}

func newSignatureError(signerName string, key PublicKey) error {
	return NewInvalidError("signature does not match key=%s of %q", key, signerName)
}

// NodeSignature is a signature with the ID of the node that made it.
type NodeSignature struct {
	Node      NodeID    `json:"node"`
	Signature Signature `json:"signature"`
}

// Append appends the canonical encoding.
func (signature *NodeSignature) Append(buffer []byte) []byte {
	return append(canon.AppendUvarint(buffer, signature.Node), signature.Signature[:]...)
}

// ReadNodeSignature is the inverse of NodeSignature.Append.
func ReadNodeSignature(reader *canon.Reader) NodeSignature {
	signature := NodeSignature{Node: NodeID(reader.ReadUvarint32())}
	reader.ReadInto(signature.Signature[:])
	return signature
}

// ReadHash reads 32 bytes.
func ReadHash(reader *canon.Reader) (hash Hash) {
	reader.ReadInto(hash[:])
	return hash
}

// AppendHashes appends a count and then each hash.
func AppendHashes(buffer []byte, hashes []Hash) []byte {
	return appendList(buffer, hashes, func(hash *Hash, buffer []byte) []byte { return append(buffer, hash[:]...) })
}

// ReadHashes is the inverse of AppendHashes.
func ReadHashes(reader *canon.Reader) []Hash { return readList(reader, len(Hash{}), ReadHash) }

func appendList[T any](buffer []byte, elements []T, appendElement func(*T, []byte) []byte) []byte {
	buffer = canon.AppendCount(buffer, len(elements))
	for index := range elements {
		buffer = appendElement(&elements[index], buffer)
	}
	return buffer
}

// readList returns nil for an empty list.
func readList[T any](reader *canon.Reader, minimumElementSize int, readElement func(*canon.Reader) T) []T {
	count := reader.ReadCount(minimumElementSize)
	if count == 0 {
		return nil
	}
	elements := make([]T, count)
	for index := range elements {
		elements[index] = readElement(reader)
	}
	return elements
}

// decodeAll applies read to encoded and rejects trailing bytes.
func decodeAll[T any](encoded []byte, read func(*canon.Reader) T) (T, error) {
	reader := canon.NewReader(encoded)
	value := read(&reader)
	return value, reader.Finish()
}
