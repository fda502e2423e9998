package replica

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/proof"
)

// commitStages splits the commit latency into consecutive parts, so that an operator can tell a slow log
// from slow replay or a slow sibling. It takes one sample per submission or batch, not per transaction.
type commitStages struct{ queue, order, replay, siblings prometheus.Observer }

func registerCommitStages(runtime *node.Runtime) commitStages {
	stages := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "vinterdb_commit_stage_seconds", Help: "Time that this node's submissions spend in each stage of a commit.",
		Buckets: prometheus.ExponentialBuckets(0.0005, math.Sqrt2, 25),
	}, []string{"stage"})
	runtime.Metrics.MustRegister(stages)
	return commitStages{
		stages.WithLabelValues("queue"), stages.WithLabelValues("order"), stages.WithLabelValues("replay"), stages.WithLabelValues("siblings"),
	}
}

// observeCommitStages records how this node's transactions in batch reached appliedTime.
func (r *replica) observeCommitStages(batch *proof.Batch, appliedTime time.Time) {
	arrivalTime, found := r.follower.Subscriber.FindArrivalTime(batch.Header.Height)
	if !found {
		return
	}
	stages, replayDuration := r.submitter.stages, appliedTime.Sub(arrivalTime)
	stages.replay.Observe(replayDuration.Seconds())
	for index := range batch.Submissions {
		if submission := &batch.Submissions[index]; submission.Node == r.runtime.Self.ID && len(submission.Transactions) > 0 {
			stages.order.Observe(max(0, r.runtime.Now().Sub(submission.SignedTime.Time())-replayDuration).Seconds())
		}
	}
}
