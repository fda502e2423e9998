package integrity

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	observationInterval = time.Second
	// catchUpObservationInterval applies to a growing ledger while the node is not following.
	catchUpObservationInterval = 20 * time.Millisecond
	// conflictAlarmDelay lets a sibling's anchor arrive after the statement that it decides.
	conflictAlarmDelay = 5 * time.Second
	// The record is stored each time that the trust period has been extended by this fraction.
	storedPeriodFraction = 64
)

// Follower connects an anchor.Machine to the node's clock, files and peers. It is safe for concurrent use.
type Follower struct {
	runtime *node.Runtime
	store   *ledger.Store
	// addNotice offers a notice to peers.
	addNotice func(kind byte, content []byte)
	view      atomic.Pointer[followerView]
	changes   notify.Signal

	mutex   sync.Mutex
	machine *anchor.Machine
	// stored is the argument of the last write.
	stored             anchor.Record
	isStoreRequired    bool
	hasReportedFailure bool
	stoppedAt          time.Time
	// reportedRecovery is the ID of the last branch of which observeLegacyRecovery has warned.
	reportedRecovery proof.Hash
}

// followerView is a result of the machine, which readers get without the mutex.
type followerView struct {
	state      anchor.State
	membership *proof.Membership
	// trustedUntil is 0 while the node is unconfirmed.
	trustedUntil     proof.Timestamp
	lacksStatement   bool
	awaitedVerifiers []proof.Node
}

func newFollower(runtime *node.Runtime, store *ledger.Store, addNotice func(byte, []byte)) *Follower {
	follower := &Follower{runtime: runtime, store: store, addNotice: addNotice, stored: runtime.Knowledge.Record}
	// No log key was retired from a membership that has the node's key before that key existed.
	currentAt := runtime.KeyCreatedAt
	if !runtime.Config.HasRecordInDataDirectory() {
		currentAt, follower.isStoreRequired = max(currentAt, store.LastHeader().Timestamp), true
	}
	follower.machine = anchor.NewMachine(anchor.Config{
		Genesis: runtime.Genesis, Self: runtime.Self, Knowledge: runtime.Knowledge, Ledger: store, CurrentAt: currentAt,
	}, follower.readClock())
	return follower
}

func (follower *Follower) readClock() proof.Timestamp {
	return proof.NewTimestamp(follower.runtime.Now())
}

// start follows the rollback, and precedes the first append to the ledger.
func (follower *Follower) start() error {
	machine := follower.machine
	machine.ObserveLedger(false, follower.readClock())
	follower.runtime.Endpoint.ResetMembership(machine.GetMembership())
	if installed := follower.runtime.Knowledge.Anchor; installed != nil {
		follower.reportWriteFailure(follower.runtime.Config.SaveAnchor(installed))
		if err := follower.offerDocument(noticeAnchor, installed); err != nil {
			return err
		}
	}
	// Without a record in the data directory, the next start would trust the batches that this run copies.
	if !machine.IsConfirmed(follower.readClock()) {
		follower.storeRecord()
	}
	follower.publishView()
	if statement := machine.GetRecord().Statement; statement != nil {
		if err := follower.offerStatement(statement); err != nil {
			return err
		}
	}
	follower.loadLegacyRecovery()
	return nil
}

// offerStatement requires the mutex.
func (follower *Follower) offerStatement(statement *proof.StatementProof) (err error) {
	if branch := follower.machine.GetLegacyBranch(); branch != nil && branch.Statement == statement {
		err = follower.offerDocument(noticeLegacyBranch, branch)
	}
	return errors.Join(err, follower.offerDocument(noticeStatement, statement))
}

func (follower *Follower) offerDocument(kind byte, document any) error {
	content, err := json.Marshal(document)
	if err == nil {
		follower.addNotice(kind, content)
	}
	return err
}

// publishView requires the mutex.
func (follower *Follower) publishView() {
	machine, now := follower.machine, follower.readClock()
	view := &followerView{
		state: machine.GetState(now), membership: machine.GetMembership(),
		lacksStatement: machine.LacksStatement(), awaitedVerifiers: machine.ListAwaitedVerifiers(now),
	}
	if machine.IsConfirmed(now) {
		view.trustedUntil = machine.GetRecord().TrustedUntil
	}
	previous := follower.view.Swap(view)
	if previous == nil && view.state != anchor.Following || previous != nil && previous.state != view.state {
		follower.runtime.Logger.Info("branch state", "state", view.state, "branch_id", view.membership.GetBranchID())
	}
	if previous == nil || previous.state != view.state || previous.trustedUntil == 0 && view.trustedUntil != 0 {
		follower.changes.Broadcast()
	}
}

// storeRecord requires the mutex. It writes only what a restart must not lose, and repeats a failed write at the next call.
func (follower *Follower) storeRecord() {
	record, stored := follower.machine.GetRecord(), &follower.stored
	extension := record.TrustedUntil.Time().Sub(stored.TrustedUntil.Time()).Abs()
	if !follower.isStoreRequired && extension < anchor.GetTrustPeriod(follower.machine.GetMembership())/storedPeriodFraction &&
		len(record.Changes) == len(stored.Changes) && record.AnchorIssuedAt == stored.AnchorIssuedAt {
		return
	}
	record.Revision = stored.Revision + 1
	err := follower.runtime.Config.SaveRecord(record)
	follower.reportWriteFailure(err)
	follower.stored, follower.isStoreRequired = record, err != nil && !errors.Is(err, nodeconfig.ErrSingleCopy)
}

// reportWriteFailure requires the mutex. A failure stops no node: after a restart, peers repeat what it had learned.
func (follower *Follower) reportWriteFailure(err error) {
	if err != nil && !follower.hasReportedFailure {
		follower.hasReportedFailure = true
		follower.runtime.Logger.Warn("store the anchor or the branch record; after the loss of data_dir, the node will wait for a quorum of verifiers", "error", err)
	}
}

// GetState returns the node's state at this instant.
func (follower *Follower) GetState() anchor.State {
	view := follower.view.Load()
	if view.state == anchor.Following && follower.readClock() >= view.trustedUntil {
		return anchor.Unconfirmed
	}
	return view.state
}

// DescribeState returns "" for a node that is following, and otherwise what it waits for.
func (follower *Follower) DescribeState() string {
	switch follower.GetState() {
	case anchor.RollingBack:
		return "catching up: restarting on the branch of a new anchor"
	case anchor.Stopped:
		return "a quorum follows another branch; the operator must decide with `vinterdb anchor`"
	case anchor.Unconfirmed:
		if len(follower.view.Load().awaitedVerifiers) == 0 {
			return "catching up: the ledger is shorter than the one that this node knows"
		}
		return "catching up: waiting for a quorum of verifiers to confirm the ledger"
	case anchor.AwaitingQuorum:
		return "waiting for a quorum to countersign the new branch"
	}
	return ""
}

// GetBranchID returns the ID of the branch that this run follows.
func (follower *Follower) GetBranchID() proof.Hash {
	return follower.view.Load().membership.GetBranchID()
}

// CheckHistory returns an error unless history, which leads to a checkpoint or join point, is of the node's branch.
func (follower *Follower) CheckHistory(history *proof.MembershipHistory) error {
	if expected, actual := follower.GetBranchID(), history.Latest().GetBranchID(); actual != expected {
		return fmt.Errorf("expected the branch %s, actual %s", expected, actual)
	}
	return nil
}

// WaitUntilConfirmed returns once the node may countersign, or ctx ends.
func (follower *Follower) WaitUntilConfirmed(ctx context.Context) error {
	for follower.readClock() >= follower.view.Load().trustedUntil {
		select {
		case <-follower.changes.Changed():
		case <-time.After(observationInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// CheckRestart returns node.ErrRestart if the node has an anchor that only a restart applies.
func (follower *Follower) CheckRestart() error {
	if follower.view.Load().state == anchor.RollingBack {
		return fmt.Errorf("%w: the ledger must be compared with the party's anchor", node.ErrRestart)
	}
	return nil
}

// Run renews the trust period until ctx ends or CheckRestart fails. isCurrent reports whether the ledger has every batch of a recent heartbeat.
func (follower *Follower) Run(ctx context.Context, isCurrent func() bool) error {
	for {
		changed, ledgerChanged := follower.changes.Changed(), follower.store.Changed()
		if err := errors.Join(follower.observeLedger(isCurrent()), follower.CheckRestart()); err != nil {
			return err
		}
		if follower.GetState() == anchor.Following {
			ledgerChanged = nil
		}
		select {
		case <-ledgerChanged:
			_ = notify.Sleep(ctx, catchUpObservationInterval)
		case <-changed:
		case <-time.After(observationInterval):
		case <-ctx.Done():
			// `vinterdb anchor` takes the newest membership of a stopped node from its record.
			return cmp.Or(follower.observeLedger(false), ctx.Err())
		}
	}
}

func (follower *Follower) observeLedger(isCurrent bool) error {
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	follower.machine.ObserveLedger(isCurrent, follower.readClock())
	follower.publishView()
	follower.storeRecord()
	conflicts := follower.machine.ListConflicts()
	if len(conflicts) == 0 || follower.stoppedAt.IsZero() {
		follower.stoppedAt = time.Now()
	}
	if time.Since(follower.stoppedAt) < conflictAlarmDelay {
		return nil
	}
	return follower.raiseConflictAlarms(conflicts)
}

func (follower *Follower) raiseConflictAlarms(conflicts []proof.Hash) (err error) {
	for _, branchID := range conflicts {
		err = errors.Join(err, follower.runtime.Alarms.Raise(alarmstore.Alarm{
			Kind: alarmstore.KindConflictingRecovery, Subject: "branch " + branchID.String(),
			Message: fmt.Sprintf("A quorum has countersigned the branch %s, and this node follows the branch %s. It refuses writes until "+
				"the operator of party %s chooses one with `vinterdb anchor`.", branchID, follower.GetBranchID(), follower.runtime.PartyName),
		}, nil))
	}
	return err
}

func (follower *Follower) acceptAnchor(content []byte) error {
	received, err := proof.ParseDocument[anchor.Anchor](content)
	if err != nil {
		return err
	}
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	if err := follower.machine.CheckAnchor(received, follower.readClock()); errors.Is(err, anchor.ErrIrrelevant) {
		return nil
	} else if err != nil {
		return err
	}
	if err := follower.runtime.Config.SaveAnchor(received); errors.Is(err, nodeconfig.ErrSingleCopy) {
		follower.reportWriteFailure(err)
	} else if err != nil {
		return err
	}
	follower.machine.SetAnchor(received, follower.readClock())
	follower.publishView()
	return follower.offerDocument(noticeAnchor, received)
}

func (follower *Follower) acceptStatement(statement *proof.StatementProof) error {
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	if isNew, err := follower.machine.AcceptStatement(statement); !isNew {
		return err
	}
	follower.isStoreRequired = true
	follower.publishView()
	follower.storeRecord()
	return follower.offerStatement(statement)
}

// RecordQuorumStatement takes a verified statement of this node's ledger, or nil. The first one of a branch tells the
// nodes of that branch to accept writes, and those of other branches to stop.
func (follower *Follower) RecordQuorumStatement(statement *proof.QuorumStatement) error {
	history := follower.store.Membership()
	if statement == nil || !follower.view.Load().lacksStatement || history.At(statement.LastHeight).Hash != statement.MembershipHash ||
		history.At(statement.LastHeight).GetBranchID() != follower.GetBranchID() {
		return nil
	}
	return follower.acceptStatement(anchor.ProveStatement(history, *statement))
}

// acceptAnswer takes the newest checkpoint of an authenticated verifier of party, or nil if it has none.
func (follower *Follower) acceptAnswer(party proof.PartyID, checkpoint *proof.CheckpointProof) {
	var position anchor.Position
	if checkpoint != nil {
		position = anchor.Position{Height: checkpoint.Height, LogRoot: checkpoint.Root}
	}
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	if now := follower.readClock(); follower.machine.AcceptAnswer(party, position, now) {
		follower.machine.ObserveLedger(false, now)
		follower.publishView()
	}
}
