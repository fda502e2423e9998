package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectSocketPair(t *testing.T) (local, remote *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	local, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	remote, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { local.Close(); remote.Close() })
	return local, remote
}

func TestRawStreamTransfersMoreThanTheSocketBuffers(t *testing.T) {
	local, remote := connectSocketPair(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	writeErrors := make(chan error, 1)
	go func() {
		defer local.Close()
		_, err := newRawStream(local).Write(expected)
		writeErrors <- err
	}()
	actual, err := io.ReadAll(newRawStream(remote))
	require.NoError(t, err)
	require.NoError(t, <-writeErrors)
	require.True(t, bytes.Equal(expected, actual), "received %d bytes that differ from the %d sent", len(actual), len(expected))
}

func TestRawStreamReturnsTheErrorsOfPackageNet(t *testing.T) {
	local, remote := connectSocketPair(t)
	stream, buffer := newRawStream(local), make([]byte, 1)
	checkErrors := func(cause error) {
		t.Helper()
		_, expected := local.Read(buffer)
		_, actual := stream.Read(buffer)
		require.ErrorIs(t, actual, cause)
		require.Equal(t, expected, actual)
		_, expected = local.Write(buffer)
		_, actual = stream.Write(buffer)
		require.Equal(t, expected, actual)
	}
	require.NoError(t, local.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := stream.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	checkErrors(os.ErrDeadlineExceeded)

	require.NoError(t, local.SetDeadline(time.Time{}))
	require.NoError(t, remote.SetLinger(0))
	require.NoError(t, remote.Close())
	_, err = stream.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	checkErrors(io.EOF)

	require.NoError(t, local.Close())
	checkErrors(net.ErrClosed)
}
