package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/role/replica/submit"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	maxPendingTransactions = 16384
	// activityPeriod is the period over which the nodes that share the submission budget are counted.
	activityPeriod = 500 * time.Millisecond
	// The mean time between submissions is at least 1/queueDelayDivisor of the SQL queue's delay, up to maxSaturatedInterval.
	queueDelayDivisor, maxSaturatedInterval = 4, 8 * time.Millisecond
	// slotSubmissionInterval is the least mean time between submissions that wait for a write slot anyway.
	slotSubmissionInterval = 10 * time.Millisecond
)

type pendingCommit = submit.Entry[commitWaiter]

// submitter runs a submit.Tracker against the log.
type submitter struct {
	runtime       *node.Runtime
	log           *logclient.Client
	wake          chan struct{}
	getQueueDelay func() time.Duration
	// slotted runs the sequence that the leader orders in write slots. Its own field is nil.
	slotted *submitter

	mutex   sync.Mutex
	tracker *submit.Tracker[commitWaiter]
	// hasLeader follows the log's events, so that nothing overtakes the tracker's repetitions. Without a leader,
	// transactions stay queued, where a timeout has a certain result.
	hasLeader bool
	// plannedSendTime is when run wakes by itself, or zero if it does not.
	plannedSendTime time.Time
	// totalQueueTime sums the waits of the transactions since the last submission, up to lastUpdateTime.
	totalQueueTime time.Duration
	lastUpdateTime time.Time
	// activeNodes have submitted since periodStart; activeNodeCount is the count of the period before.
	activeNodes     map[proof.NodeID]struct{}
	activeNodeCount int
	periodStart     time.Time
}

func newSubmitter(runtime *node.Runtime, getQueueDelay func() time.Duration) *submitter {
	s := &submitter{runtime: runtime, getQueueDelay: getQueueDelay, wake: make(chan struct{}, 1), activeNodes: map[proof.NodeID]struct{}{}}
	config := submit.Config{
		Node: runtime.Self.ID, Incarnation: rand.Uint64() | 1,
		MaxPendingTransactions: maxPendingTransactions,
	}
	s.tracker = submit.NewTracker[commitWaiter](config)
	s.log = logclient.New(logclient.Config{
		Endpoint: runtime.Endpoint, Membership: runtime.Endpoint.Membership, Logger: runtime.Logger, OnEvent: s.handleLogEvent, Now: runtime.Now,
	})
	s.slotted = &submitter{runtime: runtime, log: s.log, wake: make(chan struct{}, 1), tracker: submit.NewSlotTracker[commitWaiter](config)}
	s.slotted.tracker.SetBudgetInterval(slotSubmissionInterval)
	return s
}

// findSender returns the submitter that a sequence number belongs to.
func (s *submitter) findSender(sequence uint64) *submitter {
	if sequence >= proof.FirstSlotSequence {
		return s.slotted
	}
	return s
}

// observeAccepted requires the mutex.
func (s *submitter) observeAccepted(sequence uint64) (accepted []*pendingCommit) {
	if s.findSender(sequence) == s {
		return s.tracker.ObserveAccepted(sequence)
	}
	s.slotted.updateTracker(func() { accepted = s.slotted.tracker.ObserveAccepted(sequence) })
	return accepted
}

// updateTracker calls update under the mutex, and wakes run if a submission is now due earlier.
func (s *submitter) updateTracker(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addQueueTime(time.Now())
	update()
	if sendTime, isDue := s.tracker.GetSendTime(); isDue && (s.plannedSendTime.IsZero() || sendTime.Before(s.plannedSendTime)) {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// addQueueTime requires the mutex, and precedes each change of the queue.
func (s *submitter) addQueueTime(now time.Time) {
	s.totalQueueTime += time.Duration(s.tracker.GetQueueLength()) * now.Sub(s.lastUpdateTime)
	s.lastUpdateTime = now
}

// shareBudget paces the node so that all active nodes together stay within the network's budget. A node whose
// requests wait for a core also sends less often, because each submission and its batch cost it the time of several transactions.
func (s *submitter) shareBudget() {
	nodeCount := max(1, s.activeNodeCount, len(s.activeNodes))
	budget := s.runtime.Endpoint.Membership().Limits.SubmissionsPerSecond
	s.tracker.SetBudgetInterval(max(time.Duration(nodeCount)*time.Second/time.Duration(budget), min(s.getQueueDelay()/queueDelayDivisor, maxSaturatedInterval)))
}

func (s *submitter) requestProbe() { s.updateTracker(s.tracker.RequestProbe) }

func (s *submitter) observeLoss() { s.updateTracker(func() { s.tracker.ObserveLoss(time.Now()) }) }

func (s *submitter) handleLogEvent(event logclient.Event) {
	if event.Kind == logclient.EventRejected {
		s.findSender(event.ID).observeRejection(event)
		return
	}
	for _, sender := range []*submitter{s, s.slotted} {
		sender.updateTracker(func() {
			sender.hasLeader = event.Kind != logclient.EventLeaderLost
			sender.tracker.SetPaused(s.log.IsFull())
			if event.Kind == logclient.EventLeaderChanged {
				sender.tracker.ObserveLeaderChange()
			}
		})
	}
	if event.Kind == logclient.EventLeaderChanged {
		s.requestProbe()
	}
}

func (s *submitter) observeRejection(event logclient.Event) {
	if errors.Is(event.Err, logclient.ErrNoLeader) {
		s.updateTracker(func() { s.tracker.ObserveRedirection(event.ID) })
		return
	}
	if errors.Is(event.Err, logclient.ErrInvalid) {
		s.runtime.Logger.Warn("the log refused a submission", "sequence", event.ID, "error", event.Err)
	}
	s.observeLoss()
}

func (s *submitter) run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.wake:
		case <-timer.C:
		}
		if delay, isDue := s.sendIfDue(); isDue {
			timer.Reset(delay)
		}
	}
}

// sendIfDue sends the submissions that are due and returns the delay until the next one.
func (s *submitter) sendIfDue() (time.Duration, bool) {
	for {
		membership, now := s.runtime.Endpoint.Membership(), time.Now()
		s.mutex.Lock()
		sendTime, isDue := s.tracker.GetSendTime()
		s.plannedSendTime = time.Time{}
		if !isDue || !s.hasLeader {
			s.mutex.Unlock()
			return 0, false
		}
		if sendTime.After(now) {
			s.plannedSendTime = sendTime
			s.mutex.Unlock()
			return sendTime.Sub(now), true
		}
		s.addQueueTime(time.Now())
		limits := membership.Limits
		if throttle, found := s.log.FindThrottle(s.runtime.Self.Party); found {
			limits.MaxSubmissionTransactions = min(limits.MaxSubmissionTransactions, throttle.GetMaxSubmissionCount())
		}
		submission := s.tracker.TakeSubmission(now, limits)
		if count := len(submission.Transactions); count > 0 {
			s.runtime.CommitTrace.Observe(committrace.Queue, s.totalQueueTime/time.Duration(count), count)
			s.totalQueueTime = 0
		}
		s.mutex.Unlock()

		submission.SignedTime = proof.NewTimestamp(s.runtime.Now())
		submission.Sign(membership, s.runtime.PrivateKey)
		if s.log.Submit(submission.Sequence, submission.EncodeWithContents()) != nil {
			s.observeLoss()
		}
	}
}

// observeBatch sets the results of this node's transactions in a replayed batch and returns them.
func (s *submitter) observeBatch(batch *proof.Batch, result *replay.Result) (ordered []*pendingCommit, isRegistered bool, err error) {
	s.log.ReportProgress(batch)
	s.updateTracker(func() {
		if elapsed := time.Since(s.periodStart); elapsed > activityPeriod {
			s.activeNodeCount, s.periodStart = len(s.activeNodes), time.Now()
			clear(s.activeNodes)
		}
		firstOffset := 0
		for index := range batch.Submissions {
			submission := &batch.Submissions[index]
			s.activeNodes[submission.Node] = struct{}{}
			if submission.Node == s.runtime.Self.ID && result.Submissions[index] == replay.Accepted {
				if err = s.tracker.ObserveIncarnation(submission.Incarnation); err != nil {
					return
				}
				// Before the registration nothing is sent, so an earlier incarnation's sequence matches nothing.
				for offset, commit := range s.observeAccepted(submission.Sequence) {
					commit.Waiter.result = txn.CommitResult{
						TransactionHash: commit.Hash, Position: batch.Header.FirstPosition + proof.Position(firstOffset+offset),
						Height: batch.Header.Height, Outcome: result.Outcomes[firstOffset+offset], Expiry: commit.Transaction.Expiry,
					}
					ordered = append(ordered, commit)
				}
			}
			firstOffset += len(submission.Transactions)
		}
		s.shareBudget()
		isRegistered = s.tracker.IsRegistered()
	})
	return ordered, isRegistered, err
}
