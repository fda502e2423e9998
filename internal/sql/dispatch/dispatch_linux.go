// Package dispatch runs the commands of many connections on a few goroutines.
package dispatch

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	stateIdle = iota
	stateRunning
	stateNotified
	stateWaiting
)

type Dispatcher struct {
	descriptor int
	mutex      sync.Mutex
	sockets    []*Socket
	ready      []*Socket
	head       int
	idle       []chan struct{}
	isWaking   bool
}

var Default = sync.OnceValue(func() *Dispatcher {
	descriptor, _ := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	_ = unix.SetNonblock(descriptor, true)
	d := &Dispatcher{descriptor: descriptor, sockets: make([]*Socket, 1<<16)}
	raw, _ := os.NewFile(uintptr(descriptor), "epoll").SyscallConn()
	events := make([]unix.EpollEvent, 256)
	go raw.Read(func(uintptr) bool {
		for count := len(events); count == len(events); {
			r, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
			if errno != 0 {
				continue
			}
			count = int(r)
			d.mutex.Lock()
			for _, event := range events[:count] {
				if socket := d.sockets[event.Fd]; socket != nil {
					if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
						socket.isHungUp.Store(true)
					}
					switch socket.state.Swap(stateNotified) {
					case stateIdle:
						d.ready = append(d.ready, socket)
					case stateWaiting:
						socket.wake <- struct{}{}
					}
				}
			}
			d.unlockAndWakeWorker()
		}
		return false
	})
	return d
})

func (d *Dispatcher) unlockAndWakeWorker() {
	if len(d.ready) == 0 || d.isWaking {
		d.mutex.Unlock()
		return
	}
	d.isWaking = true
	if last := len(d.idle) - 1; last >= 0 {
		wake := d.idle[last]
		d.idle = d.idle[:last]
		d.mutex.Unlock()
		wake <- struct{}{}
		return
	}
	d.mutex.Unlock()
	go d.runWorker()
}

func (d *Dispatcher) runWorker() {
	wake := make(chan struct{}, 1)
	for {
		d.mutex.Lock()
		d.isWaking = false
		for len(d.ready) > 0 {
			socket := d.ready[0]
			d.ready = d.ready[1:]
			d.unlockAndWakeWorker()
			socket.run()
			d.mutex.Lock()
		}
		d.idle = append(d.idle, wake)
		d.mutex.Unlock()
		<-wake
	}
}

type Socket struct {
	state      atomic.Uint32
	isHungUp   atomic.Bool
	descriptor int
	mayRead    bool
	IsProbing  bool
	handle     func() bool
	wake       chan struct{}
	done       chan struct{}
	net.Conn
}

func Wrap(conn net.Conn) *Socket {
	return &Socket{Conn: conn, descriptor: -1, wake: make(chan struct{}, 1), done: make(chan struct{})}
}

func (s *Socket) Serve(handle func() bool) error {
	d := Default()
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, controlErr, s.Conn.Close()); err != nil {
		return err
	}
	s.handle = handle
	d.mutex.Lock()
	d.sockets[s.descriptor] = s
	d.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.descriptor)}
	if err := unix.EpollCtl(d.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, &event); err != nil {
		return err
	}
	<-s.done
	return unix.Close(s.descriptor)
}

func (s *Socket) run() {
	for {
		s.state.Store(stateRunning)
		s.mayRead = true
		if !s.handle() {
			close(s.done)
			return
		}
		if s.state.CompareAndSwap(stateRunning, stateIdle) {
			return
		}
	}
}

func (s *Socket) wait() {
	if s.state.CompareAndSwap(stateRunning, stateWaiting) {
		<-s.wake
	}
	s.state.Store(stateRunning)
	s.mayRead = true
}

func (s *Socket) transfer(call uintptr, buffer []byte) (int, syscall.Errno) {
	size, _, errno := unix.RawSyscall6(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	return int(size), errno
}

func (s *Socket) Read(buffer []byte) (int, error) {
	if s.descriptor < 0 {
		return s.Conn.Read(buffer)
	}
	for {
		if s.mayRead {
			size, errno := s.transfer(unix.SYS_RECVFROM, buffer)
			switch s.mayRead = size == len(buffer) || s.isHungUp.Load(); {
			case errno == unix.EAGAIN:
			case errno != 0:
				return 0, errno
			case size == 0:
				return 0, io.EOF
			default:
				return size, nil
			}
		}
		if s.IsProbing {
			return 0, os.ErrDeadlineExceeded
		}
		s.wait()
	}
}

func (s *Socket) Write(buffer []byte) (written int, _ error) {
	if s.descriptor < 0 {
		return s.Conn.Write(buffer)
	}
	for written < len(buffer) {
		switch size, errno := s.transfer(unix.SYS_SENDTO, buffer[written:]); errno {
		case 0:
			written += size
		case unix.EAGAIN:
			s.wait()
		default:
			return written, errno
		}
	}
	return written, nil
}
