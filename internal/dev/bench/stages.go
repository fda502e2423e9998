package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/network/committrace"
)

const commitDurationMetricName = "vinterdb_commit_duration_seconds"

// StageReport describes one stage of committrace during a step.
type StageReport struct {
	Stage            string  `json:"stage"`
	SampleCount      float64 `json:"samples"`
	MeanMilliseconds float64 `json:"mean_ms"`
	// P99Milliseconds is the upper bound of a histogram bucket, so it is up to 41% too high.
	P99Milliseconds float64 `json:"p99_ms"`

	stage committrace.Stage
}

// addStageIncreases adds the increase of each series of the histograms of stages and whole commits to totals.
func addStageIncreases(totals, before, after map[string]float64) map[string]float64 {
	for series, value := range after {
		if strings.HasPrefix(series, committrace.MetricName) || strings.HasPrefix(series, commitDurationMetricName) {
			totals[series] += value - before[series]
		}
	}
	return totals
}

func buildStageReports(increases map[string]float64) (reports []StageReport) {
	for stage := range committrace.StageCount {
		formatSeries := func(suffix string) string {
			return fmt.Sprintf("%s_%s{stage=%q", committrace.MetricName, suffix, stage)
		}
		report := StageReport{Stage: stage.String(), stage: stage, SampleCount: increases[formatSeries("count")+"}"]}
		if report.SampleCount == 0 {
			continue
		}
		report.MeanMilliseconds = 1000 * increases[formatSeries("sum")+"}"] / report.SampleCount
		countsByBound := map[float64]float64{}
		for series, count := range increases {
			text, isBucket := strings.CutPrefix(series, formatSeries("bucket")+`,le="`)
			if bound, err := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64); isBucket && err == nil && !math.IsInf(bound, 1) {
				countsByBound[bound] = count
			}
		}
		for _, bound := range slices.Sorted(maps.Keys(countsByBound)) {
			report.P99Milliseconds = 1000 * bound
			if countsByBound[bound] >= 0.99*report.SampleCount {
				break
			}
		}
		reports = append(reports, report)
	}
	return reports
}

func writeStageTable(table io.Writer, roles []Usage) {
	if len(roles) > 0 {
		fmt.Fprint(table, "\n  Commit stage\tMean ms\tp99 ms, at most\n")
	}
	for _, usage := range roles {
		var stageTotal float64
		for _, report := range usage.Stages {
			name := report.Stage
			if report.stage.IsPartOfOrder() {
				name = "order/" + name
			} else {
				stageTotal += report.MeanMilliseconds
			}
			fmt.Fprintf(table, "  %s: %s\t%.2f\t%.1f\n", usage.Role, name, report.MeanMilliseconds, report.P99Milliseconds)
		}
		if count := usage.stageIncreases[commitDurationMetricName+"_count"]; count > 0 {
			mean := 1000 * usage.stageIncreases[commitDurationMetricName+"_sum"] / count
			fmt.Fprintf(table, "  %s: in no stage\t%.2f\n  %s: whole commit\t%.2f\n", usage.Role, mean-stageTotal, usage.Role, mean)
		}
	}
}
