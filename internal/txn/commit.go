// Package txn runs a transaction at its origin node: it reads a snapshot, records what it read, buffers
// its writes, and encodes both as the body that replay validates. It knows no SQL.
//
// Invariant: everything that the caller has observed is what it would have observed by running the whole
// transaction on the current snapshot, and the body's reads and assertions make replay abort unless the
// same is true at the transaction's ledger position. A transaction without writes is therefore
// serializable at its snapshot and needs no commit. docs/guide/transactions.md describes the behavior.
package txn

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/proof"
)

// CommitRequest asks the replica node to order a transaction. The node takes ownership of Body.
type CommitRequest struct {
	Body           []byte
	User           string
	IdempotencyKey string
	// Attachments have their Content.
	Attachments []proof.Attachment
	// SharesKeys says that Body gives the key of a confidential value to another party, whether it commits or aborts.
	SharesKeys bool
	// RowBytes is the size of the old and new rows of the writes.
	RowBytes int
	// TransactionLocks may be nil. Writes are the updates and deletes, and are valid until the transaction's Close.
	TransactionLocks TransactionLocks
	Writes           []RowWrite
	// IsRetry says that the server runs the transaction again. Expiry, unless 0, is that of its first attempt.
	IsRetry bool
	Expiry  proof.Timestamp
	// NeedsReceipt announces that the caller will request the receipt at once.
	NeedsReceipt bool
	// Parker, unless nil, suspends the caller until the outcome is known.
	Parker notify.Parker
}

// CommitResult describes an ordered transaction, whether it committed or aborted.
type CommitResult struct {
	TransactionHash proof.Hash
	Position        proof.Position
	Height          proof.Height
	Outcome         proof.Outcome
	Expiry          proof.Timestamp
}

// Errors of a commit that submitted nothing.
var (
	ErrStale      = errors.New("the replica is stale and refuses writes")
	ErrOverloaded = errors.New("the replica is overloaded")
	ErrStopping   = fmt.Errorf("%w: the node is stopping", ErrStale)
)

// UnknownOutcomeError reports a transaction that was submitted and may or may not be in the ledger.
type UnknownOutcomeError struct{ TransactionHash proof.Hash }

func (err *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("the outcome of transaction %x is unknown", err.TransactionHash[:])
}
