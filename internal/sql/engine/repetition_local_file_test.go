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
	config, err := mysql.ParseDSN(server.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword))
	require.NoError(server.t, err)
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return &noLocalFilesConn{Conn: socket}, err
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
