package integrity

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// commitVerifierKey gives the verifier of party2 the key keyName.
func commitVerifierKey(t *testing.T, detector *ForkDetector, keyName string) {
	nodes := slices.Clone(detector.store.Membership().Latest().Parties[1].Nodes)
	// prooftest signs with the key that a node's name derives.
	nodes[1].Name, nodes[1].PublicKey = keyName, proof.GetPublicKey(prooftest.DeriveKey(keyName))
	commitAction(t, detector, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 2, Nodes: nodes}})
}

// deliverExpiredRecovery countersigns a recovery on the ledger of sender, and reports whether receiver follows it after its expiry.
func deliverExpiredRecovery(t *testing.T, sender, receiver *ForkDetector, recovery Recovery, changeKeys func(*ForkDetector)) bool {
	sender = followRecovery(t, sender, authorizeRecovery(recovery, time.Hour, nil, "party1", "party3"))
	changeKeys(sender)
	countersignNewBatch(t, sender)
	advanceClocks(2*time.Hour, receiver)
	sendNotices(sender, receiver)
	return receiver.isRestartRequired
}

func TestRetiredVerifierKeyDoesNotReviveAnExpiredRecovery(t *testing.T) {
	for name, test := range map[string]struct {
		ownKeys, senderKeys []string
		isFollowed          bool
	}{
		"retired genesis key":     {[]string{"second"}, nil, false},
		"retired rotated key":     {[]string{"second", "third"}, []string{"second"}, false},
		"current key":             {[]string{"second"}, []string{"second"}, true},
		"repeated rotation":       {[]string{"second"}, []string{"other"}, true},
		"rotation that it missed": {nil, []string{"second"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 4)
			for _, keyName := range test.ownKeys {
				commitVerifierKey(t, receiver, keyName)
			}
			require.Equal(t, test.isFollowed, deliverExpiredRecovery(t, sender, receiver, approveRecovery(t, sender, 100), func(sender *ForkDetector) {
				for _, keyName := range test.senderKeys {
					commitVerifierKey(t, sender, keyName)
				}
			}))
		})
	}
}

func TestRetiredAdminKeyDoesNotReviveAnExpiredRecovery(t *testing.T) {
	sender, receiver := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
	commitVerifierKey(t, sender, "forged")
	successor := prooftest.DeriveKey("successor")
	for _, detector := range []*ForkDetector{sender, receiver} {
		commitAction(t, detector, proof.ConfigAction{SetAdminKey: &proof.PartyAdminKey{Party: 2, AdminKey: proof.GetPublicKey(successor)}})
	}
	commitChangeAt(t, receiver, nil, 0)
	commitChangeAt(t, receiver, nil, 0)
	checkpoint, membership := sender.store.Checkpoint(), sender.store.Membership().Latest()
	change, err := membership.Propose(proof.ConfigAction{ChangeBranch: &proof.ForkRecovery{
		SurvivingHeight: checkpoint.Height, SurvivingRoot: checkpoint.Root, LogNodes: []proof.Node{prooftest.NewNode(100, "log100", proof.RoleLog, 0)},
	}})
	require.NoError(t, err)
	change.Approve(membership.GetSigningID(), 1, prooftest.DeriveKey("party1"))
	change.Approve(membership.GetSigningID(), 2, successor)
	require.False(t, deliverExpiredRecovery(t, sender, receiver, Recovery{Chain: append(getQuorumChain(sender), *change)}, func(*ForkDetector) {}))
}

func TestPostdatedStatementDoesNotReviveAnExpiredAuthorization(t *testing.T) {
	minority, majority := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
	first, second := approveRecovery(t, minority, 100), approveRecovery(t, minority, 101)
	minority = followRecovery(t, minority, first)
	commitChangeAt(t, minority, nil, proof.NewTimestamp(time.Now().Add(1000*time.Hour)))
	countersignHeight(t, minority, minority.store.Height())
	majority = followRecovery(t, majority, authorizeRecovery(second, time.Hour, first.Chain, "party1", "party2"))
	countersignNewBatch(t, majority)
	require.NoError(t, submitRecovery(t, minority, authorizeRecovery(first, time.Hour, second.Chain, "party1", "party2")))

	advanceClocks(2*time.Hour, majority)
	commitChangeAt(t, majority, nil, proof.NewTimestamp(majority.runtime.Now()))
	sendNotices(minority, majority)
	require.False(t, majority.isRestartRequired)
}

func TestStatementOfRetiredKeysDoesNotDisplaceARecoverysConfirmation(t *testing.T) {
	forger, honest, late := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 4)
	recovery := authorizeRecovery(approveRecovery(t, honest, 100), time.Hour, nil, "party1", "party2")
	forger, honest = followRecovery(t, forger, recovery), followRecovery(t, honest, recovery)
	commitVerifierKey(t, honest, "second")
	commitVerifierKey(t, late, "second")
	countersignNewBatch(t, forger)
	sendNotices(forger, honest)
	countersignNewBatch(t, honest)

	advanceClocks(2*time.Hour, late)
	sendNotices(honest, late)
	require.True(t, late.isRestartRequired)
}
