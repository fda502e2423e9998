package replica

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	maxExpiryBoundCount = 1 << 16

	outcomePending      = "pending"
	outcomeExpired      = "expired"
	outcomeNotCommitted = "not_committed"
)

// outcomeResolver finds transactions by hash.
type outcomeResolver struct {
	replica *replica
	mutex   sync.Mutex
	// expiryBounds holds, for each hash that was asked for and not found, a ledger time at or after the
	// transaction's expiry.
	expiryBounds map[proof.Hash]proof.Timestamp
}

// findTransaction returns the position at which the transaction was executed. If there is none, it
// returns 0 and whether that is final.
func (resolver *outcomeResolver) findTransaction(hash proof.Hash) (position proof.Position, isFinal bool, err error) {
	r := resolver.replica
	current := r.applied.Load()
	candidates, isCurrent, err := r.partyNode.Hashes.FindCandidates(hash, current.height)
	if err == nil {
		position, err = r.selectExecuted(hash, candidates, current.height)
	}
	if err != nil || position != 0 {
		return position, true, err
	}
	expiryBound, hasBound := resolver.getExpiryBound(hash)
	isFinal = isCurrent && hasBound && current.timestamp > expiryBound
	candidates, err = r.partyNode.Hashes.FetchPrunedCandidates(hash)
	if err != nil && !isFinal {
		return 0, false, nil // The transaction can still appear here.
	}
	if err == nil {
		position, err = r.selectExecuted(hash, candidates, current.height)
	}
	return position, isFinal || position != 0, err
}

// selectExecuted returns the one of candidates at which the transaction was executed, or 0.
func (r *replica) selectExecuted(hash proof.Hash, candidates []proof.Position, appliedHeight proof.Height) (proof.Position, error) {
	for _, candidate := range candidates {
		if isExecuted, err := r.isExecutedAt(hash, candidate, appliedHeight); err != nil || isExecuted {
			return candidate, err
		}
	}
	return 0, nil
}

func (resolver *outcomeResolver) getExpiryBound(hash proof.Hash) (expiryBound proof.Timestamp, hasBound bool) {
	resolver.mutex.Lock()
	defer resolver.mutex.Unlock()
	expiryBound, hasBound = resolver.expiryBounds[hash]
	return expiryBound, hasBound
}

// boundExpiry records that the transaction's origin had applied no batch later than timestamp.
func (resolver *outcomeResolver) boundExpiry(hash proof.Hash, timestamp proof.Timestamp) {
	resolver.mutex.Lock()
	defer resolver.mutex.Unlock()
	if len(resolver.expiryBounds) >= maxExpiryBoundCount {
		maps.DeleteFunc(resolver.expiryBounds, func(_ proof.Hash, bound proof.Timestamp) bool { return bound.Add(time.Minute) < timestamp })
	}
	if _, hasBound := resolver.expiryBounds[hash]; !hasBound && len(resolver.expiryBounds) < maxExpiryBoundCount {
		resolver.expiryBounds[hash] = timestamp.Add(transactionLifetime)
	}
}

func (resolver *outcomeResolver) hasExpiryBound(hash proof.Hash) bool {
	_, hasBound := resolver.getExpiryBound(hash)
	return hasBound
}

// isExecutedAt is false for a copy of the transaction that the log repeated or another party submitted.
func (r *replica) isExecutedAt(hash proof.Hash, position proof.Position, appliedHeight proof.Height) (bool, error) {
	if lastHeader := r.Ledger().LastHeader(); position >= lastHeader.NextPosition() {
		return false, nil
	}
	height, err := r.Ledger().FindHeightByPosition(position)
	if err != nil || height > appliedHeight {
		return false, err
	}
	batch, err := r.Ledger().ReadBatch(height)
	if err != nil {
		return false, err
	}
	result, err := r.Store().ReadResult(height)
	if err != nil {
		return false, err
	}
	submissionIndex, transactionIndex, _ := batch.LocateTransaction(position)
	submission := &batch.Submissions[submissionIndex]
	origin, _ := r.Ledger().Membership().At(height).FindNode(submission.Node)
	offset := position - batch.Header.FirstPosition
	return batch.TransactionHashes[offset] == hash && origin.Party == submission.Transactions[transactionIndex].Party &&
		result.Outcomes[offset].Code != proof.OutcomeSubmissionRejected, nil
}

// LookUpOutcome returns the receipt of the transaction with the given hash or the party's
// idempotency key, "pending", or a final "not_committed".
//
// For a key it commits a fence, after which no earlier attempt with that key can commit. Text that could
// be a hash is treated as both: the fence is later than any batch that the transaction's origin had
// applied, so the transaction has expired transactionLifetime after it. With isKey, the text is only a key.
func (r *replica) LookUpOutcome(ctx context.Context, keyOrHash string, isKey bool) (string, error) {
	key := []byte(keyOrHash)
	if len(key) == 0 || len(key) > proof.MaxIdempotencyKeyBytes {
		return outcomeNotCommitted, nil
	}
	position, isFinal, err := catalog.LookUpIdempotencyKey(r.Store().Snapshot().GetData, r.Party(), key)
	var hash proof.Hash
	isHash := !isKey && hash.UnmarshalText([]byte(strings.ToLower(keyOrHash))) == nil
	if err == nil && !isFinal && isHash {
		position, isFinal, err = r.outcomes.findTransaction(hash)
	}
	switch {
	case err != nil:
		return "", err
	case position != 0:
		return r.formatOutcome(ctx, position)
	case isHash && !isFinal && r.outcomes.hasExpiryBound(hash):
		if time.Since(r.applied.Load().appliedTime) > time.Second {
			r.submitter.requestProbe()
		}
		return outcomePending, nil
	}
	committedPosition, err := r.commitCommand(ctx, txbody.FenceIdempotencyKey{Key: key})
	switch abort, _ := errors.AsType[systemAbortError](err); {
	case abort.outcome.Detail == replay.DetailExpiredKey:
		return outcomeExpired, nil
	case err != nil:
		return outcomePending, ctx.Err()
	case committedPosition != 0:
		return r.formatOutcome(ctx, proof.Position(committedPosition))
	case isHash && !isFinal:
		r.outcomes.boundExpiry(hash, r.applied.Load().timestamp)
		return outcomePending, nil
	default:
		return outcomeNotCommitted, nil
	}
}

// formatOutcome returns the receipt of an applied transaction, or "pending" if it may not be reported yet.
// A schema statement that started a job takes effect only if the job succeeds.
func (r *replica) formatOutcome(ctx context.Context, position proof.Position) (string, error) {
	height, err := r.Ledger().FindHeightByPosition(position)
	if err != nil {
		return "", err
	}
	if r.ConfirmCommit(ctx, height) != nil {
		return outcomePending, ctx.Err()
	}
	snapshot := r.Store().Snapshot()
	if snapshot.Catalog().FindJob(position) != nil {
		return outcomePending, nil
	}
	switch result, hadJob, err := catalog.ReadJobResult(snapshot.GetData, position); {
	case err != nil:
		return "", err
	case hadJob && r.ConfirmCommit(ctx, ledgerdb.FindJobEndHeight(snapshot, position)) != nil:
		return outcomePending, ctx.Err()
	case hadJob && result.Code != proof.OutcomeCommitted:
		return outcomeNotCommitted, nil
	}
	receipt, err := r.AppendReceipt(nil, position)
	return string(receipt), err
}
