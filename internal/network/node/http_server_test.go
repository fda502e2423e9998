package node_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/proof"
)

// startIdleNode runs a node whose role does nothing until the test ends.
func startIdleNode(t *testing.T) *node.Runtime {
	configPath, _ := writeLogNodeFiles(t)
	runtimes := make(chan *node.Runtime)
	go func() {
		defer close(runtimes)
		assert.NoError(t, node.Run(t.Context(), configPath, io.Discard, proof.RoleLog, func(ctx context.Context, runtime *node.Runtime) error {
			runtimes <- runtime
			<-ctx.Done()
			return nil
		}))
	}()
	t.Cleanup(func() { <-runtimes })
	runtime := <-runtimes
	require.NotNil(t, runtime)
	return runtime
}

// sendOperatorRequest returns a body that stays open until the test ends.
func sendOperatorRequest(t *testing.T, runtime *node.Runtime, path string) (status int, body io.Reader) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+runtime.Config.HTTP.Listen+path, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+operatorToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Body
}

func TestStartingNodeReportsNoPathAsUnknown(t *testing.T) {
	runtime := startIdleNode(t)
	status, _ := sendOperatorRequest(t, runtime, "/v1/feed")
	require.Equal(t, http.StatusServiceUnavailable, status)
	runtime.SetStatusSource(func() httpapi.Status { return httpapi.Status{} })
	status, _ = sendOperatorRequest(t, runtime, "/v1/feed")
	require.Equal(t, http.StatusNotFound, status)
}

func TestStalledConnectionsWithoutATokenAreDisplaced(t *testing.T) {
	const connectionCount = 1100
	runtime, canFinish := startIdleNode(t), make(chan struct{})
	runtime.HandleHTTP("GET /stream", httpapi.ScopeFeed, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, http.NewResponseController(response).Flush())
		<-canFinish
	}))
	_, stream := sendOperatorRequest(t, runtime, "/stream")
	var sockets []net.Conn
	for range connectionCount {
		socket, err := net.Dial("tcp", runtime.Config.HTTP.Listen)
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		_, err = io.WriteString(socket, "GET /healthz HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n")
		require.NoError(t, err)
		sockets = append(sockets, socket)
	}
	status, _ := sendOperatorRequest(t, runtime, "/v1/status")
	require.Equal(t, http.StatusOK, status)
	require.NoError(t, sockets[0].SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err := io.ReadAll(sockets[0])
	assert.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the oldest connection is closed")
	close(canFinish)
	_, err = io.ReadAll(stream)
	require.NoError(t, err, "the authenticated request continues")
}
