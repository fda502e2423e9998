// Package merkle implements the RFC 6962 Merkle tree over SHA-256, with inclusion, consistency,
// range and multi-leaf proofs. It performs no I/O: provers read nodes through a NodeReader.
//
// Every function takes leaf hashes, not leaf contents. Leaves are indexed from 0.
package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

const (
	leafPrefix     = 0x00
	interiorPrefix = 0x01
)

// ErrInvalidProof is wrapped by every error that reports a failed verification.
var ErrInvalidProof = errors.New("verification failed")

// Hash is a SHA-256 value. Its text and JSON form is lowercase hexadecimal.
type Hash [HashSize]byte

// String returns the hash in lowercase hexadecimal.
func (hash Hash) String() string { return hex.EncodeToString(hash[:]) }

// IsZero reports whether every byte is 0. Formats use the zero hash to mean "none".
func (hash Hash) IsZero() bool { return hash == Hash{} }

// MarshalText implements encoding.TextMarshaler.
func (hash Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, hash[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (hash *Hash) UnmarshalText(text []byte) error { return DecodeHex(hash[:], text) }

// hexDigitValues maps a lowercase hexadecimal digit to its value and any other byte to 0xff.
var hexDigitValues = func() (values [256]byte) {
	for index := range values {
		values[index] = 0xff
	}
	for value, digit := range "0123456789abcdef" {
		values[digit] = byte(value)
	}
	return values
}()

// DecodeHex fills destination from text. It rejects uppercase digits, so each value has one text form.
func DecodeHex(destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("expected %d hexadecimal digits, actual %d", 2*len(destination), len(text))
	}
	for index := range destination {
		high, low := hexDigitValues[text[2*index]], hexDigitValues[text[2*index+1]]
		if high|low > 0x0f {
			return fmt.Errorf("expected lowercase hexadecimal digits at offset %d", 2*index)
		}
		destination[index] = high<<4 | low
	}
	return nil
}

// EmptyRoot returns the root of a tree without leaves, the SHA-256 of the empty string.
func EmptyRoot() Hash { return sha256.Sum256(nil) }

// HashLeaf returns SHA-256(0x00 || content). It does not allocate.
func HashLeaf(content []byte) Hash { return HashWithPrefix(leafPrefix, content) }

// HashWithPrefix returns SHA-256(prefix || content). It does not allocate. The prefixes 0x00 and
// 0x01 are reserved for leaves and interior nodes.
func HashWithPrefix(prefix byte, content []byte) (hash Hash) {
	digest := sha256.New()
	digest.Write([]byte{prefix})
	digest.Write(content)
	digest.Sum(hash[:0])
	return hash
}

// HashChildren returns SHA-256(0x01 || left || right).
func HashChildren(left, right Hash) Hash {
	var input [1 + 2*HashSize]byte
	input[0] = interiorPrefix
	copy(input[1:], left[:])
	copy(input[1+HashSize:], right[:])
	return sha256.Sum256(input[:])
}

// ComputeRoot returns the root over leafHashes. It does not modify its input.
func ComputeRoot(leafHashes []Hash) Hash {
	const minQueuedCount, maxQueuedCount = 16, 4096
	switch count := len(leafHashes); {
	case count == 0:
		return EmptyRoot()
	case count == 1:
		return leafHashes[0]
	case canHashTogether() && count >= minQueuedCount && count <= maxQueuedCount:
		queue := AcquireQueue()
		defer queue.Release()
		queue.AddTree(&queue.root, leafHashes)
		queue.Flush()
		return queue.root
	}
	split := computeSplit(uint64(len(leafHashes)))
	return HashChildren(ComputeRoot(leafHashes[:split]), ComputeRoot(leafHashes[split:]))
}

// computeSplit returns the size of the left subtree: the largest power of two below size, for size >= 2.
func computeSplit(size uint64) uint64 { return 1 << (bits.Len64(size-1) - 1) }

func compareRoots(expected, actual Hash) error {
	if expected != actual {
		return fmt.Errorf("%w: expected root %s, actual %s", ErrInvalidProof, expected, actual)
	}
	return nil
}
