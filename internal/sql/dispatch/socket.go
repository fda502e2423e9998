// Package dispatch serves many connections on a few goroutines.
//
// With a goroutine per connection, each request starts on a stack and on buffers that have left the CPU's
// caches. Here the most recently used worker handles the next connection that has input. A handler may still
// block for as long as it needs, because another worker then takes over the queue. For its frequent waits it
// uses Socket.Park, which wakes no thread.
// journal/connection-dispatch.md has the measurements.
package dispatch

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

// ErrNoInput is the result of a Read that would have waited; see SetPolling. It is a timeout, after which
// a tls.Conn above the socket stays usable.
var ErrNoInput = os.ErrDeadlineExceeded

// Handler is the protocol of one connection.
type Handler interface {
	// HandleInput processes requests until a Read returns ErrNoInput, and reports whether the connection
	// continues. Calls do not overlap, but run on different goroutines.
	HandleInput() (isOpen bool)
}

// Socket is a connection that Serve can move to a Dispatcher. Deadlines apply only before that. Only Close,
// IsDisconnected, Unpark and the address methods may run concurrently with other methods.
type Socket struct {
	attachment
	isPolling, hasPriority, isOverdue bool
	// mutex keeps the descriptor from being replaced or closed during Close and IsDisconnected.
	mutex sync.Mutex
	// Conn is the accepted connection. Set it before any method is called.
	net.Conn
	// inlineParker serves Park and Unpark outside a Dispatcher.
	inlineParker notify.GoroutineParker
}

// SetPolling selects whether Read returns ErrNoInput instead of waiting. It has no effect on a socket
// that Serve could not move.
func (socket *Socket) SetPolling(isPolling bool) { socket.isPolling = isPolling }

// SetPriority selects whether the socket's next input passes that of ordinary sockets. Granting it resets IsOverdue.
func (socket *Socket) SetPriority(hasPriority bool) {
	socket.hasPriority, socket.isOverdue = hasPriority, socket.isOverdue && !hasPriority
}

// IsOverdue reports whether the dispatcher is overloaded, and the input of the running handler has waited for over
// priority.MaxQueueDelay. The handler should then refuse new work.
func (socket *Socket) IsOverdue() bool { return socket.isOverdue }

// serveInline is Serve for a connection that stays with the Go runtime.
func serveInline(handler Handler) {
	for isOpen := true; isOpen; {
		isOpen = handler.HandleInput()
	}
}

// IsDisconnected reports whether the socket or its peer has closed. It consumes no input.
func (socket *Socket) IsDisconnected() (isDisconnected bool) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	err := socket.useDescriptor(func(descriptor int) {
		size, _, err := syscall.Recvfrom(descriptor, make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		isDisconnected = size == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
	})
	return isDisconnected || socket.hasHungUp() || err != nil && !errors.Is(err, errors.ErrUnsupported)
}

// useConnDescriptor calls use with the descriptor of conn, or returns errors.ErrUnsupported if it has none.
func useConnDescriptor(conn net.Conn, use func(descriptor int)) error {
	system, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return errors.ErrUnsupported
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
}
