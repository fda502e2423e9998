package memnet_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/test/simulation/memnet"
)

const (
	address = "127.0.0.1:1000"
	latency = 10 * time.Millisecond
)

var clientHost, serverHost = []string{"client"}, []string{"server"}

type fixture struct {
	*memnet.Network
	serverStack    *memnet.Stack
	client, server net.Conn
}

func runWithConnection(t *testing.T, run func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{Network: memnet.New(rand.New(rand.NewPCG(1, 1)), func(string, string) time.Duration { return latency })}
		f.serverStack = f.NewStack("server")
		listener, err := f.serverStack.Listen(address)
		require.NoError(t, err)
		f.client, err = f.NewStack("client").Dial(t.Context(), address)
		require.NoError(t, err)
		f.server, err = listener.Accept()
		require.NoError(t, err)
		run(t, f)
	})
}

// transferByte returns the error of a read with a timeout of a minute.
func transferByte(t *testing.T, writer, reader net.Conn) error {
	_, err := writer.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = reader.Read(make([]byte, 1))
	return err
}

func TestLimitedBandwidthDelaysButKeepsTheBytes(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		expected, start := make([]byte, 1<<20), time.Now()
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		f.SetBandwidth("server", 512<<10)
		go func() {
			_, err := f.client.Write(expected)
			assert.NoError(t, err)
			assert.Greater(t, time.Since(start), time.Second, "the window must block the writer")
			f.client.Close()
		}()
		actual, err := io.ReadAll(f.server)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.InDelta(t, 2*time.Second+latency, time.Since(start), float64(latency))
	})
}

func TestPartitionHoldsOneDirectionAndTheEndOfTheStream(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.PartitionOneWay(clientHost, serverHost)
		require.NoError(t, transferByte(t, f.server, f.client))
		require.ErrorIs(t, transferByte(t, f.client, f.server), os.ErrDeadlineExceeded)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := f.NewStack("client").Dial(ctx, address)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		require.NoError(t, f.client.Close())
		require.NoError(t, f.server.SetReadDeadline(time.Time{}))
		time.AfterFunc(time.Hour, f.Heal)
		held, err := io.ReadAll(f.server)
		require.NoError(t, err)
		require.Equal(t, []byte{1}, held)
	})
}

func TestStallAndResetAffectOnlyOpenConnections(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		_, resume := f.StallConnections(clientHost, serverHost, 1)
		require.ErrorIs(t, transferByte(t, f.client, f.server), os.ErrDeadlineExceeded)
		_, err := f.NewStack("client").Dial(t.Context(), address)
		require.NoError(t, err)
		resume()
		require.NoError(t, transferByte(t, f.client, f.server))
		require.Equal(t, 2, f.ResetConnections(clientHost, serverHost, 1))
		_, err = f.server.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestClosedStackSendsNothingMore(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.serverStack.Close()
		_, err := f.server.Write([]byte{1})
		require.ErrorIs(t, err, net.ErrClosed)
		require.ErrorIs(t, transferByte(t, f.client, f.client), io.EOF)
		_, err = f.NewStack("client").Dial(t.Context(), address)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		_, err = f.serverStack.Listen(address)
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
