// Package sibling gives a client read-your-writes across the replica nodes of its party, without making any
// node depend on another for progress.
//
// A node answers a commit at height h once, for each sibling, one of these holds:
//
//  1. The sibling has acknowledged h, which it does once it has applied h.
//  2. MaxCommitDelay has passed since this node applied h.
//  3. The ledger marks the sibling as detached, and MaxCommitDelay has passed since this node applied the mark.
//  4. The sibling has marked itself as stopped.
//  5. All the party's other nodes, at least two, acknowledged h more than ReportLifetime ago, and have
//     been attached for more than MaxCommitDelay.
//
// In return, a node serves an unlabeled read only if it has applied everything that was checkpointed
// MaxCommitDelay before the read began. That covers case 2, and in case 3 it means that the node has seen its
// mark. While marked, it must have applied a height at which a sibling could have served the read, which costs a
// round trip to that sibling, or else everything checkpointed before the read began, which costs a heartbeat interval.
// It removes the mark through the ledger, so every sibling waits for it again from exactly the height at which it resumes fast reads.
//
// For case 5, a node whose siblings are all attached must also have applied the height that any one of
// them reported within ReportLifetime before the read. So one paused node delays neither reads nor,
// by more than ReportLifetime, commits.
//
// A read-only node reads as a marked one from its start, and only then marks itself as read-only. The others treat
// it as a node that has been removed, so case 5 holds among the rest.
package sibling

import (
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
)

const (
	// MaxCommitDelay is the longest that siblings can delay a commit. All nodes of a party must use one value,
	// as they must for ReportLifetime.
	MaxCommitDelay = 750 * time.Millisecond
	ReportLifetime = 12 * time.Millisecond
	// skipDelay exceeds ReportLifetime by the difference of two clocks' rates.
	skipDelay = ReportLifetime + ReportLifetime/100
	// lateTimeout is the delay after which a sibling is marked as detached.
	lateTimeout = 400 * time.Millisecond
	// disconnectedLateTimeout applies instead once the sibling's connection has closed. It allows one redial.
	disconnectedLateTimeout = 50 * time.Millisecond
)

// Mark is a node's state in its party's records. The values are stored in the ledger.
type Mark byte

// The marks.
const (
	Attached Mark = iota
	Detached
	// Stopped is written by a node that will serve no read before it has applied this mark.
	Stopped
	// ReadOnly is written by a node that will not read as an attached one before it has applied this mark.
	ReadOnly
)

// SelectReadOnlyMark returns the mark that a read-only node keeps.
func SelectReadOnlyMark(rules format.Rules) Mark {
	if rules.SiblingsOmitReadOnlyNodes() {
		return ReadOnly
	}
	return Detached
}

// GetRequiredConfirmation returns the instant up to which a node with mark must have applied all
// checkpointed batches before it serves an unlabeled read that began at readStart.
func GetRequiredConfirmation(mark Mark, readStart time.Time) time.Time {
	if mark == Attached {
		return readStart.Add(-MaxCommitDelay)
	}
	return readStart
}

type progress struct {
	acknowledgedHeight proof.Height
	// awaitedHeight, applied at awaitedSince, is the batch by which lateness is measured until it is acknowledged.
	awaitedHeight proof.Height
	awaitedSince  time.Time
	mark          Mark
	// exemptionTime is when commits stop waiting for a node that is not Attached.
	exemptionTime time.Time
	// attachedSince is zero for a node that is not Attached.
	attachedSince time.Time
	// hasLostConnection is false before the first connection.
	hasLostConnection bool
}

func (node *progress) setMark(mark Mark, now time.Time) {
	if mark == Stopped {
		node.exemptionTime = time.Time{}
	} else if node.mark == Attached {
		node.exemptionTime = now.Add(MaxCommitDelay)
	}
	if mark != Attached {
		node.attachedSince = time.Time{}
	} else if node.attachedSince.IsZero() {
		// Only commits after the attachment can make the node late again.
		node.attachedSince, node.awaitedHeight = now, 0
	}
	node.mark = mark
}

// isKnownAsAttached reports whether every node that serves unlabeled reads sees the node as attached.
func (node *progress) isKnownAsAttached(now time.Time) bool {
	return !node.attachedSince.IsZero() && now.Sub(node.attachedSince) > MaxCommitDelay
}

type heldBatch struct {
	height      proof.Height
	appliedTime time.Time
	release     func()
	// skipTime is when case 5 is met, or zero before enough siblings have acknowledged.
	skipTime time.Time
}

// replyBarrier holds commit replies back. It does no I/O and is not safe for concurrent use.
type replyBarrier struct {
	self     progress
	siblings map[proof.NodeID]*progress
	// reportingSince is when this node learned that the current siblings ask for reports, or zero if they do not.
	reportingSince time.Time
	held           []heldBatch // ascending heights
	// expiredHeight was applied more than MaxCommitDelay ago.
	expiredHeight proof.Height
}

// setMark records a sibling's mark at the newest applied height, and adds an unknown sibling.
func (barrier *replyBarrier) setMark(node proof.NodeID, mark Mark, now time.Time) {
	if barrier.siblings[node] == nil {
		barrier.siblings[node] = &progress{}
	}
	barrier.siblings[node].setMark(mark, now)
}

func (barrier *replyBarrier) acknowledge(node proof.NodeID, height proof.Height) {
	if sibling := barrier.siblings[node]; sibling != nil {
		sibling.acknowledgedHeight = max(sibling.acknowledgedHeight, height)
	}
}

// holdAttachment is holdBatch for a batch in which the node has only its own Attached mark. That makes no sibling
// late, or two nodes that cannot reach each other would detach each other forever.
func (barrier *replyBarrier) holdAttachment(height proof.Height, now time.Time, release func()) {
	barrier.held = append(barrier.held, heldBatch{height: height, appliedTime: now, release: release})
}

func (barrier *replyBarrier) holdBatch(height proof.Height, now time.Time, release func()) {
	barrier.holdAttachment(height, now, release)
	for _, sibling := range barrier.siblings {
		if sibling.acknowledgedHeight >= sibling.awaitedHeight {
			sibling.awaitedHeight, sibling.awaitedSince = height, now
		}
	}
}

// releaseDue releases every batch that may be answered at now. It returns the skipTime of the next one.
func (barrier *replyBarrier) releaseDue(now time.Time) (skipTime time.Time) {
	for index := range barrier.held {
		if batch := &barrier.held[index]; batch.skipTime.IsZero() {
			if !barrier.canSkipSibling(batch.height, now) {
				break
			}
			batch.skipTime = now.Add(skipDelay)
		}
	}
	for len(barrier.held) > 0 {
		if !barrier.isDue(barrier.held[0], now) {
			return barrier.held[0].skipTime
		}
		barrier.held[0].release()
		barrier.held[0] = heldBatch{}
		barrier.held = barrier.held[1:]
	}
	return time.Time{}
}

// canSkipSibling reports whether all nodes but one know height, and that one would ask them.
func (barrier *replyBarrier) canSkipSibling(height proof.Height, now time.Time) bool {
	if barrier.reportingSince.IsZero() || now.Sub(barrier.reportingSince) <= MaxCommitDelay || !barrier.self.isKnownAsAttached(now) {
		return false
	}
	missingCount := 0
	for _, sibling := range barrier.siblings {
		if sibling.acknowledgedHeight < height || !sibling.isKnownAsAttached(now) {
			missingCount++
		}
	}
	return missingCount <= 1
}

func (barrier *replyBarrier) isDue(batch heldBatch, now time.Time) bool {
	for _, sibling := range barrier.siblings {
		if sibling.acknowledgedHeight < batch.height && !sibling.isExempt(now) {
			return batch.height <= barrier.expiredHeight || now.Sub(batch.appliedTime) > MaxCommitDelay || !batch.skipTime.IsZero() && !now.Before(batch.skipTime)
		}
	}
	return true
}

func (node *progress) isExempt(now time.Time) bool {
	return node.mark != Attached && now.After(node.exemptionTime)
}

// listLateSiblings returns the attached siblings that have owed an acknowledgement for too long.
func (barrier *replyBarrier) listLateSiblings(now time.Time) (late []proof.NodeID) {
	for node, sibling := range barrier.siblings {
		delay := now.Sub(sibling.awaitedSince)
		hasTimedOut := delay >= lateTimeout || sibling.hasLostConnection && delay >= disconnectedLateTimeout
		if sibling.mark == Attached && sibling.acknowledgedHeight < sibling.awaitedHeight && hasTimedOut {
			late = append(late, node)
		}
	}
	return late
}
