package console

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	throughputPointCount = 60
	currentRateWindow    = 5 * time.Second
	minWindowSeconds     = 60
	maxWindowSeconds     = 366 * 24 * 3600
)

type networkDescription struct {
	Time             proof.Timestamp `json:"time"`
	Height           proof.Height    `json:"height"`
	QuorumHeight     proof.Height    `json:"quorum_height"`
	Quorum           int             `json:"quorum"`
	Stale            bool            `json:"stale"`
	IsArchiveFailing bool            `json:"archive_failing"`
	// Alarms are this verifier's, including the acknowledged ones.
	Alarms     []alarmstore.Alarm       `json:"alarms"`
	Throttles  []httpapi.ThrottleStatus `json:"throttles,omitempty"`
	Parties    []partyDescription       `json:"parties"`
	Nodes      []nodeSample             `json:"nodes"`
	Throughput []throughputPoint        `json:"throughput"`
	Latency    []latencyPoint           `json:"latency"`
	// CurrentPerSecond is the throughput in the currentRateWindow before Time, as in throughputPoint.
	CurrentPerSecond *float64 `json:"current_per_second"`
	// HasUnreadableBatch says that a lag or a throughput is missing because its batch cannot be read.
	HasUnreadableBatch bool `json:"has_unreadable_batch"`
}

type partyDescription struct {
	httpapi.PartyStatus
	// LagSeconds is nil if the oldest batch without the party's signature is unknown or cannot be read, or if this verifier is stale.
	LagSeconds *float64 `json:"lag_seconds"`
}

// throughputPoint covers the transactions that were ordered after the previous point's Time, up to its own.
type throughputPoint struct {
	Time proof.Timestamp `json:"time"`
	// PerSecond is nil if a batch cannot be read, or may have been ordered since this verifier became stale.
	PerSecond *float64 `json:"per_second,omitempty"`
}

func (console *Console) describeNetwork(ctx context.Context, request apiRequest) (*networkDescription, error) {
	windowSeconds, err := request.parseNumber("window")
	windowSeconds = cmp.Or(windowSeconds, minWindowSeconds)
	if err != nil || windowSeconds < minWindowSeconds || windowSeconds > maxWindowSeconds {
		return nil, fmt.Errorf("%w: window=%q, expected seconds in [%d, %d]", audit.ErrInvalidQuery, request.Get("window"), minWindowSeconds, maxWindowSeconds)
	}
	sample, err := console.monitor.waitForSample(ctx)
	if err != nil {
		return nil, err
	}
	status, sampleAge := sample.status, console.runtime.Now().Sub(sample.timestamp.Time())
	description := &networkDescription{
		Time: sample.timestamp, Height: status.Height, QuorumHeight: status.QuorumHeight, Stale: status.Stale, IsArchiveFailing: status.IsArchiveFailing,
		Quorum: console.runtime.Endpoint.Membership().Quorum(), Alarms: console.runtime.Alarms.List(),
		Throttles: status.Throttles, Parties: []partyDescription{}, Nodes: sample.nodes, Latency: sample.latency,
	}
	for _, party := range status.Parties {
		var lagSeconds *float64
		if party.CountersignedHeight > 0 && !status.Stale {
			lagSeconds = console.source.GetCountersignatureLag(party.CountersignedHeight)
			description.HasUnreadableBatch = description.HasUnreadableBatch || lagSeconds == nil
		}
		if lagSeconds != nil {
			*lagSeconds = max(0, *lagSeconds-sampleAge.Seconds())
		}
		description.Parties = append(description.Parties, partyDescription{party, lagSeconds})
	}
	window, plotEnd := time.Duration(windowSeconds)*time.Second, proof.NewTimestamp(description.Time.Time().Truncate(time.Second))
	description.Throughput = console.measureThroughput(plotEnd, window/throughputPointCount, throughputPointCount)
	description.CurrentPerSecond = console.measureThroughput(description.Time, currentRateWindow, 1)[0].PerSecond
	description.HasUnreadableBatch = description.HasUnreadableBatch || description.Throughput[0].PerSecond == nil
	if status.Stale {
		description.CurrentPerSecond = nil
		for index, point := range description.Throughput {
			if point.Time > console.source.Ledger.LastHeader().Timestamp {
				description.Throughput[index].PerSecond = nil
			}
		}
	}
	return description, nil
}

// measureThroughput returns pointCount points up to end, oldest first. It reads only batch headers, so its cost does not
// depend on step. It reads none before an unreadable one, because each read can wait for the archive's timeout.
func (console *Console) measureThroughput(end proof.Timestamp, step time.Duration, pointCount int) []throughputPoint {
	points := make([]throughputPoint, pointCount)
	endCount, err := console.countTransactionsUntil(end)
	for index := pointCount - 1; index >= 0; index-- {
		points[index].Time, end = end, end.Add(-step)
		var startCount uint64
		if err == nil {
			startCount, err = console.countTransactionsUntil(end)
		}
		if err == nil {
			points[index].PerSecond, endCount = new(float64(endCount-startCount)/step.Seconds()), startCount
		}
	}
	return points
}

func (console *Console) countTransactionsUntil(timestamp proof.Timestamp) (uint64, error) {
	height, err := console.source.Ledger.FindHeightByTime(timestamp)
	if err != nil || height == 0 {
		return 0, err
	}
	header, err := console.source.Ledger.ReadHeader(height)
	return uint64(header.NextPosition() - 1), err
}
