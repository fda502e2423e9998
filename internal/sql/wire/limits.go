package wire

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// Wait is what a connection expects of its client.
type Wait uint8

// The waits, which MySQL limits by wait_timeout, net_read_timeout and net_write_timeout.
const (
	waitNone Wait = iota
	WaitForCommand
	WaitForInput
	WaitForOutput
	waitCount
)

// stallDetector times the waits of a connection by sampling them, so that a command reads no clock.
type stallDetector struct {
	// progress is the current Wait plus waitCount times the number of earlier ones.
	progress atomic.Uint64
	timeouts [waitCount]atomic.Int64
	// Only sampleWait uses sample and sampleTime.
	sample     uint64
	sampleTime time.Time
}

func (detector *stallDetector) beginWait(wait Wait) {
	detector.progress.Store((detector.progress.Load()/uint64(waitCount)+1)*uint64(waitCount) + uint64(wait))
}

// SetTimeout sets the time after which IsStalled reports a wait. 0 means no limit.
func (conn *Conn) SetTimeout(wait Wait, timeout time.Duration) {
	conn.stalls.timeouts[wait].Store(int64(timeout))
}

// IsStalled reports whether the current wait has exceeded its timeout. One goroutine may call it periodically
// while commands run.
func (conn *Conn) IsStalled(now time.Time) bool {
	wait, duration := conn.stalls.sampleWait(now)
	timeout := time.Duration(conn.stalls.timeouts[wait].Load())
	return timeout > 0 && duration >= timeout
}

// GetIdleDuration returns for how long at least the client has had its last reply without sending a command. Only the
// goroutine that calls IsStalled may call it.
func (conn *Conn) GetIdleDuration(now time.Time) time.Duration {
	if wait, duration := conn.stalls.sampleWait(now); wait == WaitForCommand {
		return duration
	}
	return 0
}

func (detector *stallDetector) sampleWait(now time.Time) (Wait, time.Duration) {
	if progress := detector.progress.Load(); progress != detector.sample {
		detector.sample, detector.sampleTime = progress, now
	}
	return Wait(detector.sample % uint64(waitCount)), now.Sub(detector.sampleTime)
}

// readFrame fills frame in steps, each of which starts a new wait.
func (conn *Conn) readFrame(frame []byte) error {
	for len(frame) > 0 {
		if len(frame) > conn.reader.Buffered() {
			conn.stalls.beginWait(WaitForInput)
		}
		size, err := io.ReadFull(conn.reader, frame[:min(len(frame), flushThreshold)])
		if err != nil {
			return err
		}
		frame = frame[size:]
	}
	return nil
}

// reserveInput charges size more bytes of the running command. It counts them twice, because the session copies them.
func (conn *Conn) reserveInput(size int) bool {
	conn.commandSize += size
	return conn.commandMemory.GrowTo(2 * int64(min(conn.commandSize, conn.maxPacketSize)))
}

func (conn *Conn) releaseInput() {
	if conn.requestBuffers != nil && cap(conn.input) > maxRetainedBufferSize {
		conn.input, conn.parameters = nil, nil
	}
	conn.commandSize = 0
	conn.commandMemory.Release()
}

// resizeStatementMemory charges the prepared statements, their long data and addedSize more bytes.
func (conn *Conn) resizeStatementMemory(addedSize int) (isReserved bool) {
	size := int64(conn.preparedSize + conn.longDataSize + addedSize)
	conn.statementMemory.ShrinkTo(size)
	return conn.statementMemory.GrowTo(size)
}

func (conn *Conn) clearStatements() {
	conn.statements.removeAllStatements()
	conn.preparedSize, conn.longDataSize = 0, 0
	conn.statementMemory.Release()
}

func (conn *Conn) newInputMemoryError() *sqlerror.Error {
	return sqlerror.NewError(sqlerror.CodeOverloaded, "The packets, files and prepared statements of all connections exceed %d bytes; back off and retry", conn.commandMemory.Pool.Limit)
}
