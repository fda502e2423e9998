package simulation

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
)

// convergenceTimeout is how long the network may take to finish its work after the last fault.
const convergenceTimeout = 20 * time.Second

// checker sees every host after every input and checks the safety properties.
type checker struct {
	world *world
	// saved is a log with the highest checkpoint that has existed anywhere.
	saved logImage
	// saveTimes[h-1] is when height h first had a checkpoint.
	saveTimes     []time.Duration
	leadersByTerm map[uint64]*host
	// lastAccepted models replay's rule for incarnations and sequences.
	lastAccepted map[proof.NodeID]proof.Submission
	isExecuted   map[proof.Hash]bool
}

func newChecker(w *world) checker {
	return checker{
		world: w, saved: logImage{history: w.genesis}, leadersByTerm: map[uint64]*host{},
		lastAccepted: map[proof.NodeID]proof.Submission{}, isExecuted: map[proof.Hash]bool{},
	}
}

func (c *checker) getMembership() *proof.Membership {
	return c.saved.history.At(c.saved.CheckpointHeight() + 1)
}

func (c *checker) inspectHost(h *host) {
	if status := h.core.Status(); status.Leader == h.ID && c.leadersByTerm[status.Term] != h {
		c.inspectNewLeader(h, status.Term)
	}
	if h.log.CheckpointHeight() <= c.saved.CheckpointHeight() {
		if !c.saved.contains(h.log.checkpoint) {
			c.world.reportViolation("fork: %s has another checkpoint at height=%d", h.Name, h.log.CheckpointHeight())
		}
	} else if !h.log.contains(c.saved.checkpoint) {
		c.world.reportViolation("fork: the checkpoint of %s does not extend height=%d", h.Name, c.saved.CheckpointHeight())
	} else {
		c.inspectNewCheckpoint(h.log.logImage)
	}
}

func (c *checker) inspectNewLeader(leader *host, term uint64) {
	if other := c.leadersByTerm[term]; other != nil {
		c.world.reportViolation("two leaders in term=%d: %s and %s", term, other.Name, leader.Name)
	}
	if !leader.log.contains(c.saved.checkpoint) && term >= c.saved.checkpoint.Term {
		c.world.reportViolation("leader %s of term=%d lacks saved batches up to height=%d", leader.Name, term, c.saved.CheckpointHeight())
	}
	c.leadersByTerm[term] = leader
	c.world.counts["leaders"]++
}

func (c *checker) inspectNewCheckpoint(log logImage) {
	w, checkpoint := c.world, log.checkpoint
	membership := log.history.At(checkpoint.Height)
	if err := checkpoint.Verify(membership); err != nil {
		w.reportViolation("%w", err)
	}
	for _, h := range w.hosts {
		isSigner := slices.ContainsFunc(checkpoint.Signatures, func(signature proof.NodeSignature) bool { return signature.Node == h.ID })
		if isSigner && !h.syncedRoots[checkpoint.Root] {
			w.reportViolation("%s signed height=%d before it was durable", h.Name, checkpoint.Height)
		}
	}
	for _, entry := range log.entries[c.saved.CheckpointHeight():checkpoint.Height] {
		if header := entry.batch.Header; header.Timestamp.Time().After(startTime.Add(w.now + membership.Limits.MaxClockSkew())) {
			w.reportViolation("the batch at height=%d is from the future: timestamp=%s", header.Height, header.Timestamp)
		}
		c.saveTimes = append(c.saveTimes, w.now)
		for index := range entry.batch.Submissions {
			c.replaySubmission(&entry.batch.Submissions[index])
		}
		if change := entry.batch.ConfigChange; change != nil && change.Action.ReplaceLogNode != nil {
			w.counts["replaced log nodes"]++
		}
		w.counts["batches"]++
	}
	c.saved = log
}

func (c *checker) replaySubmission(submission *proof.Submission) {
	last := c.lastAccepted[submission.Node]
	isRegistration := submission.Sequence == 0 && submission.PreviousIncarnation == last.Incarnation
	if !isRegistration && (submission.Incarnation != last.Incarnation || submission.Sequence <= last.Sequence) {
		return
	}
	c.lastAccepted[submission.Node] = *submission
	for _, hash := range submission.TransactionHashes {
		if c.isExecuted[hash] {
			c.world.reportViolation("transaction %s was executed twice", hash)
		}
		c.isExecuted[hash] = true
		c.world.counts["transactions"]++
	}
	for _, o := range c.world.origins {
		if o.node.ID == submission.Node {
			o.accepted = append(o.accepted, submission)
		}
	}
}

func (c *checker) inspectHeartbeat(leader *host, heartbeat consensus.Heartbeat) {
	if int(heartbeat.Height) < len(c.saveTimes) && c.saveTimes[heartbeat.Height] < heartbeat.ConfirmedAt {
		c.world.reportViolation("deposed leader %s confirmed height=%d, but a higher one was saved at %s", leader.Name, heartbeat.Height, c.saveTimes[heartbeat.Height])
	}
}

// isConverged reports whether every transaction is settled and every voter holds the whole, closed log.
func (c *checker) isConverged() bool {
	for _, o := range c.world.origins {
		if _, hasWork := o.tracker.GetSendTime(); hasWork || o.tracker.PendingCount() > 0 {
			return false
		}
	}
	for _, h := range c.world.hosts {
		if _, isVoter := c.getMembership().FindNode(h.ID); !isVoter {
			continue
		}
		if last := h.log.LastHeader(); h.core == nil || h.core.Status().Leader == 0 || h.core.Status().Term != last.Term ||
			last.Height != c.saved.CheckpointHeight() || h.log.CheckpointHeight() != last.Height || !c.getMembership().Limits.EndsInterval(&last) {
			return false
		}
	}
	return true
}

// checkLiveness ends all faults. The network must then finish its work, and afterwards stay idle.
func (w *world) checkLiveness() {
	// Pauses, delayed messages and scheduled restarts all end within this time.
	const faultLifetime = 5 * time.Second
	w.logger.Info("all faults end")
	w.filterMessage, w.disorderProbability = nil, 0
	w.releaseHeldMessages()
	w.runFor(faultLifetime)
	for _, h := range w.hosts {
		h.start()
	}
	w.origins[0].enqueueTransaction()
	if !w.runUntil(convergenceTimeout, w.checker.isConverged) {
		for _, h := range w.hosts {
			last := h.log.LastHeader()
			w.logger.Info("final state", "node", h.Name, "status", h.core.Status(), "awaited", h.core.ListAwaitedVoters(),
				"height", last.Height, "timestamp", last.Timestamp, "checkpoint_height", h.log.CheckpointHeight(), "mark", h.mark)
		}
		w.reportViolation("no convergence within %s of the last fault", convergenceTimeout)
	}
	w.runFor(time.Second)
	height := w.checker.saved.CheckpointHeight()
	w.runFor(2 * time.Second)
	if w.checker.saved.CheckpointHeight() != height {
		w.reportViolation("the idle ledger grew from height=%d to %d", height, w.checker.saved.CheckpointHeight())
	}
}
