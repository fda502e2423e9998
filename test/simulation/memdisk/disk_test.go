package memdisk_test

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/test/simulation/memdisk"
)

func newView(disk *memdisk.Disk) vfs.FS {
	return disk.NewView(func(memdisk.Operation) error { return nil })
}

func requireContent(t *testing.T, disk *memdisk.Disk, path, expected string) {
	t.Helper()
	actual, err := durable.ReadFile(newView(disk), path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func writeWithoutSync(t *testing.T, disk *memdisk.Disk, path string, content []byte, offset int64) {
	file, err := newView(disk).OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, offset)
	require.NoError(t, err)
}

func TestUnsyncedChangesSurviveAKillButNotALaterPowerLoss(t *testing.T) {
	disk := memdisk.New()
	require.NoError(t, durable.WriteFile(newView(disk), "/kept", []byte("synced")))
	require.NoError(t, durable.WriteFile(newView(disk), "/removed", []byte("back")))
	writeWithoutSync(t, disk, "/kept", []byte("CED and more"), 3)
	writeWithoutSync(t, disk, "/new", []byte("new"), 0)
	require.NoError(t, newView(disk).Remove("/removed"))

	afterKill := disk.Clone()
	writeWithoutSync(t, disk, "/kept", []byte("by the killed process"), 0)
	requireContent(t, afterKill, "/kept", "synCED and more")
	names, err := newView(afterKill).List("/")
	require.NoError(t, err)
	require.Equal(t, []string{"kept", "new"}, names)

	afterPowerLoss := afterKill.CloneAfterPowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
	requireContent(t, afterPowerLoss, "/kept", "synced")
	requireContent(t, afterPowerLoss, "/removed", "back")
	_, err = newView(afterPowerLoss).Stat("/new")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestPowerLossKeepsOrLosesWholeBlocks(t *testing.T) {
	const blockSize, blockCount = 4096, 64
	disk := memdisk.New()
	require.NoError(t, durable.WriteFile(newView(disk), "/file", bytes.Repeat([]byte{1}, blockSize*blockCount/2)))
	writeWithoutSync(t, disk, "/file", bytes.Repeat([]byte{2}, blockSize*blockCount), 0)
	content, err := durable.ReadFile(newView(disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(1, 1)), 0.5)), "/file")
	require.NoError(t, err)
	blockCounts := map[byte]int{}
	for offset := 0; offset < len(content); offset += blockSize {
		require.Equal(t, blockSize, bytes.Count(content[offset:offset+blockSize], content[offset:offset+1]))
		blockCounts[content[offset]]++
	}
	require.Len(t, blockCounts, 3, "expected holes, old blocks and new blocks")
}

func TestInterceptedOperationChangesNothing(t *testing.T) {
	disk := memdisk.New()
	require.NoError(t, durable.WriteFile(disk.NewSynchronousView(), "/file", []byte("content")))
	require.ErrorIs(t, disk.NewView(func(memdisk.Operation) error { return syscall.EIO }).Remove("/file"), syscall.EIO)
	requireContent(t, disk, "/file", "content")
}

func TestLockEndsWithItsProcess(t *testing.T) {
	disk := memdisk.New()
	_, err := newView(disk).Lock("/LOCK")
	require.NoError(t, err)
	_, err = newView(disk).Lock("/LOCK")
	require.ErrorIs(t, err, syscall.EAGAIN)
	_, err = newView(disk.Clone()).Lock("/LOCK")
	require.NoError(t, err)
}
