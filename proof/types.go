// Package proof defines every hashed or signed format of a VinterDB ledger, and verifies receipts,
// countersigned statements and evidence against a genesis file. It imports no server code.
// docs/reference/formats.md specifies the bytes.
//
// By convention, Append methods encode, Decode functions consume a whole buffer, and Read functions
// consume one value from a canon.Reader. Decoded byte slices alias the input.
package proof

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// FormatVersion is the newest version of the ledger formats and replay rules that this code supports.
const FormatVersion = format.LatestVersion

var (
	// ErrInvalid is wrapped by every error that reports well-formed input failing a check.
	ErrInvalid = merkle.ErrInvalidProof
	// ErrUnsupportedVersion is wrapped by every error that reports a format newer than this code.
	ErrUnsupportedVersion = errors.New("unsupported format version")
)

type (
	// Hash is a SHA-256 value.
	Hash = merkle.Hash
	// Height numbers batches from 1. The batch at height h is leaf h-1 of the log tree.
	Height uint64
	// Position numbers transactions from 1, across all batches.
	Position uint64
	// VersionIndex numbers the row versions of one table from 0.
	VersionIndex uint64
	// Timestamp is a time in Unix microseconds.
	Timestamp int64
	// Epoch is 1 at genesis and increases with each recovery from a fork.
	Epoch uint64
	// PartyID identifies a party. IDs start at 1 and are never reused.
	PartyID = table.PartyID
	// NodeID identifies a node. IDs lie in [1, MaxNodeID] or in their party's own range, and are never reused.
	NodeID uint32
	// TableID identifies a table. IDs start at 1 and are never reused.
	TableID = table.ID
	// PublicKey is an Ed25519 public key, in hexadecimal in JSON.
	PublicKey [ed25519.PublicKeySize]byte
	// Signature is an Ed25519 signature, in hexadecimal in JSON.
	Signature [ed25519.SignatureSize]byte
	// Bytes is a byte string that is hexadecimal in JSON.
	Bytes []byte
)

// NewTimestamp truncates instant to microseconds.
func NewTimestamp(instant time.Time) Timestamp { return Timestamp(instant.UnixMicro()) }

// Time returns the timestamp in UTC.
func (timestamp Timestamp) Time() time.Time { return time.UnixMicro(int64(timestamp)).UTC() }

// Add returns timestamp plus duration, truncated to microseconds.
func (timestamp Timestamp) Add(duration time.Duration) Timestamp {
	return timestamp + Timestamp(duration.Microseconds())
}

// String formats the timestamp as RFC 3339 in UTC with six fractional digits.
func (timestamp Timestamp) String() string {
	return timestamp.Time().Format("2006-01-02T15:04:05.000000Z")
}

// GetPublicKey returns the public half of privateKey.
func GetPublicKey(privateKey ed25519.PrivateKey) PublicKey {
	return PublicKey(privateKey[ed25519.SeedSize:])
}

// String returns the key in lowercase hexadecimal.
func (key PublicKey) String() string { return hex.EncodeToString(key[:]) }

// MarshalText implements encoding.TextMarshaler.
func (key PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, key[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (key *PublicKey) UnmarshalText(text []byte) error { return merkle.DecodeHex(key[:], text) }

// String returns the signature in lowercase hexadecimal.
func (signature Signature) String() string { return hex.EncodeToString(signature[:]) }

// MarshalText implements encoding.TextMarshaler.
func (signature Signature) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, signature[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (signature *Signature) UnmarshalText(text []byte) error {
	return merkle.DecodeHex(signature[:], text)
}

// MarshalText implements encoding.TextMarshaler.
func (value Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, value), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (value *Bytes) UnmarshalText(text []byte) error {
	*value = make([]byte, len(text)/2)
	return merkle.DecodeHex(*value, text)
}

// NewInvalidError returns a formatted error that wraps ErrInvalid.
func NewInvalidError(template string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(template, arguments...))
}

// CheckVersion returns an error that wraps ErrUnsupportedVersion unless this code supports version.
func CheckVersion(formatName string, version uint32) error {
	return checkVersionUpTo(formatName, version, FormatVersion)
}

func checkVersionUpTo(formatName string, version, latestVersion uint32) error {
	if version < 1 || version > latestVersion {
		return fmt.Errorf("%w: %s has version=%d, this release supports up to %d; upgrade VinterDB",
			ErrUnsupportedVersion, formatName, version, latestVersion)
	}
	return nil
}
