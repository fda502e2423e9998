package sql

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/priority"
)

// maxRankedTurnCount exceeds the turns of any ordinary handshake. A client that sends its bytes one by one then
// loses the rank of its arrival.
const maxRankedTurnCount = 8

// handshakeSocket runs the computation after each Read of a handshake in a turn of the scheduler. A silent client has
// no turn. Handshakes that began earlier go first, so a flood of them ends one by one instead of all timing out.
type handshakeSocket struct {
	net.Conn
	ctx context.Context
	// scheduler is nil after the handshake.
	scheduler      *priority.Scheduler
	task           priority.Task
	rank, deadline time.Time
	turnCount      int
}

func (socket *handshakeSocket) waitForTurn() error {
	start := time.Now()
	if socket.turnCount == 0 || socket.turnCount >= maxRankedTurnCount {
		socket.rank = start
	}
	socket.turnCount++
	socket.task.WaitForTurn(socket.ctx, socket.scheduler, socket.rank)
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
