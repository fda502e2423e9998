package partynode

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/proof"
)

var (
	replayDelayMetric = prometheus.NewDesc("vinterdb_replay_delay_seconds", "Time since the arrival of the oldest batch that this node has not replayed.", nil, nil)
	partyTimeMetric   = prometheus.NewDesc("vinterdb_party_replay_seconds_total", "Time for which a party's transactions have occupied this node's replay.", []string{"party"}, nil)
)

// replayMeter runs an admission.Meter on the node's replay. It implements prometheus.Collector.
type replayMeter struct {
	partyNode     *Node
	startTime     time.Time
	urgentReports chan struct{}

	mutex sync.Mutex
	meter *admission.Meter
	// lastArrivalTime is that of the newest replayed batch whose arrival is known.
	lastArrivalTime time.Duration
}

func newReplayMeter(partyNode *Node) *replayMeter {
	return &replayMeter{partyNode: partyNode, startTime: time.Now(), urgentReports: make(chan struct{}, 1), meter: admission.NewMeter(partyNode.runtime.Self.Role)}
}

// findArrivalTime requires the mutex. The subscriber forgets a batch that is far behind, which then counts as having
// arrived with the one before.
func (m *replayMeter) findArrivalTime(height proof.Height) time.Duration {
	if arrivalTime, found := m.partyNode.Subscriber.FindArrivalTime(height); found {
		return arrivalTime.Sub(m.startTime)
	}
	return m.lastArrivalTime
}

func (m *replayMeter) observeBatch(batch *proof.Batch, result *replay.Result) {
	membership := m.partyNode.Ledger.Membership().At(batch.Header.Height)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range batch.Submissions {
		if origin, isMember := membership.FindNode(batch.Submissions[index].Node); isMember {
			m.meter.AddWork(origin.Party, admission.GetWeight(&batch.Submissions[index]), result.SubmissionDurations[index])
		}
	}
	for _, wait := range result.PrefetchWaits {
		m.meter.AddWork(wait.Party, 0, wait.Duration)
	}
	m.lastArrivalTime = m.findArrivalTime(batch.Header.Height)
	const minHurriedDelay = 150 * time.Millisecond
	if objects := m.partyNode.runtime.Archive; objects != nil && time.Since(m.startTime)-m.lastArrivalTime >= minHurriedDelay {
		objects.HurryCompression()
	}
	if isReportUrgent := m.meter.FinishBatch(m.lastArrivalTime, result.ReadLatency, time.Since(m.startTime)); isReportUrgent {
		select {
		case m.urgentReports <- struct{}{}:
		default:
		}
	}
}

// measureDelay requires the mutex.
func (m *replayMeter) measureDelay() time.Duration {
	if height := m.partyNode.State.Height(); height < m.partyNode.Ledger.Height() {
		return time.Since(m.startTime) - m.findArrivalTime(height+1)
	}
	return 0
}

// ReportReplay sends this node's replay delay and costs to the log leader until ctx ends, and shows the leader's
// throttles in the node's status. An idle ledger costs no wake-up.
func (partyNode *Node) ReportReplay(ctx context.Context, log *logclient.Client) error {
	partyNode.runtime.SetThrottleSource(log.ListThrottles)
	m := partyNode.replayMeter
	for sampledHeight := partyNode.State.Height(); ; {
		if err := partyNode.Ledger.WaitForHeight(ctx, sampledHeight+1); err != nil {
			return err
		}
		select {
		case <-time.After(admission.SampleInterval):
		case <-m.urgentReports:
		case <-ctx.Done():
			return ctx.Err()
		}
		sampledHeight = partyNode.State.Height()
		m.mutex.Lock()
		report, isDue := m.meter.TakeReport(time.Since(m.startTime), m.measureDelay())
		m.mutex.Unlock()
		if isDue {
			log.ReportReplay(report)
		}
	}
}

func (*replayMeter) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- replayDelayMetric
	descriptions <- partyTimeMetric
}

func (m *replayMeter) Collect(metrics chan<- prometheus.Metric) {
	m.mutex.Lock()
	collected := []prometheus.Metric{prometheus.MustNewConstMetric(replayDelayMetric, prometheus.GaugeValue, m.measureDelay().Seconds())}
	for _, party := range m.partyNode.Ledger.Membership().Latest().Parties {
		collected = append(collected, prometheus.MustNewConstMetric(partyTimeMetric, prometheus.CounterValue, m.meter.GetTotalTime(party.ID).Seconds(), party.Name))
	}
	m.mutex.Unlock()
	for _, metric := range collected {
		metrics <- metric
	}
}
