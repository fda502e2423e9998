// Package txbody defines the body of a transaction: what it read, what it writes and which schema
// commands it runs. The origin encodes a body and replay decodes it.
// docs/reference/transaction-format.md specifies the bytes.
//
// Frozen per format version: a change to an outcome or a hashed byte needs a new rule in proof/format.
package txbody

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Body is a decoded transaction body. A body with commands may read, but not write, rows.
type Body struct {
	// SnapshotHeight is the height at which all reads hold and all schemas were resolved.
	SnapshotHeight proof.Height
	// IdempotencyHeight is the origin's height when the client set the idempotency key, or 0 without a key.
	// See FenceIdempotencyKey.
	IdempotencyHeight proof.Height
	// CountsMatchedRows makes the affected-row count include unchanged rows, like MySQL's CLIENT_FOUND_ROWS.
	CountsMatchedRows bool
	Tables            []TableAccess
	// Commands run in order and atomically.
	Commands []Command
	// RequestRecord is empty, or an encrypted record of the client's statements. Replay ignores it.
	RequestRecord []byte
}

// TableAccess lists the reads and writes of one table.
type TableAccess struct {
	ID            table.ID
	SchemaVersion uint32
	Reads         []Read
	Ranges        []Range
	// Writes apply in order; several may have the same key. Unique and foreign keys are checked after
	// the last write of the body.
	Writes []Write
}

// Hint tells replay which version is probably a key's newest, which saves an index lookup. A wrong hint
// changes no outcome. The zero value is no hint.
type Hint uint64

// NewHint returns the hint for a version.
func NewHint(index proof.VersionIndex) Hint { return Hint(index) + 1 }

// GetIndex returns the hinted version, if there is one.
func (hint Hint) GetIndex() (proof.VersionIndex, bool) {
	return proof.VersionIndex(hint - 1), hint != 0
}

// Read is a lookup by primary key. It covers whether the row exists, and its Columns.
type Read struct {
	Key     []byte
	Columns table.ColumnSet
	// Hint is useful only for a parent row of a foreign key that the transaction's writes refer to.
	Hint Hint
}

// Range is a scan of the index entries in [Lower, Upper). An empty Upper is unbounded. It covers which
// entries exist, and Columns of their rows.
type Range struct {
	Index        table.IndexID
	Lower, Upper []byte
	Columns      table.ColumnSet
}

// WriteKind selects the operation of a Write. The numbers are part of the encoding.
type WriteKind uint8

const (
	// Insert adds Row. The transaction aborts if its primary key exists.
	Insert WriteKind = iota + 1
	// Update merges the column delta Row into the row at Key. The transaction aborts if there is none.
	Update
	// Delete removes the row at Key. The transaction aborts if there is none.
	Delete
	// DeferredUpdate runs Assignments on the row at Key, if it exists and satisfies Condition.
	DeferredUpdate
	// DeferredDelete removes the row at Key, if it exists and satisfies Condition.
	DeferredDelete
	// Upsert adds Row or, if its primary key exists, runs Assignments on the existing row. Without
	// assignments it leaves the existing row alone, with EffectNotMatched.
	Upsert
	// DeferredInsert is Insert, unless its Source does not match.
	DeferredInsert
	// Merge is Upsert on the first existing row that shares the primary key or a unique key with Row.
	Merge
	// Replace deletes every row that shares the primary key or a unique key with Row, and adds Row.
	Replace
)

// HasKey reports whether Write.Key is encoded. Otherwise replay derives the key from Write.Row.
func (kind WriteKind) HasKey() bool { return kind != Insert && kind < Upsert }

// IsUpsert reports whether the write adds Row or else runs Assignments on an existing row.
func (kind WriteKind) IsUpsert() bool { return kind == Upsert || kind == Merge }

// IsDeferred reports whether the effect of the write depends on the row at its ledger position.
func (kind WriteKind) IsDeferred() bool { return kind >= DeferredUpdate }

func (kind WriteKind) hasRow() bool         { return kind == Update || !kind.HasKey() }
func (kind WriteKind) hasCondition() bool   { return kind == DeferredUpdate || kind == DeferredDelete }
func (kind WriteKind) hasAssignments() bool { return kind == DeferredUpdate || kind.IsUpsert() }

// Write is one operation on one row. Fields that Kind does not use are not encoded.
type Write struct {
	Kind WriteKind
	// Allowed, unless zero, asserts that a deferred write has one of these effects.
	Allowed Effect
	// IsImport makes an Insert use the table.ImportGrant instead of the rest of the policy. It needs format version 4.
	IsImport bool
	Hint     Hint
	Key      []byte
	// Row is an encoded row, or a column delta for Update.
	Row []byte
	// Condition is an encoded expression. An empty one is true.
	Condition   []byte
	Assignments []Assignment
	// Source is nil unless a deferred write uses other rows.
	Source *Source
}

// Assignment sets a column outside the primary key. As in MySQL, it sees the assignments before it.
type Assignment struct {
	Column table.ColumnID
	// IsOnlyIfChanged skips the assignment unless the earlier ones changed the row, as ON UPDATE does.
	IsOnlyIfChanged bool
	Expression      []byte
}

// Effect is what a write did. Effects combine with | into a set. The numbers are part of the encoding.
type Effect uint8

const (
	// EffectNotMatched means that the row is absent or fails the condition. Nothing is written.
	EffectNotMatched Effect = 1 << iota
	// EffectUnchanged means that the assignments wrote the values that the row already had.
	EffectUnchanged
	// EffectChanged means that the row was changed or deleted.
	EffectChanged
	// EffectInserted means that the row was added.
	EffectInserted

	allEffects = EffectNotMatched | EffectUnchanged | EffectChanged | EffectInserted
)

// CountAffectedRows returns MySQL's affected-row count for a write of this kind that had effect.
func (kind WriteKind) CountAffectedRows(effect Effect, countsMatchedRows bool) uint64 {
	switch {
	case effect == EffectNotMatched, effect == EffectUnchanged && !countsMatchedRows:
		return 0
	case effect == EffectChanged && kind.IsUpsert():
		return 2
	}
	return 1
}

// CountOperations returns the number of reads and ranges, and the number of writes and commands.
func (body *Body) CountOperations() (readCount, writeCount int) {
	for i := range body.Tables {
		access := &body.Tables[i]
		readCount += len(access.Reads) + len(access.Ranges)
		writeCount += len(access.Writes)
	}
	return readCount, writeCount + len(body.Commands)
}
