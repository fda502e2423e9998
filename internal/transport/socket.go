package transport

import (
	"bytes"
	"net"
	"sync"
)

// maxGatheredBytes is the size at which gathered records are written.
const maxGatheredBytes = 256 << 10

var gatherBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// recordSocket is the socket below TLS. It counts the bytes, and can gather several records into one write:
// crypto/tls makes a system call, and so at least one packet, for every 16 KiB.
type recordSocket struct {
	net.Conn
	endpoint *Endpoint

	// mutex is needed because crypto/tls also writes during a read, to send alerts and key updates.
	mutex sync.Mutex
	// gathered is nil except between startGathering and finishGathering.
	gathered *bytes.Buffer
}

func (socket *recordSocket) Read(buffer []byte) (int, error) {
	byteCount, err := socket.Conn.Read(buffer)
	socket.endpoint.receivedBytes.Add(uint64(byteCount))
	return byteCount, err
}

func (socket *recordSocket) Write(record []byte) (int, error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.gathered == nil {
		return socket.writeAndCount(record)
	}
	if socket.gathered.Len()+len(record) > maxGatheredBytes {
		if _, err := socket.writeAndCount(socket.gathered.Bytes()); err != nil {
			return 0, err
		}
		socket.gathered.Reset()
	}
	return socket.gathered.Write(record)
}

func (socket *recordSocket) writeAndCount(buffer []byte) (int, error) {
	byteCount, err := socket.Conn.Write(buffer)
	socket.endpoint.sentBytes.Add(uint64(byteCount))
	return byteCount, err
}

func (socket *recordSocket) startGathering() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.gathered == nil {
		socket.gathered = gatherBuffers.Get().(*bytes.Buffer)
		socket.gathered.Reset()
	}
}

// finishGathering writes the gathered records, if there are any.
func (socket *recordSocket) finishGathering() (err error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.gathered != nil {
		_, err = socket.writeAndCount(socket.gathered.Bytes())
		gatherBuffers.Put(socket.gathered)
		socket.gathered = nil
	}
	return err
}
