package relay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// MaxStaleness is the age of the newest confirmation beyond which a node is stale.
	MaxStaleness = 2 * time.Second
	// maxConfirmations covers several times MaxStaleness at the leader's heartbeat rate.
	maxConfirmations = 64
)

// Confirmation says that the log had no checkpoint above LogHead at ConfirmedAt, an instant of this
// process's monotonic clock.
type Confirmation struct {
	proof.LogHead
	ConfirmedAt time.Time

	// A signed heartbeat has its round at the leader, and its attestation at a party node.
	round         *signingRound
	attestation   *attestation
	isFromSibling bool
}

// freshnessTracker turns heartbeats into freshness. A confirmation counts only once the local ledger
// has its root, so a node that lags or follows another branch is not fresh, and only with the signatures that the format requires.
type freshnessTracker struct {
	store *ledger.Store
	// onMatch receives the confirmations that count.
	onMatch func(Confirmation)
	changes notify.Signal

	checkpoints checkpointObservations
	challenger  challenger

	// matched is immutable and ascends in both height and time.
	matched atomic.Pointer[[]Confirmation]

	mutex   sync.Mutex
	newest  Confirmation
	pending []Confirmation // above the ledger's height
}

// addConfirmation returns false if a checkpoint refutes confirmation. It then only updates newest.
func (tracker *freshnessTracker) addConfirmation(confirmation Confirmation) (isAccepted bool) {
	isAccepted = !tracker.checkpoints.isRefuted(confirmation)
	tracker.mutex.Lock()
	if confirmation.ConfirmedAt.After(tracker.newest.ConfirmedAt) {
		tracker.newest = confirmation
	}
	if isAccepted {
		tracker.pending = append(tracker.pending[max(0, len(tracker.pending)-maxConfirmations):], confirmation)
	}
	tracker.mutex.Unlock()
	tracker.matchPending()
	return isAccepted
}

// matchPending compares the pending confirmations that the ledger has reached with its roots.
func (tracker *freshnessTracker) matchPending() {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	height := tracker.store.Height()
	tracker.pending = slices.DeleteFunc(tracker.pending, func(confirmation Confirmation) bool {
		if confirmation.Height > height {
			return false
		}
		// A former leader repeats its last heartbeat. Fetching that root from the verifier would block ingestGroup.
		if confirmation.Height < tracker.store.PrunedHeight() {
			return true
		}
		if root, err := tracker.store.RootAt(confirmation.Height); err != nil || root != confirmation.Root {
			return true
		}
		if confirmation, isSupported := tracker.challenger.limitConfirmation(confirmation, tracker.store.Membership()); isSupported {
			tracker.publishMatch(confirmation)
			tracker.onMatch(confirmation)
		}
		return true
	})
}

func (tracker *freshnessTracker) publishMatch(confirmation Confirmation) {
	matched := tracker.listMatched()
	if len(matched) > 0 && !confirmation.ConfirmedAt.After(matched[len(matched)-1].ConfirmedAt) {
		return
	}
	for len(matched) > 0 && matched[len(matched)-1].Height >= confirmation.Height {
		matched = matched[:len(matched)-1]
	}
	tracker.matched.Store(new(append(slices.Clip(matched[max(0, len(matched)-maxConfirmations):]), confirmation)))
	tracker.changes.Broadcast()
}

// handleMatch passes confirmation on to the siblings.
func (subscriber *Subscriber) handleMatch(confirmation Confirmation) {
	if confirmation.isFromSibling && time.Since(confirmation.ConfirmedAt) <= maxHeartbeatAge {
		subscriber.sources.step(fetcher.Confirmed{})
	}
	server, isOverloaded := subscriber.config.Server, subscriber.config.IsOverloaded
	if server == nil || isOverloaded != nil && isOverloaded() {
		return
	}
	// Each source delivers the same heartbeat with a slightly different time; forward it once.
	previous := server.directHeartbeat.Load()
	if confirmation.isFromSibling {
		previous = server.heartbeat.Load()
	}
	if previous == nil || confirmation.ConfirmedAt.Sub(previous.ConfirmedAt) > 20*time.Millisecond {
		server.publishConfirmation(confirmation)
	}
}

func (tracker *freshnessTracker) listMatched() []Confirmation {
	if matched := tracker.matched.Load(); matched != nil {
		return *matched
	}
	return nil
}

// GetConfirmedTime returns the latest instant known at which no checkpoint above appliedHeight
// existed, or the zero time. It takes no lock.
func (subscriber *Subscriber) GetConfirmedTime(appliedHeight proof.Height) time.Time {
	matched := subscriber.freshness.listMatched()
	for index := len(matched) - 1; index >= 0; index-- {
		if matched[index].Height <= appliedHeight {
			return matched[index].ConfirmedAt
		}
	}
	return time.Time{}
}

// IsFresh reports whether a node at appliedHeight has every transaction that was saved more than
// MaxStaleness ago. It is false both without heartbeats and when replay lags.
func (subscriber *Subscriber) IsFresh(appliedHeight proof.Height) bool {
	confirmedAt, now := subscriber.GetConfirmedTime(appliedHeight), time.Now()
	// The monotonic clock stops while the machine is suspended, so the wall clock must agree.
	return !confirmedAt.IsZero() && max(now.Sub(confirmedAt), now.Round(0).Sub(confirmedAt)) <= MaxStaleness
}

// Changed returns a channel that is closed when a result of GetConfirmedTime next advances.
func (subscriber *Subscriber) Changed() <-chan struct{} {
	return subscriber.freshness.changes.Changed()
}

// GetNewestConfirmation returns the log's latest claim about its head, whether or not the ledger
// agrees with it. It is zero before the first heartbeat.
func (subscriber *Subscriber) GetNewestConfirmation() Confirmation {
	subscriber.freshness.mutex.Lock()
	defer subscriber.freshness.mutex.Unlock()
	return subscriber.freshness.newest
}
