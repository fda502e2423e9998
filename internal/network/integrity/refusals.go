package integrity

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/proof"
)

// A refused notice does not show that the recovery lacks authority: an earlier release passes on neither the
// authorization nor the statement. So the node asks the other party nodes for both before it raises an alarm.
const (
	// refusalAlarmDelay leaves the other parties time to restart and countersign the new epoch.
	refusalAlarmDelay  = 5 * time.Second
	minRefusalInterval = time.Second
	maxRefusalInterval = 30 * time.Second
)

// refusal is the last recovery that a party sent and this node refused. Retired keys can approve any number
// of recoveries, so a party has one refusal and one alarm.
type refusal struct {
	recovery *verifiedRecovery
	// firstRefusedAt is a reading of time.Now.
	firstRefusedAt time.Time
	// isReported is set if the alarm for this notice was raised.
	isReported bool
}

// StatementFetcher returns a recent quorum statement of a later epoch than epoch from other nodes.
type StatementFetcher func(ctx context.Context, epoch proof.Epoch) (*DatedStatement, error)

func (detector *ForkDetector) recordRefusal(sender proof.PartyID, recovery *verifiedRecovery) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	updated := &refusal{recovery: recovery, firstRefusedAt: time.Now()}
	if previous := detector.refusals[sender]; previous != nil {
		updated.firstRefusedAt = previous.firstRefusedAt
		// A peer sends the bare chain after the whole recovery.
		if previous.recovery.getHash() == recovery.getHash() && recovery.Authorization == nil {
			updated.recovery = previous.recovery
		}
	} else {
		defer detector.refusalAdded.Broadcast()
	}
	if detector.refusals == nil {
		detector.refusals = map[proof.PartyID]*refusal{}
	}
	detector.refusals[sender] = updated
}

func (detector *ForkDetector) listRefusals() map[proof.PartyID]*refusal {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	return maps.Clone(detector.refusals)
}

// retryRefusals offers each refused recovery again, with statement if that is of its ledger; statement may be nil.
// It raises an alarm for those that were first refused before alarmTime and are still refused.
func (detector *ForkDetector) retryRefusals(statement *DatedStatement, alarmTime time.Time) {
	refusals := detector.listRefusals()
	for _, sender := range slices.Sorted(maps.Keys(refusals)) {
		refused := refusals[sender]
		recovery := refused.recovery
		if statement != nil {
			if completed, err := verifyRecovery(detector.trust, Recovery{recovery.Chain, recovery.Authorization, statement}); err == nil {
				recovery = completed
			}
		}
		err := detector.acceptRecovery(recovery)
		if !errors.Is(err, errRecoveryConflict) {
			detector.mutex.Lock()
			if detector.refusals[sender] == refused {
				delete(detector.refusals, sender)
			}
			detector.mutex.Unlock()
		} else if !refused.isReported && refused.firstRefusedAt.Before(alarmTime) {
			refused.isReported, err = true, detector.raiseConflictAlarm(sender, recovery, err)
		}
		if err != nil && !errors.Is(err, errRecoveryConflict) {
			detector.runtime.Logger.Warn("retry a refused recovery", "recovery", recovery.getHash(), "error", err)
		}
	}
}

// raiseConflictAlarm reports that the network is split, because sender follows a recovery that this node refuses.
func (detector *ForkDetector) raiseConflictAlarm(sender proof.PartyID, recovery *verifiedRecovery, cause error) error {
	subject := "an unidentified party"
	if party, found := detector.runtime.Endpoint.Membership().FindParty(sender); found {
		subject = "party " + party.Name
	}
	return detector.runtime.Alarms.Raise(alarmstore.Alarm{
		Kind: alarmstore.KindConflictingRecovery, Subject: subject, Height: detector.store.Height(),
		Message: fmt.Sprintf("A node of %s follows the recovery %s from height %d into epoch %d, but %v.",
			subject, recovery.getHash(), recovery.change.Action.GetBranchChange().SurvivingHeight, recovery.membership.Epoch, cause),
	}, nil)
}

// ResolveRefusals asks all party nodes for what the refused recoveries lack, with exponential backoff, for as long
// as there are any. It returns ctx.Err().
func (comparer *Comparer) ResolveRefusals(ctx context.Context, fetchStatement StatementFetcher) error {
	detector := comparer.detector
	for interval := minRefusalInterval; ; {
		added, alarmTime := detector.refusalAdded.Changed(), time.Now().Add(-refusalAlarmDelay)
		var nextRetry <-chan time.Time
		if refusals := detector.listRefusals(); len(refusals) > 0 {
			detector.retryRefusals(comparer.queryPartyNodes(ctx, fetchStatement), alarmTime)
			interval = min(2*interval, maxRefusalInterval)
			for _, refused := range refusals {
				if !refused.firstRefusedAt.Before(alarmTime) {
					interval = minRefusalInterval
				}
			}
			nextRetry = time.After(interval)
		}
		if err := notify.Sleep(ctx, minRefusalInterval); err != nil {
			return err
		}
		select {
		case <-added:
		case <-nextRetry:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// queryPartyNodes compares with every other party node, which delivers its recovery, and returns a statement or nil.
func (comparer *Comparer) queryPartyNodes(ctx context.Context, fetchStatement StatementFetcher) *DatedStatement {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	var comparisons sync.WaitGroup
	defer comparisons.Wait()
	comparisons.Go(func() { comparer.CompareWithPartyNodes(ctx) })
	statement, err := fetchStatement(ctx, comparer.detector.getAcceptedEpoch())
	if err != nil {
		comparer.runtime.Logger.Debug("fetch a statement for a refused recovery", "error", err)
	}
	return statement
}

// getAcceptedEpoch returns the epoch of the pending recovery, or else of the ledger. The endpoint's epoch can be that
// of a refused recovery, which the membership file contains.
func (detector *ForkDetector) getAcceptedEpoch() proof.Epoch {
	detector.recoveryMutex.Lock()
	defer detector.recoveryMutex.Unlock()
	if detector.isRecoveryPending() {
		return detector.recovery.membership.Epoch
	}
	return detector.store.Membership().Latest().Epoch
}
