package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/vinterhall/vinterdb/internal/sql/dispatch"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

const (
	commandQuit            = 0x01
	commandInitDatabase    = 0x02
	commandQuery           = 0x03
	commandFieldList       = 0x04
	commandKill            = 0x0c
	commandPing            = 0x0e
	commandChangeUser      = 0x11
	commandPrepare         = 0x16
	commandExecute         = 0x17
	commandSendLongData    = 0x18
	commandCloseStatement  = 0x19
	commandResetStatement  = 0x1a
	commandSetOption       = 0x1b
	commandResetConnection = 0x1f
)

// Session executes the commands of one authenticated connection, one at a time.
// An error that a method returns is sent to the client.
type Session interface {
	// InitDatabase selects the default database.
	InitDatabase(name string) error
	// Query executes text and writes one OK packet or result set per statement
	// to the connection. All but the last have StatusMoreResults set.
	Query(text string) error
	// Prepare parses a statement with placeholders. It also returns the expected result columns, or nil if there is no result set.
	Prepare(text string) (Statement, []Column, error)
	// Execute runs a result of Prepare, and writes one OK packet or result set to the connection. parameters
	// and their bytes are valid only during the call.
	Execute(statement Statement, parameters []Parameter) error
	// RefusePrepare replaces or follows Prepare if the statement or the connection exceeds the limit that cause names. It returns the error for the client.
	RefusePrepare(text string, cause error) error
	// RefuseCommand replaces Query, Prepare or Execute if the command's input has the error cause. It returns the error for the client.
	RefuseCommand(command RefusedCommand, cause error) error
	// Reset restores the state that the session had after authentication, except
	// for the default database.
	Reset() error
	// Close releases the session when the connection ends.
	Close()
}

// RefusedCommand describes the statement of a command that does not run.
type RefusedCommand struct {
	Text string
	// IsTruncated says that Text is only a prefix, which may be empty.
	IsTruncated bool
	IsPrepare   bool
}

// Serve runs the handshake and then executes commands until the client
// disconnects or ctx ends. It closes socket, and returns nil after an orderly disconnect.
func Serve(ctx context.Context, socket net.Conn, options Options) error {
	conn := newConn(socket)
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	session, err := conn.runHandshake(&options)
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		conn.writeError(err)
		_ = conn.flush() // The handshake error is the one to report.
		return err
	}
	conn.session, conn.openSession = session, options.OpenSession
	defer conn.closeSession()
	conn.maxPacketSize = options.MaxPacketSize
	conn.commandMemory.Pool, conn.statementMemory.Pool = options.InputMemory, options.InputMemory
	defer conn.releaseInput()
	if err := conn.socket.Serve(options.Dispatcher, (*inputHandler)(conn)); err != nil {
		return err
	}
	if errors.Is(conn.streamErr, io.EOF) {
		return nil
	}
	return conn.streamErr
}

func newConn(socket net.Conn) *Conn {
	conn := &Conn{Status: StatusAutocommit, socket: dispatch.Socket{Conn: socket}, maxPacketSize: maxHandshakePacketSize}
	conn.stream = &conn.socket
	conn.acquireRequestBuffers()
	return conn
}

// inputHandler implements dispatch.Handler without adding to the methods that sessions see.
type inputHandler Conn

func (handler *inputHandler) HandleInput() (isOpen bool) {
	conn := (*Conn)(handler)
	conn.prefetchMemory()
	conn.acquireRequestBuffers()
	for conn.flush() == nil && conn.session != nil && !conn.isClosing {
		conn.discardLargeOutput()
		conn.stalls.beginWait(WaitForCommand)
		if conn.isIdle() {
			conn.releaseBuffers()
			return true
		} else if conn.streamErr != nil {
			break
		}
		conn.sequence, conn.WarningCount, conn.result = 0, 0, resultState{}
		conn.Status &^= StatusMoreResults
		if err := conn.runCommand(conn.session); err != nil {
			conn.writeError(err)
		}
		// This precedes the reply, after which the client may use another connection.
		conn.releaseInput()
	}
	return false
}

// isIdle reports whether the next command has not begun to arrive. Any other read error sets streamErr.
func (conn *Conn) isIdle() bool {
	conn.socket.SetPolling(true)
	_, err := conn.reader.Peek(1)
	conn.socket.SetPolling(false)
	if errors.Is(err, dispatch.ErrNoInput) {
		return true
	}
	conn.streamErr = err
	return false
}

func (conn *Conn) runCommand(session Session) error {
	payload, err := conn.readPacket()
	if err != nil && len(payload) > 0 && payload[0] == commandSendLongData {
		// The command has no response, and the statement must not run with a part of its parameter.
		return conn.failStream(err)
	} else if err != nil {
		return conn.refuseCommand(payload, true, err)
	}
	conn.stalls.beginWait(waitNone)
	reader := payloadReader{remaining: payload}
	command := reader.readFixed(1)
	hasText := command == commandQuery || command == commandPrepare || command == commandInitDatabase
	if err := checkASCII(reader.remaining, hasText && conn.InputEncoding.requiresASCIIInput()); err != nil {
		return conn.refuseCommand(payload, false, err)
	}
	switch command {
	case commandQuery:
		return session.Query(string(reader.remaining))
	case commandExecute:
		return conn.executeStatement(&reader, nil)
	case commandPrepare:
		return conn.prepareStatement(session, string(reader.remaining))
	case commandSendLongData:
		conn.storeLongData(&reader)
	case commandCloseStatement:
		conn.closeStatement(&reader)
	case commandResetStatement:
		return conn.acknowledge(conn.resetStatement(&reader))
	case commandInitDatabase:
		return conn.acknowledge(session.InitDatabase(string(reader.remaining)))
	case commandResetConnection:
		conn.clearStatements()
		return conn.acknowledge(session.Reset())
	case commandChangeUser:
		return conn.acknowledge(conn.changeUser(&reader))
	case commandKill:
		return session.Query(fmt.Sprintf("KILL %d", reader.readFixed(4)))
	case commandPing:
		conn.WriteOK(OK{})
	case commandSetOption:
		conn.capabilities &^= clientMultiStatements
		if reader.readFixed(2) == 0 && !reader.isMalformed {
			conn.capabilities |= clientMultiStatements
		}
		conn.EndResultSet()
	case commandQuit:
		return conn.failStream(io.EOF)
	case commandFieldList:
		return sqlerror.NewError(sqlerror.CodeUnknownCommand, "COM_FIELD_LIST is not supported; use SHOW COLUMNS")
	default:
		return sqlerror.NewError(sqlerror.CodeUnknownCommand, "Protocol command 0x%02x is not supported", command)
	}
	return nil
}

// refuseCommand returns the error for payload, and informs the session if that is a statement.
func (conn *Conn) refuseCommand(payload []byte, isTruncated bool, cause error) error {
	reader := payloadReader{remaining: payload}
	switch command := reader.readFixed(1); command {
	case commandQuery, commandPrepare:
		return conn.session.RefuseCommand(RefusedCommand{Text: string(reader.remaining), IsTruncated: isTruncated, IsPrepare: command == commandPrepare}, cause)
	case commandExecute:
		return conn.executeStatement(&reader, cause)
	}
	return cause
}

func (conn *Conn) closeSession() {
	if conn.session != nil {
		conn.session.Close()
	}
	conn.session = nil
	conn.clearStatements()
}

// acknowledge writes an OK packet unless err is set, and returns err.
func (conn *Conn) acknowledge(err error) error {
	if err == nil {
		conn.WriteOK(OK{})
	}
	return err
}

// RequestLocalFile asks the client for the file of a LOAD DATA LOCAL statement.
// The caller must close the reader before it writes the statement's result.
func (conn *Conn) RequestLocalFile(name string) (io.ReadCloser, error) {
	if !conn.hasCapability(clientLocalFiles) {
		return nil, sqlerror.NewError(sqlerror.CodeLocalFileDisabled, "Loading local data is disabled in the client")
	}
	conn.beginPacket()
	conn.output = append(append(conn.output, markerLocalFile), name...)
	conn.endPacket()
	if err := conn.flush(); err != nil {
		return nil, err
	}
	return &localFileReader{conn: conn}, nil
}

// localFileReader reads packets up to the empty one that ends the file.
type localFileReader struct {
	conn    *Conn
	pending []byte
	err     error
	// refusal is set once a packet was skipped.
	refusal error
}

func (reader *localFileReader) Read(buffer []byte) (int, error) {
	if len(reader.pending) == 0 && reader.err == nil {
		reader.conn.stalls.beginWait(WaitForInput)
		reader.pending, reader.err = reader.conn.readPacket()
		reader.conn.stalls.beginWait(waitNone)
		switch {
		case sqlerror.HasCode(reader.err, sqlerror.CodeOverloaded):
			reader.pending, reader.err, reader.refusal = nil, nil, reader.err
		case errors.Is(reader.err, io.EOF):
			// A disconnect must not look like the end of the file, or a part of
			// the file would be committed.
			reader.err = io.ErrUnexpectedEOF
		case reader.err != nil:
			reader.err = reader.conn.failStream(reader.err)
		case len(reader.pending) == 0:
			reader.err = io.EOF
		}
	}
	size := copy(buffer, reader.pending)
	reader.pending = reader.pending[size:]
	return size, cmp.Or(reader.refusal, reader.err)
}

// Close skips the rest of the file, which the client sends in any case.
func (reader *localFileReader) Close() error {
	for reader.err == nil {
		reader.pending = nil
		_, _ = reader.Read(nil) // The reader keeps its errors.
	}
	if errors.Is(reader.err, io.EOF) {
		return reader.refusal
	}
	return reader.err
}
