package payloadsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	minFetchRetryDelay, maxFetchRetryDelay = 100 * time.Millisecond, 2 * time.Second
	// missingTimeout is how long no peer has a payload before the node reports it as withheld or lost.
	missingTimeout = 5 * time.Second
)

// failedFetch says that the missing payloads up to lastHeight were requested in vain at startTime, and ever since.
type failedFetch struct {
	lastHeight proof.Height
	startTime  time.Time
}

// fetchMissingPayloads fetches only those of committed transactions, because peers discard the others.
func (keeper *Keeper) fetchMissingPayloads(ctx context.Context) error {
	var failed failedFetch
	for delay := minFetchRetryDelay; ; {
		lastHeight, overdueHeight := keeper.CheckedHeight(), proof.Height(0)
		if time.Since(failed.startTime) >= missingTimeout {
			overdueHeight = failed.lastHeight
		}
		firstFailedHeight, err := keeper.fetchUpTo(ctx, lastHeight, overdueHeight)
		if err != nil {
			return err
		}
		if firstFailedHeight == 0 {
			failed, delay = failedFetch{}, minFetchRetryDelay
			select {
			case <-keeper.fetchRequests:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if firstFailedHeight > failed.lastHeight {
			failed = failedFetch{lastHeight, time.Now()}
		}
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
		delay = min(2*delay, maxFetchRetryDelay)
	}
}

// fetchUpTo requests each missing payload once, and returns the lowest height at which one remains missing, or 0.
func (keeper *Keeper) fetchUpTo(ctx context.Context, lastHeight, overdueHeight proof.Height) (firstFailedHeight proof.Height, _ error) {
	for after := (payload.Reference{}); ; {
		missing, references := ListRequestable(keeper.Store, after, lastHeight)
		if len(missing) == 0 {
			return firstFailedHeight, nil
		}
		result := keeper.client.fetchPayloads(ctx, references)
		if err := keeper.adoptTombstones(ctx, missing, &result); err != nil {
			return 0, err
		}
		_, failedIndexes := result.listMissing()
		var overdue []payload.Missing
		for _, index := range failedIndexes {
			if result.payloads[index].State == payload.StateErased {
				continue
			}
			firstFailedHeight = cmp.Or(firstFailedHeight, missing[index].Height)
			if missing[index].Height <= overdueHeight {
				overdue = append(overdue, missing[index])
			}
		}
		err := keeper.WriteSlots(slices.DeleteFunc(result.payloads, func(fetched payload.Payload) bool { return fetched.State != payload.StatePresent }))
		if err == nil && len(overdue) > 0 && ctx.Err() == nil {
			err = keeper.handleOverdue(ctx, overdue, result.isConclusive)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return 0, err
		}
		after = references[len(references)-1]
	}
}

// adoptTombstones ends the wait for the payloads that no peer has sent, and that the node has derived to be erased. It does not wait
// for a quorum statement, which no verifier may have after a loss of their disks. It also believes a peer's tombstone for a payload
// that would otherwise become lost, which the scrub checks later. The other tombstones of result become missing again.
func (keeper *Keeper) adoptTombstones(ctx context.Context, missing []payload.Missing, result *fetchResult) error {
	var tombstones []payload.Payload
	findReleasedHeight := sync.OnceValue(func() proof.Height { return keeper.findReleasedHeight(ctx) })
	for index := range result.payloads {
		slot := &result.payloads[index]
		if _, isDerived := keeper.Erasures.FindErasure(slot.Reference); slot.State == payload.StatePresent {
			continue
		} else if result.isConclusive && (isDerived || slot.State == payload.StateErased && missing[index].Height <= findReleasedHeight()) {
			slot.State = payload.StateErased
			tombstones = append(tombstones, *slot)
		} else {
			slot.State = payload.StateMissing
		}
	}
	return keeper.WriteSlots(tombstones)
}

// findReleasedHeight returns the height up to which the log need not keep payloads: a quorum has signed it, or a recovery has kept it.
func (keeper *Keeper) findReleasedHeight(ctx context.Context) (height proof.Height) {
	for _, applied := range keeper.ledger.Membership().Changes() {
		if applied.Change.Action.GetBranchChange() != nil {
			height = applied.Height
		}
	}
	return max(height, keeper.findCountersignedHeight(ctx))
}

// findCountersignedHeight returns the height of the newest quorum statement that another verifier has, or 0.
func (keeper *Keeper) findCountersignedHeight(ctx context.Context) proof.Height {
	statement, err := verifierclient.FetchQuorumStatement(ctx, keeper.runtime, keeper.ledger)
	if err != nil {
		return 0
	}
	return statement.LastHeight
}

// handleOverdue stops waiting for the payloads that nobody owes any longer, and blames the log for the others.
func (keeper *Keeper) handleOverdue(ctx context.Context, overdue []payload.Missing, isConclusive bool) error {
	var lost []payload.Payload
	for releasedHeight := keeper.findReleasedHeight(ctx); len(overdue) > 0 && overdue[0].Height <= releasedHeight; overdue = overdue[1:] {
		if _, isErased := keeper.Erasures.FindErasure(overdue[0].Reference); !isErased {
			lost = append(lost, payload.Payload{Reference: overdue[0].Reference, State: payload.StateLost})
		}
	}
	if len(lost) > 0 && isConclusive {
		if err := errors.Join(keeper.WriteSlots(lost), keeper.raiseLoss(lost[0].Reference)); err != nil {
			return err
		}
	}
	// A node that is cut off from the verifiers cannot know that no quorum has signed, and one without heartbeats that the log runs.
	if len(overdue) == 0 || !isConclusive || !keeper.deriveCurrentErasures(ctx) || ctx.Err() != nil {
		return nil
	} else if _, isErased := keeper.Erasures.FindErasure(overdue[0].Reference); isErased {
		return nil
	}
	return keeper.runtime.Alarms.Raise(alarmstore.Alarm{Kind: alarmstore.KindWithheld, Subject: "payloads", Height: overdue[0].Height, Message: fmt.Sprintf(
		"The log has signed the batch at height %d, but neither it nor a party serves the %s. Verifiers countersign nothing from that height on until they have it.",
		overdue[0].Height, overdue[0].Reference)}, nil)
}

// raiseLoss does nothing on a log node, which also looks for the payloads of aborted transactions.
func (keeper *Keeper) raiseLoss(reference payload.Reference) error {
	if keeper.state == nil {
		return nil
	}
	return keeper.raiseDamage(fmt.Errorf("%s: %w; reads of its value fail, and each scrub asks for it again", reference, payload.ErrLost))
}

func (keeper *Keeper) raiseDamage(cause error) error {
	name := keeper.runtime.Self.Name
	return keeper.runtime.Alarms.Raise(alarmstore.Alarm{
		Kind: alarmstore.KindCorruptLedger, Subject: "payloads of " + name, Height: keeper.ledger.Height(),
		Message: fmt.Sprintf("Payloads on %s are damaged or missing. The node fetches them again from its peers. Cause: %v", name, cause),
	}, nil)
}
