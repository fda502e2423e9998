package archive_test

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestPendingObjectsAreReadFromUpstreamUntilTheyAreCopied(t *testing.T) {
	t.Parallel()
	const sourceID = 7
	source, url := openNodeArchive(t, archivetest.StartSeaweedFS(t).URL), "file://"+t.TempDir()
	var objects [4]*testObject
	for index := range objects {
		objects[index] = newTestObject(20_000>>(8*index%16), 1000) // Some take several requests.
		objects[index].Name = archive.NewObjectName([]string{"versions", "versions", "values", "payloads"}[index], [32]byte{byte(index)})
		require.NoError(t, objects[index].put(t, source, (*archive.ObjectBuilder).AddRawFrame))
	}
	copied, removed, lost, private := objects[0], objects[1], objects[2], objects[3]
	names, err := source.ListSharedObjects(t.Context(), "versions", "values", "payloads")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{string(copied.Name), string(removed.Name), string(lost.Name)}, names)
	_, err = source.ExportRange(t.Context(), string(private.Name), 0, 1)
	require.Error(t, err)

	var isDown, isLying atomic.Bool
	openNode := func() *archive.Archive {
		opened := openNodeArchive(t, url)
		opened.SetUpstream(archive.Upstream{ListName: archive.NewObjectName("pending", [32]byte{}), ReadRange: func(ctx context.Context, id proof.NodeID, name string, offset int64, length int) ([]byte, error) {
			if isDown.Load() || id != sourceID {
				return nil, errors.New("unreachable")
			}
			data, err := source.ExportRange(ctx, name, uint64(offset), uint64(length))
			if errors.Is(err, archive.ErrObjectMissing) {
				return nil, fs.ErrNotExist
			} else if isLying.Load() {
				data[len(data)-1] ^= 1
			}
			return data, err
		}})
		return opened
	}
	checkObject := func(node *archive.Archive, object *testObject) error {
		return node.CheckObject(t.Context(), &object.Object, len(object.frames))
	}
	verifier, replica := openNode(), openNode()
	require.NoError(t, verifier.SetPending(t.Context(), sourceID, names))
	require.NoError(t, checkObject(replica, copied), "a miss loads the list")
	isLying.Store(true)
	require.ErrorIs(t, checkObject(replica, copied), durable.ErrCorrupt)
	isLying.Store(false)

	isDown.Store(true)
	require.ErrorIs(t, checkObject(replica, copied), archive.ErrUnavailable)
	require.ErrorIs(t, verifier.CopyPending(t.Context()), archive.ErrUnavailable)
	require.Equal(t, len(names), verifier.CountPending())
	isDown.Store(false)
	require.NoError(t, errors.Join(verifier.RemoveObject(t.Context(), removed.Name), source.RemoveObject(t.Context(), lost.Name), verifier.CopyPending(t.Context())))
	require.Zero(t, verifier.CountPending())

	isDown.Store(true)
	clustertest.WaitUntil(t, func() error { return checkObject(replica, copied) })
	for _, object := range []*testObject{removed, lost} {
		require.ErrorIs(t, checkObject(openNode(), object), archive.ErrObjectMissing)
	}
}

func TestReadThatOverlapsTheEndOfTheCopyFindsTheObject(t *testing.T) {
	source, disk, object := openNodeArchive(t, ""), vfs.NewMem(), newTestObject(3, 100)
	object.Name = archive.NewObjectName("versions", [32]byte{})
	require.NoError(t, object.put(t, source, (*archive.ObjectBuilder).AddRawFrame))
	openNode := func(fileSystem vfs.FS) *archive.Archive {
		opened := openSharedArchive(t, fileSystem)
		opened.SetUpstream(archive.Upstream{ListName: archive.NewObjectName("pending", [32]byte{}), ReadRange: func(ctx context.Context, _ proof.NodeID, name string, offset int64, length int) ([]byte, error) {
			return source.ExportRange(ctx, name, uint64(offset), uint64(length))
		}})
		return opened
	}
	verifier := openNode(disk)
	require.NoError(t, verifier.SetPending(t.Context(), 1, []string{string(object.Name)}))
	var copyOnce sync.Once
	replica := openNode(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == "/bucket/vinterdb-archive" { // A read checks the marker once it has missed its object.
			copyOnce.Do(func() { assert.NoError(t, verifier.CopyPending(t.Context())) })
		}
		return nil
	})))
	require.NoError(t, replica.CheckObject(t.Context(), &object.Object, len(object.frames)))
	require.Zero(t, verifier.CountPending())
}
