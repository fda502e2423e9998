package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// An open service accepts any key, so that nodes whose memberships differ can exchange documents that
// authenticate themselves. The dialer selects it in the TLS handshake, and can then reach no other service.
const (
	openProtocolName = "vinterdb-open/1"
	// MaxOpenPayloadSize replaces MaxPayloadSize in an open service.
	MaxOpenPayloadSize = 4 << 20
	openSessionTimeout = 10 * time.Second

	// A source is a member's key, or else an IP address.
	maxOpenSessionsPerSource = 4
	maxUnknownKeySessions    = 32
	// openSessionReleaseDelay limits the rate of sessions: each still counts for this long after its end.
	openSessionReleaseDelay = 250 * time.Millisecond
)

// HandleOpen registers the handler of an open service. For a key outside the membership, Conn.Peer has ID 0.
func (endpoint *Endpoint) HandleOpen(service string, handler Handler) {
	endpoint.setHandler(serviceKey{service, true}, limitSessionDuration(handler))
}

// CallOpen is Call for an open service. Any key may answer at the address of peer.
func (endpoint *Endpoint) CallOpen(ctx context.Context, peer proof.Node, service string, handler Handler) error {
	return endpoint.call(ctx, peer, service, dialOpen, limitSessionDuration(handler))
}

// CallAnyKey is Call for a caller that verifies every reply and sends nothing confidential. Any key may
// answer at the address of peer, but the listener still requires this endpoint's key to be a member's.
func (endpoint *Endpoint) CallAnyKey(ctx context.Context, peer proof.Node, service string, handler Handler) error {
	return endpoint.call(ctx, peer, service, dialAnyKey, handler)
}

func limitSessionDuration(handler Handler) Handler {
	return func(ctx context.Context, conn *Conn) error {
		ctx, cancel := context.WithTimeout(ctx, openSessionTimeout)
		defer cancel()
		return conn.runHandler(ctx, handler)
	}
}

// openSessionLimiter counts the inbound sessions of open services. Unknown keys cannot displace members.
type openSessionLimiter struct {
	mutex           sync.Mutex
	countsBySource  map[string]int
	unknownKeyCount int
}

// admitSession returns the function to call at the end of the session, or an error if a limit is reached.
func (limiter *openSessionLimiter) admitSession(conn *Conn) (release func(), _ error) {
	source, unknownKeyCount := string(conn.peer.PublicKey[:]), 0
	if conn.peer.ID == 0 {
		host, _, err := net.SplitHostPort(conn.socket.RemoteAddr().String())
		if err != nil {
			return nil, err
		}
		source, unknownKeyCount = host, 1
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.countsBySource[source] == maxOpenSessionsPerSource || limiter.unknownKeyCount+unknownKeyCount > maxUnknownKeySessions {
		return nil, fmt.Errorf("too many sessions of open services: the limits are %d per source and %d for all unknown keys",
			maxOpenSessionsPerSource, maxUnknownKeySessions)
	}
	limiter.countsBySource[source]++
	limiter.unknownKeyCount += unknownKeyCount
	return func() {
		time.AfterFunc(openSessionReleaseDelay, func() {
			limiter.mutex.Lock()
			defer limiter.mutex.Unlock()
			limiter.unknownKeyCount -= unknownKeyCount
			if limiter.countsBySource[source]--; limiter.countsBySource[source] == 0 {
				delete(limiter.countsBySource, source)
			}
		})
	}, nil
}
