package integrity

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// comparisonInterval separates the comparisons with one peer, and a replica node's polls.
	comparisonInterval = time.Second
	// maxComparisonAttempts applies after a mismatch, which idle gossip reports only rarely.
	maxComparisonAttempts = 10
)

// Comparer compares the ledger with those of nodes that may have another membership, and exchanges notices
// with them. The other services cannot: they need keys that both sides know. It never changes the membership.
// It is safe for concurrent use.
type Comparer struct {
	runtime *node.Runtime
	store   *ledger.Store
	trust   *proof.Trust
	// A party node has a detector, and a log node a logServer.
	detector  *ForkDetector
	logServer *relay.Server

	onCheckpointAhead atomic.Pointer[func(*proof.CheckpointProof)]
	requestChanges    notify.Signal

	mutex        sync.Mutex
	requests     map[proof.Node]*comparisonRequest
	confirmation relay.Confirmation
	// noticeResults tells, by hash, whether the detector accepted a notice from a comparison.
	noticeResults map[proof.Hash]bool
}

type comparisonRequest struct {
	remainingAttempts int
	isRunning         bool
}

// ServeLogComparisons makes a log node answer comparisons with its checkpoint and the heartbeats of server.
func ServeLogComparisons(runtime *node.Runtime, store *ledger.Store, server *relay.Server) {
	comparer := &Comparer{runtime: runtime, store: store, trust: store.Membership().NewTrust(), logServer: server}
	runtime.Endpoint.HandleOpen(comparisonService, comparer.serveComparison)
}

// NewComparer returns the Comparer of a party node. It answers at once, and dials during Run.
func NewComparer(detector *ForkDetector) *Comparer {
	comparer := &Comparer{
		runtime: detector.runtime, store: detector.store, trust: detector.trust, detector: detector,
		requests: map[proof.Node]*comparisonRequest{}, noticeResults: map[proof.Hash]bool{},
	}
	comparer.runtime.Endpoint.HandleOpen(comparisonService, comparer.serveComparison)
	comparer.runtime.Endpoint.SetKeyMismatchHandler(func(peer proof.Node) { comparer.requestComparison(peer, maxComparisonAttempts) })
	return comparer
}

// SetCheckpointAheadHandler sets the receiver of authentic checkpoints of the current epoch that are above the ledger's.
func (comparer *Comparer) SetCheckpointAheadHandler(handler func(*proof.CheckpointProof)) {
	comparer.onCheckpointAhead.Store(&handler)
}

// GetNewestConfirmation returns the latest claim about its head that the log made in a comparison, or the zero
// value. A log that refuses this node's key makes no other.
func (comparer *Comparer) GetNewestConfirmation() relay.Confirmation {
	comparer.mutex.Lock()
	defer comparer.mutex.Unlock()
	return comparer.confirmation
}

func (comparer *Comparer) recordConfirmation(confirmation relay.Confirmation) {
	comparer.mutex.Lock()
	defer comparer.mutex.Unlock()
	if confirmation.ConfirmedAt.After(comparer.confirmation.ConfirmedAt) {
		comparer.confirmation = confirmation
	}
}

// Run starts a comparison for each key mismatch that the endpoint reports, until ctx ends. It returns ctx.Err().
func (comparer *Comparer) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { comparer.requestConfirmations(ctx) })
	if self := comparer.runtime.Self; comparer.runtime.Knowledge.Anchor != nil {
		for _, sibling := range comparer.runtime.Endpoint.ListPartyNodes(self.Party) {
			if sibling.ID != self.ID {
				comparer.requestComparison(sibling, maxComparisonAttempts)
			}
		}
	}
	if comparer.runtime.Self.Role == proof.RoleReplica {
		running.Go(func() { comparer.pollVerifiers(ctx) })
	}
	for {
		changed := comparer.requestChanges.Changed()
		comparer.mutex.Lock()
		for peer, request := range comparer.requests {
			if !request.isRunning {
				request.isRunning = true
				running.Go(func() { comparer.runAttempts(ctx, peer) })
			}
		}
		comparer.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// requestConfirmations compares with the verifiers whose answers the follower awaits. After a restart of the whole
// network they start at about the same time, so the first attempts follow each other quickly.
func (comparer *Comparer) requestConfirmations(ctx context.Context) {
	const firstDelay = 50 * time.Millisecond
	var attempts sync.WaitGroup
	defer attempts.Wait()
	var running sync.Map
	for delay := firstDelay; ctx.Err() == nil; delay = min(delay*5/4, comparisonInterval) {
		for _, verifier := range comparer.detector.Follower.view.Load().awaitedVerifiers {
			if _, isRunning := running.LoadOrStore(verifier.ID, true); !isRunning {
				attempts.Go(func() {
					defer running.Delete(verifier.ID)
					if err := comparer.compareWithPeer(ctx, verifier); err != nil {
						comparer.runtime.Logger.Debug("ask for a confirmation", "peer", verifier.Name, "error", err)
					}
				})
			}
		}
		_ = notify.Sleep(ctx, delay)
	}
}

// pollVerifiers compares with each verifier in turn, because the party's own may be down or cut off from the others.
func (comparer *Comparer) pollVerifiers(ctx context.Context) {
	for notify.Sleep(ctx, comparisonInterval) == nil {
		verifiers := comparer.runtime.Endpoint.Membership().ListNodes(proof.RoleVerifier)
		for count, index := range rand.Perm(len(verifiers)) {
			if count > 0 && notify.Sleep(ctx, comparisonInterval) != nil {
				return
			}
			comparer.requestComparison(verifiers[index], 1)
		}
	}
}

func (comparer *Comparer) requestComparison(peer proof.Node, attemptCount int) {
	comparer.mutex.Lock()
	defer comparer.mutex.Unlock()
	if request := comparer.requests[peer]; request != nil {
		request.remainingAttempts = max(request.remainingAttempts, attemptCount)
		return
	}
	comparer.requests[peer] = &comparisonRequest{remainingAttempts: attemptCount}
	comparer.requestChanges.Broadcast()
}

// runAttempts compares with peer until one attempt that began after the last request succeeds, or none remains.
func (comparer *Comparer) runAttempts(ctx context.Context, peer proof.Node) {
	for attemptCount := 0; ctx.Err() == nil; {
		comparer.mutex.Lock()
		request := comparer.requests[peer]
		attemptCount, request.remainingAttempts = max(attemptCount, request.remainingAttempts), 0
		if attemptCount == 0 {
			delete(comparer.requests, peer)
			comparer.mutex.Unlock()
			return
		}
		comparer.mutex.Unlock()
		if err := comparer.compareWithPeer(ctx, peer); err != nil {
			comparer.runtime.Logger.Debug("compare ledgers", "peer", peer.Name, "error", err)
			attemptCount--
		} else {
			attemptCount = 0
		}
		_ = notify.Sleep(ctx, comparisonInterval)
	}
}

// CompareWithSiblings compares once with every other node of the party that answers within roundTimeout.
func (comparer *Comparer) CompareWithSiblings(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	var comparisons sync.WaitGroup
	for _, peer := range listPeers(comparer.runtime) {
		if peer.Party == comparer.runtime.Self.Party {
			comparisons.Go(func() { _ = comparer.compareWithPeer(ctx, peer) }) // Notices also spread through reports.
		}
	}
	comparisons.Wait()
}

func (comparer *Comparer) compareWithPeer(ctx context.Context, peer proof.Node) error {
	return comparer.runtime.Endpoint.CallOpen(ctx, peer, comparisonService, func(_ context.Context, conn *transport.Conn) error {
		return (&comparison{Comparer: comparer, conn: conn, isDialer: true}).runRounds()
	})
}

func (comparer *Comparer) serveComparison(_ context.Context, conn *transport.Conn) error {
	return (&comparison{Comparer: comparer, conn: conn}).runRounds()
}
