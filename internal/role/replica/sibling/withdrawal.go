package sibling

import (
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

const (
	sampleInterval = 20 * time.Millisecond
	// healthLifetime is how long a sibling counts as healthy after it has said so.
	healthLifetime = 4 * minPeriodDuration
)

// Withdrawal is how much of its work a slow node leaves to its siblings.
type Withdrawal int32

// The states. Each includes the one before it.
const (
	// Serving is the state of a node that is not slow, or has no healthy sibling.
	Serving Withdrawal = iota
	// LeftCommitPath keeps the node detached, and makes its siblings take the ledger from another source.
	LeftCommitPath
	// MovingClients refuses connections and closes those without a transaction.
	MovingClients
)

// chooseWithdrawal moves clients only to at least half of the party's nodes, so that they do not all end up on one.
func chooseWithdrawal(previous Withdrawal, isSlow bool, healthyCount, siblingCount int) Withdrawal {
	switch {
	case !isSlow || healthyCount == 0:
		return Serving
	case 2*healthyCount > siblingCount || previous == MovingClients:
		return MovingClients
	}
	return LeftCommitPath
}

// GetWithdrawal takes no lock.
func (group *Group) GetWithdrawal() Withdrawal { return Withdrawal(group.withdrawal.Load()) }

// GetReplayCost returns the replay time per transaction in the last period that had any.
func (group *Group) GetReplayCost() time.Duration {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return group.health.replayCost
}

// watchSlowness runs until ctx ends. A healthy node with an idle ledger takes no samples.
func (group *Group) watchSlowness(ctx context.Context) {
	for isSettled := true; ; {
		if isSettled {
			select {
			case <-group.batchApplied.Changed():
			case <-ctx.Done():
			}
		}
		start := time.Now()
		if notify.Sleep(ctx, sampleInterval) != nil {
			return
		}
		elapsed, load := time.Since(start), group.config.GetLoad()
		group.mutex.Lock()
		if group.slowness.addSample(elapsed, elapsed-sampleInterval, load) {
			group.updateWithdrawal(time.Now())
		}
		isSettled = group.slowness.isSettled() && group.slowness.current.duration == 0
		group.mutex.Unlock()
	}
}

// updateWithdrawal ends a period. It requires the mutex.
func (group *Group) updateWithdrawal(now time.Time) {
	var healthyCount int
	var siblingCost time.Duration
	for id, sibling := range group.links {
		sendSignal(sibling.healthDue)
		// A sibling of the previous release reports no health, but detaches itself while it lacks CPU time.
		isHealthy := !sibling.reportsHealth || sibling.health.isHealthy && now.Sub(sibling.healthTime) <= healthLifetime
		if !isHealthy || !sibling.isConnected || group.gate.siblings[id].mark != Attached {
			continue
		}
		healthyCount++
		if cost := sibling.health.replayCost; siblingCost == 0 || cost > 0 && cost < siblingCost {
			siblingCost = cost
		}
	}
	group.health = group.slowness.endPeriod(siblingCost)
	previous := group.GetWithdrawal()
	if next := chooseWithdrawal(previous, group.slowness.isSlow, healthyCount, len(group.links)); next != previous {
		group.withdrawal.Store(int32(next))
		group.changed.Broadcast()
		group.config.Logger.Warn("the share of this node's work changed", "is_withdrawn", next != Serving, "moves_clients", next == MovingClients,
			"healthy_sibling_count", healthyCount, "replay_cost", group.health.replayCost, "sibling_replay_cost", siblingCost)
	}
}
