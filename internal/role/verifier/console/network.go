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
	Time         proof.Timestamp `json:"time"`
	Height       proof.Height    `json:"height"`
	QuorumHeight proof.Height    `json:"quorum_height"`
	Quorum       int             `json:"quorum"`
	Stale        bool            `json:"stale"`
	// Alarms are this verifier's, including the acknowledged ones.
	Alarms     []alarmstore.Alarm `json:"alarms"`
	Parties    []partyDescription `json:"parties"`
	Nodes      []nodeSample       `json:"nodes"`
	Throughput []throughputPoint  `json:"throughput"`
	Latency    []latencyPoint     `json:"latency"`
	// CurrentPerSecond is the throughput in the currentRateWindow before Time.
	CurrentPerSecond float64 `json:"current_per_second"`
}

type partyDescription struct {
	httpapi.PartyStatus
	// LagSeconds is nil if the oldest batch without the party's signature cannot be read.
	LagSeconds *float64 `json:"lag_seconds"`
}

// throughputPoint covers the transactions that were ordered after the previous point's Time, up to its own.
type throughputPoint struct {
	Time      proof.Timestamp `json:"time"`
	PerSecond float64         `json:"per_second"`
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
		Time: sample.timestamp, Height: status.Height, QuorumHeight: status.QuorumHeight, Stale: status.Stale,
		Quorum: console.runtime.Endpoint.Membership().Quorum(), Alarms: console.runtime.Alarms.List(),
		Parties: []partyDescription{}, Nodes: sample.nodes, Latency: sample.latency,
	}
	for _, party := range status.Parties {
		lagSeconds := console.source.GetCountersignatureLag(party.CountersignedHeight)
		if lagSeconds != nil {
			*lagSeconds = max(0, *lagSeconds-sampleAge.Seconds())
		}
		description.Parties = append(description.Parties, partyDescription{party, lagSeconds})
	}
	description.Throughput, err = console.measureThroughput(description.Time, time.Duration(windowSeconds)*time.Second)
	startCount, startErr := console.countTransactionsUntil(description.Time.Add(-currentRateWindow))
	endCount, endErr := console.countTransactionsUntil(description.Time)
	description.CurrentPerSecond = float64(endCount-startCount) / currentRateWindow.Seconds()
	return description, cmp.Or(err, startErr, endErr)
}

// measureThroughput reads only batch headers, so its cost does not depend on window.
func (console *Console) measureThroughput(end proof.Timestamp, window time.Duration) (points []throughputPoint, err error) {
	step := window / throughputPointCount
	timestamp := proof.NewTimestamp(end.Time().Truncate(time.Second)).Add(-window)
	previousCount, err := console.countTransactionsUntil(timestamp)
	for len(points) < throughputPointCount && err == nil {
		var count uint64
		timestamp = timestamp.Add(step)
		count, err = console.countTransactionsUntil(timestamp)
		points, previousCount = append(points, throughputPoint{timestamp, float64(count-previousCount) / step.Seconds()}), count
	}
	return points, err
}

func (console *Console) countTransactionsUntil(timestamp proof.Timestamp) (uint64, error) {
	height, err := console.source.Ledger.FindHeightByTime(timestamp)
	if err != nil || height == 0 {
		return 0, err
	}
	header, err := console.source.Ledger.ReadHeader(height)
	return uint64(header.NextPosition() - 1), err
}
