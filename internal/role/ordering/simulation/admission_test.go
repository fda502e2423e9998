package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	partyLinkDelay = 15 * time.Millisecond
	floodingParty  = proof.PartyID(1)
)

// replayer models the replay of one party node, and reports it with the production Meter.
type replayer struct {
	world *world
	node  proof.Node
	meter *admission.Meter
	// getCost returns the time that one transaction of a party takes.
	getCost func(proof.PartyID) time.Duration
	// editReport makes a dishonest node.
	editReport func(*admission.Report)
	height     proof.Height
	// pausedUntil delays the arrival of all batches, as a partition does.
	pausedUntil time.Duration
	// frozenUntil stops the process, in the middle of a batch.
	frozenUntil time.Duration
	// maxDelay is the longest time from the arrival of a batch to the end of its replay.
	maxDelay       time.Duration
	nextSampleTime time.Duration
}

func (r *replayer) findArrivalTime() (time.Duration, bool) {
	saveTimes := r.world.checker.saveTimes
	if int(r.height) == len(saveTimes) {
		return 0, false
	}
	arrivalTime := max(saveTimes[r.height]+partyLinkDelay, r.pausedUntil)
	return arrivalTime, arrivalTime <= r.world.now
}

func (r *replayer) replayNextBatch() {
	w := r.world
	arrivalTime, hasArrived := r.findArrivalTime()
	if !hasArrived {
		w.schedule(time.Millisecond, r.replayNextBatch)
		return
	}
	submissions := w.checker.saved.entries[r.height].batch.Submissions
	parties, durations := make([]proof.PartyID, len(submissions)), make([]time.Duration, len(submissions))
	var totalDuration time.Duration
	for index, submission := range submissions {
		sender, _ := w.genesis.Latest().FindNode(submission.Node)
		parties[index], durations[index] = sender.Party, time.Duration(len(submission.Transactions))*r.getCost(sender.Party)
		totalDuration += durations[index]
	}
	totalDuration = totalDuration/2 + w.drawDuration(totalDuration+1)
	if w.now < r.frozenUntil && len(submissions) > 0 {
		durations[0], totalDuration = r.frozenUntil-w.now, totalDuration+r.frozenUntil-w.now
	}
	w.schedule(totalDuration, func() {
		for index := range submissions {
			r.meter.AddWork(parties[index], admission.GetWeight(&submissions[index]), durations[index])
		}
		isReportUrgent := r.meter.FinishBatch(arrivalTime, 0, w.now)
		r.height, r.maxDelay = r.height+1, max(r.maxDelay, w.now-arrivalTime)
		if isReportUrgent {
			r.sendReport()
		}
		r.replayNextBatch()
	})
}

func (r *replayer) sendReport() {
	w := r.world
	r.nextSampleTime = w.now + admission.SampleInterval
	w.schedule(admission.SampleInterval, func() {
		if w.now == r.nextSampleTime {
			r.sendReport()
		}
	})
	if w.now < r.frozenUntil {
		return
	}
	var delay time.Duration
	if arrivalTime, hasArrived := r.findArrivalTime(); hasArrived {
		delay = w.now - arrivalTime
	}
	report, isDue := r.meter.TakeReport(w.now, delay)
	if r.editReport != nil {
		r.editReport(&report)
	}
	if leader := w.findLeader(); leader != nil && (isDue || r.editReport != nil) {
		leader.scheduleInput(partyLinkDelay, func(core *consensus.Node) { core.ObserveReplay(r.node.ID, report) })
	}
}

// loadedWorld has six parties. At the start each sends 200 transactions per second, which need 36% of the replay time.
type loadedWorld struct {
	*world
	replayers []*replayer
	rates     map[proof.PartyID]int
	// throttles is what the origins have heard from the leader.
	throttles                     []admission.Throttle
	admittedCounts, refusedCounts map[proof.PartyID]int
	wasThrottled                  map[proof.PartyID]bool
}

const ordinaryCost = 300 * time.Microsecond

func newLoadedWorld(t *testing.T, seed uint64) *loadedWorld {
	w := &loadedWorld{world: newWorldWithParties(seed, 6, 3, noDefect), rates: map[proof.PartyID]int{}}
	w.commitTransaction(t)
	for _, party := range w.genesis.Latest().Parties {
		w.rates[party.ID] = 200
		for _, member := range party.Nodes {
			added := &replayer{world: w.world, node: member, meter: admission.NewMeter(member.Role), getCost: func(proof.PartyID) time.Duration { return ordinaryCost }}
			w.replayers = append(w.replayers, added)
			added.replayNextBatch()
			w.schedule(w.drawDuration(admission.SampleInterval), added.sendReport)
		}
	}
	w.resetMeasurements()
	w.offerLoad()
	w.runFor(500 * time.Millisecond)
	return w
}

func (w *loadedWorld) resetMeasurements() {
	w.admittedCounts, w.refusedCounts, w.wasThrottled = map[proof.PartyID]int{}, map[proof.PartyID]int{}, map[proof.PartyID]bool{}
	for _, r := range w.replayers {
		r.maxDelay = 0
	}
}

func (w *loadedWorld) offerLoad() {
	const interval = 10 * time.Millisecond
	w.schedule(interval, w.offerLoad)
	if leader := w.findLeader(); leader != nil {
		throttles := leader.core.ListThrottles()
		w.schedule(partyLinkDelay, func() { w.throttles = throttles })
	}
	for _, o := range w.origins {
		party := o.node.Party
		index := slices.IndexFunc(w.throttles, func(throttle admission.Throttle) bool { return throttle.Party == party })
		w.wasThrottled[party] = w.wasThrottled[party] || index >= 0
		for range w.random.IntN(2*w.rates[party]/int(time.Second/interval) + 1) {
			if index >= 0 && o.tracker.PendingCount() >= w.throttles[index].GetMaxPendingCount() {
				w.refusedCounts[party]++
			} else {
				w.admittedCounts[party]++
				o.enqueueTransaction()
			}
		}
	}
}

// listReplayers returns the nodes with role of the parties from firstParty on.
func (w *loadedWorld) listReplayers(role proof.Role, firstParty proof.PartyID) []*replayer {
	return slices.DeleteFunc(slices.Clone(w.replayers), func(r *replayer) bool { return r.node.Role != role || r.node.Party < firstParty })
}

// startFlood makes floodingParty need factor times the whole replay time of slowNodes.
func (w *loadedWorld) startFlood(factor float64, slowNodes []*replayer) {
	w.rates[floodingParty] = 1000
	for _, r := range slowNodes {
		r.getCost = func(party proof.PartyID) time.Duration {
			if party == floodingParty {
				return time.Duration(factor * float64(time.Millisecond))
			}
			return ordinaryCost
		}
	}
}

// findMedianDelay returns the median of the longest delays of nodes.
func findMedianDelay(nodes []*replayer) time.Duration {
	var delays []time.Duration
	for _, r := range nodes {
		delays = append(delays, r.maxDelay)
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

func (w *loadedWorld) requireThrottledParties(t *testing.T, expected ...proof.PartyID) {
	t.Helper()
	require.NoError(t, w.violation)
	for party, wasThrottled := range w.wasThrottled {
		require.Equal(t, slices.Contains(expected, party), wasThrottled, "party=%d", party)
	}
}

func TestOnlyAFloodingPartyIsThrottled(t *testing.T) {
	t.Parallel()
	for index, test := range []struct {
		role                    proof.Role
		factor                  float64
		maxDelay, maxLaterDelay time.Duration
	}{
		{proof.RoleReplica, 1, 500 * time.Millisecond, 200 * time.Millisecond},
		{proof.RoleReplica, 2, 700 * time.Millisecond, 200 * time.Millisecond},
		{proof.RoleReplica, 5, 1100 * time.Millisecond, 200 * time.Millisecond},
		{proof.RoleReplica, 10, 1700 * time.Millisecond, 200 * time.Millisecond},
		{proof.RoleVerifier, 2, 1700 * time.Millisecond, 1500 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.role, "/", test.factor), func(t *testing.T) {
			w := newLoadedWorld(t, *firstSeed+uint64(index))
			slowNodes := w.listReplayers(test.role, 2)
			w.startFlood(test.factor, slowNodes)
			w.runFor(2500 * time.Millisecond)
			w.requireThrottledParties(t, floodingParty)
			firstDelay := findMedianDelay(slowNodes)

			w.resetMeasurements()
			w.runFor(3 * time.Second)
			w.requireThrottledParties(t, floodingParty)
			usedShare := float64(w.admittedCounts[floodingParty]) / 3000 * test.factor / 0.7
			t.Logf("longest delay %s, later %s; the flood gets %.0f%% of the free replay time", firstDelay, findMedianDelay(slowNodes), 100*usedShare)
			require.Less(t, firstDelay, test.maxDelay)
			require.Less(t, findMedianDelay(slowNodes), test.maxLaterDelay)
			require.Greater(t, usedShare, 0.6)
			require.Positive(t, w.refusedCounts[floodingParty])

			w.startFlood(0.1, slowNodes)
			w.runFor(2 * time.Second)
			require.Empty(t, w.throttles)
		})
	}
}

func TestLyingReportersFrameNoPartyAndHideNoFlood(t *testing.T) {
	t.Parallel()
	const framedParty, firstLiar = 2, 5
	w := newLoadedWorld(t, *firstSeed)
	for _, liar := range slices.Concat(w.listReplayers(proof.RoleReplica, firstLiar), w.listReplayers(proof.RoleVerifier, firstLiar)) {
		liar.editReport = func(report *admission.Report) {
			*report = admission.Report{Delay: drawElement(w.world, 0, time.Minute, time.Minute), Costs: []admission.PartyCost{{Party: framedParty, Cost: time.Second}}}
		}
	}
	w.runFor(2 * time.Second)
	w.requireThrottledParties(t)

	slowNodes := w.listReplayers(proof.RoleReplica, 2)
	w.startFlood(2, slowNodes)
	w.runFor(2 * time.Second)
	w.requireThrottledParties(t, floodingParty)
	require.Less(t, findMedianDelay(slowNodes), time.Second)
}

func TestASlightlySlowerPartyKeepsUpWithAThrottledFlood(t *testing.T) {
	t.Parallel()
	w := newLoadedWorld(t, *firstSeed)
	slowest := w.listReplayers(proof.RoleReplica, 6)
	w.startFlood(1.5, w.listReplayers(proof.RoleReplica, 2))
	w.startFlood(1.8, slowest)
	w.runFor(3 * time.Second)
	w.resetMeasurements()
	w.runFor(3 * time.Second)
	w.requireThrottledParties(t, floodingParty)
	require.Less(t, findMedianDelay(slowest), 250*time.Millisecond)
}

func TestSlowOrReturningPartiesCauseNoThrottle(t *testing.T) {
	t.Parallel()
	w := newLoadedWorld(t, *firstSeed)
	for _, r := range w.listReplayers(proof.RoleReplica, 3) {
		r.pausedUntil = w.now + 2*time.Second
	}
	w.runFor(4 * time.Second)
	w.startFlood(2, w.listReplayers(proof.RoleReplica, 5))
	w.rates[floodingParty] = 600
	w.runFor(2 * time.Second)
	w.requireThrottledParties(t)
}

func TestRareExpensiveTransactionsAreThrottled(t *testing.T) {
	t.Parallel()
	w := newLoadedWorld(t, *firstSeed)
	slowNodes := w.listReplayers(proof.RoleReplica, 2)
	for _, r := range slowNodes {
		submissionCount := 0
		r.getCost = func(party proof.PartyID) time.Duration {
			if party == floodingParty {
				if submissionCount++; submissionCount%40 == 0 {
					return 200 * time.Millisecond
				}
			}
			return ordinaryCost
		}
	}
	w.runFor(8 * time.Second)
	t.Logf("longest delay %s", findMedianDelay(slowNodes))
	require.True(t, w.wasThrottled[floodingParty])
	require.Len(t, w.refusedCounts, 1)
	require.Less(t, findMedianDelay(slowNodes), 2*time.Second)
}

func TestPausesOfAllNodesCauseNoThrottle(t *testing.T) {
	t.Parallel()
	w := newLoadedWorld(t, *firstSeed)
	for _, pause := range []time.Duration{40 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for _, r := range w.replayers {
			r.frozenUntil = w.now + pause
		}
		w.runFor(2*pause + 2*time.Second)
	}
	w.requireThrottledParties(t)
}

func TestGeneralOverloadIsSharedEqually(t *testing.T) {
	t.Parallel()
	w := newLoadedWorld(t, *firstSeed)
	for party := range w.rates {
		w.rates[party] = 1700
	}
	w.runFor(2 * time.Second)
	w.resetMeasurements()
	w.runFor(2 * time.Second)
	w.requireThrottledParties(t, 1, 2, 3, 4, 5, 6)
	t.Logf("longest delay %s, admitted %v", findMedianDelay(w.listReplayers(proof.RoleReplica, 1)), w.admittedCounts)
	for party := range w.rates {
		require.InEpsilon(t, 2*time.Second/ordinaryCost/6, w.admittedCounts[party], 0.15, "party=%d", party)
	}
	require.Less(t, findMedianDelay(w.listReplayers(proof.RoleReplica, 1)), 200*time.Millisecond)
}

func TestANewLeaderThrottlesAFloodAgain(t *testing.T) {
	t.Parallel()
	w := newLoadedWorld(t, *firstSeed)
	slowNodes := w.listReplayers(proof.RoleReplica, 2)
	w.startFlood(2, slowNodes)
	w.runFor(2 * time.Second)
	w.resetMeasurements()
	w.findLeader().losePower()
	w.runFor(3 * time.Second)
	w.requireThrottledParties(t, floodingParty)
	t.Logf("longest delay %s", findMedianDelay(slowNodes))
	require.Less(t, findMedianDelay(slowNodes), 1500*time.Millisecond)
}
