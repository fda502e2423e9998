package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// Every node of the network pays for each batch with wake-ups, a checkpoint verification and a state
	// digest. A lightly loaded network can afford that, so its next batch waits only for the checkpoint of
	// the previous one. The gap grows with the transaction rate up to maxRateGap at fullGapRate per second,
	// and with the number of active submitters up to maxBatchGap, or the time in which fullBatchTransactions
	// arrive: a larger batch saves little, and all of it waits for its replay. journal/ordering-batching.md has
	// the measurements.
	fullBatchTransactions = 50
	fullGapRate           = 70_000
	maxRateGap            = 5 * time.Millisecond
	batchGapPerSubmitter  = 250 * time.Microsecond
	maxBatchGap           = 10 * time.Millisecond
	loadWindow            = 50 * time.Millisecond
	// pipelineGap is also the least gap while an earlier batch has no checkpoint.
	pipelineGap = 3 * time.Millisecond
	// minClosingDelay is how long traffic must have stopped before an empty batch closes the interval.
	minClosingDelay = 50 * time.Millisecond

	// targetBatchBytes splits a backlog, so that its replication, transfer and replay overlap.
	targetBatchBytes         = 256 << 10
	maxUncheckpointedBatches = 64
	maxUncheckpointedBytes   = 32 << 20

	// The leader orders at most submissionBudgetFactor times Limits.SubmissionsPerSecond, with bursts of
	// submissionBurst. Honest nodes pace themselves to the limit, so only a flooding party waits.
	submissionBudgetFactor = 2
	submissionBurst        = 250 * time.Millisecond
)

// batchPacer holds the monotonic times that decide when the next batch is due.
type batchPacer struct {
	// idleDeadline applies if every batch has a checkpoint, and busyDeadline otherwise.
	idleDeadline, busyDeadline time.Duration
	// closingDeadline is when an empty batch must close the countersigned interval.
	closingDeadline time.Duration
	// budgetUsedUntil is the time up to which the submission budget has been spent.
	budgetUsedUntil time.Duration
	load            loadMeter
}

// loadMeter measures the traffic in consecutive windows. The first batch after loadWindow ends one.
type loadMeter struct {
	windowStart      time.Duration
	submitters       map[proof.NodeID]struct{}
	transactionCount int
	// previousRate, in transactions per second, and previousSubmitterCount describe the window before.
	previousRate, previousSubmitterCount int
}

// Submit queues a decoded submission for ordering. client gets a reply only if the submission will
// never be ordered. Its signature is checked in replay: here the connection authenticates it.
func (node *Node) Submit(client Client, requestID uint64, submission proof.Submission) {
	node.handleInput(func() {
		queued := &queuedSubmission{request{client, requestID}, submission}
		membership := node.getMembership()
		if !node.acceptsRequests() {
			queued.reject(logclient.CodeNotLeader)
		} else if err := queued.validate(membership); err != nil {
			queued.rejectAsInvalid(err)
		} else if !node.hasSpaceFor(&submission) {
			queued.reject(logclient.CodeOverloaded)
		} else if !node.leadership.queue.push(client.Peer().Party, len(membership.Parties), queued) {
			node.overloadCount++
			queued.reject(logclient.CodeOverloaded)
		}
	})
}

// GetOverloadCount returns the number of submissions rejected with CodeOverloaded.
func (node *Node) GetOverloadCount() uint64 { return node.overloadCount }

func (queued *queuedSubmission) validate(membership *proof.Membership) error {
	sender := queued.client.Peer()
	named, found := membership.FindNode(queued.submission.Node)
	if !found || named.Role == proof.RoleLog || named.PublicKey != sender.PublicKey {
		return fmt.Errorf("the submission names node=%d, which is not a party node with the key of the sender %s", queued.submission.Node, sender.Name)
	}
	if queued.submission.AttachedBytes > 0 && !membership.Rules().HasAttachments() {
		return fmt.Errorf("the submission has attachments, and the network runs format version %d", membership.Rules().Version())
	}
	if !queued.submission.HasAllPayloads() {
		return errors.New("the submission lacks the content of a payload")
	}
	return queued.submission.CheckLimits(membership.Limits)
}

func (node *Node) rejectWaitingRequests() {
	node.leadership.queue.drain(func(*partyQueue) bool { return true }, func(queued *queuedSubmission) bool {
		queued.reject(logclient.CodeNotLeader)
		return true
	})
	for _, waiting := range node.leadership.proposals {
		waiting.reject(logclient.CodeNotLeader)
	}
	node.leadership.proposals = nil
}

// advanceBatching appends the batches that are due.
func (node *Node) advanceBatching() time.Duration {
	leadership := node.leadership
	for node.acceptsRequests() {
		last := node.log.LastHeader()
		// A configuration change is ordered alone, between two checkpoints.
		isChanging := len(leadership.proposals) > 0 || !last.ConfigChangeHash.IsZero() || node.voters.isJoint()
		if isChanging && len(leadership.uncheckpointed) > 0 ||
			len(leadership.uncheckpointed) >= maxUncheckpointedBatches ||
			leadership.uncheckpointedBytes >= maxUncheckpointedBytes {
			return noDeadline
		}
		if len(leadership.proposals) > 0 {
			if isProcessed := node.processProposal(); isProcessed {
				continue
			}
		}
		switch {
		case node.checkFormatVersion(last.Height+1) != nil:
			return noDeadline
		case !containsNode(node.voters.incoming, node.config.Self):
			node.startHandover()
			return noDeadline
		case node.voters.isJoint() || !last.ConfigChangeHash.IsZero() || last.Height < leadership.fenceHeight:
			// After a change, this also yields a checkpoint and a statement under the new membership.
			node.proposeBatch(nil, nil)
		default:
			if deadline := node.getBatchDeadline(); node.now < deadline {
				return deadline
			}
			node.proposeBatch(node.takeSubmissions(), nil)
		}
	}
	return noDeadline
}

func (node *Node) getBatchDeadline() time.Duration {
	leadership := node.leadership
	pacer := &leadership.pacer
	if leadership.queue.isEmpty() {
		return pacer.closingDeadline
	}
	deadline := max(pacer.busyDeadline, pacer.budgetUsedUntil-submissionBurst)
	if len(leadership.uncheckpointed) == 0 {
		deadline = max(pacer.idleDeadline, pacer.budgetUsedUntil-submissionBurst)
	}
	if node.now < deadline {
		return deadline
	}
	deadline = pacer.closingDeadline
	for _, waiting := range leadership.queue.backlogged {
		deadline = min(deadline, node.getReadyTime(waiting))
	}
	return deadline
}

// BatchContent accumulates the submissions of one batch. The zero value is empty.
type BatchContent struct {
	Submissions            []proof.Submission
	size, transactionCount int
}

// Add appends submission, or reports false if the batch would then exceed limits.
func (content *BatchContent) Add(submission *proof.Submission, limits *proof.Limits) bool {
	size, transactionCount := content.size+submission.CountBytes(), content.transactionCount+len(submission.Transactions)
	if proof.BatchOverheadBytes+size > limits.MaxBatchBytes || transactionCount > limits.MaxBatchTransactions ||
		len(content.Submissions) >= limits.MaxBatchSubmissions {
		return false
	}
	*content = BatchContent{append(content.Submissions, *submission), size, transactionCount}
	return true
}

// takeSubmissions removes the content of the next batch from the queue. The last submission may exceed targetBatchBytes.
func (node *Node) takeSubmissions() []proof.Submission {
	membership, pacer := node.getMembership(), &node.leadership.pacer
	budgetPerSubmission := time.Second / time.Duration(submissionBudgetFactor*membership.Limits.SubmissionsPerSecond)
	var content BatchContent
	height, totalWeight := node.getLastEntry().Height+1, 0
	isReady := func(waiting *partyQueue) bool { return node.getReadyTime(waiting) <= node.now }
	node.leadership.queue.drain(isReady, func(queued *queuedSubmission) bool {
		// Limits and keys can have changed since the submission was admitted.
		if err := queued.validate(membership); err != nil {
			queued.rejectAsInvalid(err)
			return true
		}
		if !node.hasSpaceFor(&queued.submission) {
			queued.reject(logclient.CodeOverloaded)
			return true
		}
		if pacer.budgetUsedUntil-submissionBurst > node.now || totalWeight >= targetBatchBytes || !content.Add(&queued.submission, &membership.Limits) {
			return false
		}
		pacer.budgetUsedUntil = max(pacer.budgetUsedUntil, node.now) + budgetPerSubmission
		totalWeight += admission.GetWeight(&queued.submission)
		node.leadership.admission.Charge(node.now, queued.client.Peer().Party, height, &queued.submission)
		return true
	})
	return content.Submissions
}

func (node *Node) proposeBatch(submissions []proof.Submission, change *proof.ConfigChange) {
	batch := node.buildBatch(submissions, change)
	node.stagedBatches = []*proof.Batch{batch}
	stopOnError(node.raft.Propose(batch.EncodeWithContents()))
	node.processRaftOutput()
}

// buildBatch returns the leader's next batch, which the caller must append.
func (node *Node) buildBatch(submissions []proof.Submission, change *proof.ConfigChange) *proof.Batch {
	leadership, membership, previous := node.leadership, node.getMembership(), node.log.LastHeader()
	stopOnError(node.checkFormatVersion(previous.Height + 1))
	batch := proof.NewBatch(membership, &previous, node.hardState.Term, node.estimateTime(), submissions, change)
	if len(leadership.uncheckpointed) == 0 {
		leadership.progressDeadline = node.now + checkpointTimeout
	}
	leadership.uncheckpointed = append(leadership.uncheckpointed, uncheckpointedBatch{height: batch.Header.Height, size: batch.CountBytes(), appendTime: node.now})
	leadership.uncheckpointedBytes += batch.CountBytes()
	leadership.pacer.recordBatch(node.now, batch, membership.Limits)
	return batch
}

// addBatch records batch, and returns the gap that the recent traffic requires after it.
func (meter *loadMeter) addBatch(now time.Duration, batch *proof.Batch) time.Duration {
	if elapsed := now - meter.windowStart; elapsed >= loadWindow || meter.submitters == nil {
		next := loadMeter{windowStart: now, submitters: map[proof.NodeID]struct{}{}}
		if elapsed < 2*loadWindow {
			next.previousRate, next.previousSubmitterCount = meter.computeRate(max(elapsed, loadWindow)), len(meter.submitters)
		}
		*meter = next
	}
	for index := range batch.Submissions {
		meter.submitters[batch.Submissions[index].Node] = struct{}{}
	}
	meter.transactionCount += len(batch.TransactionHashes)
	return meter.computeGap()
}

func (meter *loadMeter) computeRate(windowDuration time.Duration) int {
	return int(time.Duration(meter.transactionCount) * time.Second / windowDuration)
}

// computeGap rounds down to milliseconds, because the timers of an idle Go process round up.
func (meter *loadMeter) computeGap() time.Duration {
	// The current window is incomplete, so it gives only lower bounds. They matter when the load rises.
	rate := time.Duration(max(meter.previousRate, meter.computeRate(loadWindow)))
	submitterCount := max(meter.previousSubmitterCount, len(meter.submitters))
	return max(
		min(maxRateGap, maxRateGap*rate/fullGapRate),
		min(maxBatchGap, batchGapPerSubmitter*time.Duration(submitterCount), fullBatchTransactions*time.Second/max(1, rate)),
	).Truncate(time.Millisecond)
}

func (pacer *batchPacer) recordBatch(now time.Duration, batch *proof.Batch, limits proof.Limits) {
	header := &batch.Header
	gap := pacer.load.addBatch(now, batch)
	pacer.idleDeadline, pacer.busyDeadline = now+gap, now+max(gap, pipelineGap)
	pacer.closingDeadline = noDeadline
	if !limits.EndsInterval(header) {
		interval := limits.IntervalDuration()
		elapsed := time.Duration(int64(header.Timestamp)%interval.Microseconds()) * time.Microsecond
		pacer.closingDeadline = now + max(interval-elapsed, minClosingDelay)
	}
}
