package relay

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// signingLog is three log nodes that have only their own keys, and a first batch. All take leaderID as the leader of term 1.
type signingLog struct {
	*testNetwork
	nodes    []*testNode
	leaderID atomic.Uint32
}

func startSigningLog(t *testing.T) *signingLog {
	log := &signingLog{testNetwork: newTestNetworkWithGenesis(t, prooftest.NewGenesis(1, 2, 3))}
	require.NoError(t, log.listeners["party1-verifier"].Close())
	log.leaderID.Store(1)
	for _, member := range log.genesis.LogNodes {
		node := log.startServer(member.Name)
		node.server.config.SigningKeys = map[proof.NodeID]ed25519.PrivateKey{member.ID: prooftest.DeriveKey(member.Name)}
		node.server.config.GetLeader = func() (uint64, proof.NodeID) { return 1, proof.NodeID(log.leaderID.Load()) }
		node.running.Go(func() { _ = node.server.RunOnLogNode(node.ctx) })
		ledgertest.CommitBatch(t, node.store, nil, []byte("first"))
		log.nodes = append(log.nodes, node)
	}
	return log
}

// repeatHeartbeats makes the node publish what modify returns for its last heartbeat, as if that were new.
func (node *testNode) repeatHeartbeats(modify func(Confirmation) Confirmation) {
	last := modify(*node.server.GetHeartbeat())
	node.running.Go(func() {
		for notify.Sleep(node.ctx, 50*time.Millisecond) == nil {
			last.ConfirmedAt, last.isFromSibling = time.Now(), false
			node.server.publishConfirmation(last)
		}
	})
}

func requireStaleDespiteHeartbeats(t *testing.T, node *testNode) {
	waitUntil(t, "the node is stale", func() bool { return !node.IsFresh(node.store.Height()) })
	staleTime := time.Now()
	waitUntil(t, "more heartbeats arrive", func() bool {
		require.False(t, node.IsFresh(node.store.Height()))
		return node.GetNewestConfirmation().ConfirmedAt.After(staleTime.Add(200 * time.Millisecond))
	})
}

func TestNodeThatReachesOnlyALyingSourceBecomesStale(t *testing.T) {
	for name, modify := range map[string]func(Confirmation) Confirmation{
		"repeated": func(last Confirmation) Confirmation { return last },
		"unsigned": func(last Confirmation) Confirmation { return Confirmation{LogHead: last.LogHead} },
	} {
		for _, isSibling := range []bool{false, true} {
			t.Run(name+map[bool]string{false: " by a log node", true: " by a sibling"}[isSibling], func(t *testing.T) {
				log := startSigningLog(t)
				lying, stopHeartbeats := log.nodes[0], log.nodes[0].startHeartbeats()
				sibling, node := log.startServer("party1-replica1").startSubscriber(), log.startServer("party1-replica2").startSubscriber()
				waitUntil(t, "both are fresh", func() bool { return sibling.isCurrentWith(lying) && node.isCurrentWith(lying) })
				if stopHeartbeats(); isSibling {
					lying = sibling
				}
				lying.repeatHeartbeats(modify)
				requireStaleDespiteHeartbeats(t, node)
			})
		}
	}
}

func TestSiblingWithoutALinkToTheLogIsFresh(t *testing.T) {
	log := startSigningLog(t)
	log.nodes[0].startHeartbeats()
	log.startServer("party1-replica1").startSubscriber()
	log.addresses = map[string]string{"party1-replica1": log.addresses["party1-replica1"]}
	node := log.startServer("party1-replica2").startSubscriber()
	waitUntil(t, "the node is fresh", func() bool { return node.isCurrentWith(log.nodes[0]) })
}

func TestFollowersRefuseToSign(t *testing.T) {
	for name, applyFault := range map[string]func(*signingLog){
		"for a deposed leader": func(log *signingLog) { log.leaderID.Store(2) },
		"a height that they have passed": func(log *signingLog) {
			for _, follower := range log.nodes[1:] {
				ledgertest.CommitBatch(log.t, follower.store, nil, []byte("second"))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			log := startSigningLog(t)
			leader := log.nodes[0]
			leader.startHeartbeats()
			waitUntil(t, "a heartbeat is signed", func() bool { return leader.server.GetHeartbeat() != nil })
			applyFault(log)
			waitUntil(t, "none is signed any more", func() bool { return time.Since(leader.server.GetHeartbeat().ConfirmedAt) > MaxStaleness })
		})
	}
}

func TestEveryEditOfAnAttestationIsRefused(t *testing.T) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(1, 1, 3))
	log := network.startServer("log1")
	delete(log.server.config.SigningKeys, 99)
	ledgertest.CommitBatch(t, log.store, nil)
	var checker challenger
	own := checker.getNonce()
	log.server.challenges.bySender = map[proof.NodeID]receivedChallenge{}
	for id, received := range []challenge{own[:], make(challenge, nonceSize), make(challenge, 2*nonceSize), make(challenge, 3*nonceSize)} {
		log.server.challenges.bySender[proof.NodeID(id)] = receivedChallenge{sender: proof.Node{ID: proof.NodeID(id)}, challenge: received}
	}
	log.server.PublishHeartbeat(Heartbeat{Term: 1, Height: 1, ConfirmedAt: time.Now().Add(time.Hour)})
	published := *log.server.GetHeartbeat()
	check := func(head proof.LogHead, encoded []byte) (Confirmation, bool) {
		reader := canon.NewReader(encoded)
		received := Confirmation{LogHead: head, ConfirmedAt: published.ConfirmedAt, attestation: readAttestation(&reader)}
		if reader.Finish() != nil {
			return received, false
		}
		return checker.limitConfirmation(received, log.store.Membership())
	}
	valid := published.round.buildAttestation(0)
	encoded := valid.append(nil)
	limited, isSupported := check(published.LogHead, encoded)
	require.True(t, isSupported)
	require.Equal(t, checker.issued[0].time.Add(maxChallengeAge), limited.ConfirmedAt)

	for index := range encoded {
		edited := slices.Clone(encoded)
		edited[index] ^= 1
		_, isSupported := check(published.LogHead, edited)
		require.False(t, isSupported, "index=%d", index)
	}
	repeated, otherHead := *valid, published.LogHead
	repeated.signatures = []proof.NodeSignature{valid.signatures[0], valid.signatures[0]}
	otherHead.Term++
	for description, invalid := range map[string]struct {
		head        proof.LogHead
		attestation *attestation
	}{
		"one signature twice": {published.LogHead, &repeated}, "another node's challenge": {published.LogHead, published.round.buildAttestation(1)}, "another head": {otherHead, valid},
	} {
		_, isSupported := check(invalid.head, invalid.attestation.append(nil))
		require.False(t, isSupported, description)
	}
}
