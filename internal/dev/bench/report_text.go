package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// WriteText writes the report as tables. includeSeries adds one line per second.
func (r *Report) WriteText(output io.Writer, includeSeries bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	workload := string(r.Workload)
	if r.UsesConstraints {
		workload += " with constraints"
	}
	if r.UsesProduction {
		workload += ", rules and confidential columns"
	}
	size := fmt.Sprintf("%d loaded rows", r.LoadedRowCount)
	if r.WarehouseCount > 0 {
		size = fmt.Sprintf("%d warehouses", r.WarehouseCount)
	}
	fmt.Fprintf(table, "Workload %s, seed %d, %s, %d parties, %d connections\n",
		workload, r.Seed, size, r.PartyCount, r.ConnectionCount)
	for _, step := range r.Steps {
		step.writeText(table)
	}
	if includeSeries {
		fmt.Fprint(table, "\nSecond\tCommits\tAborts\tRefused\tErrors\tp50 ms\tp99 ms\tMax ms\tMax lag ms\n")
		for _, second := range r.Series {
			fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.0f\n", second.Second, second.Completed, second.Aborts,
				second.Refused, second.RetriedErrors, second.Latency.P50, second.Latency.P99, second.Latency.Maximum, second.MaximumLagMilliseconds)
		}
	}
	fmt.Fprintf(table, "\nLongest time without a commit: %.0f ms\n\n", r.LongestCommitGapMilliseconds)
	for _, check := range r.Checks {
		result := "FAIL"
		if check.HasPassed {
			result = "ok"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", result, check.Name, check.Detail)
	}
	return table.Flush()
}

func (s *StepReport) writeText(table io.Writer) {
	load := "Closed loop"
	if s.OfferedRate != nil {
		load = fmt.Sprintf("Open loop at %d tx/s", *s.OfferedRate)
	}
	fmt.Fprintf(table, "\n%s for %g s: %.0f tx/s committed, p99 %.1f ms\n", load, s.DurationSeconds, s.Writes.PerSecond, s.Writes.Latency.P99)
	for _, statistics := range []Statistics{s.Writes, s.Reads} {
		if statistics.Refused > 0 {
			fmt.Fprintf(table, "  Refused %s: %.0f per second, after p50 %.1f ms, p99 %.1f ms\n", statistics.Name,
				float64(statistics.Refused)/s.DurationSeconds, statistics.RefusalLatency.P50, statistics.RefusalLatency.P99)
		}
	}
	fmt.Fprint(table, "  Operation\tPer second\tp50 ms\tp99 ms\tp99.9 ms\tAborts\tErrors\tTimed out\tUnknown\n")
	for _, statistics := range append([]Statistics{s.Writes, s.RecentRowWrites, s.OldRowWrites, s.Reads}, s.Operations...) {
		if statistics.Counts != (Counts{}) {
			fmt.Fprintf(table, "  %s\t%.0f\t%.2f\t%.2f\t%.2f\t%.2f%%\t%d\t%d\t%d\n", statistics.Name, statistics.PerSecond,
				statistics.Latency.P50, statistics.Latency.P99, statistics.Latency.P999, 100*statistics.AbortRate,
				statistics.RetriedErrors, statistics.TimedOut, statistics.UnknownOutcomes)
		}
	}
	if len(s.WritesByParty) > 1 {
		slowest := slices.MaxFunc(s.WritesByParty, func(a, b Statistics) int { return cmp.Compare(a.Latency.P99, b.Latency.P99) })
		fmt.Fprintf(table, "  Highest p99 of a party: %.1f ms (%s)\n", slowest.Latency.P99, slowest.Name)
	}
	if len(s.LockingByParty) > 0 {
		compareCommits := func(a, b Statistics) int { return cmp.Compare(a.Completed, b.Completed) }
		fewest, most := slices.MinFunc(s.LockingByParty, compareCommits), slices.MaxFunc(s.LockingByParty, compareCommits)
		fmt.Fprintf(table, "  Read-modify-write commits per party: from %d (%s) to %d (%s)\n", fewest.Completed, fewest.Name, most.Completed, most.Name)
	}
	if s.Lag != nil {
		fmt.Fprintf(table, "  Countersignature lag of the slowest verifier: p50 %.0f ms, p99 %.0f ms, max %.0f ms\n", s.Lag.P50, s.Lag.P99, s.Lag.Maximum)
	}
	if s.QuorumLagP99Milliseconds > 0 {
		fmt.Fprintf(table, "  Of the fastest quorum: p99 %.0f ms\n", s.QuorumLagP99Milliseconds)
	}
	if len(s.Roles) > 0 {
		fmt.Fprint(table, "\n  Per transaction and node\tCPU µs\tDisk written B\tDisk read B\tSent B\tReceived B\tPeak memory MiB\n")
	}
	for _, usage := range s.Roles {
		fmt.Fprintf(table, "  %s (%d)\t%.1f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n", usage.Role, usage.NodeCount, usage.CPUMicroseconds,
			usage.DiskWrittenBytes, usage.DiskReadBytes, usage.NetworkSentBytes, usage.NetworkReceivedBytes, usage.PeakMemoryBytes/(1<<20))
	}
	fmt.Fprintf(table, "  Load generator: %.1f µs of CPU per transaction\n", s.GeneratorCPUMicroseconds)
	writeStageTable(table, s.Roles)
}
