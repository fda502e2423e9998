package archive_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
)

// fixture has one sealed file of several frames.
type fixture struct {
	t                    *testing.T
	path, localDirectory string
	content              []byte
}

func newFixture(t *testing.T) *fixture {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	sealed := &fixture{t, filepath.Join(directory, "data"), filepath.Join(directory, "archive"), make([]byte, 3_000_001)}
	for index := range sealed.content {
		sealed.content[index] = 1 + byte(random.IntN(4))
	}
	require.NoError(t, sealed.openArchive("").Seal(t.Context(), sealed.path, sealed.content))
	return sealed
}

func (sealed *fixture) openArchive(url string) *archive.Archive {
	opened, err := archive.New(archive.Options{FS: vfs.Default, Directory: sealed.localDirectory, URL: url})
	require.NoError(sealed.t, err)
	sealed.t.Cleanup(opened.Close)
	return opened
}

// readAll requires that a successful read returns the content.
func (sealed *fixture) readAll(url string) error {
	file, err := sealed.openArchive(url).Open(sealed.path)
	require.NoError(sealed.t, err)
	actual, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
	require.True(sealed.t, err != nil || bytes.Equal(sealed.content, actual))
	return err
}

func listObjects(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*.zst"))
	require.NoError(t, err)
	return paths
}

func requireOutageDiffersFromDamage(t *testing.T, url, directory string, setOutage func(isDown bool)) {
	sealed := newFixture(t)
	uploader := sealed.openArchive(url)
	require.NoError(t, uploader.Upload(t.Context()))
	require.Empty(t, listObjects(t, sealed.localDirectory))
	require.NoError(t, sealed.readAll(url))
	require.ErrorIs(t, sealed.readAll(""), archive.ErrUnavailable)

	setOutage(true)
	require.ErrorIs(t, sealed.readAll(url), archive.ErrUnavailable)
	require.ErrorIs(t, uploader.Unseal(sealed.path), archive.ErrUnavailable)
	require.NoError(t, uploader.Seal(t.Context(), sealed.path, sealed.content))
	require.ErrorIs(t, uploader.Upload(t.Context()), archive.ErrUnavailable)
	require.True(t, uploader.IsFailing())
	require.NoError(t, sealed.readAll(url), "the object stays local")
	setOutage(false)
	require.NoError(t, uploader.Upload(t.Context()))
	require.False(t, uploader.IsFailing())

	objectPath := listObjects(t, directory)[0]
	object, err := os.ReadFile(objectPath)
	require.NoError(t, err)
	require.Less(t, len(object), len(sealed.content)/2)
	require.NoError(t, os.Remove(objectPath))
	require.ErrorIs(t, sealed.readAll(url), durable.ErrCorrupt)
	require.NoError(t, os.WriteFile(objectPath, object[:len(object)/2], 0o600))
	require.ErrorIs(t, sealed.readAll(url), durable.ErrCorrupt)
	object[len(object)/2] ^= 1
	require.NoError(t, os.WriteFile(objectPath, object, 0o600))
	require.ErrorIs(t, sealed.readAll(url), durable.ErrCorrupt)

	require.NoError(t, sealed.openArchive(url).Unseal(sealed.path))
	restored, err := os.ReadFile(sealed.path)
	require.NoError(t, err)
	start := bytes.IndexByte(restored, 0)
	clear(sealed.content[start : start+256<<10])
	require.True(t, bytes.Equal(sealed.content, restored), "only the damaged frame is lost")
}

func TestDirectoryArchive(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "mount")
	requireOutageDiffersFromDamage(t, "file://"+directory, directory, func(isDown bool) {
		if isDown {
			require.NoError(t, os.Rename(directory, directory+".unmounted"))
			require.NoError(t, os.Mkdir(directory, 0o700))
		} else {
			require.NoError(t, os.Remove(directory), "nothing was written to the mount point")
			require.NoError(t, os.Rename(directory+".unmounted", directory))
		}
	})
}

func TestS3Archive(t *testing.T) {
	server := archivetest.StartS3Server(t)
	requireOutageDiffersFromDamage(t, server.URL, server.Directory, server.IsDown.Store)
}

func TestUrgentSealingKeepsTheFormat(t *testing.T) {
	sealed := newFixture(t)
	urgent, err := archive.New(archive.Options{FS: vfs.Default, Directory: sealed.localDirectory, GetUrgency: func() float64 { return 1 }})
	require.NoError(t, err)
	require.NoError(t, urgent.Seal(t.Context(), sealed.path, sealed.content))
	require.NoError(t, sealed.readAll(""))
}

func TestURLOfTheLocalDirectoryLosesNothing(t *testing.T) {
	sealed := newFixture(t)
	require.Error(t, sealed.openArchive("file://"+sealed.localDirectory).Upload(t.Context()))
	require.NoError(t, sealed.readAll(""))
}

func TestOnlyUnusedLocalObjectsAreRemoved(t *testing.T) {
	sealed := newFixture(t)
	opened := sealed.openArchive("")
	require.NoError(t, opened.Seal(t.Context(), sealed.path+"2", []byte("unused")))
	require.NoError(t, opened.Unseal(sealed.path+"2"))
	require.NoError(t, opened.RemoveUnusedObjects(filepath.Dir(sealed.path)))
	require.Len(t, listObjects(t, sealed.localDirectory), 1)
	require.NoError(t, sealed.readAll(""))
}

func TestInvalidURLsAreRefusedWithoutQuotingThem(t *testing.T) {
	for _, url := range []string{"/secret", "file://secret/path", "s3:///secret", "s3://key:secret@bucket", "s3://bucket?key=secret", "s3://bucket?endpoint=secret", "http://secret"} {
		err := archive.CheckURL(url)
		require.Error(t, err, url)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestMistypedEndpointDoesNotSelectTheDefaultOne(t *testing.T) {
	const endpoint = "http://127.0.0.1:9000"
	require.NoError(t, archive.CheckURL("s3://bucket/prefix?region=us-east-1&endpoint="+endpoint))
	for _, suffix := range []string{
		"?region=us-east-1;endpoint=" + endpoint, "?region=us-east-1?endpoint=" + endpoint, "?region=us-east-1,endpoint=" + endpoint,
		"&endpoint=" + endpoint, "?endpoint=" + endpoint + "%zz", "?endpoint=", "?endpoint", "?endpoint=&endpoint=" + endpoint,
		"?endpoint=" + endpoint + "?region=us-east-1", "?endpoint=http://", "?Endpoint=" + endpoint, "?region=a&region=b",
	} {
		require.ErrorContains(t, archive.CheckURL("s3://bucket/prefix"+suffix), "the archive URL must be", suffix)
	}
}

func TestUnmountDuringUploadsLosesNoObject(t *testing.T) {
	sealed, directory := newFixture(t), filepath.Join(t.TempDir(), "mount")
	unmount := sync.OnceValue(func() error {
		return errors.Join(os.Rename(directory, directory+".unmounted"), os.Mkdir(directory, 0o700))
	})
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && filepath.Ext(operation.Path) == ".zst" {
			return unmount()
		}
		return nil
	}))
	uploader, err := archive.New(archive.Options{FS: disk, Directory: sealed.localDirectory, URL: "file://" + directory})
	require.NoError(t, err)
	defer uploader.Close()
	require.ErrorIs(t, uploader.Upload(t.Context()), archive.ErrUnavailable)
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".unmounted", directory)))
	require.NoError(t, uploader.Upload(t.Context()))
	require.NoError(t, sealed.readAll("file://"+directory))
}

func TestMovedArchiveIsUnavailableUntilItIsMounted(t *testing.T) {
	sealed, source, destination := newFixture(t), t.TempDir(), filepath.Join(t.TempDir(), "mount")
	require.NoError(t, sealed.openArchive("file://"+source).Upload(t.Context()))
	uploader := sealed.openArchive("file://" + destination)
	require.ErrorIs(t, uploader.Upload(t.Context()), archive.ErrUnavailable)
	require.ErrorIs(t, sealed.readAll("file://"+destination), archive.ErrUnavailable)
	require.NoError(t, os.Rename(source, destination))
	require.NoError(t, uploader.Upload(t.Context()))
	require.NoError(t, sealed.readAll("file://"+destination))
}

func TestArchiveIsFailingWhileItRefusesAnObject(t *testing.T) {
	sealed, directory := newFixture(t), t.TempDir()
	opened := sealed.openArchive("file://" + directory)
	require.NoError(t, opened.Upload(t.Context()))
	objectPath := listObjects(t, directory)[0]
	require.NoError(t, errors.Join(os.Rename(objectPath, objectPath+".saved"), os.Mkdir(objectPath, 0o700)))
	file, err := opened.Open(sealed.path)
	require.NoError(t, err)
	_, err = file.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, archive.ErrUnavailable)
	require.ErrorIs(t, opened.Upload(t.Context()), archive.ErrUnavailable)
	require.True(t, opened.IsFailing())

	require.NoError(t, errors.Join(os.Remove(objectPath), os.Rename(objectPath+".saved", objectPath)))
	require.NoError(t, opened.Upload(t.Context()))
	require.False(t, opened.IsFailing())
}
