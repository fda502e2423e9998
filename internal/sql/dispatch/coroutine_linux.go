package dispatch

import (
	"iter"
	"time"
)

// The states of Socket.parkState.
const (
	parkNone uint32 = iota
	// parkPermitted: the next Park returns at once. A socket that Unpark has queued is in this state too.
	parkPermitted
	// parkSuspended: the handler's coroutine has left its worker, and Unpark queues the socket.
	parkSuspended
)

// coroutine is the stack on which a handler runs. Switching to and from it does not involve the Go scheduler, which
// would wake a thread each time.
type coroutine struct {
	// socket is nil between handlers.
	socket    *Socket
	isOverdue bool
	resume    func() (struct{}, bool)
	suspend   func(struct{}) bool
	stop      func()
}

func newCoroutine() *coroutine {
	created := new(coroutine)
	created.resume, created.stop = iter.Pull(func(suspend func(struct{}) bool) {
		created.suspend = suspend
		for isResumed := true; isResumed; isResumed = suspend(struct{}{}) {
			created.socket.runHandler(created)
			created.socket = nil
		}
	})
	return created
}

// runUntilParked reports whether the handler has parked. Another worker may then resume the coroutine at once.
func (running *coroutine) runUntilParked(startTime time.Time) (isParked bool) {
	for {
		running.resume()
		socket := running.socket
		if socket == nil {
			return false
		}
		socket.parked, socket.parkTime = running, startTime
		if socket.parkState.CompareAndSwap(parkNone, parkSuspended) {
			return true
		}
		socket.parked = nil
	}
}

// Park implements notify.Parker for the handler's own goroutine. The worker meanwhile serves other sockets.
func (socket *Socket) Park() {
	if !socket.hasDispatcher.Load() {
		socket.inlineParker.Park()
		return
	}
	if socket.parkState.Load() != parkPermitted {
		socket.running.suspend(struct{}{})
	}
	socket.parkState.Store(parkNone)
}

// Unpark implements notify.Parker.
func (socket *Socket) Unpark() {
	if !socket.hasDispatcher.Load() {
		socket.inlineParker.Unpark()
	} else if socket.parkState.Swap(parkPermitted) == parkSuspended {
		socket.dispatcher.queueSocket(socket)
	}
}
