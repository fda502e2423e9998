package lsm

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

func openPebble(disk vfs.FS) (*pebble.DB, error) {
	return pebble.Open("old", &pebble.Options{FS: disk, DisableWAL: true, Logger: pebbleLogger{buildOptions(disk, "")}})
}

// writePebbleDatabase returns the content that a migration results in.
func writePebbleDatabase(t *testing.T, disk vfs.FS) model {
	expected := model{}
	require.NoError(t, errors.Join(durable.MakeDirectory(disk, "old/filters"), durable.WriteFile(disk, "old/filters/stored", nil)))
	source, err := openPebble(disk)
	require.NoError(t, err)
	for number := range uint64(900) {
		space := Space{byte(number % 3)}
		key := append(space[:], encodeKey(number)...)
		require.NoError(t, source.Set(key, []byte("+value"), pebble.NoSync))
		if expected[string(key)] = "value"; number%5 == 0 {
			require.NoError(t, source.Delete(key, pebble.NoSync))
			delete(expected, string(key))
		}
	}
	require.NoError(t, errors.Join(source.Flush(), source.Close()))
	return expected
}

func migrate(disk vfs.FS) (*DB, error) {
	return OpenMigrated(buildOptions(disk, "index"), "old", func(_ Space, entry *sortedrun.Entry) error {
		entry.Value = entry.Value[1:]
		return nil
	})
}

func requireMigration(t *testing.T, disk vfs.FS, expected model) {
	db, err := migrate(disk)
	require.NoError(t, err)
	require.Equal(t, expected, readModel(t, db))
	require.NoError(t, db.Close())
	_, err = openPebble(disk)
	require.Error(t, err, "an earlier release must refuse the directory")
}

func TestMigrationResumesAfterAnyPowerLoss(t *testing.T) {
	disk := crashfs.New()
	expected := writePebbleDatabase(t, disk)
	var mutex sync.Mutex
	var clones []vfs.FS
	db, err := migrate(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{0, 100} {
			clones = append(clones, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 2))}))
		}
		return nil
	})))
	require.NoError(t, err)
	require.NoError(t, db.Close())
	_, err = disk.Stat("index/filters/stored")
	require.NoError(t, err)
	for _, clone := range append(clones, disk) {
		requireMigration(t, clone, expected)
	}
}

func TestFailedMigrationKeepsTheOldDatabase(t *testing.T) {
	disk := vfs.NewMem()
	expected := writePebbleDatabase(t, disk)
	_, err := migrate(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "commit-") && operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NotErrorIs(t, err, durable.ErrCorrupt)

	running, err := openPebble(disk)
	require.NoError(t, err)
	_, err = migrate(disk)
	require.Error(t, err)
	require.NotErrorIs(t, err, durable.ErrCorrupt)
	require.NoError(t, running.Close())
	requireMigration(t, disk, expected)
}

func TestLostDirectoryIsNotTakenForAnEmptyOne(t *testing.T) {
	disk := vfs.NewMem()
	requireMigration(t, disk, model{})
	require.NoError(t, disk.RemoveAll("index"))
	_, err := migrate(disk)
	require.ErrorIs(t, err, appendfile.ErrCorrupt)
}

func TestMigrationReportsDamage(t *testing.T) {
	// Each edit returns nil to remove the file.
	for _, damage := range []struct {
		namePart string
		edit     func([]byte) []byte
	}{
		{".sst", func([]byte) []byte { return nil }},
		{".sst", func(content []byte) []byte { return content[:10] }},
		{".sst", func(content []byte) []byte { content[100]++; return content }},
		{"MANIFEST-", func([]byte) []byte { return nil }},
	} {
		disk := vfs.NewMem()
		writePebbleDatabase(t, disk)
		names, err := disk.List("old")
		require.NoError(t, err)
		for _, name := range names {
			if path := "old/" + name; strings.Contains(name, damage.namePart) {
				content, err := durable.ReadFile(disk, path)
				require.NoError(t, errors.Join(err, disk.Remove(path)))
				if content = damage.edit(content); content != nil {
					require.NoError(t, durable.WriteFile(disk, path, content))
				}
			}
		}
		_, err = migrate(disk)
		require.ErrorIs(t, err, appendfile.ErrCorrupt, damage.namePart)
	}
}
