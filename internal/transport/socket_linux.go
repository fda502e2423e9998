package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vinterhall/vinterdb/internal/experiment"
)

// rawSocket reads and writes a nonblocking socket without telling the Go scheduler. An ordinary system call wakes
// the runtime's monitor thread in an idle process, and can cost the caller its processor in a busy one
// (journal/commit-latency.md). Deadlines and Close work as usual.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn
}

func wrapRawSocket(socket net.Conn) net.Conn {
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		if raw, err := tcpSocket.SyscallConn(); err == nil {
			if experiment.UsesCubic {
				_ = raw.Control(func(descriptor uintptr) {
					_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
				})
			}
			if experiment.UsesRawSockets {
				return rawSocket{socket, raw}
			}
		}
	}
	return socket
}

func (socket rawSocket) Read(buffer []byte) (int, error) {
	byteCount, err := transferBytes(socket.raw.Read, unix.SYS_RECVFROM, buffer)
	if byteCount == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return byteCount, os.NewSyscallError("read", err)
}

func (socket rawSocket) Write(buffer []byte) (writtenCount int, err error) {
	for byteCount := 0; writtenCount < len(buffer) && err == nil; writtenCount += byteCount {
		byteCount, err = transferBytes(socket.raw.Write, unix.SYS_SENDTO, buffer[writtenCount:])
	}
	return writtenCount, os.NewSyscallError("write", err)
}

// transferBytes makes one successful system call. retryWhenReady is a method of syscall.RawConn.
func transferBytes(retryWhenReady func(func(uintptr) bool) error, call uintptr, buffer []byte) (int, error) {
	var result struct {
		byteCount uintptr
		errno     unix.Errno
	}
	err := retryWhenReady(func(descriptor uintptr) bool {
		for result.errno = unix.EINTR; result.errno == unix.EINTR; {
			result.byteCount, _, result.errno = unix.RawSyscall6(
				call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
		}
		return result.errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case result.errno != 0:
		return 0, result.errno
	}
	return int(result.byteCount), nil
}
