package bench

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const maximumLatency = time.Hour

// latencyHistogram records durations with an error below 1%. The zero value is empty.
type latencyHistogram struct{ histogram *hdrhistogram.Histogram }

func (h *latencyHistogram) getHistogram() *hdrhistogram.Histogram {
	if h.histogram == nil {
		h.histogram = hdrhistogram.New(1, maximumLatency.Microseconds(), 2)
	}
	return h.histogram
}

func (h *latencyHistogram) recordLatency(latency time.Duration) {
	_ = h.getHistogram().RecordValue(min(max(latency, 0), maximumLatency).Microseconds()) // Fails only out of range.
}

func (h *latencyHistogram) getPercentiles() Percentiles {
	if h.histogram == nil {
		return Percentiles{}
	}
	getMilliseconds := func(percentile float64) float64 { return float64(h.histogram.ValueAtPercentile(percentile)) / 1000 }
	return Percentiles{getMilliseconds(50), getMilliseconds(99), getMilliseconds(99.9), getMilliseconds(100)}
}

// operationResult describes one transaction or read with all of its attempts.
type operationResult struct {
	kind                                      operationKind
	partyIndex                                int
	intendedStart, end                        time.Duration
	isSuccessful, isOutcomeUnknown, isRefused bool
	accessesOldRow                            bool
	abortCount, emptyCount, errorCount        int64
}

// accumulator sums the results of one group of operations.
type accumulator struct {
	counts                  Counts
	latency, refusalLatency latencyHistogram
}

func (a *accumulator) addLatency(result *operationResult, latency time.Duration) {
	if result.isRefused {
		a.refusalLatency.recordLatency(latency)
	} else {
		a.latency.recordLatency(latency)
	}
}

func (a *accumulator) addCounts(result *operationResult) {
	switch {
	case result.isSuccessful:
		a.counts.Completed++
	case result.isOutcomeUnknown:
		a.counts.UnknownOutcomes++
	case result.isRefused:
		a.counts.Refused++
	default:
		a.counts.TimedOut++
	}
	a.counts.Aborts += result.abortCount
	a.counts.EmptyAttempts += result.emptyCount
	a.counts.RetriedErrors += result.errorCount
}

func (a *accumulator) getStatistics(name string, duration time.Duration) Statistics {
	statistics := Statistics{
		Name: name, Counts: a.counts, PerSecond: float64(a.counts.Completed) / duration.Seconds(),
		Latency: a.latency.getPercentiles(), RefusalLatency: a.refusalLatency.getPercentiles(),
	}
	if a.counts.Aborts > 0 {
		statistics.AbortRate = float64(a.counts.Aborts) / float64(a.counts.Aborts+a.counts.Completed)
	}
	return statistics
}

type stepAccumulators struct {
	writes, reads           accumulator
	recentWrites, oldWrites accumulator
	kinds                   [operationKindCount]accumulator
	writesByParty           []accumulator
	lockingByParty          []accumulator
	lagByVerifier           []latencyHistogram
}

// visitAccumulators calls visit for each accumulator to which result belongs.
func (s *stepAccumulators) visitAccumulators(result *operationResult, visit func(*accumulator)) {
	visit(&s.kinds[result.kind])
	if result.kind >= pointRead {
		visit(&s.reads)
		return
	}
	visit(&s.writes)
	if result.accessesOldRow {
		visit(&s.oldWrites)
	} else {
		visit(&s.recentWrites)
	}
	visit(&s.writesByParty[result.partyIndex])
	if result.kind == lockAndAddStock || result.kind == readAndAddStock {
		visit(&s.lockingByParty[result.partyIndex])
	}
}

type secondAccumulators struct {
	writes     accumulator
	maximumLag time.Duration
}

// recorder collects the measurements of a run. It is safe for concurrent use.
type recorder struct {
	schedule *schedule
	timeout  time.Duration

	mutex                        sync.Mutex
	steps                        []stepAccumulators
	seconds                      []secondAccumulators
	lastCommit, longestCommitGap time.Duration
}

func newRecorder(schedule *schedule, timeout time.Duration, partyCount, verifierCount int) *recorder {
	r := &recorder{schedule: schedule, timeout: timeout, steps: make([]stepAccumulators, schedule.stepCount), lastCommit: schedule.warmup}
	for step := range r.steps {
		r.steps[step].writesByParty = make([]accumulator, partyCount)
		r.steps[step].lockingByParty = make([]accumulator, partyCount)
		r.steps[step].lagByVerifier = make([]latencyHistogram, verifierCount)
	}
	return r
}

// getSecond requires the mutex and an offset after the warm-up.
func (r *recorder) getSecond(offset time.Duration) *secondAccumulators {
	index := int((offset - r.schedule.warmup) / time.Second)
	for len(r.seconds) <= index {
		r.seconds = append(r.seconds, secondAccumulators{})
	}
	return &r.seconds[index]
}

// recordOperation counts an operation in the step in which it ended, so that a backlog never raises
// the throughput, and its latency in the step in which it was due, so that none is omitted.
// An operation that fails without a refusal has a latency of at least the timeout.
func (r *recorder) recordOperation(result *operationResult) {
	latency := result.end - result.intendedStart
	if !result.isSuccessful && !result.isRefused {
		latency = max(latency, r.timeout)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if step, isMeasured := r.schedule.findStep(result.intendedStart); isMeasured {
		r.steps[step].visitAccumulators(result, func(a *accumulator) { a.addLatency(result, latency) })
	}
	step, isMeasured := r.schedule.findStep(result.end)
	if !isMeasured {
		return
	}
	r.steps[step].visitAccumulators(result, func(a *accumulator) { a.addCounts(result) })
	if result.kind >= pointRead {
		return
	}
	second := r.getSecond(result.end)
	second.writes.addCounts(result)
	second.writes.addLatency(result, latency)
	if result.isSuccessful && result.end > r.lastCommit {
		r.longestCommitGap = max(r.longestCommitGap, result.end-r.lastCommit)
		r.lastCommit = result.end
	}
}

// getLongestCommitGap may be called once the clients have stopped.
func (r *recorder) getLongestCommitGap() time.Duration {
	return max(r.longestCommitGap, r.schedule.getEnd()-r.lastCommit)
}

// recordLag records how long after a client's receipt at receiptTime a verifier countersigned its height.
func (r *recorder) recordLag(verifierIndex int, receiptTime, lag time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if step, isMeasured := r.schedule.findStep(receiptTime); isMeasured {
		r.steps[step].lagByVerifier[verifierIndex].recordLatency(lag)
		second := r.getSecond(receiptTime)
		second.maximumLag = max(second.maximumLag, lag)
	}
}

// getSecondReport returns the figures of one second after the warm-up, counted from 0.
func (r *recorder) getSecondReport(index int) SecondReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	second := r.getSecond(r.schedule.warmup + time.Duration(index)*time.Second)
	return SecondReport{index, second.writes.counts, second.writes.latency.getPercentiles(), convertToMilliseconds(second.maximumLag)}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
