package ordering

import (
	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
)

// slotSequencer holds the submissions of the nodes' slot sequences until the next write slot.
type slotSequencer struct {
	*logNode
	slots *lease.Server
}

func (sequencer slotSequencer) Submit(client consensus.Client, requestID uint64, submission proof.Submission) {
	if submission.Sequence < proof.FirstSlotSequence {
		sequencer.logNode.Submit(client, requestID, submission)
	} else {
		sequencer.holdSubmission(client, requestID, submission)
	}
}

// holdSubmission is separate so that only held submissions escape to the heap.
func (sequencer slotSequencer) holdSubmission(client consensus.Client, requestID uint64, submission proof.Submission) {
	sequencer.slots.HoldUntilSlot(client.Peer().Party, submission.CountBytes(), func() { sequencer.logNode.Submit(client, requestID, submission) })
}
