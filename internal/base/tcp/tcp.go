// Package tcp lets a caller replace the operating system's sockets, as the network simulation does.
package tcp

import (
	"context"
	"net"
)

// Stack opens TCP connections. Its errors for closed sockets and expired deadlines are those of package net.
type Stack interface {
	// Dial connects to address. ctx bounds only the connecting.
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// Dial connects through stack, or through the operating system if that is nil.
func Dial(ctx context.Context, stack Stack, address string) (net.Conn, error) {
	if stack != nil {
		return stack.Dial(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Listen listens on stack, or on the operating system's if that is nil.
func Listen(stack Stack, address string) (net.Listener, error) {
	if stack != nil {
		return stack.Listen(address)
	}
	return net.Listen("tcp", address)
}
