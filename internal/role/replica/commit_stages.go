package replica

import (
	"time"

	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/proof"
)

// observeCommitStages records how this node's transactions in batch reached appliedTime.
func (r *replica) observeCommitStages(batch *proof.Batch, appliedTime time.Time) {
	arrivalTime, found := r.partyNode.Subscriber.FindArrivalTime(batch.Header.Height)
	if !found {
		return
	}
	trace, replayDuration := r.runtime.CommitTrace, appliedTime.Sub(arrivalTime)
	trace.Observe(committrace.Replay, replayDuration)
	for index := range batch.Submissions {
		if submission := &batch.Submissions[index]; submission.Node == r.runtime.Self.ID && len(submission.Transactions) > 0 {
			trace.Observe(committrace.Order, max(0, r.runtime.Now().Sub(submission.SignedTime.Time())-replayDuration))
		}
	}
}
