// Package sibling gives a client read-your-writes across the replica nodes of its party, at no cost
// to reads and without making any node depend on another for progress.
//
// A node answers a commit at height h once, for each sibling, one of these holds:
//
//  1. The sibling has acknowledged h. It has then applied h, or makes new reads wait until it has.
//  2. Window has passed since this node applied h.
//  3. The ledger marks the sibling as detached, and Window has passed since this node applied the mark.
//  4. The sibling has marked itself as stopped.
//
// In return, a node serves an unlabeled read only if it has applied everything that was checkpointed
// Window before the read began. That covers case 2, and in case 3 it means that the node has seen its
// mark. While marked, it must have applied everything checkpointed before the read began, which costs
// a heartbeat interval. It removes the mark through the ledger, so every sibling waits for it again
// from exactly the height at which it resumes fast reads.
package sibling

import (
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// Window is the longest that a sibling can delay a commit. All nodes of a party must use one value.
	Window = 750 * time.Millisecond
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
)

// GetRequiredConfirmation returns the instant up to which a node with mark must have applied all
// checkpointed batches before it serves an unlabeled read that began at readStart.
func GetRequiredConfirmation(mark Mark, readStart time.Time) time.Time {
	if mark == Attached {
		return readStart.Add(-Window)
	}
	return readStart
}

type progress struct {
	acknowledgedHeight proof.Height
	mark               Mark
	// exemptionTime is when commits stop waiting for a node that is not Attached.
	exemptionTime time.Time
	// hasLostConnection is false before the first connection.
	hasLostConnection bool
}

type heldBatch struct {
	height      proof.Height
	appliedTime time.Time
	release     func()
}

// gate holds commit replies back. It does no I/O and is not safe for concurrent use.
type gate struct {
	siblings map[proof.NodeID]*progress
	held     []heldBatch // ascending heights
	// expiredHeight was applied more than Window ago.
	expiredHeight proof.Height
}

// setMark records a sibling's mark at the newest applied height, and adds an unknown sibling.
func (g *gate) setMark(node proof.NodeID, mark Mark, now time.Time) {
	sibling := g.siblings[node]
	if sibling == nil {
		sibling = &progress{}
		g.siblings[node] = sibling
	}
	if mark == Stopped {
		sibling.exemptionTime = time.Time{}
	} else if sibling.mark == Attached {
		sibling.exemptionTime = now.Add(Window)
	}
	sibling.mark = mark
}

func (g *gate) acknowledge(node proof.NodeID, height proof.Height) {
	if sibling := g.siblings[node]; sibling != nil {
		sibling.acknowledgedHeight = max(sibling.acknowledgedHeight, height)
	}
}

// releaseDue releases every batch that may be answered at now.
func (g *gate) releaseDue(now time.Time) {
	for len(g.held) > 0 && g.isDue(g.held[0], now) {
		g.held[0].release()
		g.held[0] = heldBatch{}
		g.held = g.held[1:]
	}
}

func (g *gate) isDue(batch heldBatch, now time.Time) bool {
	for _, sibling := range g.siblings {
		isExempt := sibling.mark != Attached && now.After(sibling.exemptionTime)
		if sibling.acknowledgedHeight < batch.height && !isExempt {
			return batch.height <= g.expiredHeight || now.Sub(batch.appliedTime) > Window
		}
	}
	return true
}

// listLateSiblings returns the attached siblings that have delayed a commit for too long.
func (g *gate) listLateSiblings(now time.Time) (late []proof.NodeID) {
	if len(g.held) == 0 || now.Sub(g.held[0].appliedTime) < disconnectedLateTimeout {
		return nil
	}
	hasTimedOut := now.Sub(g.held[0].appliedTime) >= lateTimeout
	for node, sibling := range g.siblings {
		if sibling.mark == Attached && sibling.acknowledgedHeight < g.held[0].height && (hasTimedOut || sibling.hasLostConnection) {
			late = append(late, node)
		}
	}
	return late
}
