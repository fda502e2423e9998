package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	reportVersion = 1
	// A step's throughput counts as sustained if its p99 values are within these limits.
	latencyLimitMilliseconds = 100
	lagLimitMilliseconds     = 2000
)

// Report is the result of a run, and the output of `vinterdb bench --json`.
type Report struct {
	Version         int      `json:"version"`
	Workload        Workload `json:"workload"`
	UsesConstraints bool     `json:"constraints"`
	UsesProduction  bool     `json:"production,omitzero"`
	Seed            uint64   `json:"seed"`
	LoadedRowCount  int64    `json:"loaded_rows"`
	WarehouseCount  int64    `json:"warehouses,omitzero"`
	PartyCount      int      `json:"parties"`
	ConnectionCount int      `json:"connections"`
	// StartTime is the end of the warm-up.
	StartTime time.Time    `json:"start_time"`
	Steps     []StepReport `json:"steps"`
	// LongestCommitGapMilliseconds is the longest time in which no client got a commit.
	LongestCommitGapMilliseconds float64        `json:"longest_commit_gap_ms"`
	Checks                       Checks         `json:"checks"`
	Series                       []SecondReport `json:"series"`
}

// StepReport holds the figures of one rate step.
type StepReport struct {
	// OfferedRate is nil in a closed loop.
	OfferedRate     *int       `json:"offered_rate"`
	DurationSeconds float64    `json:"duration_seconds"`
	Writes          Statistics `json:"writes"`
	Reads           Statistics `json:"reads"`
	// OldRowWrites are the writes that drew a row uniformly from all loaded ones, and RecentRowWrites the others.
	OldRowWrites    Statistics `json:"old_row_writes,omitzero"`
	RecentRowWrites Statistics `json:"recent_row_writes,omitzero"`
	// Lag holds, for each percentile, the highest countersignature lag of any verifier.
	Lag *Percentiles `json:"countersignature_lag_ms,omitempty"`
	// QuorumLagP99Milliseconds is the highest p99 among the fastest verifiers that form the genesis file's quorum, or 0 if too few have one.
	QuorumLagP99Milliseconds float64 `json:"quorum_lag_p99_ms,omitempty"`
	// IsWithinLimits is true for an open-loop step without refusals whose p99 latency and lag are within the limits.
	IsWithinLimits           bool         `json:"within_limits"`
	Operations               []Statistics `json:"operations"`
	WritesByParty            []Statistics `json:"writes_by_party"`
	LockingByParty           []Statistics `json:"for_update_by_party,omitempty"`
	Roles                    []Usage      `json:"roles,omitempty"`
	Nodes                    []Usage      `json:"nodes,omitempty"`
	GeneratorCPUMicroseconds float64      `json:"generator_cpu_us_per_tx"`
}

// Counts holds the results of operations and of their attempts.
type Counts struct {
	// Completed counts reads, and commits that changed rows.
	Completed       int64 `json:"completed"`
	UnknownOutcomes int64 `json:"unknown_outcomes"`
	TimedOut        int64 `json:"timed_out"`
	// Refused counts the operations of an open loop that ended with error 1637.
	Refused int64 `json:"refused"`
	Aborts  int64 `json:"aborts"`
	// EmptyAttempts found nothing to change, and were repeated on another row.
	EmptyAttempts int64 `json:"empty_attempts"`
	// RetriedErrors counts lost connections and the refusals that were retried.
	RetriedErrors int64 `json:"retried_errors"`
}

// Statistics describes one group of operations in one step.
type Statistics struct {
	Name string `json:"name"`
	Counts
	PerSecond float64 `json:"per_second"`
	// AbortRate is Aborts / (Aborts + Completed).
	AbortRate float64 `json:"abort_rate"`
	// Latency covers all operations but the refused ones, and RefusalLatency those.
	Latency        Percentiles `json:"latency_ms"`
	RefusalLatency Percentiles `json:"refusal_latency_ms,omitzero"`
}

// Percentiles are in milliseconds.
type Percentiles struct {
	P50     float64 `json:"p50"`
	P99     float64 `json:"p99"`
	P999    float64 `json:"p99_9"`
	Maximum float64 `json:"max"`
}

// Usage is what one node, or the average node of a role, spent per transaction committed anywhere in
// the network. PeakMemoryBytes is the maximum over those nodes since they started.
type Usage struct {
	Node                 string     `json:"node,omitempty"`
	Role                 proof.Role `json:"role"`
	NodeCount            int        `json:"node_count"`
	CPUMicroseconds      float64    `json:"cpu_us_per_tx"`
	DiskWrittenBytes     float64    `json:"disk_written_bytes_per_tx"`
	DiskReadBytes        float64    `json:"disk_read_bytes_per_tx"`
	NetworkSentBytes     float64    `json:"network_sent_bytes_per_tx"`
	NetworkReceivedBytes float64    `json:"network_received_bytes_per_tx"`
	PeakMemoryBytes      float64    `json:"peak_memory_bytes"`

	Stages         []StageReport `json:"commit_stages,omitempty"`
	stageIncreases map[string]float64
}

// SecondReport describes the write transactions that ended in one second after the warm-up.
type SecondReport struct {
	Second int `json:"second"`
	Counts
	Latency                Percentiles `json:"latency_ms"`
	MaximumLagMilliseconds float64     `json:"max_countersignature_lag_ms"`
}

// Check is the result of one check. Detail says what was compared, or what differs.
type Check struct {
	Name      string `json:"name"`
	HasPassed bool   `json:"passed"`
	Detail    string `json:"detail"`
}

// Checks holds the results of all checks of a run.
type Checks []Check

func (c *Checks) addResult(name string, err error, detailFormat string, arguments ...any) {
	check := Check{name, err == nil, fmt.Sprintf(detailFormat, arguments...)}
	if err != nil {
		check.Detail = err.Error()
	}
	*c = append(*c, check)
}

// Err joins the failed checks, or returns nil if all passed.
func (c Checks) Err() error {
	var failures []error
	for _, check := range c {
		if !check.HasPassed {
			failures = append(failures, fmt.Errorf("check %q failed: %s", check.Name, check.Detail))
		}
	}
	return errors.Join(failures...)
}

func (b *Benchmark) buildReport(connectionCount int, usageSamples []usageSample) *Report {
	longestGap := b.recorder.getLongestCommitGap()
	report := &Report{
		Version: reportVersion, Workload: b.options.Workload, Seed: b.options.Seed, LoadedRowCount: b.groupCount * rowsPerGroup,
		PartyCount: len(b.target.parties), ConnectionCount: connectionCount, LongestCommitGapMilliseconds: convertToMilliseconds(longestGap),
		StartTime: b.schedule.startTime.Add(b.schedule.warmup).UTC(), UsesConstraints: b.options.UseConstraints, UsesProduction: b.options.UseProduction,
	}
	if b.options.Workload == TPCC {
		report.WarehouseCount = b.options.TPCCScale.WarehouseCount
	}
	for step := range b.schedule.stepCount {
		report.Steps = append(report.Steps, b.buildStepReport(step, usageSamples[step], usageSamples[step+1]))
	}
	for second := range int((b.schedule.getEnd() - b.schedule.warmup) / time.Second) {
		report.Series = append(report.Series, b.recorder.getSecondReport(second))
	}
	return report
}

func (b *Benchmark) buildStepReport(step int, start, end usageSample) StepReport {
	accumulators, duration := &b.recorder.steps[step], b.options.StepDuration
	report := StepReport{
		DurationSeconds: duration.Seconds(),
		Writes:          accumulators.writes.getStatistics("writes", duration),
		Reads:           accumulators.reads.getStatistics("reads", duration),
	}
	if accumulators.oldWrites.counts != (Counts{}) {
		report.OldRowWrites = accumulators.oldWrites.getStatistics("old_row_writes", duration)
		report.RecentRowWrites = accumulators.recentWrites.getStatistics("recent_row_writes", duration)
	}
	for kind, accumulator := range accumulators.kinds {
		if accumulator.counts != (Counts{}) {
			report.Operations = append(report.Operations, accumulator.getStatistics(operationNames[kind], duration))
		}
	}
	for index, accumulator := range accumulators.writesByParty {
		report.WritesByParty = append(report.WritesByParty, accumulator.getStatistics(b.target.parties[index].name, duration))
	}
	if accumulators.kinds[lockAndAddStock].counts != (Counts{}) || accumulators.kinds[readAndAddStock].counts != (Counts{}) {
		for index, accumulator := range accumulators.lockingByParty {
			report.LockingByParty = append(report.LockingByParty, accumulator.getStatistics(b.target.parties[index].name, duration))
		}
	}
	var lagP99s []float64
	for _, histogram := range accumulators.lagByVerifier {
		if histogram.histogram != nil {
			lag, worst := histogram.getPercentiles(), cmp.Or(report.Lag, &Percentiles{})
			report.Lag = &Percentiles{max(worst.P50, lag.P50), max(worst.P99, lag.P99), max(worst.P999, lag.P999), max(worst.Maximum, lag.Maximum)}
			lagP99s = append(lagP99s, lag.P99)
		}
	}
	if slices.Sort(lagP99s); b.quorum > 0 && len(lagP99s) >= b.quorum {
		report.QuorumLagP99Milliseconds = lagP99s[b.quorum-1]
	}
	if len(b.options.Rates) > 0 {
		report.OfferedRate = &b.options.Rates[step]
		isLagWithinLimit := b.target.manifest == nil || report.Lag != nil && report.Lag.P99 <= lagLimitMilliseconds
		report.IsWithinLimits = isLagWithinLimit && report.Writes.Completed > 0 && report.Writes.Refused+report.Reads.Refused == 0 &&
			report.Writes.Latency.P99 <= latencyLimitMilliseconds
	}
	if commitCount := report.Writes.Completed; commitCount > 0 {
		report.GeneratorCPUMicroseconds = float64((end.generatorCPU - start.generatorCPU).Microseconds()) / float64(commitCount)
		if start.metricsByNode != nil {
			report.Nodes = computeNodeUsage(b.target.manifest.Nodes, start, end, commitCount)
			report.Roles = averageUsageByRole(report.Nodes)
		}
	}
	return report
}
