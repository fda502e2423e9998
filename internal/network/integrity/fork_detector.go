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

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

// ForkDetector holds the evidence and the fork recovery that a party node knows. Both authenticate
// themselves, so it accepts them from anyone. It is safe for concurrent use.
type ForkDetector struct {
	runtime *node.Runtime
	store   *ledger.Store
	trust   *proof.Trust
	changes notify.Signal
	verdict atomic.Pointer[forkVerdict]

	mutex    sync.Mutex
	findings []*proof.Finding
	// notices holds each finding's evidence and the recovery, encoded for peers. It only grows.
	notices [][]byte
	// recoveryEpoch is the epoch that the newest accepted recovery starts, or 0.
	recoveryEpoch     proof.Epoch
	isRestartRequired bool

	noticeLimiters sync.Map // of proof.PartyID to *rate.Limiter
}

// forkVerdict caches IsForked for one membership.
type forkVerdict struct {
	membership *proof.Membership
	isForked   bool
}

// OpenForkDetector loads the stored evidence, acknowledged or not, and completes a pending fork recovery,
// for which it may wait for a peer. Call it before anything else reads or appends to store.
//
// If the recovery abandons batches, discardAbove must durably discard everything that the node has
// derived from the batches above height. It runs before the ledger changes, and again after a crash.
func OpenForkDetector(ctx context.Context, runtime *node.Runtime, store *ledger.Store, discardAbove func(height proof.Height) error) (*ForkDetector, error) {
	detector := &ForkDetector{runtime: runtime, store: store, trust: store.Membership().NewTrust()}
	for _, alarm := range runtime.Alarms.List() {
		if !HasEvidence(alarm) {
			continue
		}
		if err := detector.loadEvidence(alarm.ID); err != nil {
			return nil, fmt.Errorf("load evidence %s: %w", alarm.EvidenceFile, err)
		}
	}
	runtime.Endpoint.SetMembership(store.Membership().Latest())
	if err := detector.resumeRecovery(ctx, discardAbove); err != nil {
		return nil, fmt.Errorf("recover from a fork: %w", err)
	}
	detector.registerEndpoints()
	return detector, nil
}

// HasEvidence reports whether the alarm's file is a proof.Evidence. That of a withheld alarm is only a checkpoint.
func HasEvidence(alarm alarmstore.Alarm) bool {
	return alarm.EvidenceFile != "" && alarm.Kind != alarmstore.KindWithheld
}

func (detector *ForkDetector) loadEvidence(alarmID string) error {
	content, err := detector.runtime.Alarms.ReadEvidence(alarmID)
	if err != nil {
		return err
	}
	evidence, err := proof.ParseDocument[proof.Evidence](content)
	if err != nil {
		return err
	}
	finding, err := evidence.Verify(detector.trust)
	if err == nil {
		detector.findings = append(detector.findings, finding)
		detector.addNotice(noticeEvidence, content)
	}
	return err
}

// Run returns node.ErrRestart once a fork recovery has been accepted, so that OpenForkDetector applies it.
func (detector *ForkDetector) Run(ctx context.Context) error {
	for {
		changed := detector.Changed()
		detector.mutex.Lock()
		isRestartRequired, epoch := detector.isRestartRequired, detector.recoveryEpoch
		detector.mutex.Unlock()
		if isRestartRequired {
			// The delay lets the reply to the operator's request leave before the HTTP server stops.
			_ = notify.Sleep(ctx, restartDelay)
			return fmt.Errorf("%w: a quorum approved the recovery into epoch %d", node.ErrRestart, epoch)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Changed returns a channel that is closed when the detector next accepts evidence or a recovery.
func (detector *ForkDetector) Changed() <-chan struct{} { return detector.changes.Changed() }

// IsForked reports whether the current log keys are proven to have signed conflicting logs. The node
// must then refuse writes and label reads. Acknowledging the alarm does not change the result.
func (detector *ForkDetector) IsForked() bool {
	membership := detector.runtime.Endpoint.Membership()
	if verdict := detector.verdict.Load(); verdict != nil && verdict.membership == membership {
		return verdict.isForked
	}
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	isForked := slices.ContainsFunc(detector.findings, func(finding *proof.Finding) bool { return isSignedByLog(finding, membership) })
	detector.verdict.Store(&forkVerdict{membership, isForked})
	return isForked
}

// isSignedByLog reports whether finding rests on checkpoints that the log nodes of membership signed.
func isSignedByLog(finding *proof.Finding, membership *proof.Membership) bool {
	return len(finding.Checkpoints) > 0 && !slices.ContainsFunc(finding.Checkpoints, func(checkpoint proof.Checkpoint) bool {
		return checkpoint.Verify(membership) != nil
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

// AcceptEvidence verifies evidence and returns what it proves. Unless that is already known, it
// raises a durable alarm and offers the evidence to peers.
func (detector *ForkDetector) AcceptEvidence(evidence *proof.Evidence) (*proof.Finding, error) {
	finding, err := evidence.Verify(detector.trust)
	if err != nil {
		return nil, err
	}
	membership := detector.runtime.Endpoint.Membership()
	alarm := buildAlarm(finding, membership)
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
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
	detector.findings = append(detector.findings, finding)
	detector.verdict.Store(nil)
	detector.addNotice(noticeEvidence, content)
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
