package sql

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/priority"
)

// handshakeSocket runs the computation after each Read of a handshake in a turn of the scheduler. A silent client has no turn.
type handshakeSocket struct {
	net.Conn
	ctx context.Context
	// scheduler is nil after the handshake.
	scheduler *priority.Scheduler
	task      priority.Task
	deadline  time.Time
}

func (socket *handshakeSocket) waitForTurn() error {
	start := time.Now()
	socket.task.WaitForTurn(socket.ctx, socket.scheduler)
	if socket.deadline.IsZero() {
		return nil
	}
	return socket.SetDeadline(socket.deadline.Add(time.Since(start))) // The timeout is for the client's delays.
}

// endHandshake may be called repeatedly.
func (socket *handshakeSocket) endHandshake() {
	socket.task.EndTurn(socket.scheduler)
	socket.scheduler = nil
}

func (socket *handshakeSocket) Read(buffer []byte) (int, error) {
	if socket.scheduler == nil {
		return socket.Conn.Read(buffer)
	}
	socket.task.EndTurn(socket.scheduler)
	size, err := socket.Conn.Read(buffer)
	if err == nil {
		err = socket.waitForTurn()
	}
	return size, err
}

func (socket *handshakeSocket) SetDeadline(deadline time.Time) error {
	socket.deadline = deadline
	return socket.Conn.SetDeadline(deadline)
}

// SyscallConn lets the dispatcher take the descriptor.
func (socket *handshakeSocket) SyscallConn() (syscall.RawConn, error) {
	if system, hasDescriptor := socket.Conn.(syscall.Conn); hasDescriptor {
		return system.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
