// Package wire implements the server side of the MySQL client/server protocol:
// framing, the handshake, commands and result sets. It knows nothing about SQL.
//
// A command costs one read and one write system call, and rows are encoded
// directly into the output buffer. journal/mysql-protocol.md explains why the
// protocol layer of Vitess is not used.
package wire

import (
	"fmt"
	"net"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/sql/dispatch"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

const (
	headerSize = 4
	// maxFrameSize is the largest payload of one frame. A packet of this size or
	// more continues in the next frame.
	maxFrameSize = 1<<24 - 1
	// flushThreshold is the buffered output size at which a result set is sent
	// before it is complete.
	flushThreshold = 64 << 10
)

// Conn is one client connection. Only Close, IsDisconnected, IsStalled and GetIdleDuration may run concurrently with
// other methods.
type Conn struct {
	// Status is sent with every OK packet and at the end of every result set.
	Status Status
	// WarningCount is sent together with Status.
	WarningCount uint16
	// InputEncoding and ResultEncoding are those of the client's statements and of its results. The session sets them.
	InputEncoding, ResultEncoding Encoding
	// HasBinaryResults describes every result column as binary. The session sets it.
	HasBinaryResults bool

	socket        dispatch.Socket // below TLS
	stream        net.Conn        // socket, or the TLS connection over it
	capabilities  capability
	maxPacketSize int
	sequence      byte
	// requestBuffers and pooledOutput are nil while the connection is idle.
	*requestBuffers
	output       []byte
	pooledOutput *[]byte
	isClosing    bool
	// streamErr is the first error after which the stream is unusable.
	streamErr error

	// session is nil after a failed change of user, which ends the connection.
	session     Session
	openSession func(*Conn, *Login) (Session, error)
	login       *Login
	// SessionMemory is what every command reads of the session. It is prefetched while the socket is read.
	SessionMemory cpucache.Region
	tlsMemory     tlsMemory
	// tlsTransport is below stream if that is a TLS connection.
	tlsTransport prefetchedConn

	packetStart int // offset in output of the packet being written
	result      resultState

	statements   statementTable
	preparedSize int // total length of the texts in statements
	longDataSize int // total length of the long data in statements

	commandSize                    int // bytes received for the running command
	commandMemory, statementMemory memorybudget.Reservation
	stalls                         stallDetector
}

// Close closes the socket, which ends Serve and fails any blocked read or write.
func (conn *Conn) Close() error { return conn.socket.Close() }

// CloseAfterReply ends the connection once the reply to the running command has been sent.
func (conn *Conn) CloseAfterReply() { conn.isClosing = true }

// IsDisconnected reports whether the client has closed its socket. It may be called
// while a command runs, and consumes no input.
func (conn *Conn) IsDisconnected() bool { return conn.socket.IsDisconnected() }

// HasBufferedInput reports whether the client has sent more without waiting for the reply to the running command.
func (conn *Conn) HasBufferedInput() bool {
	return conn.requestBuffers != nil && conn.reader.Buffered() > 0
}

// IsOverdue reports whether the running command has waited so long on an overloaded node that it must start no transaction.
func (conn *Conn) IsOverdue() bool { return conn.socket.IsOverdue() }

// SetPriority selects whether the next command precedes those of ordinary connections. Granting it resets IsOverdue.
func (conn *Conn) SetPriority(hasPriority bool) { conn.socket.SetPriority(hasPriority) }

// GetParker returns the cheapest way for the running command to wait. Only the goroutine that the Session's method was called on may park.
func (conn *Conn) GetParker() notify.Parker { return (*commandParker)(conn) }

// RemoteAddr returns the client's network address.
func (conn *Conn) RemoteAddr() net.Addr { return conn.socket.RemoteAddr() }

// AllowsMultiStatements reports whether a query may hold several statements.
func (conn *Conn) AllowsMultiStatements() bool { return conn.hasCapability(clientMultiStatements) }

// CountsFoundRows reports whether the client asked for UPDATE to count matched
// rows instead of changed rows.
func (conn *Conn) CountsFoundRows() bool { return conn.hasCapability(clientFoundRows) }

func (conn *Conn) hasCapability(flag capability) bool { return conn.capabilities&flag != 0 }

// minSkippedPrefixSize is the number of bytes that readPacket returns at least of a packet that it refuses.
const minSkippedPrefixSize = 1 << 10

// measureSkippedPrefix returns the number of bytes to keep of a refused packet that starts with prefix.
// They include the parameter types of an execution, which the client need not send again.
func (conn *Conn) measureSkippedPrefix(prefix []byte) int {
	if reader := (payloadReader{remaining: prefix}); reader.readFixed(1) == commandExecute {
		if statement, err := conn.findStatement(&reader); err == nil {
			return minSkippedPrefixSize + 3*int(statement.parameterCount) // Each has two bytes and a bit.
		}
	}
	return minSkippedPrefixSize
}

// readPacket returns the next payload, which is valid until the next call. A
// packet that exceeds maxPacketSize or the input memory is skipped, and yields its prefix and *sqlerror.Error.
func (conn *Conn) readPacket() ([]byte, error) {
	conn.input = conn.input[:0]
	packetSize, isSkipped := 0, false
	for frameSize := maxFrameSize; frameSize == maxFrameSize; {
		header, err := conn.reader.Peek(headerSize)
		if err != nil {
			return nil, conn.failStream(err)
		}
		if header[3] != conn.sequence {
			return nil, conn.failStream(fmt.Errorf("read packet: expected sequence number %d, actual %d", conn.sequence, header[3]))
		}
		conn.sequence++
		frameSize = int(header[0]) | int(header[1])<<8 | int(header[2])<<16
		packetSize += frameSize
		isSkipped = isSkipped || packetSize > conn.maxPacketSize
		if !isSkipped && frameSize > 0 {
			isSkipped = !conn.reserveInput(frameSize)
		}
		_, _ = conn.reader.Discard(headerSize) // Peek has buffered it.
		if isSkipped {
			err = conn.skipFrame(frameSize)
		} else {
			err = conn.appendInput(frameSize)
		}
		if err != nil {
			return nil, conn.failStream(err)
		}
	}
	if !isSkipped {
		return conn.input, nil
	}
	prefix := conn.input[:min(len(conn.input), conn.measureSkippedPrefix(conn.input))]
	if packetSize > conn.maxPacketSize {
		return prefix, conn.newPacketSizeError(packetSize)
	}
	return prefix, conn.newInputMemoryError()
}

func (conn *Conn) appendInput(size int) error {
	start := len(conn.input)
	conn.input = slices.Grow(conn.input, size)[:start+size]
	return conn.readFrame(conn.input[start:])
}

// skipFrame consumes a frame of a refused packet, and adds only the packet's prefix to the input.
func (conn *Conn) skipFrame(size int) error {
	for {
		storedSize := min(size, conn.measureSkippedPrefix(conn.input)-len(conn.input))
		if storedSize <= 0 {
			_, err := conn.reader.Discard(size)
			return err
		} else if err := conn.appendInput(storedSize); err != nil {
			return err
		}
		size -= storedSize
	}
}

func (conn *Conn) newPacketSizeError(size int) *sqlerror.Error {
	return sqlerror.NewError(sqlerror.CodePacketTooLarge, "Got a packet of %d bytes, bigger than 'max_allowed_packet' (%d bytes)", size, conn.maxPacketSize)
}

func (conn *Conn) failStream(err error) error {
	if conn.streamErr == nil {
		conn.streamErr = err
	}
	return conn.streamErr
}

func (conn *Conn) beginPacket() {
	conn.acquireOutput()
	conn.packetStart = len(conn.output)
	conn.output = append(conn.output, 0, 0, 0, 0)
}

// endPacket fills in the header of the current packet and splits it into frames.
func (conn *Conn) endPacket() {
	for start := conn.packetStart; ; {
		size := min(len(conn.output)-start-headerSize, maxFrameSize)
		copy(conn.output[start:], []byte{byte(size), byte(size >> 8), byte(size >> 16), conn.sequence})
		conn.sequence++
		if size < maxFrameSize {
			return
		}
		start += headerSize + size
		conn.output = slices.Insert(conn.output, start, 0, 0, 0, 0)
	}
}

func (conn *Conn) flush() error {
	if conn.streamErr == nil && len(conn.output) > 0 {
		conn.stalls.beginWait(WaitForOutput)
		_, conn.streamErr = conn.stream.Write(conn.output)
		conn.stalls.beginWait(waitNone)
	}
	conn.output = conn.output[:0]
	return conn.streamErr
}
