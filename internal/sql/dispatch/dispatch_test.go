package dispatch

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// lineHandler answers each line with the result of respond.
type lineHandler struct {
	socket  Socket
	reader  *bufio.Reader
	respond func(line []byte) []byte
	err     error
	// result receives the error that ended the connection, or the cause of Serve's panic.
	result chan error
}

func (handler *lineHandler) HandleInput() (isOpen bool) {
	for handler.err == nil {
		handler.socket.SetPolling(true)
		_, err := handler.reader.Peek(1)
		handler.socket.SetPolling(false)
		if errors.Is(err, ErrNoInput) {
			return true
		}
		var line []byte
		line, handler.err = handler.reader.ReadBytes('\n')
		if handler.err == nil {
			_, handler.err = handler.socket.Write(handler.respond(line))
		}
	}
	return false
}

func (handler *lineHandler) waitForResult(t *testing.T) error {
	select {
	case err := <-handler.result:
		return err
	case <-time.After(testTimeout):
		require.FailNow(t, "Serve did not return")
		return nil
	}
}

func echoLine(line []byte) []byte { return line }

func startDispatcher(t *testing.T) *Dispatcher {
	dispatcher, err := NewDispatcher()
	require.NoError(t, err)
	t.Cleanup(dispatcher.Close)
	return dispatcher
}

func openConnection(t *testing.T, dispatcher *Dispatcher, respond func([]byte) []byte) (*net.TCPConn, *lineHandler) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	handler := &lineHandler{respond: respond, result: make(chan error, 1)}
	handler.socket.Conn, err = listener.Accept()
	require.NoError(t, err)
	handler.reader = bufio.NewReader(&handler.socket)
	go func() {
		defer close(handler.result)
		defer handler.socket.Close()
		defer func() {
			if cause := recover(); cause != nil {
				handler.result <- fmt.Errorf("panic: %v", cause)
			}
		}()
		err := handler.socket.Serve(dispatcher, handler)
		handler.result <- errors.Join(err, handler.err)
	}()
	t.Cleanup(func() {
		_ = client.Close() // The test may have closed it.
		_ = handler.waitForResult(t)
	})
	return client, handler
}

func exchangeBytes(client net.Conn, request []byte, random *rand.Rand) error {
	var group errgroup.Group
	group.Go(func() error {
		for remaining := request; len(remaining) > 0; {
			size, err := client.Write(remaining[:1+random.IntN(len(remaining))])
			remaining = remaining[size:]
			if err != nil {
				return err
			}
		}
		return nil
	})
	response := make([]byte, len(request))
	_, err := io.ReadFull(client, response)
	if err == nil && !bytes.Equal(request, response) {
		err = fmt.Errorf("the response differs from the request of %d bytes", len(request))
	}
	return errors.Join(err, group.Wait())
}

// Workers poll for requests only if the process has more than four threads.
func TestFragmentedAndPipelinedRequests(t *testing.T) {
	for _, threadCount := range []int{4, 8} {
		for _, connectionCount := range []uint64{4, 2 * 256} {
			t.Run(fmt.Sprintf("threads=%d,connections=%d", threadCount, connectionCount), func(t *testing.T) {
				defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threadCount))
				exchangeRandomRequests(t, startDispatcher(t), connectionCount)
			})
		}
	}
}

func exchangeRandomRequests(t *testing.T, dispatcher *Dispatcher, connectionCount uint64) {
	var group errgroup.Group
	for index := range connectionCount {
		client, _ := openConnection(t, dispatcher, echoLine)
		random := rand.New(rand.NewPCG(index, 0))
		group.Go(func() (err error) {
			for round := 0; round < 20 && err == nil; round++ {
				// A request of 4,096 bytes fills the handler's buffer exactly.
				line := fmt.Sprintf("%*d\n", []int{10, 4095, 5000}[random.IntN(3)], random.Uint32())
				err = exchangeBytes(client, bytes.Repeat([]byte(line), 1+random.IntN(3)), random)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestRequestLargerThanTheSocketBuffers(t *testing.T) {
	client, _ := openConnection(t, startDispatcher(t), echoLine)
	request := strings.Repeat("0123456789", 2<<20) + "\nnext\n"
	require.NoError(t, exchangeBytes(client, []byte(request), rand.New(rand.NewPCG(1, 0))))
}

func TestBlockedHandlersDoNotDelayOtherConnections(t *testing.T) {
	const connectionCount = 100
	dispatcher, started, release := startDispatcher(t), make(chan struct{}, connectionCount), make(chan struct{})
	defer close(release)
	for range connectionCount {
		client, _ := openConnection(t, dispatcher, func(line []byte) []byte {
			started <- struct{}{}
			<-release
			return line
		})
		_, err := io.WriteString(client, "block\n")
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return len(started) == connectionCount }, testTimeout, time.Millisecond)
}

func TestEndOfFileArrivesTogetherWithTheLastRequest(t *testing.T) {
	started, release := make(chan struct{}, 2), make(chan struct{})
	client, handler := openConnection(t, startDispatcher(t), func(line []byte) []byte {
		started <- struct{}{}
		<-release
		return line
	})
	_, firstErr := io.WriteString(client, "first\n")
	<-started
	_, lastErr := io.WriteString(client, "last\n")
	closeErr := client.CloseWrite()
	// Both events should be delivered while the handler is still busy.
	time.AfterFunc(50*time.Millisecond, func() { close(release) })
	response, readErr := io.ReadAll(client)
	require.NoError(t, errors.Join(firstErr, lastErr, closeErr, readErr))
	require.Equal(t, "first\nlast\n", string(response))
	require.ErrorIs(t, handler.waitForResult(t), io.EOF)
}

func TestCloseEndsServe(t *testing.T) {
	for name, request := range map[string]string{"idle": "", "blocked in Read": "incomplete", "blocked in Write": "large\n"} {
		t.Run(name, func(t *testing.T) {
			client, handler := openConnection(t, startDispatcher(t), func(line []byte) []byte {
				if string(line) == "large\n" {
					return make([]byte, 64<<20)
				}
				return line
			})
			_, err := io.WriteString(client, "\n"+request)
			require.NoError(t, err)
			_, err = client.Read(make([]byte, 1))
			require.NoError(t, err)
			require.Never(t, func() bool { return len(handler.result) > 0 || handler.socket.IsDisconnected() }, 50*time.Millisecond, 5*time.Millisecond)
			require.NoError(t, handler.socket.Close())
			require.ErrorIs(t, handler.waitForResult(t), net.ErrClosed)
			require.True(t, handler.socket.IsDisconnected())
		})
	}
}

func TestDisconnectIsVisibleWhileTheHandlerRuns(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	client, handler := openConnection(t, startDispatcher(t), func(line []byte) []byte {
		<-release
		return line
	})
	_, err := io.WriteString(client, "block\n")
	require.NoError(t, errors.Join(err, client.Close()))
	require.Eventually(t, handler.socket.IsDisconnected, testTimeout, time.Millisecond)
}

func TestPanicReachesOnlyTheCallerOfServe(t *testing.T) {
	dispatcher, random := startDispatcher(t), rand.New(rand.NewPCG(1, 0))
	client, handler := openConnection(t, dispatcher, func([]byte) []byte { panic("defect in the handler") })
	require.ErrorIs(t, exchangeBytes(client, []byte("\n"), random), io.EOF)
	require.ErrorContains(t, handler.waitForResult(t), "panic: defect in the handler")
	client, _ = openConnection(t, dispatcher, echoLine)
	require.NoError(t, exchangeBytes(client, []byte("next\n"), random))
}
