package sql

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes without telling the Go scheduler about the system call.
// The socket is non-blocking, so that is safe. With net.TCPConn, the runtime takes a
// write that wakes the client for a blocked thread and starts another one.
type rawSocket struct {
	*net.TCPConn
	raw         syscall.RawConn
	read, write socketCall
}

// socketCall holds the argument and the result of one system call, so that a call allocates nothing.
type socketCall struct {
	number, flags uintptr
	buffer        []byte
	length        uintptr
	errno         syscall.Errno
	callback      func(descriptor uintptr) (isDone bool)
}

func wrapSocket(socket net.Conn) net.Conn {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket
	}
	wrapped := &rawSocket{
		TCPConn: tcp, raw: raw,
		read: socketCall{number: unix.SYS_RECVFROM}, write: socketCall{number: unix.SYS_SENDTO, flags: unix.MSG_NOSIGNAL},
	}
	wrapped.read.callback, wrapped.write.callback = wrapped.read.tryTransfer, wrapped.write.tryTransfer
	return wrapped
}

func (call *socketCall) tryTransfer(descriptor uintptr) (isDone bool) {
	for {
		call.length, _, call.errno = syscall.RawSyscall6(
			call.number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(call.buffer))), uintptr(len(call.buffer)), call.flags, 0, 0)
		if call.errno != syscall.EINTR {
			return call.errno != syscall.EAGAIN
		}
	}
}

func (call *socketCall) takeResult(name string, waitErr error) (int, error) {
	if call.buffer = nil; waitErr != nil {
		return 0, waitErr
	} else if call.errno != 0 {
		return 0, os.NewSyscallError(name, call.errno)
	}
	return int(call.length), nil
}

func (socket *rawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	socket.read.buffer = buffer
	length, err := socket.read.takeResult("recvfrom", socket.raw.Read(socket.read.callback))
	if length == 0 && err == nil {
		return 0, io.EOF
	}
	return length, err
}

func (socket *rawSocket) Write(buffer []byte) (total int, err error) {
	for length := 0; total < len(buffer) && err == nil; total += length {
		socket.write.buffer = buffer[total:]
		length, err = socket.write.takeResult("sendto", socket.raw.Write(socket.write.callback))
	}
	return total, err
}
