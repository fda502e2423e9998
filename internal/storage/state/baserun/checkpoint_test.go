package baserun

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// writeWideRun returns a run with three sections of 7 MiB each.
func writeWideRun(t *testing.T, storage *Storage, base uint64) *Run {
	random, suffix := rand.New(rand.NewPCG(base, 0)), make([]byte, 200)
	run, err := storage.Write(t.Context(), keyrun.Span{FirstBase: base, LastBase: base}, 1, newFastPacer(), func(writer *Writer) (err error) {
		for id, count := testSection, 0; count < 3 && err == nil; count++ {
			var value, entryCount int64
			id.Index++
			err = writer.WriteSection(id, WholeKeys, func() *sortedrun.Entry {
				if value, entryCount = value+1+random.Int64N(100), entryCount+1; entryCount > 35_000 {
					return nil
				}
				return &sortedrun.Entry{Key: append(encodeKey(value), suffix...), Version: base, IsNew: true}
			})
		}
		return err
	})
	require.NoError(t, err)
	return run
}

func TestMergeContinuesAtItsCheckpoint(t *testing.T) {
	const checkpointPath, partialPath = "runs/0-1.checkpoint", "runs/0-1.partial"
	var objectCount atomic.Int64
	var onCheckpoint func()
	disk := vfs.NewMem()
	storage := newTestStorage(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, leafObjectKind) {
			objectCount.Add(1)
		} else if operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, checkpointSuffix) {
			onCheckpoint()
		}
		return nil
	})), "")
	storage.objectsPerCheckpoint = 1
	inputs := []*Run{writeWideRun(t, storage, 0), writeWideRun(t, storage, 1)}
	merge := func(isInterrupted bool) (_ *Run, writtenCount int64) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		if onCheckpoint = func() {}; isInterrupted {
			onCheckpoint = cancel
		}
		objectCount.Store(0)
		run, err := storage.Merge(ctx, inputs, newFastPacer())
		require.Equal(t, isInterrupted, err != nil, err)
		return run, objectCount.Load()
	}
	merge(true)
	merge(true)
	resumed, writtenCount := merge(false)
	require.EqualValues(t, 1, writtenCount)
	for _, object := range resumed.listDataObjects() {
		require.NoError(t, storage.Archive.CheckObject(t.Context(), &object.Object, object.frameCount))
	}
	expected, writtenCount := merge(false)
	require.EqualValues(t, 3, writtenCount)
	require.Equal(t, expected.BaseRun, resumed.BaseRun)

	for _, path := range []string{checkpointPath, partialPath} {
		merge(true)
		content, err := durable.ReadFile(disk, path)
		require.NoError(t, err)
		require.NoError(t, durable.WriteFile(disk, path, slices.Concat(content[:100], []byte{^content[100]}, content[101:])))
		actual, _ := merge(false)
		require.Equal(t, expected.BaseRun, actual.BaseRun, path)
	}
}

// The entries of a merge also end when a read of its inputs fails, and the section then continues after a restart.
func TestNoCheckpointFollowsAnIncompletePage(t *testing.T) {
	disk := vfs.NewMem()
	storage := newTestStorage(t, disk, "")
	storage.objectsPerCheckpoint = 1
	errInputFailed := errors.New("an input has failed")
	writeUntilCheckpoint := func(maxEntryCount int64) (entryCount int64, hasCheckpoint bool) {
		writer, suffix := storage.newWriter(keyrun.Span{}, newFastPacer()), make([]byte, 900)
		writer.inputHash[0] = 1
		require.NoError(t, writer.removeCheckpoint())
		_, err := writer.write(t.Context(), 1, func(writer *Writer) error {
			return cmp.Or(writer.WriteSection(testSection, WholeKeys, func() *sortedrun.Entry {
				if entryCount == maxEntryCount || writer.leafOutput.ordinal > 0 {
					return nil
				}
				entryCount++
				return &sortedrun.Entry{Key: append(encodeKey(entryCount), suffix...)}
			}), errInputFailed)
		})
		require.ErrorIs(t, err, errInputFailed)
		require.Equal(t, 1, writer.leafOutput.ordinal, "the last page completes an object")
		_, err = disk.Stat(writer.getCheckpointPath())
		return entryCount, err == nil
	}
	entryCount, hasCheckpoint := writeUntilCheckpoint(math.MaxInt64)
	require.True(t, hasCheckpoint)
	_, hasCheckpoint = writeUntilCheckpoint(entryCount - 1)
	require.False(t, hasCheckpoint)
}

func FuzzCheckpoint(f *testing.F) {
	disk := vfs.NewMem()
	storage := newTestStorage(f, disk, "")
	require.NoError(f, disk.MkdirAll(storage.Directory, 0o700))
	f.Add(make([]byte, 200))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		writer := storage.newWriter(keyrun.Span{}, newFastPacer())
		require.NoError(t, checkpointFormat.WriteFile(disk, writer.getCheckpointPath(), append(writer.inputHash[:], encoded...)))
		if writer.loadCheckpoint() {
			require.True(t, writer.isResuming)
		}
	})
}
