// Package lease makes writers of a contended row wait in a queue that is fair among parties, instead
// of aborting each other.
//
// Leases are advisory: replay never sees them, so a lost, expired or ignored lease costs an abort at
// most. The log leader keeps the queues in memory. A read-modify-write takes an exclusive lease.
// Blind and deferred writes never conflict with each other, so they share one, and only on rows for
// which the server has announced exclusive use.
package lease

import (
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vinterhall/vinterdb/internal/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	serviceName = "lease/1"
	// holdTimeout ends a lease whose holder is slow, dead or deadlocked.
	holdTimeout = 500 * time.Millisecond
	// contentionLifetime is how long a conflict or an announcement marks a row as contended.
	contentionLifetime   = 30 * time.Second
	announcementInterval = 2 * time.Second
	// maxRequestsPerNode bounds the leases that one node holds or waits for.
	maxRequestsPerNode = 4096
	// maxContendedRows bounds the rows that the server or a client tracks.
	maxContendedRows = 1 << 16
)

// RowID is a hash of a table and a primary key. A collision only makes two rows share a queue.
type RowID uint64

// NewRowID returns the ID of the row with the encoded primary key.
func NewRowID(tableID table.ID, key []byte) RowID {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return RowID(xxhash.Sum64(key) + uint64(tableID)*oddMultiplier)
}

type messageKind byte

const (
	kindAcquireShared messageKind = iota + 1
	kindAcquireExclusive
	// kindAcquireAfterConflict is kindAcquireExclusive for a row that recently caused an abort.
	kindAcquireAfterConflict
	// kindReleaseWhenOrdered releases a lease as soon as the server's ledger has the transaction, which
	// is one round trip before its origin could send kindRelease.
	kindReleaseWhenOrdered
	// kindRelease ends a lease or a wait. Its height is that of the holder's write, or 0.
	kindRelease
	// kindGrant starts a lease. Its height is that of the earlier holders' newest write.
	kindGrant
	kindAnnounce
)

type message struct {
	kind            messageKind
	requestID       uint64
	row             RowID
	height          proof.Height
	transactionHash *proof.Hash // for kindReleaseWhenOrdered
}

func (m message) appendPayload(buffer []byte) []byte {
	buffer = canon.AppendUvarint(canon.AppendUvarint(canon.AppendUvarint(buffer, m.requestID), m.row), m.height)
	if m.kind == kindReleaseWhenOrdered {
		buffer = append(buffer, m.transactionHash[:]...)
	}
	return buffer
}

func decodeMessage(kind byte, payload []byte) (message, error) {
	reader := canon.NewReader(payload)
	m := message{kind: messageKind(kind), requestID: reader.ReadUvarint(), row: RowID(reader.ReadUvarint()), height: proof.Height(reader.ReadUvarint())}
	if m.kind == kindReleaseWhenOrdered {
		m.transactionHash = new(proof.ReadHash(&reader))
	}
	return m, reader.Finish()
}

// link exchanges messages over a connection without blocking the sender.
type link struct {
	conn   *transport.Conn
	outbox chan message
}

func newLink(conn *transport.Conn) *link {
	return &link{conn: conn, outbox: make(chan message, 2*maxRequestsPerNode)}
}

// send queues m. If the peer has stopped reading, it closes the connection, which ends its leases.
func (l *link) send(m message) {
	select {
	case l.outbox <- m:
	default:
		l.conn.Close()
	}
}

// run passes each received message to handle until the connection fails.
func (l *link) run(ctx context.Context, handle func(message)) error {
	ctx, cancel := context.WithCancel(ctx)
	writeErr := make(chan error, 1)
	go func() { writeErr <- l.writeMessages(ctx) }()
	readErr := l.readMessages(handle)
	cancel()
	l.conn.Close()
	return errors.Join(readErr, <-writeErr)
}

func (l *link) readMessages(handle func(message)) error {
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
