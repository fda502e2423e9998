package wire

import (
	"bufio"
	"sync"
)

const (
	readBufferSize = 4 << 10
	// maxRetainedBufferSize is the largest buffer kept between commands.
	maxRetainedBufferSize = 2 * flushThreshold
)

// requestBuffers hold the input of a connection. Like the output buffer, they come from a pool and return to
// it when no command is pending. An idle connection then holds no buffer, and an active one gets buffers that
// are in the CPU's cache.
type requestBuffers struct {
	reader     *bufio.Reader
	input      []byte
	parameters []Parameter
}

var (
	requestBuffersPool = sync.Pool{New: func() any { return &requestBuffers{reader: bufio.NewReaderSize(nil, readBufferSize)} }}
	outputPool         = sync.Pool{New: func() any { return new([]byte) }}
)

func (conn *Conn) acquireRequestBuffers() {
	if conn.requestBuffers == nil {
		conn.requestBuffers = requestBuffersPool.Get().(*requestBuffers)
		conn.reader.Reset(conn.stream)
	}
}

// acquireOutput runs only when the response begins, because a buffer would leave the cache during a commit.
func (conn *Conn) acquireOutput() {
	if conn.pooledOutput == nil {
		conn.pooledOutput = outputPool.Get().(*[]byte)
		conn.output = *conn.pooledOutput
	}
}

// releaseBuffers requires that no input and no output is buffered.
func (conn *Conn) releaseBuffers() {
	conn.reader.Reset(nil)
	requestBuffersPool.Put(conn.requestBuffers)
	if conn.pooledOutput != nil {
		*conn.pooledOutput = conn.output
		outputPool.Put(conn.pooledOutput)
	}
	conn.requestBuffers, conn.pooledOutput, conn.output = nil, nil, nil
}

func (conn *Conn) discardLargeOutput() {
	if cap(conn.output) > maxRetainedBufferSize {
		conn.output = nil
	}
}
