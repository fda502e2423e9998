package transport

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// maxCorkedBytes is the size at which a corked socket writes what it has collected.
const maxCorkedBytes = 192 << 10

var corkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// countingSocket carries the TLS records of a direct connection, and counts their bytes.
type countingSocket struct {
	net.Conn
	stream        io.ReadWriter
	endpoint      *Endpoint
	receivedBytes atomic.Uint64

	// writeMutex is needed because crypto/tls also writes alerts while it reads.
	writeMutex sync.Mutex
	// corkedRecords is nil unless the socket is corked.
	corkedRecords *[]byte
	// congestion may be nil.
	congestion *congestionPolicy
}

func (endpoint *Endpoint) wrapSocket(socket net.Conn) *countingSocket {
	wrapped := &countingSocket{Conn: socket, stream: socket, endpoint: endpoint, congestion: newCongestionPolicy(socket)}
	if !endpoint.isLogNode { // A log node syncs each batch, which wakes the monitor thread anyway.
		wrapped.stream = newRawStream(socket)
	}
	return wrapped
}

func (socket *countingSocket) Read(buffer []byte) (int, error) {
	byteCount, err := socket.stream.Read(buffer)
	socket.endpoint.receivedBytes.Add(uint64(byteCount))
	socket.receivedBytes.Add(uint64(byteCount))
	return byteCount, err
}

func (socket *countingSocket) Write(record []byte) (int, error) {
	socket.writeMutex.Lock()
	defer socket.writeMutex.Unlock()
	if socket.corkedRecords == nil {
		return socket.writeBytes(record)
	}
	if *socket.corkedRecords = append(*socket.corkedRecords, record...); len(*socket.corkedRecords) < maxCorkedBytes {
		return len(record), nil
	}
	return len(record), socket.writeCorkedRecords()
}

// cork collects the following records until uncork. crypto/tls writes each record of 16 KiB by itself, which costs
// the sender a system call, and the receiver a wake-up.
func (socket *countingSocket) cork() {
	socket.writeMutex.Lock()
	defer socket.writeMutex.Unlock()
	if socket.corkedRecords == nil {
		socket.corkedRecords = corkBuffers.Get().(*[]byte)
	}
}

// uncork writes the collected records, if there are any.
func (socket *countingSocket) uncork() error {
	socket.writeMutex.Lock()
	defer socket.writeMutex.Unlock()
	if socket.corkedRecords == nil {
		return nil
	}
	err := socket.writeCorkedRecords()
	corkBuffers.Put(socket.corkedRecords)
	socket.corkedRecords = nil
	return err
}

func (socket *countingSocket) writeCorkedRecords() (err error) {
	if records := *socket.corkedRecords; len(records) > 0 {
		*socket.corkedRecords = records[:0]
		_, err = socket.writeBytes(records)
	}
	return err
}

func (socket *countingSocket) writeBytes(buffer []byte) (int, error) {
	if socket.congestion != nil {
		socket.congestion.observeWrite(time.Now())
	}
	byteCount, err := socket.stream.Write(buffer)
	socket.endpoint.sentBytes.Add(uint64(byteCount))
	return byteCount, err
}
