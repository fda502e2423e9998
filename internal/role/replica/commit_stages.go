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
	trace, now, wallClock := r.runtime.CommitTrace, time.Now(), r.runtime.Now()
	for index := range batch.Submissions {
		if submission := &batch.Submissions[index]; submission.Node == r.runtime.Self.ID && len(submission.Transactions) > 0 {
			trace.ObserveOrder(&batch.Header, now.Add(submission.SignedTime.Time().Sub(wallClock)), arrivalTime, len(submission.Transactions))
			trace.Observe(committrace.Replay, appliedTime.Sub(arrivalTime), len(submission.Transactions))
		}
	}
}
