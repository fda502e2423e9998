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
		return group.gate.listLateSiblings(time.Now().Add(time.Minute))
	}
	require.NotEmpty(t, applyBatch(Attached, Attached, 1), "after a client's commit")
	require.Empty(t, applyBatch(Detached, Detached, 1))
	require.Empty(t, applyBatch(Detached, Attached, 0), "after the sibling's attachment")
	require.Empty(t, applyBatch(Attached, Attached, 1), "after this node's attachment")
	require.Empty(t, applyBatch(Detached, Attached, 0))
	require.NotEmpty(t, applyBatch(Attached, Attached, 2), "after an attachment together with a client's commit")
}
