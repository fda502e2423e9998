package dispatch

import (
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestPollIntervalFollowsTheParkedTime(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount                             int
		meanParkedTime, meanQueueDelay, expected time.Duration
	}{
		"short transactions at a distant log": {1300, 8 * time.Millisecond, 200 * time.Microsecond, 500 * time.Microsecond},
		"saturated node":                      {1300, 8 * time.Millisecond, time.Millisecond, 0},
		"stalled log":                         {1300, time.Second, 0, maxPollInterval},
		"long transactions":                   {1300, time.Millisecond, 0, 0},
		"few requests":                        {100, 8 * time.Millisecond, 0, 0},
		"no request":                          {0, 0, 0, 0},
	} {
		start := time.Now()
		measured := coalescer{periodStart: start, requestCount: test.requestCount, parkedDuration: time.Duration(test.requestCount) * test.meanParkedTime}
		_, isNew := measured.computeInterval(start.Add(coalescingPeriod-1), 0)
		require.False(t, isNew, name)
		actual, isNew := measured.computeInterval(start.Add(coalescingPeriod), time.Duration(test.requestCount)*test.meanQueueDelay)
		require.True(t, isNew, name)
		require.Equal(t, test.expected, actual, name)
	}
}

// forcePollInterval keeps interval until the test ends.
func forcePollInterval(dispatcher *Dispatcher, interval time.Duration) {
	dispatcher.mutex.Lock()
	defer dispatcher.mutex.Unlock()
	dispatcher.coalescer.periodStart = time.Now().Add(time.Hour)
	dispatcher.setPollInterval(interval)
}

// The handlers park, block or answer at once, while the poll interval changes. Unpark arrives before, during and after Park.
func TestNoRequestIsLostWhileThePollIntervalChanges(t *testing.T) {
	dispatcher := startDispatcher(t)
	var clients errgroup.Group
	for index := range uint64(64) {
		var socket atomic.Pointer[Socket]
		client, handler := openConnection(t, dispatcher, func(line []byte) []byte {
			if delay := rand.N(time.Millisecond); line[0] == 'b' {
				time.Sleep(delay)
			} else if line[0] == 'p' {
				var isReleased atomic.Bool
				time.AfterFunc(delay/50, func() {
					isReleased.Store(true)
					socket.Load().Unpark()
					socket.Load().Unpark()
				})
				for !isReleased.Load() {
					socket.Load().Park()
				}
			}
			return line
		})
		socket.Store(&handler.socket)
		random := rand.New(rand.NewPCG(index, 0))
		clients.Go(func() (err error) {
			for round := 0; round < 100 && err == nil; round++ {
				err = exchangeBytes(client, []byte([]string{"park\n", "block\n", "echo\n", "park\npark\n"}[random.IntN(4)]), random)
			}
			return err
		})
	}
	result := make(chan error)
	go func() { result <- clients.Wait() }()
	for round := 0; ; round++ {
		forcePollInterval(dispatcher, time.Duration(round%2)*minPollInterval)
		select {
		case err := <-result:
			require.NoError(t, err)
			return
		case <-time.After(3 * time.Millisecond):
		}
	}
}

func TestBlockedHandlerDoesNotStopCoalescedPolls(t *testing.T) {
	dispatcher, started, release := startDispatcher(t), make(chan struct{}), make(chan struct{})
	defer close(release)
	forcePollInterval(dispatcher, minPollInterval)
	blocked, _ := openConnection(t, dispatcher, func(line []byte) []byte {
		close(started)
		<-release
		return line
	})
	other, _ := openConnection(t, dispatcher, echoLine)
	random := rand.New(rand.NewPCG(1, 0))
	require.NoError(t, exchangeBytes(other, []byte("first\n"), random))
	_, err := io.WriteString(blocked, "block\n")
	require.NoError(t, err)
	<-started
	require.NoError(t, exchangeBytes(other, []byte("second\n"), random))
}

func TestPollThatIsRequestedDuringAnotherPollReadsTheLaterEvents(t *testing.T) {
	dispatcher := startDispatcher(t)
	// With the most pollers counted, no worker polls, and only requestPoll reports an event.
	dispatcher.pollerCount.Store(maxPollerCount)
	dispatcher.updateNotifications()
	client, handler := openConnection(t, dispatcher, echoLine)
	require.Eventually(t, handler.socket.hasDispatcher.Load, testTimeout, time.Millisecond)
	dispatcher.pollEvents(make([]unix.EpollEvent, 2)) // A new socket has an event, because it is writable.
	require.Eventually(t, func() bool { return handler.socket.state.Load() == stateIdle }, testTimeout, time.Millisecond)
	defer func() {
		dispatcher.pollerCount.Add(-maxPollerCount)
		dispatcher.updateNotifications()
		dispatcher.mutex.Lock()
		defer dispatcher.mutex.Unlock()
		dispatcher.requestPoll()
	}()

	dispatcher.mutex.Lock()
	dispatcher.requestPoll()
	time.Sleep(20 * time.Millisecond) // The poll runs up to the mutex. If it is later, the test passes without the race.
	_, writeErr := io.WriteString(client, "request\n")
	for readyCount := 0; readyCount <= 0 && writeErr == nil; {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(dispatcher.epollDescriptor), Events: unix.POLLIN}}, -1)
	}
	dispatcher.requestPoll()
	dispatcher.mutex.Unlock()
	require.NoError(t, writeErr)
	_, err := io.ReadFull(client, make([]byte, len("request\n")))
	require.NoError(t, err)
}
