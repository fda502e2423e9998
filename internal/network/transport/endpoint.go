// Package transport connects nodes by mutually authenticated TLS 1.3 streams of frames.
//
// Peers are identified by the Ed25519 keys in the membership; only an open service admits other keys.
// A connection serves one named service.
// The dialer's first frame holds the protocol version, the branch or network ID and the service name; the
// listener answers with an empty payload, or with the reason for a refusal.
package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/descriptors"
	"github.com/vinterhall/vinterdb/internal/base/tcp"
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
	// PeerAddresses maps node names, or PARTY/NODE, to addresses that replace those in the membership.
	PeerAddresses map[string]string
	// Sockets and Logger may be nil.
	Sockets tcp.Stack
	Logger  *slog.Logger
	// OnReceive, if set, sees the payload of each received frame. It must not retain it.
	OnReceive func(payload []byte)
}

// Endpoint is one node's side of all its peer connections. It is safe for concurrent use.
type Endpoint struct {
	tlsConfig     *tls.Config
	peerAddresses map[string]string
	sockets       tcp.Stack
	onReceive     func([]byte)
	logger        *slog.Logger
	membership    atomic.Pointer[proof.Membership] // written under mutex
	extraPeers    atomic.Pointer[[]proof.Node]     // written under mutex
	keyRefusal    atomic.Pointer[keyRefusal]
	sentBytes     atomic.Uint64
	receivedBytes atomic.Uint64
	onKeyMismatch atomic.Pointer[func(proof.Node)]
	openSessions  openSessionLimiter
	tunnelStates  sync.Map // of proof.NodeID to tunnelState
	isLogNode     bool

	mutex       sync.Mutex
	handlers    map[serviceKey]Handler
	connections map[proof.PublicKey]map[*Conn]struct{}
}

type serviceKey struct {
	name   string
	isOpen bool
}

// NewEndpoint returns an Endpoint that can dial at once. It accepts connections during Serve.
func NewEndpoint(options Options) (*Endpoint, error) {
	endpoint := &Endpoint{
		peerAddresses: options.PeerAddresses,
		sockets:       options.Sockets,
		onReceive:     options.OnReceive,
		logger:        options.Logger,
		handlers:      map[serviceKey]Handler{},
		openSessions:  openSessionLimiter{countsBySource: map[string]int{}},
		connections:   map[proof.PublicKey]map[*Conn]struct{}{},
	}
	if endpoint.logger == nil {
		endpoint.logger = slog.New(slog.DiscardHandler)
	}
	endpoint.membership.Store(options.Membership)
	self, _ := options.Membership.FindNodeByKey(proof.GetPublicKey(options.PrivateKey))
	endpoint.isLogNode = self.Role == proof.RoleLog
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

// SetPartyMembership is SetMembership with the latest one of history, for a node of party. If history has removed
// that party, its last nodes stay each other's peers, because its replica nodes read pruned history from its verifier.
func (endpoint *Endpoint) SetPartyMembership(history *proof.MembershipHistory, party proof.PartyID) {
	for _, applied := range history.Changes() {
		if removed := applied.Change.Action.RemoveParty; removed != nil && *removed == party {
			last, _ := history.At(applied.Height).FindParty(party)
			endpoint.SetExtraPeers(last.Nodes)
		}
	}
	endpoint.SetMembership(history.Latest())
}

// ListPartyNodes returns the nodes of party whose keys the endpoint accepts. The caller owns the slice.
func (endpoint *Endpoint) ListPartyNodes(party proof.PartyID) []proof.Node {
	member, found := endpoint.Membership().FindParty(party)
	if extraPeers := endpoint.extraPeers.Load(); !found && extraPeers != nil {
		return slices.DeleteFunc(slices.Clone(*extraPeers), func(peer proof.Node) bool { return peer.Party != party })
	}
	return slices.Clone(member.Nodes)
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
	endpoint.setHandler(serviceKey{service, false}, handler)
}

// ListServices returns the sorted names that Handle has registered.
func (endpoint *Endpoint) ListServices() (names []string) {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	for service := range endpoint.handlers {
		if !service.isOpen {
			names = append(names, service.name)
		}
	}
	slices.Sort(names)
	return names
}

func (endpoint *Endpoint) setHandler(service serviceKey, handler Handler) {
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
	pendingHandshakes := make(chan struct{}, descriptors.SharePeerHandshakes.LimitCount(maxPendingHandshakes))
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
			var releaseSession func()
			conn, err := endpoint.establish(ctx, endpoint.startTLSServer(endpoint.wrapSocket(socket)), false, func(conn *Conn) (err error) {
				if conn.isOpen {
					if releaseSession, err = endpoint.openSessions.admitSession(conn); err != nil {
						return errors.Join(err, conn.Send(handshakeKind, []byte(err.Error())))
					}
				}
				handler, err = endpoint.answerServiceRequest(conn)
				return err
			})
			<-pendingHandshakes
			if err == nil {
				err = conn.runHandler(ctx, handler)
			}
			if releaseSession != nil {
				releaseSession()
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
	handler, err := endpoint.findHandler(request, conn)
	if err != nil {
		return nil, errors.Join(err, conn.Send(handshakeKind, []byte(err.Error())))
	}
	return handler, conn.Send(handshakeKind)
}

func (endpoint *Endpoint) findHandler(request []byte, conn *Conn) (Handler, error) {
	reader := canon.NewReader(request)
	if version := reader.ReadUvarint32(); version != protocolVersion {
		return nil, fmt.Errorf("protocol version=%d, expected %d", version, protocolVersion)
	}
	ledgerID, service := proof.ReadHash(&reader), reader.ReadString()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if expected := endpoint.getLedgerID(conn); ledgerID != expected {
		return nil, fmt.Errorf("%s=%s, expected %s", otherLedgerPrefix, ledgerID, expected)
	}
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	if handler := endpoint.handlers[serviceKey{service, conn.isOpen}]; handler != nil {
		return handler, nil
	}
	return nil, newUnknownServiceError(service)
}

// otherLedgerPrefix starts the refusal of a dialer that follows another branch.
const otherLedgerPrefix = "branch or network ID"

// getLedgerID returns what both sides of conn must share. Only an open service connects the nodes of different branches.
func (endpoint *Endpoint) getLedgerID(conn *Conn) proof.Hash {
	membership := endpoint.Membership()
	if conn.isOpen || conn.Revision() < RevisionFormat4 {
		return membership.NetworkID
	}
	return membership.GetBranchID()
}

// ErrUnknownService is wrapped by the error of a dial whose peer has no handler for the service.
var ErrUnknownService = errors.New("not available")

// newUnknownServiceError has the same text in every release, because the dialer recognizes the refusal by it.
func newUnknownServiceError(service string) error {
	return fmt.Errorf("service %.64q is %w", service, ErrUnknownService)
}

// Dial connects to a service of peer. ctx bounds the handshake only; the caller closes the Conn.
func (endpoint *Endpoint) Dial(ctx context.Context, peer proof.Node, service string) (*Conn, error) {
	return endpoint.dial(ctx, peer, service, dialMember)
}

func (endpoint *Endpoint) dial(ctx context.Context, peer proof.Node, service string, mode dialMode) (*Conn, error) {
	if mode == dialMember && peer.Role == proof.RoleLog && !endpoint.isLogNode {
		return endpoint.dialLogNode(ctx, peer, service)
	}
	return endpoint.dialDirectly(ctx, peer, service, mode)
}

func (endpoint *Endpoint) connectSocket(ctx context.Context, peer proof.Node) (net.Conn, error) {
	party, _ := endpoint.Membership().FindParty(peer.Party)
	// The node may have moved since the caller selected it.
	if index := slices.IndexFunc(party.Nodes, func(member proof.Node) bool { return member.PublicKey == peer.PublicKey }); index >= 0 {
		peer.Address = cmp.Or(party.Nodes[index].Address, peer.Address)
	}
	address := cmp.Or(endpoint.peerAddresses[party.Name+"/"+peer.Name], endpoint.peerAddresses[peer.Name], peer.Address)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := tcp.Dial(ctx, endpoint.sockets, address)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", peer.Name, err)
	}
	return endpoint.wrapSocket(socket), nil
}

func (endpoint *Endpoint) dialDirectly(ctx context.Context, peer proof.Node, service string, mode dialMode) (*Conn, error) {
	socket, err := endpoint.connectSocket(ctx, peer)
	if err != nil {
		return nil, err
	}
	return endpoint.requestService(ctx, socket, peer, service, mode)
}

// refusalError means that the link works, but one side refused a key or the service.
type refusalError struct{ error }

func (err refusalError) Unwrap() error { return err.error }

// requestService runs the dialer's side of the handshake on socket.
func (endpoint *Endpoint) requestService(ctx context.Context, socket net.Conn, peer proof.Node, service string, mode dialMode) (*Conn, error) {
	conn, err := endpoint.establish(ctx, endpoint.startTLSClient(socket, mode), mode != dialMember, func(conn *Conn) error {
		if mode == dialOpen && !conn.isOpen {
			return errors.New("the peer's release has no open services")
		}
		if mode == dialMember && conn.peer.PublicKey != peer.PublicKey {
			endpoint.ReportKeyMismatch(peer)
			return refusalError{fmt.Errorf("node %s answered instead", conn.peer.Name)}
		}
		ledgerID := endpoint.getLedgerID(conn)
		if err := conn.Send(handshakeKind, canon.AppendUvarint(nil, protocolVersion), ledgerID[:], canon.AppendString(nil, service)); err != nil {
			return err
		}
		_, refusal, err := conn.Receive(handshakeTimeout)
		if unknown := newUnknownServiceError(service); string(refusal) == unknown.Error() {
			return refusalError{fmt.Errorf("refused: %w", unknown)}
		}
		if strings.HasPrefix(string(refusal), otherLedgerPrefix) && !conn.isOpen {
			endpoint.ReportKeyMismatch(peer)
		}
		if len(refusal) > 0 {
			return refusalError{fmt.Errorf("refused: %.256q", refusal)}
		}
		return err
	})
	if err == nil {
		return conn, nil
	}
	if isRefusal := endpoint.recordKeyRefusal(peer, err); isRefusal || errors.Is(err, ErrUnknownPeer) && mode == dialMember {
		endpoint.ReportKeyMismatch(peer)
		err = refusalError{err}
	}
	return nil, fmt.Errorf("connect to %s at %s: %w", peer.Name, socket.RemoteAddr(), err)
}

// Call dials a service, runs handler on the connection and closes it.
func (endpoint *Endpoint) Call(ctx context.Context, peer proof.Node, service string, handler Handler) error {
	return endpoint.call(ctx, peer, service, dialMember, handler)
}

func (endpoint *Endpoint) call(ctx context.Context, peer proof.Node, service string, mode dialMode, handler Handler) error {
	conn, err := endpoint.dial(ctx, peer, service, mode)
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

// establish runs the TLS handshake and then negotiateService. It closes the socket if either fails.
func (endpoint *Endpoint) establish(ctx context.Context, session *tls.Conn, acceptsAnyKey bool, negotiateService func(*Conn) error) (*Conn, error) {
	socket := session.NetConn()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if err := session.Handshake(); err != nil {
		socket.Close()
		return nil, errors.Join(ctx.Err(), err)
	}
	conn := newConn(session)
	conn.onReceive = endpoint.onReceive
	err := endpoint.register(conn, session.ConnectionState())
	if errors.Is(err, ErrUnknownPeer) && conn.peer.PublicKey != (proof.PublicKey{}) && (acceptsAnyKey || conn.isOpen) {
		err = nil
	}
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
