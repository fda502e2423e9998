package inventory

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

func newLocation(t *testing.T, disk vfs.FS, secret string) *Location {
	objects, err := archive.New(archive.Options{FS: disk, Directory: "/local", URL: "file:///remote"})
	require.NoError(t, err)
	t.Cleanup(objects.Close)
	return &Location{Archive: objects, Party: 1, Secret: []byte(secret)}
}

func publishFiles(ctx context.Context, publisher *Publisher, files map[string][]byte) error {
	return publisher.Publish(ctx, func(addFile AddFileFunc) (_ proof.Height, err error) {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			err = errors.Join(err, addFile.AddBytes(name, files[name]))
		}
		return 7, err
	})
}

func requireFiles(t *testing.T, location *Location, expected map[string][]byte) {
	disk := vfs.NewMem()
	require.NoError(t, location.Download(t.Context(), disk, "/inventory"))
	for name, content := range expected {
		actual, err := durable.ReadFile(disk, "/inventory/"+name)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual), name)
	}
}

func listObjects(t *testing.T, disk vfs.FS) []string {
	names, err := disk.List("/remote")
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, objectKind) })
}

func TestLaterInventoryKeepsUnchangedPartsAndDeletesTheOthers(t *testing.T) {
	disk := vfs.NewMem()
	location, large := newLocation(t, disk, "secret"), make([]byte, 3*maxPartBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	require.ErrorIs(t, location.Download(t.Context(), disk, "/inventory"), ErrNotFound)
	var previous []string
	for _, size := range []int{2*maxPartBytes + 1, 2*maxPartBytes + 100} {
		files := map[string][]byte{"a/empty": {}, "a/large": large[:size], "small": large[:size%1000]}
		publisher, err := NewPublisher(t.Context(), *location)
		require.NoError(t, errors.Join(err, publishFiles(t.Context(), publisher, files)))
		requireFiles(t, newLocation(t, disk, "secret"), files)
		names := listObjects(t, disk)
		require.Len(t, names, 6, "the manifest, the headers, three parts of the large file, and the small file")
		if previous != nil {
			require.Len(t, slices.DeleteFunc(previous, func(name string) bool { return !slices.Contains(names, name) }), 3)
		}
		previous = names
	}
}

func TestAlteredInventoryIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	location := newLocation(t, disk, "secret")
	publisher, err := NewPublisher(t.Context(), *location)
	require.NoError(t, errors.Join(err, publishFiles(t.Context(), publisher, map[string][]byte{"file": []byte("content")})))
	require.ErrorContains(t, newLocation(t, disk, "other").Download(t.Context(), disk, "/inventory"), "another party secret")
	for _, name := range listObjects(t, disk) {
		content, err := durable.ReadFile(disk, "/remote/"+name)
		require.NoError(t, err)
		for range 2 { // The second pass restores the object.
			content[len(content)-1] ^= 1
			require.NoError(t, durable.WriteFile(disk, "/remote/"+name, content))
			err = errors.Join(err, newLocation(t, disk, "secret").Download(t.Context(), disk, "/inventory"))
		}
		require.ErrorIs(t, err, durable.ErrCorrupt)
	}
}

func TestInventoryWaitsForTheUploadOfSealedFiles(t *testing.T) {
	disk := vfs.NewMem()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	canceledAtWait := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpStat && strings.HasSuffix(operation.Path, ".zst") {
			cancel()
		}
		return nil
	}))
	location, first, second := newLocation(t, canceledAtWait, "secret"), map[string][]byte{"file": {1}}, map[string][]byte{"file": {2}}
	publisher, err := NewPublisher(t.Context(), *location)
	require.NoError(t, errors.Join(err, publishFiles(t.Context(), publisher, first), location.Archive.Seal(t.Context(), "/segment", []byte("batches"))))
	require.NoError(t, ctx.Err())
	require.ErrorIs(t, publishFiles(ctx, publisher, second), context.Canceled)
	requireFiles(t, location, first)
	require.NoError(t, errors.Join(location.Archive.Upload(t.Context()), publishFiles(t.Context(), publisher, second)))
	requireFiles(t, location, second)
	require.Len(t, listObjects(t, disk), 2)
}

func FuzzStreamStaysInItsDirectory(f *testing.F) {
	for _, name := range []string{"a/b", "../a", "/a", ".", "", "a/../../b"} {
		f.Add(append(encodeFileHeader(name, 1), 0))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		disk := vfs.NewMem()
		_ = ReadStream(bytes.NewReader(stream), disk, "/data/inventory", nil) // Most streams are invalid.
		for directory, expected := range map[string]string{"/": "data", "/data": "inventory"} {
			names, _ := disk.List(directory)
			require.Subset(t, []string{expected}, names)
		}
	})
}
