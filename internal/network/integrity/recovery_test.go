package integrity

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// restartDetector returns the detector of the node's next start.
func restartDetector(t *testing.T, stopped *ForkDetector) *ForkDetector {
	stopped.runtime.Endpoint.ResetMembership(stopped.store.Membership().At(1))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // It ends only a wait for a peer, and these tests have none.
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

func commitAction(t *testing.T, detector *ForkDetector, action proof.ConfigAction) {
	commitChangeAt(t, detector, approveAction(t, detector, action), 0)
}

func buildLogReplacement() proof.ConfigAction {
	return proof.ConfigAction{ReplaceLogNode: &proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log99", proof.RoleLog, 0)}}
}

func getQuorumChain(detector *ForkDetector) proof.KeyChanges {
	var changes []*proof.ConfigChange
	for _, applied := range detector.store.Membership().Changes() {
		changes = append(changes, applied.Change)
	}
	return SelectQuorumChanges(changes)
}

// approveRecovery returns a recovery that keeps the whole ledger of detector, without an authorization.
func approveRecovery(t *testing.T, detector *ForkDetector, logNodeID proof.NodeID) Recovery {
	checkpoint := detector.store.Checkpoint()
	change := approveAction(t, detector, detector.store.Membership().Latest().NewBranchAction(proof.ForkRecovery{
		SurvivingHeight: checkpoint.Height, SurvivingRoot: checkpoint.Root,
		LogNodes: []proof.Node{prooftest.NewNode(logNodeID, fmt.Sprint("log", logNodeID), proof.RoleLog, 0)},
	}))
	return Recovery{Chain: append(getQuorumChain(detector), *change)}
}

func getRecoveryChange(recovery Recovery) *proof.ConfigChange {
	return &recovery.Chain[len(recovery.Chain)-1]
}

func authorizeRecovery(recovery Recovery, lifetime time.Duration, superseded proof.KeyChanges, parties ...string) Recovery {
	now := proof.NewTimestamp(time.Now())
	recovery.Authorization = &Authorization{IssuedAt: now, ExpiresAt: now.Add(lifetime)}
	if superseded != nil {
		recovery.Authorization.Superseded = []proof.KeyChanges{superseded}
	}
	for _, party := range parties {
		recovery.Authorization.AddSignature(getRecoveryChange(recovery), prooftest.DeriveKey(party))
	}
	return recovery
}

func submitRecovery(t *testing.T, detector *ForkDetector, recovery Recovery) error {
	content, err := json.Marshal(RecoveryRequest{ConfigChange: *getRecoveryChange(recovery), Authorization: recovery.Authorization})
	require.NoError(t, err)
	_, err = detector.acceptRecoveryRequest(content)
	return err
}

func sendNotices(sender, receiver *ForkDetector) {
	for reporter := sender.NewReporter(); reporter.HasChanges(); {
		receiver.AcceptReport(proof.Node{}, Report{notices: reporter.BuildReport().notices})
	}
	expireRefusals(receiver)
}

// expireRefusals raises the alarms that follow if no peer completes the refused recoveries.
func expireRefusals(detector *ForkDetector) { detector.retryRefusals(nil, time.Now().Add(time.Second)) }

func listAlarmKinds(detector *ForkDetector) (kinds []alarmstore.Kind) {
	for _, alarm := range detector.runtime.Alarms.List() {
		kinds = append(kinds, alarm.Kind)
	}
	return kinds
}

func TestRecoveryNeedsAQuorumOfTheNewestMembership(t *testing.T) {
	detector, founder := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
	recovery := approveRecovery(t, detector, 100)
	for _, id := range []proof.PartyID{4, 5} {
		commitAction(t, detector, proof.ConfigAction{AdmitParty: new(prooftest.NewParty(id, proof.NodeID(10*id), 1))})
	}
	chain := getQuorumChain(detector)
	require.ErrorIs(t, submitRecovery(t, detector, recovery), errRecoveryConflict)
	require.ErrorIs(t, submitRecovery(t, detector, authorizeRecovery(recovery, time.Hour, nil, "party1", "party2")), errRecoveryConflict)
	require.ErrorIs(t, submitRecovery(t, detector, authorizeRecovery(recovery, time.Hour, chain[:1], "party1", "party2", "party3")), errRecoveryConflict)
	require.ErrorContains(t, submitRecovery(t, detector, authorizeRecovery(recovery, time.Hour, chain, "party1", "party2", "party3")), "4 of the 5 parties")
	edited := authorizeRecovery(recovery, time.Hour, chain[:1], "party1", "party2", "party3", "party4")
	edited.Authorization.Superseded[0] = chain
	require.ErrorContains(t, submitRecovery(t, detector, edited), "signature does not match")

	require.NoError(t, submitRecovery(t, founder, recovery))
	sendNotices(founder, detector)
	require.Equal(t, []alarmstore.Kind{alarmstore.KindConflictingRecovery}, listAlarmKinds(detector))
	require.False(t, detector.isRestartRequired || detector.IsForked())
	require.EqualValues(t, 5, restartDetector(t, detector).store.Height())

	require.NoError(t, submitRecovery(t, detector, authorizeRecovery(recovery, time.Hour, chain, "party1", "party2", "party4", "party5")))
	require.EqualValues(t, 3, restartDetector(t, detector).store.Height())
}

func TestRecordedProposalVoidsAnApprovedRecovery(t *testing.T) {
	detector := newTestForkDetector(t, "one", 3)
	recovery := authorizeRecovery(approveRecovery(t, detector, 100), time.Hour, nil, "party1", "party2", "party3")
	commitAction(t, detector, buildLogReplacement())
	require.ErrorIs(t, submitRecovery(t, detector, recovery), errRecoveryConflict)

	withMembershipFile := newTestForkDetector(t, "one", 0)
	withMembershipFile.runtime.Endpoint.SetMembership(detector.store.Membership().Latest())
	require.ErrorIs(t, submitRecovery(t, withMembershipFile, recovery), errRecoveryConflict)
}

func TestRecoveryExpiresUnlessAQuorumCountersignedItsEpoch(t *testing.T) {
	recovered, late := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 4)
	expired := authorizeRecovery(approveRecovery(t, recovered, 100), -time.Second, nil, "party1", "party2")
	require.ErrorContains(t, submitRecovery(t, late, expired), "expired")
	require.ErrorContains(t, submitRecovery(t, late, Recovery{Chain: expired.Chain}), "expired")

	require.NoError(t, submitRecovery(t, recovered, expired))
	recovered = restartDetector(t, recovered)
	commitChangeAt(t, recovered, getRecoveryChange(expired), 0)
	commitChangeAt(t, recovered, nil, 0)
	for _, height := range []proof.Height{4, 5} {
		countersignHeight(t, recovered, height)
		sendNotices(restartDetector(t, recovered), late)
		require.Equal(t, recovered.store.Membership().At(height).Epoch == 2, late.isRestartRequired)
	}
}

func TestBatchesAndNodeChangesDoNotVoidARecovery(t *testing.T) {
	detector := newTestForkDetector(t, "one", 3)
	recovery := authorizeRecovery(approveRecovery(t, detector, 100), time.Hour, nil, "party1", "party2")
	party := detector.store.Membership().Latest().Parties[0]
	detector.runtime.Self = party.Nodes[1]
	buildRevocation := func() proof.ConfigAction {
		return proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: party.ID, Nodes: party.Nodes[1:]}}
	}
	commitAction(t, detector, buildRevocation())
	commitChangeAt(t, detector, nil, proof.NewTimestamp(time.Now().Add(1000*time.Hour)))
	require.NoError(t, submitRecovery(t, detector, recovery))
	detector = restartDetector(t, detector)
	require.EqualValues(t, 3, detector.store.Height())
	require.Equal(t, []alarmstore.Kind{alarmstore.KindAbandonedKeyChange}, listAlarmKinds(detector))

	commitChangeAt(t, detector, getRecoveryChange(recovery), 0)
	party = detector.store.Membership().Latest().Parties[1]
	commitAction(t, detector, buildRevocation())
	_, isAccepted := detector.runtime.Endpoint.Membership().FindNode(party.Nodes[0].ID)
	require.False(t, isAccepted, "the endpoint must apply the first change of the new epoch")
}

func TestSecondRecoveryOfAnEpochMustSupersedeTheFirst(t *testing.T) {
	for _, isFirstRecorded := range []bool{false, true} {
		detector, peer := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
		first, second := approveRecovery(t, detector, 100), approveRecovery(t, detector, 101)
		require.NoError(t, submitRecovery(t, detector, first))
		require.NoError(t, submitRecovery(t, peer, second))
		detector, peer = restartDetector(t, detector), restartDetector(t, peer)
		if isFirstRecorded {
			commitChangeAt(t, detector, getRecoveryChange(first), 0)
			commitChangeAt(t, detector, nil, 0)
		}
		sendNotices(peer, detector)
		require.Equal(t, []alarmstore.Kind{alarmstore.KindConflictingRecovery}, listAlarmKinds(detector))
		require.False(t, detector.isRestartRequired || detector.IsForked())

		require.NoError(t, submitRecovery(t, peer, authorizeRecovery(second, time.Hour, first.Chain, "party1", "party2")))
		require.False(t, peer.isRestartRequired)
		sendNotices(peer, detector)
		detector = restartDetector(t, detector)
		require.EqualValues(t, 3, detector.store.Height())
		require.EqualValues(t, 101, detector.runtime.Endpoint.Membership().LogNodes[0].ID)
		require.ErrorContains(t, submitRecovery(t, detector, first), "has superseded")
	}
}

func TestRecoveryFileOfVersion1IsCompleted(t *testing.T) {
	detector := newTestForkDetector(t, "one", 3)
	content, err := json.Marshal(approveRecovery(t, detector, 100).Chain)
	require.NoError(t, err)
	commitAction(t, detector, buildLogReplacement())
	require.NoError(t, recoveryChainFormat.WriteFile(detector.runtime.FS, recoveryFileName, content))
	detector = restartDetector(t, detector)
	require.EqualValues(t, 3, detector.store.Height())
	require.EqualValues(t, 100, detector.runtime.Endpoint.Membership().LogNodes[0].ID)
}

func TestLaterAuthorizationReturnsToASupersededRecovery(t *testing.T) {
	detector := newTestForkDetector(t, "one", 3)
	first, second := approveRecovery(t, detector, 100), approveRecovery(t, detector, 101)
	earlier := authorizeRecovery(first, time.Hour, second.Chain, "party1", "party2")
	second = authorizeRecovery(second, time.Hour, first.Chain, "party1", "party2")
	require.NoError(t, submitRecovery(t, detector, second))
	detector = restartDetector(t, detector)
	commitChangeAt(t, detector, getRecoveryChange(second), 0)
	require.ErrorContains(t, submitRecovery(t, detector, earlier), "has superseded")
	require.ErrorContains(t, submitRecovery(t, detector, authorizeRecovery(first, time.Hour, nil, "party1", "party2")), "has superseded")

	require.NoError(t, submitRecovery(t, detector, authorizeRecovery(first, time.Hour, second.Chain, "party1", "party2")))
	detector = restartDetector(t, detector)
	require.EqualValues(t, 3, detector.store.Height())
	require.EqualValues(t, 100, detector.runtime.Endpoint.Membership().LogNodes[0].ID)
	require.ErrorContains(t, submitRecovery(t, detector, second), "has superseded")
}

func TestRemovedPartyKeepsItsLedgerAfterARecovery(t *testing.T) {
	removed, member := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
	reversal := approveRecovery(t, member, 101)
	for _, detector := range []*ForkDetector{removed, member} {
		commitAction(t, detector, proof.ConfigAction{RemoveParty: new(proof.PartyID(1))})
	}
	commitChangeAt(t, member, nil, 0)
	recovery := authorizeRecovery(approveRecovery(t, member, 100), time.Hour, nil, "party2", "party3")
	require.NoError(t, submitRecovery(t, removed, recovery))
	removed = restartDetector(t, removed)
	require.EqualValues(t, 4, removed.store.Height())
	require.Empty(t, listAlarmKinds(removed))

	require.NoError(t, submitRecovery(t, removed, authorizeRecovery(reversal, time.Hour, recovery.Chain, "party2", "party3")))
	require.EqualValues(t, 3, restartDetector(t, removed).store.Height(), "a recovery that supersedes the removal must apply")
}

func TestPartyAdmittedOnTheAbandonedBranchKeepsItsLedgerAndLeavesItsLog(t *testing.T) {
	admitted, party := newTestForkDetector(t, "other", 3), prooftest.NewParty(4, 40, 1)
	commitAction(t, admitted, proof.ConfigAction{AdmitParty: &party})
	admitted.runtime.Self, admitted.runtime.PartyName = party.Nodes[0], party.Name
	recovery := approveRecovery(t, newTestForkDetector(t, "one", 5), 100)
	require.NoError(t, submitRecovery(t, admitted, authorizeRecovery(recovery, time.Hour, getQuorumChain(admitted), "party1", "party2", "party3")))
	admitted = restartDetector(t, admitted)
	require.EqualValues(t, 4, admitted.store.Height())
	require.EqualValues(t, 100, admitted.runtime.Endpoint.Membership().LogNodes[0].ID)
	require.Equal(t, party.Nodes, admitted.runtime.Endpoint.ListPartyNodes(party.ID))
	require.Equal(t, []alarmstore.Kind{alarmstore.KindConflictingRecovery}, listAlarmKinds(admitted))
}

// followRecovery returns the detector after its ledger has recorded recovery.
func followRecovery(t *testing.T, detector *ForkDetector, recovery Recovery) *ForkDetector {
	require.NoError(t, submitRecovery(t, detector, recovery))
	detector = restartDetector(t, detector)
	commitChangeAt(t, detector, getRecoveryChange(recovery), 0)
	return detector
}

// countersignNewBatch commits a batch with the present time, and records a quorum statement for it.
func countersignNewBatch(t *testing.T, detector *ForkDetector) {
	commitChangeAt(t, detector, nil, proof.NewTimestamp(time.Now()))
	countersignHeight(t, detector, detector.store.Height())
}

func countersignHeight(t *testing.T, detector *ForkDetector, height proof.Height) {
	membership := detector.store.Membership().At(height)
	root, err := detector.store.RootAt(height)
	require.NoError(t, err)
	statement := prooftest.SignStatement(membership, proof.Statement{
		Epoch: membership.Epoch, FirstHeight: height, LastHeight: height, LogRoot: root, MembershipHash: membership.Hash,
	})
	require.NoError(t, detector.RecordQuorumStatement(&statement))
}

func advanceClocks(offset time.Duration, detectors ...*ForkDetector) {
	for _, detector := range detectors {
		detector.runtime.Now = func() time.Time { return time.Now().Add(offset) }
	}
}

func TestExpiredAuthorizationDoesNotDiscardACountersignedBranch(t *testing.T) {
	for name, isCountersignedAfterIssue := range map[string]bool{"statement before the authorization": false, "statement after the authorization": true} {
		t.Run(name, func(t *testing.T) {
			minority, majority := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
			first, second := approveRecovery(t, minority, 100), approveRecovery(t, minority, 101)
			minority = followRecovery(t, minority, first)
			countersignNewBatch(t, minority)
			second = authorizeRecovery(second, time.Hour, first.Chain, "party1", "party2")
			unused := authorizeRecovery(first, time.Hour, second.Chain, "party1", "party2")
			require.NoError(t, submitRecovery(t, minority, unused))
			if isCountersignedAfterIssue {
				countersignNewBatch(t, minority)
			}
			majority = followRecovery(t, majority, second)
			countersignNewBatch(t, majority)

			advanceClocks(2*time.Hour, majority)
			sendNotices(minority, majority)
			require.EqualValues(t, 5, restartDetector(t, majority).store.Height())
			require.Equal(t, []alarmstore.Kind{alarmstore.KindConflictingRecovery}, listAlarmKinds(majority))
		})
	}
}

func TestLateNodeFollowsAnExpiredAuthorizationOnlyIfItTookEffect(t *testing.T) {
	late, majority := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
	first, second := approveRecovery(t, late, 100), approveRecovery(t, late, 101)
	late, majority = followRecovery(t, late, first), followRecovery(t, majority, second)
	replica := followRecovery(t, newTestForkDetector(t, "one", 3), second)
	countersignNewBatch(t, late)
	countersignNewBatch(t, majority)
	sendNotices(majority, replica)
	require.ErrorContains(t, submitRecovery(t, majority, authorizeRecovery(second, -time.Second, first.Chain, "party1", "party2")), "expired")
	require.NoError(t, submitRecovery(t, majority, authorizeRecovery(second, time.Hour, first.Chain, "party1", "party2")))

	advanceClocks(2*time.Hour, late, majority, replica)
	sendNotices(majority, late)
	require.False(t, late.isRestartRequired)

	countersignNewBatch(t, majority)
	sendNotices(majority, replica)
	require.Empty(t, listAlarmKinds(replica))
	sendNotices(restartDetector(t, replica), late)
	require.EqualValues(t, 3, restartDetector(t, late).store.Height())
}

func TestLateNodeFollowsACountersignedRecoveryWithoutAnAlarm(t *testing.T) {
	late, recovered := newTestForkDetector(t, "one", 4), newTestForkDetector(t, "one", 3)
	commitChangeAt(t, late, nil, late.store.LastHeader().Timestamp.Add(2*time.Hour))
	recovered = followRecovery(t, recovered, authorizeRecovery(approveRecovery(t, recovered, 100), time.Hour, nil, "party1", "party2"))
	countersignNewBatch(t, recovered)
	advanceClocks(2*time.Hour, late)
	sendNotices(recovered, late)
	require.True(t, late.isRestartRequired)
	require.Empty(t, listAlarmKinds(late))
}

func TestPartyRaisesOneAlarmWithManyRecoveries(t *testing.T) {
	detector, founder := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
	commitAction(t, detector, buildLogReplacement())
	for index := range proof.NodeID(6) {
		content, err := json.Marshal(approveRecovery(t, founder, 100+index))
		require.NoError(t, err)
		detector.AcceptReport(proof.Node{Party: proof.PartyID(2 + index/5)}, Report{notices: [][]byte{append([]byte{noticeAuthorizedRecovery}, content...)}})
	}
	expireRefusals(detector)
	var subjects []string
	for _, alarm := range detector.runtime.Alarms.List() {
		subjects = append(subjects, alarm.Subject)
	}
	require.Equal(t, []string{"party party2", "party party3"}, subjects)
}

func TestMembershipFileDoesNotAuthorizeAnUnusedRecovery(t *testing.T) {
	for name, lifetime := range map[string]time.Duration{"withdrawn": time.Hour, "expired": -time.Second} {
		t.Run(name, func(t *testing.T) {
			detector, empty := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 0)
			recovery := authorizeRecovery(approveRecovery(t, detector, 100), lifetime, nil, "party1", "party2")
			installed, err := detector.store.Membership().Latest().Apply(getRecoveryChange(recovery))
			require.NoError(t, err)
			if lifetime > 0 {
				commitAction(t, detector, buildLogReplacement())
			}
			commitChangeAt(t, detector, nil, 0)
			detector.runtime.Endpoint.ResetMembership(installed)
			require.ErrorIs(t, submitRecovery(t, detector, recovery), errRecoveryConflict)
			require.False(t, detector.isRestartRequired)

			empty.runtime.Endpoint.ResetMembership(installed)
			require.NoError(t, submitRecovery(t, empty, recovery))

			recovered := followRecovery(t, newTestForkDetector(t, "one", 3), recovery)
			countersignNewBatch(t, recovered)
			sendNotices(recovered, detector)
			require.True(t, detector.isRestartRequired, "an installed recovery that a quorum countersigned must apply")
		})
	}
}
