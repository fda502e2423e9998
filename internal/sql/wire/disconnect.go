package wire

import (
	"errors"
	"syscall"
)

// IsDisconnected reports whether the client has closed its socket. It may be called
// while a command runs, and consumes no input.
func (conn *Conn) IsDisconnected() (isDisconnected bool) {
	socket, hasDescriptor := conn.socket.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			size, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
			isDisconnected = size == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
		})
	}
	return isDisconnected || err != nil
}
