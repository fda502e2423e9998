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
	// maxGracePeriodCount is how many periods a withdrawal outlasts the health of the attached siblings. A sibling near the
	// threshold changes its health every few periods.
	maxGracePeriodCount = windowPeriodCount
	// MinMovedConnectionCount keeps a node ready whose few connections are no load.
	MinMovedConnectionCount = 8
)

// Withdrawal is how much of its work a slow node leaves to its siblings.
type Withdrawal int32

// The states. Each includes the one before it.
const (
	// Serving is the state of a node that is not slow, or has no healthy sibling.
	Serving Withdrawal = iota
	// LeftCommitPath keeps the node detached, and makes its siblings take the ledger from another source.
	LeftCommitPath
	// MovingClients fails the readiness check, and sends away the clients that can use another node.
	MovingClients
)

// withdrawalInput is the situation at the end of a period.
type withdrawalInput struct {
	previous                                    Withdrawal
	isSlow, wasLastPeriodSlow                   bool
	healthyCount, siblingCount, connectionCount int
	// attachedCount includes unhealthy siblings. unsupportedPeriodCount counts the consecutive periods without a healthy one.
	attachedCount, unsupportedPeriodCount int
}

// chooseWithdrawal starts to move clients only to at least half of the party's nodes, so that they do not all end up
// on one, and only while the node still shows its slowness.
func (input withdrawalInput) chooseWithdrawal() Withdrawal {
	switch {
	case !input.isSlow || input.attachedCount == 0 || input.unsupportedPeriodCount > maxGracePeriodCount:
		return Serving
	case input.healthyCount == 0:
		return input.previous
	case input.previous == MovingClients,
		input.wasLastPeriodSlow && 2*input.healthyCount > input.siblingCount && input.connectionCount >= MinMovedConnectionCount:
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
			group.updateWithdrawal(time.Now(), load.ConnectionCount)
		}
		isSettled = group.slowness.isSettled() && group.slowness.current.duration == 0
		group.mutex.Unlock()
	}
}

// updateWithdrawal ends a period. It requires the mutex.
func (group *Group) updateWithdrawal(now time.Time, connectionCount int) {
	var healthyCount, attachedCount int
	var siblingCost time.Duration
	for id, sibling := range group.links {
		sendSignal(sibling.healthDue)
		if !sibling.isConnected || group.gate.siblings[id].mark != Attached {
			continue
		}
		attachedCount++
		// A sibling of the previous release reports no health, but detaches itself while it lacks CPU time.
		if !sibling.reportsHealth || sibling.health.isHealthy && now.Sub(sibling.healthTime) <= healthLifetime {
			healthyCount++
			siblingCost = max(siblingCost, sibling.health.replayCost)
		}
	}
	if group.unsupportedPeriodCount++; healthyCount > 0 {
		group.unsupportedPeriodCount = 0
	}
	group.health = group.slowness.endPeriod(siblingCost)
	previous := group.GetWithdrawal()
	input := withdrawalInput{
		previous: previous, isSlow: group.slowness.isSlow, wasLastPeriodSlow: group.slowness.wasLastPeriodSlow(), connectionCount: connectionCount,
		healthyCount: healthyCount, attachedCount: attachedCount, siblingCount: len(group.links), unsupportedPeriodCount: group.unsupportedPeriodCount,
	}
	if next := input.chooseWithdrawal(); next != previous {
		group.withdrawal.Store(int32(next))
		group.changed.Broadcast()
		group.config.Logger.Warn("the share of this node's work changed", "is_withdrawn", next != Serving, "moves_clients", next == MovingClients,
			"healthy_sibling_count", healthyCount, "replay_cost", group.health.replayCost, "sibling_replay_cost", siblingCost)
	}
}
