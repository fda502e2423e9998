package engine_test

import (
	"context"
	databasesql "database/sql"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

// noLocalFilesConn clears CLIENT_LOCAL_FILES in the handshake response, where the driver always sets it.
type noLocalFilesConn struct {
	net.Conn
	hasSentHandshake bool
}

func (conn *noLocalFilesConn) Write(packet []byte) (int, error) {
	const capabilitiesOffset, clientLocalFiles = 4, 1 << 7
	if !conn.hasSentHandshake {
		packet, conn.hasSentHandshake = slices.Clone(packet), true
		packet[capabilitiesOffset] &^= clientLocalFiles
	}
	return conn.Conn.Write(packet)
}

func (server *server) connectClientWithoutLocalFiles() *client {
	return server.connectWrappedClient(func(socket net.Conn) net.Conn { return &noLocalFilesConn{Conn: socket} })
}

func (server *server) connectWrappedClient(wrapSocket func(net.Conn) net.Conn) *client {
	config, err := mysql.ParseDSN(server.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword))
	require.NoError(server.t, err)
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return wrapSocket(socket), err
	}
	connector, err := mysql.NewConnector(config)
	require.NoError(server.t, err)
	db := databasesql.OpenDB(connector)
	server.t.Cleanup(func() { _ = db.Close() }) // The server closes the connection.
	conn, err := db.Conn(server.t.Context())
	require.NoError(server.t, err)
	return &client{server: server, conn: conn}
}

func TestRefusedLocalFileSettlesTheKey(t *testing.T) {
	const load = "LOAD DATA LOCAL INFILE 'Reader::amounts' INTO TABLE orders (amount)"
	mysql.RegisterReaderHandler("amounts", func() io.Reader { return strings.NewReader("5\n") })
	defer mysql.DeregisterReaderHandler("amounts")
	_, first := connectOrderClient(t, proof.FormatVersion)

	require.NotContains(t, first.runRequest("committed", load), "error")
	assert.Equal(t, "error 1180", first.connectClientWithoutLocalFiles().runRequest("committed", load))

	require.NotContains(t, first.runRequest("open", "BEGIN", load), "error")
	assert.Equal(t, "error 3948", first.connectClientWithoutLocalFiles().runRequest("open", load))
	assert.Equal(t, "error 1213", first.runStatement("COMMIT"))

	assert.Equal(t, "affected 0; error 3948; affected 1; affected 0",
		first.connectClientWithoutLocalFiles().runRequest("continued", "BEGIN", load, incrementText, "COMMIT"))
	assert.Equal(t, "affected 0; error 3948", first.connectClient("").runRequest("continued", "BEGIN", load))
	first.requireResult("6", "SELECT SUM(amount) FROM orders")
}

// uploadingConn answers file requests in place of the driver, which closes its connection if a file is refused.
type uploadingConn struct {
	net.Conn
	mebibyteCount int
}

func (conn *uploadingConn) Read(buffer []byte) (int, error) {
	const sequenceOffset, markerOffset, markerLocalFile = 3, 4, 0xfb
	size, err := io.ReadAtLeast(conn.Conn, buffer, markerOffset+1)
	if err != nil || buffer[markerOffset] != markerLocalFile {
		return size, err
	}
	var packets []byte
	for index := range conn.mebibyteCount {
		packets = append(append(packets, 0, 0, 0x10, byte(index+2)), make([]byte, 1<<20)...)
	}
	if _, err := conn.Write(append(packets, 0, 0, 0, byte(conn.mebibyteCount+2))); err != nil {
		return 0, err
	}
	size, err = io.ReadAtLeast(conn.Conn, buffer, markerOffset+1)
	buffer[sequenceOffset] = 1
	return size, err
}

func (server *server) connectUploadingClient(mebibyteCount int) *client {
	return server.connectWrappedClient(func(socket net.Conn) net.Conn { return &uploadingConn{Conn: socket, mebibyteCount: mebibyteCount} })
}

const uploadedLoad = "LOAD DATA LOCAL INFILE 'uploaded' INTO TABLE orders (amount)"

func TestOversizedLocalFileSettlesTheKey(t *testing.T) {
	_, first := connectOrderClient(t, proof.FormatVersion)
	const mebibyteCount = engine.MaxPacketSize>>20 + 1
	require.Equal(t, "affected 1", first.runRequest("committed", incrementText))
	assert.Equal(t, "error 1180", first.connectUploadingClient(mebibyteCount).runRequest("committed", uploadedLoad))

	uploader := first.connectUploadingClient(mebibyteCount)
	require.Equal(t, "affected 0; affected 1", first.runRequest("open", "BEGIN", incrementText))
	assert.Equal(t, "error 1197", uploader.runRequest("open", uploadedLoad))
	assert.Equal(t, "error 1213", first.runStatement("COMMIT"))

	for range 2 {
		assert.Equal(t, "affected 0; error 1197; affected 1; affected 0", uploader.runRequest("continued", "BEGIN", uploadedLoad, incrementText, "COMMIT"))
	}
}

func TestRepeatedRefusalDoesNotAnswerTheNextStatementWithItsText(t *testing.T) {
	_, first := connectOrderClient(t, proof.FormatVersion)
	conn := new(uploadingConn)
	uploader := first.connectWrappedClient(func(socket net.Conn) net.Conn {
		conn.Conn = socket
		return conn
	})
	for range 2 {
		conn.mebibyteCount = engine.MaxPacketSize>>20 + 1
		require.Equal(t, "affected 0; error 1197", uploader.runRequest("split", "BEGIN", uploadedLoad))
		conn.mebibyteCount = 0
		require.Equal(t, "affected 0", uploader.runStatement(uploadedLoad))
		require.Equal(t, "affected 1", uploader.runStatement(incrementText))
		require.Equal(t, "affected 0", uploader.runStatement("COMMIT"))
	}
}

func TestRepetitionOfATransactionThatContinuedAfterASkippedLocalFile(t *testing.T) {
	network, unlimited := connectOrderClient(t, proof.FormatVersion)
	limited := &server{t: t, Node: network.StartNode(1, func(config *sql.Config) { config.Engine.MemoryPoolBytes = 1 << 20 })}
	require.Equal(t, "affected 0; error 1637; affected 1; affected 0", limited.connectUploadingClient(1).runRequest("payment", "BEGIN", uploadedLoad, incrementText, "COMMIT"))
	assert.Equal(t, "affected 0; error 1180", unlimited.connectUploadingClient(1).runRequest("payment", "BEGIN", uploadedLoad))
}
