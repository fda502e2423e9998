package relay

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// startWithUndeliveredSuccessor returns after late has failed to get batches from the only holder of a successor.
func startWithUndeliveredSuccessor(t *testing.T, network *testNetwork) (holder, late *testNode) {
	for _, name := range []string{"party1-replica3", "party1-verifier"} {
		require.NoError(t, network.listeners[name].Close())
	}
	holder, late = network.startServer("party1-replica2"), network.startServer("party1-replica1")
	commitLogReplacement(t, holder.store)
	holder.endpoint.Handle(ServiceName, func(context.Context, *transport.Conn) error { return nil })
	late.startSubscriber()
	waitUntil(t, "the connection to the holder ends", func() bool {
		pending := late.survey.pending.Load()
		return pending != nil && len(*pending) == 0
	})
	return holder, late
}

func startRetiredLog(t *testing.T, network *testNetwork) *testNode {
	retired := network.startServer("log1")
	ledgertest.CommitBatch(t, retired.store, nil, []byte("forged"))
	retired.startHeartbeats()
	return retired
}

func TestUndeliveredSuccessorStillExcludesRetiredLogKeys(t *testing.T) {
	network := newTestNetwork(t)
	retired := startRetiredLog(t, network)
	holder, late := startWithUndeliveredSuccessor(t, network)
	late.followFallbackSource(t.Context(), retired.self, false)
	require.Zero(t, late.store.Height())
	require.Zero(t, late.GetNewestConfirmation())

	holder.endpoint.Handle(ServiceName, holder.server.ServeConnection)
	waitUntil(t, "the holder's batches arrive", func() bool { return late.store.CheckpointHeight() == holder.store.Height() })
	require.Equal(t, holder.store.LastHeader(), late.store.LastHeader())
	require.Nil(t, late.getSuccessor())
}

func TestLaterEpochEndsAnUndeliveredSuccessor(t *testing.T) {
	network := newTestNetwork(t)
	startRetiredLog(t, network)
	_, late := startWithUndeliveredSuccessor(t, network)
	require.NotNil(t, late.getSuccessor())
	recovered := *late.endpoint.Membership()
	recovered.Epoch++
	late.endpoint.SetMembership(&recovered)
	require.Nil(t, late.getSuccessor())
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

func TestPrunedSiblingProvesTheSuccessorWithoutItsVerifier(t *testing.T) {
	store, err := ledger.Open(ledger.Options{
		FS: vfs.NewMem(), Directory: "/ledger", Genesis: prooftest.NewGenesis(1, 3, 1), SegmentBytes: 16 << 10, CacheBytes: 1, IsPrunable: true,
		History: func([]byte) ([]byte, error) { return nil, errors.New("connection refused") },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	server, quorumHash := &Server{store: store}, store.Membership().Latest().GetQuorumHash()
	commitLogReplacement(t, store)
	for range 300 {
		ledgertest.CommitBatch(t, store, nil, []byte("genuine"))
	}
	_, err = server.encodeSuccessor(quorumHash)
	require.NoError(t, errors.Join(err, store.SyncRepairs()))
	require.NoError(t, store.Prune(200))
	require.EqualValues(t, 199, store.PrunedHeight())

	encoded, err := server.encodeSuccessor(quorumHash)
	require.NoError(t, err)
	_, err = verifySuccessor(encoded, store.Membership().At(1))
	require.NoError(t, err)
}

func TestUnrecordedSuccessorOfASingleLogNodeHaltsNoNode(t *testing.T) {
	network := newTestNetwork(t)
	forger, restarted := network.startServer("party1-verifier"), network.startServer("party1-replica1")
	commitLogReplacement(t, forger.store) // The proof has only the signature of the approved key.
	var violation error
	if found, _ := fetchSuccessor(t.Context(), restarted.endpoint, forger.self, restarted.endpoint.Membership()); found != nil {
		violation = errors.New("the node accepted a successor that the current log node never recorded")
	}
	bugtest.ExpectFailure(t, "journal/bugs/unrecorded-successor-of-single-log-node.md", violation)
}
