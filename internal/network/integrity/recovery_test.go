package integrity

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// restartDetector returns the detector of the node's next start.
func restartDetector(t *testing.T, stopped *ForkDetector) *ForkDetector {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // It ends only a wait for a peer.
	defer cancel()
	detector, err := loadForkDetector(ctx, stopped.runtime, stopped.store, func(proof.Height) error { return nil })
	require.NoError(t, err)
	return detector
}

func commitChangeAt(t *testing.T, detector *ForkDetector, change *proof.ConfigChange, timestamp proof.Timestamp) {
	store, previous := detector.store, detector.store.LastHeader()
	require.NoError(t, store.Append(proof.NewBatch(store.Membership().Latest(), &previous, 1, max(timestamp, previous.Timestamp), nil, change)))
	require.NoError(t, store.SetCheckpoint(ledgertest.SignCheckpoint(t, store, store.Height())))
	detector.runtime.Endpoint.SetMembership(store.Membership().Latest())
}

func approveAction(t *testing.T, detector *ForkDetector, action proof.ConfigAction) *proof.ConfigChange {
	change, err := prooftest.ApproveAction(detector.store.Membership().Latest(), action)
	require.NoError(t, err)
	return change
}

func buildLogReplacement() proof.ConfigAction {
	return proof.ConfigAction{ReplaceLogNode: &proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log99", proof.RoleLog, 0)}}
}

// signRecovery returns the anchor of party1 for a recovery that keeps the whole ledger of detector.
func signRecovery(t *testing.T, detector *ForkDetector, logNodeID proof.NodeID) *anchor.Anchor {
	checkpoint, chain := detector.store.Checkpoint(), anchor.GetChain(detector.store.Membership())
	change := approveAction(t, detector, chain.Membership.NewBranchAction(proof.ForkRecovery{
		SurvivingHeight: checkpoint.Height, SurvivingRoot: checkpoint.Root,
		LogNodes: []proof.Node{prooftest.NewNode(logNodeID, fmt.Sprint("log", logNodeID), proof.RoleLog, 0)},
	}))
	chain, err := anchor.VerifyChain(detector.runtime.Genesis, append(chain.Changes, change))
	require.NoError(t, err)
	decision := anchor.Decision{Party: 1, IssuedAt: proof.NewTimestamp(time.Now()), Position: anchor.Position{Height: checkpoint.Height, LogRoot: checkpoint.Root}}
	return anchor.Sign(decision, chain, prooftest.DeriveKey("party1"))
}

// installAnchor takes effect at the next restartDetector.
func installAnchor(detector *ForkDetector, installed *anchor.Anchor) {
	detector.runtime.Knowledge = anchor.Knowledge{Anchor: installed, Chain: installed.GetChain()}
}

// followRecovery returns the detector after its ledger has a batch of the anchor's branch.
func followRecovery(t *testing.T, detector *ForkDetector, installed *anchor.Anchor) *ForkDetector {
	installAnchor(detector, installed)
	detector = restartDetector(t, detector)
	commitChangeAt(t, detector, installed.GetChain().FindBranchChange(), 0)
	commitChangeAt(t, detector, nil, 0)
	return detector
}

func countersignLedger(t *testing.T, detector *ForkDetector) {
	checkpoint, membership := detector.store.Checkpoint(), detector.store.Membership().Latest()
	require.NoError(t, detector.Follower.RecordQuorumStatement(new(prooftest.SignStatement(membership, proof.Statement{
		Epoch: membership.Epoch, FirstHeight: checkpoint.Height, LastHeight: checkpoint.Height, LogRoot: checkpoint.Root, MembershipHash: membership.Hash,
	}))))
}

func sendNotices(sender, receiver *ForkDetector) {
	for reporter := sender.NewReporter(receiver.runtime.Self); reporter.HasChanges(); {
		receiver.AcceptReport(sender.runtime.Self, Report{notices: reporter.BuildReport().notices})
	}
}

func listAlarmKinds(detector *ForkDetector) (kinds []alarmstore.Kind) {
	for _, alarm := range detector.runtime.Alarms.List() {
		kinds = append(kinds, alarm.Kind)
	}
	return kinds
}

func TestOnlySiblingsReceiveAnAnchorAndOtherPartiesStopForItsStatement(t *testing.T) {
	anchored, sibling, other := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 5), newTestForkDetector(t, "one", 5)
	other.runtime.Self, _ = other.store.Membership().Latest().FindNodeByName("party2-verifier")
	other = restartDetector(t, other)
	anchored = followRecovery(t, anchored, signRecovery(t, anchored, 100))
	require.Equal(t, anchor.AwaitingQuorum, anchored.Follower.GetState())
	require.Empty(t, anchored.NewReporter(other.runtime.Self).BuildReport().notices)

	sendNotices(anchored, sibling)
	require.ErrorIs(t, sibling.Follower.CheckRestart(), node.ErrRestart)
	require.FileExists(t, filepath.Join(filepath.Dir(sibling.runtime.Config.KeyFile), "trust", "key.anchor"))

	countersignLedger(t, anchored)
	require.Equal(t, anchor.Following, anchored.Follower.GetState())
	sendNotices(anchored, other)
	require.Equal(t, anchor.Stopped, other.Follower.GetState())
	require.Error(t, other.Follower.CheckHistory(anchored.store.Membership()))
	require.EqualValues(t, 5, other.store.Height())
}

func TestAnchorFromAnotherPartyIsRefused(t *testing.T) {
	detector := newTestForkDetector(t, "one", 3)
	content, err := json.Marshal(signRecovery(t, detector, 100))
	require.NoError(t, err)
	require.ErrorContains(t, detector.acceptNotice(2, noticeAnchor, content), "party=2")
	require.NoError(t, detector.Follower.CheckRestart())
	require.NoError(t, detector.acceptNotice(1, noticeAnchor, content))
	require.ErrorIs(t, detector.Follower.CheckRestart(), node.ErrRestart)
}

func TestRecoveryOfThePreviousReleaseMovesNoNode(t *testing.T) {
	recovered := newTestForkDetector(t, "one", 3)
	installed := signRecovery(t, recovered, 100)
	recovered = followRecovery(t, recovered, installed)
	countersignLedger(t, recovered)
	chain := proof.KeyChanges{*installed.Changes[0]}
	for name, test := range map[string]struct {
		format        durable.Format
		document      any
		expectedState anchor.State
	}{
		"version 1":     {legacyChainFormat, chain, anchor.Following},
		"approved":      {legacyRecoveryFormat, legacyRecovery{Chain: chain}, anchor.Following},
		"countersigned": {legacyRecoveryFormat, legacyRecovery{chain, recovered.Follower.machine.GetRecord().Statement}, anchor.Stopped},
	} {
		var output strings.Builder
		detector := newTestForkDetector(t, "one", 5)
		detector.runtime.Logger = slog.New(slog.NewTextHandler(&output, nil))
		content, err := json.Marshal(test.document)
		require.NoError(t, err)
		require.NoError(t, test.format.WriteFile(detector.runtime.FS, detector.runtime.GetDataPath(legacyRecoveryFileName), content))
		detector = restartDetector(t, detector)
		require.Equal(t, test.expectedState, detector.Follower.GetState(), name)
		require.EqualValues(t, 5, detector.store.Height(), name)
		require.Contains(t, output.String(), "vinterdb anchor", name)
	}
}

func TestSiblingAcceptsAnAnchorThatItCannotStoreBesideItsKey(t *testing.T) {
	anchored, sibling := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
	// A symbolic link without a target reads as an empty directory, and fails each write, also as root.
	directory := filepath.Dir(sibling.runtime.Config.KeyFile)
	require.NoError(t, os.Symlink(filepath.Join(directory, "missing", "trust"), filepath.Join(directory, "trust")))
	sendNotices(followRecovery(t, anchored, signRecovery(t, anchored, 100)), sibling)
	require.ErrorIs(t, sibling.Follower.CheckRestart(), node.ErrRestart)
	_, err := sibling.runtime.FS.Stat("/data/anchor")
	require.NoError(t, err)
}

func TestAnchorIsInstalledDespiteAReadOnlyKeyDirectory(t *testing.T) {
	detector := newTestForkDetector(t, "one", 3)
	directory := filepath.Dir(detector.runtime.Config.KeyFile)
	require.NoError(t, os.Symlink(filepath.Join(directory, "missing", "trust"), filepath.Join(directory, "trust")))
	require.NoError(t, detector.runtime.Config.InstallAnchor(signRecovery(t, detector, 100)))
	_, err := detector.runtime.FS.Stat("/data/anchor")
	require.NoError(t, err)
}
