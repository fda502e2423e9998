package dispatch

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vinterhall/vinterdb/internal/state/cpucache"
)

const maxEventsPerPoll = 256

const yieldInterval = time.Millisecond

// Dispatcher watches sockets with one epoll set and runs their handlers on a pool of workers. The pool
// grows to the number of handlers that run or block at the same time.
type Dispatcher struct {
	// epollFile lets the Go runtime wait for events, so that an idle dispatcher occupies no thread.
	epollFile       *os.File
	epollDescriptor int
	// resumeDescriptor is an eventfd in the epoll set, which ends a yield.
	resumeDescriptor int
	goroutines       sync.WaitGroup

	mutex sync.Mutex
	// sockets is indexed by descriptor.
	sockets []*Socket
	ready   []*Socket
	// idleWorkers is a stack, so the worker with the warmest memory runs next.
	idleWorkers []chan struct{}
	// isWakingWorker says that a worker is on its way to the queue. It is set whenever ready is not
	// empty, so a socket never waits for a handler that blocks.
	isWakingWorker bool
	// isYielding says that the worker has passed this duty on to the next poll.
	isYielding bool
	pollTime   time.Time
	isClosed   bool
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
	var resumeErr error
	if dispatcher.resumeDescriptor, resumeErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); resumeErr == nil {
		dispatcher.setSocket(dispatcher.resumeDescriptor, nil)
		resumeErr = dispatcher.watchDescriptor(dispatcher.resumeDescriptor, unix.EPOLLIN)
	}
	raw, rawErr := dispatcher.epollFile.SyscallConn()
	// Setting a deadline fails unless the poller has accepted the file.
	if err := errors.Join(modeErr, resumeErr, rawErr, dispatcher.epollFile.SetDeadline(time.Time{})); err != nil {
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
	for _, wake := range dispatcher.idleWorkers {
		close(wake)
	}
	dispatcher.mutex.Unlock()
	dispatcher.goroutines.Wait()
	_ = unix.Close(dispatcher.resumeDescriptor) // It is -1 if NewDispatcher could not create it.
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
		if dispatcher.pollTime = time.Now(); dispatcher.isYielding {
			dispatcher.isYielding, dispatcher.isWakingWorker = false, false
		}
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
		dispatcher.unlockAndWakeWorker()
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
	dispatcher.unlockAndWakeWorker()
}

func (dispatcher *Dispatcher) unlockAndWakeWorker() {
	if len(dispatcher.ready) == 0 || dispatcher.isWakingWorker {
		dispatcher.mutex.Unlock()
		return
	}
	dispatcher.isWakingWorker = true
	last := len(dispatcher.idleWorkers) - 1
	if last < 0 {
		dispatcher.mutex.Unlock()
		dispatcher.goroutines.Go(dispatcher.runWorker)
		return
	}
	wake := dispatcher.idleWorkers[last]
	dispatcher.idleWorkers = dispatcher.idleWorkers[:last]
	dispatcher.mutex.Unlock()
	wake <- struct{}{}
}

func (dispatcher *Dispatcher) runWorker() {
	for wake := make(chan struct{}, 1); ; <-wake {
		dispatcher.mutex.Lock()
		if len(dispatcher.ready) > 0 && time.Since(dispatcher.pollTime) > yieldInterval {
			dispatcher.startYield()
		} else {
			dispatcher.isWakingWorker = false
			dispatcher.runReadySockets()
		}
		if dispatcher.isClosed {
			dispatcher.mutex.Unlock()
			return
		}
		dispatcher.idleWorkers = append(dispatcher.idleWorkers, wake)
		dispatcher.mutex.Unlock()
	}
}

// runReadySockets needs the mutex, and releases it during each handler.
func (dispatcher *Dispatcher) runReadySockets() {
	for len(dispatcher.ready) > 0 && !dispatcher.isYielding {
		socket := dispatcher.ready[0]
		dispatcher.ready[0], dispatcher.ready = nil, dispatcher.ready[1:]
		dispatcher.unlockAndWakeWorker()
		socket.runHandler()
		dispatcher.mutex.Lock()
	}
}

// startYield pauses the queue until the next poll, and so gives the rest of the process priority. The Go
// runtime polls the network only on a thread without runnable goroutines, or every 10 ms. Workers that keep
// waking each other would therefore delay the messages that their own commits wait for.
func (dispatcher *Dispatcher) startYield() {
	dispatcher.isYielding = true
	// Each write is an event. The counter is never read, because it cannot reach its limit of 2^64.
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(dispatcher.resumeDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}
