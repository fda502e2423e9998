//go:build !linux

package sql

import "net"

func wrapSocket(socket net.Conn) net.Conn { return socket }
