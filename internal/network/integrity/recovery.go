package integrity

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	recoveryFileName = "fork-recovery"
	restartDelay     = 200 * time.Millisecond
	// maxUnauthorizedSpan bounds the ledger time that a recovery discards without an unexpired Authorization. It lets
	// a node that was down, or whose peers pass on only the chain, follow before a quorum can countersign the new epoch.
	maxUnauthorizedSpan = time.Hour
)

var errRecoveryConflict = errors.New("the recovery lacks authority over this node's ledger")

// Version 1 holds the content of a noticeRecovery, and version 2 that of a noticeAuthorizedRecovery.
var (
	recoveryChainFormat = durable.Format{Name: "vinterdb fork recovery", Version: 1}
	recoveryFormat      = durable.Format{Name: recoveryChainFormat.Name, Version: 2}
)

// acceptRecoveryNotice raises an alarm for a recovery that this node must refuse: the peer has followed it, so
// the network is split.
func (detector *ForkDetector) acceptRecoveryNotice(kind byte, content []byte) error {
	recovery, err := detector.parseRecovery(kind, content)
	if err != nil {
		return err
	}
	if err = detector.acceptRecovery(recovery); !errors.Is(err, errRecoveryConflict) {
		return err
	}
	return errors.Join(err, detector.runtime.Alarms.Raise(alarmstore.Alarm{
		Kind: alarmstore.KindConflictingRecovery, Subject: "recovery " + recovery.getHash().String(), Height: recovery.change.Action.RecoverFork.SurvivingHeight,
		Message: fmt.Sprintf("A peer follows the recovery %s into epoch %d, but %v.", recovery.getHash(), recovery.membership.Epoch, err),
	}, nil))
}

func (detector *ForkDetector) parseRecovery(kind byte, content []byte) (*verifiedRecovery, error) {
	var recovery Recovery
	var target any = &recovery
	if kind == noticeRecovery {
		target = &recovery.Chain
	}
	if err := json.Unmarshal(content, target); err != nil {
		return nil, err
	}
	return verifyRecovery(detector.trust, recovery)
}

func (detector *ForkDetector) acceptRecovery(recovery *verifiedRecovery) error {
	detector.recoveryMutex.Lock()
	defer detector.recoveryMutex.Unlock()
	stored, isPending := detector.recovery, detector.isRecoveryPending()
	// The endpoint's membership can be ahead of the ledger's, because it starts from the node's membership file.
	recorded, newest := detector.store.Membership().Latest(), detector.runtime.Endpoint.Membership()
	if isPending {
		if recorded = stored.membership; !stored.isAppliedIn(newest) {
			newest = recorded
		}
	}
	switch {
	case stored != nil && stored.getHash() == recovery.getHash() && recovery.isAppliedIn(recorded):
		return detector.updateRecovery(recovery, newest)
	case recovery.isAppliedIn(recorded):
		if recovery.membership.Epoch < recorded.Epoch {
			return nil
		}
		return detector.storeRecovery(recovery, false)
	case stored != nil && stored.supersedesMembership(recovery.membership) &&
		// Of two recoveries that supersede each other, the one with the later authorization continues.
		(!recovery.supersedesMembership(stored.membership) || recovery.Authorization.IssuedAt <= stored.Authorization.IssuedAt):
		return fmt.Errorf("the recovery %s, issued at %s, has superseded this one. To reverse that, approve the result of a later "+
			"`vinterdb proposal renew --supersede`", stored.getHash(), stored.Authorization.IssuedAt)
	case !recovery.isAppliedIn(newest) || recorded.Epoch >= recovery.membership.Epoch:
		if err := detector.checkAuthority(recovery, recorded, newest); err != nil {
			return err
		}
	}
	return detector.storeRecovery(recovery, true)
}

// checkAuthority returns errRecoveryConflict unless recovery may replace this node's memberships and batches.
func (detector *ForkDetector) checkAuthority(recovery *verifiedRecovery, memberships ...*proof.Membership) error {
	for _, membership := range memberships {
		if !recovery.continuesMembership(membership) && !recovery.supersedesMembership(membership) {
			return fmt.Errorf("%w: it neither keeps nor supersedes the proposal %s. To abandon that, approve the result of "+
				"`vinterdb proposal renew --supersede`", errRecoveryConflict, membership.GetQuorumHash())
		}
	}
	now, firstHeight := proof.NewTimestamp(detector.runtime.Now()), recovery.change.Action.RecoverFork.SurvivingHeight+1
	if recovery.Statement != nil || recovery.Authorization != nil && now <= recovery.Authorization.ExpiresAt || firstHeight > detector.store.Height() {
		return nil
	}
	first, err := detector.store.ReadHeader(firstHeight)
	if err != nil {
		return err
	}
	if min(now, detector.store.LastHeader().Timestamp) > first.Timestamp.Add(maxUnauthorizedSpan) {
		return fmt.Errorf("%w: its approvals have expired, and it would discard the batches since %s. To discard them, approve the result of "+
			"`vinterdb proposal renew`", errRecoveryConflict, first.Timestamp)
	}
	return nil
}

// updateRecovery adds a first statement or a later authorization to the stored recovery. It requires recoveryMutex.
func (detector *ForkDetector) updateRecovery(received *verifiedRecovery, newest *proof.Membership) (err error) {
	stored, updated := detector.recovery, *detector.recovery
	if stored.Statement == nil {
		updated.Statement = received.Statement
	}
	if renewed := received.Authorization; renewed != nil && (stored.Authorization == nil || renewed.IssuedAt > stored.Authorization.IssuedAt) {
		// Retired keys could otherwise replace the authorization without end.
		if err = renewed.checkQuorums(newest); err == nil {
			updated.Authorization, updated.superseded = renewed, received.superseded
		}
	}
	if updated.Statement == stored.Statement && updated.Authorization == stored.Authorization {
		return err
	}
	return errors.Join(err, detector.storeRecovery(&updated, false))
}

// RecordQuorumStatement attaches a verified statement of this node's ledger to the recovery that started its epoch,
// unless that has one. Nodes then accept the recovery however late they return.
func (detector *ForkDetector) RecordQuorumStatement(statement *proof.QuorumStatement) error {
	detector.recoveryMutex.Lock()
	defer detector.recoveryMutex.Unlock()
	stored, history := detector.recovery, detector.store.Membership()
	if statement == nil || stored == nil || stored.Statement != nil {
		return nil
	}
	if signing := history.At(statement.LastHeight); signing.Hash != statement.MembershipHash || !stored.isAppliedIn(signing) {
		return nil
	}
	updated := *stored
	updated.Statement = new(history.ProveMembership(*statement))
	return detector.storeRecovery(&updated, false)
}

// isRecoveryPending reports whether the ledger has yet to reach the stored recovery. It requires recoveryMutex.
func (detector *ForkDetector) isRecoveryPending() bool {
	stored, recorded := detector.recovery, detector.store.Membership().Latest()
	if stored == nil || stored.isAppliedIn(recorded) {
		return false
	}
	// A ledger can also receive a competing recovery from a sibling, and then keeps it.
	for _, applied := range detector.store.Membership().Changes() {
		if applied.Membership.Epoch == stored.membership.Epoch {
			return stored.supersedesMembership(applied.Membership)
		}
	}
	return true
}

// storeRecovery requires recoveryMutex.
func (detector *ForkDetector) storeRecovery(recovery *verifiedRecovery, requiresRestart bool) error {
	content, err := json.Marshal(recovery.Recovery)
	if err == nil {
		err = recoveryFormat.WriteFile(detector.runtime.FS, detector.runtime.GetDataPath(recoveryFileName), content)
	}
	if err != nil {
		return err
	}
	return detector.publishRecovery(recovery, requiresRestart)
}

func (detector *ForkDetector) publishRecovery(recovery *verifiedRecovery, requiresRestart bool) error {
	content, contentErr := json.Marshal(recovery.Recovery)
	chain, chainErr := json.Marshal(recovery.Chain)
	if err := errors.Join(contentErr, chainErr); err != nil {
		return err
	}
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	detector.addNotice(noticeAuthorizedRecovery, content)
	if detector.recovery == nil || detector.recovery.getHash() != recovery.getHash() {
		detector.addNotice(noticeRecovery, chain)
	}
	detector.recovery, detector.isRestartRequired = recovery, detector.isRestartRequired || requiresRestart
	return nil
}

func (detector *ForkDetector) loadRecovery() error {
	path, kind := detector.runtime.GetDataPath(recoveryFileName), noticeRecovery
	content, err := recoveryChainFormat.ReadFile(detector.runtime.FS, path)
	if errors.Is(err, durable.ErrUnsupportedVersion) {
		kind = noticeAuthorizedRecovery
		content, err = recoveryFormat.ReadFile(detector.runtime.FS, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	recovery, err := detector.parseRecovery(kind, content)
	if err != nil {
		return err
	}
	return detector.publishRecovery(recovery, false)
}
