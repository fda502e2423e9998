// Package integrity acts on misbehavior and damage. It turns evidence into alarms, stops writes on a
// proven fork, moves a node to the surviving branch afterwards, and scrubs and repairs its ledger.
package integrity

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

// catchUpCheckInterval is how often a forked node checks whether it has caught up.
const catchUpCheckInterval = 100 * time.Millisecond

// ForkDetector holds the evidence that a party node knows, and the notices for its peers. Those authenticate
// themselves, so it accepts them from anyone. It is safe for concurrent use.
type ForkDetector struct {
	Follower *Follower

	runtime *node.Runtime
	store   *ledger.Store
	trust   *proof.Trust
	changes notify.Signal
	verdict atomic.Pointer[forkVerdict]

	mutex       sync.Mutex
	findings    []*proof.Finding
	provenForks []provenFork
	// forkedEpoch is the epoch in which this node stays forked whatever happens to the log keys, or 0.
	forkedEpoch proof.Epoch
	// notices holds the follower's documents and each unsettled finding's evidence, encoded for peers. It only grows.
	notices [][]byte

	noticeLimiters sync.Map // of noticeSource to *rate.Limiter
}

// OpenForkDetector loads the stored evidence, acknowledged or not, and moves the ledger to the branch of
// the node's anchor, for which it may wait for a peer. Call it before anything else reads or appends to store.
//
// If that abandons batches, discardAbove must durably discard everything that the node has
// derived from the batches above height. It runs before the ledger changes, and again after a crash.
func OpenForkDetector(ctx context.Context, runtime *node.Runtime, store *ledger.Store, discardAbove func(height proof.Height) error) (*ForkDetector, error) {
	detector, err := loadForkDetector(ctx, runtime, store, discardAbove)
	if err == nil {
		detector.registerEndpoints()
	}
	return detector, err
}

func loadForkDetector(ctx context.Context, runtime *node.Runtime, store *ledger.Store, discardAbove func(proof.Height) error) (*ForkDetector, error) {
	detector := &ForkDetector{runtime: runtime, store: store, trust: store.Membership().NewTrust()}
	detector.Follower = newFollower(runtime, store, func(kind byte, content []byte) {
		detector.mutex.Lock()
		defer detector.mutex.Unlock()
		detector.addNotice(kind, content)
	})
	err := detector.loadForkedEpoch()
	if target, isNeeded := detector.Follower.machine.GetRollbackTarget(); isNeeded && err == nil {
		runtime.Endpoint.ResetMembership(detector.Follower.machine.GetMembership())
		err = detector.rollBackLedger(ctx, target, discardAbove)
	}
	if err == nil {
		err = detector.Follower.start()
	}
	if err != nil {
		return nil, fmt.Errorf("move to the anchor's branch: %w", err)
	}
	for _, alarm := range runtime.Alarms.List() {
		if !HasEvidence(alarm) {
			continue
		}
		if err := detector.loadEvidence(alarm); err != nil {
			return nil, fmt.Errorf("load evidence %s: %w", alarm.EvidenceFile, err)
		}
	}
	return detector, nil
}

// HasEvidence reports whether the alarm's file is a proof.Evidence. That of a withheld alarm is only a checkpoint.
func HasEvidence(alarm alarmstore.Alarm) bool {
	return alarm.EvidenceFile != "" && alarm.Kind != alarmstore.KindWithheld
}

func (detector *ForkDetector) loadEvidence(alarm alarmstore.Alarm) error {
	content, err := detector.runtime.Alarms.ReadEvidence(alarm.ID)
	if err != nil {
		return err
	}
	evidence, err := proof.ParseDocument[proof.Evidence](content)
	if err != nil {
		return err
	}
	finding, err := evidence.Verify(detector.trust)
	if err == nil {
		detector.addFinding(finding, content, alarm.Kind, alarm.RaisedAt)
	}
	return err
}

// addFinding requires detector.mutex.
func (detector *ForkDetector) addFinding(finding *proof.Finding, evidence []byte, kind alarmstore.Kind, provenAt time.Time) {
	detector.findings = append(detector.findings, finding)
	if kind == alarmstore.KindFork || kind == alarmstore.KindRollback {
		detector.provenForks = append(detector.provenForks, provenFork{finding, proof.NewTimestamp(provenAt)})
	}
	detector.verdict.Store(nil)
	if !detector.isSettled(finding, detector.runtime.Endpoint.Membership()) {
		detector.addNotice(noticeEvidence, evidence)
	}
}

// Run makes the verdict on a fork final, until ctx ends.
// isCaughtUp reports whether the ledger has every batch that the log's leader has recently confirmed.
func (detector *ForkDetector) Run(ctx context.Context, isCaughtUp func() bool) error {
	for {
		changed := detector.Changed()
		detector.confirmFork(isCaughtUp)
		var nextCheck <-chan time.Time
		if detector.IsForked() {
			nextCheck = time.After(catchUpCheckInterval)
		}
		select {
		case <-changed:
		case <-nextCheck:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Changed returns a channel that is closed when the detector next has a new notice.
func (detector *ForkDetector) Changed() <-chan struct{} { return detector.changes.Changed() }

// isSignedByLog reports whether finding rests on checkpoints that the log nodes of membership signed. A signer may
// also be a successor that a quorum of membership approved and only another branch recorded, if a log node of
// membership signed with it: that node could have had the approval recorded on any branch.
func isSignedByLog(finding *proof.Finding, membership *proof.Membership) bool {
	return len(finding.Checkpoints) > 0 && !slices.ContainsFunc(finding.CheckpointProofs, func(checkpoint *proof.CheckpointProof) bool {
		return checkpoint.VerifyFrom(membership) != nil || !slices.ContainsFunc(checkpoint.Signatures, func(signature proof.NodeSignature) bool {
			_, isCurrent := membership.FindNode(signature.Node)
			return isCurrent
		})
	})
}

// IsAccused reports whether the detector holds evidence against the node with the given ID.
func (detector *ForkDetector) IsAccused(id proof.NodeID) bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	return slices.ContainsFunc(detector.findings, func(finding *proof.Finding) bool {
		return slices.ContainsFunc(finding.Accused, func(accused proof.Node) bool { return accused.ID == id })
	})
}

// ReportEvidence is AcceptEvidence for callers that can only log a refusal.
func (detector *ForkDetector) ReportEvidence(evidence *proof.Evidence) {
	if _, err := detector.AcceptEvidence(evidence); err != nil {
		detector.runtime.Logger.Warn("evidence was not accepted", "error", err)
	}
}

// AcceptEvidence verifies evidence and returns what it proves. Unless that is already known or a change of
// branch has settled it, it raises a durable alarm and offers the evidence to peers.
func (detector *ForkDetector) AcceptEvidence(evidence *proof.Evidence) (*proof.Finding, error) {
	return detector.recordEvidence(evidence, false)
}

// recordEvidence is AcceptEvidence. With reportsSettled, settled evidence raises an alarm at this node.
func (detector *ForkDetector) recordEvidence(evidence *proof.Evidence, reportsSettled bool) (*proof.Finding, error) {
	finding, err := evidence.Verify(detector.trust)
	if err != nil {
		return nil, err
	}
	membership := detector.runtime.Endpoint.Membership()
	alarm := buildAlarm(finding, membership)
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if !reportsSettled && detector.isSettled(finding, membership) {
		return finding, nil
	}
	for _, known := range detector.findings {
		if known.Kind != finding.Kind {
			continue
		}
		if knownAlarm := buildAlarm(known, membership); knownAlarm.Kind == alarm.Kind && knownAlarm.Subject == alarm.Subject {
			return finding, nil
		}
	}
	content, err := json.MarshalIndent(evidence, "", "  ")
	if err != nil {
		return nil, err
	}
	detector.addFinding(finding, content, alarm.Kind, detector.runtime.Now())
	return finding, detector.runtime.Alarms.Raise(alarm, content)
}

func buildAlarm(finding *proof.Finding, membership *proof.Membership) alarmstore.Alarm {
	alarm := alarmstore.Alarm{Kind: alarmstore.KindFork, Message: finding.Description, Height: finding.Height}
	switch {
	case finding.AccusedParty != "":
		alarm.Kind, alarm.Subject = alarmstore.KindWrongState, "party "+finding.AccusedParty
	case len(finding.Checkpoints) == 0:
		alarm.Kind, alarm.Subject = alarmstore.KindWrongState, finding.Accused[0].Name
	case !isSignedByLog(finding, membership):
		alarm.Kind, alarm.Subject = alarmstore.KindRetiredKeyFork, fmt.Sprintf("%s in epoch %d", finding.Kind, finding.Checkpoints[0].Epoch)
	default:
		if finding.Kind == proof.EvidenceRollback {
			alarm.Kind = alarmstore.KindRollback
		}
		// The IDs keep a fork under later log keys of the same epoch from counting as a duplicate.
		var logNodeIDs []proof.NodeID
		for _, logNode := range membership.LogNodes {
			logNodeIDs = append(logNodeIDs, logNode.ID)
		}
		alarm.Subject = fmt.Sprintf("%s in epoch %d of the ordering service with node IDs %v", finding.Kind, membership.Epoch, logNodeIDs)
	}
	return alarm
}
