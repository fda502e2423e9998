package cluster

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

const (
	// linkChunkBytes is the unit in which the connections of a limited link take turns.
	linkChunkBytes = 4 << 10
	// linkBurstDuration is the unused time that a link may make up for, because a sleep overshoots.
	linkBurstDuration = 5 * time.Millisecond
	// downLinkPollInterval is long, because the redials of a party leave thousands of connections waiting.
	downLinkPollInterval = 50 * time.Millisecond
	packetBytes          = 1448
	maxLossPercent       = 50
)

// Link is the connection of a set of nodes to all other nodes. The zero value delays nothing.
type Link struct {
	// RoundTrip is added to that of each route across the link.
	RoundTrip time.Duration
	// MbitPerSecond limits each direction, for all connections together. 0 is no limit.
	MbitPerSecond float64
	// LossPercent is the share of packets that arrive one round trip late and delay the bytes behind them, as after a
	// retransmission. No congestion window shrinks.
	LossPercent float64
	// The link carries DipMbitPerSecond, which may be 0, for DipDuration. A dip starts after each DipInterval.
	DipMbitPerSecond         float64
	DipDuration, DipInterval time.Duration
	// IsDown holds all bytes.
	IsDown bool
}

// ParsePartyLink parses a value such as "party2,round-trip=200ms,mbit=20".
func ParsePartyLink(text string) (party string, link Link, err error) {
	durations := map[string]*time.Duration{"round-trip": &link.RoundTrip, "dip": &link.DipDuration, "dip-interval": &link.DipInterval}
	numbers := map[string]*float64{"mbit": &link.MbitPerSecond, "dip-mbit": &link.DipMbitPerSecond, "loss-percent": &link.LossPercent}
	settings := strings.Split(text, ",")
	for _, setting := range settings[1:] {
		switch name, value, _ := strings.Cut(setting, "="); {
		case durations[name] != nil:
			*durations[name], err = time.ParseDuration(value)
		case numbers[name] != nil:
			*numbers[name], err = strconv.ParseFloat(value, 64)
		default:
			err = fmt.Errorf("setting=%q, expected round-trip, mbit, loss-percent, dip, dip-interval or dip-mbit", name)
		}
		if err != nil {
			return "", Link{}, err
		}
	}
	return settings[0], link, link.validate()
}

func (link Link) validate() error {
	isRate := func(mbit float64) bool { return mbit == 0 || mbit >= 0.001 && mbit <= 1e6 }
	switch {
	case link.RoundTrip < 0:
		return fmt.Errorf("round-trip=%v must not be negative", link.RoundTrip)
	case !isRate(link.MbitPerSecond) || !isRate(link.DipMbitPerSecond):
		return fmt.Errorf("mbit=%v and dip-mbit=%v, expected 0 or 0.001 to 1000000", link.MbitPerSecond, link.DipMbitPerSecond)
	case !(link.LossPercent >= 0 && link.LossPercent <= maxLossPercent):
		return fmt.Errorf("loss-percent=%v, expected 0 to %d", link.LossPercent, maxLossPercent)
	case link.DipDuration == 0 && link.DipInterval == 0 && link.DipMbitPerSecond == 0:
	case link.DipDuration <= 0 || link.DipInterval <= link.DipDuration:
		return fmt.Errorf("dip=%v and dip-interval=%v, expected a positive dip that is shorter than dip-interval", link.DipDuration, link.DipInterval)
	}
	return nil
}

// getByteRate returns the bytes per second at elapsed after the link was set.
func (link Link) getByteRate(elapsed time.Duration) float64 {
	const bytesPerMbit = 1e6 / 8
	switch {
	case link.IsDown:
		return 0
	case link.DipDuration > 0 && elapsed >= link.DipInterval && elapsed%link.DipInterval < link.DipDuration:
		return link.DipMbitPerSecond * bytesPerMbit
	case link.MbitPerSecond == 0:
		return math.Inf(1)
	}
	return link.MbitPerSecond * bytesPerMbit
}

// drawRetransmissionCount returns how often the packet of byteCount bytes that is lost most often is sent again.
func (link Link) drawRetransmissionCount(byteCount int) (maxCount int) {
	for ; byteCount > 0 && link.LossPercent > 0; byteCount -= packetBytes {
		count := 0
		for 100*rand.Float64() < link.LossPercent {
			count++
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// linkDirection is one direction of a Link.
type linkDirection struct {
	mutex     sync.Mutex
	link      Link
	startTime time.Time
	// idleTime is when the link will have carried all reserved bytes.
	idleTime  time.Time
	byteCount int64
}

func (direction *linkDirection) setLink(link Link) {
	direction.mutex.Lock()
	defer direction.mutex.Unlock()
	direction.link, direction.startTime = link, time.Now()
}

func (direction *linkDirection) getLink() Link {
	direction.mutex.Lock()
	defer direction.mutex.Unlock()
	return direction.link
}

// reserveBytes returns when the link will have carried byteCount more bytes. It reserves nothing while the rate is 0.
func (direction *linkDirection) reserveBytes(byteCount int, now time.Time) (end time.Time, isReserved bool) {
	direction.mutex.Lock()
	defer direction.mutex.Unlock()
	rate := direction.link.getByteRate(now.Sub(direction.startTime))
	if rate == 0 {
		return now.Add(downLinkPollInterval), false
	}
	if earliest := now.Add(-linkBurstDuration); direction.idleTime.Before(earliest) {
		direction.idleTime = earliest
	}
	direction.idleTime = direction.idleTime.Add(time.Duration(float64(byteCount) / rate * float64(time.Second)))
	direction.byteCount += int64(byteCount)
	return direction.idleTime, true
}

// waitForBytes returns once the link has carried byteCount bytes, or ctx ends.
func (direction *linkDirection) waitForBytes(ctx context.Context, byteCount int) {
	for {
		end, isReserved := direction.reserveBytes(byteCount, time.Now())
		if delay := time.Until(end); delay > 0 && notify.Sleep(ctx, delay) != nil || isReserved {
			return
		}
	}
}

// sharedLink is the state of one Link for all its nodes.
type sharedLink struct{ inbound, outbound linkDirection }

// SetLink puts nodes behind one link, or changes that of the first of them for all who share it. Its dips count from now.
func (n *Network) SetLink(nodes []string, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	shared := n.links[nodes[0]]
	if shared == nil {
		shared = &sharedLink{}
	}
	for _, name := range nodes {
		n.links[name] = shared
	}
	shared.inbound.setLink(link)
	shared.outbound.setLink(link)
}

// CountInboundBytes returns the bytes that the link of node has carried toward its nodes, or 0 without a link.
func (n *Network) CountInboundBytes(node string) int64 {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	shared := n.links[node]
	if shared == nil {
		return 0
	}
	shared.inbound.mutex.Lock()
	defer shared.inbound.mutex.Unlock()
	return shared.inbound.byteCount
}

// listLinkDirections returns the links that r crosses.
func (n *Network) listLinkDirections(r route) (directions []*linkDirection) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	source, destination := n.links[r.source], n.links[r.destination]
	if source != nil && source != destination {
		directions = append(directions, &source.outbound)
	}
	if destination != nil && source != destination {
		directions = append(directions, &destination.inbound)
	}
	return directions
}
