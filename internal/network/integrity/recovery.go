package integrity

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	recoveryFileName = "fork-recovery"
	restartDelay     = 200 * time.Millisecond
)

var errRecoveryConflict = errors.New("the recovery lacks authority over this node's ledger")

// Version 1 holds the content of a noticeRecovery, and version 2 that of a noticeAuthorizedRecovery.
var (
	recoveryChainFormat = durable.Format{Name: "vinterdb fork recovery", Version: 1}
	recoveryFormat      = durable.Format{Name: recoveryChainFormat.Name, Version: 2}
)

func (detector *ForkDetector) acceptRecoveryNotice(sender proof.PartyID, kind byte, content []byte) error {
	recovery, err := parseRecovery(detector.trust, kind, content)
	if err != nil {
		return err
	}
	if err = detector.acceptRecovery(recovery); errors.Is(err, errRecoveryConflict) {
		detector.recordRefusal(sender, recovery)
	}
	return err
}

func parseRecovery(trust *proof.Trust, kind byte, content []byte) (*verifiedRecovery, error) {
	var recovery Recovery
	var target any = &recovery
	if kind == noticeRecovery {
		target = &recovery.Chain
	}
	if err := json.Unmarshal(content, target); err != nil {
		return nil, err
	}
	return verifyRecovery(trust, recovery)
}

func (detector *ForkDetector) acceptRecovery(recovery *verifiedRecovery) error {
	detector.recoveryMutex.Lock()
	defer detector.recoveryMutex.Unlock()
	receivedStatement := recovery.Statement
	// A stored statement is final, so one of retired keys would displace the one that late nodes need.
	if recovery.Statement != nil && !detector.hasCurrentQuorum(&recovery.Statement.StatementProof) {
		recovery = new(*recovery)
		recovery.Statement = nil
	}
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
	case recovery.Statement == nil && !detector.isSignedUnderMembershipFile(receivedStatement):
		// The membership file shows that the recovery was approved. Only a statement shows that it took effect.
		if err := detector.checkAuthority(recovery, recorded); err != nil {
			return err
		}
	}
	return detector.storeRecovery(recovery, true)
}

// checkAuthority returns errRecoveryConflict unless recovery may replace this node's memberships and batches. It
// requires recoveryMutex.
func (detector *ForkDetector) checkAuthority(recovery *verifiedRecovery, memberships ...*proof.Membership) error {
	for _, membership := range memberships {
		if !recovery.continuesMembership(membership) && !recovery.supersedesMembership(membership) {
			return fmt.Errorf("%w: it neither keeps nor supersedes the proposal %s. To abandon that, approve the result of "+
				"`vinterdb proposal renew --supersede`", errRecoveryConflict, membership.GetQuorumHash())
		}
	}
	if detector.isUnexpired(recovery.Authorization) {
		return nil
	}
	isCountersigned := recovery.Statement != nil
	if slices.ContainsFunc(memberships, recovery.supersedesMembership) {
		// Both branches can have statements. Only the later one shows where the quorum went. The other branch's log
		// can postdate its own, so that never abandons a batch which the authorization could not have abandoned in time.
		stored := detector.recovery
		if isCountersigned && recovery.isConfirmed() && (stored == nil || recovery.getStatementTime() > stored.getStatementTime()) &&
			detector.store.LastHeader().Timestamp <= recovery.Authorization.ExpiresAt {
			return nil
		}
	} else if isCountersigned || detector.abandonsNoBatch(recovery) {
		return nil
	}
	return fmt.Errorf("%w: its authorization is missing or has expired, and it would abandon batches or proposals. To abandon them, "+
		"approve the result of `vinterdb proposal renew`", errRecoveryConflict)
}

// abandonsNoBatch reports whether the ledger ends at the surviving height. A shorter one, such as that of a replaced disk, does not
// show where the others end. It counts only if the membership file has the recovery, or if that precedes
// format version 3, because earlier releases pass on neither an authorization nor a statement.
func (detector *ForkDetector) abandonsNoBatch(recovery *verifiedRecovery) bool {
	height, survivingHeight := detector.store.Height(), recovery.change.Action.GetBranchChange().SurvivingHeight
	if height >= survivingHeight {
		return height == survivingHeight
	}
	return recovery.isAppliedIn(detector.runtime.Endpoint.Membership()) || recovery.membership.Rules().Version() < 3
}

func (detector *ForkDetector) isUnexpired(authorization *Authorization) bool {
	return authorization != nil && proof.NewTimestamp(detector.runtime.Now()) <= authorization.ExpiresAt
}

// updateRecovery adds a later authorization, or a statement that it still needs, to the stored recovery. It requires recoveryMutex.
func (detector *ForkDetector) updateRecovery(received *verifiedRecovery, newest *proof.Membership) (err error) {
	stored, updated := detector.recovery, *detector.recovery
	if renewed := received.Authorization; renewed != nil && (stored.Authorization == nil || renewed.IssuedAt > stored.Authorization.IssuedAt) {
		// Retired keys could otherwise replace the authorization without end.
		err = renewed.checkQuorums(newest)
		if err == nil && !detector.isUnexpired(renewed) && !received.isConfirmed() {
			err = fmt.Errorf("the authorization expired at %s; approve the result of `vinterdb proposal renew`", renewed.ExpiresAt)
		}
		if err == nil {
			updated.Authorization, updated.superseded = renewed, received.superseded
		}
	}
	if !updated.mergeStatement(received.Statement) && updated.Authorization == stored.Authorization {
		return err
	}
	return errors.Join(err, detector.storeRecovery(&updated, false))
}

// RecordQuorumStatement attaches a verified statement of this node's ledger to the recovery that started its epoch,
// unless an earlier one confirms that. Nodes then accept the recovery however late they return.
func (detector *ForkDetector) RecordQuorumStatement(statement *proof.QuorumStatement) error {
	detector.recoveryMutex.Lock()
	defer detector.recoveryMutex.Unlock()
	stored, history := detector.recovery, detector.store.Membership()
	if statement == nil || stored == nil || stored.isConfirmed() {
		return nil
	}
	if signing := history.At(statement.LastHeight); signing.Hash != statement.MembershipHash || !stored.isAppliedIn(signing) {
		return nil
	}
	lastHeader, err := detector.proveLastHeader(statement.Statement)
	if err != nil {
		// The ledger is behind the statement or awaits a repair, so a later call succeeds.
		detector.runtime.Logger.Debug("prove the last header of a statement", "height", statement.LastHeight, "error", err)
		return nil
	}
	updated := *stored
	if !updated.mergeStatement(&DatedStatement{history.ProveMembership(*statement), lastHeader}) {
		return nil
	}
	return detector.storeRecovery(&updated, false)
}

func (detector *ForkDetector) proveLastHeader(statement proof.Statement) (proof.HeaderProof, error) {
	header, err := detector.store.ReadHeader(statement.LastHeight)
	if err != nil {
		return proof.HeaderProof{}, err
	}
	proven, err := proof.ProveHeader(detector.store.Tree(), header, statement.LastHeight)
	if err != nil {
		return proof.HeaderProof{}, err
	}
	return proven, proven.Verify(statement.LastHeight, statement.LogRoot)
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

// CheckBranch returns an error if history is of a branch that the stored recovery supersedes. The epoch
// does not identify such a branch, because it can be the recovery's or a later one.
func (detector *ForkDetector) CheckBranch(history *proof.MembershipHistory) error {
	detector.mutex.Lock()
	stored := detector.recovery
	detector.mutex.Unlock()
	if stored == nil || stored.isAppliedIn(history.Latest()) {
		return nil
	}
	for _, applied := range history.Changes() {
		if stored.supersedesMembership(applied.Membership) {
			return fmt.Errorf("the recovery %s has superseded the change at height=%d", stored.getHash(), applied.Height)
		}
	}
	return nil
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
	// A node that returns late would refuse an earlier version of the notice, and raise an alarm.
	// Reporters read the slice without the mutex, so it is replaced.
	detector.notices = slices.Clone(detector.notices)
	for index, notice := range detector.notices {
		if notice[0] == noticeAuthorizedRecovery && len(content) < maxDocumentBytes {
			detector.notices[index] = slices.Concat(notice[:1], content)
		}
	}
	detector.addNotice(noticeAuthorizedRecovery, content)
	if detector.recovery == nil || detector.recovery.getHash() != recovery.getHash() {
		detector.addNotice(noticeRecovery, chain)
	}
	// The ledger can reach the recovery while that is being stored, and the node may already have reported itself as ready.
	if recovery.isAppliedIn(detector.store.Membership().Latest()) && recovery.isAppliedIn(detector.runtime.Endpoint.Membership()) {
		requiresRestart = false
	}
	detector.recovery, detector.isRestartRequired = recovery, detector.isRestartRequired || requiresRestart
	return nil
}

func (detector *ForkDetector) loadRecovery() error {
	recovery, err := readRecoveryFile(detector.runtime.FS, detector.runtime.GetDataPath(recoveryFileName), detector.trust)
	if err != nil || recovery == nil {
		return err
	}
	return detector.publishRecovery(recovery, false)
}

// readRecoveryFile returns nil if the file does not exist.
func readRecoveryFile(fileSystem vfs.FS, path string, trust *proof.Trust) (*verifiedRecovery, error) {
	kind := noticeRecovery
	content, err := recoveryChainFormat.ReadFile(fileSystem, path)
	if errors.Is(err, durable.ErrUnsupportedVersion) {
		kind = noticeAuthorizedRecovery
		content, err = recoveryFormat.ReadFile(fileSystem, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return parseRecovery(trust, kind, content)
}

// HasAcceptedRecovery reports whether the node with dataDirectory follows the recovery that has proposalHash.
func HasAcceptedRecovery(fileSystem vfs.FS, dataDirectory string, trust *proof.Trust, proposalHash proof.Hash) (bool, error) {
	stored, err := readRecoveryFile(fileSystem, filepath.Join(dataDirectory, recoveryFileName), trust)
	return stored != nil && stored.membership.HasQuorumHash(proposalHash), err
}
