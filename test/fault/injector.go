package fault

import (
	"fmt"
	"math/rand/v2"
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
	*Session
	scheduleRandom *rand.Rand
	// remainingKinds is a shuffled copy of kinds, so all of those are equally frequent in any run.
	kinds, remainingKinds []Kind
	// These sets are cleared only when all nodes are ready again.
	isImpaired, hasLostDisk, hasSkewedClock, wasSuspended map[string]bool
}

// Round is a set of simultaneous faults. It has its own random source, so that a draw that depends on the network's state does not shift later rounds.
type Round struct {
	*injector
	Random *rand.Rand
	// isSuspended holds the nodes that are stopped or paused.
	isSuspended  map[string]bool
	cutOffStarts map[string]time.Duration
	// preRecoverySteps run first. recoverySteps and the nodes' starts follow in a random order.
	preRecoverySteps, recoverySteps []func()
}

// InjectFaults starts the clients and injects faultCount faults: firstKinds, and then all of kinds equally often.
// It returns with a healthy network. It first restarts the network, to take a backup of every disk.
func (s *Session) InjectFaults(random *rand.Rand, firstKinds, kinds []Kind, faultCount int) {
	i := &injector{Session: s, scheduleRandom: random, kinds: kinds, remainingKinds: slices.Clone(firstKinds)}
	s.Network.KillNodes(cluster.ListNames(s.Network.ListAllNodes())...)
	for _, member := range s.Network.ListAllNodes() {
		s.Network.BackUpDisk(member.Name)
	}
	s.Network.StartAll()
	s.startClients(random.Uint64())
	i.runRounds(faultCount)
}

func (i *injector) hasLogMajority(isIncluded func(name string) bool) bool {
	names := cluster.ListNames(i.Network.ListNodes(proof.RoleLog))
	return 2*len(slices.DeleteFunc(slices.Clone(names), isIncluded)) < len(names)
}

func (i *injector) takeNextKind() Kind {
	if len(i.remainingKinds) == 0 {
		for _, index := range i.scheduleRandom.Perm(len(i.kinds)) {
			i.remainingKinds = append(i.remainingKinds, i.kinds[index])
		}
	}
	kind := i.remainingKinds[0]
	i.remainingKinds = i.remainingKinds[1:]
	return kind
}

func (i *injector) runRounds(faultCount int) {
	i.waitForRecovery()
	for faultCount > 0 && !i.t.Failed() {
		kinds := make([]Kind, min(faultCount, DrawElement(i.scheduleRandom, []int{1, 1, 2, 3})))
		for index := range kinds {
			kinds[index] = i.takeNextKind()
		}
		r := &Round{
			injector: i, Random: rand.New(rand.NewPCG(i.scheduleRandom.Uint64(), 0)),
			isSuspended: map[string]bool{}, cutOffStarts: map[string]time.Duration{},
		}
		faultCount -= r.runRound(kinds)
		if i.scheduleRandom.IntN(4) != 0 {
			i.waitForRecovery()
		}
		r.SleepUpTo(400 * time.Millisecond)
	}
	i.waitForRecovery()
}

func (i *injector) waitForRecovery() {
	start := time.Now()
	i.Network.StartAll()
	i.waitForCommits(i.Network.ListNodes(proof.RoleReplica))
	if len(i.isImpaired) > 0 {
		i.LogEvent("recovered in %v", time.Since(start).Round(time.Millisecond))
		i.Statistics.AddDuration("time from the end of a round until every node is ready and commits", time.Since(start))
	}
	i.isImpaired, i.hasLostDisk, i.hasSkewedClock, i.wasSuspended = map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	i.damagedNodes.Clear()
	i.collectAlarms()
}

// SleepUpTo sleeps for a random duration below limit.
func (r *Round) SleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(r.Random.Int64N(int64(limit))))
}

// runRound returns the number of faults that found a target.
func (r *Round) runRound(kinds []Kind) (injectedCount int) {
	roundName, isLong := "several faults", slices.ContainsFunc(kinds, func(kind Kind) bool { return r.Random.Float64() < kind.LongShare })
	var leaderName string
	if len(kinds) == 1 && len(r.isImpaired) == 0 {
		roundName, leaderName = kinds[0].Name, r.queryLeaderName()
	}
	for _, kind := range kinds {
		r.SleepUpTo(300 * time.Millisecond)
		if targets := kind.Inject(r); targets != nil {
			r.LogEvent("%s: %v", kind.Name, targets)
			r.Statistics.AddCount("faults: "+kind.Name, 1)
			injectedCount++
		}
	}
	if r.isImpaired[leaderName] {
		roundName += " (leader affected)"
	}
	r.Statistics.AddCount("faults", injectedCount)
	r.Statistics.AddCount(fmt.Sprintf("rounds with %d faults", injectedCount), 1)
	end := time.Now().Add(minimumFaultDuration + time.Duration(r.Random.Int64N(int64(time.Second))))
	if isLong {
		end = end.Add(history.StalenessLimit)
	}
	healthyReplicas := slices.DeleteFunc(r.Network.ListNodes(proof.RoleReplica), func(n cluster.Node) bool { return r.isImpaired[n.Name] })
	if r.hasLogMajority(func(name string) bool { return !r.isImpaired[name] }) && len(healthyReplicas) > 0 {
		duration := r.waitForCommits(healthyReplicas)
		r.LogEvent("unaffected nodes commit after %v", duration.Round(time.Millisecond))
		r.Statistics.AddDuration("time until every unaffected node commits: "+roundName, duration)
		for _, replica := range healthyReplicas {
			if isLong {
				r.waitForLookupsDuringFaults(replica)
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
func (r *Round) probeCutOffReplicas() {
	c := r.newClient(0, clustertest.Timeout)
	defer c.closeConnections()
	for _, replica := range r.Network.ListNodes(proof.RoleReplica) {
		if r.cutOffStarts[replica.Name] == 0 || r.isSuspended[replica.Name] || r.wasSuspended[replica.Name] {
			continue
		}
		_, err := c.runTransaction(replica, (*attempt).readInAutocommit)
		require.NoError(r.t, err, "read on the cut-off node %s", replica.Name)
		_, err = c.runTransaction(replica, (*attempt).appendInAutocommit)
		require.EqualValues(r.t, writeRefusedNumber, sqlclient.GetErrorNumber(err), "write on the cut-off node %s: %v", replica.Name, err)
		r.Statistics.AddCount("cut-off nodes probed", 1)
	}
}

func (r *Round) endFaults() {
	for _, step := range r.preRecoverySteps {
		step()
	}
	steps := append(r.recoverySteps, func() {
		for name, start := range r.cutOffStarts {
			r.history.CutOffs = append(r.history.CutOffs, history.CutOff{Node: name, Start: start, End: r.GetElapsed()})
		}
		r.Network.Heal()
	})
	for _, name := range cluster.ListNames(r.Network.ListAllNodes()) {
		if !r.isSuspended[name] {
			continue
		}
		r.wasSuspended[name] = true
		if _, isDamaged := r.damagedNodes.Load(name); isDamaged {
			r.Network.KillNodes(name)
			r.Network.EraseDisk(name)
		}
		steps = append(steps, func() {
			if r.Network.IsRunning(name) {
				require.NoError(r.t, r.Network.SignalNodes(syscall.SIGCONT, name))
			} else {
				require.NoError(r.t, r.Network.StartNode(name))
			}
		})
	}
	r.LogEvent("ending the faults")
	for _, index := range r.Random.Perm(len(steps)) {
		r.SleepUpTo(400 * time.Millisecond / time.Duration(len(steps)))
		steps[index]()
	}
}

// RecoverNow ends the faults that the round has injected so far, because an operator changes the membership of a healthy network.
func (r *Round) RecoverNow() {
	r.endFaults()
	r.preRecoverySteps, r.recoverySteps = nil, nil
	clear(r.isSuspended)
	clear(r.cutOffStarts)
	r.waitForRecovery()
}

// RunWithoutClients stops the clients and settles their outcomes, calls run, and starts clients on all current nodes.
func (r *Round) RunWithoutClients(run func()) {
	r.stopClients()
	run()
	r.startClients(r.Random.Uint64())
}

// WaitForPendingLookups waits until the party's transactions that have ended so far have a final outcome.
func (r *Round) WaitForPendingLookups(party string) { r.waitForLookups(party, r.GetElapsed()) }

// MarkImpaired exempts nodes from having to commit during the round, and from the log's majority.
func (r *Round) MarkImpaired(names ...string) {
	for _, name := range names {
		r.isImpaired[name] = true
	}
}

// IsSuspended reports whether the round has stopped or paused the node.
func (r *Round) IsSuspended(name string) bool { return r.isSuspended[name] }

// AddPreRecoveryStep makes the end of the round call step before it starts any node.
func (r *Round) AddPreRecoveryStep(step func()) {
	r.preRecoverySteps = append(r.preRecoverySteps, step)
}

// AddRecoveryStep makes the end of the round call step.
func (r *Round) AddRecoveryStep(step func()) { r.recoverySteps = append(r.recoverySteps, step) }
