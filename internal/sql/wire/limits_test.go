package wire

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
)

func TestInputMemoryIsSharedByConnections(t *testing.T) {
	db := openEchoServer(t, Options{InputMemory: &memorybudget.Pool{Limit: 4 << 20}}, "user:secret", "")
	holder, err := db.Conn(t.Context())
	require.NoError(t, err)
	defer holder.Close()
	text := strings.Repeat(" ", 1<<20)
	held, err := holder.PrepareContext(t.Context(), text)
	require.NoError(t, err)

	query := text + text[:3<<18]
	_, err = db.ExecContext(t.Context(), query)
	require.ErrorContains(t, err, "Error 1637")
	mysql.RegisterReaderHandler("large", func() io.Reader { return strings.NewReader(query) })
	_, err = db.ExecContext(t.Context(), "Reader::large")
	require.ErrorContains(t, err, "Error 1637")

	require.NoError(t, held.Close())
	require.NoError(t, holder.PingContext(t.Context())) // Closing a statement has no response.
	_, err = db.ExecContext(t.Context(), query)
	require.ErrorContains(t, err, "failed after 0 rows")
	_, err = db.ExecContext(t.Context(), "Reader::large")
	require.NoError(t, err)
}

// A client that has its reply may send the next command on another connection at once.
func TestInputMemoryIsReleasedBeforeTheReplyEnds(t *testing.T) {
	pool := &memorybudget.Pool{Limit: 4 << 20}
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	options := Options{MaxPacketSize: 2 << 20, InputMemory: pool, OpenSession: func(conn *Conn, _ *Login) (Session, error) { return echoSession{conn: conn}, nil }}
	go func() { _ = Serve(t.Context(), serverSocket, options) }()
	client := packetClient{t: t, Conn: &Conn{stream: clientSocket, requestBuffers: &requestBuffers{reader: bufio.NewReader(clientSocket)}, maxPacketSize: 1000}}
	client.readResponse()
	client.authenticate(encodeHandshake(0, CollationUTF8), "secret")

	client.beginPacket()
	client.output = append(append(client.output, commandQuery), make([]byte, 1<<20)...)
	client.endPacket()
	require.NoError(t, client.flush())
	_, err := clientSocket.Read(make([]byte, 1)) // The pipe has no buffer, so the server is still writing.
	require.NoError(t, err)
	require.True(t, (&memorybudget.Reservation{Pool: pool}).GrowTo(pool.Limit))
}
