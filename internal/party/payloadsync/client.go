package payloadsync

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A peer has replyTimeout to answer, and after waveDelay more peers are asked. Both grow by a second per minBytesPerSecond.
	replyTimeout, waveDelay = 5 * time.Second, 250 * time.Millisecond
	minBytesPerSecond       = 1 << 20
	maxIdleConnections      = 16
)

// client fetches payloads from untrusted peers. It is safe for concurrent use.
type client struct {
	endpoint *transport.Endpoint
	self     proof.Node
	// preferredPeer is the proof.NodeID of the last peer that had all of a request.
	preferredPeer atomic.Uint32
	fetchedBytes  atomic.Uint64

	mutex    sync.Mutex
	idle     []*transport.Conn
	isClosed bool
}

// listPeers returns the party's other nodes, the log nodes and the other verifiers. A verifier gets what its own siblings have.
func (client *client) listPeers() []proof.Node {
	var siblings, logNodes, verifiers []proof.Node
	for peer := range client.endpoint.Membership().Nodes() {
		switch {
		case peer.Role == proof.RoleLog:
			logNodes = append(logNodes, peer)
		case peer.Role == proof.RoleVerifier && peer.Party != client.self.Party:
			verifiers = append(verifiers, peer)
		}
	}
	if client.self.Role != proof.RoleLog {
		siblings = client.endpoint.ListPartyNodes(client.self.Party)
	}
	rand.Shuffle(len(verifiers), func(i, j int) { verifiers[i], verifiers[j] = verifiers[j], verifiers[i] })
	peers := slices.DeleteFunc(slices.Concat(siblings, logNodes, verifiers), func(peer proof.Node) bool { return peer.ID == client.self.ID })
	if index := slices.IndexFunc(peers, func(peer proof.Node) bool { return uint32(peer.ID) == client.preferredPeer.Load() }); index > 0 {
		peers = slices.Concat(peers[index:index+1], peers[:index], peers[index+1:])
	}
	return peers
}

// fetchResult has a payload for each reference, which is present, missing, or erased if a peer claims that and none has it.
type fetchResult struct {
	payloads []payload.Payload
	// isConclusive says that most verifiers have answered, this node included.
	isConclusive bool
}

func (result *fetchResult) listMissing() (references []payload.Reference, indexes []int) {
	for index := range result.payloads {
		if result.payloads[index].State != payload.StatePresent {
			references, indexes = append(references, result.payloads[index].Reference), append(indexes, index)
		}
	}
	return references, indexes
}

type peerReply struct {
	peer proof.Node
	// payloads is nil after a failure. indexes are their indexes in the fetchResult.
	payloads []payload.Payload
	indexes  []int
}

func estimateTransferTime(references []payload.Reference) (duration time.Duration) {
	for _, reference := range references {
		duration += time.Duration(reference.Length) * time.Second / minBytesPerSecond
	}
	return duration
}

// fetchPayloads asks the peers in waves of doubling size, so that silent ones cost little time. references must fit in one request.
func (client *client) fetchPayloads(ctx context.Context, references []payload.Reference) (result fetchResult) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, reference := range references {
		result.payloads = append(result.payloads, payload.Payload{Reference: reference, State: payload.StateMissing})
	}
	transferTime, peers := estimateTransferTime(references), client.listPeers()
	replies, pendingCount, waveLength, verifierCount := make(chan peerReply, len(peers)), 0, 1, 0
	if client.self.Role == proof.RoleVerifier {
		verifierCount++
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for missing, indexes := result.listMissing(); len(missing) > 0 && pendingCount+len(peers) > 0; missing, indexes = result.listMissing() {
		select {
		case <-ctx.Done():
			return result
		case <-timer.C:
			count := min(waveLength, len(peers))
			for _, peer := range peers[:count] {
				requests.Go(func() {
					replies <- peerReply{peer, client.requestPayloads(ctx, peer, missing, replyTimeout+transferTime), indexes}
				})
			}
			if peers, pendingCount, waveLength = peers[count:], pendingCount+count, 2*waveLength; len(peers) > 0 {
				timer.Reset(waveDelay + transferTime)
			}
		case reply := <-replies:
			client.addReply(&result, reply)
			if reply.payloads != nil && reply.peer.Role == proof.RoleVerifier {
				verifierCount++
			}
			if pendingCount--; pendingCount == 0 {
				timer.Reset(0)
			}
		}
	}
	result.isConclusive = 2*verifierCount > len(client.endpoint.Membership().ListNodes(proof.RoleVerifier))
	return result
}

func (client *client) addReply(result *fetchResult, reply peerReply) {
	hasAll := reply.payloads != nil
	for index, received := range reply.payloads {
		client.fetchedBytes.Add(uint64(len(received.Content)))
		known := &result.payloads[reply.indexes[index]]
		if received.State == payload.StatePresent || received.State == payload.StateErased && known.State != payload.StatePresent {
			*known = received
		}
		hasAll = hasAll && received.State == payload.StatePresent
	}
	// Another party could answer just in time, and so slow every later fetch.
	if hasAll && (reply.peer.Party == client.self.Party || reply.peer.Role == proof.RoleLog) {
		client.preferredPeer.Store(uint32(reply.peer.ID))
	}
}

// requestPayloads returns nil unless peer sends a valid reply.
func (client *client) requestPayloads(ctx context.Context, peer proof.Node, references []payload.Reference, timeout time.Duration) []payload.Payload {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The peer may have closed an idle connection.
	if conn := client.takeConnection(peer); conn != nil {
		if payloads := client.exchange(ctx, conn, references); payloads != nil {
			return payloads
		}
	}
	conn, err := client.endpoint.Dial(ctx, peer, Service)
	if err != nil {
		return nil
	}
	return client.exchange(ctx, conn, references)
}

// exchange closes conn after a failure, and otherwise keeps it for a later request.
func (client *client) exchange(ctx context.Context, conn *transport.Conn, references []payload.Reference) (payloads []payload.Payload) {
	stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
	var reply []byte
	err := conn.Send(frameRequest, EncodeRequest(references))
	if err == nil {
		_, reply, err = conn.Receive(0)
	}
	if err == nil {
		payloads, err = DecodeReply(reply, references)
	}
	if !stopClosing() || err != nil {
		conn.Close()
		return nil
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.idle = append(client.idle, conn); len(client.idle) > maxIdleConnections || client.isClosed {
		client.idle[0].Close()
		client.idle = slices.Delete(client.idle, 0, 1)
	}
	return payloads
}

func (client *client) takeConnection(peer proof.Node) *transport.Conn {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	for index, conn := range slices.Backward(client.idle) {
		if conn.Peer().PublicKey == peer.PublicKey {
			client.idle = slices.Delete(client.idle, index, index+1)
			return conn
		}
	}
	return nil
}

func (client *client) close() {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	for _, conn := range client.idle {
		conn.Close()
	}
	client.idle, client.isClosed = nil, true
}
