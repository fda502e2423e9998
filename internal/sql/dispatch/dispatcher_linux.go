package dispatch

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

const maxEventsPerPoll = 256

// Dispatcher watches sockets with one epoll set and runs their handlers on a pool of workers. The pool
// grows to the number of handlers that run or block at the same time.
type Dispatcher struct {
	epollDescriptor int
	// notifier is an epoll set of epollDescriptor, eventDescriptor and timerDescriptor. It lets the Go runtime wait for events, so that an
	// idle dispatcher occupies no thread.
	notifier *os.File
	// notifierMutex guards notifierDescriptor, which is -1 after Close, and isNotifierDisabled.
	notifierMutex      sync.Mutex
	notifierDescriptor int
	isNotifierDisabled bool
	// eventDescriptor is an eventfd for requestPoll, and timerDescriptor a timerfd that expires at each pollInterval.
	eventDescriptor, timerDescriptor int
	// pollInterval is a time.Duration. Unless it is 0, the timer starts each poll, and the sockets' events wake no thread.
	pollInterval atomic.Int64
	goroutines   sync.WaitGroup

	mutex sync.Mutex
	// sockets is indexed by descriptor.
	sockets []*Socket
	// lastGeneration is that of the newest socket. It may wrap around.
	lastGeneration int32
	// Whenever ready is not empty, a woken worker, a requested poll or the timer will visit it. So a socket
	// waits for at most three poll intervals for a handler that blocks.
	ready readyQueue
	// idleWorkers is a stack, so the worker with the warmest memory runs next.
	idleWorkers []*worker
	// idleCoroutines is a stack too.
	idleCoroutines []*coroutine
	// wokenWorkerCount workers have been woken and have not run yet.
	wokenWorkerCount int
	coalescer        coalescer
	// handlerStart is when a worker last took a socket from ready.
	handlerStart    time.Time
	isPollRequested bool
	isClosed        bool
	// pollTime is when events were last delivered.
	pollTime time.Time
	// workerEvents belongs to the one worker in pollAfterInterval.
	workerEvents [maxEventsPerPoll]unix.EpollEvent
	// pollerCount workers wait in pollUntilReady.
	pollerCount     atomic.Int32
	busyPollerLimit int
}

// NewDispatcher starts a Dispatcher.
func NewDispatcher() (*Dispatcher, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll set: %w", err)
	}
	// os.NewFile adds only a nonblocking descriptor to the runtime's poller.
	modeErr := unix.SetNonblock(descriptor, true)
	dispatcher := &Dispatcher{
		notifier: os.NewFile(uintptr(descriptor), "epoll"), notifierDescriptor: descriptor, busyPollerLimit: computeBusyPollerLimit(runtime.GOMAXPROCS(0)),
	}
	raw, rawErr := dispatcher.notifier.SyscallConn()
	// Setting a deadline fails unless the poller has accepted the file.
	err = errors.Join(modeErr, rawErr, dispatcher.createEpollSet(), dispatcher.notifier.SetDeadline(time.Time{}))
	if err != nil {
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

// createEpollSet sets epollDescriptor, eventDescriptor and timerDescriptor, to -1 where it fails.
func (dispatcher *Dispatcher) createEpollSet() error {
	var epollErr, eventErr, timerErr error
	dispatcher.epollDescriptor, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	dispatcher.eventDescriptor, eventErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	dispatcher.timerDescriptor, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	err := errors.Join(epollErr, eventErr, timerErr)
	for _, descriptor := range []int{dispatcher.epollDescriptor, dispatcher.eventDescriptor, dispatcher.timerDescriptor} {
		if err == nil {
			err = unix.EpollCtl(dispatcher.notifierDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN})
		}
	}
	return err
}

// Close stops the dispatcher's goroutines. Call it after every Serve has returned.
func (dispatcher *Dispatcher) Close() {
	dispatcher.notifierMutex.Lock()
	dispatcher.notifierDescriptor = -1
	dispatcher.notifierMutex.Unlock()
	_ = dispatcher.notifier.Close() // An epoll set has nothing to flush.
	dispatcher.mutex.Lock()
	dispatcher.isClosed = true
	for _, idle := range dispatcher.idleWorkers {
		close(idle.wake)
	}
	dispatcher.mutex.Unlock()
	dispatcher.goroutines.Wait()
	for _, idle := range dispatcher.idleCoroutines {
		idle.stop()
	}
	_, _, _ = unix.Close(dispatcher.epollDescriptor), unix.Close(dispatcher.eventDescriptor), unix.Close(dispatcher.timerDescriptor) // Each may be -1.
}

// pollEvents delivers all pending events.
func (dispatcher *Dispatcher) pollEvents(events []unix.EpollEvent) {
	if dispatcher.pollInterval.Load() != 0 {
		resetCounter(dispatcher.timerDescriptor) // The kernel starts the next interval only then.
	}
	// The request ends before the events are read. Otherwise a request for a later event would be merged with this one.
	dispatcher.mutex.Lock()
	if dispatcher.isPollRequested {
		dispatcher.isPollRequested = false
		resetCounter(dispatcher.eventDescriptor)
	}
	dispatcher.mutex.Unlock()
	for count := len(events); count == len(events); {
		count = readEvents(dispatcher.epollDescriptor, events)
		dispatcher.mutex.Lock()
		dispatcher.deliverEvents(events[:count])
		dispatcher.unlockAndStartTimeSlice()
	}
}

// readEvents returns the number of events that it stored. It does not wait.
func readEvents(epollDescriptor int, events []unix.EpollEvent) int {
	return waitForEvents(epollDescriptor, events, 0)
}

// waitForEvents is readEvents with a timeout in whole milliseconds. It keeps the caller's processor. A signal, such as the
// one with which the runtime preempts a goroutine, ends the wait.
func waitForEvents(epollDescriptor int, events []unix.EpollEvent, timeout time.Duration) int {
	for ; ; timeout = 0 {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epollDescriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeout.Milliseconds()), 0, 0)
		if errno == 0 {
			return int(count)
		} else if errno != unix.EINTR {
			panic(fmt.Errorf("poll the epoll set: %w", errno)) // Only an invalid argument can cause this.
		}
	}
}

// deliverEvents needs the mutex. The caller ensures that a worker visits the ready sockets.
func (dispatcher *Dispatcher) deliverEvents(events []unix.EpollEvent) {
	for _, event := range events {
		if socket := dispatcher.sockets[event.Fd]; socket != nil {
			cpucache.PrefetchValue(&socket.state)
		}
	}
	now := time.Now()
	dispatcher.pollTime = now
	for _, event := range events {
		// The event's socket may have ended since the poll, and another one may have its descriptor.
		socket := dispatcher.sockets[event.Fd]
		if socket == nil || socket.generation != event.Pad {
			continue
		}
		if socket.deliverEvent(event.Events) {
			dispatcher.ready.addSocket(socket, now)
			dispatcher.coalescer.requestCount++
		}
	}
	if interval, isNew := dispatcher.coalescer.computeInterval(now, dispatcher.ready.totalDelay); isNew {
		dispatcher.setPollInterval(interval)
	}
}

// watchSocket adds socket to the epoll set, edge-triggered. Call forgetSocket before closing the descriptor, also after an error.
func (dispatcher *Dispatcher) watchSocket(socket *Socket) error {
	dispatcher.mutex.Lock()
	for len(dispatcher.sockets) <= socket.descriptor {
		dispatcher.sockets = append(dispatcher.sockets, nil)
	}
	dispatcher.lastGeneration++
	dispatcher.sockets[socket.descriptor], socket.generation = socket, dispatcher.lastGeneration
	dispatcher.mutex.Unlock()
	// Fd and Pad are the two halves of the event's user data.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket.descriptor), Pad: socket.generation}
	return unix.EpollCtl(dispatcher.epollDescriptor, unix.EPOLL_CTL_ADD, socket.descriptor, &event)
}

func (dispatcher *Dispatcher) forgetSocket(socket *Socket) {
	dispatcher.mutex.Lock()
	defer dispatcher.mutex.Unlock()
	dispatcher.sockets[socket.descriptor] = nil
}

func (dispatcher *Dispatcher) queueSocket(socket *Socket) {
	dispatcher.mutex.Lock()
	now := time.Now()
	if socket.parked != nil {
		dispatcher.coalescer.parkedDuration += now.Sub(socket.parkTime)
	}
	dispatcher.ready.addSocket(socket, now)
	dispatcher.unlockAndStartTimeSlice()
}

// requestPoll needs the mutex.
func (dispatcher *Dispatcher) requestPoll() {
	if !dispatcher.isPollRequested {
		dispatcher.isPollRequested = true
		increment := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(dispatcher.eventDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	}
}

// resetCounter reads an eventfd or a timerfd, which fails only if its counter is 0.
func resetCounter(descriptor int) {
	var count uint64
	_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}
