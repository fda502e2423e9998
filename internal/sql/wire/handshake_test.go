package wire

import (
	"bufio"
	"net"
	"testing"

	vitess "github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// packetClient exchanges raw packets with an echo server.
type packetClient struct {
	*Conn
	t      *testing.T
	users  chan string
	result chan error
}

func newPacketClient(t *testing.T) packetClient {
	clientSocket, serverSocket := net.Pipe()
	t.Cleanup(func() { require.NoError(t, clientSocket.Close()) })
	conn := &Conn{stream: clientSocket, requestBuffers: &requestBuffers{reader: bufio.NewReader(clientSocket)}, maxPacketSize: 1000}
	client := packetClient{Conn: conn, t: t, users: make(chan string, 3), result: make(chan error, 1)}
	go func() {
		client.result <- Serve(t.Context(), serverSocket, Options{MaxPacketSize: 1000, OpenSession: func(conn *Conn, login *Login) (Session, error) {
			if !login.MatchesPassword(NewPasswordVerifier("secret")) {
				return nil, sqlerror.NewError(sqlerror.CodeAccessDenied, "denied")
			}
			client.users <- login.User
			return echoSession{conn: conn}, nil
		}})
	}()
	client.readResponse()
	return client
}

func (client packetClient) readResponse() []byte {
	response, err := client.exchangePackets()
	require.NoError(client.t, err)
	return response
}

func (client packetClient) sendPacket(payload []byte) (response []byte) {
	client.beginPacket()
	client.output = append(client.output, payload...)
	client.endPacket()
	return client.readResponse()
}

// authenticate returns the marker of the final packet.
func (client packetClient) authenticate(request []byte, password string) byte {
	challenge := client.sendPacket(request)[len(nativePasswordPlugin)+2:][:challengeSize]
	defer func() { client.sequence = 0 }()
	return client.sendPacket(vitess.ScrambleMysqlNativePassword(challenge, []byte(password)))[0]
}

func encodeHandshake(capabilities capability, collationID byte) []byte {
	fixed := append(appendFixed(nil, uint64(clientProtocol41|capabilities), 8), collationID)
	return append(append(fixed, make([]byte, 23)...), "first\x00\x00"...)
}

func TestChangeUserAuthenticatesAgain(t *testing.T) {
	client := newPacketClient(t)
	require.EqualValues(t, markerOK, client.authenticate(encodeHandshake(0, CollationUTF8), "secret"))
	require.EqualValues(t, markerOK, client.authenticate([]byte("\x11second\x00\x00\x00"), "secret"))
	require.EqualValues(t, markerError, client.authenticate([]byte("\x11third\x00\x00\x00"), "wrong"))
	require.NoError(t, <-client.result, "a failed change ends the connection")
	require.Equal(t, []string{"first", "second"}, []string{<-client.users, <-client.users})
}

func TestCharacterSetsThatBreakEscapingAreRefused(t *testing.T) {
	for name, id := range map[string]byte{"big5": 1, "sjis": 13, "cp932": 95, "gbk": 87, "gb18030": 248} {
		require.Contains(t, string(newPacketClient(t).sendPacket(encodeHandshake(0, id))), "'"+name+"'")

		client := newPacketClient(t)
		require.EqualValues(t, markerOK, client.authenticate(encodeHandshake(0, CollationUTF8), "secret"))
		require.Contains(t, string(client.sendPacket(append([]byte("\x11second\x00\x00\x00"), id, 0))), "'"+name+"'")
		require.NoError(t, <-client.result, "a failed change ends the connection")
	}
}

func TestRepeatedChallengeKeepsCachingSHA2(t *testing.T) {
	client := newPacketClient(t)
	request := payloadReader{remaining: client.sendPacket(appendNullTerminated(encodeHandshake(clientPluginAuth, CollationUTF8), cachingSHA2Plugin))[1:]}
	require.Equal(t, cachingSHA2Plugin, request.readNullTerminated())
	response := vitess.ScrambleCachingSha2Password(request.readBytes(challengeSize), []byte("secret"))
	require.Equal(t, []byte{markerAuthMoreData, 3}, client.sendPacket(response))
	require.EqualValues(t, markerOK, client.readResponse()[0])
}

func TestDeclinedCursorHasAStatusPacketBeforeTheRows(t *testing.T) {
	const deprecateEOF, readOnlyCursor = 1 << 24, 1
	client := newPacketClient(t)
	require.EqualValues(t, markerOK, client.authenticate(encodeHandshake(deprecateEOF, CollationUTF8), "secret"))
	execute := append([]byte{commandExecute}, client.sendPacket([]byte{commandPrepare, '?'})[1:5]...)
	client.readResponse() // the placeholder's definition
	require.EqualValues(t, markerEOF, client.readResponse()[0])
	client.sequence = 0

	require.Equal(t, []byte{1}, client.sendPacket(append(execute, readOnlyCursor, 1, 0, 0, 0, 0, 1, byte(TypeTinyInt), 0, 7)))
	client.readResponse() // the column's definition
	require.Equal(t, []byte{markerEOF, 0, 0, byte(StatusAutocommit), 0}, client.readResponse())
	require.Equal(t, []byte("\x00\x00\x017"), client.readResponse())
}

func TestStatementIDStaysInvalidAfterAResetOrChangeOfUser(t *testing.T) {
	client := newPacketClient(t)
	require.EqualValues(t, markerOK, client.authenticate(encodeHandshake(0, CollationUTF8), "secret"))
	runCommand := func(command byte) []byte {
		defer func() { client.sequence = 0 }()
		return client.sendPacket([]byte{command})
	}
	ids := []string{string(runCommand(commandPrepare)[1:5])}
	require.EqualValues(t, markerOK, runCommand(commandResetConnection)[0])
	ids = append(ids, string(runCommand(commandPrepare)[1:5]))
	require.NotEqual(t, ids[0], ids[1])
	require.EqualValues(t, markerOK, client.authenticate([]byte("\x11second\x00\x00\x00"), "secret"))
	require.NotContains(t, ids, string(runCommand(commandPrepare)[1:5]))
}
