package cluster

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

const (
	proxyReadSize = 64 << 10
	// proxyQueueLength bounds the chunks in flight in one direction of one connection.
	proxyQueueLength = 512
	// proxyConnectTimeout is how long a new connection waits for a partition to heal.
	proxyConnectTimeout = 10 * time.Second
)

// route is one direction of the traffic between two nodes, whichever of them dialed.
type route struct{ source, destination string }

func (r route) reverse() route { return route{r.destination, r.source} }

// Network is a set of TCP proxies that delay, limit or block the traffic between nodes.
//
// A blocked route holds its bytes and its end of stream, and delivers them when it heals, as TCP
// retransmission does. Neither side gets an error, so nodes must detect a partition by timeout.
type Network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.RWMutex
	// blocked maps each blocked route to a channel that is closed when it heals.
	blocked map[route]chan struct{}
	delays  map[route]time.Duration
	// links has the link of each node that has one.
	links map[string]*sharedLink
}

func newNetwork() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, blocked: map[route]chan struct{}{}, delays: map[route]time.Duration{}, links: map[string]*sharedLink{}}
}

func (n *Network) close() {
	n.cancel()
	n.goroutines.Wait()
}

func (n *Network) updateRoutes(sources, destinations []string, update func(route)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, source := range sources {
		for _, destination := range destinations {
			update(route{source, destination})
		}
	}
}

// PartitionOneWay blocks what sources send to destinations, in addition to earlier partitions.
func (n *Network) PartitionOneWay(sources, destinations []string) {
	n.updateRoutes(sources, destinations, func(r route) {
		if n.blocked[r] == nil {
			n.blocked[r] = make(chan struct{})
		}
	})
}

// Partition blocks both directions between two sets of nodes, in addition to earlier partitions.
func (n *Network) Partition(left, right []string) {
	n.PartitionOneWay(left, right)
	n.PartitionOneWay(right, left)
}

// Heal ends all partitions. Added round-trip times stay.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, healed := range n.blocked {
		close(healed)
	}
	clear(n.blocked)
}

// SetRoundTrip sets the round-trip time that is added between two sets of nodes.
func (n *Network) SetRoundTrip(left, right []string, roundTrip time.Duration) {
	n.updateRoutes(left, right, func(r route) {
		n.delays[r], n.delays[r.reverse()] = roundTrip/2, roundTrip/2
	})
}

func (n *Network) getConditions(r route) (delay time.Duration, healed <-chan struct{}) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.delays[r], n.blocked[r]
}

// waitUntilOpen reports whether r is unblocked before ctx ends.
func (n *Network) waitUntilOpen(ctx context.Context, r route) bool {
	for {
		_, healed := n.getConditions(r)
		if healed == nil {
			return true
		}
		select {
		case <-healed:
		case <-ctx.Done():
			return false
		}
	}
}

// addProxy forwards connections on listenAddress to targetAddress and returns the bound address.
func (n *Network) addProxy(r route, listenAddress, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return "", err
	}
	n.goroutines.Go(func() {
		<-n.ctx.Done()
		listener.Close()
	})
	n.goroutines.Go(func() {
		for n.ctx.Err() == nil {
			if client, err := listener.Accept(); err == nil {
				n.goroutines.Go(func() { n.serveConnection(r, client, targetAddress) })
			} else {
				time.Sleep(pollInterval) // Out of file descriptors, or closed.
			}
		}
	})
	return listener.Addr().String(), nil
}

func (n *Network) serveConnection(r route, client net.Conn, targetAddress string) {
	defer client.Close()
	ctx, cancel := context.WithTimeout(n.ctx, proxyConnectTimeout)
	defer cancel()
	// A link that is down would otherwise hold both sockets of every redial until it is up.
	for _, direction := range n.listLinkDirections(r) {
		direction.waitForBytes(ctx, 0)
	}
	if !n.waitUntilOpen(ctx, r) || ctx.Err() != nil {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer context.AfterFunc(n.ctx, func() {
		client.Close()
		server.Close()
	})()
	var directions sync.WaitGroup
	directions.Go(func() { n.forwardBytes(r, client, server) })
	n.forwardBytes(r.reverse(), server, client)
	directions.Wait()
}

// forwardBytes copies source to destination, and closes destination at the end of source.
func (n *Network) forwardBytes(r route, source, destination net.Conn) {
	type chunk struct {
		data         []byte
		deliveryTime time.Time
	}
	queue := make(chan chunk, proxyQueueLength)
	go func() {
		defer close(queue)
		buffer := make([]byte, 2048)
		for {
			size, err := source.Read(buffer)
			// The last chunk may be empty: it delays the end of the stream.
			queue <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(n.drawDelay(r, size))}
			if err != nil {
				return
			}
			if size == len(buffer) && size < proxyReadSize {
				buffer = make([]byte, proxyReadSize) // Most links carry only gossip and never need it.
			}
		}
	}()
	var err error
	for next := range queue {
		// The opposite direction notices a failed destination and closes source.
		if delay := time.Until(next.deliveryTime); err == nil && delay > 0 {
			err = notify.Sleep(n.ctx, delay)
		}
		if err == nil {
			err = n.deliverBytes(r, next.data, destination)
		}
	}
	destination.Close()
}

// drawDelay returns the time that byteCount bytes take on r, without the wait for a limited link.
func (n *Network) drawDelay(r route, byteCount int) time.Duration {
	delay, _ := n.getConditions(r)
	retransmissionCount := 0
	for _, direction := range n.listLinkDirections(r) {
		link := direction.getLink()
		delay += link.RoundTrip / 2
		retransmissionCount += link.drawRetransmissionCount(byteCount)
	}
	return delay + 2*delay*time.Duration(retransmissionCount)
}

// deliverBytes writes data to destination as fast as the partitions and links of r allow.
func (n *Network) deliverBytes(r route, data []byte, destination net.Conn) error {
	for directions := n.listLinkDirections(r); n.waitUntilOpen(n.ctx, r); {
		size := len(data)
		if len(directions) > 0 {
			size = min(size, linkChunkBytes)
		}
		for _, direction := range directions {
			direction.waitForBytes(n.ctx, size)
		}
		if _, err := destination.Write(data[:size]); err != nil || size == len(data) {
			return err
		}
		data = data[size:]
	}
	return n.ctx.Err()
}
