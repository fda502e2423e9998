package archive_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
)

func TestReadsShareAConnectionAndSurviveARefusalOfPresignedURLs(t *testing.T) {
	server, object := archivetest.StartS3Server(t), newTestObject(40, 4000)
	store := openNodeArchive(t, server.URL)
	require.NoError(t, object.put(t, store, (*archive.ObjectBuilder).AddFrame))
	var refusesPresigned atomic.Bool
	var mutex sync.Mutex
	presignedCounts := map[string]int{}
	server.Intercept.Store(new(func(response http.ResponseWriter, request *http.Request) bool {
		if !request.URL.Query().Has("X-Amz-Signature") {
			return false
		} else if refusesPresigned.Load() {
			response.WriteHeader(http.StatusForbidden)
			return true
		}
		mutex.Lock()
		defer mutex.Unlock()
		presignedCounts[request.RemoteAddr+request.URL.RawQuery]++
		return false
	}))
	for frame, expected := range object.frames {
		refusesPresigned.Store(frame >= 20)
		actual, err := store.ReadFrame(&object.Object, frame)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	mutex.Lock()
	defer mutex.Unlock()
	require.NotEmpty(t, presignedCounts)
	require.Less(t, len(presignedCounts), 10) // A read that takes a second loses its connection.
	require.Less(t, store.CountReads(), uint64(55), "the refusal must not repeat")
}

func TestFrozenArchiveHoldsFewReaders(t *testing.T) {
	server, object := archivetest.StartS3Server(t), newTestObject(2000, 100)
	store := openNodeArchive(t, server.URL)
	require.NoError(t, object.put(t, store, (*archive.ObjectBuilder).AddFrame))
	resume := server.SuspendRequests(t)
	var readers sync.WaitGroup
	failures := make(chan error, len(object.frames))
	for frame := 0; len(failures) == 0; frame++ {
		readers.Go(func() {
			if _, err := store.ReadFrame(&object.Object, frame); err != nil {
				failures <- err
			}
		})
		time.Sleep(5 * time.Millisecond)
	}
	err := <-failures
	require.ErrorIs(t, err, archive.ErrUnavailable)
	require.ErrorContains(t, err, "answered none of")
	resume()
	readers.Wait()
	clustertest.WaitUntil(t, func() error {
		_, err := store.ReadFrame(&object.Object, len(object.frames)-1)
		return err
	})
}

func BenchmarkReadFrame(b *testing.B) {
	server, object := archivetest.StartSeaweedFS(b), newTestObject(1000, 4000)
	store, err := archive.New(archive.Options{FS: vfs.Default, Directory: b.TempDir(), URL: server.DirectURL, CacheBytes: 1})
	require.NoError(b, err)
	defer store.Close()
	var builder archive.ObjectBuilder
	for _, frame := range object.frames {
		builder.AddFrame(frame)
	}
	require.NoError(b, store.PutObject(b.Context(), object.Name, &builder))
	require.NoError(b, store.Upload(b.Context()))
	measureCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	var readCount atomic.Int64
	initialTime := measureCPUTime()
	b.SetParallelism(4)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			_, err := store.ReadFrame(&object.Object, int(readCount.Add(1))%len(object.frames))
			assert.NoError(b, err)
		}
	})
	b.ReportMetric(float64(measureCPUTime()-initialTime)/1000/float64(b.N), "CPU-µs/op")
}
