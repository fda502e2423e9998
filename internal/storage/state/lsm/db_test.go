package lsm

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
)

func openDB(t testing.TB, fileSystem vfs.FS, directory string, filterBytes int64) *DB {
	db, err := Open(Options{
		Directory: directory, FS: fileSystem, CacheBytes: 96 << 20, FilterBytes: filterBytes,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func encodeKey(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// The lookups between two commits exhaust the gap cache and start filter builds, which run during
// the following lookups and commits.
func TestGapsAndFiltersNeverHideAKey(t *testing.T) {
	const keyRange = 400_000
	random, db := rand.New(rand.NewPCG(1, 2)), openDB(t, vfs.NewMem(), "index", 1<<20)
	space, nextSpace := Space{0: 1, 15: 0xff}, Space{0: 1, 14: 1}
	exists := make([]bool, keyRange+20)
	for height := range uint64(20) {
		changes := map[uint64]bool{}
		for range 4000 {
			changes[random.Uint64N(keyRange)] = random.IntN(5) > 0
		}
		changedNumbers := slices.Sorted(maps.Keys(changes))
		require.NoError(t, db.Commit(height+1, func(writer *Writer) {
			for _, number := range changedNumbers {
				exists[number] = changes[number]
				if exists[number] {
					writer.Set(space, encodeKey(number), encodeKey(number))
				} else {
					writer.Delete(space, encodeKey(number))
				}
			}
			writer.Set(nextSpace, nil, nil)
		}))
		for range 200 {
			lower := random.Uint64N(keyRange)
			requireRange(t, db, space, exists, lower, lower+random.Uint64N(20))
		}
		for _, changed := range changedNumbers {
			for _, number := range []uint64{random.Uint64N(keyRange), changed, keyRange} {
				value, found, err := db.AppendValue(nil, space, encodeKey(number))
				require.True(t, err == nil && found == exists[number] && found == bytes.Equal(value, encodeKey(number)), "number=%d", number)
				require.False(t, found && db.IsKnownAbsent(space, encodeKey(number)))
			}
		}
	}
	db.filterBuilds.Wait()
	require.Greater(t, len(db.getFilterState(space).complete.Load().words), missesBeforeFilter*filterBitsPerKey/64)
}

func requireRange(t *testing.T, db *DB, space Space, exists []bool, lower, upper uint64) {
	var expected, actual []uint64
	for number := lower; number < upper; number++ {
		if exists[number] {
			expected = append(expected, number)
		}
	}
	iterator, err := db.ScanRange(space, encodeKey(lower), encodeKey(upper), false)
	require.NoError(t, err)
	if iterator != nil {
		defer iterator.Close()
		for iterator.Next() {
			actual = append(actual, binary.BigEndian.Uint64(iterator.Key()))
		}
	}
	require.Equal(t, expected, actual)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSyncPoints commits 500,000 entries per iteration: a quarter with random keys, the others
// in three indexes that grow at 120 points with 5% uniform keys. Run it with -benchtime 80x.
func BenchmarkSyncPoints(b *testing.B) {
	const spaceCount, keysPerSpace, lookupCount = 4, 125_000, 100_000
	random, db := rand.New(rand.NewPCG(1, 2)), openDB(b, vfs.Default, b.TempDir(), 64<<20)
	var commitTime time.Duration
	var samples []uint64
	var sequence uint64
	for b.Loop() {
		var numbers [spaceCount][]uint64
		for range keysPerSpace {
			sequence += 16
			numbers[0] = append(numbers[0], random.Uint64())
			for space := 1; space < spaceCount; space++ {
				number := sequence
				if random.IntN(20) == 0 {
					number = random.Uint64N(sequence)
				}
				numbers[space] = append(numbers[space], random.Uint64N(120)<<40|number)
			}
		}
		samples = append(samples, numbers[1][:2000]...)
		for space := range numbers {
			slices.Sort(numbers[space])
		}
		start := readCPUTime()
		require.NoError(b, db.Commit(sequence, func(writer *Writer) {
			var key [14]byte
			for space := range numbers {
				for _, number := range slices.Compact(numbers[space]) {
					binary.BigEndian.PutUint64(key[:], number)
					writer.Set(Space{byte(space)}, key[:], key[4:8])
				}
			}
		}))
		for db.pebble.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(20 * time.Millisecond)
		}
		commitTime += readCPUTime() - start
	}
	b.ReportMetric(float64(commitTime)/float64(b.N*spaceCount*keysPerSpace), "cpu-ns/entry")
	measureLookups := func(unit string, space Space, getNumber func() uint64) {
		start, key := readCPUTime(), make([]byte, 14)
		for range lookupCount {
			binary.BigEndian.PutUint64(key, getNumber())
			if _, _, err := db.AppendValue(nil, space, key); err != nil {
				b.Fatal(err)
			}
		}
		db.filterBuilds.Wait()
		b.ReportMetric(float64(readCPUTime()-start)/lookupCount, unit)
	}
	measureLookups("cpu-ns/present-key", Space{1}, func() uint64 { return samples[random.IntN(len(samples))] })
	for range 2 { // The first round builds the filter.
		measureLookups("cpu-ns/absent-key", Space{0}, random.Uint64)
	}
}

func TestCommitAsksWhetherToPause(t *testing.T) {
	db, callCount := openDB(t, vfs.NewMem(), "index", 0), 0
	db.options.CanPause = func() bool { callCount++; return false }
	require.NoError(t, db.Commit(1, func(writer *Writer) {
		for number := uint64(0); callCount == 0 && number < 1<<20; number++ {
			writer.Set(Space{1}, encodeKey(number), nil)
		}
	}))
	require.Positive(t, callCount)
}

func TestOpenDistinguishesDamageFromFailedIO(t *testing.T) {
	tryOpen := func(disk vfs.FS) (*DB, error) {
		return Open(Options{Directory: "index", FS: disk, CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
	}
	// An empty content removes the file.
	for _, damage := range []struct{ namePart, content string }{{".sst", ""}, {".sst", "short"}, {"MANIFEST-", ""}, {"OPTIONS-", "[Options]\n  comparer=other\n"}} {
		disk := vfs.NewMem()
		db, err := tryOpen(disk)
		require.NoError(t, err)
		require.NoError(t, db.Commit(1, func(writer *Writer) { writer.Set(Space{1}, []byte("key"), nil) }))
		require.NoError(t, db.Close())
		names, err := disk.List("index")
		require.NoError(t, err)
		slices.Sort(names)
		path := "index/" + names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, damage.namePart) })]
		require.NoError(t, disk.Remove(path))
		if damage.content != "" {
			require.NoError(t, durable.WriteFile(disk, path, []byte(damage.content)))
		}
		_, err = tryOpen(disk)
		require.ErrorIs(t, err, appendfile.ErrCorrupt, "%+v", damage)
	}

	locked := vfs.NewMem()
	openDB(t, locked, "index", 0)
	full := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	for _, disk := range []vfs.FS{locked, full} {
		_, err := tryOpen(disk)
		require.Error(t, err)
		require.NotErrorIs(t, err, appendfile.ErrCorrupt)
	}
}
