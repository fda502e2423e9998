package console

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	sampleInterval = 2 * time.Second
	// idleTimeout is how long sampling continues after the last request.
	idleTimeout          = 10 * time.Minute
	maxLatencyPointCount = int(time.Hour / sampleInterval)
)

// nodeSample is one node's reply. Name, Role and Party come from the membership, not from the node.
type nodeSample struct {
	node.PeerStatus
	Name        string     `json:"name"`
	Role        proof.Role `json:"role"`
	Party       string     `json:"party"`
	IsReachable bool       `json:"reachable"`
}

// networkSample is immutable once published.
type networkSample struct {
	// status is this verifier's at timestamp, just before it queried nodes. A newer one would show
	// countersigned heights above the nodes' own heights.
	status     httpapi.Status
	timestamp  proof.Timestamp
	nodes      []nodeSample
	histograms map[proof.NodeID][]node.LatencyBucket
	latency    []latencyPoint
}

// monitor polls every node's status. It does so only on demand, because 40 verifiers that always polled
// 165 nodes would make about 3,300 TLS handshakes per second on an idle network.
type monitor struct {
	runtime  *node.Runtime
	requests chan struct{}
	// newest is nil while the monitor is idle.
	newest    atomic.Pointer[networkSample]
	published notify.Signal
}

func newMonitor(runtime *node.Runtime) *monitor {
	return &monitor{runtime: runtime, requests: make(chan struct{}, 1)}
}

// waitForSample returns the newest sample. It waits only if the monitor was idle.
func (monitor *monitor) waitForSample(ctx context.Context) (*networkSample, error) {
	for {
		published := monitor.published.Changed()
		select {
		case monitor.requests <- struct{}{}:
		default:
		}
		if sample := monitor.newest.Load(); sample != nil {
			return sample, nil
		}
		select {
		case <-published:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (monitor *monitor) run(ctx context.Context) error {
	var lastRequestTime time.Time
	for {
		if len(monitor.requests) == 0 && time.Since(lastRequestTime) > idleTimeout {
			monitor.newest.Store(nil)
		}
		if len(monitor.requests) > 0 || monitor.newest.Load() == nil {
			select {
			case <-monitor.requests:
				lastRequestTime = time.Now()
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		monitor.newest.Store(monitor.takeSample(ctx, monitor.newest.Load()))
		monitor.published.Broadcast()
		if err := notify.Sleep(ctx, sampleInterval); err != nil {
			return err
		}
	}
}

// takeSample queries all nodes concurrently. previous may be nil.
func (monitor *monitor) takeSample(ctx context.Context, previous *networkSample) *networkSample {
	membership, timestamp := monitor.runtime.Endpoint.Membership(), proof.NewTimestamp(monitor.runtime.Now())
	members := slices.Collect(membership.Nodes())
	sample := &networkSample{monitor.runtime.GetStatus(), timestamp, nil, map[proof.NodeID][]node.LatencyBucket{}, []latencyPoint{}}
	sample.nodes = transport.QueryPeers(members, func(member proof.Node) nodeSample {
		status, err := monitor.runtime.FetchPeerStatus(ctx, member)
		party, _ := membership.FindParty(member.Party)
		return nodeSample{status, member.Name, member.Role, party.Name, err == nil}
	})
	for index, member := range members {
		sample.histograms[member.ID], sample.nodes[index].CommitLatency = sample.nodes[index].CommitLatency, nil
	}
	if previous != nil {
		increase := histogram{}
		for id, buckets := range sample.histograms {
			increase.addIncrease(previous.histograms[id], buckets)
		}
		retained := previous.latency[max(0, len(previous.latency)+1-maxLatencyPointCount):]
		sample.latency = append(slices.Clip(retained), latencyPoint{timestamp, increase.estimateQuantile(0.5), increase.estimateQuantile(0.99)})
	}
	return sample
}
