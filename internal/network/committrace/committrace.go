// Package committrace measures the stages of a commit, so that an operator can tell a slow log from a slow
// link, slow replay or a slow sibling. It needs no synchronized clocks. It takes one sample per submission or
// batch and weights it by the transactions in it, so the stages' means add up to the mean commit latency.
package committrace

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// MetricName is the histogram of all stages. Its label "stage" has the values of Stage.String.
const MetricName = "vinterdb_commit_stage_seconds"

// Stage is a part of a commit. A stage that crosses a link excludes the link's least recent delay.
type Stage uint8

const (
	// Queue is the wait for the origin's next submission.
	Queue Stage = iota
	// Order lasts from signing a submission until its origin has verified its checkpoint.
	Order
	// Submit lasts from signing a submission until the leader appends its batch.
	Submit
	// Distribute is the batch's transfer from the leader to the log node that serves the origin's party.
	Distribute
	// Replicate lasts from then until that log node has the checkpoint.
	Replicate
	// Send lasts from then until it writes the checkpoint to a party's connection.
	Send
	// Deliver is the checkpoint's transfer to a party node, including the wait behind earlier frames.
	Deliver
	// Relay lasts from then until the checkpoint has passed the origin's siblings.
	Relay
	// Receive lasts from the checkpoint's arrival at the origin until it is verified.
	Receive
	// Propagate is the rest of Order: the least delays of all links on the way.
	Propagate
	// Replay lasts from the end of Order until the batch is applied.
	Replay
	// Siblings is the wait for the acknowledgements of the origin's siblings.
	Siblings
	// Upload is the leader's measurement of the first part of Submit, until the submission is decoded.
	Upload
	// Batch is the leader's measurement of the second part, until the next batch.
	Batch
	// StageCount is the number of stages.
	StageCount
)

var stageNames = [StageCount]string{
	"queue", "order", "submit", "distribute", "replicate", "send", "deliver", "relay", "receive", "propagate", "replay", "siblings", "upload", "batch",
}

func (stage Stage) String() string { return stageNames[stage] }

// IsPartOfOrder reports whether stage is one of the consecutive parts of Order.
func (stage Stage) IsPartOfOrder() bool { return stage >= Submit && stage <= Propagate }

const bucketCount = 29

var (
	bucketBounds = prometheus.ExponentialBuckets(0.000125, math.Sqrt2, bucketCount)
	description  = prometheus.NewDesc(MetricName, "Time that transactions spend in each stage of their commit.", []string{"stage"}, nil)
)

// histogram takes weighted samples, which prometheus.Histogram does not.
type histogram struct {
	// counts ends with the samples above all bounds.
	counts       [bucketCount + 1]uint64
	totalSeconds float64
}

// Trace records durations. A nil Trace discards them. It is safe for concurrent use.
type Trace struct {
	startTime time.Time
	// paths is indexed by height, modulo its length.
	paths [pathCount]atomic.Pointer[path]

	mutex      sync.Mutex
	histograms [StageCount]histogram
	// leaderLink measures Submit against the clock of the leader of leaderTerm.
	leaderLink Link
	leaderTerm uint64
}

// New registers the histogram.
func New(registry prometheus.Registerer) *Trace {
	trace := &Trace{startTime: time.Now()}
	registry.MustRegister(trace)
	return trace
}

// Observe records that each of transactionCount transactions has spent duration in stage.
func (trace *Trace) Observe(stage Stage, duration time.Duration, transactionCount int) {
	if trace != nil {
		trace.mutex.Lock()
		defer trace.mutex.Unlock()
		trace.histograms[stage].addSamples(duration, transactionCount)
	}
}

func (samples *histogram) addSamples(duration time.Duration, count int) {
	seconds := max(0, duration).Seconds()
	index, _ := slices.BinarySearch(bucketBounds, seconds)
	samples.counts[index] += uint64(count)
	samples.totalSeconds += seconds * float64(count)
}

// Describe implements prometheus.Collector.
func (trace *Trace) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- description }

// Collect implements prometheus.Collector. It omits the stages without samples.
func (trace *Trace) Collect(metrics chan<- prometheus.Metric) {
	trace.mutex.Lock()
	histograms := trace.histograms
	trace.mutex.Unlock()
	for stage, samples := range histograms {
		var count uint64
		cumulativeCounts := make(map[float64]uint64, bucketCount)
		for index, bound := range bucketBounds {
			count += samples.counts[index]
			cumulativeCounts[bound] = count
		}
		if count += samples.counts[bucketCount]; count > 0 {
			metrics <- prometheus.MustNewConstHistogram(description, count, samples.totalSeconds, cumulativeCounts, Stage(stage).String())
		}
	}
}
