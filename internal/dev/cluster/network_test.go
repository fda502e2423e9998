package cluster

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// connectThroughProxy returns both ends of a connection that node "a" dialed to node "b".
func connectThroughProxy(t *testing.T) (network *Network, a, b net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	network = newNetwork()
	address, err := network.addProxy(route{"a", "b"}, "127.0.0.1:0", listener.Addr().String())
	require.NoError(t, err)
	a, err = net.Dial("tcp", address)
	require.NoError(t, err)
	b, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		network.close()
		a.Close()
		b.Close()
	})
	return network, a, b
}

func receiveByte(t *testing.T, receiver net.Conn, timeout time.Duration) error {
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(timeout)))
	_, err := receiver.Read(make([]byte, 1))
	return err
}

func transferByte(t *testing.T, sender, receiver net.Conn, timeout time.Duration) error {
	_, err := sender.Write([]byte{1})
	require.NoError(t, err)
	return receiveByte(t, receiver, timeout)
}

func TestOneWayPartitionHoldsBytesUntilHealed(t *testing.T) {
	network, a, b := connectThroughProxy(t)
	network.PartitionOneWay([]string{"b"}, []string{"a"})
	require.NoError(t, transferByte(t, a, b, time.Minute))
	require.ErrorIs(t, transferByte(t, b, a, 50*time.Millisecond), os.ErrDeadlineExceeded)
	require.NoError(t, b.Close())
	require.ErrorIs(t, receiveByte(t, a, 50*time.Millisecond), os.ErrDeadlineExceeded)
	network.Heal()
	require.NoError(t, receiveByte(t, a, time.Minute))
	require.ErrorIs(t, receiveByte(t, a, time.Minute), io.EOF)
}

func TestPartitionBlocksBothDirections(t *testing.T) {
	network, a, b := connectThroughProxy(t)
	network.Partition([]string{"a"}, []string{"b"})
	require.ErrorIs(t, transferByte(t, a, b, 50*time.Millisecond), os.ErrDeadlineExceeded)
	require.ErrorIs(t, transferByte(t, b, a, 50*time.Millisecond), os.ErrDeadlineExceeded)
}

func TestRoundTripIsAdded(t *testing.T) {
	network, a, b := connectThroughProxy(t)
	network.SetRoundTrip([]string{"a"}, []string{"b"}, 60*time.Millisecond)
	start := time.Now()
	require.NoError(t, transferByte(t, a, b, time.Minute))
	require.NoError(t, transferByte(t, b, a, time.Minute))
	require.GreaterOrEqual(t, time.Since(start), 60*time.Millisecond)
}
