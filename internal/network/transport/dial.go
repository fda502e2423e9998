package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/tcp"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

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
