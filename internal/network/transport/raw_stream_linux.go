//go:build !race

package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawStream reads and writes a nonblocking socket without telling the Go scheduler. An ordinary system call after an idle
// period makes the runtime's monitor thread poll every 20 µs, which a node that is idle between batches pays for each batch.
type rawStream struct {
	socket *net.TCPConn
	poller syscall.RawConn
}

// newRawStream returns socket itself unless that is a TCP connection of the operating system.
func newRawStream(socket net.Conn) io.ReadWriter {
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		if poller, err := tcpSocket.SyscallConn(); err == nil {
			return &rawStream{tcpSocket, poller}
		}
	}
	return socket
}

func transferBytes(call, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		byteCount, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(byteCount), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (stream *rawStream) Read(buffer []byte) (byteCount int, _ error) {
	var errno syscall.Errno
	err := stream.poller.Read(func(descriptor uintptr) (isDone bool) {
		byteCount, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno == 0 && byteCount == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return byteCount, stream.convertError("read", err, errno)
}

func (stream *rawStream) Write(buffer []byte) (byteCount int, _ error) {
	var errno syscall.Errno
	err := stream.poller.Write(func(descriptor uintptr) (isDone bool) {
		for errno = 0; errno == 0 && byteCount < len(buffer); {
			var writtenCount int
			writtenCount, errno = transferBytes(syscall.SYS_WRITE, descriptor, buffer[byteCount:])
			byteCount += writtenCount
		}
		return errno != syscall.EAGAIN
	})
	return byteCount, stream.convertError("write", err, errno)
}

// convertError returns the error that the same operation of net.TCPConn would.
func (stream *rawStream) convertError(operation string, pollErr error, errno syscall.Errno) error {
	if wrapped, isWrapped := errors.AsType[*net.OpError](pollErr); isWrapped {
		pollErr = wrapped.Err
	} else if pollErr == nil && errno != 0 {
		pollErr = os.NewSyscallError(operation, errno)
	}
	if pollErr == nil {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: stream.socket.LocalAddr(), Addr: stream.socket.RemoteAddr(), Err: pollErr}
}
