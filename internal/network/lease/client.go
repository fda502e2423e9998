package lease

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	leaderPollInterval = 250 * time.Millisecond
	// leaderLossTimeout is how long the client keeps its connection while it knows no leader. A node that resumes from a
	// pause briefly knows none, and the server forgets its leases when the connection ends.
	leaderLossTimeout = 2 * time.Second
)

// ErrDisconnected means that the client has no connection to the leader. The caller proceeds without a lease.
var ErrDisconnected = errors.New("no connection to the lease server")

// ErrTooManyLeases means that the server refused free leases because of its limit per node.
var ErrTooManyLeases = fmt.Errorf("the transactions of one node can lock at most %d rows", maxLeasesPerNode)

// Client acquires leases for one replica node. It is safe for concurrent use.
type Client struct {
	endpoint  *transport.Endpoint
	getLeader func() (proof.Node, bool)
	lastSlot  atomic.Pointer[Slot]

	mutex         sync.Mutex
	link          *link // nil while disconnected
	lastRequestID uint64
	// waiters receive their grant, and are closed when the connection ends.
	waiters map[uint64]chan *message
}

// Slot is a write slot that has ended.
type Slot struct {
	// Height includes the slot's writes.
	Height proof.Height
	// EndTime is when this node learned of the slot. It learns of the next one no earlier than Period later.
	EndTime time.Time
	Period  time.Duration
	// Superseded is closed when the next slot has ended.
	Superseded chan struct{}
}

// NewClient returns a Client that uses the log node which getLeader names.
func NewClient(endpoint *transport.Endpoint, getLeader func() (proof.Node, bool)) *Client {
	return &Client{endpoint: endpoint, getLeader: getLeader, waiters: map[uint64]chan *message{}}
}

// Run keeps the client connected to the current leader until ctx ends.
func (client *Client) Run(ctx context.Context) error {
	ticker := time.NewTicker(leaderPollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		client.runUntilLeaderChanges(ctx, ticker.C)
	}
	return nil
}

func (client *Client) runUntilLeaderChanges(ctx context.Context, ticks <-chan time.Time) {
	var connector sync.WaitGroup
	defer connector.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leader, hasLeader := client.getLeader()
	if hasLeader {
		connector.Go(func() { client.endpoint.Maintain(ctx, leader, serviceName, client.serveConnection) })
	}
	var lossTime time.Time
	for heartbeats := time.Tick(heartbeatInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-heartbeats:
			client.sendIfConnected(&message{kind: kindHeartbeat})
		case <-ticks:
		}
		switch current, found := client.getLeader(); {
		case found == hasLeader && current.ID == leader.ID:
			lossTime = time.Time{}
		case !found && lossTime.IsZero():
			lossTime = time.Now()
		case found || time.Since(lossTime) > leaderLossTimeout:
			return
		}
	}
}

func (client *Client) serveConnection(ctx context.Context, conn *transport.Conn) error {
	serverLink := newLink(conn)
	client.setLink(serverLink)
	defer client.setLink(nil)
	return serverLink.run(ctx, func(m *message) {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		if waiter := client.waiters[m.requestID]; waiter != nil && m.kind == kindGrant {
			delete(client.waiters, m.requestID)
			waiter <- m
		} else if m.kind == kindSlot {
			previous := client.lastSlot.Swap(&Slot{Height: m.height, EndTime: time.Now(), Period: min(m.duration, MaxSlotPeriod), Superseded: make(chan struct{})})
			if previous != nil {
				close(previous.Superseded)
			}
		}
	})
}

func (client *Client) setLink(serverLink *link) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.link = serverLink
	for _, waiter := range client.waiters {
		close(waiter)
	}
	clear(client.waiters)
}

// GetLastSlot returns nil before the first slot. Slots occur only while there are writes for them.
func (client *Client) GetLastSlot() *Slot { return client.lastSlot.Load() }

// ReportExposure tells the server how long this node's readers of contended columns need until their commit.
func (client *Client) ReportExposure(exposure time.Duration) {
	client.sendIfConnected(&message{kind: kindExposure, duration: exposure})
}

func (client *Client) sendIfConnected(m *message) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.link != nil {
		client.link.send(m)
	}
}

// Acquire waits for all of ids. The error is ErrDisconnected or that of ctx.
func (client *Client) Acquire(ctx context.Context, ids []ID) (*Lease, error) {
	return client.waitForGrant(ctx, &message{kind: kindAcquire, ids: ids})
}

// TryAcquire takes the first count of ids that are free and whose holders have written nothing above height.
// count can be AllOrNone. The error is ErrTooManyLeases or one of Acquire.
func (client *Client) TryAcquire(ctx context.Context, ids []ID, count int, height proof.Height) (*Lease, error) {
	return client.waitForGrant(ctx, &message{kind: kindTryAcquire, ids: ids, count: uint64(count), height: height})
}

func (client *Client) waitForGrant(ctx context.Context, request *message) (*Lease, error) {
	request.ids = request.ids[:min(len(request.ids), MaxRequestSize)]
	lease, granted := client.sendRequest(request)
	if lease == nil {
		return nil, ErrDisconnected
	}
	select {
	case grant := <-granted:
		if grant == nil {
			return nil, ErrDisconnected
		} else if grant.count == grantRefused {
			return nil, ErrTooManyLeases
		}
		lease.IDs, lease.WriteHeight, lease.HasWaited = grant.ids, grant.height, grant.count == grantAfterWait
		return lease, nil
	case <-ctx.Done():
	}
	client.mutex.Lock()
	delete(client.waiters, lease.requestID)
	client.mutex.Unlock()
	lease.Release(0)
	return nil, ctx.Err()
}

func (client *Client) sendRequest(request *message) (*Lease, <-chan *message) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.link == nil {
		return nil, nil
	}
	client.lastRequestID++
	request.requestID = client.lastRequestID
	granted := make(chan *message, 1)
	client.waiters[request.requestID] = granted
	client.link.send(request)
	return &Lease{link: client.link, requestID: request.requestID}, granted
}

// Lease is a granted request. Only its holder may call its methods.
type Lease struct {
	IDs []ID
	// WriteHeight is the height that the holder must apply to see the earlier holders' writes.
	WriteHeight proof.Height
	// HasWaited says that another node held or awaited one of the leases.
	HasWaited bool

	link      *link // nil once released
	requestID uint64
}

// ReleaseWhenOrdered lets the server pass the lease on as soon as the transaction is in a batch. Call
// it before submitting the transaction, and still release the lease afterwards.
func (lease *Lease) ReleaseWhenOrdered(transactionHash proof.Hash) {
	if lease.link != nil {
		lease.link.send(&message{kind: kindReleaseWhenOrdered, requestID: lease.requestID, transactionHash: &transactionHash})
	}
}

// Release ends the lease. writeHeight is that of the holder's transaction, or 0. Further calls do nothing.
func (lease *Lease) Release(writeHeight proof.Height) {
	if lease.link != nil {
		lease.link.send(&message{kind: kindRelease, requestID: lease.requestID, height: writeHeight})
		lease.link = nil
	}
}
