package ordering

import (
	"time"

	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
)

// tracedLog measures a log node's commit stages at the state machine's writes. It is guarded by logNode.mutex.
type tracedLog struct {
	consensus.Log
	trace *committrace.Trace
	// isLeader is the node's role after the previous input.
	isLeader bool
	// arrivals describes the submissions since the last batch.
	arrivals []submissionArrival
	// uploadLinks measures the delay from each origin.
	uploadLinks map[proof.NodeID]*committrace.Link
}

type submissionArrival struct {
	time             time.Time
	transactionCount int
}

func (log *tracedLog) observeSubmission(sender proof.NodeID, submission *proof.Submission, arrivalTime time.Time) {
	const maxArrivalCount = 4096
	if !log.isLeader || len(log.arrivals) >= maxArrivalCount {
		return
	}
	if log.uploadLinks[sender] == nil {
		log.uploadLinks[sender] = &committrace.Link{}
	}
	delay := log.uploadLinks[sender].MeasureExcessDelay(time.Duration(submission.SignedTime)*time.Microsecond, time.Duration(arrivalTime.UnixNano()))
	log.trace.Observe(committrace.Upload, delay, len(submission.Transactions))
	log.arrivals = append(log.arrivals, submissionArrival{arrivalTime, len(submission.Transactions)})
}

func (log *tracedLog) Append(batch *proof.Batch) error {
	if log.isLeader {
		now := time.Now()
		log.trace.StartPath(&batch.Header)
		for _, arrival := range log.arrivals {
			log.trace.Observe(committrace.Batch, now.Sub(arrival.time), arrival.transactionCount)
		}
	}
	log.arrivals = log.arrivals[:0]
	return log.Log.Append(batch)
}

// SetCheckpoint extends the path first, because the store wakes the streams that send it.
func (log *tracedLog) SetCheckpoint(checkpoint *proof.Checkpoint) error {
	log.trace.ExtendPath(checkpoint.Height, committrace.Replicate)
	return log.Log.SetCheckpoint(checkpoint)
}
