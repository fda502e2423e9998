package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
)

// testObject has frames of random sizes, of which every third does not compress.
type testObject struct {
	archive.Object
	frames [][]byte
}

func newTestObject(frameCount, maxFrameBytes int) *testObject {
	random, object := rand.New(rand.NewPCG(2, 2)), &testObject{frames: make([][]byte, frameCount)}
	for index := range object.frames {
		object.frames[index] = make([]byte, random.IntN(maxFrameBytes+1))
		for offset := range object.frames[index] {
			object.frames[index][offset] = byte(random.IntN(256 >> (3 * (index % 3))))
		}
	}
	object.Object = archive.Object{Name: archive.NewObjectName("test", [32]byte{1}), MaxFrameBytes: maxFrameBytes, VerifyFrame: func(index int, content []byte) error {
		if !bytes.Equal(object.frames[index], content) {
			return errors.New("unexpected content")
		}
		return nil
	}}
	return object
}

func (object *testObject) put(t testing.TB, store *archive.Archive, addFrame func(*archive.ObjectBuilder, []byte)) error {
	var builder archive.ObjectBuilder
	for _, content := range object.frames {
		addFrame(&builder, content)
	}
	return store.PutObject(t.Context(), object.Name, &builder)
}

func openNodeArchive(t testing.TB, url string) *archive.Archive {
	opened, err := archive.New(archive.Options{FS: vfs.Default, Directory: t.TempDir(), URL: url, CacheBytes: 4 << 20})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

// openSharedArchive keeps its objects in /bucket.
func openSharedArchive(t testing.TB, disk vfs.FS) *archive.Archive {
	opened, err := archive.New(archive.Options{FS: disk, Directory: "/local", URL: "file:///bucket"})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

func requireSiblingsShareObject(t *testing.T, url string, truncateObject func(name string, size int)) {
	writer, reader, object := openNodeArchive(t, url), openNodeArchive(t, url), newTestObject(20_000, 1000)
	exists, err := reader.HasObject(t.Context(), object.Name)
	require.NoError(t, err)
	require.False(t, exists)
	require.NoError(t, object.put(t, writer, (*archive.ObjectBuilder).AddFrame))
	exists, err = reader.HasObject(t.Context(), object.Name)
	require.NoError(t, err)
	require.True(t, exists)
	for kind, expected := range map[string][]archive.ListedObject{"test": {{Name: object.Name, Hash: [32]byte{1}}}, "tes": nil} {
		actual, err := reader.ListObjects(t.Context(), kind)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.NoError(t, reader.CheckObject(t.Context(), &object.Object, len(object.frames)))
	require.ErrorIs(t, reader.CheckObject(t.Context(), &object.Object, len(object.frames)+1), durable.ErrCorrupt)
	_, err = reader.ReadFrame(&object.Object, 5)
	require.NoError(t, err)

	require.NoError(t, object.put(t, writer, (*archive.ObjectBuilder).AddRawFrame))
	actual, err := reader.ReadFrame(&object.Object, 19_999)
	require.NoError(t, err, "the reader's index is outdated")
	require.Equal(t, object.frames[19_999], actual)

	truncateObject(string(object.Name), 1<<20)
	_, err = reader.ReadFrame(&object.Object, 19_998)
	require.ErrorIs(t, err, durable.ErrCorrupt)
	require.NotErrorIs(t, err, archive.ErrObjectMissing)

	require.NoError(t, errors.Join(writer.RemoveObject(t.Context(), object.Name), writer.RemoveObject(t.Context(), object.Name)))
	_, err = reader.ReadFrame(&object.Object, 0)
	require.ErrorIs(t, err, archive.ErrObjectMissing)
}

func TestSiblingsShareAnObjectInADirectory(t *testing.T) {
	directory := t.TempDir()
	requireSiblingsShareObject(t, "file://"+directory, func(name string, size int) {
		require.NoError(t, os.Truncate(filepath.Join(directory, name), int64(size)))
	})
}

func TestSiblingsShareAnObjectInS3(t *testing.T) {
	for name, startServer := range map[string]func(testing.TB) *archivetest.S3Server{"rclone": archivetest.StartS3Server, "SeaweedFS": archivetest.StartSeaweedFS} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServer(t)
			requireSiblingsShareObject(t, server.URL, func(name string, size int) {
				server.EditObject(t, name, func(content []byte) []byte { return content[:size] })
			})
		})
	}
}

// The clock is virtual, because a request that takes a second is repeated, and a reader then stops waiting for a prefetch.
func TestReadersShareRequests(t *testing.T) {
	object := newTestObject(200, 4000)
	synctest.Test(t, func(t *testing.T) {
		store := openSharedArchive(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				time.Sleep(time.Millisecond) // All readers start meanwhile.
			}
			return nil
		})))
		require.NoError(t, object.put(t, store, (*archive.ObjectBuilder).AddRawFrame))
		initialCount := store.CountReads()
		store.PrefetchFrames(&object.Object, 0, 100)
		var readers sync.WaitGroup
		for index := range 400 {
			readers.Go(func() {
				actual, err := store.ReadFrame(&object.Object, index%101)
				assert.NoError(t, err)
				assert.Equal(t, object.frames[index%101], actual)
			})
		}
		readers.Wait()
		require.Equal(t, initialCount+2, store.CountReads())
	})
}

func TestReadsResumeAfterAnOutage(t *testing.T) {
	server, object := archivetest.StartS3Server(t), newTestObject(200, 4000)
	store := openNodeArchive(t, server.URL)
	require.NoError(t, object.put(t, store, (*archive.ObjectBuilder).AddFrame))
	actual, err := store.ReadFrame(&object.Object, 100)
	require.NoError(t, err)
	require.Equal(t, object.frames[100], actual)

	server.IsDown.Store(true)
	_, err = store.ReadFrame(&object.Object, 150)
	require.ErrorIs(t, err, archive.ErrUnavailable)
	require.ErrorIs(t, object.put(t, store, (*archive.ObjectBuilder).AddFrame), archive.ErrUnavailable)
	server.IsDown.Store(false)
	clustertest.WaitUntil(t, func() error { return store.CheckObject(t.Context(), &object.Object, len(object.frames)) })
}

func TestOneFailedRequestFailsNoReadOrUpload(t *testing.T) {
	server, object := archivetest.StartS3Server(t), newTestObject(10, 4000)
	store := openNodeArchive(t, server.URL)
	refuse := func(status int, code string) http.HandlerFunc {
		return func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(status)
			fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
		}
	}
	injectFault := func(method string, answer http.HandlerFunc) {
		var hasFailed atomic.Bool
		server.Intercept.Store(new(func(response http.ResponseWriter, request *http.Request) bool {
			if request.Method != method || !strings.HasSuffix(request.URL.Path, ".frames") || hasFailed.Swap(true) {
				return false
			}
			answer(response, request)
			return true
		}))
	}
	for name, answer := range map[string]http.HandlerFunc{
		"SlowDown":       refuse(http.StatusServiceUnavailable, "SlowDown"),
		"InternalError":  refuse(http.StatusInternalServerError, "InternalError"),
		"RequestTimeout": refuse(http.StatusBadRequest, "RequestTimeout"),
		"reset":          func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		injectFault(http.MethodPut, answer)
		require.NoError(t, object.put(t, store, (*archive.ObjectBuilder).AddFrame), name)
		injectFault(http.MethodGet, answer)
		require.NoError(t, store.CheckObject(t.Context(), &object.Object, len(object.frames)), name)
	}
	for name, answer := range map[string]http.HandlerFunc{
		"no answer": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"short body": func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Last-Modified", "Sun, 10 Jan 2027 00:00:00 GMT")
			response.Header().Set("Content-Length", "1000000")
			response.WriteHeader(http.StatusPartialContent)
		},
	} {
		injectFault(http.MethodGet, answer)
		require.NoError(t, store.CheckObject(t.Context(), &object.Object, len(object.frames)), name)
	}
}

func TestScanDoesNotEvictFramesInUse(t *testing.T) {
	store, object := openNodeArchive(t, ""), newTestObject(3000, 8000)
	require.NoError(t, object.put(t, store, (*archive.ObjectBuilder).AddFrame))
	for index := range len(object.frames) + 1 {
		_, err := store.ReadFrame(&object.Object, max(index-1, 0))
		require.NoError(t, err)
	}
	for index, expected := range map[int]bool{0: true, 1: false, 2999: true} {
		_, actual := store.GetCachedFrame(object.Name, index)
		require.Equal(t, expected, actual, index)
	}
}

func FuzzObject(f *testing.F) {
	memory, object := vfs.NewMem(), newTestObject(6, 200)
	store, err := archive.New(archive.Options{FS: memory, Directory: "/archive"})
	require.NoError(f, err)
	require.NoError(f, object.put(f, store, (*archive.ObjectBuilder).AddFrame))
	path := "/archive/" + string(object.Name)
	valid, err := durable.ReadFile(memory, path)
	require.NoError(f, err)
	for offset := 0; offset < len(valid); offset += 1 + offset/40 {
		altered := bytes.Clone(valid)
		altered[offset] ^= 0x41
		f.Add(altered)
		f.Add(valid[:offset])
	}
	f.Fuzz(func(t *testing.T, stored []byte) {
		require.NoError(t, durable.WriteFile(memory, path, stored))
		store.ClearCache()
		store.PrefetchFrames(&object.Object, 0, len(object.frames))
		for index, expected := range object.frames {
			if actual, err := store.ReadFrame(&object.Object, index); err != nil {
				require.ErrorIs(t, err, durable.ErrCorrupt)
			} else {
				require.True(t, bytes.Equal(expected, actual))
			}
		}
	})
}
