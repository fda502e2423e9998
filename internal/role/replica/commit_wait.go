package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/role/replica/sibling"
	"github.com/vinterhall/vinterdb/internal/txn"
)

const (
	// Most commits end within slowCommitDelay, and wait without a timer, a context or a goroutine of their own. A commit
	// notices its cancellation at most twice that much later.
	slowCommitDelay = 150 * time.Millisecond
	// A slow commit waits for its outcome in steps of commitPollInterval. It gives up after the first step
	// that ends on a stale node, and in any case after transactionLifetime.
	commitPollInterval = 4 * time.Second
)

// commitWaiter is the state of a Commit call. result is written under the submitter's mutex.
type commitWaiter struct {
	sender       *submitter
	result       txn.CommitResult
	needsReceipt bool
	// isReleased says that result may be reported.
	isReleased atomic.Bool
	// wake has a capacity of 1. It is signaled on release, and once by slowCommitTimer.
	wake chan struct{}
	// parker, unless nil, waits for the first signal.
	parker notify.Parker
}

func (waiter *commitWaiter) sendSignal() {
	select {
	case waiter.wake <- struct{}{}:
	default:
	}
	if waiter.parker != nil {
		waiter.parker.Unpark()
	}
}

func releaseCommits(commits []*pendingCommit) {
	for _, commit := range commits {
		commit.Waiter.isReleased.Store(true)
		commit.Waiter.sendSignal()
	}
}

// slowCommitTimer signals each waiter that has not been released after one to two slowCommitDelay, with two timers for all of them.
type slowCommitTimer struct {
	mutex   sync.Mutex
	waiters []*commitWaiter
}

func (timer *slowCommitTimer) addWaiter(waiter *commitWaiter) {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	timer.waiters = append(timer.waiters, waiter)
	if len(timer.waiters) == 1 {
		time.AfterFunc(slowCommitDelay, timer.scheduleSignals)
	}
}

// scheduleSignals does not signal at once, because the newest waiters have only just begun to wait.
func (timer *slowCommitTimer) scheduleSignals() {
	timer.mutex.Lock()
	waiters := timer.waiters
	timer.waiters = make([]*commitWaiter, 0, len(waiters))
	timer.mutex.Unlock()
	waiters = slices.DeleteFunc(waiters, func(waiter *commitWaiter) bool { return waiter.isReleased.Load() })
	if len(waiters) > 0 {
		time.AfterFunc(slowCommitDelay, func() { signalUnreleased(waiters) })
	}
}

func signalUnreleased(waiters []*commitWaiter) {
	for _, waiter := range waiters {
		if !waiter.isReleased.Load() {
			waiter.sendSignal()
		}
	}
}

func (r *replica) waitForOutcome(ctx context.Context, commit *pendingCommit) (txn.CommitResult, error) {
	waiter := &commit.Waiter
	r.slowCommits.addWaiter(waiter)
	for waiter.parker != nil && len(waiter.wake) == 0 {
		waiter.parker.Park()
	}
	<-waiter.wake
	for waited := commitPollInterval; !waiter.isReleased.Load(); waited += commitPollInterval {
		select {
		case <-waiter.wake:
			continue
		case <-ctx.Done():
		case <-time.After(commitPollInterval):
		}
		if ctx.Err() != nil || waited > transactionLifetime || r.isStale(r.applied.Load()) || !r.submitter.log.HasLeader() {
			return r.cancelCommit(commit)
		}
	}
	return waiter.result, nil
}

func (r *replica) cancelCommit(commit *pendingCommit) (txn.CommitResult, error) {
	var isNeverExecuted, isOrdered bool
	sender := commit.Waiter.sender
	sender.updateTracker(func() { isNeverExecuted = sender.tracker.Cancel(commit) })
	r.submitter.updateTracker(func() { isOrdered = commit.Waiter.result.Position != 0 })
	switch {
	case isOrdered:
		// The timer's signal has been consumed, so the next one is the release.
		select {
		case <-commit.Waiter.wake:
		case <-time.After(sibling.MaxCommitDelay):
		}
		return commit.Waiter.result, nil
	case !isNeverExecuted:
		return txn.CommitResult{}, &txn.UnknownOutcomeError{TransactionHash: commit.Hash}
	case r.submitter.log.HasLeader():
		return txn.CommitResult{}, fmt.Errorf("%w: the log did not admit the transaction in time", txn.ErrOverloaded)
	default:
		return txn.CommitResult{}, fmt.Errorf("%w: no connection to the log leader", txn.ErrStale)
	}
}
