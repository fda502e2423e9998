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

// StageReport describes one stage of committrace during a step.
type StageReport struct {
	Stage            string  `json:"stage"`
	SampleCount      float64 `json:"samples"`
	MeanMilliseconds float64 `json:"mean_ms"`
	// P99Milliseconds is the upper bound of a histogram bucket, so it is up to 41% too high.
	P99Milliseconds float64 `json:"p99_ms"`
}

// addStageIncreases adds the increase of each series of the stage histogram to totals.
func addStageIncreases(totals, before, after map[string]float64) map[string]float64 {
	for series, value := range after {
		if strings.HasPrefix(series, committrace.MetricName) {
			totals[series] += value - before[series]
		}
	}
	return totals
}

func buildStageReports(increases map[string]float64) (reports []StageReport) {
	for _, stage := range committrace.StageNames {
		formatSeries := func(suffix string) string {
			return fmt.Sprintf("%s_%s{stage=%q", committrace.MetricName, suffix, stage)
		}
		report := StageReport{Stage: stage, SampleCount: increases[formatSeries("count")+"}"]}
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
		for _, stage := range usage.Stages {
			fmt.Fprintf(table, "  %s: %s\t%.2f\t%.1f\n", usage.Role, stage.Stage, stage.MeanMilliseconds, stage.P99Milliseconds)
		}
	}
}
