package fault

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

// Kind is one type of fault.
type Kind struct {
	Name string
	// LongShare of these faults last beyond history.StalenessLimit.
	LongShare float64
	// Inject returns a description of the targets, or nil if it found none.
	Inject func(*Round) any
}

// CommonKinds work with every Backend.
var CommonKinds = []Kind{
	{"kill the log leader", 0, func(r *Round) any { return r.TerminateNodes(syscall.SIGKILL, r.FindLeader()) }},
	{"kill", 0.2, func(r *Round) any { return r.TerminateNodes(syscall.SIGKILL, r.DrawTargets()) }},
	{"kill every node", 0, func(r *Round) any {
		return r.TerminateNodes(syscall.SIGKILL, cluster.ListNames(r.Network.ListAllNodes()))
	}},
	{"planned restart", 0, func(r *Round) any { return r.TerminateNodes(syscall.SIGTERM, r.DrawTargets()) }},
	{"pause", 0.3, func(r *Round) any { return r.pauseNodes(r.DrawTargets()) }},
	{"old disk", 0, func(r *Round) any { return r.ReplaceDisks(r.DrawTargets(), true) }},
	{"empty disk", 0, func(r *Round) any { return r.ReplaceDisks(r.DrawTargets(), false) }},
	{"damaged file", 0, (*Round).damageFile},
	{"partition", 0.3, func(r *Round) any { return r.partitionNodes(r.DrawTargets(), true, true) }},
	{"one-way partition, inbound", 0.3, func(r *Round) any { return r.partitionNodes(r.DrawTargets(), true, false) }},
	{"one-way partition, outbound", 0.3, func(r *Round) any { return r.partitionNodes(r.DrawTargets(), false, true) }},
	{"partition of a party with the log leader", 1, func(r *Round) any {
		return r.partitionNodes(append(r.drawParty(), r.FindLeader()...), true, true)
	}},
	{"partition into random halves", 0.3, func(r *Round) any {
		return r.partitionNodes(r.DrawNodes(r.Network.ListAllNodes(), len(r.Network.ListAllNodes())/2), true, true)
	}},
	{"slow links", 0.1, (*Round).delayLinks},
	{"clock skew", 0.2, (*Round).skewRandomClock},
}

// DrawNodes returns the names of count random ones of nodes.
func (r *Round) DrawNodes(nodes []cluster.Node, count int) []string {
	names := cluster.ListNames(nodes)
	r.Random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:min(count, len(names))]
}

func (r *Round) drawParty() []string {
	return cluster.ListNames(r.Network.GetManifest().ListPartyNodes(DrawElement(r.Random, r.Network.ListParties())))
}

// FindLeader returns any log node while there is no leader.
func (r *Round) FindLeader() []string {
	fallback := r.DrawNodes(r.Network.ListNodes(proof.RoleLog), 1)[0]
	return []string{cmp.Or(r.queryLeaderName(), fallback)}
}

// queryLeaderName returns "" while there is no leader.
func (r *Round) queryLeaderName() string {
	logNodes := r.Network.ListNodes(proof.RoleLog)
	for _, result := range cluster.GetStatuses(r.t.Context(), slices.DeleteFunc(logNodes, func(n cluster.Node) bool { return r.isSuspended[n.Name] })) {
		if result.Leader != nil && *result.Leader {
			return result.Name
		}
	}
	return ""
}

// DrawTargets returns the log leader, some log nodes, replica nodes or verifiers, or a party.
func (r *Round) DrawTargets() []string {
	logNodes := r.Network.ListNodes(proof.RoleLog)
	switch r.Random.IntN(10) {
	case 0, 1:
		return r.FindLeader()
	case 2, 3:
		return r.DrawNodes(logNodes, 1+r.Random.IntN(len(logNodes)/2))
	case 4:
		return r.DrawNodes(logNodes, len(logNodes)-r.Random.IntN(2))
	case 5, 6:
		return r.DrawNodes(r.Network.ListNodes(proof.RoleReplica), 1+r.Random.IntN(2))
	case 7, 8:
		return r.DrawNodes(r.Network.ListNodes(proof.RoleVerifier), 1+r.Random.IntN(2))
	}
	return r.drawParty()
}

// TerminateNodes stops nodes until the round ends, and reboots their machines half of the time. It returns names.
func (r *Round) TerminateNodes(signal syscall.Signal, names []string) []string {
	require.NoError(r.t, r.Network.TerminateNodes(signal, names...))
	isReboot := r.Random.IntN(2) == 0
	for _, name := range names {
		r.isImpaired[name], r.isSuspended[name] = true, true
		if isReboot {
			r.reboot(name)
		}
		if _, isDamaged := r.damagedNodes.Load(name); r.Random.IntN(4) == 0 && !isDamaged {
			r.Network.BackUpDisk(name)
		}
	}
	return names
}

func (r *Round) reboot(name string) {
	require.NoError(r.t, r.Network.Reboot(name))
	r.LogEvent("reboot of %s", name)
	r.Statistics.AddCount("reboots: "+string(r.Network.GetNode(name).Role), 1)
}

func (r *Round) pauseNodes(targets []string) any {
	names := slices.DeleteFunc(targets, func(name string) bool { return r.isSuspended[name] })
	require.NoError(r.t, r.Network.SignalNodes(syscall.SIGSTOP, names...))
	for _, name := range names {
		r.isImpaired[name], r.isSuspended[name] = true, true
	}
	return describeTargets(names)
}

// describeTargets returns nil, which means that no fault was injected, if names is empty.
func describeTargets(names []string) any {
	if len(names) == 0 {
		return nil
	}
	return names
}

// ReplaceDisks stops targets until the round ends, and gives them old or empty disks. It spares a
// majority of the log nodes, without which no guarantee is given.
func (r *Round) ReplaceDisks(targets []string, restoresBackup bool) any {
	var names []string
	for _, name := range targets {
		if !r.hasLogMajority(func(other string) bool { return other == name || r.hasLostDisk[other] }) {
			r.hasLostDisk[name], names = true, append(names, name)
		}
	}
	r.Network.KillNodes(names...)
	for _, name := range names {
		r.isImpaired[name], r.isSuspended[name] = true, true
		r.Network.EraseDisk(name)
		if r.Random.IntN(2) == 0 {
			r.reboot(name)
		}
		if restoresBackup {
			r.Network.restoreDisk(name)
		}
	}
	return describeTargets(names)
}

// damageFile restarts a node with one file truncated or one bit flipped. The damage can stay latent,
// so the round ends with what an operator would do: an empty disk.
func (r *Round) damageFile() any {
	name := r.DrawTargets()[0]
	if r.isSuspended[name] || r.hasLogMajority(func(other string) bool { return other == name || r.hasLostDisk[other] }) {
		return nil
	}
	require.NoError(r.t, r.Network.TerminateNodes(DrawElement(r.Random, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}), name))
	r.isImpaired[name], r.isSuspended[name], r.hasLostDisk[name] = true, true, true
	disk := r.Network.GetDisk(name)
	paths := listNonEmptyFiles(disk, r.Network.GetNode(name).DataDirectory)
	if len(paths) == 0 {
		return nil
	}
	path := DrawElement(r.Random, paths)
	content, err := durable.ReadFile(disk, path)
	require.NoError(r.t, err)
	damage, size, offset := "truncated", len(content), r.Random.IntN(len(content))
	if r.Random.IntN(3) == 0 {
		content = content[:offset]
	} else {
		damage, content[offset] = "flipped", content[offset]^1<<r.Random.IntN(8)
	}
	require.NoError(r.t, durable.WriteFile(disk, path, content))
	r.damagedNodes.Store(name, true)
	record := history.Damage{Node: name, Start: r.GetElapsed()}
	if member := r.Network.GetNode(name); member.Role == proof.RoleVerifier {
		record.RelayNodes = cluster.ListNames(r.replicas[member.Party])
	}
	r.history.Damages = append(r.history.Damages, record)
	require.NoError(r.t, r.Network.StartNode(name))
	time.Sleep(time.Second)
	return fmt.Sprintf("%s %s at byte %d of %d", path, damage, offset, size)
}

func (r *Round) partitionNodes(names []string, blocksInbound, blocksOutbound bool) any {
	others := r.Network.ListOtherNames(names...)
	if blocksInbound {
		r.Network.PartitionOneWay(others, names)
	}
	if blocksOutbound {
		r.Network.PartitionOneWay(names, others)
	}
	for _, side := range [][]string{names, others} {
		if r.hasLogMajority(func(name string) bool { return slices.Contains(side, name) }) {
			continue
		}
		for _, name := range side {
			r.isImpaired[name] = true
			if r.cutOffStarts[name] == 0 {
				r.cutOffStarts[name] = r.GetElapsed()
			}
		}
	}
	return names
}

func (r *Round) delayLinks() any {
	names, roundTrip := r.DrawTargets(), DrawElement(r.Random, []time.Duration{40 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond})
	others := r.Network.ListOtherNames(names...)
	r.Network.SetRoundTrip(names, others, roundTrip)
	r.recoverySteps = append(r.recoverySteps, func() { r.Network.SetRoundTrip(names, others, 0) })
	for _, name := range names {
		r.isImpaired[name] = true
	}
	return fmt.Sprint(names, " by ", roundTrip)
}

// skewRandomClock leaves the clocks of a majority of the log nodes correct, because they define ledger time.
func (r *Round) skewRandomClock() any {
	name := r.DrawTargets()[0]
	if r.hasLogMajority(func(other string) bool { return other == name || r.hasSkewedClock[other] }) {
		return nil
	}
	offset := DrawElement(r.Random, []time.Duration{time.Second, 2 * time.Second, 30 * time.Second, time.Hour})
	offset *= DrawElement(r.Random, []time.Duration{-1, 1})
	r.SkewClock(name, offset)
	return fmt.Sprint(name, " by ", offset)
}

// SkewClock shifts the node's wall clock until the round ends.
func (r *Round) SkewClock(name string, offset time.Duration) {
	member, start := r.Network.GetNode(name), r.GetElapsed()
	require.NoError(r.t, r.Network.SetClockOffset(name, offset))
	r.recoverySteps = append(r.recoverySteps, func() {
		require.NoError(r.t, r.Network.SetClockOffset(name, 0))
		if offset.Abs() > r.genesis.Limits.MaxClockSkew() && member.Role == proof.RoleVerifier {
			r.history.ClockSkews = append(r.history.ClockSkews, history.ClockSkew{Verifier: name, Offset: offset, Start: start, End: r.GetElapsed()})
		}
	})
	r.isImpaired[name], r.hasSkewedClock[name] = true, true
}
