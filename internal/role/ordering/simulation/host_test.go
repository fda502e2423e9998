package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

type diskImage struct {
	log       logImage
	hardState consensus.HardState
}

// host is the machine of one log node. It implements consensus.Environment.
type host struct {
	proof.Node
	world        *world
	membership   *proof.Membership
	predecessors []proof.Node
	// core is nil while the process is not running.
	core *consensus.Node

	log       *memoryLog
	hardState consensus.HardState
	// syncingHardState is being written. A crash leaves either it or hardState.
	syncingHardState consensus.HardState
	mark             *consensus.HighWaterMark
	// backups[0] is an empty disk.
	backups []diskImage
	// hasLostData is set from a restore until the node has caught up. The protocol tolerates this on a
	// minority of the nodes at a time.
	hasLostData bool
	// syncedRoots holds the root of every log prefix that was ever durable on this host.
	syncedRoots map[proof.Hash]bool

	diskLevel                                          diskspace.Level
	clockOffset, pausedUntil, syncDelay, timerDeadline time.Duration
}

func (w *world) addHost(logNode proof.Node, membership *proof.Membership) *host {
	added := &host{Node: logNode, world: w, membership: membership, log: newMemoryLog(logImage{history: w.genesis}), syncedRoots: map[proof.Hash]bool{}}
	added.takeBackup()
	w.hosts = append(w.hosts, added)
	return added
}

func (h *host) start() {
	if h.core != nil {
		return
	}
	w := h.world
	if last := h.log.LastHeader(); w.defect == trustsAnyDisk {
		h.mark = &consensus.HighWaterMark{HardState: h.hardState, Last: consensus.EntryID{Term: last.Term, Height: last.Height}}
	}
	h.core = mustGet(consensus.New(consensus.Config{
		Self: h.ID, PrivateKey: prooftest.DeriveKey(h.Name), Membership: h.membership, Predecessors: h.predecessors,
		Log: h.log, HardState: h.hardState, HighWaterMark: h.mark,
		Environment: h, Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), Logger: w.logger.With("node", h.Name),
	}))
	if h.core.Status().IsRecovering {
		h.mark = nil
	} else {
		w.counts["restarts by mark"]++
	}
	h.handleInput(func(*consensus.Node) {})
}

// handleInput does nothing if the process is not running, and defers input while it is paused.
func (h *host) handleInput(input func(*consensus.Node)) {
	w := h.world
	if h.core == nil {
		return
	}
	if w.now < h.pausedUntil {
		h.scheduleInput(h.pausedUntil-w.now, input)
		return
	}
	input(h.core)
	deadline, err := h.core.Advance()
	if err != nil {
		w.reportViolation("%s stopped: %w", h.Name, err)
		return
	}
	w.checker.inspectHost(h)
	if deadline < h.timerDeadline || h.timerDeadline <= w.now {
		h.timerDeadline = deadline
		h.scheduleInput(deadline-w.now, func(*consensus.Node) {})
	}
}

// scheduleInput discards input if the current process ends first.
func (h *host) scheduleInput(delay time.Duration, input func(*consensus.Node)) {
	core := h.core
	h.world.schedule(delay, func() {
		if h.core == core {
			h.handleInput(input)
		}
	})
}

// crashProcess keeps the page cache and the mark.
func (h *host) crashProcess() {
	h.core, h.pausedUntil, h.timerDeadline = nil, 0, 0
	h.hardState = drawElement(h.world, h.hardState, h.syncingHardState)
	h.syncingHardState = h.hardState
}

// closeConnections tells the other nodes that the process has ended, as its kernel would.
func (h *host) closeConnections() {
	for _, peer := range h.world.hosts {
		peer.scheduleInput(h.world.drawDuration(h.world.maxLatency), func(core *consensus.Node) { core.HandleDisconnect(h.ID) })
	}
}

func (h *host) losePower() {
	h.crashProcess()
	h.log, h.mark = newMemoryLog(drawElement(h.world, h.log.recoverable...)), nil
}

func (h *host) takeBackup() diskImage {
	backup := diskImage{h.log.logImage, h.hardState}
	h.backups = append(h.backups, backup)
	return backup
}

// restoreDisk stops the process and replaces its disk. The mark stays unless the host also loses power.
func (h *host) restoreDisk(backup diskImage) {
	h.crashProcess()
	h.log, h.hardState, h.syncingHardState, h.hasLostData = newMemoryLog(backup.log), backup.hardState, backup.hardState, true
}

func (h *host) ReadMonotonicClock() time.Duration { return h.world.now }

func (h *host) ReadWallClock() proof.Timestamp {
	return proof.NewTimestamp(startTime.Add(h.world.now + h.clockOffset))
}

func (h *host) ReadDiskLevel() diskspace.Level { return h.diskLevel }

// SetPeers does nothing, because the state machine itself ignores messages from other nodes.
func (h *host) SetPeers([]proof.Node) {}

func (h *host) Send(destination proof.NodeID, message consensus.Message) {
	for _, receiver := range h.world.hosts {
		if receiver.ID == destination {
			h.world.sendMessage(h, receiver, message)
		}
	}
}

func (h *host) StartSync(mark consensus.HighWaterMark, storesMark bool) {
	w, writeCount := h.world, len(h.log.recoverable)-1
	h.syncingHardState = mark.HardState
	h.scheduleInput(h.syncDelay+w.drawDuration(w.maxSyncDuration), func(core *consensus.Node) {
		h.hardState = mark.HardState
		if w.defect != skipsSync {
			h.log.recoverable = h.log.recoverable[writeCount:]
		}
		synced := h.log.recoverable[0].entries
		for index := len(synced) - 1; index >= 0 && !h.syncedRoots[synced[index].root]; index-- {
			h.syncedRoots[synced[index].root] = true
		}
		if storesMark {
			h.mark, h.hasLostData = &mark, h.hasLostData && mark.VoteFloor != consensus.EntryID{}
		}
		core.CompleteSync()
	})
}

func (h *host) PublishHeartbeat(heartbeat consensus.Heartbeat) {
	h.world.counts["heartbeats"]++
	h.world.checker.inspectHeartbeat(h, heartbeat)
}
