package memnet

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

const (
	backlogLength = 1024
	// connectRetryInterval is TCP's initial retransmission timeout.
	connectRetryInterval = time.Second
)

// Stack implements tcp.Stack for one process.
type Stack struct {
	network  *Network
	host     *host
	isClosed bool
}

// NewStack returns the sockets of a new process on the named host.
func (network *Network) NewStack(hostName string) *Stack {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	return &Stack{network: network, host: network.getHost(hostName)}
}

// Close closes all sockets, as the end of a process does, and refuses new ones.
func (stack *Stack) Close() {
	network := stack.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	stack.isClosed = true
	for _, l := range network.listeners {
		if l.stack == stack {
			l.close()
		}
	}
	for _, c := range slices.Clone(network.conns) {
		if c.stack == stack {
			c.close()
		}
	}
}

func newOperationError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: err}
}

// Dial implements tcp.Stack. It takes a round trip, and waits while either direction is blocked.
func (stack *Stack) Dial(ctx context.Context, address string) (net.Conn, error) {
	for {
		roundTrip, isBlocked := stack.probePath(address)
		if isBlocked {
			roundTrip = connectRetryInterval
		}
		if err := notify.Sleep(ctx, roundTrip); err != nil {
			return nil, newOperationError("dial", err)
		}
		if !isBlocked {
			return stack.connect(address)
		}
	}
}

func (stack *Stack) probePath(address string) (roundTrip time.Duration, isBlocked bool) {
	network := stack.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	owner := network.owners[address]
	if owner == nil {
		owner = stack.host
	}
	forward, backward := network.getRoute(stack.host, owner), network.getRoute(owner, stack.host)
	return forward.latency + forward.addedDelay + backward.latency + backward.addedDelay, forward.isBlocked() || backward.isBlocked()
}

func (stack *Stack) connect(address string) (net.Conn, error) {
	network := stack.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	l := network.listeners[address]
	if stack.isClosed || l == nil || len(l.backlog) == backlogLength {
		return nil, newOperationError("dial", syscall.ECONNREFUSED)
	}
	forward, backward := newPipe(network.getRoute(stack.host, l.stack.host)), newPipe(network.getRoute(l.stack.host, stack.host))
	clientAddress := &net.TCPAddr{IP: stack.host.ip}
	client := &conn{stack: stack, input: backward, output: forward, localAddress: clientAddress, remoteAddress: l.address}
	server := &conn{stack: l.stack, input: forward, output: backward, localAddress: l.address, remoteAddress: clientAddress}
	network.conns = append(network.conns, client, server)
	l.backlog <- server
	return client, nil
}

// Listen implements tcp.Stack. address must be an IP address and a port.
func (stack *Stack) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, newOperationError("listen", err)
	}
	network := stack.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if stack.isClosed {
		return nil, newOperationError("listen", net.ErrClosed)
	} else if network.listeners[address] != nil {
		return nil, newOperationError("listen", syscall.EADDRINUSE)
	}
	l := &listener{stack: stack, address: net.TCPAddrFromAddrPort(parsed), backlog: make(chan *conn, backlogLength)}
	network.listeners[address], network.owners[address] = l, stack.host
	return l, nil
}

type listener struct {
	stack   *Stack
	address net.Addr
	backlog chan *conn
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if c, isOpen := <-l.backlog; isOpen {
		return c, nil
	}
	return nil, newOperationError("accept", net.ErrClosed)
}

func (l *listener) Close() error {
	l.stack.network.mutex.Lock()
	defer l.stack.network.mutex.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if listeners := l.stack.network.listeners; listeners[l.address.String()] == l {
		delete(listeners, l.address.String())
		close(l.backlog)
		for c := range l.backlog {
			c.close()
		}
	}
}
