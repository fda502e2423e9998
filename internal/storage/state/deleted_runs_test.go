package state_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestOnlyADeletedRunOfALaggingNodeEndsTheWaitForARepair(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, removedPattern string
		lag                  time.Duration
		expected             error
	}{
		{"deleted run", "*.frames", time.Hour, state.ErrCorrupt},
		{"lost leaves", "leaves-*.frames", time.Hour, archive.ErrUnavailable},
		{"lost run of a current node", "*.frames", time.Minute, archive.ErrUnavailable},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			objects, err := archive.New(archive.Options{FS: vfs.Default, Directory: t.TempDir(), URL: "file://" + directory})
			require.NoError(t, err)
			defer objects.Close()
			options := newBaseOptions(vfs.NewMem(), objects, state.BuildsBaseRuns)
			options.OnRunDamage = func(error) {}
			options.GetBatchAge = func(proof.Height) time.Duration { return test.lag }
			options.FetchRunFrames = func(context.Context, []byte, func(io.Reader) error) error {
				return errors.New("no peer has the object")
			}
			store := statetest.OpenWithOptions(t, options)
			newBaseModel(t, 8).ApplyBatches(store, 3*baseLength)
			statetest.BuildBaseRuns(t, store)
			require.NoError(t, store.Close())

			store = statetest.OpenWithOptions(t, options)
			paths, err := filepath.Glob(filepath.Join(directory, test.removedPattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
			objects.ClearCache()
			rows := store.Snapshot().Scan(64, state.Range{})
			require.False(t, rows.Next())
			require.ErrorIs(t, rows.Err(), test.expected)
			rows.Close()
			require.Equal(t, errors.Is(test.expected, state.ErrCorrupt), errors.Is(store.Err(), state.ErrCorrupt))
		})
	}
}
