package dispatch

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

const maxEventsPerPoll = 256

// Dispatcher watches sockets with one epoll set and runs their handlers on a pool of workers. The pool
// grows to the number of handlers that run or block at the same time.
type Dispatcher struct {
	// epollFile lets the Go runtime wait for events, so that an idle dispatcher occupies no thread.
	epollFile       *os.File
	epollDescriptor int
	// eventDescriptor is an eventfd in the epoll set, for requestPoll.
	eventDescriptor int
	goroutines      sync.WaitGroup

	mutex sync.Mutex
	// sockets is indexed by descriptor.
	sockets []*Socket
	// Whenever ready is not empty, a woken worker or a requested poll will visit it. So a socket never
	// waits for a handler that blocks.
	ready []*Socket
	// idleWorkers is a stack, so the worker with the warmest memory runs next.
	idleWorkers []*worker
	// handlerStart is when a worker last took a socket from ready.
	handlerStart    time.Time
	isPollRequested bool
	isClosed        bool
}

// NewDispatcher starts a Dispatcher.
func NewDispatcher() (*Dispatcher, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll set: %w", err)
	}
	// os.NewFile adds only a nonblocking descriptor to the runtime's poller.
	modeErr := unix.SetNonblock(descriptor, true)
	dispatcher := &Dispatcher{epollFile: os.NewFile(uintptr(descriptor), "epoll"), epollDescriptor: descriptor}
	var eventErr error
	dispatcher.eventDescriptor, eventErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if eventErr == nil {
		dispatcher.setSocket(dispatcher.eventDescriptor, nil)
		eventErr = dispatcher.watchDescriptor(dispatcher.eventDescriptor, unix.EPOLLIN)
	}
	raw, rawErr := dispatcher.epollFile.SyscallConn()
	// Setting a deadline fails unless the poller has accepted the file.
	if err := errors.Join(modeErr, eventErr, rawErr, dispatcher.epollFile.SetDeadline(time.Time{})); err != nil {
		dispatcher.Close()
		return nil, fmt.Errorf("watch an epoll set: %w", err)
	}
	dispatcher.goroutines.Go(func() {
		events := make([]unix.EpollEvent, maxEventsPerPoll)
		_ = raw.Read(func(uintptr) (isDone bool) { // Only Close ends the wait.
			dispatcher.pollEvents(events)
			return false
		})
	})
	return dispatcher, nil
}

// Close stops the dispatcher's goroutines. Call it after every Serve has returned.
func (dispatcher *Dispatcher) Close() {
	_ = dispatcher.epollFile.Close() // An epoll set has nothing to flush.
	dispatcher.mutex.Lock()
	dispatcher.isClosed = true
	for _, idle := range dispatcher.idleWorkers {
		close(idle.wake)
	}
	dispatcher.mutex.Unlock()
	dispatcher.goroutines.Wait()
	_ = unix.Close(dispatcher.eventDescriptor) // It is -1 if NewDispatcher could not create it.
}

// watchDescriptor adds descriptor to the epoll set, edge-triggered.
func (dispatcher *Dispatcher) watchDescriptor(descriptor int, events uint32) error {
	return unix.EpollCtl(dispatcher.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)})
}

// pollEvents delivers all pending events.
func (dispatcher *Dispatcher) pollEvents(events []unix.EpollEvent) {
	for count := len(events); count == len(events); {
		result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(dispatcher.epollDescriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			panic(fmt.Errorf("poll the epoll set: %w", errno)) // Only an invalid argument can cause this.
		}
		count = int(result)
		dispatcher.mutex.Lock()
		dispatcher.isPollRequested = false
		for _, event := range events[:count] {
			if socket := dispatcher.sockets[event.Fd]; socket != nil {
				cpucache.PrefetchValue(&socket.state)
			}
		}
		for _, event := range events[:count] {
			// The event of a closed socket may reach the next one with that descriptor, which costs one read.
			if socket := dispatcher.sockets[event.Fd]; socket != nil && socket.deliverEvent(event.Events) {
				dispatcher.ready = append(dispatcher.ready, socket)
			}
		}
		dispatcher.unlockAndStartTimeSlice()
	}
}

// setSocket selects the socket that receives the events of descriptor. socket may be nil.
func (dispatcher *Dispatcher) setSocket(descriptor int, socket *Socket) {
	dispatcher.mutex.Lock()
	defer dispatcher.mutex.Unlock()
	for len(dispatcher.sockets) <= descriptor {
		dispatcher.sockets = append(dispatcher.sockets, nil)
	}
	dispatcher.sockets[descriptor] = socket
}

func (dispatcher *Dispatcher) queueSocket(socket *Socket) {
	dispatcher.mutex.Lock()
	dispatcher.ready = append(dispatcher.ready, socket)
	dispatcher.unlockAndStartTimeSlice()
}

// requestPoll needs the mutex.
func (dispatcher *Dispatcher) requestPoll() {
	if !dispatcher.isPollRequested {
		dispatcher.isPollRequested = true
		// Each write is an event. The counter is never read, because it cannot reach its limit of 2^64.
		increment := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(dispatcher.eventDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	}
}
