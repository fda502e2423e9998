// Package archivetest runs an S3 server for tests.
package archivetest

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// S3Server is rclone on loopback, behind a proxy that injects faults.
type S3Server struct {
	// URL is an archive URL, whose objects are the files in Directory.
	URL, Directory string
	IsDown         atomic.Bool
	// Delay is the time.Duration added to each request.
	Delay        atomic.Int64
	RequestCount atomic.Int64

	suspension sync.RWMutex
}

// SuspendRequests leaves every request unanswered until resume is called or the test ends.
func (server *S3Server) SuspendRequests(t testing.TB) (resume func()) {
	server.suspension.Lock()
	resume = sync.OnceFunc(server.suspension.Unlock)
	t.Cleanup(resume)
	return resume
}

// StartS3Server also puts the server's credentials into the environment of this process and its later children.
func StartS3Server(t testing.TB) *S3Server {
	const accessKey, secretKey = "test-access-key", "test-secret-key"
	program, root := clustertest.RequireProgram(t, "rclone"), t.TempDir()
	require.NoError(t, os.Setenv("AWS_ACCESS_KEY_ID", accessKey))     //nolint:usetesting // Parallel tests set the same values.
	require.NoError(t, os.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)) //nolint:usetesting // As above.
	server, address := &S3Server{Directory: filepath.Join(root, "bucket", "history")}, fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))
	require.NoError(t, os.MkdirAll(server.Directory, 0o700))
	command := exec.CommandContext(t.Context(), program, "serve", "s3", root, "--addr", address, "--auth-key", accessKey+","+secretKey, "--dir-cache-time=0s", "--config=")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // It is killed.
	clustertest.WaitUntil(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		server.RequestCount.Add(1)
		server.suspension.RLock()
		defer server.suspension.RUnlock()
		time.Sleep(time.Duration(server.Delay.Load()))
		if server.IsDown.Load() {
			response.WriteHeader(http.StatusInsufficientStorage)
		} else {
			forwarder.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(proxy.Close)
	server.URL = "s3://bucket/history?region=us-east-1&endpoint=" + proxy.URL
	return server
}
