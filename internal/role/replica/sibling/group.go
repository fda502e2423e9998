package sibling

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
)

const (
	pollInterval = 25 * time.Millisecond
	// A marked node attaches itself at most once per attachInterval. If it cannot reach a sibling, the
	// next commit there will be slow and mark it again, so it waits for disconnectedAttachInterval.
	attachInterval             = 2 * time.Second
	disconnectedAttachInterval = 30 * time.Second
)

// Config connects a Group to its replica node.
type Config struct {
	Self     proof.Node
	Endpoint *transport.Endpoint
	// IsReadOnly keeps the node off the commit path. The caller must never read as an attached node.
	IsReadOnly bool
	// WriteMark commits a mark through the ledger. The Group retries after an error.
	WriteMark func(ctx context.Context, node proof.NodeID, mark Mark) error
	// IsCaughtUp reports whether this node could serve reads without waiting if it were attached.
	IsCaughtUp func() bool
	// FindReadHeight returns the height at which this node could serve an unlabeled read now, if there is one.
	FindReadHeight func() (proof.Height, bool)
	GetLoad        func() Load
	Logger         *slog.Logger
}

// Group is one replica node's link to its siblings. It is safe for concurrent use.
type Group struct {
	config Config
	// changed wakes the goroutines of Run when they may have work.
	changed      notify.Signal
	batchApplied notify.Signal
	withdrawal   atomic.Int32
	// reports is written under mutex.
	reports     atomic.Pointer[reportList]
	reportAdded notify.Signal
	// reportRequestOffset is the time from startTime to the read that last requested reports.
	reportRequestOffset atomic.Int64
	startTime           time.Time

	mutex    sync.Mutex
	barrier  replyBarrier
	slowness slownessDetector
	// health is the result of the last period.
	health          health
	withdrawalState withdrawalState
	readHeights     readHeights
	// readHeightRequestTime is when a read last requested one.
	readHeightRequestTime time.Time
	// skipTimer fires at the skipTime of the first held batch.
	skipTimer     *time.Timer
	appliedHeight proof.Height
	links         map[proof.NodeID]*link
	// attachmentHeight is that of the batch that last changed this node's mark to Attached.
	attachmentHeight proof.Height
	readOnlyMark     Mark
}

// NewGroup returns a Group without siblings. Call SetMembers before the first Hold.
func NewGroup(config Config) *Group {
	group := newUnconnectedGroup(config)
	config.Endpoint.Handle(serviceName, group.serveSibling)
	return group
}

func newUnconnectedGroup(config Config) *Group {
	group := &Group{config: config, barrier: replyBarrier{siblings: map[proof.NodeID]*progress{}}, links: map[proof.NodeID]*link{}}
	group.startTime, group.skipTimer = time.Now(), time.NewTimer(0)
	group.reports.Store(new(reportList))
	return group
}

// SetMembers reports the party's replica nodes and their marks at the newest applied height. The
// caller reports every change, before it calls ObserveApplied for that height.
func (group *Group) SetMembers(replicas []proof.Node, marks map[proof.NodeID]Mark, rules format.Rules) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	defer group.changed.Broadcast()
	group.setMembersAt(replicas, marks, rules, time.Now())
}

// setMembersAt requires the mutex.
func (group *Group) setMembersAt(replicas []proof.Node, marks map[proof.NodeID]Mark, rules format.Rules, now time.Time) {
	if group.barrier.self.mark != Attached && marks[group.config.Self.ID] == Attached {
		group.attachmentHeight = group.appliedHeight + 1
	}
	group.barrier.self.setMark(marks[group.config.Self.ID], now)
	group.readOnlyMark = SelectReadOnlyMark(rules)
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(replica proof.Node) bool { return marks[replica.ID] == ReadOnly })
	for id, existing := range group.links {
		if !slices.Contains(replicas, existing.peer) {
			// A removed node gets no more heartbeats, so it serves no unlabeled read after MaxCommitDelay.
			group.barrier.setMark(id, Detached, now)
			delete(group.links, id)
			group.barrier.reportingSince = time.Time{}
			group.reports.Store(new(reportList))
			if existing.stop != nil {
				existing.stop()
			}
		}
	}
	for _, replica := range replicas {
		if replica.ID == group.config.Self.ID {
			continue
		}
		group.barrier.setMark(replica.ID, marks[replica.ID], now)
		if group.links[replica.ID] == nil {
			group.links[replica.ID], group.barrier.reportingSince = newLink(replica), time.Time{}
		}
	}
	if group.barrier.reportingSince.IsZero() && len(group.links) >= 2 && rules.SiblingsRequestReports() {
		group.barrier.reportingSince = now
	}
}

// ObserveApplied acknowledges batch, which reads now see, to the siblings that have transactions in it.
// replayDuration is the time of a stage that does not wait for other goroutines, and replayDelay that since the batch's arrival.
func (group *Group) ObserveApplied(batch *proof.Batch, replayDuration, replayDelay time.Duration) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	group.batchApplied.Broadcast()
	group.appliedHeight = batch.Header.Height
	group.slowness.addBatch(int(batch.Header.TransactionCount), replayDuration, replayDelay)
	group.confirmReadHeights()
	for index := range batch.Submissions {
		submission := &batch.Submissions[index]
		if origin := group.links[submission.Node]; origin != nil && len(submission.Transactions) > 0 {
			sendSignal(origin.acknowledgementDue)
		}
	}
}

// AcknowledgeToAll sends the applied height to every sibling.
func (group *Group) AcknowledgeToAll() {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for _, sibling := range group.links {
		sendSignal(sibling.acknowledgementDue)
	}
}

// Hold calls release, which must not block, once this node's commitCount commits at the just applied height may be answered.
func (group *Group) Hold(height proof.Height, commitCount int, release func()) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if height == group.attachmentHeight && commitCount == 1 {
		group.barrier.holdAttachment(height, time.Now(), release)
	} else {
		group.barrier.holdBatch(height, time.Now(), release)
	}
	group.releaseDue()
	if len(group.barrier.held) > 0 {
		group.changed.Broadcast()
	}
}

// releaseDue requires the mutex.
func (group *Group) releaseDue() {
	if skipTime := group.barrier.releaseDue(time.Now()); skipTime.IsZero() {
		group.skipTimer.Stop()
	} else {
		group.skipTimer.Reset(time.Until(skipTime))
	}
}

// WaitForRelease is Hold for any applied height. Siblings usually acknowledge only to a batch's origins, so
// it can take MaxCommitDelay, but only once for all heights that are applied when it starts.
func (group *Group) WaitForRelease(ctx context.Context, height proof.Height) error {
	group.mutex.Lock()
	appliedHeight, start := group.appliedHeight, time.Now()
	group.mutex.Unlock()
	for {
		group.mutex.Lock()
		now := time.Now()
		if now.Sub(start) > MaxCommitDelay {
			group.barrier.expiredHeight = max(group.barrier.expiredHeight, appliedHeight)
		}
		isDue := group.barrier.isDue(heldBatch{height: height, appliedTime: start}, now)
		group.mutex.Unlock()
		if isDue {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

// Run maintains the connections, timeouts and marks until ctx ends.
func (group *Group) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	if !group.config.IsReadOnly {
		workers.Go(func() { group.watchSlowness(ctx) })
	}
	lastWriteTimes := map[proof.NodeID]time.Time{}
	writeMark := func(node proof.NodeID, mark Mark, minimumInterval time.Duration) {
		if time.Since(lastWriteTimes[node]) >= minimumInterval {
			lastWriteTimes[node] = time.Now()
			// After a failure the need for the mark remains, and a later iteration writes it again.
			workers.Go(func() { _ = group.config.WriteMark(ctx, node, mark) })
		}
	}
	for {
		changed := group.changed.Changed()
		isCaughtUp := group.config.IsCaughtUp()
		group.mutex.Lock()
		group.startLinks(ctx, &workers)
		group.deleteFormerSiblings(time.Now())
		group.releaseDue()
		isMarkPending := group.writeDueMarks(isCaughtUp, writeMark)
		var tick <-chan time.Time
		if len(group.barrier.held) > 0 || isMarkPending {
			tick, changed = time.After(pollInterval), nil
		}
		group.mutex.Unlock()
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-tick:
		case <-group.skipTimer.C:
		}
	}
}

// deleteFormerSiblings deletes the removed and the read-only nodes for which no commit waits any more. It requires the mutex.
func (group *Group) deleteFormerSiblings(now time.Time) {
	maps.DeleteFunc(group.barrier.siblings, func(id proof.NodeID, sibling *progress) bool {
		return group.links[id] == nil && sibling.isExempt(now)
	})
}

// writeDueMarks reports whether this node's own mark may need a write without any further event. It requires the mutex.
func (group *Group) writeDueMarks(isCaughtUp bool, writeMark func(proof.NodeID, Mark, time.Duration)) (isMarkPending bool) {
	self, ownMark := group.config.Self.ID, group.barrier.self.mark
	if group.config.IsReadOnly { // It marks no sibling, because none acknowledges its commits.
		if ownMark != group.readOnlyMark && isCaughtUp {
			writeMark(self, group.readOnlyMark, attachInterval)
		}
		return ownMark != group.readOnlyMark
	}
	for _, node := range group.barrier.listLateSiblings(time.Now()) {
		writeMark(node, Detached, MaxCommitDelay)
	}
	needsDetachment := group.GetWithdrawal() >= LeftCommitPath
	if ownMark == Attached && needsDetachment {
		writeMark(self, Detached, attachInterval)
	} else if ownMark != Attached && isCaughtUp && !needsDetachment {
		writeMark(self, Attached, group.getAttachInterval())
	}
	return ownMark != Attached || needsDetachment
}

func (group *Group) getAttachInterval() time.Duration {
	for id, sibling := range group.links {
		if !sibling.isConnected && group.barrier.siblings[id].mark == Attached {
			return disconnectedAttachInterval
		}
	}
	return attachInterval
}

func (group *Group) startLinks(ctx context.Context, workers *sync.WaitGroup) {
	for _, sibling := range group.links {
		if sibling.stop != nil {
			continue
		}
		linkContext, stop := context.WithCancel(ctx)
		sibling.stop = stop
		workers.Go(func() {
			group.config.Endpoint.Maintain(linkContext, sibling.peer, serviceName, func(ctx context.Context, conn *transport.Conn) error {
				return group.runLink(ctx, conn, sibling)
			})
		})
	}
}
