package relay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// On signingServiceName the leader sends a heartbeatClaim, and a follower replies with its signature or, to refuse, with nothing.
const (
	signingServiceName      = "relay-heartbeat/1"
	frameSigning       byte = 1
	// maxPendingRounds unanswered claims end the connection to a follower.
	maxPendingRounds = 16
	// A follower signs no heartbeat below the checkpoint that it had between one and two times heightSampleInterval ago.
	heightSampleInterval = 250 * time.Millisecond
	// signingIdleTimeout without a heartbeat ends a former leader's connections.
	signingIdleTimeout = 5 * time.Second
)

// Heartbeat is a log leader's assertion that no checkpoint above Height existed at ConfirmedAt.
type Heartbeat struct {
	Term   uint64
	Height proof.Height
	// ConfirmedAt is a reading of time.Now from before the leader sent the messages that a quorum
	// then acknowledged.
	ConfirmedAt time.Time
}

// challengeTable has the newest challenge of each node that polls a server. The zero value is ready for use.
type challengeTable struct {
	mutex    sync.Mutex
	bySender map[proof.NodeID]receivedChallenge
}

type receivedChallenge struct {
	sender    proof.Node
	challenge challenge
	conn      *transport.Conn
}

func (table *challengeTable) setChallenge(conn *transport.Conn, received challenge) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.bySender == nil {
		table.bySender = map[proof.NodeID]receivedChallenge{}
	}
	table.bySender[conn.Peer().ID] = receivedChallenge{conn.Peer(), received, conn}
}

func (table *challengeTable) removeChallenge(conn *transport.Conn) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.bySender[conn.Peer().ID].conn == conn {
		delete(table.bySender, conn.Peer().ID)
	}
}

func (table *challengeTable) listNewest() []receivedChallenge {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return slices.Collect(maps.Values(table.bySender))
}

// signingRound collects the signatures for one heartbeat.
type signingRound struct {
	heartbeatClaim
	confirmedAt time.Time
	memberships []*proof.Membership
	// challenges are the leaves of tree.
	challenges []receivedChallenge
	tree       *merkle.Tree
	// signatures is guarded by heartbeatSigning.mutex until it has a majority, and does not change after that.
	signatures []proof.NodeSignature
}

// buildAttestation returns nil if the round has no challenge of subscriber.
func (round *signingRound) buildAttestation(subscriber proof.NodeID) *attestation {
	index := slices.IndexFunc(round.challenges, func(received receivedChallenge) bool { return received.sender.ID == subscriber })
	if index < 0 {
		return nil
	}
	return &attestation{round.challenges[index].challenge, uint64(index), round.tree.Size(), round.tree.AppendPath(nil, uint64(index)), round.signatures}
}

func (round *signingRound) isComplete() bool {
	return hasMajority(round.memberships, round.signatures, func(proof.Node, proof.Signature) bool { return true })
}

// heartbeatSigning is a log node's part in the signing of heartbeats.
type heartbeatSigning struct {
	// rounds passes the leader's incomplete rounds to RunOnLogNode.
	rounds chan *signingRound
	// settledHeight is the older sample of the node's checkpoint height.
	settledHeight atomic.Uint64
	mutex         sync.Mutex
}

// PublishHeartbeat sends heartbeat to all subscribers, once it has the signatures that the format version requires. The
// leader calls it every 200 ms, once it has a checkpoint of its own term. It does not block.
func (server *Server) PublishHeartbeat(heartbeat Heartbeat) {
	root, err := server.store.RootAt(heartbeat.Height)
	if err != nil {
		server.logger.Warn("publish heartbeat", "error", err)
		return
	}
	history := server.store.Membership()
	head := proof.LogHead{Epoch: history.At(heartbeat.Height).Epoch, Term: heartbeat.Term, Height: heartbeat.Height, Root: root}
	if !history.At(head.Height + 1).Rules().HasSignedHeartbeats() {
		server.publishConfirmation(Confirmation{LogHead: head, ConfirmedAt: heartbeat.ConfirmedAt})
		return
	}
	round := &signingRound{confirmedAt: heartbeat.ConfirmedAt, memberships: listSigningMemberships(history, head.Height), challenges: server.challenges.listNewest()}
	round.head = head
	if server.config.Endpoint == nil || server.config.GetLeader == nil {
		server.startRound(round)
		return
	}
	select {
	case server.signing.rounds <- round: // The caller is on the commit path, and the tree takes some hundred hashes.
	default:
	}
}

// startRound builds the round's tree and adds the server's own signatures.
func (server *Server) startRound(round *signingRound) {
	round.tree = &merkle.Tree{}
	for _, received := range round.challenges {
		round.tree.Append(merkle.HashLeaf(received.challenge))
	}
	round.challengeRoot = round.tree.Root()
	for signer, privateKey := range server.config.SigningKeys {
		server.addSignature(round, proof.NodeSignature{Node: signer, Signature: server.signClaim(round.heartbeatClaim, privateKey)})
	}
}

func (server *Server) signClaim(claim heartbeatClaim, privateKey ed25519.PrivateKey) proof.Signature {
	return proof.Signature(ed25519.Sign(privateKey, claim.buildMessage(server.store.Membership().Latest().NetworkID)))
}

// addSignature publishes the heartbeat when signature completes its majority.
func (server *Server) addSignature(round *signingRound, signature proof.NodeSignature) {
	server.signing.mutex.Lock()
	defer server.signing.mutex.Unlock()
	if round.isComplete() {
		return
	}
	round.signatures = append(round.signatures, signature)
	if previous := server.heartbeat.Load(); round.isComplete() && (previous == nil || !round.confirmedAt.Before(previous.ConfirmedAt)) {
		server.publishConfirmation(Confirmation{LogHead: round.head, ConfirmedAt: round.confirmedAt, round: round})
	}
}

// RunOnLogNode does a log node's background work until ctx ends. It collects the followers' signatures while the node leads, signs
// for the leader otherwise, and measures the node's timers.
func (server *Server) RunOnLogNode(ctx context.Context) error {
	type follower struct {
		rounds chan *signingRound
		stop   context.CancelFunc
		// usedAt is the time of the last round that needed it.
		usedAt time.Time
	}
	followers, endpoint := map[proof.Node]*follower{}, server.config.Endpoint
	var running sync.WaitGroup
	defer running.Wait()
	ticker, sampledHeight := time.NewTicker(heightSampleInterval), server.store.CheckpointHeight()
	defer ticker.Stop()
	server.signing.settledHeight.Store(uint64(sampledHeight))
	endpoint.Handle(signingServiceName, server.serveSigning)
	running.Go(func() { server.measureLateness(ctx) })
	for {
		select {
		case round := <-server.signing.rounds:
			server.startRound(round)
			for _, peer := range server.listOtherSigners(round) {
				if followers[peer] == nil {
					peerContext, stop := context.WithCancel(ctx)
					rounds := make(chan *signingRound, 1)
					followers[peer] = &follower{rounds: rounds, stop: stop}
					running.Go(func() {
						defer stop()
						endpoint.Maintain(peerContext, peer, signingServiceName, func(ctx context.Context, conn *transport.Conn) error {
							return server.requestSignatures(ctx, conn, rounds)
						})
					})
				}
				followers[peer].usedAt = time.Now()
				select {
				case <-followers[peer].rounds: // The follower is unreachable, and needs only the newest round.
				default:
				}
				followers[peer].rounds <- round
			}
		case <-ticker.C:
			server.signing.settledHeight.Store(uint64(sampledHeight))
			sampledHeight = server.store.CheckpointHeight()
			for peer, idle := range followers {
				if time.Since(idle.usedAt) > signingIdleTimeout {
					idle.stop()
					delete(followers, peer)
				}
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (server *Server) listOtherSigners(round *signingRound) (peers []proof.Node) {
	for _, membership := range round.memberships {
		for _, peer := range membership.LogNodes {
			if server.config.SigningKeys[peer.ID] == nil && !slices.Contains(peers, peer) {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}

// requestSignatures does not wait for a reply before the next request, so that all followers sign the same rounds.
func (server *Server) requestSignatures(ctx context.Context, conn *transport.Conn, rounds <-chan *signingRound) error {
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	pending := make(chan *signingRound, maxPendingRounds)
	group.Go(func() error {
		for {
			select {
			case round := <-rounds:
				if len(pending) == maxPendingRounds {
					return fmt.Errorf("%d heartbeats are unanswered", maxPendingRounds)
				}
				pending <- round
				if err := conn.Send(frameSigning, round.append(nil)); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	group.Go(func() error {
		for signer := conn.Peer(); ; {
			_, reply, err := conn.Receive(0)
			if err != nil {
				return err
			} else if len(pending) == 0 {
				return errors.New("a signature answers no heartbeat")
			}
			round := <-pending
			server.signing.mutex.Lock()
			isNeeded := len(reply) == len(proof.Signature{}) && !round.isComplete()
			server.signing.mutex.Unlock()
			if isNeeded && round.isSignedBy(round.memberships[0].NetworkID, signer, proof.Signature(reply)) {
				server.addSignature(round, proof.NodeSignature{Node: signer.ID, Signature: proof.Signature(reply)})
			}
		}
	})
	return group.Wait()
}

// serveSigning signs only for the leader of this node's term, and no height that this node has long passed.
func (server *Server) serveSigning(_ context.Context, conn *transport.Conn) error {
	for {
		_, request, err := conn.Receive(2 * signingIdleTimeout)
		if err != nil {
			return err
		}
		reader := canon.NewReader(request)
		claim := heartbeatClaim{proof.ReadLogHead(&reader), proof.ReadHash(&reader)}
		if err := reader.Finish(); err != nil {
			return err
		}
		var reply []byte
		term, leader := server.config.GetLeader()
		if conn.Peer().Role == proof.RoleLog && conn.Peer().ID == leader && claim.head.Term == term && uint64(claim.head.Height) >= server.signing.settledHeight.Load() {
			for _, privateKey := range server.config.SigningKeys {
				signature := server.signClaim(claim, privateKey)
				reply = signature[:]
			}
		}
		if err := conn.Send(frameSigning, reply); err != nil {
			return err
		}
	}
}

// GetHeartbeat returns the last heartbeat that the server published, or nil.
func (server *Server) GetHeartbeat() *Confirmation { return server.heartbeat.Load() }

func (server *Server) publishConfirmation(confirmation Confirmation) {
	server.heartbeat.Store(&confirmation)
	if !confirmation.isFromSibling {
		server.directHeartbeat.Store(&confirmation)
	}
	server.heartbeatChanges.Broadcast()
}
