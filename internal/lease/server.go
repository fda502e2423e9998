package lease

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/notify"
	"github.com/vinterhall/vinterdb/internal/transport"
	"github.com/vinterhall/vinterdb/proof"
)

// Ledger is the part of a log node's ledger in which the server looks for the holders' transactions.
type Ledger interface {
	Height() proof.Height
	ReadBatch(height proof.Height) (*proof.Batch, error)
	Changed() <-chan struct{}
}

type server struct {
	ledger Ledger
	// activity wakes run when the first row is added, so that an unused server has no timer.
	activity notify.Signal
	mutex    sync.Mutex
	queues   *queues
}

// Serve grants leases to the replica nodes that connect to endpoint, until ctx ends. Every log node
// runs it; clients connect to the leader.
func Serve(ctx context.Context, endpoint *transport.Endpoint, ledger Ledger) {
	s := &server{ledger: ledger, queues: newQueues()}
	endpoint.Handle(serviceName, s.serveConnection)
	for ctx.Err() == nil {
		activity := s.activity.Changed()
		s.runWhileActive(ctx)
		select {
		case <-ctx.Done():
		case <-activity:
		}
	}
}

func (s *server) updateQueues(update func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(time.Now())
}

func (s *server) serveConnection(ctx context.Context, conn *transport.Conn) error {
	peer := conn.Peer()
	if peer.Role != proof.RoleReplica {
		return fmt.Errorf("node %s has role %s, expected %s", peer.Name, peer.Role, proof.RoleReplica)
	}
	peerLink := newLink(conn)
	var peerSession *session
	s.updateQueues(func(time.Time) { peerSession = s.queues.openSession(peer.Party, peerLink.send) })
	defer s.updateQueues(func(now time.Time) { s.queues.closeSession(peerSession, now) })
	return peerLink.run(ctx, func(m message) {
		// A false height must not make the next holder wait for a batch that does not exist.
		m.height = min(m.height, s.ledger.Height())
		s.updateQueues(func(now time.Time) { s.queues.handleMessage(peerSession, m, now) })
		s.activity.Broadcast()
	})
}

// runWhileActive follows the ledger and expires leases until no row is tracked.
func (s *server) runWhileActive(ctx context.Context) {
	ticker := time.NewTicker(holdTimeout / 5)
	defer ticker.Stop()
	observedHeight := s.ledger.Height()
	for isActive := true; isActive; {
		changed := s.ledger.Changed()
		height := s.ledger.Height()
		s.updateQueues(func(now time.Time) {
			for next := observedHeight + 1; next <= height && len(s.queues.awaitingOrder) > 0; next++ {
				// A new leader may have truncated the batch. Its leases then end by kindRelease or expiry.
				if batch, err := s.ledger.ReadBatch(next); err == nil {
					s.queues.observeBatch(next, batch.TransactionHashes, now)
				}
			}
		})
		observedHeight = height
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-ticker.C:
			s.updateQueues(func(now time.Time) {
				s.queues.removeExpired(now)
				isActive = len(s.queues.rows) > 0
			})
		}
	}
}
