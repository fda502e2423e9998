package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	maxSegmentSize = 16 << 10
	// windowSize bounds the bytes that a connection has accepted and its peer has not read.
	windowSize = 256 << 10
)

// segment is the end of the stream if it has no content.
type segment struct {
	content     []byte
	arrivalTime time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	route     *route
	segments  []segment
	byteCount int
	// Nothing arrives before resumeTime, or while stallCount is positive.
	resumeTime              time.Time
	stallCount              int
	isReset, isReaderClosed bool
	// Each channel wakes its only waiter to check the state again.
	readable, writable chan struct{}
}

func newPipe(r *route) *pipe {
	return &pipe{route: r, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
}

func wake(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func selectLater(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}

// transmit returns when a link that is idle from idleTime on has passed on size bytes that reach it at start.
func (h *host) transmit(idleTime *time.Time, start time.Time, size int) time.Time {
	if h.bytesPerSecond == 0 {
		return start
	}
	*idleTime = selectLater(*idleTime, start).Add(time.Duration(size) * time.Second / time.Duration(h.bytesPerSecond))
	return *idleTime
}

func (network *Network) sendSegment(p *pipe, content []byte) {
	if p.isReaderClosed {
		return
	}
	r := p.route
	sendTime := r.source.transmit(&r.source.egressIdleTime, time.Now(), len(content))
	sendTime = r.destination.transmit(&r.destination.ingressIdleTime, sendTime, len(content))
	p.segments = append(p.segments, segment{bytes.Clone(content), sendTime.Add(r.latency + r.addedDelay + network.drawDuration(r.latency/4))})
	p.byteCount += len(content)
	if len(p.segments) == 1 {
		wake(p.readable)
	}
}

// getArrivalTime returns when the first segment can be read, or zero if that needs a change of the pipe.
func (p *pipe) getArrivalTime() time.Time {
	if len(p.segments) == 0 || p.stallCount > 0 {
		return time.Time{}
	}
	arrivalTime := selectLater(p.segments[0].arrivalTime, p.resumeTime)
	if blockStart := p.route.blockStart; !blockStart.IsZero() && arrivalTime.After(blockStart) {
		return time.Time{}
	}
	return arrivalTime
}

func hasPassed(instant time.Time) bool { return !instant.IsZero() && !time.Now().Before(instant) }

func (p *pipe) hasEnded() bool {
	return hasPassed(p.getArrivalTime()) && len(p.segments[0].content) == 0
}

func (p *pipe) discardSegments() {
	p.segments, p.byteCount = nil, 0
	wake(p.readable)
	wake(p.writable)
}

func (p *pipe) reset() {
	p.isReset = true
	p.discardSegments()
}

// conn is one end of a connection. At most one Read and one Write may run at a time.
type conn struct {
	stack                       *Stack
	input, output               *pipe
	localAddress, remoteAddress net.Addr
	readDeadline, writeDeadline time.Time
	isClosed                    bool
}

func (c *conn) getMutex() *sync.Mutex { return &c.stack.network.mutex }

// waitForChange releases the mutex until channel is woken or the earliest nonzero one of instants has passed.
func (c *conn) waitForChange(channel chan struct{}, instants ...time.Time) {
	c.getMutex().Unlock()
	defer c.getMutex().Lock()
	var expired <-chan time.Time
	if instants = slices.DeleteFunc(instants, time.Time.IsZero); len(instants) > 0 {
		timer := time.NewTimer(time.Until(slices.MinFunc(instants, time.Time.Compare)))
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-channel:
	case <-expired:
	}
}

func (c *conn) checkUsable(operation string, deadline time.Time) error {
	switch {
	case c.isClosed:
		return newOperationError(operation, net.ErrClosed)
	case c.input.isReset:
		return newOperationError(operation, syscall.ECONNRESET)
	case hasPassed(deadline):
		return newOperationError(operation, os.ErrDeadlineExceeded)
	}
	return nil
}

func (c *conn) Read(buffer []byte) (count int, _ error) {
	c.getMutex().Lock()
	defer c.getMutex().Unlock()
	for p := c.input; ; c.waitForChange(p.readable, p.getArrivalTime(), c.readDeadline) {
		if err := c.checkUsable("read", c.readDeadline); err != nil {
			return 0, err
		} else if p.hasEnded() {
			return 0, io.EOF
		}
		for count < len(buffer) && hasPassed(p.getArrivalTime()) && !p.hasEnded() {
			first := &p.segments[0]
			size := copy(buffer[count:], first.content)
			count, p.byteCount, first.content = count+size, p.byteCount-size, first.content[size:]
			if len(first.content) == 0 {
				*first, p.segments = segment{}, p.segments[1:]
			}
		}
		if count > 0 || len(buffer) == 0 {
			wake(p.writable)
			return count, nil
		}
	}
}

func (c *conn) Write(content []byte) (count int, _ error) {
	c.getMutex().Lock()
	defer c.getMutex().Unlock()
	for p := c.output; ; c.waitForChange(p.writable, c.writeDeadline) {
		if err := c.checkUsable("write", c.writeDeadline); err != nil {
			return count, err
		} else if c.input.hasEnded() {
			return count, newOperationError("write", syscall.EPIPE)
		}
		for count < len(content) && p.byteCount < windowSize {
			size := min(len(content)-count, maxSegmentSize)
			c.stack.network.sendSegment(p, content[count:count+size])
			count += size
		}
		if count == len(content) {
			return count, nil
		}
	}
}

func (c *conn) Close() error {
	c.getMutex().Lock()
	defer c.getMutex().Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	if c.isClosed {
		return
	}
	network := c.stack.network
	c.isClosed, c.input.isReaderClosed = true, true
	c.input.discardSegments()
	network.sendSegment(c.output, nil)
	wake(c.output.writable)
	network.conns = slices.DeleteFunc(network.conns, func(other *conn) bool { return other == c })
}

func (c *conn) setDeadline(field *time.Time, deadline time.Time, channel chan struct{}) error {
	c.getMutex().Lock()
	defer c.getMutex().Unlock()
	*field = deadline
	wake(channel)
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.setDeadline(&c.readDeadline, deadline, c.input.readable)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadline(&c.writeDeadline, deadline, c.output.writable)
}

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It cannot fail.
	return c.SetWriteDeadline(deadline)
}

func (c *conn) LocalAddr() net.Addr  { return c.localAddress }
func (c *conn) RemoteAddr() net.Addr { return c.remoteAddress }
