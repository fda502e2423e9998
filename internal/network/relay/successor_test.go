package relay

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func approveLogReplacement(t *testing.T, membership *proof.Membership) *proof.ConfigChange {
	replacement := &proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log2", proof.RoleLog, 0)}
	change, err := prooftest.ApproveAction(membership, proof.ConfigAction{ReplaceLogNode: replacement})
	require.NoError(t, err)
	return change
}

// commitLogReplacement ends with a batch that the new log node signs.
func commitLogReplacement(t *testing.T, store *ledger.Store) {
	ledgertest.CommitBatch(t, store, approveLogReplacement(t, store.Membership().Latest()))
	ledgertest.CommitBatch(t, store, nil, []byte("genuine"))
}

func TestLateNodePrefersTheBranchThatRetiredItsLogKeys(t *testing.T) {
	for name, test := range map[string]struct {
		forgerName                        string
		carriesReplacement, relaysGenuine bool
	}{
		"fallback source":                    {forgerName: "party1-replica2"},
		"retired log node":                   {forgerName: "log1"},
		"forged branch with the replacement": {forgerName: "party1-replica2", carriesReplacement: true},
		"source shows the genuine proof":     {forgerName: "party1-replica2", relaysGenuine: true},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			for _, name := range []string{"log1", "party1-replica2", "party1-replica3"} {
				if name != test.forgerName {
					require.NoError(t, network.listeners[name].Close())
				}
			}
			forger, honest, late := network.startServer(test.forgerName), network.startServer("party1-verifier"), network.startServer("party1-replica1")
			ledgertest.CommitBatch(t, forger.store, nil, []byte("forged"))
			if test.carriesReplacement {
				ledgertest.CommitBatch(t, forger.store, approveLogReplacement(t, late.endpoint.Membership()))
			}
			if test.relaysGenuine {
				forger.endpoint.Handle(successorServiceName, honest.server.serveSuccessor)
			}
			commitLogReplacement(t, honest.store)
			forger.startHeartbeats()

			late.startSubscriber()
			waitUntil(t, "a checkpoint arrives", func() bool { return late.store.CheckpointHeight() > 0 })
			require.Equal(t, honest.store.LastHeader(), late.store.LastHeader())
		})
	}
}

func TestNodeSurveysAgainAfterAnOutage(t *testing.T) {
	network := newTestNetwork(t)
	verifier, late := network.startServer("party1-verifier"), network.startServer("party1-replica1")
	require.NoError(t, late.recordContact(t.Context()))
	commitLogReplacement(t, verifier.store)
	late.survey.contactAt.Store(new(time.Now().Add(-minOutageDuration)))
	require.NoError(t, late.recordContact(t.Context()))
	require.NotNil(t, late.getSuccessor())
}

func TestUndeliveredSuccessorOnlyDelaysTheNode(t *testing.T) {
	network := newTestNetwork(t)
	logNode, claimant, late := network.startServer("log1"), network.startServer("party1-verifier"), network.startServer("party1-replica1")
	ledgertest.CommitBatch(t, logNode.store, nil, []byte("genuine"))
	commitLogReplacement(t, claimant.store)
	claimant.endpoint.Handle(ServiceName, func(context.Context, *transport.Conn) error { return nil })
	logNode.startHeartbeats()
	late.startSubscriber()
	waitUntil(t, "the node follows its log", func() bool { return late.isCurrentWith(logNode) })
}

func TestSignatureOfAnUnrecordedLogNodeProvesNoSuccessor(t *testing.T) {
	store := ledgertest.OpenStore(t, prooftest.NewGenesis(1, 3, 1))
	known := store.Membership().Latest()
	change := approveLogReplacement(t, known)
	approved, err := known.Apply(change)
	require.NoError(t, err)
	ledgertest.CommitBatch(t, store, nil, []byte("genuine"))
	checkpoint, header := prooftest.SignCheckpoint(approved, store.Checkpoint().LogHead), store.LastHeader()
	claim := proof.AppendHashes(canon.AppendBytes(change.Append(canon.AppendCount(checkpoint.Append(nil), 1)), header.Append(nil)), nil)
	_, err = verifySuccessor(claim, known)
	require.ErrorContains(t, err, "does not have the last change")
}

func TestLateNodeRefusesRetiredLogKeysWithoutAnHonestPeer(t *testing.T) {
	network := newTestNetwork(t)
	retired, late := network.startServer("log1"), network.startServer("party1-replica1")
	commitLogReplacement(t, ledgertest.OpenStore(t, network.genesis))
	ledgertest.CommitBatch(t, retired.store, nil, []byte("forged"))
	retired.startHeartbeats()
	late.startSubscriber()
	var violation error
	for deadline := time.Now().Add(30 * time.Second); violation == nil && time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if late.store.Height() > 0 {
			violation = errors.New("the node took the branch of the retired log key")
		}
	}
	bugtest.ExpectFailure(t, "journal/bugs/late-node-takes-retired-keys-branch.md", violation)
}
