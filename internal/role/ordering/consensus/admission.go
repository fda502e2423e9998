package consensus

import (
	"time"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/proof"
)

// ObserveProgress records that a node of party has replayed the ledger up to height.
func (node *Node) ObserveProgress(party proof.PartyID, height proof.Height) {
	node.handleInput(func() {
		if node.leadership != nil {
			node.leadership.admission.AddProgress(node.now, party, height)
		}
	})
}

// ObserveReplay records the report of an authenticated party node.
func (node *Node) ObserveReplay(reporter proof.NodeID, report admission.Report) {
	node.handleInput(func() {
		if node.leadership != nil {
			node.leadership.admission.AddReport(node.now, reporter, report)
		}
	})
}

// ListThrottles returns the parties that this node slows as the leader. The caller must not modify the list.
func (node *Node) ListThrottles() []admission.Throttle {
	if node.leadership == nil {
		return nil
	}
	return node.leadership.admission.ListThrottles()
}

// getReadyTime returns the time, at least now, from which the first submission of waiting may be ordered.
func (node *Node) getReadyTime(waiting *partyQueue) time.Duration {
	return node.leadership.admission.GetReadyTime(node.now, waiting.party, admission.GetWeight(&waiting.submissions[0].submission), node.getMembership())
}
