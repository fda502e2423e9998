//go:build !linux

package dispatch

import "time"

// Dispatcher needs epoll. On other systems every connection keeps its own goroutine.
type Dispatcher struct{}

// NewDispatcher returns a Dispatcher.
func NewDispatcher() (*Dispatcher, error) { return &Dispatcher{}, nil }

// Close does nothing.
func (*Dispatcher) Close() {}

// GetQueueDelay returns 0.
func (*Dispatcher) GetQueueDelay() time.Duration { return 0 }

type attachment struct{}

// Serve calls handler until it reports the end of the connection.
func (socket *Socket) Serve(_ *Dispatcher, handler Handler) error {
	serveInline(handler)
	return nil
}

func (socket *Socket) useDescriptor(use func(descriptor int)) error {
	return useConnDescriptor(socket.Conn, use)
}

func (*Socket) hasHungUp() bool { return false }

// Park implements notify.Parker.
func (socket *Socket) Park() { socket.inlineParker.Park() }

// Unpark implements notify.Parker.
func (socket *Socket) Unpark() { socket.inlineParker.Unpark() }
