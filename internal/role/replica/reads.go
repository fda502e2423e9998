package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/role/replica/sibling"
	"github.com/vinterhall/vinterdb/proof"
)

// maxWaitingReads is the capacity of replica.waitingReads. Further reads wait to enter it.
const maxWaitingReads = 1024

// waitingRead is a read that began at start, when the node had not confirmed that it is current.
type waitingRead struct {
	start  time.Time
	parker notify.Parker
	// isStale is valid once isDecided is set.
	isStale   bool
	isDecided atomic.Bool
}

func (read *waitingRead) setResult(isStale bool) {
	read.isStale = isStale
	read.isDecided.Store(true)
	read.parker.Unpark()
}

// BeginRead returns false once a new snapshot contains every commit that a node of this party has
// answered, or true if the node is stale. It waits only while the node lags; see package sibling.
func (r *replica) BeginRead(ctx context.Context) (isStale bool) {
	return r.BeginReadWithParker(ctx, nil)
}

// BeginReadWithParker is BeginRead, and waits with parker unless that is nil.
func (r *replica) BeginReadWithParker(ctx context.Context, parker notify.Parker) (isStale bool) {
	start := time.Now()
	isStale, isDecided := r.decideRead(start)
	if isDecided {
		return isStale
	}
	read := &waitingRead{start: start, parker: notify.EnsureParker(parker)}
	select {
	case r.waitingReads <- read:
	case <-ctx.Done():
	case <-r.readsStopped:
	}
	select {
	case <-r.readsStopped:
		return true
	default:
	}
	defer context.AfterFunc(ctx, read.parker.Unpark)()
	for !read.isDecided.Load() {
		if ctx.Err() != nil {
			return true
		}
		read.parker.Park()
	}
	return read.isStale
}

// releaseReads decides the waiting reads in order. If each watched the node's state itself, all would wake for
// each batch and each report, and take the CPU time from the replay that they wait for.
func (r *replica) releaseReads(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			close(r.readsStopped)
			for len(r.waitingReads) > 0 {
				(<-r.waitingReads).setResult(true)
			}
			return nil
		case read := <-r.waitingReads:
			var isStale bool
			err := r.waitUntil(ctx, func() (isDecided bool) {
				isStale, isDecided = r.decideRead(read.start)
				return isDecided
			})
			read.setResult(isStale || err != nil)
		}
	}
}

func (r *replica) decideRead(readStart time.Time) (isStale, isDecided bool) {
	current := r.applied.Load()
	if r.isStale(current) {
		return true, true
	}
	return false, r.hasAnsweredCommits(current, readStart) || current.mark != sibling.Attached && r.siblings.HasReadHeight(readStart)
}

// hasAnsweredCommits reports whether current is known to contain every commit that the party had answered at readStart.
func (r *replica) hasAnsweredCommits(current *appliedState, readStart time.Time) bool {
	return r.hasConfirmation(current, current.mark, readStart) && r.hasReport(current, readStart)
}

// findReadHeight decides a read for a detached sibling. A stopping node has promised to serve none.
// Only for a read-only sibling can this node lack a report, which takes a round trip.
func (r *replica) findReadHeight() (height proof.Height, found bool) {
	start := time.Now()
	isDecided := func() bool {
		current := r.applied.Load()
		height, found = current.height, !r.isStale(current) && r.hasAnsweredCommits(current, start) && !r.isDraining.Load()
		return found || !current.needsReports
	}
	if !isDecided() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*sibling.ReportLifetime)
		defer cancel()
		_ = r.waitUntil(ctx, isDecided) // found is false after the timeout.
	}
	return height, found
}

// hasConfirmation reports whether a node with the given applied state and mark may serve a read that began at readStart.
func (r *replica) hasConfirmation(current *appliedState, mark sibling.Mark, readStart time.Time) bool {
	return !r.partyNode.Subscriber.GetConfirmedTime(current.height).Before(sibling.GetRequiredConfirmation(mark, readStart))
}

// hasReport also accepts what a detached node needs, in case no sibling answers.
func (r *replica) hasReport(current *appliedState, readStart time.Time) bool {
	return !current.needsReports || r.siblings.HasReport(current.height, r.partyNode.Subscriber.GetConfirmedTime(current.height), readStart) ||
		r.hasConfirmation(current, sibling.Detached, readStart)
}
