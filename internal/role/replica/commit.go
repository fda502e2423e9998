package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/party/contention"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
)

const (
	// transactionLifetime is the ledger time from the origin's newest applied batch to a transaction's
	// expiry. No clock is involved, so any node can tell when a transaction that it never saw has
	// expired. All nodes of a party must use one value.
	transactionLifetime = 10 * time.Second
	// maxTimestampAge is the idle time after which a commit first advances ledger time.
	maxTimestampAge = 4 * time.Second
)

// Commit orders a transaction and returns its outcome once every node of the party that serves
// unlabeled reads has applied it.
func (r *replica) Commit(ctx context.Context, request txn.CommitRequest) (txn.CommitResult, error) {
	if r.isReadOnly() {
		return txn.CommitResult{}, engine.ErrReadOnlyNode
	}
	r.activeCommitCount.Add(1)
	defer r.activeCommitCount.Add(-1)
	if r.isDraining.Load() {
		return txn.CommitResult{}, txn.ErrStopping
	}
	if err := r.submitter.checkLogCapacity(); err != nil {
		r.refusedCount.Add(1)
		return txn.CommitResult{}, err
	}
	start := time.Now()
	release, err := r.pacer.admitBody(ctx, request.Body, request.RowBytes, r.Store().Snapshot().Catalog())
	if err != nil {
		r.refusedCount.Add(1)
		return txn.CommitResult{}, err
	}
	request.Body = r.advancer.advanceBody(ctx, r.Store(), request.Body)
	// Other transactions may wait for this one from BeginCommit on, so the reads from the archive come first.
	if err := r.attachWitness(ctx, &request); err != nil {
		release(txn.CommitResult{})
		r.refusedCount.Add(1)
		return txn.CommitResult{}, err
	}
	scheduled := r.scheduler.BeginCommit(&request, r.applied.Load().membership.Rules().HasSlotSequence())
	result, err := r.orderTransaction(ctx, request, &scheduled)
	scheduled.Finish(&result)
	release(result)
	if err == nil {
		r.commitLatency.Observe(time.Since(start).Seconds())
	} else if _, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown {
		r.unknownOutcomeCount.Add(1)
	} else {
		r.refusedCount.Add(1)
	}
	return result, err
}

func (r *replica) attachWitness(ctx context.Context, request *txn.CommitRequest) error {
	if !r.Store().BuildsWitnesses() {
		return nil
	}
	current := r.applied.Load()
	transaction := proof.Transaction{Party: r.Party(), IdempotencyKey: []byte(request.IdempotencyKey), Attachments: request.Attachments, Body: request.Body}
	err := r.partyNode.AttachWitness(ctx, current.membership, current.timestamp, &transaction)
	request.Attachments = transaction.Attachments
	return err
}

func (r *replica) orderTransaction(ctx context.Context, request txn.CommitRequest, scheduled *contention.Commit) (txn.CommitResult, error) {
	current, err := r.getWritableState(ctx)
	if err != nil {
		return txn.CommitResult{}, err
	}
	if size, limit := len(request.Body)+proof.CountAttachmentBytes(request.Attachments), current.membership.Limits.MaxTransactionBytes; size > limit {
		return txn.CommitResult{}, fmt.Errorf("%w: %d bytes, the limit is %d", txn.ErrTransactionTooLarge, size, limit)
	}
	if len(request.Attachments) > 0 && !current.membership.Rules().HasAttachments() {
		return txn.CommitResult{}, fmt.Errorf("attachments: %w", format.ErrInactive)
	}
	sender := r.submitter
	if scheduled.UsesSlot {
		sender = sender.slotted
	}
	commit := &pendingCommit{
		Transaction: proof.Transaction{
			Party: r.Party(), Nonce: rand.Uint64(), User: request.User, Expiry: cmp.Or(request.Expiry, current.timestamp.Add(transactionLifetime)),
			IdempotencyKey: []byte(request.IdempotencyKey), Attachments: request.Attachments, Body: request.Body,
		},
		Waiter: commitWaiter{sender: sender, needsReceipt: request.NeedsReceipt, parker: request.Parker, wake: make(chan struct{}, 1)},
	}
	if err := commit.Transaction.Validate(); err != nil {
		return txn.CommitResult{}, err
	}
	commit.Hash = commit.Transaction.Hash()
	scheduled.AnnounceHash(commit.Hash)
	sender.updateTracker(func() { err = sender.tracker.Enqueue(commit) })
	if err != nil {
		return txn.CommitResult{}, fmt.Errorf("%w: %w", txn.ErrOverloaded, err)
	}
	result, err := r.waitForOutcome(ctx, commit)
	if err == nil {
		hasCheckpoint := r.waitForCheckpoint(result.Height)
		if !hasCheckpoint {
			return txn.CommitResult{}, &txn.UnknownOutcomeError{TransactionHash: commit.Hash}
		}
	}
	return result, err
}

// ConfirmCommit waits until an earlier commit at height may be reported, on the same conditions as in Commit.
func (r *replica) ConfirmCommit(ctx context.Context, height proof.Height) error {
	// The store can be one batch ahead of the applied state, and so of the siblings' marks.
	if err := r.waitUntil(ctx, func() bool { return r.applied.Load().height >= height }); err != nil {
		return err
	}
	if !r.waitForCheckpoint(height) {
		return fmt.Errorf("no checkpoint for height=%d arrived within %v", height, commitPollInterval)
	}
	return r.siblings.WaitForRelease(ctx, height)
}

// waitForCheckpoint reports whether a receipt for height can be built. A node that is catching up applies
// batches before it has all those under their checkpoint, and no commit is answered without a receipt.
func (r *replica) waitForCheckpoint(height proof.Height) bool {
	if r.Ledger().CheckpointHeight() >= height {
		return true
	}
	for timeout := time.After(commitPollInterval); ; {
		changed := r.Ledger().Changed()
		if r.Ledger().CheckpointHeight() >= height {
			return true
		}
		select {
		case <-changed:
		case <-timeout:
			return false
		}
	}
}

// getWritableState returns an applied state whose timestamp is recent enough to derive an expiry from.
func (r *replica) getWritableState(ctx context.Context) (*appliedState, error) {
	current := r.applied.Load()
	if !r.isStale(current) && (current.isLate || time.Since(current.appliedTime) > maxTimestampAge) {
		ctx, cancel := context.WithTimeout(ctx, commitPollInterval)
		defer cancel()
		r.submitter.requestProbe()
		if err := r.waitUntil(ctx, func() bool { return r.applied.Load() != current || r.isStale(current) }); err != nil {
			return nil, fmt.Errorf("%w: the log does not answer", txn.ErrStale)
		}
		current = r.applied.Load()
	}
	if r.isStale(current) {
		return nil, fmt.Errorf("%w: %s", txn.ErrStale, r.getStatus().Detail)
	}
	return current, nil
}

// commitSystemBody commits a transaction of the node itself, which has no SQL user, and returns its
// affected-row count. An abort is an error.
func (r *replica) commitSystemBody(ctx context.Context, body *txbody.Body) (uint64, error) {
	body.SnapshotHeight = r.Store().Height()
	request := txn.CommitRequest{Body: body.AppendEncoding(nil)}
	if err := r.attachWitness(ctx, &request); err != nil {
		return 0, err
	}
	result, err := r.orderTransaction(ctx, request, &contention.Commit{})
	if err == nil && !result.Outcome.IsCommitted() {
		err = systemAbortError{result.Position, result.Outcome}
	}
	return result.Outcome.AffectedRows, err
}

// systemAbortError reports the abort of a transaction that the node itself submitted.
type systemAbortError struct {
	position proof.Position
	outcome  proof.Outcome
}

func (err systemAbortError) Error() string {
	return fmt.Sprintf("the transaction at position=%d aborted: %s %s", err.position, err.outcome.Code, err.outcome.Detail)
}

func (r *replica) commitCommand(ctx context.Context, command txbody.Command) (uint64, error) {
	return r.commitSystemBody(ctx, &txbody.Body{Commands: []txbody.Command{command}})
}

// WritePartyRecord commits one of the party's records, or deletes it if value is nil.
func (r *replica) WritePartyRecord(ctx context.Context, name string, value []byte) error {
	_, err := r.commitSystemBody(ctx, txbody.NewPartyRecordBody(r.Party(), name, value))
	return err
}
