package lease

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/transport"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// After these waits a writer proceeds without a lease. The exclusive one allows a full round of
	// several waiters per party at wide-area round trips.
	exclusiveWaitTimeout = 30 * time.Second
	sharedWaitTimeout    = 2 * holdTimeout
	leaderPollInterval   = 250 * time.Millisecond
)

// Client acquires leases for one replica node. It is safe for concurrent use.
type Client struct {
	endpoint  *transport.Endpoint
	getLeader func() (proof.Node, bool)
	// hasAnnouncedRows lets the commit path skip the mutex in the usual case.
	hasAnnouncedRows atomic.Bool

	mutex         sync.Mutex
	link          *link // nil while disconnected
	lastRequestID uint64
	// waiters receive the height of their grant, and are closed when the connection ends.
	waiters map[uint64]chan proof.Height
	// conflictTimes and announcementTimes hold the newest such event of each row.
	conflictTimes     map[RowID]time.Time
	announcementTimes map[RowID]time.Time
}

// NewClient returns a Client that uses the log node which getLeader names.
func NewClient(endpoint *transport.Endpoint, getLeader func() (proof.Node, bool)) *Client {
	return &Client{
		endpoint: endpoint, getLeader: getLeader, waiters: map[uint64]chan proof.Height{},
		conflictTimes: map[RowID]time.Time{}, announcementTimes: map[RowID]time.Time{},
	}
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
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			client.forgetExpiredRows(now)
		}
		if current, found := client.getLeader(); found != hasLeader || current.ID != leader.ID {
			return
		}
	}
}

func (client *Client) forgetExpiredRows(now time.Time) {
	isExpired := func(_ RowID, eventTime time.Time) bool { return now.Sub(eventTime) > contentionLifetime }
	client.mutex.Lock()
	defer client.mutex.Unlock()
	maps.DeleteFunc(client.conflictTimes, isExpired)
	maps.DeleteFunc(client.announcementTimes, isExpired)
	client.hasAnnouncedRows.Store(len(client.announcementTimes) > 0)
}

func (client *Client) serveConnection(ctx context.Context, conn *transport.Conn) error {
	serverLink := newLink(conn)
	client.setLink(serverLink)
	defer client.setLink(nil)
	return serverLink.run(ctx, func(m message) {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		if waiter := client.waiters[m.requestID]; waiter != nil && m.kind == kindGrant {
			delete(client.waiters, m.requestID)
			waiter <- m.height
		} else if m.kind == kindAnnounce {
			recordEvent(client.announcementTimes, m.row)
			client.hasAnnouncedRows.Store(true)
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

func recordEvent(eventTimes map[RowID]time.Time, row RowID) {
	if _, exists := eventTimes[row]; exists || len(eventTimes) < maxContendedRows {
		eventTimes[row] = time.Now()
	}
}

// ObserveConflict reports that a write of row has just aborted a transaction of any party.
func (client *Client) ObserveConflict(row RowID) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	recordEvent(client.conflictTimes, row)
}

// HasAnnouncedRows is false if AcquireShared would return nil for every row.
func (client *Client) HasAnnouncedRows() bool { return client.hasAnnouncedRows.Load() }

// AcquireExclusive waits for the lease that a read-modify-write of row needs. It returns nil if the
// row is not contended, the leader is unreachable, the wait times out or ctx ends.
func (client *Client) AcquireExclusive(ctx context.Context, row RowID) *Lease {
	return client.acquire(ctx, row, kindAcquireExclusive, exclusiveWaitTimeout)
}

// AcquireShared is AcquireExclusive for a write that does not depend on a read of row.
func (client *Client) AcquireShared(ctx context.Context, row RowID) *Lease {
	return client.acquire(ctx, row, kindAcquireShared, sharedWaitTimeout)
}

func (client *Client) acquire(ctx context.Context, row RowID, kind messageKind, timeout time.Duration) *Lease {
	lease, granted := client.sendRequest(row, kind)
	if lease == nil {
		return nil
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case height, isGranted := <-granted:
		if isGranted {
			lease.WriteHeight = height
			return lease
		}
	case <-ctx.Done():
	case <-timer.C:
	}
	client.mutex.Lock()
	delete(client.waiters, lease.requestID)
	client.mutex.Unlock()
	lease.Release()
	return nil
}

func (client *Client) sendRequest(row RowID, kind messageKind) (*Lease, <-chan proof.Height) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	_, isContended := client.announcementTimes[row]
	if _, hasConflict := client.conflictTimes[row]; hasConflict && kind == kindAcquireExclusive {
		kind, isContended = kindAcquireAfterConflict, true
	}
	if !isContended || client.link == nil {
		return nil, nil
	}
	client.lastRequestID++
	granted := make(chan proof.Height, 1)
	client.waiters[client.lastRequestID] = granted
	client.link.send(message{kind: kind, requestID: client.lastRequestID, row: row})
	return &Lease{Row: row, link: client.link, requestID: client.lastRequestID}, granted
}

// Lease is a granted lease. Only its holder may call its methods.
type Lease struct {
	Row RowID
	// WriteHeight is the height that the holder must apply to see the earlier holders' writes.
	WriteHeight proof.Height

	link      *link // nil once released
	requestID uint64
}

// ReleaseWhenOrdered lets the server pass the lease on as soon as the transaction is in a batch. Call
// it before submitting the transaction, and still release the lease afterwards.
func (lease *Lease) ReleaseWhenOrdered(transactionHash proof.Hash) {
	if lease.link != nil {
		lease.link.send(message{kind: kindReleaseWhenOrdered, requestID: lease.requestID, transactionHash: &transactionHash})
	}
}

// ReleaseAfterWrite ends the lease of a holder whose transaction is at height. Further calls do nothing.
func (lease *Lease) ReleaseAfterWrite(height proof.Height) {
	if lease.link != nil {
		lease.link.send(message{kind: kindRelease, requestID: lease.requestID, height: height})
		lease.link = nil
	}
}

// Release ends the lease of a holder that wrote nothing. Further calls do nothing.
func (lease *Lease) Release() { lease.ReleaseAfterWrite(0) }
