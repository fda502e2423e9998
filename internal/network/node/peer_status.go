package node

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	peerStatusService = "status"
	// peerStatusVersion is the frame kind of the reply, whose payload is a PeerStatus as JSON.
	peerStatusVersion  = 1
	maxPeerStatusBytes = 4 << 10
	peerStatusTimeout  = 3 * time.Second
	// peerStatusLifetime bounds how often peers can make a node gather its metrics.
	peerStatusLifetime = 500 * time.Millisecond
	commitLatencyName  = metricNamespace + "_commit_duration_seconds"
)

// PeerStatus is what a node tells other members about itself. It is an unsigned claim.
type PeerStatus struct {
	Height     proof.Height      `json:"height"`
	Stale      bool              `json:"stale"`
	Ready      bool              `json:"ready"`
	Leader     bool              `json:"leader"`
	Detail     string            `json:"detail,omitempty"`
	AlarmKinds []alarmstore.Kind `json:"alarm_kinds,omitempty"`
	// SupportedFormatVersion is 0 from a release that supports only version 1.
	SupportedFormatVersion uint32 `json:"supported_format_version"`
	// BlockingJob is as in httpapi.Status.
	BlockingJob proof.Position `json:"blocking_job,omitzero"`
	// IsArchiveFailing is as in httpapi.Status.
	IsArchiveFailing bool `json:"archive_failing,omitzero"`
	// CommitLatency counts a replica node's commits since it started, in ascending order of duration.
	CommitLatency []LatencyBucket `json:"commit_latency,omitempty"`
}

// LatencyBucket counts the durations above the previous bucket's MaxSeconds and up to its own. The last
// bucket of a histogram also counts all longer ones.
type LatencyBucket struct {
	MaxSeconds float64 `json:"max_seconds"`
	Count      uint64  `json:"count"`
}

func (runtime *Runtime) registerPeerStatus() {
	var mutex sync.Mutex
	var cached []byte
	var cachedAt time.Time
	getReply := func() (_ []byte, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if cached == nil || time.Since(cachedAt) > peerStatusLifetime {
			cached, err = json.Marshal(runtime.buildPeerStatus())
			cachedAt = time.Now()
		}
		return cached, err
	}
	runtime.Endpoint.Handle(peerStatusService, func(_ context.Context, conn *transport.Conn) error {
		reply, err := getReply()
		if err != nil {
			return err
		}
		return conn.Send(peerStatusVersion, reply)
	})
}

func (runtime *Runtime) buildPeerStatus() PeerStatus {
	status := runtime.GetStatus()
	result := PeerStatus{
		Height: status.Height, Stale: status.Stale, Ready: status.Ready, Leader: status.Leader != nil && *status.Leader,
		Detail: fmt.Sprintf("%.256s", status.Detail), SupportedFormatVersion: status.SupportedFormatVersion, BlockingJob: status.BlockingJob,
		IsArchiveFailing: status.IsArchiveFailing,
	}
	for _, alarm := range status.Alarms {
		if !slices.Contains(result.AlarmKinds, alarm.Kind) {
			result.AlarmKinds = append(result.AlarmKinds, alarm.Kind)
		}
	}
	if status.Role == proof.RoleReplica {
		result.CommitLatency = runtime.readHistogram(commitLatencyName)
	}
	return result
}

// readHistogram returns nil if no histogram is registered under name.
func (runtime *Runtime) readHistogram(name string) (buckets []LatencyBucket) {
	// After an error of one collector, Gather still returns the metrics of the others.
	families, _ := runtime.Metrics.Gather()
	for _, family := range families {
		if family.GetName() != name {
			continue
		}
		histogram, cumulativeCount := family.GetMetric()[0].GetHistogram(), uint64(0)
		for _, bucket := range histogram.GetBucket() {
			buckets = append(buckets, LatencyBucket{bucket.GetUpperBound(), bucket.GetCumulativeCount() - cumulativeCount})
			cumulativeCount = bucket.GetCumulativeCount()
		}
		buckets[len(buckets)-1].Count += histogram.GetSampleCount() - cumulativeCount
	}
	return buckets
}

// FetchPeerStatus returns the status of any member, including this node, within peerStatusTimeout.
func (runtime *Runtime) FetchPeerStatus(ctx context.Context, peer proof.Node) (PeerStatus, error) {
	if peer.ID == runtime.Self.ID {
		return runtime.buildPeerStatus(), nil
	}
	return fetchPeerStatus(ctx, runtime.Endpoint, peer)
}

func fetchPeerStatus(ctx context.Context, endpoint *transport.Endpoint, peer proof.Node) (PeerStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, peerStatusTimeout)
	defer cancel()
	var status PeerStatus
	err := endpoint.Call(ctx, peer, peerStatusService, func(_ context.Context, conn *transport.Conn) error {
		version, payload, err := conn.Receive(peerStatusTimeout)
		if err != nil {
			return err
		}
		if version != peerStatusVersion || len(payload) > maxPeerStatusBytes {
			return fmt.Errorf("status has version=%d and %d bytes, expected version=%d and at most %d", version, len(payload), peerStatusVersion, maxPeerStatusBytes)
		}
		return json.Unmarshal(payload, &status)
	})
	if err != nil {
		return PeerStatus{}, err
	}
	return status, nil
}
