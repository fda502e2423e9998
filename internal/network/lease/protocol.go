// Package lease schedules the transactions of all nodes around contended rows, so that they wait instead of
// aborting each other. The log leader runs the server, in memory.
//
// A read-modify-write takes an exclusive lease, from a queue that is fair among parties. Blind and deferred writes
// never conflict with each other, so the leader orders them together in periodic write slots, and readers commit in between.
// A claim, for SKIP LOCKED or NOWAIT, takes only free rows. Leases are the only locks that other nodes see.
//
// All are advisory: replay never sees them, so a lost, expired or ignored lease or slot costs an abort at most.
package lease

import (
	"context"
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	serviceName = "lease/2"
	// HoldTimeout is how long a holder that is slow, dead or deadlocked can keep a waiter from a lease.
	HoldTimeout = 500 * time.Millisecond
	// ClaimTimeout is how long one party can keep a lease from the requests that do not wait, and how long
	// a silent node can keep it from those of its own party.
	ClaimTimeout      = 30 * time.Second
	heartbeatInterval = ClaimTimeout / 6
	// MaxRequestSize is the most IDs in one request.
	MaxRequestSize = 256
	// AllOrNone is the count of a claim that needs all of its rows. A server of format version 3 grants the free ones.
	AllOrNone = MaxRequestSize + 1
	// maxLeasesPerNode bounds the leases that one node holds or waits for.
	maxLeasesPerNode = 4096
)

// ID is a hash of a row, or of one of its columns. A collision only makes two of them share a queue.
type ID uint64

type messageKind byte

const (
	// kindAcquire waits for all of ids, which are ascending.
	kindAcquire messageKind = iota + 1
	// kindTryAcquire takes the first count of ids that are free and were not written above height.
	kindTryAcquire
	// kindReleaseWhenOrdered releases a request as soon as the server's ledger has the transaction, which
	// is one round trip before its origin could send kindRelease.
	kindReleaseWhenOrdered
	// kindRelease ends a request. Its height is that of the holder's write, or 0.
	kindRelease
	// kindGrant answers a request with the ids that it holds. Its height is that of the earlier holders' newest
	// write.
	kindGrant
	// kindSlot says that a write slot ended at height, and that the next follows after duration.
	kindSlot
	// kindExposure reports the duration from a read of a contended column to the commit, at the sender.
	kindExposure
	// kindHeartbeat shows that the sender is running.
	kindHeartbeat
	// Nodes of format version 3 use the next four kinds to poll for locks. The server ignores them.
)

// The values of count in a kindGrant, besides 0.
const (
	// grantAfterWait means that the request had to wait for another node.
	grantAfterWait = 1
	// grantRefused means that a kindTryAcquire would exceed maxLeasesPerNode.
	grantRefused = 2
)

type message struct {
	kind            messageKind
	requestID       uint64
	ids             []ID
	count           uint64
	height          proof.Height
	duration        time.Duration
	transactionHash *proof.Hash // for kindReleaseWhenOrdered
}

func (m *message) appendPayload(buffer []byte) []byte {
	for _, number := range [...]uint64{m.requestID, m.count, uint64(m.height), uint64(m.duration), uint64(len(m.ids))} {
		buffer = canon.AppendUvarint(buffer, number)
	}
	for _, id := range m.ids {
		buffer = canon.AppendUvarint(buffer, id)
	}
	if m.kind == kindReleaseWhenOrdered {
		buffer = append(buffer, m.transactionHash[:]...)
	}
	return buffer
}

func decodeMessage(kind byte, payload []byte) (*message, error) {
	reader := canon.NewReader(payload)
	m := &message{
		kind: messageKind(kind), requestID: reader.ReadUvarint(), count: reader.ReadUvarint(),
		height: proof.Height(reader.ReadUvarint()), duration: time.Duration(reader.ReadUvarint()),
	}
	idCount := reader.ReadUvarint()
	if idCount > MaxRequestSize {
		reader.Failf("%d lease IDs exceed the limit of %d", idCount, MaxRequestSize)
	}
	for ; idCount > 0 && reader.Err() == nil; idCount-- {
		m.ids = append(m.ids, ID(reader.ReadUvarint()))
	}
	if m.kind == kindReleaseWhenOrdered {
		m.transactionHash = new(proof.ReadHash(&reader))
	}
	return m, reader.Finish()
}

// link exchanges messages over a connection without blocking the sender.
type link struct {
	conn   *transport.Conn
	outbox chan *message
}

func newLink(conn *transport.Conn) *link {
	return &link{conn: conn, outbox: make(chan *message, 2*maxLeasesPerNode)}
}

// send queues m. If the peer has stopped reading, it closes the connection, which ends its leases.
func (l *link) send(m *message) {
	select {
	case l.outbox <- m:
	default:
		l.conn.Close()
	}
}

// run passes each received message to handle until the connection fails.
func (l *link) run(ctx context.Context, handle func(*message)) error {
	ctx, cancel := context.WithCancel(ctx)
	writeErr := make(chan error, 1)
	go func() { writeErr <- l.writeMessages(ctx) }()
	readErr := l.readMessages(handle)
	cancel()
	l.conn.Close()
	return errors.Join(readErr, <-writeErr)
}

func (l *link) readMessages(handle func(*message)) error {
	for {
		kind, payload, err := l.conn.Receive(0)
		if err != nil {
			return err
		}
		m, err := decodeMessage(kind, payload)
		if err != nil {
			return err
		}
		handle(m)
	}
}

func (l *link) writeMessages(ctx context.Context) (err error) {
	var payload []byte
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case m := <-l.outbox:
			payload = m.appendPayload(payload[:0])
			if err = l.conn.Buffer(byte(m.kind), payload); err == nil && len(l.outbox) == 0 {
				err = l.conn.Flush()
			}
		}
	}
	return err
}
