package bench

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
)

// The poll interval is also the most by which a measured lag exceeds the true one on an idle machine.
const (
	minimumPollInterval   = 25 * time.Millisecond
	maximumPollsPerSecond = 400
)

// measureLag polls one verifier until clientsDone is closed and it has countersigned every sampled
// height. Heights that were acknowledged while the verifier was unreachable are left out.
func (b *Benchmark) measureLag(ctx context.Context, verifierIndex int, verifier cluster.Node, clientsDone context.Context) {
	pollInterval := max(minimumPollInterval, time.Duration(len(b.target.listNodes(proof.RoleVerifier)))*time.Second/maximumPollsPerSecond)
	for sampleIndex := 0; ctx.Err() == nil; time.Sleep(pollInterval) {
		isLastPoll := clientsDone.Err() != nil
		samples := b.receipts.getHeightSamples()
		status, err := verifier.GetStatus(ctx)
		if err != nil {
			sampleIndex = len(samples)
		}
		now := b.schedule.getElapsed()
		isOverdue := now > b.schedule.getEnd()+convergenceTimeout
		for ; sampleIndex < len(samples) && (isOverdue || samples[sampleIndex].height <= status.CountersignedHeight); sampleIndex++ {
			b.recorder.recordLag(verifierIndex, samples[sampleIndex].receiptTime, now-samples[sampleIndex].receiptTime)
		}
		if isLastPoll && sampleIndex == len(samples) {
			return
		}
	}
}

// usageSample holds the resource counters at a step boundary.
type usageSample struct {
	generatorCPU time.Duration
	// metricsByNode follows the manifest's order, with nil for an unreachable node.
	metricsByNode []map[string]float64
}

func (b *Benchmark) sampleUsage(ctx context.Context) usageSample {
	var sample usageSample
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		sample.generatorCPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	if b.target.manifest == nil || b.share != nil {
		return sample
	}
	sample.metricsByNode = make([]map[string]float64, len(b.target.manifest.Nodes))
	var requests sync.WaitGroup
	for index, node := range b.target.manifest.Nodes {
		requests.Go(func() { sample.metricsByNode[index], _ = node.GetMetrics(ctx) })
	}
	requests.Wait()
	return sample
}

// computeNodeUsage leaves out the nodes that were unreachable at a boundary or restarted in between.
func computeNodeUsage(nodes []cluster.Node, start, end usageSample, commitCount int64) []Usage {
	var usages []Usage
	for index, node := range nodes {
		before, after := start.metricsByNode[index], end.metricsByNode[index]
		divideIncrease := func(name string) float64 { return (after[name] - before[name]) / float64(commitCount) }
		const startTime, cpuSeconds = "process_start_time_seconds", "process_cpu_seconds_total"
		if before == nil || after == nil || after[startTime]-before[startTime] > 1 || after[cpuSeconds] < before[cpuSeconds] {
			continue
		}
		increases := addStageIncreases(map[string]float64{}, before, after)
		usages = append(usages, Usage{
			Node: node.Name, Role: node.Role, NodeCount: 1, Stages: buildStageReports(increases), stageIncreases: increases,
			CPUMicroseconds:      divideIncrease(cpuSeconds) * 1e6,
			DiskWrittenBytes:     divideIncrease("vinterdb_disk_written_bytes_total"),
			DiskReadBytes:        divideIncrease("vinterdb_disk_read_bytes_total"),
			NetworkSentBytes:     divideIncrease("vinterdb_network_sent_bytes_total"),
			NetworkReceivedBytes: divideIncrease("vinterdb_network_received_bytes_total"),
			PeakMemoryBytes:      after["vinterdb_peak_memory_bytes"],
		})
	}
	return usages
}

func averageUsageByRole(usages []Usage) []Usage {
	var averages []Usage
	for _, role := range []proof.Role{proof.RoleLog, proof.RoleReplica, proof.RoleVerifier} {
		average := Usage{Role: role, stageIncreases: map[string]float64{}}
		for _, usage := range usages {
			if usage.Role != role {
				continue
			}
			average.NodeCount++
			addStageIncreases(average.stageIncreases, nil, usage.stageIncreases)
			updateMean := func(mean *float64, value float64) { *mean += (value - *mean) / float64(average.NodeCount) }
			updateMean(&average.CPUMicroseconds, usage.CPUMicroseconds)
			updateMean(&average.DiskWrittenBytes, usage.DiskWrittenBytes)
			updateMean(&average.DiskReadBytes, usage.DiskReadBytes)
			updateMean(&average.NetworkSentBytes, usage.NetworkSentBytes)
			updateMean(&average.NetworkReceivedBytes, usage.NetworkReceivedBytes)
			average.PeakMemoryBytes = max(average.PeakMemoryBytes, usage.PeakMemoryBytes)
		}
		if average.NodeCount > 0 {
			average.Stages = buildStageReports(average.stageIncreases)
			averages = append(averages, average)
		}
	}
	return averages
}
