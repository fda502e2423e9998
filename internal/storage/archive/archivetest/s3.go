// Package archivetest runs an S3 server for tests.
package archivetest

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

const (
	accessKey, secretKey       = "test-access-key", "test-secret-key"
	bucketName, prefix, region = "bucket", "history", "us-east-1"
)

// S3Server is rclone or SeaweedFS on loopback, behind a proxy that injects faults.
type S3Server struct {
	// URL is an archive URL, whose objects are the files in Directory, unless that is empty.
	URL, Directory string
	// DirectURL is URL without the proxy.
	DirectURL string
	IsDown    atomic.Bool
	// Delay is the time.Duration added to each request.
	Delay        atomic.Int64
	RequestCount atomic.Int64
	// Intercept, if set, may answer a request instead of the server.
	Intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) (isAnswered bool)]

	suspension sync.RWMutex
	// client bypasses the proxy.
	client *minio.Client
}

// SuspendRequests leaves every request unanswered until resume is called or the test ends.
func (server *S3Server) SuspendRequests(t testing.TB) (resume func()) {
	server.suspension.Lock()
	resume = sync.OnceFunc(server.suspension.Unlock)
	t.Cleanup(resume)
	return resume
}

// StartS3Server starts rclone. It also puts the server's credentials into the environment of this process and its later children.
func StartS3Server(t testing.TB) *S3Server {
	root := t.TempDir()
	server := startRclone(t, root, 0)
	server.Directory = filepath.Join(root, bucketName, prefix)
	return server
}

// StartCachingS3Server is StartS3Server without Directory. It does not list the directory for each request, which limits
// rclone to a few dozen requests a second once a network has stored some hundred objects.
func StartCachingS3Server(t testing.TB) *S3Server {
	return startRclone(t, t.TempDir(), time.Hour)
}

func startRclone(t testing.TB, root string, directoryCacheTime time.Duration) *S3Server {
	program, address := clustertest.RequireProgram(t, "rclone"), fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))
	require.NoError(t, os.MkdirAll(filepath.Join(root, bucketName, prefix), 0o700))
	return startServer(t, address, exec.CommandContext(t.Context(), program,
		"serve", "s3", root, "--addr", address, "--auth-key", accessKey+","+secretKey, "--dir-cache-time", directoryCacheTime.String(), "--config="))
}

// StartSeaweedFS is StartS3Server for a real object store, which starts more slowly and then answers faster.
func StartSeaweedFS(t testing.TB) *S3Server {
	program, root, firstPort := clustertest.RequireProgram(t, "weed"), t.TempDir(), clustertest.ReservePorts(t, 8)
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKey, secretKey)
	require.NoError(t, os.WriteFile(filepath.Join(root, "s3.json"), []byte(identities), 0o600))
	arguments := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-filer", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0",
	}
	for index, service := range []string{"s3", "filer", "volume", "master"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, firstPort+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, firstPort+2*index+1))
	}
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = root
	return startServer(t, fmt.Sprint("127.0.0.1:", firstPort), command)
}

// ListObjects returns the names below the URL that start with namePrefix.
func (server *S3Server) ListObjects(t testing.TB, namePrefix string) (names []string) {
	for object := range server.client.ListObjects(t.Context(), bucketName, minio.ListObjectsOptions{Prefix: prefix + "/" + namePrefix, Recursive: true}) {
		require.NoError(t, object.Err)
		names = append(names, strings.TrimPrefix(object.Key, prefix+"/"))
	}
	return names
}

// ReadObject returns the content of an object below the URL.
func (server *S3Server) ReadObject(t testing.TB, name string) ([]byte, error) {
	object, err := server.client.GetObject(t.Context(), bucketName, prefix+"/"+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}

// EditObject replaces an object with the result of edit, or deletes it if that is nil. restore writes the original content.
func (server *S3Server) EditObject(t testing.TB, name string, edit func([]byte) []byte) (restore func()) {
	original, err := server.ReadObject(t, name)
	require.NoError(t, err)
	if content := edit(bytes.Clone(original)); content == nil {
		require.NoError(t, server.client.RemoveObject(t.Context(), bucketName, prefix+"/"+name, minio.RemoveObjectOptions{}))
	} else {
		require.NoError(t, server.putObject(t, prefix+"/"+name, content))
	}
	return func() { require.NoError(t, server.putObject(t, prefix+"/"+name, original)) }
}

// WaitForVolumes returns once writes no longer block. A new SeaweedFS accepts one object, and then none for about 13 s, until
// its master creates the bucket's volumes.
func (server *S3Server) WaitForVolumes(t testing.TB) {
	require.NoError(t, server.putObject(t, "ready", []byte("ready")))
}

func (server *S3Server) putObject(t testing.TB, key string, content []byte) error {
	_, err := server.client.PutObject(t.Context(), bucketName, key, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true})
	return err
}

// startServer returns once command stores objects at address.
func startServer(t testing.TB, address string, command *exec.Cmd) *S3Server {
	require.NoError(t, os.Setenv("AWS_ACCESS_KEY_ID", accessKey))     //nolint:usetesting // Parallel tests set the same values.
	require.NoError(t, os.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)) //nolint:usetesting // As above.
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // It is killed.
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	server := &S3Server{client: client}
	clustertest.WaitUntil(t, func() error {
		_ = client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}) // It may exist.
		return server.putObject(t, "ready", []byte("ready"))
	})
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forwarder.Transport, forwarder.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 256}, slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		server.RequestCount.Add(1)
		if intercept := server.Intercept.Load(); intercept != nil && (*intercept)(response, request) {
			return
		}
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
	server.URL = fmt.Sprintf("s3://%s/%s?region=%s&endpoint=%s", bucketName, prefix, region, proxy.URL)
	server.DirectURL = strings.Replace(server.URL, proxy.URL, "http://"+address, 1)
	return server
}
