package dispatch

import (
	"errors"
	"fmt"
	"io"
	"net"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxTransferSize bounds the time for which one system call keeps the scheduler from using its thread.
const maxTransferSize = 128 << 10

// The states of an attached socket. Every event sets stateNotified.
const (
	// stateIdle: all input is consumed, and the next event queues the socket.
	stateIdle uint32 = iota
	// stateNotified: the socket is queued, or its running handler has not seen the latest event.
	stateNotified
	// stateRunning: the handler runs, or has ended the connection.
	stateRunning
	// stateWaiting: the handler is blocked in Read or Write, and the next event wakes it.
	stateWaiting
)

// attachment is the state of a socket that a Dispatcher watches.
type attachment struct {
	state atomic.Uint32
	// generation tells the socket's events from those of an earlier socket with the same descriptor.
	generation         int32
	isHungUp, isClosed atomic.Bool
	isAttached         bool
	// mayHaveInput is false from a read that emptied the socket until the next event.
	mayHaveInput bool
	descriptor   int
	handler      Handler
	// hasDispatcher is set from the first call of the handler to the end of the last.
	hasDispatcher atomic.Bool
	dispatcher    *Dispatcher
	// running is the coroutine of the current call of the handler. parked is the same while the handler is parked, since parkTime.
	running, parked *coroutine
	parkState       atomic.Uint32
	parkTime        time.Time
	wake            chan struct{}
	// finished receives nil after the last call of the handler, or a description of its panic.
	finished chan error
}

// Serve moves the socket to dispatcher, and calls handler once at the start and whenever input arrives. It
// returns when handler reports the end of the connection, and panics if handler does. If dispatcher is nil
// or the connection has no descriptor, handler runs on the calling goroutine and every Read waits.
func (socket *Socket) Serve(dispatcher *Dispatcher, handler Handler) error {
	hasDescriptor := false
	if dispatcher != nil {
		hasDescriptor = socket.takeDescriptor() == nil
	}
	if !hasDescriptor {
		serveInline(handler)
		return nil
	}
	defer socket.closeDescriptor()
	socket.handler, socket.wake, socket.finished = handler, make(chan struct{}, 1), make(chan error, 1)
	socket.state.Store(stateNotified)
	defer dispatcher.forgetSocket(socket)
	if err := dispatcher.watchSocket(socket); err != nil {
		return fmt.Errorf("add a socket to the epoll set: %w", err)
	}
	socket.dispatcher = dispatcher
	socket.hasDispatcher.Store(true)
	defer socket.hasDispatcher.Store(false)
	dispatcher.queueSocket(socket)
	if cause := <-socket.finished; cause != nil {
		panic(cause)
	}
	return nil
}

// takeDescriptor replaces Conn with a duplicate of its descriptor, which the runtime's poller does not watch.
// After an error Conn is unchanged.
func (socket *Socket) takeDescriptor() (err error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	accessErr := socket.useDescriptor(func(original int) {
		socket.descriptor, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(accessErr, err); err == nil {
		socket.isAttached = true
		_ = socket.Conn.Close() // The duplicate keeps the connection open.
	}
	return err
}

func (socket *Socket) closeDescriptor() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.isClosed.Store(true)
	_ = unix.Close(socket.descriptor) // The descriptor is released even if this fails.
}

// useDescriptor needs the mutex.
func (socket *Socket) useDescriptor(use func(descriptor int)) error {
	switch {
	case !socket.isAttached:
		return useConnDescriptor(socket.Conn, use)
	case socket.isClosed.Load():
		return net.ErrClosed
	}
	use(socket.descriptor)
	return nil
}

// Close ends the connection, and fails the current and all later reads and writes.
func (socket *Socket) Close() error {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	switch {
	case !socket.isAttached:
		return socket.Conn.Close()
	case socket.isClosed.Swap(true):
		return net.ErrClosed
	}
	// The handler may be using the descriptor, so only Serve closes it. The shutdown raises an event.
	return unix.Shutdown(socket.descriptor, unix.SHUT_RDWR)
}

// deliverEvent reports whether the socket must be queued for a worker.
func (socket *Socket) deliverEvent(events uint32) (isReady bool) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		socket.isHungUp.Store(true)
	}
	previous := socket.state.Swap(stateNotified)
	if previous == stateWaiting {
		socket.wake <- struct{}{}
	}
	return previous == stateIdle
}

// runHandler calls the handler until no event has arrived during its call.
func (socket *Socket) runHandler(running *coroutine) {
	socket.running = running
	isOverdue := running.isOverdue
	defer func() {
		if cause := recover(); cause != nil {
			socket.finished <- fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
	}()
	for isIdle := false; !isIdle; isIdle = socket.state.CompareAndSwap(stateRunning, stateIdle) {
		socket.consumeEvent()
		socket.isOverdue, isOverdue = isOverdue, false
		if !socket.handler.HandleInput() {
			socket.finished <- nil
			return
		}
	}
}

func (socket *Socket) consumeEvent() {
	socket.state.Store(stateRunning)
	socket.mayHaveInput = true
}

func (socket *Socket) waitForEvent() {
	if socket.state.CompareAndSwap(stateRunning, stateWaiting) {
		<-socket.wake
	}
	socket.consumeEvent()
}

// Read implements io.Reader.
func (socket *Socket) Read(buffer []byte) (int, error) {
	if !socket.isAttached {
		return socket.Conn.Read(buffer)
	} else if len(buffer) == 0 {
		return 0, nil
	}
	buffer = buffer[:min(len(buffer), maxTransferSize)]
	for !socket.isClosed.Load() {
		if !socket.mayHaveInput {
			if socket.isPolling {
				return 0, ErrNoInput
			}
			socket.waitForEvent()
			continue
		}
		switch size, errno := socket.transferBytes(unix.SYS_RECVFROM, buffer); {
		case errno == unix.EAGAIN:
			socket.mayHaveInput = false
		case errno == unix.EINTR:
		case errno != 0:
			return 0, errno
		case size == 0:
			return 0, io.EOF
		default:
			// A short read has emptied a stream socket (epoll(7)), except for an end of file whose event has passed.
			socket.mayHaveInput = size == len(buffer) || socket.isHungUp.Load()
			return size, nil
		}
	}
	return 0, net.ErrClosed
}

// Write implements io.Writer.
func (socket *Socket) Write(buffer []byte) (writtenSize int, _ error) {
	if !socket.isAttached {
		return socket.Conn.Write(buffer)
	}
	for writtenSize < len(buffer) {
		if socket.isClosed.Load() {
			return writtenSize, net.ErrClosed
		}
		switch size, errno := socket.transferBytes(unix.SYS_SENDTO, buffer[writtenSize:min(len(buffer), writtenSize+maxTransferSize)]); errno {
		case 0:
			writtenSize += size
		case unix.EAGAIN:
			socket.waitForEvent()
		case unix.EINTR:
		default:
			return writtenSize, errno
		}
	}
	return writtenSize, nil
}

// hasHungUp also detects a disconnect that follows unread input.
func (socket *Socket) hasHungUp() bool { return socket.isHungUp.Load() }
