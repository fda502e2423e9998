// Package submit is the origin's side of the submission protocol, without I/O or a clock of its own.
//
// It guarantees that replay executes a transaction at most once, although the log may lose, delay,
// reorder or repeat submissions. Replay accepts a submission only if it belongs to the node's current
// incarnation and has a greater sequence than the last accepted one. So once the origin has replayed
// an accepted submission, every earlier one that was not accepted never will be, and only then are
// its transactions sent under another sequence. The log's own word that it dropped a submission only
// makes the origin repeat that submission under the same sequence.
package submit

import (
	"errors"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// probeTimeout is the silence after which an empty submission settles the unanswered ones.
	probeTimeout = 300 * time.Millisecond
	// lossBackoff is the pause after the log reported that it dropped a submission.
	lossBackoff = 20 * time.Millisecond
	// Each submission costs every node a signature check. So while one is unanswered, the next waits for
	// busyIntervalPerTransaction times the pending transactions, which measure the load, up to maxBusyInterval.
	busyIntervalPerTransaction = 40 * time.Microsecond
	maxBusyInterval            = 4 * time.Millisecond
	// burstSubmissionCount is how many submissions a node that is below its share of the network's
	// budget may send without a pause.
	burstSubmissionCount = 4
	// targetSubmissionBytes limits how long one submission occupies a connection. A single larger
	// transaction is still sent.
	targetSubmissionBytes = 1 << 20
)

var (
	// ErrQueueFull means that Enqueue refused a transaction.
	ErrQueueFull = errors.New("submission queue is full")
	// ErrSuperseded means that another process has registered an incarnation with this node's key.
	ErrSuperseded = errors.New("another process is using this node's key")
)

// Config configures a Tracker.
type Config struct {
	Node proof.NodeID
	// Incarnation is random, not 0, and new for each Tracker.
	Incarnation uint64
	// MaxPendingTransactions bounds the transactions that are queued or sent.
	MaxPendingTransactions int
}

// Entry is a transaction that has no position yet. Waiter is the caller's.
type Entry[Waiter any] struct {
	Transaction proof.Transaction
	Hash        proof.Hash
	Waiter      Waiter

	state entryState
}

type entryState uint8

const (
	stateQueued entryState = iota
	stateSent
	stateSentAndCanceled
	stateRemoved
)

type sentSubmission[Waiter any] struct {
	sequence uint64
	entries  []*Entry[Waiter]
}

// Tracker follows one incarnation's transactions from Enqueue to their position. It is not safe for
// concurrent use. Times come from any one monotonic clock.
type Tracker[Waiter any] struct {
	config Config
	// ledgerIncarnation is the node's incarnation at the newest replayed height, or 0.
	ledgerIncarnation    uint64
	lastSequence         uint64
	queue                []*Entry[Waiter]
	sent                 []sentSubmission[Waiter] // ascending sequences; none is empty
	pendingCount         int
	lastSendTime         time.Time
	backoffEnd           time.Time
	needsProbe, isPaused bool
	// The leader has got the sequences above previousLeaderSequence. redirectedSequence is the first of them
	// that it has refused because it no longer leads, or 0.
	previousLeaderSequence, redirectedSequence uint64
	// repetitions are the elements of sent that the new leader must get first.
	repetitions []sentSubmission[Waiter]
	// Each submission spends budgetInterval of the node's budget, which is used up to budgetUsedUntil.
	budgetInterval  time.Duration
	budgetUsedUntil time.Time
}

// NewTracker returns a Tracker whose first submission registers config.Incarnation.
func NewTracker[Waiter any](config Config) *Tracker[Waiter] {
	return &Tracker[Waiter]{config: config, needsProbe: true}
}

// NewSlotTracker returns the Tracker of the incarnation's second sequence. It may be used once the first Tracker is registered.
func NewSlotTracker[Waiter any](config Config) *Tracker[Waiter] {
	return &Tracker[Waiter]{config: config, ledgerIncarnation: config.Incarnation, lastSequence: proof.FirstSlotSequence}
}

// IsRegistered reports whether replay has accepted the registration. Transactions wait until then.
func (tracker *Tracker[Waiter]) IsRegistered() bool {
	return tracker.ledgerIncarnation == tracker.config.Incarnation
}

// PendingCount returns the number of transactions that are queued or sent.
func (tracker *Tracker[Waiter]) PendingCount() int { return tracker.pendingCount }

// GetQueueLength returns the number of transactions that wait for a submission. It may include canceled ones.
func (tracker *Tracker[Waiter]) GetQueueLength() int { return len(tracker.queue) }

// HasQueuedTransactions reports whether the next submission would carry transactions.
func (tracker *Tracker[Waiter]) HasQueuedTransactions() bool {
	return tracker.IsRegistered() && !tracker.isPaused && len(tracker.queue) > 0
}

// Enqueue adds entry, whose Transaction and Hash are set, or returns ErrQueueFull.
func (tracker *Tracker[Waiter]) Enqueue(entry *Entry[Waiter]) error {
	if tracker.pendingCount >= tracker.config.MaxPendingTransactions {
		return ErrQueueFull
	}
	tracker.pendingCount++
	entry.state = stateQueued
	tracker.queue = append(tracker.queue, entry)
	return nil
}

// Cancel stops entry from being sent again. It returns true if the transaction is certain never to
// be executed, and false if ObserveAccepted has returned it or still may.
func (tracker *Tracker[Waiter]) Cancel(entry *Entry[Waiter]) bool {
	switch entry.state {
	case stateQueued:
		tracker.remove(entry)
		// Entries time out in queue order, so this frees them without a search.
		for len(tracker.queue) > 0 && tracker.queue[0].state == stateRemoved {
			tracker.queue = tracker.queue[1:]
		}
		return true
	case stateSent:
		entry.state = stateSentAndCanceled
	}
	return false
}

func (tracker *Tracker[Waiter]) remove(entry *Entry[Waiter]) {
	entry.state = stateRemoved
	tracker.pendingCount--
}

// SetPaused keeps the transactions queued, where a timeout has a certain result. Probes still settle the sent ones.
func (tracker *Tracker[Waiter]) SetPaused(isPaused bool) { tracker.isPaused = isPaused }

// SetBudgetInterval sets the least mean time between submissions, which is this node's share of the
// network's submission budget.
func (tracker *Tracker[Waiter]) SetBudgetInterval(interval time.Duration) {
	tracker.budgetInterval = interval
}

// GetSendTime returns the time from which TakeSubmission is due, or false if there is nothing to send.
func (tracker *Tracker[Waiter]) GetSendTime() (time.Time, bool) {
	hasTransactions := tracker.HasQueuedTransactions()
	var interval time.Duration
	switch {
	case len(tracker.repetitions) > 0:
		return tracker.lastSendTime, true
	case hasTransactions && len(tracker.sent) > 0:
		// The timers of an idle Go process would round a fraction of a millisecond up.
		interval = min(maxBusyInterval, busyIntervalPerTransaction*time.Duration(tracker.pendingCount)).Truncate(time.Millisecond)
	case hasTransactions || tracker.needsProbe:
	case len(tracker.sent) > 0 || !tracker.IsRegistered():
		interval = probeTimeout
	default:
		return time.Time{}, false
	}
	budgetTime := tracker.budgetUsedUntil.Add(-(burstSubmissionCount - 1) * tracker.budgetInterval)
	return findLatest(tracker.lastSendTime.Add(interval), budgetTime, tracker.backoffEnd), true
}

func findLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// TakeSubmission returns the next submission: a repetition, the registration, the oldest queued
// transactions, or an empty probe. The caller sets SignedTime, signs it and sends it.
func (tracker *Tracker[Waiter]) TakeSubmission(now time.Time, limits proof.Limits) proof.Submission {
	tracker.lastSendTime, tracker.needsProbe = now, false
	if len(tracker.repetitions) > 0 {
		repeated := tracker.repetitions[0]
		tracker.repetitions = slices.Delete(tracker.repetitions, 0, 1)
		return tracker.buildSubmission(repeated)
	}
	tracker.budgetUsedUntil = findLatest(tracker.budgetUsedUntil, now).Add(tracker.budgetInterval)
	if !tracker.IsRegistered() {
		return proof.Submission{Node: tracker.config.Node, Incarnation: tracker.config.Incarnation, PreviousIncarnation: tracker.ledgerIncarnation}
	}
	tracker.lastSequence++
	next := sentSubmission[Waiter]{sequence: tracker.lastSequence}
	if !tracker.isPaused {
		next.entries = tracker.takeEntries(limits)
	}
	if len(next.entries) > 0 {
		tracker.sent = append(tracker.sent, next)
	}
	return tracker.buildSubmission(next)
}

func (tracker *Tracker[Waiter]) buildSubmission(content sentSubmission[Waiter]) proof.Submission {
	submission := proof.Submission{Node: tracker.config.Node, Incarnation: tracker.config.Incarnation, Sequence: content.sequence}
	if len(content.entries) > 0 {
		submission.Transactions = make([]proof.Transaction, len(content.entries))
		submission.TransactionHashes = make([]proof.Hash, len(content.entries))
	}
	for index, entry := range content.entries {
		submission.Transactions[index], submission.TransactionHashes[index] = entry.Transaction, entry.Hash
	}
	return submission
}

func (tracker *Tracker[Waiter]) takeEntries(limits proof.Limits) []*Entry[Waiter] {
	remainingBytes := min(targetSubmissionBytes, limits.MaxSubmissionBytes-proof.SubmissionOverheadBytes)
	entries := make([]*Entry[Waiter], 0, min(len(tracker.queue), limits.MaxSubmissionTransactions))
	consumedCount := 0
	for _, entry := range tracker.queue {
		if entry.state == stateQueued {
			remainingBytes -= entry.Transaction.GetMaxSubmittedBytes()
			if len(entries) == cap(entries) || (remainingBytes < 0 && len(entries) > 0) {
				break
			}
			entry.state = stateSent
			entries = append(entries, entry)
		}
		consumedCount++
	}
	tracker.queue = slices.Delete(tracker.queue, 0, consumedCount)
	return entries
}

// RequestProbe makes a submission due even if no transaction is queued. The caller uses it after a
// leader change, and to advance ledger time.
func (tracker *Tracker[Waiter]) RequestProbe() { tracker.needsProbe = true }

// ObserveLoss reports that a submission was not sent, or that the log says it dropped one.
func (tracker *Tracker[Waiter]) ObserveLoss(now time.Time) {
	tracker.needsProbe, tracker.backoffEnd = true, now.Add(lossBackoff)
}

// ObserveRedirection reports that a log node has refused a submission because it no longer leads.
func (tracker *Tracker[Waiter]) ObserveRedirection(sequence uint64) {
	tracker.needsProbe = true
	if sequence > tracker.previousLeaderSequence && (tracker.redirectedSequence == 0 || sequence < tracker.redirectedSequence) {
		tracker.redirectedSequence = sequence
	}
}

// ObserveLeaderChange makes a submission due that settles the unanswered ones. After a handover, that would cost each a
// second commit latency. So the first one that the previous leader refused, and all later ones, are repeated instead.
func (tracker *Tracker[Waiter]) ObserveLeaderChange() {
	tracker.needsProbe, tracker.repetitions = tracker.needsProbe || tracker.pendingCount > 0, nil
	for _, submission := range tracker.sent {
		isCanceled := slices.ContainsFunc(submission.entries, func(entry *Entry[Waiter]) bool { return entry.state == stateSentAndCanceled })
		if tracker.redirectedSequence != 0 && submission.sequence >= tracker.redirectedSequence && !isCanceled {
			tracker.repetitions = append(tracker.repetitions, submission)
		}
	}
	tracker.previousLeaderSequence, tracker.redirectedSequence = tracker.lastSequence, 0
}

// ObserveIncarnation reports the node's incarnation in the replayed state: once at the start, and
// after each accepted registration of this node. It returns ErrSuperseded if that replaces ours.
func (tracker *Tracker[Waiter]) ObserveIncarnation(incarnation uint64) error {
	if incarnation == tracker.ledgerIncarnation {
		return nil
	}
	if tracker.IsRegistered() {
		return ErrSuperseded
	}
	tracker.ledgerIncarnation = incarnation
	tracker.needsProbe = !tracker.IsRegistered()
	return nil
}

// ObserveAccepted reports that replay accepted this incarnation's submission with the given sequence.
// The caller reports every one, in ledger order. It returns that submission's entries in order, and
// queues the transactions of all earlier unanswered submissions again.
func (tracker *Tracker[Waiter]) ObserveAccepted(sequence uint64) (accepted []*Entry[Waiter]) {
	var lost []*Entry[Waiter]
	settledCount := 0
	for _, submission := range tracker.sent {
		if submission.sequence > sequence {
			break
		}
		settledCount++
		if submission.sequence == sequence {
			accepted = submission.entries
		}
		for _, entry := range submission.entries {
			if submission.sequence == sequence || entry.state == stateSentAndCanceled {
				tracker.remove(entry)
			} else {
				entry.state = stateQueued
				lost = append(lost, entry)
			}
		}
	}
	tracker.sent = slices.Delete(tracker.sent, 0, settledCount)
	tracker.repetitions = slices.DeleteFunc(tracker.repetitions, func(submission sentSubmission[Waiter]) bool { return submission.sequence <= sequence })
	if sequence >= tracker.redirectedSequence {
		tracker.redirectedSequence = 0
	}
	tracker.queue = slices.Insert(tracker.queue, 0, lost...)
	return accepted
}
