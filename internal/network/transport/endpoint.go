// Package transport connects nodes by mutually authenticated TLS 1.3 streams of frames.
//
// Peers are identified by the Ed25519 keys in the membership. A connection serves one named service.
// The dialer's first frame holds the protocol version, the network ID and the service name; the
// listener answers with an empty payload, or with the reason for a refusal.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	protocolVersion  uint32 = 1
	handshakeKind           = 0
	handshakeTimeout        = 5 * time.Second
	// maxPendingHandshakes bounds the memory that unauthenticated connections can hold.
	maxPendingHandshakes = 2048
	// maxConnectionsPerPeer bounds the memory that one authenticated node can hold.
	maxConnectionsPerPeer = 128
	minimumRedialDelay    = 20 * time.Millisecond
	maximumRedialDelay    = 500 * time.Millisecond
)

// Handler serves one connection, which is closed when the handler returns or ctx ends.
type Handler = func(ctx context.Context, conn *Conn) error

// Options configures an Endpoint.
type Options struct {
	PrivateKey ed25519.PrivateKey
	Membership *proof.Membership
	// PeerAddresses maps node names to addresses that replace those in the membership.
	PeerAddresses map[string]string
	// Logger may be nil.
	Logger *slog.Logger
}

// Endpoint is one node's side of all its peer connections. It is safe for concurrent use.
type Endpoint struct {
	tlsConfig     *tls.Config
	peerAddresses map[string]string
	logger        *slog.Logger
	membership    atomic.Pointer[proof.Membership] // written under mutex
	extraPeers    atomic.Pointer[[]proof.Node]     // written under mutex
	keyRefusal    atomic.Pointer[keyRefusal]
	sentBytes     atomic.Uint64
	receivedBytes atomic.Uint64

	mutex       sync.Mutex
	handlers    map[string]Handler
	connections map[proof.PublicKey]map[*Conn]struct{}
}

// NewEndpoint returns an Endpoint that can dial at once. It accepts connections during Serve.
func NewEndpoint(options Options) (*Endpoint, error) {
	endpoint := &Endpoint{
		peerAddresses: options.PeerAddresses,
		logger:        options.Logger,
		handlers:      map[string]Handler{},
		connections:   map[proof.PublicKey]map[*Conn]struct{}{},
	}
	if endpoint.logger == nil {
		endpoint.logger = slog.New(slog.DiscardHandler)
	}
	endpoint.membership.Store(options.Membership)
	var err error
	endpoint.tlsConfig, err = endpoint.newTLSConfig(options.PrivateKey)
	return endpoint, err
}

// Membership returns the newest membership that the endpoint knows.
func (endpoint *Endpoint) Membership() *proof.Membership { return endpoint.membership.Load() }

// SetMembership replaces the accepted keys and closes the connections of retired ones. It ignores a
// membership older than the current one, so a node that replays history keeps today's peers.
func (endpoint *Endpoint) SetMembership(membership *proof.Membership) {
	endpoint.updatePeers(func() {
		if isNewer(membership, endpoint.Membership()) {
			endpoint.membership.Store(membership)
		}
	})
}

// SetExtraPeers replaces the nodes that are accepted in addition to the membership. Log nodes use it
// while one of them is being replaced.
func (endpoint *Endpoint) SetExtraPeers(peers []proof.Node) {
	endpoint.updatePeers(func() { endpoint.extraPeers.Store(&peers) })
}

func (endpoint *Endpoint) updatePeers(update func()) {
	var retired []*Conn
	endpoint.mutex.Lock()
	update()
	for publicKey, connections := range endpoint.connections {
		if _, found := endpoint.findPeer(publicKey); !found {
			retired = slices.AppendSeq(retired, maps.Keys(connections))
		}
	}
	endpoint.mutex.Unlock()
	for _, conn := range retired {
		conn.Close()
	}
}

func isNewer(candidate, current *proof.Membership) bool {
	if candidate.Epoch != current.Epoch {
		return candidate.Epoch > current.Epoch
	}
	return candidate.Sequence > current.Sequence
}

// ByteCounts returns the bytes that all connections have sent and received, TLS records included.
func (endpoint *Endpoint) ByteCounts() (sent, received uint64) {
	return endpoint.sentBytes.Load(), endpoint.receivedBytes.Load()
}

// Handle registers the handler of a service, before or during Serve. Any member can connect to it, so
// the handler checks Conn.Peer if the service is restricted to a role or a party.
func (endpoint *Endpoint) Handle(service string, handler Handler) {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	endpoint.handlers[service] = handler
}

// Serve accepts connections until ctx ends, closes listener, and waits for the handlers to return.
func (endpoint *Endpoint) Serve(ctx context.Context, listener net.Listener) error {
	// Accept fails, and a second Close returns, before the first Close has released the address. A restart
	// binds that address at once, so the deferred call waits for the first.
	closeListener := sync.OnceFunc(func() { listener.Close() })
	defer closeListener()
	defer context.AfterFunc(ctx, closeListener)()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	pendingHandshakes := make(chan struct{}, maxPendingHandshakes)
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			endpoint.logger.Warn("accept peer connection", "error", err)
			time.Sleep(maximumRedialDelay)
			continue
		}
		select {
		case pendingHandshakes <- struct{}{}:
		default:
			socket.Close()
			continue
		}
		handlers.Go(func() {
			var handler Handler
			conn, err := endpoint.establish(ctx, socket, tls.Server, func(conn *Conn) (err error) {
				handler, err = endpoint.answerServiceRequest(conn)
				return err
			})
			<-pendingHandshakes
			if err == nil {
				err = conn.runHandler(ctx, handler)
			}
			endpoint.logger.Debug("inbound peer connection ended", "address", socket.RemoteAddr(), "error", err)
		})
	}
}

func (endpoint *Endpoint) answerServiceRequest(conn *Conn) (Handler, error) {
	_, request, err := conn.Receive(handshakeTimeout)
	if err != nil {
		return nil, err
	}
	handler, err := endpoint.findHandler(request)
	if err != nil {
		return nil, errors.Join(err, conn.Send(handshakeKind, []byte(err.Error())))
	}
	return handler, conn.Send(handshakeKind)
}

func (endpoint *Endpoint) findHandler(request []byte) (Handler, error) {
	reader := canon.NewReader(request)
	if version := reader.ReadUvarint32(); version != protocolVersion {
		return nil, fmt.Errorf("protocol version=%d, expected %d", version, protocolVersion)
	}
	var networkID proof.Hash
	reader.ReadInto(networkID[:])
	service := reader.ReadString()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if expected := endpoint.Membership().NetworkID; networkID != expected {
		return nil, fmt.Errorf("network ID=%s, expected %s", networkID, expected)
	}
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	if handler := endpoint.handlers[service]; handler != nil {
		return handler, nil
	}
	return nil, fmt.Errorf("service %.64q is not available", service)
}

// Dial connects to a service of peer. ctx bounds the handshake only; the caller closes the Conn.
func (endpoint *Endpoint) Dial(ctx context.Context, peer proof.Node, service string) (*Conn, error) {
	address := peer.Address
	if override, found := endpoint.peerAddresses[peer.Name]; found {
		address = override
	}
	socket, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", peer.Name, err)
	}
	conn, err := endpoint.establish(ctx, socket, tls.Client, func(conn *Conn) error {
		if conn.peer.PublicKey != peer.PublicKey {
			return fmt.Errorf("node %s answered instead", conn.peer.Name)
		}
		networkID := endpoint.Membership().NetworkID
		if err := conn.Send(handshakeKind, canon.AppendUvarint(nil, protocolVersion), networkID[:], canon.AppendString(nil, service)); err != nil {
			return err
		}
		_, refusal, err := conn.Receive(handshakeTimeout)
		if len(refusal) > 0 {
			return fmt.Errorf("refused: %.256q", refusal)
		}
		return err
	})
	if err != nil {
		endpoint.recordKeyRefusal(peer, err)
		return nil, fmt.Errorf("connect to %s at %s: %w", peer.Name, address, err)
	}
	return conn, nil
}

// Call dials a service, runs handler on the connection and closes it.
func (endpoint *Endpoint) Call(ctx context.Context, peer proof.Node, service string, handler Handler) error {
	conn, err := endpoint.Dial(ctx, peer, service)
	if err != nil {
		return err
	}
	return conn.runHandler(ctx, handler)
}

// Maintain repeats Call, with exponential backoff, until ctx ends.
func (endpoint *Endpoint) Maintain(ctx context.Context, peer proof.Node, service string, handler Handler) {
	for delay := minimumRedialDelay; ctx.Err() == nil; delay = min(2*delay, maximumRedialDelay) {
		start := time.Now()
		err := endpoint.Call(ctx, peer, service, handler)
		endpoint.logger.Debug("outbound peer connection ended", "peer", peer.Name, "service", service, "error", err)
		if time.Since(start) > maximumRedialDelay {
			delay = minimumRedialDelay
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

// establish runs the TLS handshake and then negotiateService. It closes socket if either fails.
func (endpoint *Endpoint) establish(
	ctx context.Context, socket net.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn, negotiateService func(*Conn) error,
) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	session := startTLS(countingSocket{socket, endpoint}, endpoint.tlsConfig)
	if err := session.Handshake(); err != nil {
		socket.Close()
		return nil, errors.Join(ctx.Err(), err)
	}
	conn := newConn(session)
	err := endpoint.register(conn, session.ConnectionState())
	if err == nil {
		err = negotiateService(conn)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// register identifies the peer under the mutex, so that SetMembership cannot miss the connection.
func (endpoint *Endpoint) register(conn *Conn, state tls.ConnectionState) (err error) {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	conn.peer, err = endpoint.identifyPeer(state)
	if err != nil {
		return err
	}
	connections := endpoint.connections[conn.peer.PublicKey]
	if len(connections) >= maxConnectionsPerPeer {
		return fmt.Errorf("node %s already has %d connections", conn.peer.Name, len(connections))
	}
	if connections == nil {
		connections = map[*Conn]struct{}{}
		endpoint.connections[conn.peer.PublicKey] = connections
	}
	connections[conn] = struct{}{}
	conn.onClose = func() {
		endpoint.mutex.Lock()
		defer endpoint.mutex.Unlock()
		delete(connections, conn)
	}
	return nil
}

type countingSocket struct {
	net.Conn
	endpoint *Endpoint
}

func (socket countingSocket) Read(buffer []byte) (int, error) {
	byteCount, err := socket.Conn.Read(buffer)
	socket.endpoint.receivedBytes.Add(uint64(byteCount))
	return byteCount, err
}

func (socket countingSocket) Write(buffer []byte) (int, error) {
	byteCount, err := socket.Conn.Write(buffer)
	socket.endpoint.sentBytes.Add(uint64(byteCount))
	return byteCount, err
}
