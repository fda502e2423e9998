package replica

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/role/replica/sibling"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// stalenessPollInterval is how often a waiting read checks whether the node has become stale.
	stalenessPollInterval = 100 * time.Millisecond
	// maxAttachReplayDelay keeps a node that is still catching up from making its siblings' commits wait.
	maxAttachReplayDelay = 100 * time.Millisecond
)

// appliedState is what the node knows at one applied height. It is immutable. The store may be one batch ahead.
type appliedState struct {
	height      proof.Height
	timestamp   proof.Timestamp
	appliedTime time.Time
	// isLate says that the batch was older than maxTimestampAge at appliedTime. It requires that the node was stale until
	// then, so that a skewed clock does not make every batch late.
	isLate bool
	// membership is in force at the next height.
	membership *proof.Membership
	// replicas are the party's replica nodes, this one included.
	replicas     []proof.Node
	mark         sibling.Mark
	needsReports bool
	isRegistered bool
	// partyRecordVersionCount detects a batch that may have changed a mark.
	partyRecordVersionCount uint64
	// finishedJobCount detects a batch that ended a schema job.
	finishedJobCount uint64
}

// loadAppliedState publishes the applied state that is on disk.
func (r *replica) loadAppliedState() (err error) {
	var header proof.Header
	snapshot := r.Store().Snapshot()
	header.Height = snapshot.Height()
	sequence, err := catalog.ReadSequence(snapshot.GetData, r.runtime.Self.ID)
	if err != nil {
		return err
	}
	if err := r.submitter.tracker.ObserveIncarnation(sequence.Incarnation); err != nil {
		return err
	}
	// The timestamp stays unknown, because nothing commits before the registration has been applied.
	return r.publishAppliedState(appliedState{}, &header, false)
}

// observeBatch runs after each replayed batch.
func (r *replica) observeBatch(batch *proof.Batch, result *replay.Result) error {
	r.pacer.observeBatch(batch.Header.Height, result.Durations.Total(), hasSmallTransaction(batch))
	r.observeJobs(&batch.Header, result)
	ordered, isRegistered, err := r.submitter.observeBatch(batch, result)
	if err != nil {
		return err
	}
	previous := r.applied.Load()
	if err := r.publishAppliedState(*previous, &batch.Header, isRegistered); err != nil {
		return err
	}
	r.siblings.ObserveApplied(batch, result.Durations.Execute, r.getReplayDelay(batch.Header.Height))
	if r.applied.Load().finishedJobCount != previous.finishedJobCount {
		r.siblings.AcknowledgeToAll() // The job's statement waits for this height.
	}
	r.observeConflicts(batch, result.Outcomes)
	if len(ordered) > 0 {
		r.answerCommits(batch, ordered)
	}
	return nil
}

// answerCommits releases the commits of an applied batch once the siblings allow it. The receipts' shared
// part is built meanwhile. Otherwise the commits would all wake only to wait for the one that builds it.
func (r *replica) answerCommits(batch *proof.Batch, commits []*pendingCommit) {
	appliedTime := r.applied.Load().appliedTime
	r.observeCommitStages(batch, appliedTime)
	var remainingCount atomic.Int32
	finishStep := func() {
		if remainingCount.Add(-1) == 0 {
			releaseCommits(commits)
		}
	}
	remainingCount.Store(1)
	if slices.ContainsFunc(commits, func(commit *pendingCommit) bool { return commit.Waiter.needsReceipt }) {
		remainingCount.Add(1)
		r.receiptBuilds.Go(func() {
			_, _ = r.loadReceiptBuilder(&batch.Header) // AppendReceipt tries again and reports the error.
			finishStep()
		})
	}
	r.siblings.Hold(batch.Header.Height, len(commits), func() {
		r.runtime.CommitTrace.Observe(committrace.Siblings, time.Since(appliedTime), len(commits))
		finishStep()
	})
}

func (r *replica) publishAppliedState(next appliedState, header *proof.Header, isRegistered bool) error {
	next.height, next.timestamp, next.appliedTime, next.isRegistered = header.Height, header.Timestamp, time.Now(), isRegistered
	next.isLate = r.runtime.Now().Sub(header.Timestamp.Time()) > maxTimestampAge && !r.partyNode.Subscriber.IsFresh(max(header.Height, 1)-1)
	snapshot := r.Store().Snapshot()
	next.finishedJobCount = snapshot.VersionCount(catalog.JobResultsID)
	membership, versionCount := r.Ledger().Membership().At(header.Height+1), snapshot.VersionCount(catalog.PartyRecordsID)
	if membership != next.membership || versionCount != next.partyRecordVersionCount {
		next.membership, next.partyRecordVersionCount = membership, versionCount
		party, _ := membership.FindParty(r.Party())
		next.replicas = slices.DeleteFunc(slices.Clone(party.Nodes), func(member proof.Node) bool { return member.Role != proof.RoleReplica })
		marks := map[proof.NodeID]sibling.Mark{}
		var siblingMarks []sibling.Mark
		for _, member := range next.replicas {
			record, err := catalog.ReadPartyRecord(snapshot.GetData, r.Party(), formatMarkName(member.ID))
			if err != nil {
				return err
			}
			if len(record) > 0 {
				marks[member.ID] = sibling.Mark(record[0])
			}
			if member.ID != r.runtime.Self.ID {
				siblingMarks = append(siblingMarks, marks[member.ID])
			}
		}
		if next.mark = marks[r.runtime.Self.ID]; r.isReadOnly() {
			next.mark = max(next.mark, sibling.Detached)
		}
		next.needsReports = membership.Rules().SiblingsRequestReports() && sibling.NeedsReports(siblingMarks)
		r.siblings.SetMembers(next.replicas, marks, membership.Rules())
	}
	r.applied.Store(&next)
	r.appliedChanged.Broadcast()
	return nil
}

func (r *replica) isReadOnly() bool { return r.runtime.Config.SQL.IsReadOnly }

// getServingMark returns the mark that this node has while it is healthy.
func (r *replica) getServingMark(current *appliedState) sibling.Mark {
	if r.isReadOnly() {
		return sibling.SelectReadOnlyMark(current.membership.Rules())
	}
	return sibling.Attached
}

func formatMarkName(id proof.NodeID) string { return fmt.Sprintf("sibling/%d", id) }

func (r *replica) writeMark(ctx context.Context, id proof.NodeID, mark sibling.Mark) error {
	err := r.WritePartyRecord(ctx, formatMarkName(id), []byte{byte(mark)})
	r.runtime.Logger.Info("wrote a sibling mark", "sibling_id", id, "mark", mark, "error", err)
	return err
}

func (r *replica) isStale(current *appliedState) bool {
	return !current.isRegistered || r.partyNode.IsDisputed() || !r.partyNode.Subscriber.IsFresh(current.height)
}

func (r *replica) isCaughtUp() bool {
	current := r.applied.Load()
	return !r.isStale(current) && r.hasConfirmation(current, sibling.Attached, time.Now()) &&
		!r.partyNode.Subscriber.IsReplayDelayed(current.height, maxAttachReplayDelay)
}

// waitUntil waits for a condition on the applied state or on the node's freshness.
func (r *replica) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	if isSatisfied() {
		return nil
	}
	ticker := time.NewTicker(stalenessPollInterval)
	defer ticker.Stop()
	for {
		appliedChanged, freshnessChanged, reportAdded := r.appliedChanged.Changed(), r.partyNode.Subscriber.Changed(), r.siblings.ReportAdded()
		if isSatisfied() {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-appliedChanged:
		case <-freshnessChanged:
		case <-reportAdded:
		case <-ticker.C:
		}
	}
}
