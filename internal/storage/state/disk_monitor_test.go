package state

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// starvedFile reads as on a machine that lacks CPU time.
type starvedFile struct{ vfs.File }

func (file starvedFile) ReadAt(destination []byte, offset int64) (int, error) {
	time.Sleep(maxAveragedReadTime)
	return file.File.ReadAt(destination, offset)
}

func TestSlowReadsFromThePageCacheDoNotMakeTheDiskSlow(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 3)
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	opened, err := vfs.Default.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	if !readFromPageCache(opened.Fd(), content, 0) {
		t.Skip("the file system does not support RWF_NOWAIT")
	}
	monitor := &diskMonitor{FS: vfs.Default}
	file := monitoredFile{starvedFile{opened}, monitor}
	for index := range 4 * averagedReadCount {
		length, err := file.ReadAt(content, int64(index%5))
		require.NoError(t, err)
		require.Equal(t, "content"[index%5:][:3], string(content[:length]))
		require.False(t, monitor.isSlow())
	}
	for range averagedReadCount {
		length, err := file.ReadAt(content, 5)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, "nt", string(content[:length]))
	}
	require.True(t, monitor.isSlow(), "the page cache has answered none of those reads in full")
}

func TestReadsFromMemoryAreNotTimed(t *testing.T) {
	monitor := &diskMonitor{FS: vfs.NewMem()}
	created, err := monitor.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, created.Close())
	opened, err := monitor.Open("file")
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	require.IsNotType(t, monitoredFile{}, opened)
}
