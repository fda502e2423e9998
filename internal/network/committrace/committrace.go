// Package committrace measures the stages of a commit, so that an operator can tell a slow log from a slow
// link, slow replay or a slow sibling. Each stage starts and ends on one node, so no two clocks are compared.
// It takes one sample per submission or batch, not per transaction.
package committrace

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// MetricName is the histogram of all stages. Its label "stage" has the values of StageNames.
const MetricName = "vinterdb_commit_stage_seconds"

// Stage is a part of a commit. Queue, Order, Replay and Siblings are consecutive, and Order contains the others.
type Stage uint8

const (
	// Queue is the wait of a submission's oldest transaction at its origin.
	Queue Stage = iota
	// Order lasts from signing a submission until its origin has verified its checkpoint.
	Order
	// Batch is the wait of a batch's oldest submission at the leader.
	Batch
	// Replicate lasts from a log node's append of a batch until that node has its checkpoint.
	Replicate
	// Send lasts from then until that node has written the checkpoint to a party's socket.
	Send
	// Receive lasts from the arrival of a checkpoint at a party node until its batches are in the ledger.
	Receive
	// Replay lasts from the end of Order until the batch is applied.
	Replay
	// Siblings is the wait for the acknowledgements of the origin's siblings.
	Siblings
)

// StageNames is indexed by Stage.
var StageNames = [...]string{"queue", "order", "batch", "replicate", "send", "receive", "replay", "siblings"}

// Trace records durations. A nil Trace discards them.
type Trace struct{ histograms *prometheus.HistogramVec }

// New registers the histogram.
func New(registry prometheus.Registerer) *Trace {
	histograms := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: MetricName, Help: "Time that commits spend in each stage at this node.",
		Buckets: prometheus.ExponentialBuckets(0.0005, math.Sqrt2, 25),
	}, []string{"stage"})
	registry.MustRegister(histograms)
	return &Trace{histograms}
}

// Observe records one sample.
func (trace *Trace) Observe(stage Stage, duration time.Duration) {
	if trace != nil {
		trace.histograms.WithLabelValues(StageNames[stage]).Observe(duration.Seconds())
	}
}
