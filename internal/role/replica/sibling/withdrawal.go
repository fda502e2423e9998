package sibling

import (
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

const (
	sampleInterval = 20 * time.Millisecond
	// A sibling's health counts for healthPeriodCount periods after its arrival, so a node's own pause does not outdate it.
	healthPeriodCount = 4
	// previousReleaseDelay replaces the delay of a sibling that reports no health. It detaches itself while it lacks CPU time.
	previousReleaseDelay = 15 * time.Millisecond
	// minOverloadDelay is the least health.queueDelay of a sibling that has taken more clients than it can serve.
	minOverloadDelay = 25 * time.Millisecond
	// After that, the node moves no clients for overloadPeriodCount periods.
	overloadPeriodCount = 60
	// Further clients multiply a sibling's wait. So a node starts to move them only if its own delay is queueGrowthFactor
	// times that wait, or at least severeDelay.
	queueGrowthFactor, severeDelay = 4, maxPeriodDelay / 2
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

// siblingSummary describes the connected and attached siblings.
type siblingSummary struct {
	// healthyCount of the attachedCount have lately reported that they are not slow.
	attachedCount, healthyCount int
	// health has the lowest delays of a healthy one, or else maxPeriodDelay, and the highest replay cost.
	health
}

// withdrawalState does no I/O. The zero value is Serving.
type withdrawalState struct {
	withdrawal Withdrawal
	// blockedPeriodCount more periods pass before the node moves clients again.
	blockedPeriodCount int
}

// endPeriod moves clients only while the node still shows its slowness, and a sibling would serve them sooner.
func (state *withdrawalState) endPeriod(own health, wasPeriodSlow bool, connectionCount int, siblings siblingSummary) {
	state.blockedPeriodCount = max(0, state.blockedPeriodCount-1)
	areSiblingsOverloaded := siblings.queueDelay > max(minOverloadDelay, own.delay+own.queueDelay)
	hasSpareCapacity := !areSiblingsOverloaded && own.delay >= min(queueGrowthFactor*siblings.queueDelay, severeDelay)
	switch {
	case !own.isSlow || siblings.attachedCount == 0:
		state.withdrawal = Serving
	case siblings.healthyCount == 0:
	case state.withdrawal == MovingClients && areSiblingsOverloaded:
		state.withdrawal, state.blockedPeriodCount = LeftCommitPath, overloadPeriodCount
	case wasPeriodSlow && hasSpareCapacity && state.blockedPeriodCount == 0 && connectionCount >= MinMovedConnectionCount:
		state.withdrawal = MovingClients
	default:
		state.withdrawal = max(state.withdrawal, LeftCommitPath)
	}
}

// GetWithdrawal takes no lock.
func (group *Group) GetWithdrawal() Withdrawal { return Withdrawal(group.withdrawal.Load()) }

// GetDelay returns the node's mean wait for a core and for replay.
func (group *Group) GetDelay() time.Duration {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return group.slowness.meanDelay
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
			group.updateWithdrawal(load.ConnectionCount)
		}
		isSettled = group.slowness.isSettled()
		group.mutex.Unlock()
	}
}

// summarizeSiblings requires the mutex.
func (group *Group) summarizeSiblings() siblingSummary {
	summary := siblingSummary{health: health{delay: maxPeriodDelay, queueDelay: maxPeriodDelay}}
	for id, sibling := range group.links {
		if !sibling.isConnected || group.barrier.siblings[id].mark != Attached {
			continue
		}
		summary.attachedCount++
		reported := sibling.health
		if !sibling.isCurrentRelease {
			reported = health{delay: previousReleaseDelay}
		} else if reported.isSlow || sibling.remainingPeriodCount == 0 {
			continue
		}
		summary.healthyCount++
		summary.delay, summary.queueDelay = min(summary.delay, reported.delay), min(summary.queueDelay, reported.queueDelay)
		summary.replayCost = max(summary.replayCost, reported.replayCost)
	}
	return summary
}

// updateWithdrawal ends a period. It requires the mutex.
func (group *Group) updateWithdrawal(connectionCount int) {
	siblings, state := group.summarizeSiblings(), &group.withdrawalState
	group.health = group.slowness.endPeriod(siblings.health)
	state.endPeriod(group.health, group.slowness.wasLastPeriodSlow(), connectionCount, siblings)
	for _, sibling := range group.links {
		sibling.remainingPeriodCount = max(0, sibling.remainingPeriodCount-1)
		sendSignal(sibling.healthDue)
	}
	if next := state.withdrawal; next != group.GetWithdrawal() {
		group.withdrawal.Store(int32(next))
		group.changed.Broadcast()
		group.config.Logger.Warn("the share of this node's work changed", "is_withdrawn", next != Serving, "moves_clients", next == MovingClients,
			"healthy_sibling_count", siblings.healthyCount, "delay", group.slowness.meanDelay, "sibling_delay", siblings.delay, "sibling_queue_delay", siblings.queueDelay,
			"replay_cost", group.health.replayCost, "sibling_replay_cost", siblings.replayCost)
	}
}
