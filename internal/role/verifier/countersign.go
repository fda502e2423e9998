package verifier

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit/keyindex"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
)

const (
	// maxPublishDelay bounds how long a signature waits for others to share its fsync during a catch-up.
	maxPublishDelay   = 100 * time.Millisecond
	corruptRetryDelay = time.Second
)

// errContradiction means that the node now derives another statement than the one that it has signed.
var errContradiction = errors.New("the stored countersignature contradicts the ledger or state")

// countersigner signs one statement per interval, in order and without gaps.
type countersigner struct {
	*environment
	keyIndex *keyindex.Index
	// keys holds the current key and the retired ones.
	keys []ed25519.PrivateKey
	// onPublish is called after new signatures have become durable.
	onPublish func() error
	// fetchFallbackRecords is partynode.Node.FetchFallbackRecords.
	fetchFallbackRecords func(ctx context.Context, readErr error) (canRetry bool)

	// coveredHeight ends the last interval that is either signed durably or not this node's to sign.
	coveredHeight   atomic.Uint64
	processedHeight proof.Height
	publishedAt     time.Time
}

// run signs until ctx ends or I/O fails. After a contradiction it signs nothing more but keeps the
// node running, because the witness is needed most at that moment.
func (signer *countersigner) run(ctx context.Context) error {
	for {
		switch err := signer.signIntervals(ctx); {
		case errors.Is(err, errContradiction):
			name := signer.runtime.Self.Name
			alarm := alarmstore.Alarm{Kind: alarmstore.KindCorruptState, Subject: "countersignatures of " + name, Height: signer.ledger.Height(),
				Message: fmt.Sprintf("The verifier %s has stopped countersigning: %v", name, err)}
			if err := signer.runtime.Alarms.Raise(alarm, nil); err != nil {
				return err
			}
			<-ctx.Done()
			return ctx.Err()
		case errors.Is(err, durable.ErrCorrupt) || errors.Is(err, archive.ErrUnavailable):
			if canRetry := signer.fetchFallbackRecords(ctx, err); canRetry {
				continue
			}
			signer.runtime.Logger.Error("countersigning waits for a repair or for the archive", "error", err)
			if err := notify.Sleep(ctx, corruptRetryDelay); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

// signIntervals starts where the key index ends, which after a crash is before the last signature.
// It compares the statements up to that signature with the stored ones instead of signing them.
func (signer *countersigner) signIntervals(ctx context.Context) error {
	if err := signer.publishSignatures(); err != nil {
		return err
	}
	if err := signer.keyIndex.Rebuild(ctx, signer.waitForInterval); errors.Is(err, keyindex.ErrOutlineMismatch) {
		signer.runtime.Logger.Warn("rebuilding the key index from height 1", "error", err)
	} else if err != nil {
		return err
	}
	newest := signer.signatures.getNewest()
	indexHeight := signer.keyIndex.Height() // It is ahead of the signatures for good reason only before the admission.
	if _, key := findSigningKey(signer.keys, signer.ledger.Membership().At(indexHeight)); indexHeight > newest.LastHeight && (key != nil || newest.LastHeight > 0 || indexHeight > signer.ledger.Height()) {
		if err := signer.keyIndex.Reset(); err != nil {
			return err
		}
	} else if indexHeight == newest.LastHeight && indexHeight > 0 {
		statement, err := signer.deriveStatement(ctx, newest.FirstHeight, newest.LastHeight)
		if err != nil {
			return err
		}
		statement.KeyIndexRoot = newest.KeyIndexRoot
		if err := signer.compareWithStored(statement); err != nil {
			return err
		}
	}
	for {
		firstHeight := signer.keyIndex.Height() + 1
		lastHeight, err := signer.findIntervalEnd(ctx, firstHeight)
		if err == nil {
			err = signer.forkDetector.Follower.WaitUntilConfirmed(ctx)
		}
		if err == nil {
			err = signer.processInterval(ctx, firstHeight, lastHeight)
		}
		if err == nil && (signer.signatures.countUnsynced() >= maxUnsyncedSignatures || time.Since(signer.publishedAt) >= maxPublishDelay) {
			err = signer.publishSignatures()
		}
		if err != nil {
			return err
		}
	}
}

// waitForInterval is a keyindex.IntervalFunc.
func (signer *countersigner) waitForInterval(ctx context.Context, firstHeight proof.Height) (proof.Height, format.Rules, error) {
	lastHeight, err := signer.findIntervalEnd(ctx, firstHeight)
	if err == nil {
		err = signer.waitForHeight(ctx, signer.state, lastHeight)
	}
	return lastHeight, signer.ledger.Membership().At(lastHeight).Rules(), err
}

func (signer *countersigner) findIntervalEnd(ctx context.Context, firstHeight proof.Height) (proof.Height, error) {
	var previous proof.Header
	for height := firstHeight; ; height++ {
		if err := signer.waitForHeight(ctx, signer.ledger, height); err != nil {
			return 0, err
		}
		header, err := signer.ledger.ReadHeader(height)
		if err != nil {
			return 0, err
		}
		// A ConfigChange ends its interval, so one set of limits governs all of it.
		limits := &signer.ledger.Membership().At(firstHeight).Limits
		if height > firstHeight && limits.StartsInterval(&previous, &header) {
			return height - 1, nil
		}
		if limits.EndsInterval(&header) {
			return height, nil
		}
		previous = header
	}
}

type heightSource interface {
	Height() proof.Height
	WaitForHeight(context.Context, proof.Height) error
}

// waitForHeight publishes before it blocks, so no signature waits for a later batch.
func (signer *countersigner) waitForHeight(ctx context.Context, source heightSource, height proof.Height) error {
	if source.Height() >= height {
		return ctx.Err()
	}
	if err := signer.publishSignatures(); err != nil {
		return err
	}
	return source.WaitForHeight(ctx, height)
}

// waitForPayloads precedes a signature, because a quorum's signatures let the log delete the payloads.
func (signer *countersigner) waitForPayloads(ctx context.Context, height proof.Height) error {
	if signer.payloads.IsComplete(height) {
		return nil
	}
	if err := signer.publishSignatures(); err != nil {
		return err
	}
	return signer.payloads.WaitUntilComplete(ctx, height)
}

// deriveStatement returns the statement of an interval, without KeyIndexRoot, once it is replayed.
func (signer *countersigner) deriveStatement(ctx context.Context, firstHeight, lastHeight proof.Height) (proof.Statement, error) {
	for _, source := range []heightSource{signer.ledger, signer.state} {
		if err := signer.waitForHeight(ctx, source, lastHeight); err != nil {
			return proof.Statement{}, err
		}
	}
	membership := signer.ledger.Membership().At(lastHeight)
	logRoot, logErr := signer.ledger.RootAt(lastHeight)
	resultRoot, resultErr := signer.state.ResultRootAt(lastHeight)
	return proof.Statement{
		Epoch: membership.Epoch, FirstHeight: firstHeight, LastHeight: lastHeight,
		LogRoot: logRoot, ResultRoot: resultRoot, MembershipHash: membership.Hash,
	}, errors.Join(logErr, resultErr)
}

func (signer *countersigner) processInterval(ctx context.Context, firstHeight, lastHeight proof.Height) error {
	statement, err := signer.deriveStatement(ctx, firstHeight, lastHeight)
	if err != nil {
		return err
	}
	if lastHeight > signer.signatures.getNewest().LastHeight {
		if err := signer.waitForPayloads(ctx, lastHeight); err != nil {
			return err
		}
	}
	statement.KeyIndexRoot, err = signer.keyIndex.Advance(ctx, lastHeight, signer.ledger.Membership().At(lastHeight).Rules())
	switch {
	case errors.Is(err, keyindex.ErrCorrupt) && !errors.Is(err, state.ErrCorrupt):
		return errors.Join(err, signer.keyIndex.Reset())
	case err != nil:
		return err
	case firstHeight <= signer.signatures.getNewest().LastHeight:
		err = signer.compareWithStored(statement)
	default:
		err = signer.signStatement(statement)
	}
	if err == nil {
		signer.processedHeight = lastHeight
	}
	return err
}

func (signer *countersigner) compareWithStored(statement proof.Statement) error {
	stored, found, err := signer.signatures.findCovering(statement.FirstHeight)
	if found && stored.Statement != statement {
		return fmt.Errorf("%w: expected %+v, actual %+v", errContradiction, stored.Statement, statement)
	}
	return err
}

// signStatement does nothing at a height at which none of the keys is a verifier's, such as one before
// the party's admission.
func (signer *countersigner) signStatement(statement proof.Statement) error {
	membership := signer.ledger.Membership().At(statement.LastHeight)
	id, key := findSigningKey(signer.keys, membership)
	if key == nil {
		return nil
	}
	return signer.signatures.appendEntry(statement.Sign(membership.GetSigningID(), id, key))
}

// publishSignatures syncs the ledger and the payloads first, so the node can always show what it signed.
func (signer *countersigner) publishSignatures() error {
	if signer.signatures.countUnsynced() > 0 {
		for _, step := range []func() error{signer.ledger.Sync, signer.payloads.Sync, signer.signatures.syncEntries, signer.onPublish} {
			if err := step(); err != nil {
				return err
			}
		}
		signer.publishedAt = time.Now()
	}
	if height := max(signer.processedHeight, signer.signatures.getNewest().LastHeight); uint64(height) > signer.coveredHeight.Load() {
		signer.coveredHeight.Store(uint64(height))
		signer.keyIndex.SetSignedHeight(height)
	}
	return nil
}
