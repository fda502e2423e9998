package proof

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// OutcomeCode says that a transaction committed, or why it aborted. The zero value is invalid.
type OutcomeCode uint8

// The outcome codes. Their numbers are hashed, so new codes go at the end.
const (
	OutcomeCommitted OutcomeCode = iota + 1
	OutcomeConflict
	OutcomeSnapshotTooOld
	OutcomeSchemaChanged
	OutcomeAssertionFailed
	OutcomeExpired
	OutcomeDuplicateRequest
	OutcomeMalformed
	OutcomeSubmissionRejected
	OutcomePermissionDenied
	OutcomeDuplicateKey
	OutcomeCheckViolation
	OutcomeForeignKeyParentMissing
	OutcomeForeignKeyChildExists
	OutcomeNullViolation
	OutcomeInvalidValue
	OutcomeOutOfRange
	OutcomeDataTooLong
	OutcomeDivisionByZero
	OutcomeLimitExceeded
	OutcomeInvalidSchemaChange
	OutcomeObjectExists
	OutcomeObjectNotFound
)

var outcomeNames = [...]string{
	OutcomeCommitted:               "committed",
	OutcomeConflict:                "conflict",
	OutcomeSnapshotTooOld:          "snapshot_too_old",
	OutcomeSchemaChanged:           "schema_changed",
	OutcomeAssertionFailed:         "assertion_failed",
	OutcomeExpired:                 "expired",
	OutcomeDuplicateRequest:        "duplicate_request",
	OutcomeMalformed:               "malformed",
	OutcomeSubmissionRejected:      "submission_rejected",
	OutcomePermissionDenied:        "permission_denied",
	OutcomeDuplicateKey:            "duplicate_key",
	OutcomeCheckViolation:          "check_violation",
	OutcomeForeignKeyParentMissing: "foreign_key_parent_missing",
	OutcomeForeignKeyChildExists:   "foreign_key_child_exists",
	OutcomeNullViolation:           "null_violation",
	OutcomeInvalidValue:            "invalid_value",
	OutcomeOutOfRange:              "out_of_range",
	OutcomeDataTooLong:             "data_too_long",
	OutcomeDivisionByZero:          "division_by_zero",
	OutcomeLimitExceeded:           "limit_exceeded",
	OutcomeInvalidSchemaChange:     "invalid_schema_change",
	OutcomeObjectExists:            "object_exists",
	OutcomeObjectNotFound:          "object_not_found",
}

func (code OutcomeCode) isValid() bool { return code > 0 && int(code) < len(outcomeNames) }

// String returns the name that receipts and system tables show.
func (code OutcomeCode) String() string {
	if !code.isValid() {
		return fmt.Sprintf("OutcomeCode(%d)", uint8(code))
	}
	return outcomeNames[code]
}

// MarshalText implements encoding.TextMarshaler.
func (code OutcomeCode) MarshalText() ([]byte, error) { return []byte(code.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (code *OutcomeCode) UnmarshalText(text []byte) error {
	index := slices.Index(outcomeNames[:], string(text))
	if index < 1 {
		return fmt.Errorf("unknown outcome code %q", text)
	}
	*code = OutcomeCode(index)
	return nil
}

// Outcome is the result of replaying one transaction.
type Outcome struct {
	Code OutcomeCode
	// Table, Key, WinningPosition and Detail describe an abort and are zero where they do not apply.
	// They are not encoded for a committed transaction.
	Table        TableID
	AffectedRows uint64
	Key          []byte
	// WinningPosition is that of the conflicting write or, for OutcomeDuplicateRequest, that of the
	// transaction that first committed with the idempotency key.
	WinningPosition Position
	// Detail is hashed, so replay must produce the same text forever. Encoding replaces each run of
	// invalid UTF-8 with U+FFFD.
	Detail string
}

// IsCommitted reports whether the transaction's writes were applied.
func (outcome *Outcome) IsCommitted() bool { return outcome.Code == OutcomeCommitted }

// Append appends the canonical encoding, usually two bytes.
func (outcome *Outcome) Append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(append(buffer, byte(outcome.Code)), outcome.AffectedRows)
	if outcome.IsCommitted() {
		return buffer
	}
	buffer = canon.AppendUvarint(buffer, outcome.Table)
	buffer = canon.AppendBytes(buffer, outcome.Key)
	buffer = canon.AppendUvarint(buffer, outcome.WinningPosition)
	return canon.AppendString(buffer, outcome.normalizeDetail())
}

func (outcome *Outcome) normalizeDetail() string {
	return strings.ToValidUTF8(outcome.Detail, "\uFFFD")
}

// ReadOutcome is the inverse of Outcome.Append.
func ReadOutcome(reader *canon.Reader) Outcome {
	outcome := Outcome{Code: OutcomeCode(reader.ReadUint8()), AffectedRows: reader.ReadUvarint()}
	if outcome.IsCommitted() {
		return outcome
	}
	outcome.Table = TableID(reader.ReadUvarint())
	if key := reader.ReadBytes(); len(key) > 0 {
		outcome.Key = key
	}
	outcome.WinningPosition = Position(reader.ReadUvarint())
	outcome.Detail = reader.ReadString()
	if !outcome.Code.isValid() || outcome.Detail != outcome.normalizeDetail() {
		reader.Failf("outcome code=%d is unknown, or its detail is not UTF-8", outcome.Code)
	}
	return outcome
}

// singleByteCommittedHashes caches the hashes of committed outcomes with fewer than 128 affected
// rows, which are nearly all outcomes.
var singleByteCommittedHashes = func() (hashes [128]Hash) {
	for affectedRows := range hashes {
		hashes[affectedRows] = merkle.HashLeaf([]byte{byte(OutcomeCommitted), byte(affectedRows)})
	}
	return hashes
}()

// Hash returns the outcome's leaf hash under ResultLeaf.OutcomesRoot.
func (outcome *Outcome) Hash() Hash {
	if outcome.IsCommitted() && outcome.AffectedRows < uint64(len(singleByteCommittedHashes)) {
		return singleByteCommittedHashes[outcome.AffectedRows]
	}
	var scratch [256]byte
	return merkle.HashLeaf(outcome.Append(scratch[:0]))
}

// ComputeOutcomesRoot returns the root over a batch's outcomes, given in position order.
func ComputeOutcomesRoot(outcomes []Outcome) Hash {
	const chunkLevel = 8
	var frontier merkle.Frontier
	var leaves [1 << chunkLevel]Hash
	for chunk := range slices.Chunk(outcomes, len(leaves)) {
		for index := range chunk {
			leaves[index] = chunk[index].Hash()
		}
		// The root of a last, shorter chunk takes the position of a whole one.
		frontier.AppendSubtree(chunkLevel, merkle.ComputeRoot(leaves[:len(chunk)]), nil)
	}
	return frontier.Root()
}
