package fault

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

const (
	minimumFaultDuration = 200 * time.Millisecond
	writeRefusedNumber   = 1290
)

// injector runs rounds of one to three simultaneous faults. A round may start while the nodes of
// the previous one are still recovering.
type injector struct {
	*session
	scheduleRandom *rand.Rand
	// remainingKinds is a shuffled copy of kinds, so all of those are equally frequent in any run.
	kinds, remainingKinds []faultKind
	// These sets are cleared only when all nodes are ready again.
	isImpaired, hasLostDisk, hasSkewedClock, wasSuspended map[string]bool
}

// round has its own random source, so that a draw that depends on the network's state does not shift later rounds.
type round struct {
	*injector
	random *rand.Rand
	// isSuspended holds the nodes that are stopped or paused.
	isSuspended   map[string]bool
	cutOffStarts  map[string]time.Duration
	recoverySteps []func()
}

// newInjector restarts the network once, to take the first backup of every disk. The first faults are extraKinds.
func newInjector(s *session, random *rand.Rand, extraKinds []faultKind) *injector {
	i := &injector{session: s, scheduleRandom: random, kinds: slices.Concat(faultKinds, extraKinds), remainingKinds: slices.Clone(extraKinds)}
	s.network.KillNodes(cluster.ListNames(s.network.Nodes)...)
	for _, member := range s.network.Nodes {
		i.backUpDisk(member.Name)
	}
	s.network.StartAll()
	return i
}

func (i *injector) hasLogMajority(isIncluded func(name string) bool) bool {
	names := cluster.ListNames(i.network.ListNodes(proof.RoleLog))
	return 2*len(slices.DeleteFunc(slices.Clone(names), isIncluded)) < len(names)
}

func (i *injector) takeNextKind() faultKind {
	if len(i.remainingKinds) == 0 {
		for _, index := range i.scheduleRandom.Perm(len(i.kinds)) {
			i.remainingKinds = append(i.remainingKinds, i.kinds[index])
		}
	}
	kind := i.remainingKinds[0]
	i.remainingKinds = i.remainingKinds[1:]
	return kind
}

func (i *injector) injectFaults(faultCount int) {
	i.waitForRecovery()
	for faultCount > 0 && !i.t.Failed() {
		kinds := make([]faultKind, min(faultCount, drawElement(i.scheduleRandom, []int{1, 1, 2, 3})))
		for index := range kinds {
			kinds[index] = i.takeNextKind()
		}
		r := &round{
			injector: i, random: rand.New(rand.NewPCG(i.scheduleRandom.Uint64(), 0)),
			isSuspended: map[string]bool{}, cutOffStarts: map[string]time.Duration{},
		}
		faultCount -= r.runRound(kinds)
		if i.scheduleRandom.IntN(4) != 0 {
			i.waitForRecovery()
		}
		r.sleepUpTo(400 * time.Millisecond)
	}
	i.waitForRecovery()
}

func (i *injector) waitForRecovery() {
	start := time.Now()
	i.network.StartAll()
	i.waitForCommits(i.network.ListNodes(proof.RoleReplica))
	if len(i.isImpaired) > 0 {
		i.logEvent("recovered in %v", time.Since(start).Round(time.Millisecond))
		i.statistics.addDuration("time from the end of a round until every node is ready and commits", time.Since(start))
	}
	i.isImpaired, i.hasLostDisk, i.hasSkewedClock, i.wasSuspended = map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	i.damagedNodes.Clear()
	i.collectAlarms()
}

func (r *round) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(r.random.Int64N(int64(limit))))
}

// runRound returns the number of faults that found a target.
func (r *round) runRound(kinds []faultKind) (injectedCount int) {
	roundName, isLong := "several faults", slices.ContainsFunc(kinds, func(kind faultKind) bool { return r.random.Float64() < kind.longShare })
	var leaderName string
	if len(kinds) == 1 && len(r.isImpaired) == 0 {
		roundName, leaderName = kinds[0].name, r.queryLeaderName()
	}
	for _, kind := range kinds {
		r.sleepUpTo(300 * time.Millisecond)
		if targets := kind.inject(r); targets != nil {
			r.logEvent("%s: %v", kind.name, targets)
			r.statistics.addCount("faults: "+kind.name, 1)
			injectedCount++
		}
	}
	if r.isImpaired[leaderName] {
		roundName += " (leader affected)"
	}
	r.statistics.addCount("faults", injectedCount)
	r.statistics.addCount(fmt.Sprintf("rounds with %d faults", injectedCount), 1)
	end := time.Now().Add(minimumFaultDuration + time.Duration(r.random.Int64N(int64(time.Second))))
	if isLong {
		end = end.Add(history.StalenessLimit)
	}
	healthyReplicas := slices.DeleteFunc(r.network.ListNodes(proof.RoleReplica), func(n cluster.Node) bool { return r.isImpaired[n.Name] })
	if r.hasLogMajority(func(name string) bool { return !r.isImpaired[name] }) && len(healthyReplicas) > 0 {
		duration := r.waitForCommits(healthyReplicas)
		r.logEvent("unaffected nodes commit after %v", duration.Round(time.Millisecond))
		r.statistics.addDuration("time until every unaffected node commits: "+roundName, duration)
		for _, replica := range healthyReplicas {
			if isLong {
				maxEnd := r.getElapsed()
				r.waitForLookups(replica.Party, maxEnd, r.listLookupsThatNeedVerifier(replica))
			}
		}
	}
	time.Sleep(time.Until(end))
	if isLong {
		r.probeCutOffReplicas()
	}
	r.endFaults()
	return injectedCount
}

// probeCutOffReplicas requires an answer to a read and the refusal of a write. history.Check checks the read's label.
func (r *round) probeCutOffReplicas() {
	c := r.newClient(0, clustertest.Timeout)
	defer c.closeConnections()
	for _, replica := range r.network.ListNodes(proof.RoleReplica) {
		if r.cutOffStarts[replica.Name] == 0 || r.isSuspended[replica.Name] || r.wasSuspended[replica.Name] {
			continue
		}
		_, err := c.runTransaction(replica, (*attempt).readInAutocommit)
		require.NoError(r.t, err, "read on the cut-off node %s", replica.Name)
		_, err = c.runTransaction(replica, (*attempt).appendInAutocommit)
		require.EqualValues(r.t, writeRefusedNumber, sqlclient.GetErrorNumber(err), "write on the cut-off node %s: %v", replica.Name, err)
		r.statistics.addCount("cut-off nodes probed", 1)
	}
}

func (r *round) endFaults() {
	steps := append(r.recoverySteps, func() {
		for name, start := range r.cutOffStarts {
			r.history.CutOffs = append(r.history.CutOffs, history.CutOff{Node: name, Start: start, End: r.getElapsed()})
		}
		r.network.Network.Heal()
	})
	for _, name := range cluster.ListNames(r.network.Nodes) {
		if !r.isSuspended[name] {
			continue
		}
		r.wasSuspended[name] = true
		if _, isDamaged := r.damagedNodes.Load(name); isDamaged {
			r.network.KillNodes(name)
			require.NoError(r.t, os.RemoveAll(r.network.GetNode(name).DataDirectory))
		}
		steps = append(steps, func() {
			if r.network.IsRunning(name) {
				require.NoError(r.t, r.network.SignalNodes(syscall.SIGCONT, name))
			} else {
				require.NoError(r.t, r.network.StartNode(name))
			}
		})
	}
	r.logEvent("ending the faults")
	for _, index := range r.random.Perm(len(steps)) {
		r.sleepUpTo(400 * time.Millisecond / time.Duration(len(steps)))
		steps[index]()
	}
}
