package wire

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/sql/dispatch"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

type capability uint32

const (
	clientLongPassword      capability = 1 << 0
	clientFoundRows         capability = 1 << 1
	clientLongFlag          capability = 1 << 2
	clientConnectWithDB     capability = 1 << 3
	clientLocalFiles        capability = 1 << 7
	clientProtocol41        capability = 1 << 9
	clientSSL               capability = 1 << 11
	clientTransactions      capability = 1 << 13
	clientSecureConnection  capability = 1 << 15
	clientMultiStatements   capability = 1 << 16
	clientMultiResults      capability = 1 << 17
	clientPluginAuth        capability = 1 << 19
	clientConnectAttributes capability = 1 << 20
	clientLongAuthResponse  capability = 1 << 21

	// serverCapabilities omits CLIENT_DEPRECATE_EOF. The EOF packet after the columns tells a client that no
	// cursor was opened; without it, Connector/J releases with useCursorFetch read the first row as that packet.
	serverCapabilities = clientLongPassword | clientFoundRows | clientLongFlag | clientConnectWithDB |
		clientLocalFiles | clientProtocol41 | clientTransactions | clientSecureConnection | clientMultiStatements |
		clientMultiResults | clientPluginAuth | clientConnectAttributes | clientLongAuthResponse
)

const (
	protocolVersion = 10
	challengeSize   = 20
	// handshakeTimeout and maxHandshakePacketSize bound what an unauthenticated
	// client can hold.
	handshakeTimeout       = 10 * time.Second
	maxHandshakePacketSize = 64 << 10
	// tlsRequestSize is the fixed part of the handshake response. A client that
	// sends only this part asks to start TLS.
	tlsRequestSize = 32
)

// Options configures the server side of a connection.
type Options struct {
	ConnectionID  uint32
	ServerVersion string
	// TLS is offered to clients unless it is nil.
	TLS *tls.Config
	// RequireTLS refuses clients that do not start TLS.
	RequireTLS bool
	// MaxPacketSize limits a command, and the long data of all prepared statements.
	MaxPacketSize int
	// InputMemory, unless nil, limits the packets, files and prepared statements of all connections together.
	InputMemory *memorybudget.Pool
	// Dispatcher runs the commands. If it is nil, the goroutine that calls Serve does.
	Dispatcher *dispatch.Dispatcher
	// OpenSession authenticates the client. If it returns an error, the client
	// receives it and the connection is closed.
	OpenSession func(*Conn, *Login) (Session, error)
}

// Login is what a client states in the handshake. Nothing in it is authenticated
// until MatchesPassword returns true.
type Login struct {
	User        string
	Database    string
	CollationID uint16
	// ClientName is the name of the driver, if it sent one.
	ClientName string
	// CanFailOver is the connection attribute vinterdb_failover=1, with which a client states that it knows other nodes.
	CanFailOver bool
	// TLS is nil unless the client has started TLS. Its VerifiedChains are authenticated.
	TLS *tls.ConnectionState

	plugin    string
	challenge []byte
	response  []byte
}

// Refuse sends reason to a client instead of the greeting and closes the socket.
func Refuse(socket net.Conn, reason *sqlerror.Error) error {
	conn := newConn(socket)
	conn.writeError(reason)
	return errors.Join(socket.SetDeadline(time.Now().Add(handshakeTimeout)), conn.flush(), socket.Close())
}

// runHandshake leaves the final OK packet in the output buffer.
func (conn *Conn) runHandshake(options *Options) (Session, error) {
	if err := conn.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	login := &Login{challenge: newChallenge()}
	conn.login = login
	conn.writeGreeting(options, login.challenge)
	payload, err := conn.exchangePackets()
	if err != nil {
		return nil, err
	}
	usesTLS := len(payload) == tlsRequestSize && options.TLS != nil
	if usesTLS {
		conn.tlsTransport = prefetchedConn{Conn: &conn.socket, prefetched: conn.reader}
		stream := tls.Server(&conn.tlsTransport, options.TLS)
		conn.stream = stream
		conn.reader = bufio.NewReaderSize(conn.stream, readBufferSize)
		if payload, err = conn.readPacket(); err != nil {
			return nil, err
		}
		login.TLS, conn.tlsMemory = new(stream.ConnectionState()), findTLSMemory(stream)
	}
	conn.capabilities, err = decodeLogin(payload, login)
	if err != nil {
		return nil, err
	}
	if options.RequireTLS && !usesTLS {
		return nil, sqlerror.NewError(sqlerror.CodeTLSRequired, "This server requires TLS; enable it in the client")
	}
	if err := checkClientCollation(login.CollationID); err != nil {
		return nil, err
	}
	if len(login.response) == 0 || (login.plugin != nativePasswordPlugin && login.plugin != cachingSHA2Plugin) {
		if err := conn.repeatChallenge(login); err != nil {
			return nil, err
		}
	}
	if err := conn.socket.SetDeadline(time.Time{}); err != nil {
		return nil, err
	}
	session, err := options.OpenSession(conn, login)
	if err != nil {
		return nil, err
	}
	conn.confirmAuthentication(login)
	conn.WriteOK(OK{})
	return session, nil
}

// confirmAuthentication writes what the plugin expects before the OK packet.
func (conn *Conn) confirmAuthentication(login *Login) {
	if login.plugin == cachingSHA2Plugin {
		const fastAuthenticationSuccess = 3
		conn.beginPacket()
		conn.output = append(conn.output, markerAuthMoreData, fastAuthenticationSuccess)
		conn.endPacket()
	}
}

// newChallenge returns no NUL, because clients treat the challenge as a C string.
func newChallenge() []byte { return []byte(rand.Text()[:challengeSize]) }

// changeUser replaces the session. It ignores the response in the command, which answers
// the handshake's challenge, and sends a new challenge.
func (conn *Conn) changeUser(reader *payloadReader) error {
	conn.closeSession()
	login := conn.login
	login.User, login.challenge = reader.readNullTerminated(), newChallenge()
	reader.readBytes(reader.readFixed(1))
	login.Database = reader.readNullTerminated()
	if len(reader.remaining) >= 2 {
		login.CollationID = uint16(reader.readFixed(2))
	}
	if err := checkClientCollation(login.CollationID); err != nil {
		return err
	}
	if err := conn.repeatChallenge(login); err != nil {
		return err
	}
	session, err := conn.openSession(conn, login)
	if err == nil {
		conn.session = session
		conn.confirmAuthentication(login)
	}
	return err
}

func (conn *Conn) exchangePackets() ([]byte, error) {
	if err := conn.flush(); err != nil {
		return nil, err
	}
	return conn.readPacket()
}

func (conn *Conn) writeGreeting(options *Options, challenge []byte) {
	offered := serverCapabilities
	if options.TLS != nil {
		offered |= clientSSL
	}
	conn.beginPacket()
	output := appendNullTerminated(append(conn.output, protocolVersion), options.ServerVersion)
	output = appendFixed(output, uint64(options.ConnectionID), 4)
	output = appendNullTerminated(output, challenge[:8])
	output = appendFixed(output, uint64(offered), 2)
	output = append(output, CollationUTF8)
	output = appendFixed(output, uint64(conn.Status), 2)
	output = appendFixed(output, uint64(offered>>16), 2)
	output = append(output, challengeSize+1)
	output = append(output, make([]byte, 10)...)
	output = appendNullTerminated(output, challenge[8:])
	conn.output = appendNullTerminated(output, nativePasswordPlugin)
	conn.endPacket()
}

// decodeLogin fills login from a handshake response and returns the capabilities
// that both sides have.
func decodeLogin(payload []byte, login *Login) (capability, error) {
	reader := payloadReader{remaining: payload}
	capabilities := capability(reader.readFixed(4)) & serverCapabilities
	reader.readBytes(4) // the client's packet size limit
	login.CollationID = uint16(reader.readFixed(1))
	reader.readBytes(23) // reserved
	login.User = reader.readNullTerminated()
	if capabilities&clientLongAuthResponse != 0 {
		login.response = bytes.Clone(reader.readLengthPrefixed())
	} else {
		login.response = bytes.Clone(reader.readBytes(reader.readFixed(1)))
	}
	if capabilities&clientConnectWithDB != 0 {
		login.Database = reader.readNullTerminated()
	}
	login.plugin = nativePasswordPlugin
	if capabilities&clientPluginAuth != 0 {
		login.plugin = reader.readNullTerminated()
	}
	if reader.isMalformed || capabilities&clientProtocol41 == 0 {
		return capabilities, sqlerror.NewError(sqlerror.CodeBadHandshake, "Bad handshake: expected a protocol 4.1 response")
	}
	// The attributes are optional, so a truncated list is not an error.
	attributes := payloadReader{remaining: reader.readLengthPrefixed()}
	for capabilities&clientConnectAttributes != 0 && len(attributes.remaining) > 0 {
		switch name, value := attributes.readLengthPrefixed(), attributes.readLengthPrefixed(); string(name) {
		case "_client_name":
			login.ClientName = string(value)
		case "vinterdb_failover":
			login.CanFailOver = string(value) == "1"
		}
	}
	return capabilities, nil
}

// repeatChallenge keeps the client's plugin if it is supported, because MySQL 9 clients lack mysql_native_password.
func (conn *Conn) repeatChallenge(login *Login) error {
	if login.plugin != cachingSHA2Plugin {
		login.plugin = nativePasswordPlugin
	}
	conn.beginPacket()
	conn.output = appendNullTerminated(append(conn.output, markerAuthSwitch), login.plugin)
	conn.output = appendNullTerminated(conn.output, login.challenge)
	conn.endPacket()
	response, err := conn.exchangePackets()
	login.response = bytes.Clone(response)
	return err
}

// prefetchedConn gives TLS the bytes that were buffered with the TLS request.
type prefetchedConn struct {
	net.Conn
	prefetched *bufio.Reader
}

func (conn *prefetchedConn) Read(buffer []byte) (int, error) {
	if conn.prefetched != nil && conn.prefetched.Buffered() > 0 {
		return conn.prefetched.Read(buffer)
	}
	conn.prefetched = nil
	return conn.Conn.Read(buffer)
}
