package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
)

// readerKeyCheckInterval is the time between two attempts while the party lacks a key under this node's secret.
const readerKeyCheckInterval = time.Second

// Keyring implements engine.Node.
func (r *replica) Keyring() *keyring.Keyring { return r.keyring }

// CommitKeyCommand implements keyring.Origin. A statement waits for it, and must not take its outcome for its own.
func (r *replica) CommitKeyCommand(ctx context.Context, command txbody.Command) (uint64, error) {
	affectedRows, err := r.commitCommand(ctx, command)
	if abort, isAbort := errors.AsType[systemAbortError](err); isAbort {
		err = clienterror.NewAbort(r.Store(), abort.outcome, abort.position, nil, nil)
	}
	return affectedRows, clienterror.ConvertInternalFailure(ctx, "the creation of a key for the readers", err)
}

// GetTimes implements keyring.Origin.
func (r *replica) GetTimes() (ledgerTime, clockTime proof.Timestamp) {
	return r.applied.Load().timestamp, proof.NewTimestamp(r.runtime.Now())
}

// AdvanceLedgerTime implements keyring.Origin.
func (r *replica) AdvanceLedgerTime(ctx context.Context, target proof.Timestamp) (proof.Timestamp, error) {
	const maxProbeInterval = 100 * time.Millisecond
	deadline := time.Now().Add(commitPollInterval)
	for {
		current := r.applied.Load()
		if current.timestamp >= target || time.Now().After(deadline) {
			return current.timestamp, nil
		}
		r.submitter.requestProbe()
		probeContext, cancel := context.WithTimeout(ctx, commitPollInterval)
		err := r.waitUntil(probeContext, func() bool { return r.applied.Load().height > current.height })
		if cancel(); err != nil {
			return 0, cmp.Or(ctx.Err(), fmt.Errorf("%w: the log does not answer", txn.ErrStale))
		} else if remaining := target.Time().Sub(r.applied.Load().timestamp.Time()); remaining > 0 {
			if err := notify.Sleep(ctx, min(remaining, maxProbeInterval)); err != nil {
				return 0, err
			}
		}
	}
}

func (r *replica) newSecretCipher() requestrecord.Cipher {
	return requestrecord.NewCipher(r.Party(), r.runtime.PartySecret)
}

// maintainReaderKey publishes the party's first reader key, and another one after a rotation of its secret. It costs nothing
// once the newest key is under this node's secret, because a successor needs this node to report another one.
func (r *replica) maintainReaderKey(ctx context.Context) error {
	for r.waitUntil(ctx, func() bool { return !r.isStale(r.applied.Load()) }) == nil {
		isCurrent, err := r.updateReaderKey(ctx)
		if isCurrent {
			return nil
		} else if err != nil && ctx.Err() == nil {
			r.runtime.Logger.Info("could not publish a reader key; retrying unless a sibling has", "error", err)
		}
		if notify.Sleep(ctx, readerKeyCheckInterval) != nil {
			break
		}
	}
	return nil
}

func (r *replica) lacksReaderKey() bool {
	newest, err := catalog.ReadNewestReaderKey(r.Store().Snapshot().GetData, r.Party())
	return r.hasUnrelatedSecret.Load() || err == nil && newest.Number == 0 && r.applied.Load().membership.Rules().HasConfidentialColumns()
}

// updateReaderKey reports whether the newest key is under this node's secret, and otherwise works toward that.
func (r *replica) updateReaderKey(ctx context.Context) (isCurrent bool, _ error) {
	if !r.applied.Load().membership.Rules().HasConfidentialColumns() {
		return false, nil
	}
	newest, hasOwnSecret, err := r.keyring.GetNewestKey(ctx)
	if err != nil {
		return false, err
	} else if hasOwnSecret {
		r.hasUnrelatedSecret.Store(false)
		return true, r.reportSecret(ctx, nil)
	} else if newest.Number == 0 {
		return r.publishReaderKey(ctx, 1)
	}
	isNew, err := r.keyring.HasNewSecret(ctx, newest.Number)
	if err != nil {
		return false, err
	} else if wasUnrelated := r.hasUnrelatedSecret.Swap(!isNew); !isNew {
		if !wasUnrelated {
			r.runtime.Logger.Error("party_secret_file does not open the party's newest reader key; restore the right file, or run 'vinterdb key rotate-secret' if that is lost",
				"key_number", newest.Number)
		}
		return false, r.reportSecret(ctx, nil)
	}
	// A sibling that still has the old secret could not read the values of the new key.
	fingerprint := r.newSecretCipher().GetFingerprint()
	if err := r.reportSecret(ctx, fingerprint); err != nil {
		return false, err
	}
	for _, member := range r.applied.Load().replicas {
		if reported, err := r.readSecretReport(member.ID); err != nil || !bytes.Equal(reported, fingerprint) {
			return false, err
		}
	}
	if !newest.AllowsSuccessor(proof.NewTimestamp(r.runtime.Now())) {
		return false, nil
	}
	isPublished, err := r.publishReaderKey(ctx, newest.Number+1)
	if isPublished {
		err = r.reportSecret(ctx, nil)
	}
	return isPublished, err
}

// publishReaderKey leaves the first attempt to the party's first replica node, so that usually only one submits a key.
func (r *replica) publishReaderKey(ctx context.Context, number uint32) (isPublished bool, _ error) {
	isSelf := func(member proof.Node) bool { return member.ID == r.runtime.Self.ID }
	if index := slices.IndexFunc(r.applied.Load().replicas, isSelf); index < 0 {
		return false, nil // This node has been removed.
	} else if index > 0 && r.yieldedKeyNumber != number {
		r.yieldedKeyNumber = number
		return false, nil
	}
	if err := r.keyring.PublishKey(ctx, number); err != nil {
		return false, err
	}
	r.runtime.Logger.Info("published the party's reader key", "key_number", number)
	return true, nil
}

func formatSecretReportName(id proof.NodeID) string { return fmt.Sprintf("party_secret/%d", id) }

func (r *replica) readSecretReport(id proof.NodeID) ([]byte, error) {
	return catalog.ReadPartyRecord(r.Store().Snapshot().GetData, r.Party(), formatSecretReportName(id))
}

// reportSecret sets the fingerprint of the secret for which this node awaits a key, or removes it if that is nil.
func (r *replica) reportSecret(ctx context.Context, fingerprint []byte) error {
	if reported, err := r.readSecretReport(r.runtime.Self.ID); err != nil || bytes.Equal(reported, fingerprint) {
		return err
	}
	if fingerprint != nil {
		r.runtime.Logger.Warn("the party's reader key is under another party secret; a new key follows once all its replica nodes have this node's")
	}
	return r.WritePartyRecord(ctx, formatSecretReportName(r.runtime.Self.ID), fingerprint)
}
