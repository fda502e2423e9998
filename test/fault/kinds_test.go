package fault

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

type faultKind struct {
	name string
	// longShare of these faults last beyond history.StalenessLimit.
	longShare float64
	// inject returns a description of the targets.
	inject func(*round) any
}

var faultKinds = []faultKind{
	{"kill the log leader", 0, func(r *round) any { return r.terminateNodes(syscall.SIGKILL, r.findLeader()) }},
	{"kill", 0.2, func(r *round) any { return r.terminateNodes(syscall.SIGKILL, r.drawTargets()) }},
	{"kill every node", 0, func(r *round) any { return r.terminateNodes(syscall.SIGKILL, cluster.ListNames(r.network.Nodes)) }},
	{"planned restart", 0, func(r *round) any { return r.terminateNodes(syscall.SIGTERM, r.drawTargets()) }},
	{"pause", 0.3, func(r *round) any { return r.pauseNodes(r.drawTargets()) }},
	{"old disk", 0, func(r *round) any { return r.replaceDisks(true) }},
	{"empty disk", 0, func(r *round) any { return r.replaceDisks(false) }},
	{"damaged file", 0, (*round).damageFile},
	{"partition", 0.3, func(r *round) any { return r.partitionNodes(r.drawTargets(), true, true) }},
	{"one-way partition, inbound", 0.3, func(r *round) any { return r.partitionNodes(r.drawTargets(), true, false) }},
	{"one-way partition, outbound", 0.3, func(r *round) any { return r.partitionNodes(r.drawTargets(), false, true) }},
	{"partition of a party with the log leader", 1, func(r *round) any {
		return r.partitionNodes(append(r.drawParty(), r.findLeader()...), true, true)
	}},
	{"partition into random halves", 0.3, func(r *round) any {
		return r.partitionNodes(r.drawNodes(r.network.Nodes, len(r.network.Nodes)/2), true, true)
	}},
	{"slow links", 0.1, (*round).delayLinks},
	{"clock skew", 0.2, (*round).skewClock},
}

func (r *round) drawNodes(nodes []cluster.Node, count int) []string {
	names := cluster.ListNames(nodes)
	r.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:min(count, len(names))]
}

func (r *round) drawParty() []string {
	return cluster.ListNames(r.network.ListPartyNodes(drawElement(r.random, r.network.Genesis.Parties).Name))
}

// findLeader returns any log node while there is no leader.
func (r *round) findLeader() []string {
	fallback := r.drawNodes(r.network.ListNodes(proof.RoleLog), 1)[0]
	return []string{cmp.Or(r.queryLeaderName(), fallback)}
}

// queryLeaderName returns "" while there is no leader.
func (r *round) queryLeaderName() string {
	logNodes := r.network.ListNodes(proof.RoleLog)
	for _, result := range cluster.GetStatuses(r.t.Context(), slices.DeleteFunc(logNodes, func(n cluster.Node) bool { return r.isSuspended[n.Name] })) {
		if result.Leader != nil && *result.Leader {
			return result.Name
		}
	}
	return ""
}

func (r *round) drawTargets() []string {
	switch r.random.IntN(10) {
	case 0, 1:
		return r.findLeader()
	case 2, 3:
		return r.drawNodes(r.network.ListNodes(proof.RoleLog), 1+r.random.IntN(r.network.Topology.LogNodeCount/2))
	case 4:
		return r.drawNodes(r.network.ListNodes(proof.RoleLog), r.network.Topology.LogNodeCount-r.random.IntN(2))
	case 5, 6:
		return r.drawNodes(r.network.ListNodes(proof.RoleReplica), 1+r.random.IntN(2))
	case 7, 8:
		return r.drawNodes(r.network.ListNodes(proof.RoleVerifier), 1+r.random.IntN(2))
	}
	return r.drawParty()
}

func (r *round) terminateNodes(signal syscall.Signal, names []string) []string {
	require.NoError(r.t, r.network.TerminateNodes(signal, names...))
	isReboot := r.random.IntN(2) == 0
	for _, name := range names {
		r.isImpaired[name], r.isSuspended[name] = true, true
		if isReboot {
			r.removeHighWaterMark(name)
		}
		if _, isDamaged := r.damagedNodes.Load(name); r.random.IntN(4) == 0 && !isDamaged {
			r.backUpDisk(name)
		}
	}
	return names
}

// removeHighWaterMark deletes what a reboot would: a log node's only evidence that its disk is current.
func (r *round) removeHighWaterMark(name string) {
	for _, logNode := range r.network.Genesis.LogNodes {
		path := fmt.Sprintf("/dev/shm/vinterdb-%d/%s-%d.mark", os.Getuid(), r.trust.NetworkID(), logNode.ID)
		if logNode.Name == name && os.Remove(path) == nil {
			r.logEvent("reboot of %s", name)
			r.statistics.addCount("log node reboots", 1)
		}
	}
}

func (r *round) pauseNodes(targets []string) any {
	names := slices.DeleteFunc(targets, func(name string) bool { return r.isSuspended[name] })
	require.NoError(r.t, r.network.SignalNodes(syscall.SIGSTOP, names...))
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

// backUpDisk copies the data directory of a stopped node.
func (i *injector) backUpDisk(name string) {
	directory := i.network.GetNode(name).DataDirectory
	require.NoError(i.t, os.MkdirAll(directory, 0o700))
	require.NoError(i.t, os.RemoveAll(directory+".old"))
	require.NoError(i.t, os.CopyFS(directory+".old", os.DirFS(directory)))
}

// replaceDisks spares a majority of the log nodes, without which no guarantee is given.
func (r *round) replaceDisks(restoresBackup bool) any {
	var names []string
	for _, name := range r.drawTargets() {
		if !r.hasLogMajority(func(other string) bool { return other == name || r.hasLostDisk[other] }) {
			r.hasLostDisk[name], names = true, append(names, name)
		}
	}
	r.network.KillNodes(names...)
	for _, name := range names {
		r.isImpaired[name], r.isSuspended[name] = true, true
		directory := r.network.GetNode(name).DataDirectory
		require.NoError(r.t, os.RemoveAll(directory))
		if r.random.IntN(2) == 0 {
			r.removeHighWaterMark(name)
		}
		if restoresBackup {
			require.NoError(r.t, os.CopyFS(directory, os.DirFS(directory+".old")))
		}
	}
	return describeTargets(names)
}

// damageFile restarts a node with one file truncated or one bit flipped. The damage can stay latent,
// so the round ends with what an operator would do: an empty disk.
func (r *round) damageFile() any {
	name := r.drawTargets()[0]
	if r.isSuspended[name] || r.hasLogMajority(func(other string) bool { return other == name || r.hasLostDisk[other] }) {
		return nil
	}
	require.NoError(r.t, r.network.TerminateNodes(drawElement(r.random, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}), name))
	r.isImpaired[name], r.isSuspended[name], r.hasLostDisk[name] = true, true, true
	var paths []string
	require.NoError(r.t, filepath.Walk(r.network.GetNode(name).DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return nil
	}))
	if len(paths) == 0 {
		return nil
	}
	path := drawElement(r.random, paths)
	content, err := os.ReadFile(path)
	require.NoError(r.t, err)
	damage, size, offset := "truncated", len(content), r.random.IntN(len(content))
	if r.random.IntN(3) == 0 {
		content = content[:offset]
	} else {
		damage, content[offset] = "flipped", content[offset]^1<<r.random.IntN(8)
	}
	require.NoError(r.t, os.WriteFile(path, content, 0o600))
	r.damagedNodes.Store(name, true)
	record := history.Damage{Node: name, Start: r.getElapsed()}
	if member := r.network.GetNode(name); member.Role == proof.RoleVerifier {
		record.RelayNodes = cluster.ListNames(r.replicas[member.Party])
	}
	r.history.Damages = append(r.history.Damages, record)
	require.NoError(r.t, r.network.StartNode(name))
	time.Sleep(time.Second)
	return fmt.Sprintf("%s %s at byte %d of %d", path, damage, offset, size)
}

func (r *round) partitionNodes(names []string, blocksInbound, blocksOutbound bool) any {
	others := r.network.ListOtherNames(names...)
	if blocksInbound {
		r.network.Network.PartitionOneWay(others, names)
	}
	if blocksOutbound {
		r.network.Network.PartitionOneWay(names, others)
	}
	for _, side := range [][]string{names, others} {
		if r.hasLogMajority(func(name string) bool { return slices.Contains(side, name) }) {
			continue
		}
		for _, name := range side {
			r.isImpaired[name] = true
			if r.cutOffStarts[name] == 0 {
				r.cutOffStarts[name] = r.getElapsed()
			}
		}
	}
	return names
}

func (r *round) delayLinks() any {
	names, roundTrip := r.drawTargets(), drawElement(r.random, []time.Duration{40 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond})
	others := r.network.ListOtherNames(names...)
	r.network.Network.SetRoundTrip(names, others, roundTrip)
	r.recoverySteps = append(r.recoverySteps, func() { r.network.Network.SetRoundTrip(names, others, 0) })
	for _, name := range names {
		r.isImpaired[name] = true
	}
	return fmt.Sprint(names, " by ", roundTrip)
}

// skewClock leaves the clocks of a majority of the log nodes correct, because they define ledger time.
func (r *round) skewClock() any {
	name := r.drawTargets()[0]
	if r.hasLogMajority(func(other string) bool { return other == name || r.hasSkewedClock[other] }) {
		return nil
	}
	offset := drawElement(r.random, []time.Duration{time.Second, 2 * time.Second, 30 * time.Second, time.Hour})
	offset *= drawElement(r.random, []time.Duration{-1, 1})
	r.setClockOffset(name, offset)
	return fmt.Sprint(name, " by ", offset)
}

func (r *round) setClockOffset(name string, offset time.Duration) {
	member, start := r.network.GetNode(name), r.getElapsed()
	path := member.DataDirectory + ".clock-offset"
	require.NoError(r.t, os.WriteFile(path, []byte(offset.String()), 0o600))
	r.recoverySteps = append(r.recoverySteps, func() {
		require.NoError(r.t, os.RemoveAll(path))
		if offset.Abs() > r.network.Genesis.Limits.MaxClockSkew() && member.Role == proof.RoleVerifier {
			r.history.ClockSkews = append(r.history.ClockSkews, history.ClockSkew{Verifier: name, Offset: offset, Start: start, End: r.getElapsed()})
		}
	})
	r.isImpaired[name], r.hasSkewedClock[name] = true, true
}
