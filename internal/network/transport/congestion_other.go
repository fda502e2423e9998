//go:build !linux

package transport

import "net"

func newCongestionPolicy(net.Conn) *congestionPolicy { return nil }
