package anchor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// State is a party node's relation to its branch. Only in Following may it accept writes and omit the stale label.
type State string

// The states, in their order of precedence.
const (
	// RollingBack means that the node must restart and make its ledger a prefix of its anchor's.
	RollingBack State = "rolling_back"
	// Stopped means that a quorum has countersigned another branch, on which the operator must decide.
	Stopped State = "stopped"
	// Unconfirmed means that the log keys which the node knows may all have been retired.
	Unconfirmed State = "unconfirmed"
	// AwaitingQuorum means that the node knows no quorum statement of its branch.
	AwaitingQuorum State = "awaiting_quorum"
	Following      State = "following"
)

// maxClockError is how far a time from another machine may be in the future. A later one starts no trust period.
const maxClockError = time.Hour

// maxIssueTimeError only keeps Decision.IssuedAt from overflowing. If siblings refused the anchor of a fast clock for
// a while, it would then replace the anchors that the operator had issued meanwhile.
const maxIssueTimeError = 100 * 365 * 24 * time.Hour

// Ledger is what the machine reads of a node's ledger.
type Ledger interface {
	Height() proof.Height
	PrunedHeight() proof.Height
	LastHeader() proof.Header
	Membership() *proof.MembershipHistory
	RootAt(proof.Height) (proof.Hash, error)
}

// Config configures NewMachine.
type Config struct {
	Genesis   *proof.Genesis
	Self      proof.Node
	Knowledge Knowledge
	Ledger    Ledger
	// CurrentAt is a time at which the chain of Knowledge, or a predecessor, is known to have been current, or 0.
	CurrentAt proof.Timestamp
}

// Machine holds the state of one run of a party node. Its branch is fixed for that run. It is not safe for concurrent use.
type Machine struct {
	genesis *proof.Genesis
	trust   *proof.Trust
	self    proof.Node
	ledger  Ledger
	anchor  *Anchor
	record  Record
	chain   Chain

	needsRollback, hasReachedAnchor bool
	// answers holds each party's answers since the last confirmation.
	answers map[proof.PartyID]*partyAnswers
}

// NewMachine returns the machine of a starting node. The caller must roll the ledger back to GetRollbackTarget first.
func NewMachine(config Config, now proof.Timestamp) *Machine {
	history := config.Ledger.Membership()
	machine := &Machine{
		genesis: config.Genesis, trust: history.NewTrust(), self: config.Self, ledger: config.Ledger,
		anchor: config.Knowledge.Anchor, record: config.Knowledge.Record, chain: config.Knowledge.Chain, answers: map[proof.PartyID]*partyAnswers{},
	}
	// Without an anchor, only an earlier release or a backup can have put the ledger on an unknown branch.
	if machine.anchor == nil && !machine.chain.Membership.DescendsFrom(history.Latest().GetBranchID()) {
		machine.chain, machine.record.Statement = GetChain(history), nil
	}
	machine.record.NetworkID, machine.record.Changes = history.Latest().NetworkID, machine.chain.Changes
	machine.startPeriod(config.CurrentAt, now)
	if machine.anchor != nil {
		machine.record.AnchorIssuedAt = machine.anchor.IssuedAt
		machine.startPeriod(machine.anchor.CurrentAt, now)
	}
	return machine
}

// GetMembership returns the newest known membership of the node's branch.
func (machine *Machine) GetMembership() *proof.Membership { return machine.chain.Membership }

// GetRecord returns the record to store. The caller must not modify its slices.
func (machine *Machine) GetRecord() Record { return machine.record }

// GetState returns the state at now.
func (machine *Machine) GetState(now proof.Timestamp) State {
	switch {
	case machine.needsRollback:
		return RollingBack
	case len(machine.ListConflicts()) > 0:
		return Stopped
	case !machine.IsConfirmed(now):
		return Unconfirmed
	case machine.isAwaitingQuorum():
		return AwaitingQuorum
	case !machine.hasKnownChanges():
		return Unconfirmed
	}
	return Following
}

// IsConfirmed reports whether the node may rely on the log keys that it knows, and so may countersign.
func (machine *Machine) IsConfirmed(now proof.Timestamp) bool {
	return now < machine.record.TrustedUntil && (machine.anchor == nil || machine.hasReachedAnchor || machine.anchor.startsBranch())
}

// isAwaitingQuorum exempts a recovery that an earlier release completed, because its nodes pass on no statement.
func (machine *Machine) isAwaitingQuorum() bool {
	change := machine.chain.FindBranchChange()
	return change != nil && machine.record.Statement == nil && (change.Action.ChangeBranch != nil || machine.anchor != nil && machine.anchor.CurrentAt == 0)
}

// hasKnownChanges is false for a ledger whose log keys the node may know to be retired, which a misled sibling can serve.
func (machine *Machine) hasKnownChanges() bool {
	return machine.ledger.Membership().Latest().HasQuorumHash(machine.chain.Membership.GetQuorumHash())
}

func (machine *Machine) isLedgerOnBranch() bool {
	return machine.ledger.Membership().Latest().GetBranchID() == machine.chain.Membership.GetBranchID()
}

// GetRollbackTarget returns the position of which the ledger must become a prefix, unless it is known to be compatible.
func (machine *Machine) GetRollbackTarget() (target Position, isNeeded bool) {
	if anchor := machine.anchor; anchor != nil {
		isReached, _ := machine.compareWithAnchor()
		return anchor.Position, !isReached
	}
	if machine.isLedgerOnBranch() {
		return Position{}, false
	}
	change := machine.chain.FindBranchChange().Action.GetBranchChange()
	return Position{change.SurvivingHeight, change.SurvivingRoot}, true
}

// compareWithAnchor reports whether the ledger is on the anchor's branch and has its position, or has another root there.
func (machine *Machine) compareWithAnchor() (isReached, isContradicted bool) {
	anchor, ledger := machine.anchor, machine.ledger
	if !machine.isLedgerOnBranch() || ledger.Height() < anchor.Height {
		return false, false
	}
	if anchor.startsBranch() || anchor.Height < ledger.PrunedHeight() {
		return true, false
	}
	root, err := ledger.RootAt(anchor.Height)
	return err == nil && root == anchor.LogRoot, err == nil && root != anchor.LogRoot
}

// ObserveLedger takes account of new batches and of the time. isCurrent reports that the ledger has every batch
// of a recent heartbeat.
func (machine *Machine) ObserveLedger(isCurrent bool, now proof.Timestamp) {
	if machine.needsRollback {
		return
	}
	if machine.anchor != nil && !machine.hasReachedAnchor {
		machine.hasReachedAnchor, machine.needsRollback = machine.compareWithAnchor()
	}
	// The header precedes the history, so the history has every change up to it.
	currentAt, history := min(machine.ledger.LastHeader().Timestamp, now), machine.ledger.Membership()
	if isSuccessor(history.Latest(), machine.chain.Membership) {
		machine.chain = GetChain(history)
	}
	machine.countAnswers(now)
	if !machine.IsConfirmed(now) {
		return
	}
	if isCurrent && history.Latest().Rules().HasSignedHeartbeats() {
		currentAt = now
	}
	machine.startPeriod(currentAt, now)
	// A clock that was wrong must not leave a period without an end.
	machine.record.TrustedUntil = min(machine.record.TrustedUntil, now.Add(machine.getPeriod()+maxClockError))
	machine.record.Changes = machine.chain.Changes
}

// GetTrustPeriod returns the time within which the log retires fewer than a majority of the log keys of membership.
func GetTrustPeriod(membership *proof.Membership) time.Duration {
	return membership.Limits.ConvertToVersion(proof.FormatVersion).TrustPeriod()
}

func (machine *Machine) getPeriod() time.Duration {
	membership := machine.chain.Membership
	period := GetTrustPeriod(membership)
	return period - min(period/2, time.Duration(membership.Limits.MaxClockSkewMilliseconds)*time.Millisecond)
}

func (machine *Machine) startPeriod(currentAt, now proof.Timestamp) {
	if currentAt != 0 && currentAt <= now.Add(maxClockError) {
		machine.record.TrustedUntil = max(machine.record.TrustedUntil, min(currentAt, now).Add(machine.getPeriod()))
	}
}

// ErrIrrelevant is returned for an anchor of another party, or one that is not newer than the node's.
var ErrIrrelevant = errors.New("the anchor does not concern this node")

// CheckAnchor verifies a decoded anchor from a peer. If it returns nil, the caller stores the anchor and calls SetAnchor.
func (machine *Machine) CheckAnchor(anchor *Anchor, now proof.Timestamp) error {
	current, membership := machine.anchor, machine.chain.Membership
	if anchor.Party != machine.self.Party || current != nil && anchor.IssuedAt <= current.IssuedAt {
		return ErrIrrelevant
	}
	if anchor.IssuedAt > now.Add(maxIssueTimeError) {
		return fmt.Errorf("the anchor has issued_at=%s, which is in the future", anchor.IssuedAt)
	}
	if err := anchor.Verify(machine.genesis); err != nil {
		return err
	}
	// The node copies no batch of another branch, so only the anchor can show it a key replacement that it missed.
	authority := machine.chain
	party, err := authority.findLastParty(machine.genesis, anchor.Party)
	if err != nil {
		return err
	}
	if successor, found := anchor.membership.FindParty(anchor.Party); found && anchor.AdminKey != party.AdminKey && anchor.membership.HasQuorumHash(membership.GetQuorumHash()) {
		authority, party = anchor.GetChain(), successor
	}
	switch {
	case anchor.AdminKey != party.AdminKey:
		return fmt.Errorf("the anchor has admin_key=%s, expected %s", anchor.AdminKey, party.AdminKey)
	case machine.hasImposedKey(authority, party.Name) && (current == nil || current.AdminKey != anchor.AdminKey):
		return fmt.Errorf("a quorum imposed an administration key on party %s, so the first anchor with admin_key=%s must be installed on each node", party.Name, anchor.AdminKey)
	}
	if member, _ := anchor.membership.FindNode(machine.self.ID); member.Party != anchor.Party && anchor.membership.GetBranchID() != membership.GetBranchID() {
		return fmt.Errorf("the anchor's branch lacks node=%s; add the node again", machine.self.Name)
	}
	return nil
}

func (machine *Machine) hasImposedKey(chain Chain, partyName string) bool {
	var changes proof.KeyChanges
	for _, change := range chain.Changes {
		changes = append(changes, *change)
	}
	return slices.Contains(machine.trust.ListPartiesWithImposedKeys(changes), partyName)
}

// SetAnchor adopts an anchor that CheckAnchor has accepted.
func (machine *Machine) SetAnchor(anchor *Anchor, now proof.Timestamp) {
	machine.anchor = anchor
	machine.hasReachedAnchor, _ = machine.compareWithAnchor()
	// A ledger that is shorter than the anchor's can differ from it, which only the rollback finds out.
	if anchor.membership.GetBranchID() != machine.chain.Membership.GetBranchID() || !machine.hasReachedAnchor && !anchor.startsBranch() {
		machine.needsRollback = true
	}
	if !machine.needsRollback {
		machine.record.AnchorIssuedAt = anchor.IssuedAt
		machine.startPeriod(anchor.CurrentAt, now)
	}
}
