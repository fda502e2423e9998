//go:build race

package dispatch

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// transferBytes uses package syscall, which tells the race detector that a write happens before the read of its bytes.
func (socket *Socket) transferBytes(call uintptr, buffer []byte) (int, unix.Errno) {
	transfer := syscall.Write
	if call == unix.SYS_RECVFROM {
		transfer = syscall.Read
	}
	size, err := transfer(socket.descriptor, buffer)
	errno, _ := errors.AsType[unix.Errno](err)
	return size, errno
}
