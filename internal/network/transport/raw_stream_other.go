//go:build !linux || race

package transport

import (
	"io"
	"net"
)

// newRawStream returns socket. The race detector learns the order of a write and its read only from ordinary system calls.
func newRawStream(socket net.Conn) io.ReadWriter { return socket }
