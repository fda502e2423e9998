package integrity

import (
	"context"
	"crypto/sha256"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// newComparedLedger returns a ledger with one batch per action, and then batchCount batches that each hold body.
func newComparedLedger(t *testing.T, body string, batchCount int, actions ...proof.ConfigAction) *ledger.Store {
	return fillLedger(t, ledgertest.OpenStore(t, prooftest.NewGenesis(3, 1, 3)), body, batchCount, actions...)
}

func fillLedger(t *testing.T, store *ledger.Store, body string, batchCount int, actions ...proof.ConfigAction) *ledger.Store {
	for _, action := range actions {
		change, err := prooftest.ApproveAction(store.Membership().Latest(), action)
		require.NoError(t, err)
		ledgertest.CommitBatch(t, store, change)
	}
	for range batchCount {
		ledgertest.CommitBatch(t, store, nil, []byte(body))
	}
	return store
}

func editParty3Nodes(edit func(nodes []proof.Node) []proof.Node) proof.ConfigAction {
	return proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 3, Nodes: edit(prooftest.NewGenesis(3, 1, 3).Parties[2].Nodes)}}
}

var (
	rotateVerifierKey = editParty3Nodes(func(nodes []proof.Node) []proof.Node {
		nodes[1].PublicKey = proof.GetPublicKey(prooftest.DeriveKey("rotated"))
		return nodes
	})
	addVerifier = editParty3Nodes(func(nodes []proof.Node) []proof.Node {
		return append(nodes, prooftest.NewNode(prooftest.GetPartyNodeID(3, 0), "added", proof.RoleVerifier, 3))
	})
	admitParty     = proof.ConfigAction{AdmitParty: new(prooftest.NewParty(4, 60, 1))}
	removeParty    = proof.ConfigAction{RemoveParty: new(proof.PartyID(3))}
	replaceLogNode = proof.ConfigAction{ReplaceLogNode: &proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log4", proof.RoleLog, 0)}}
)

// startComparer serves comparisons of store with the key keyName. Its runtime.Self has the listening address.
func startComparer(t *testing.T, keyName string, store *ledger.Store, peerAddresses map[string]string) *Comparer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	detector := openTestDetector(t, prooftest.NewGenesis(3, 1, 3), store, keyName, peerAddresses)
	detector.runtime.Self.Address = listener.Addr().String()
	var serving sync.WaitGroup
	serving.Go(func() { _ = detector.runtime.Endpoint.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return NewComparer(detector)
}

func TestComparisonProvesAForkDespiteDifferentNodeKeys(t *testing.T) {
	for name, test := range map[string]struct {
		ownActions, foreignActions []proof.ConfigAction
		foreignKeyName             string
	}{
		"rotated key":                {nil, []proof.ConfigAction{rotateVerifierKey}, "rotated"},
		"added verifier":             {nil, []proof.ConfigAction{addVerifier}, "added"},
		"admitted party":             {nil, []proof.ConfigAction{admitParty}, "party4-verifier"},
		"removed party":              {[]proof.ConfigAction{removeParty}, nil, "party3-verifier"},
		"conflicting quorum changes": {[]proof.ConfigAction{removeParty}, []proof.ConfigAction{admitParty}, "party4-verifier"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, foreignBatchCount := range []int{2, 8} {
				for dialerIndex := range 2 {
					comparers := []*Comparer{
						startComparer(t, "party1-verifier", newComparedLedger(t, "own", 5, test.ownActions...), nil),
						startComparer(t, test.foreignKeyName, newComparedLedger(t, "foreign", foreignBatchCount, test.foreignActions...), nil),
					}
					require.NoError(t, comparers[dialerIndex].compareWithPeer(t.Context(), comparers[1-dialerIndex].runtime.Self))
					for _, comparer := range comparers {
						require.Equal(t, []alarmstore.Kind{alarmstore.KindFork}, listAlarmKinds(comparer.detector))
						require.True(t, comparer.detector.IsForked())
						require.Same(t, comparer.store.Membership().Latest(), comparer.runtime.Endpoint.Membership())
					}
				}
			}
		})
	}
}

func TestCheckpointOfUnknownLogKeysStartsAComparison(t *testing.T) {
	shorter := startComparer(t, "party3-verifier", newComparedLedger(t, "foreign", 2, replaceLogNode), nil)
	peer := shorter.runtime.Self
	longer := startComparer(t, "party1-verifier", newComparedLedger(t, "own", 5), map[string]string{peer.Name: peer.Address})
	var running sync.WaitGroup
	running.Go(func() { _ = longer.Run(t.Context()) })
	t.Cleanup(running.Wait)

	longer.detector.AcceptReport(peer, shorter.detector.NewReporter(proof.Node{}).BuildReport())
	require.Eventually(t, func() bool {
		return len(listAlarmKinds(longer.detector)) > 0 && len(listAlarmKinds(shorter.detector)) > 0
	}, 30*time.Second, 10*time.Millisecond)
	// For the node that replaced the log node, a retired key signed the other branch.
	require.Equal(t, []alarmstore.Kind{alarmstore.KindRetiredKeyFork}, listAlarmKinds(shorter.detector))
	require.False(t, shorter.detector.IsForked())
	require.True(t, longer.detector.IsForked())
}

func TestUnrecordedLogKeyAloneStopsNoWrites(t *testing.T) {
	own, forged := ledgertest.OpenStore(t, newVersion3Genesis()), ledgertest.OpenStore(t, newVersion3Genesis())
	member := startComparer(t, "party1-verifier", fillLedger(t, own, "own", 5), nil)
	approved := startComparer(t, "log4", fillLedger(t, forged, "forged", 2, replaceLogNode), nil)
	require.NoError(t, approved.compareWithPeer(t.Context(), member.runtime.Self))
	require.Equal(t, []alarmstore.Kind{alarmstore.KindRetiredKeyFork}, listAlarmKinds(member.detector))
	require.False(t, member.detector.IsForked())
}

func TestComparisonWithALaggingNodeRaisesNoAlarm(t *testing.T) {
	lagging := startComparer(t, "party1-verifier", newComparedLedger(t, "", 0, admitParty), nil)
	current := startComparer(t, "rotated", newComparedLedger(t, "own", 3, admitParty, rotateVerifierKey, replaceLogNode), nil)
	var aheadHeight proof.Height
	lagging.SetCheckpointAheadHandler(func(checkpoint *proof.CheckpointProof) { aheadHeight = checkpoint.Height })
	require.NoError(t, lagging.compareWithPeer(t.Context(), current.runtime.Self))
	require.Equal(t, current.store.Height(), aheadHeight)
	require.Empty(t, slices.Concat(listAlarmKinds(lagging.detector), listAlarmKinds(current.detector)))
}

func TestRetiredKeysNeitherRaiseAnAlarmNorGetEvidence(t *testing.T) {
	current := startComparer(t, "party1-verifier", newComparedLedger(t, "own", 5, removeParty, replaceLogNode), nil)
	retired := startComparer(t, "party3-verifier", newComparedLedger(t, "forged", 3), nil)
	require.NoError(t, retired.compareWithPeer(t.Context(), current.runtime.Self))
	require.NotEmpty(t, retired.listNotices(), "the retired node offers evidence that the retired log key signed")
	require.Empty(t, listAlarmKinds(current.detector))

	current.detector.CheckCheckpoint(newComparedLedger(t, "foreign", 2, removeParty, replaceLogNode).Checkpoint())
	require.NotEmpty(t, current.listNotices())
	require.NoError(t, retired.compareWithPeer(t.Context(), current.runtime.Self))
	require.Empty(t, retired.noticeResults)

	replica := startComparer(t, "party2-replica1", current.store, nil)
	require.NoError(t, replica.compareWithPeer(t.Context(), current.runtime.Self))
	require.True(t, replica.detector.IsForked(), "a member gets the evidence")
}

func TestKeyOfNoChainGetsNoReply(t *testing.T) {
	member := startComparer(t, "party1-verifier", newComparedLedger(t, "own", 5), nil)
	unknown := startComparer(t, "unknown", newComparedLedger(t, "own", 5, rotateVerifierKey), nil)
	keyProof := appendKeyChanges(nil, proof.KeyChanges{*unknown.store.Membership().Changes()[0].Change})
	require.NoError(t, unknown.runtime.Endpoint.CallOpen(t.Context(), member.runtime.Self, comparisonService, func(_ context.Context, conn *transport.Conn) error {
		require.NoError(t, conn.Send(comparisonFrame, keyProof))
		_, _, err := conn.Receive(time.Minute)
		require.Error(t, err)
		return nil
	}))
}

func TestComparisonOffersStatementsToAKeyOfAnotherBranch(t *testing.T) {
	surviving := startComparer(t, "party1-verifier", newComparedLedger(t, "own", 5, removeParty), nil)
	abandoned := startComparer(t, "rotated", newComparedLedger(t, "foreign", 2, rotateVerifierKey), nil)
	surviving.detector.addNotice(noticeStatement, []byte("{}"))
	surviving.detector.addNotice(noticeAnchor, []byte("{}"))
	require.NoError(t, abandoned.compareWithPeer(t.Context(), surviving.runtime.Self))
	require.Equal(t, map[proof.Hash]bool{sha256.Sum256(surviving.listNotices()[0]): false}, abandoned.noticeResults,
		"the detector got the empty statement, refused it, and got neither evidence nor another party's anchor")
}
