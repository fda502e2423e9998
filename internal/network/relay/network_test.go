package relay

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, 5*time.Millisecond, description)
}

// testNetwork has one party with three replicas, one log node, and addresses for two more.
type testNetwork struct {
	t         *testing.T
	genesis   *proof.Genesis
	listeners map[string]net.Listener
	addresses map[string]string
}

func newTestNetwork(t *testing.T) *testNetwork {
	return newTestNetworkWithGenesis(t, prooftest.NewGenesis(1, 3, 1))
}

func newTestNetworkWithGenesis(t *testing.T, genesis *proof.Genesis) *testNetwork {
	t.Parallel()
	network := &testNetwork{t, genesis, map[string]net.Listener{}, map[string]string{}}
	for _, name := range []string{"log1", "log2", "log3", "party1-replica1", "party1-replica2", "party1-replica3", "party1-verifier", "party2-verifier"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		network.listeners[name], network.addresses[name] = listener, listener.Addr().String()
	}
	return network
}

type testNode struct {
	net.Listener
	*Subscriber
	self     proof.Node
	store    *ledger.Store
	endpoint *transport.Endpoint
	server   *Server
	evidence atomic.Pointer[proof.Evidence]
	// These delay one direction of the connections that the node has accepted.
	isInboundBlocked, isOutboundBlocked atomic.Bool

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func (network *testNetwork) startServer(name string) *testNode {
	return network.startServerWithStore(name, ledgertest.OpenStore(network.t, network.genesis))
}

func (network *testNetwork) startServerWithStore(name string, store *ledger.Store) *testNode {
	node := &testNode{Listener: network.listeners[name], store: store}
	membership := node.store.Membership().Latest()
	node.self, _ = membership.FindNodeByName(name)
	var err error
	node.endpoint, err = transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey(name), Membership: membership, PeerAddresses: network.addresses})
	require.NoError(network.t, err)
	// Every node can sign heartbeats for a majority, also as log2 after approveLogReplacement.
	keys := map[proof.NodeID]ed25519.PrivateKey{99: prooftest.DeriveKey("log2")}
	for _, logNode := range network.genesis.LogNodes {
		keys[logNode.ID] = prooftest.DeriveKey(logNode.Name)
	}
	node.server = NewServer(ServerConfig{
		Endpoint: node.endpoint, Store: node.store, Logger: slog.New(slog.DiscardHandler), IsLogNode: node.self.Role == proof.RoleLog, SigningKeys: keys,
	})
	node.ctx, node.cancel = context.WithCancel(network.t.Context())
	node.running.Go(func() { _ = node.endpoint.Serve(node.ctx, node) })
	network.t.Cleanup(node.stop)
	node.Subscriber = NewSubscriber(SubscriberConfig{
		Endpoint: node.endpoint, Store: node.store, Server: node.server, Self: node.self, Logger: slog.New(slog.DiscardHandler), OnEvidence: node.evidence.Store,
	})
	return node
}

func (node *testNode) stop() {
	node.cancel()
	node.running.Wait()
}

func (node *testNode) startSubscriber() *testNode {
	node.running.Go(func() { _ = node.Run(node.ctx) })
	return node
}

// startSources is startSubscriber without the search for fallback sources and successors.
func (node *testNode) startSources() *testNode {
	node.running.Go(func() { _ = node.sources.run(node.ctx) })
	return node
}

// startHeartbeats returns the function that stops them.
func (node *testNode) startHeartbeats() context.CancelFunc {
	ctx, cancel := context.WithCancel(node.ctx)
	node.running.Go(func() {
		for notify.Sleep(ctx, 50*time.Millisecond) == nil {
			node.server.PublishHeartbeat(Heartbeat{Term: 1, ConfirmedAt: time.Now(), Height: node.store.CheckpointHeight()})
		}
	})
	return cancel
}

func (node *testNode) getSourceName() string {
	_, name := node.GetSource()
	return name
}

func (node *testNode) isCurrentWith(source *testNode) bool {
	return node.store.CheckpointHeight() == source.store.CheckpointHeight() && node.IsFresh(node.store.Height())
}

func (node *testNode) Accept() (net.Conn, error) {
	conn, err := node.Listener.Accept()
	return blockableConn{conn, node}, err
}

type blockableConn struct {
	net.Conn
	node *testNode
}

func (conn blockableConn) waitWhile(isBlocked *atomic.Bool) {
	for isBlocked.Load() && conn.node.ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

func (conn blockableConn) Read(buffer []byte) (int, error) {
	defer conn.waitWhile(&conn.node.isInboundBlocked)
	return conn.Conn.Read(buffer)
}

func (conn blockableConn) Write(buffer []byte) (int, error) {
	conn.waitWhile(&conn.node.isOutboundBlocked)
	return conn.Conn.Write(buffer)
}
