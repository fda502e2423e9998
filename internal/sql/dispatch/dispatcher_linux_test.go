package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A poller reads events without the mutex, so their socket can end, and its descriptor be reused, before it delivers them.
func TestHangUpOfAClosedSocketDoesNotReachTheNextWithItsDescriptor(t *testing.T) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(epollDescriptor)
	dispatcher := &Dispatcher{epollDescriptor: epollDescriptor}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(pair[0])
	require.NoError(t, unix.Close(pair[1]))

	closed, next := &Socket{attachment: attachment{descriptor: pair[0]}}, &Socket{attachment: attachment{descriptor: pair[0]}}
	require.NoError(t, dispatcher.watchSocket(closed))
	events := make([]unix.EpollEvent, 1)
	require.Equal(t, 1, readEvents(epollDescriptor, events))
	dispatcher.deliverEvents(events)
	require.True(t, closed.hasHungUp())

	dispatcher.forgetSocket(closed)
	require.NoError(t, unix.EpollCtl(epollDescriptor, unix.EPOLL_CTL_DEL, pair[0], nil))
	require.NoError(t, dispatcher.watchSocket(next))
	dispatcher.deliverEvents(events)
	require.False(t, next.hasHungUp())
}
