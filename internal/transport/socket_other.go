//go:build !linux

package transport

import "net"

func wrapRawSocket(socket net.Conn) net.Conn { return socket }
