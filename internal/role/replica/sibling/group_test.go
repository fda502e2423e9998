package sibling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
)

func TestBatchIsAcknowledgedOnlyToItsOrigins(t *testing.T) {
	const origin, idleSibling = 1, 2
	group := newUnconnectedGroup(Config{})
	group.links[origin], group.links[idleSibling] = newLink(proof.Node{}), newLink(proof.Node{})
	group.ObserveApplied(&proof.Batch{Submissions: []proof.Submission{{Node: origin, Transactions: make([]proof.Transaction, 1)}, {Node: idleSibling}}}, 0, 0)
	require.Len(t, group.links[origin].acknowledgementDue, 1)
	require.Empty(t, group.links[idleSibling].acknowledgementDue)
}

func TestAttachmentsAloneDetachNoUnreachableSibling(t *testing.T) {
	self, unreachable := proof.Node{ID: 1}, proof.Node{ID: 2}
	group := newUnconnectedGroup(Config{Self: self})
	var height proof.Height
	applyBatch := func(ownMark, siblingMark Mark, commitCount int) (lateSiblings []proof.NodeID) {
		height++
		group.SetMembers([]proof.Node{self, unreachable}, map[proof.NodeID]Mark{self.ID: ownMark, unreachable.ID: siblingMark}, format.NewRules(2))
		group.ObserveApplied(&proof.Batch{Header: proof.Header{Height: height}}, 0, 0)
		if commitCount > 0 {
			group.Hold(height, commitCount, func() {})
		}
		return group.barrier.listLateSiblings(time.Now().Add(time.Minute))
	}
	require.NotEmpty(t, applyBatch(Attached, Attached, 1), "after a client's commit")
	require.Empty(t, applyBatch(Detached, Detached, 1))
	require.Empty(t, applyBatch(Detached, Attached, 0), "after the sibling's attachment")
	require.Empty(t, applyBatch(Attached, Attached, 1), "after this node's attachment")
	require.Empty(t, applyBatch(Detached, Attached, 0))
	require.NotEmpty(t, applyBatch(Attached, Attached, 2), "after an attachment together with a client's commit")
}

func TestReadOnlySiblingDelaysNoCommitAndKeepsTheReports(t *testing.T) {
	nodes := []proof.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	group, marks := newUnconnectedGroup(Config{Self: nodes[0]}), map[proof.NodeID]Mark{4: ReadOnly}
	group.SetMembers(nodes, marks, format.NewRules(4))
	group.barrier.acknowledge(2, 1)
	require.True(t, group.barrier.canSkipSibling(1, time.Now().Add(2*MaxCommitDelay)))
	group.barrier.acknowledge(3, 1)
	isReleased := false
	group.Hold(1, 1, func() { isReleased = true })
	require.True(t, isReleased)
	require.True(t, NeedsReports([]Mark{Attached, Attached, ReadOnly}))
	require.False(t, NeedsReports([]Mark{Attached, ReadOnly}))

	// With two writers left, neither may skip the other, and the reports of the third are void.
	formerLink, now := group.links[3], time.Now()
	group.addReport(formerLink, report{0, now, now})
	require.True(t, group.HasReport(0, now, now))
	marks[3] = ReadOnly
	group.SetMembers(nodes, marks, format.NewRules(4))
	group.addReport(formerLink, report{0, now, now})
	require.False(t, group.HasReport(0, now, now))
	require.False(t, group.barrier.canSkipSibling(1, now.Add(2*MaxCommitDelay)))
}

func TestReadOnlyNodeWritesOnlyItsOwnMark(t *testing.T) {
	nodes := []proof.Node{{ID: 1}, {ID: 2}}
	for version, expected := range map[uint32]Mark{3: Detached, 4: ReadOnly} {
		group, marks := newUnconnectedGroup(Config{Self: nodes[0], IsReadOnly: true}), map[proof.NodeID]Mark{}
		writeMark := func(node proof.NodeID, mark Mark, _ time.Duration) { marks[node] = mark }
		group.SetMembers(nodes, marks, format.NewRules(version))
		group.barrier.holdBatch(1, time.Now().Add(-time.Minute), func() {})
		require.True(t, group.writeDueMarks(true, writeMark))
		group.SetMembers(nodes, marks, format.NewRules(version))
		require.False(t, group.writeDueMarks(true, writeMark))
		require.Equal(t, map[proof.NodeID]Mark{1: expected}, marks)
	}
}
