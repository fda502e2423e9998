package lease

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

// Ledger is the part of a log node's ledger in which the server looks for the holders' transactions.
type Ledger interface {
	Height() proof.Height
	ReadBatch(height proof.Height) (*proof.Batch, error)
	Changed() <-chan struct{}
}

// Server grants leases and times the write slots. Every log node runs one; clients connect to the leader's.
type Server struct {
	ledger Ledger
	// activity wakes Run when the first queue is added, so that an unused server has no timer. slotRequests does that for runSlots.
	activity     notify.Signal
	slotRequests chan struct{}

	mutex  sync.Mutex
	queues *queues
	held   heldSubmissions
}

// NewServer returns a server for the replica nodes that connect to endpoint.
func NewServer(endpoint *transport.Endpoint, ledger Ledger) *Server {
	s := &Server{ledger: ledger, slotRequests: make(chan struct{}, 1), queues: newQueues()}
	endpoint.Handle(serviceName, s.serveConnection)
	return s
}

// Run returns when ctx ends.
func (s *Server) Run(ctx context.Context) {
	var slots sync.WaitGroup
	defer slots.Wait()
	slots.Go(func() { s.runSlots(ctx) })
	for ctx.Err() == nil {
		activity := s.activity.Changed()
		s.runWhileActive(ctx)
		select {
		case <-ctx.Done():
		case <-activity:
		}
	}
}

func (s *Server) updateQueues(update func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(time.Now())
}

func (s *Server) serveConnection(ctx context.Context, conn *transport.Conn) error {
	peer := conn.Peer()
	if peer.Role != proof.RoleReplica {
		return fmt.Errorf("node %s has role %s, expected %s", peer.Name, peer.Role, proof.RoleReplica)
	}
	peerLink := newLink(conn)
	var peerSession *session
	s.updateQueues(func(time.Time) { peerSession = s.queues.openSession(peer.Party, peerLink.send) })
	defer s.updateQueues(func(now time.Time) { s.queues.closeSession(peerSession, now) })
	return peerLink.run(ctx, func(m *message) {
		// A false height must not make the next holder wait for a batch that does not exist.
		m.height = min(m.height, s.ledger.Height())
		s.updateQueues(func(now time.Time) { s.queues.handleMessage(peerSession, m, now) })
		s.activity.Broadcast()
	})
}

// runWhileActive follows the ledger and expires leases until no queue is left.
func (s *Server) runWhileActive(ctx context.Context) {
	ticker := time.NewTicker(throttledHoldTimeout / 4)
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
				isActive = len(s.queues.leases)+len(s.queues.refusals.rows) > 0
			})
		}
	}
}
