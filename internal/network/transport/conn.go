package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// MaxPayloadSize is the largest payload of one frame.
	MaxPayloadSize = 128 << 20

	frameHeaderSize = 5
	bufferSize      = 16 << 10
	// allocationStep bounds what a peer can make Receive allocate before it sends the bytes.
	allocationStep = 1 << 20
	// sendTimeout closes a connection whose peer has stopped reading.
	sendTimeout = 20 * time.Second
)

// Conn is an authenticated stream of frames. A frame is a kind byte, a big-endian uint32 payload
// length and the payload. After any error, a timeout included, the Conn is closed.
//
// Send, Buffer, Flush and Close are safe for concurrent use. Receive needs a single caller.
type Conn struct {
	socket   net.Conn
	peer     proof.Node
	revision Revision
	isOpen   bool // serves an open service
	reader   *bufio.Reader
	// onReceive is Options.OnReceive.
	onReceive func([]byte)

	writeMutex notify.Mutex
	writer     *bufio.Writer // guarded by writeMutex

	closeOnce sync.Once
	onClose   func()
	// lifetime ends when the Conn is closed.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

func newConn(session *tls.Conn) *Conn {
	lifetime, endLifetime := context.WithCancel(context.Background())
	return &Conn{
		lifetime: lifetime, endLifetime: endLifetime,
		socket:   session.NetConn(),
		revision: getNegotiatedRevision(session.ConnectionState()),
		isOpen:   session.ConnectionState().NegotiatedProtocol == openProtocolName,
		// crypto/tls buffers whole records, so the reader only has to hold a frame header.
		reader: bufio.NewReaderSize(session, 64),
		writer: bufio.NewWriterSize(session, bufferSize),
	}
}

// Peer returns the node whose key the other side proved in the TLS handshake.
func (conn *Conn) Peer() proof.Node { return conn.peer }

// ReceivedByteCount returns the bytes that Receive has read from the socket, also those of an incomplete frame.
func (conn *Conn) ReceivedByteCount() uint64 {
	if tunneled, isTunneled := conn.socket.(tunnelSocket); isTunneled {
		return tunneled.outer.ReceivedByteCount()
	}
	return conn.socket.(*countingSocket).receivedBytes.Load()
}

// Send writes one frame, whose payload is the concatenation of parts, and flushes.
func (conn *Conn) Send(kind byte, parts ...[]byte) error {
	if conn.writeMutex.LockContext(conn.lifetime) != nil {
		return conn.closeOnError("send to", net.ErrClosed)
	}
	defer conn.writeMutex.Unlock()
	if err := conn.writeFrame(kind, parts); err != nil {
		return conn.closeOnError("send to", err)
	}
	return conn.closeOnError("send to", conn.flushFrames())
}

// Buffer is Send without the flush. It still blocks when the buffer and the socket are full.
func (conn *Conn) Buffer(kind byte, parts ...[]byte) error {
	if conn.writeMutex.LockContext(conn.lifetime) != nil {
		return conn.closeOnError("send to", net.ErrClosed)
	}
	defer conn.writeMutex.Unlock()
	return conn.closeOnError("send to", conn.writeFrame(kind, parts))
}

// Flush writes the buffered frames to the socket.
func (conn *Conn) Flush() error {
	if conn.writeMutex.LockContext(conn.lifetime) != nil {
		return conn.closeOnError("send to", net.ErrClosed)
	}
	defer conn.writeMutex.Unlock()
	if err := conn.socket.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
		return conn.closeOnError("send to", err)
	}
	return conn.closeOnError("send to", conn.flushFrames())
}

func (conn *Conn) flushFrames() error {
	err := conn.writer.Flush()
	if direct, isDirect := conn.socket.(*countingSocket); isDirect && err == nil {
		return direct.uncork()
	}
	return err
}

func (conn *Conn) writeFrame(kind byte, parts [][]byte) error {
	payloadSize := 0
	for _, part := range parts {
		payloadSize += len(part)
	}
	if err := conn.checkPayloadSize(payloadSize); err != nil {
		return err
	}
	if err := conn.socket.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
		return err
	}
	if direct, isDirect := conn.socket.(*countingSocket); isDirect && frameHeaderSize+payloadSize > conn.writer.Available() {
		direct.cork()
	}
	header := binary.BigEndian.AppendUint32(append(conn.writer.AvailableBuffer(), kind), uint32(payloadSize))
	// bufio.Writer keeps its first error, so the result of the last Write covers all of them.
	_, err := conn.writer.Write(header)
	for _, part := range parts {
		_, err = conn.writer.Write(part)
	}
	return err
}

// Receive reads the next frame. A timeout of 0 waits without limit. The caller owns the payload.
func (conn *Conn) Receive(timeout time.Duration) (kind byte, payload []byte, err error) {
	return conn.ReceiveInto([]byte{}, timeout)
}

// ReceiveInto is Receive with a payload that overwrites buffer if that has the capacity.
func (conn *Conn) ReceiveInto(buffer []byte, timeout time.Duration) (kind byte, payload []byte, err error) {
	kind, payload, err = conn.readFrame(buffer, timeout)
	if conn.onReceive != nil {
		conn.onReceive(payload)
	}
	return kind, payload, conn.closeOnError("receive from", err)
}

func (conn *Conn) readFrame(payload []byte, timeout time.Duration) (byte, []byte, error) {
	if err := conn.setReadTimeout(timeout); err != nil {
		return 0, nil, err
	}
	header, err := conn.reader.Peek(frameHeaderSize)
	if err != nil {
		return 0, nil, err
	}
	kind, payloadSize := header[0], int(binary.BigEndian.Uint32(header[1:]))
	if err := conn.checkPayloadSize(payloadSize); err != nil {
		return 0, nil, err
	}
	if _, err := conn.reader.Discard(frameHeaderSize); err != nil {
		return 0, nil, err
	}
	if size := min(payloadSize, allocationStep); size <= cap(payload) {
		payload = payload[:size]
	} else {
		payload = make([]byte, size)
	}
	for offset := 0; ; {
		if _, err := io.ReadFull(conn.reader, payload[offset:]); err != nil {
			return 0, nil, err
		}
		offset = len(payload)
		if offset == payloadSize {
			return kind, payload, nil
		}
		growth := min(offset, payloadSize-offset)
		payload = slices.Grow(payload, growth)[:offset+growth]
		// A large frame that is making progress on a slow link gets the timeout for each allocationStep.
		if err := conn.setReadTimeout(timeout * time.Duration(1+growth/allocationStep)); err != nil {
			return 0, nil, err
		}
	}
}

func (conn *Conn) setReadTimeout(timeout time.Duration) error {
	if timeout == 0 {
		return conn.socket.SetReadDeadline(time.Time{})
	}
	return conn.socket.SetReadDeadline(time.Now().Add(timeout))
}

func (conn *Conn) checkPayloadSize(payloadSize int) error {
	limit := MaxPayloadSize
	if conn.isOpen {
		limit = MaxOpenPayloadSize
	}
	if payloadSize > limit {
		return fmt.Errorf("frame payload of %d bytes exceeds the limit of %d", payloadSize, limit)
	}
	return nil
}

// Close closes the socket, which unblocks Send and Receive. It skips the TLS close notification,
// because that can block on a paused peer and frames already reveal truncation.
func (conn *Conn) Close() error {
	var err error
	conn.closeOnce.Do(func() {
		err = conn.socket.Close()
		conn.endLifetime()
		if conn.onClose != nil {
			conn.onClose()
		}
	})
	return err
}

func (conn *Conn) closeOnError(operation string, err error) error {
	if err == nil {
		return nil
	}
	conn.Close()
	return fmt.Errorf("%s %s: %w", operation, conn.peer.Name, err)
}

// runHandler calls handler and closes conn when handler returns or ctx ends.
func (conn *Conn) runHandler(ctx context.Context, handler Handler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.Close()
	context.AfterFunc(ctx, func() { conn.Close() })
	return handler(ctx, conn)
}
