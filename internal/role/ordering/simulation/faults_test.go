package simulation

import (
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

const faultPhaseDuration = 15 * time.Second

type fault struct {
	name   string
	inject func(*host)
}

func listFaults() []fault {
	return []fault{
		{"process crash", func(h *host) { h.stopAndRestart(h.crashProcess, h.closeConnections) }},
		{"power loss", func(h *host) { h.stopAndRestart(h.losePower) }},
		{"power loss everywhere", func(h *host) {
			for _, other := range h.world.hosts {
				other.stopAndRestart(other.losePower)
			}
		}},
		{"planned restart", func(h *host) {
			h.handleInput(func(core *consensus.Node) { core.PrepareStop() })
			h.world.schedule(h.world.drawDuration(consensus.HandoverTimeout), func() { h.stopAndRestart(h.crashProcess, h.closeConnections) })
		}},
		{"old disk", func(h *host) { h.injectDataLoss(drawElement(h.world, h.backups...)) }},
		{"recent disk", func(h *host) { h.injectDataLoss(h.backups[len(h.backups)-1]) }},
		{"empty disk", func(h *host) { h.injectDataLoss(h.backups[0]) }},
		{"pause", func(h *host) { h.pausedUntil = h.world.now + h.world.drawDuration(3*time.Second) }},
		{"partition", (*host).injectPartition},
		{"heal", func(h *host) {
			h.world.filterMessage = nil
			h.world.releaseHeldMessages()
		}},
		{"clock skew", func(h *host) {
			// The median hides one wrong clock only if there are other nodes.
			if w := h.world; len(w.checker.getMembership().LogNodes) > 1 {
				w.hosts[0].clockOffset = drawElement(w, -time.Hour, 0, 10*time.Second, time.Hour)
			}
		}},
		{"log node replacement", (*host).proposeReplacement},
		{"full disk", func(h *host) {
			h.diskLevel = drawElement(h.world, diskspace.Full, diskspace.FetchingStopped)
			h.world.schedule(h.world.drawDuration(4*time.Second), func() { h.diskLevel = diskspace.Normal })
		}},
		{"origin restart", func(h *host) { drawElement(h.world, h.world.origins...).restart() }},
		{"origin lag", func(h *host) {
			drawElement(h.world, h.world.origins...).laggingUntil = h.world.now + h.world.drawDuration(2*time.Second)
		}},
	}
}

// runRandomFaults gives each seed its own network conditions, fault rate and subset of fault kinds,
// because rare interleavings of a few kinds would never occur in a mixture of all.
func (w *world) runRandomFaults() {
	w.maxLatency = drawElement(w, time.Millisecond, 20*time.Millisecond, 60*time.Millisecond)
	w.maxSyncDuration = drawElement(w, time.Millisecond, 10*time.Millisecond, 200*time.Millisecond)
	w.disorderProbability = drawElement(w, 0, 0.01, 0.1)
	maxFaultGap := drawElement(w, 300*time.Millisecond, time.Second, 3*time.Second)
	faults := listFaults()
	w.random.Shuffle(len(faults), func(left, right int) { faults[left], faults[right] = faults[right], faults[left] })
	faults = faults[:3+w.random.IntN(len(faults)-2)]

	w.scheduleRepeatedly(200*time.Millisecond, func() { drawElement(w, w.origins...).enqueueTransaction() })
	w.scheduleRepeatedly(time.Second, func() { drawElement(w, w.hosts...).takeBackup() })
	w.scheduleRepeatedly(maxFaultGap, func() {
		chosen, target := drawElement(w, faults...), drawElement(w, w.hosts...)
		if leader := w.findLeader(); leader != nil && w.drawBool(0.25) {
			target = leader
		}
		w.logger.Info("fault", "kind", chosen.name, "target", target.Name)
		w.counts["faults drawn"]++
		chosen.inject(target)
	})
	w.runFor(faultPhaseDuration)
	w.checkLiveness()
}

func (w *world) scheduleRepeatedly(maxGap time.Duration, run func()) {
	for delay := w.drawDuration(maxGap); delay < faultPhaseDuration; delay += w.drawDuration(maxGap) {
		w.schedule(delay, run)
	}
}

func (h *host) stopAndRestart(steps ...func()) {
	for _, step := range steps {
		step()
	}
	h.world.counts["stops"]++
	h.world.schedule(h.world.drawDuration(drawElement(h.world, 10*time.Millisecond, 300*time.Millisecond, 3*time.Second)), h.start)
}

// injectDataLoss does nothing if a majority would then have lost data.
func (h *host) injectDataLoss(backup diskImage) {
	w, lostCount := h.world, 0
	for _, other := range w.hosts {
		if other.hasLostData || other == h {
			lostCount++
		}
	}
	if lostCount >= w.checker.getMembership().Majority() {
		return
	}
	if w.drawBool(0.5) {
		h.losePower()
	}
	w.counts["restored disks"]++
	h.stopAndRestart(func() { h.restoreDisk(backup) })
}

// injectPartition separates h and a random set of others from the rest, in one or both directions, or
// cuts random links.
func (h *host) injectPartition() {
	w := h.world
	isInside, verdicts := map[*host]bool{}, map[[2]*host]verdict{}
	for _, other := range w.hosts {
		isInside[other] = other == h || w.drawBool(0.2)
	}
	outward, inward, cutsRandomLinks := drawElement(w, drop, drop, hold, deliver), drawElement(w, drop, drop, hold, deliver), w.drawBool(0.25)
	for _, sender := range w.hosts {
		for _, receiver := range w.hosts {
			switch link := [2]*host{sender, receiver}; {
			case cutsRandomLinks:
				verdicts[link] = drawElement(w, drop, hold, deliver, deliver, deliver, deliver)
			case isInside[sender] && !isInside[receiver]:
				verdicts[link] = outward
			case !isInside[sender] && isInside[receiver]:
				verdicts[link] = inward
			}
		}
	}
	w.counts["partitions"]++
	w.filterMessage = func(sender, receiver *host, _ consensus.Message) verdict { return verdicts[[2]*host{sender, receiver}] }
}

// proposeReplacement starts a successor for h, whether or not the proposal gets ordered. A single log node cannot be replaced.
func (h *host) proposeReplacement() {
	const maxHostCount, firstAddedID = 9, 100
	w, leader := h.world, h.world.findLeader()
	id, membership := proof.NodeID(firstAddedID+len(w.hosts)), w.checker.getMembership()
	if _, isVoter := membership.FindNode(h.ID); !isVoter || leader == nil || len(w.hosts) >= maxHostCount || len(membership.LogNodes) == 1 {
		return
	}
	added := prooftest.NewNode(id, fmt.Sprintf("log%d", id), proof.RoleLog, 0)
	change := mustGet(prooftest.ApproveAction(membership, proof.ConfigAction{ReplaceLogNode: &proof.LogNodeReplacement{Removed: h.ID, Added: added}}))
	successor := w.addHost(added, mustGet(membership.Apply(change)))
	successor.predecessors = membership.LogNodes
	w.schedule(w.drawDuration(time.Second), successor.start)
	leader.handleInput(func(core *consensus.Node) { core.Propose(w.origins[0], 0, change) })
}
