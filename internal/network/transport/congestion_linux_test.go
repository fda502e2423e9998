package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSocketThatDefaultsToBBRStartsWithReno(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	rawSocket, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	sender := linuxSender{rawSocket}
	if sender.selectBBR(true); sender.getAlgorithm() != "bbr" {
		t.Skip("this process cannot select BBR")
	}
	require.NotNil(t, newCongestionPolicy(socket))
	require.Equal(t, "reno", sender.getAlgorithm())
	require.Zero(t, sender.countLostSegments())
	require.Nil(t, newCongestionPolicy(socket), "another default is kept")
}
