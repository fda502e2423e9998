//go:build !race

package dispatch

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// transferBytes skips the scheduler's bookkeeping for system calls, because the socket never blocks.
func (socket *Socket) transferBytes(call uintptr, buffer []byte) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall6(call, uintptr(socket.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	return int(size), errno
}
