// Package memnet is a TCP network in memory, whose goroutines block only on channels and timers, as testing/synctest requires.
//
// Like TCP, it loses and reorders no byte of a connection. A partition holds the bytes and the end of the stream until it
// heals, and neither side gets an error. All hosts share one address space, so each listener needs its own port.
package memnet

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// maxRetransmissionDelay bounds the time from the end of a partition until a connection resumes.
const maxRetransmissionDelay = 200 * time.Millisecond

// Network is safe for concurrent use. Hosts are created when they are first named.
type Network struct {
	getLatency func(source, destination string) time.Duration

	// mutex guards the state of the network, and of all its hosts, stacks, listeners and connections.
	mutex     sync.Mutex
	random    *rand.Rand
	hosts     map[string]*host
	routes    map[[2]*host]*route
	listeners map[string]*listener
	// owners holds the host that last listened on each address.
	owners map[string]*host
	// conns holds the open connection ends in the order of their creation.
	conns []*conn
}

type host struct {
	name string
	ip   net.IP
	// isSilent blocks all traffic to and from the host.
	isSilent bool
	// bytesPerSecond limits ingress and egress separately, unless it is 0.
	bytesPerSecond int
	// The link has transmitted all accepted bytes at these times.
	ingressIdleTime, egressIdleTime time.Time
}

// route is one direction of the traffic between two hosts, whichever of them dialed.
type route struct {
	source, destination *host
	latency, addedDelay time.Duration
	isPartitioned       bool
	// blockStart is zero while the route is open. Segments that were due before it have arrived.
	blockStart time.Time
}

// New returns a network in which a segment takes getLatency, and up to a quarter more.
func New(random *rand.Rand, getLatency func(source, destination string) time.Duration) *Network {
	return &Network{
		getLatency: getLatency, random: random,
		hosts: map[string]*host{}, routes: map[[2]*host]*route{}, listeners: map[string]*listener{}, owners: map[string]*host{},
	}
}

func (network *Network) getHost(name string) *host {
	if network.hosts[name] == nil {
		number := len(network.hosts) + 1
		network.hosts[name] = &host{name: name, ip: net.IPv4(10, 0, byte(number>>8), byte(number))}
	}
	return network.hosts[name]
}

func (network *Network) getRoute(source, destination *host) *route {
	key := [2]*host{source, destination}
	if network.routes[key] == nil {
		network.routes[key] = &route{source: source, destination: destination, latency: network.getLatency(source.name, destination.name)}
		network.routes[key].updateBlock()
	}
	return network.routes[key]
}

func (r *route) isBlocked() bool {
	return r.isPartitioned || r.source.isSilent || r.destination.isSilent
}

func (r *route) updateBlock() {
	if !r.isBlocked() {
		r.blockStart = time.Time{}
	} else if r.blockStart.IsZero() {
		r.blockStart = time.Now()
	}
}

func (network *Network) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(network.random.Int64N(int64(limit) + 1))
}

// changeConditions runs change under the mutex, and resumes the connections that it unblocks.
func (network *Network) changeConditions(change func()) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	change()
	for _, c := range network.conns {
		if r := c.input.route; !r.blockStart.IsZero() && !r.isBlocked() {
			c.input.resumeTime = time.Now().Add(network.drawDuration(maxRetransmissionDelay))
			wake(c.input.readable)
		}
	}
	for _, r := range network.routes {
		r.updateBlock()
	}
}

func (network *Network) changeRoutes(sources, destinations []string, change func(*route)) {
	network.changeConditions(func() {
		for _, source := range sources {
			for _, destination := range destinations {
				change(network.getRoute(network.getHost(source), network.getHost(destination)))
			}
		}
	})
}

// PartitionOneWay blocks what sources send to destinations, in addition to earlier partitions.
func (network *Network) PartitionOneWay(sources, destinations []string) {
	network.changeRoutes(sources, destinations, func(r *route) { r.isPartitioned = true })
}

// Heal ends all partitions.
func (network *Network) Heal() {
	network.changeConditions(func() {
		for _, r := range network.routes {
			r.isPartitioned = false
		}
	})
}

// SetRoundTrip sets the round-trip time that is added between two sets of hosts.
func (network *Network) SetRoundTrip(left, right []string, roundTrip time.Duration) {
	setDelay := func(r *route) { r.addedDelay = roundTrip / 2 }
	network.changeRoutes(left, right, setDelay)
	network.changeRoutes(right, left, setDelay)
}

// SetSilent selects whether a host sends and receives nothing, as one without power.
func (network *Network) SetSilent(name string, isSilent bool) {
	network.changeConditions(func() { network.getHost(name).isSilent = isSilent })
}

// SetBandwidth limits each direction of a host's link, which its connections share in the order of their writes. 0 removes the limit.
func (network *Network) SetBandwidth(name string, bytesPerSecond int) {
	network.changeConditions(func() { network.getHost(name).bytesPerSecond = bytesPerSecond })
}

// drawConns returns each open connection end at one of names, to a host in peerNames, with the probability share.
func (network *Network) drawConns(names, peerNames []string, share float64) []*conn {
	return slices.DeleteFunc(slices.Clone(network.conns), func(c *conn) bool {
		r := c.input.route
		return !slices.Contains(names, r.destination.name) || !slices.Contains(peerNames, r.source.name) || network.random.Float64() >= share
	})
}

// StallConnections stops a share of the open connections between two sets of hosts until resume is called. New connections work.
func (network *Network) StallConnections(left, right []string, share float64) (count int, resume func()) {
	var stalled []*conn
	addStalls := func(difference int) {
		for _, c := range stalled {
			for _, p := range []*pipe{c.input, c.output} {
				p.stallCount += difference
				wake(p.readable)
			}
		}
	}
	network.changeConditions(func() {
		stalled = network.drawConns(left, right, share)
		addStalls(1)
	})
	return len(stalled), func() { network.changeConditions(func() { addStalls(-1) }) }
}

// ResetConnections closes both ends of a share of the connections between two sets of hosts, which loses their bytes in flight.
func (network *Network) ResetConnections(left, right []string, share float64) (count int) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, c := range network.drawConns(left, right, share) {
		c.input.reset()
		c.output.reset()
		count++
	}
	return count
}
