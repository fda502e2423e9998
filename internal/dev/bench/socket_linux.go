package bench

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// loopSocket is an ordinary connection during the handshake. The first write from its task's
// coroutine moves it from the Go runtime's poller to the task's event loop.
type loopSocket struct {
	net.Conn
	task       *task
	descriptor int // negative until the move
}

func (t *task) wrapSocket(conn net.Conn) net.Conn { return &loopSocket{conn, t, -1} }

func (s *loopSocket) moveToLoop() error {
	rawConn, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, controlErr, s.Conn.Close()); err != nil {
		return err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(s.task.index)}
	return unix.EpollCtl(s.task.loop.epollDescriptor, unix.EPOLL_CTL_ADD, s.descriptor, &event)
}

// transferBytes skips the scheduler's bookkeeping for system calls, as the socket never blocks.
func (s *loopSocket) transferBytes(call uintptr, buffer []byte) (int, syscall.Errno) {
	size, _, errno := unix.RawSyscall(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	return int(size), errno
}

func (s *loopSocket) Read(buffer []byte) (int, error) {
	if s.descriptor < 0 {
		return s.Conn.Read(buffer)
	}
	for t := s.task; ; {
		if !t.isReadable {
			t.isWaitingToRead = true
			t.yield(struct{}{})
			t.isWaitingToRead = false
			if !t.isReadable {
				return 0, os.ErrDeadlineExceeded
			}
		}
		size, errno := s.transferBytes(unix.SYS_READ, buffer)
		// A short read has emptied the socket, so the next byte triggers a new event.
		t.isReadable = size == len(buffer)
		switch {
		case errno == unix.EAGAIN:
		case errno != 0:
			return 0, errno
		case size == 0:
			return 0, io.EOF
		default:
			return size, nil
		}
	}
}

// Write needs no retry: a client sends one small statement at a time, into an empty socket buffer.
func (s *loopSocket) Write(buffer []byte) (int, error) {
	if s.descriptor < 0 {
		if s.task.loop == nil || s.task.isBlocking {
			return s.Conn.Write(buffer)
		}
		if err := s.moveToLoop(); err != nil {
			return 0, err
		}
	}
	size, errno := s.transferBytes(unix.SYS_WRITE, buffer)
	if errno != 0 {
		return 0, errno
	} else if size < len(buffer) {
		return size, io.ErrShortWrite
	}
	return size, nil
}

func (s *loopSocket) SetReadDeadline(deadline time.Time) error {
	if s.descriptor < 0 {
		return s.Conn.SetReadDeadline(deadline)
	}
	s.task.readDeadline = deadline
	return nil
}

func (s *loopSocket) Close() error {
	descriptor := s.descriptor
	if descriptor < 0 {
		return s.Conn.Close()
	}
	s.descriptor = -1
	return unix.Close(descriptor)
}
