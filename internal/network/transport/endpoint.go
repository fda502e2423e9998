// Package transport connects nodes by mutually authenticated TLS 1.3 streams of frames.
//
// Peers are identified by the Ed25519 keys in the membership; only an open service admits other keys.
// A connection serves one named service.
// The dialer's first frame holds the protocol version, the branch or network ID and the service name; the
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
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/tcp"
	"github.com/vinterhall/vinterdb/proof"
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
