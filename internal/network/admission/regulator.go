package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// Replay is overloaded once it has been late for lateDuration, or severely late for severeDuration, and the ordered
	// traffic needs at least minOverload of its time. Nodes that only catch up are not overloaded. From a load
	// of minSuddenOverload on, severe lateness counts at once.
	lateDuration      = time.Second
	severeDuration    = 2 * SampleInterval
	minOverload       = 0.95
	minSuddenOverload = 3
	// A backlog above the target is planned to drain in drainTimeFactor times the target. A shorter time oscillates,
	// because a delay is reported only when its batch is replayed.
	drainTimeFactor = 10
	// Parties are throttled, the most expensive first, until the others need at most maxUnthrottledLoad of the time, and
	// none of them has more than maxUnthrottledRatio times the share of a throttled one.
	maxUnthrottledLoad  = 0.9
	maxUnthrottledRatio = 2
	// Limits that only just suit a third of the parties would let all slightly slower ones fall behind. So for
	// minorityInfluenceTime after that third has reached the target delay, the slowest party may lower the budget to
	// minMinorityBudget, and the limits to minMinorityFactor times their value.
	minorityInfluenceTime = 20 * time.Second
	minMinorityBudget     = 0.75
	minMinorityFactor     = 0.5
	// minGrowth raises each limit at every update below the target, whatever costs are reported.
	minGrowth = 1.03
	// releaseDelay ends a throttle that has delayed no submission.
	releaseDelay = time.Second
	// maxWeightPerSecond ends a throttle that has grown beyond any rate.
	maxWeightPerSecond = 1 << 32
)

// policy holds the thresholds for the nodes of one role.
type policy struct {
	role proof.Role
	// From behindDelay on, a node reports at each sample. Throttles hold the nodes at targetDelay.
	behindDelay, targetDelay time.Duration
	// lateDelay and severeDelay are compared with the time that a batch ordered now would wait.
	lateDelay, severeDelay time.Duration
	// maxMinorityDelay excludes a party from the minority that may lower a limit, because that would not help it.
	maxMinorityDelay time.Duration
	// minBudget is the least share of replay time that new submissions get while a backlog drains.
	minBudget float64
}

// No commit waits for a verifier, so its backlog may drain slowly.
var policies = [...]policy{
	{
		role: proof.RoleReplica, behindDelay: 25 * time.Millisecond, targetDelay: 30 * time.Millisecond,
		lateDelay: 100 * time.Millisecond, severeDelay: 300 * time.Millisecond, maxMinorityDelay: 3 * time.Second,
	},
	{
		role: proof.RoleVerifier, behindDelay: 200 * time.Millisecond, targetDelay: 300 * time.Millisecond,
		lateDelay: 750 * time.Millisecond, severeDelay: 750 * time.Millisecond, maxMinorityDelay: 5 * time.Second, minBudget: 0.8,
	},
}

// regulator keeps the nodes of one role near their target delay.
type regulator struct {
	policy
	// lateSince and severeSince are NoDeadline while the nodes are not that late.
	lateSince, severeSince time.Duration
	minorityInfluenceEnd   time.Duration
	limits                 map[proof.PartyID]*limit
}

type limit struct {
	// rate is in weight per second.
	rate      float64
	startTime time.Duration
	cause     Throttle
}

// partyLoad is what one party's traffic means to the nodes of one role.
type partyLoad struct {
	party proof.PartyID
	// secondsPerWeight is 0 if it is unknown.
	secondsPerWeight float64
	// share is the part of the replay time that the party's current rate needs. It can exceed 1.
	share        float64
	lastHoldTime time.Duration
}

// measurement summarizes the reports of the nodes of one role.
type measurement struct {
	// delay is what more than a third of the parties report or exceed. minorityDelay is the longest up to maxMinorityDelay.
	delay, minorityDelay time.Duration
	loads                []partyLoad
}

func (r *regulator) adjustLimits(now time.Duration, measured measurement) {
	delay, loads := measured.delay, measured.loads
	r.releaseParties(now, loads)
	var totalShare float64
	for _, load := range loads {
		totalShare += load.share
	}
	if r.detectOverload(now, delay, totalShare) {
		r.throttleParties(now, delay, loads)
	}
	if delay >= r.targetDelay {
		r.minorityInfluenceEnd = now + minorityInfluenceTime
	}
	share := r.computeThrottledShare(r.computeBudget(delay), loads)
	if now < r.minorityInfluenceEnd && measured.minorityDelay > delay {
		delay = measured.minorityDelay
		minorityShare := r.computeThrottledShare(max(minMinorityBudget, r.computeBudget(delay)), loads)
		share = min(share, max(minorityShare, minMinorityFactor*share))
	}
	for _, load := range loads {
		own := r.limits[load.party]
		if own == nil {
			continue
		}
		minRate := float64(MinWeightPerSecond)
		if delay < r.targetDelay {
			minRate = max(minRate, own.rate*minGrowth)
		}
		if load.secondsPerWeight > 0 {
			own.rate = share / load.secondsPerWeight
		}
		own.rate = max(own.rate, minRate)
	}
}

// computeBudget returns the share of replay time that new submissions may take at delay.
func (r *regulator) computeBudget(delay time.Duration) float64 {
	return max(r.minBudget, 1+float64(r.targetDelay-delay)/float64(drainTimeFactor*r.targetDelay))
}

// releaseParties also forgets the parties that are no longer members.
func (r *regulator) releaseParties(now time.Duration, loads []partyLoad) {
	for party, own := range r.limits {
		index := slices.IndexFunc(loads, func(load partyLoad) bool { return load.party == party })
		if index < 0 || now-max(own.startTime, loads[index].lastHoldTime) >= releaseDelay || own.rate > maxWeightPerSecond {
			delete(r.limits, party)
		}
	}
}

func (r *regulator) detectOverload(now, delay time.Duration, totalShare float64) bool {
	// The batches that have arrived during delay need totalShare times as long.
	expectedDelay := delay.Seconds() * max(1, totalShare)
	if expectedDelay < r.lateDelay.Seconds() || delay < r.behindDelay {
		r.lateSince, r.severeSince = NoDeadline, NoDeadline
		return false
	}
	r.lateSince, r.severeSince = min(r.lateSince, now), min(r.severeSince, now)
	if expectedDelay < r.severeDelay.Seconds() || totalShare < minOverload {
		r.severeSince = NoDeadline
	}
	return now-r.severeSince >= severeDuration || now-r.lateSince >= lateDuration && totalShare >= minOverload ||
		r.severeSince != NoDeadline && totalShare >= minSuddenOverload
}

func (r *regulator) throttleParties(now, delay time.Duration, loads []partyLoad) {
	candidates := slices.DeleteFunc(slices.Clone(loads), func(load partyLoad) bool { return r.limits[load.party] != nil })
	slices.SortStableFunc(candidates, func(left, right partyLoad) int { return cmp.Compare(right.share, left.share) })
	budget := cmp.Or(r.minBudget, 1)
	for _, candidate := range candidates {
		throttledShare := r.computeThrottledShare(budget, loads)
		isEnough := len(r.limits) > 0 && throttledShare*float64(len(r.limits)) >= (1-maxUnthrottledLoad)*budget &&
			candidate.share <= maxUnthrottledRatio*throttledShare
		if isEnough || candidate.share == 0 {
			return
		}
		r.limits[candidate.party] = &limit{startTime: now, cause: Throttle{
			Party: candidate.party, IsForVerifiers: r.role == proof.RoleVerifier, Delay: delay, LoadPercent: uint64(100 * candidate.share),
		}}
	}
}

// computeThrottledShare divides what the other parties leave of budget equally among the throttled ones.
func (r *regulator) computeThrottledShare(budget float64, loads []partyLoad) float64 {
	for _, load := range loads {
		if r.limits[load.party] == nil {
			budget -= load.share
		}
	}
	return budget / float64(max(1, len(r.limits)))
}
