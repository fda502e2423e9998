// Package txn runs a transaction at its origin node: it reads a snapshot, records what it read, buffers
// its writes, and encodes both as the body that replay validates. It knows no SQL.
//
// Invariant: everything that the caller has observed is what it would have observed by running the whole
// transaction on the current snapshot, and the body's reads and assertions make replay abort unless the
// same is true at the transaction's ledger position. A transaction without writes is therefore
// serializable at its snapshot and needs no commit. docs/transactions.md describes the behavior.
package txn

import (
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// CommitRequest asks the replica node to order a transaction. The node takes ownership of Body.
type CommitRequest struct {
	Body           []byte
	User           string
	IdempotencyKey string
	// Locks are the row locks that the transaction holds.
	Locks []RowLock
	// NeedsReceipt announces that the caller will request the receipt at once.
	NeedsReceipt bool
}

// CommitResult describes an ordered transaction, whether it committed or aborted.
type CommitResult struct {
	TransactionHash proof.Hash
	Position        proof.Position
	Height          proof.Height
	Outcome         proof.Outcome
}

// Errors of a commit that submitted nothing.
var (
	ErrStale      = errors.New("the replica is stale and refuses writes")
	ErrOverloaded = errors.New("the replica is overloaded")
)

// UnknownOutcomeError reports a transaction that was submitted and may or may not be in the ledger.
type UnknownOutcomeError struct{ TransactionHash proof.Hash }

func (err *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("the outcome of transaction %x is unknown", err.TransactionHash[:])
}

// RowLocker makes transactions that contend for a row wait for each other. Locks are advisory: they
// reduce aborts and never affect an outcome.
type RowLocker interface {
	// LockRow waits until the caller holds the row and this node has applied the previous holder's
	// commit. It returns a nil lock if none is needed or granted. It must not retain key.
	LockRow(ctx context.Context, tableID table.ID, key []byte) (RowLock, error)
}

// RowLock is a held lock. Release is idempotent.
type RowLock interface{ Release() }
