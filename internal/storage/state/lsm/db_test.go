package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// model maps each space, followed by a key, to its value.
type model map[string]string

func readModel(t testing.TB, db *DB) model {
	content := model{}
	spaces, err := db.ListSpaces(Space{}, Space{0xff})
	require.NoError(t, err)
	for _, space := range spaces {
		require.NoError(t, db.VisitRange(space, nil, nil, func(key, value []byte) { content[string(space[:])+string(key)] = string(value) }))
	}
	return content
}

// commitRandomChanges returns the content that the commit results in if it succeeds.
func commitRandomChanges(db *DB, random *rand.Rand, old model) (model, error) {
	changed := maps.Clone(old)
	return changed, db.Commit(0, func(writer *Writer) {
		for _, number := range random.Perm(4)[:1+random.IntN(3)] {
			space, removalPercent := Space{byte(number)}, []int{10, 90}[random.IntN(4)/3]
			for key := random.Uint64N(30); key < 300; key += 1 + random.Uint64N(10) {
				name := string(space[:]) + string(encodeKey(key))
				if random.IntN(100) < removalPercent {
					writer.Delete(space, encodeKey(key))
					delete(changed, name)
				} else {
					changed[name] = strings.Repeat(fmt.Sprint(random.Uint32()), 40*number)
					writer.Set(space, encodeKey(key), []byte(changed[name]))
				}
			}
		}
	})
}

// Each seed fails one operation of a commit or merge, and cuts the power of a copy of the disk just before it.
func TestFailedIOAndPowerLossLeaveAWholeCommit(t *testing.T) {
	for seed := range uint64(200) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), crashfs.New()
		var remainingCount atomic.Int64
		var crashed atomic.Pointer[crashfs.FS]
		faulty := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount.Add(-1) != 0 {
				return nil
			}
			crashed.Store(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed%3) * 50, RNG: rand.New(rand.NewPCG(seed, 1))}))
			return syscall.EIO
		}))
		db, err := Open(buildOptions(faulty, "index"))
		require.NoError(t, err)
		remainingCount.Store(int64(seed + 1))
		previous, attempted := model{}, model{}
		for crashed.Load() == nil {
			previous = attempted
			attempted, err = commitRandomChanges(db, random, previous)
			db.background.Wait()
		}
		if err == nil {
			previous = attempted
		}
		require.Equal(t, previous, readModel(t, db), "seed=%d", seed)
		require.NoError(t, db.Close())
		for _, reopenedDisk := range []vfs.FS{disk, crashed.Load()} {
			reopened := openDB(t, reopenedDisk, "index", 0)
			actual := readModel(t, reopened)
			require.True(t, maps.Equal(actual, previous) || maps.Equal(actual, attempted), "seed=%d", seed)
			require.NoError(t, reopened.VerifyChecksums(new(VerifyProgress), func() error { return nil }))
			requireNoSurplusFiles(t, reopened)
		}
	}
}

func requireNoSurplusFiles(t *testing.T, db *DB) {
	expected := []string{lockName, manifestName}
	for file := range db.current.Load().usedBytes {
		expected = append(expected, formatRunFileName(file.number))
	}
	actual, err := db.options.FS.List("index")
	require.NoError(t, err)
	require.ElementsMatch(t, expected, actual)
}

func TestMergesKeepTheContentAndOpenIterators(t *testing.T) {
	random, db := rand.New(rand.NewPCG(1, 2)), openDB(t, vfs.NewMem(), "index", 0)
	expected, expectedValues := model{}, []string(nil)
	var pinned *Iterator
	readValues := func() (values []string) {
		require.NoError(t, pinned.VisitRange(nil, nil, func(_, value []byte) { values = append(values, string(value)) }))
		return values
	}
	for commit := range 150 {
		var err error
		expected, err = commitRandomChanges(db, random, expected)
		require.NoError(t, err)
		require.Equal(t, expected, readModel(t, db))
		if commit == 10 {
			pinned, err = db.NewIterator(Space{3})
			require.NoError(t, err)
			defer pinned.Close()
			expectedValues = readValues()
		}
	}
	db.background.Wait()
	require.NotEmpty(t, expectedValues)
	require.Equal(t, expectedValues, readValues())
	require.Less(t, db.merges.longestRunCount.Load(), int64(8))
	requireNoSurplusFiles(t, db)
}

func TestIdleSpacesShareFilesAndRemovedSpacesFreeThem(t *testing.T) {
	const spaceCount = 3 * maxSmallFileCount
	db := openDB(t, vfs.NewMem(), "index", 0)
	for number := range byte(spaceCount) {
		require.NoError(t, db.Commit(0, func(writer *Writer) { writer.Set(Space{number}, nil, bytes.Repeat([]byte{number}, 50_000)) }))
	}
	db.background.Wait()
	require.LessOrEqual(t, len(db.current.Load().usedBytes), maxSmallFileCount+2)
	require.Len(t, readModel(t, db), spaceCount)
	require.NoError(t, db.Commit(0, func(writer *Writer) {
		for number := range byte(spaceCount - 1) {
			writer.Delete(Space{number}, nil)
		}
	}))
	db.background.Wait()
	files := db.current.Load().listFiles()
	require.Len(t, files, 1)
	require.Less(t, files[0].length, uint64(110_000))
}

func TestRunsAreMergedOnceReadsHaveCostAsMuch(t *testing.T) {
	const runCount, keyCount = 3, 60_000
	db := openDB(t, vfs.NewMem(), "index", 0)
	for run := range uint64(runCount) {
		require.NoError(t, db.Commit(0, func(writer *Writer) {
			for number := range uint64(keyCount) >> run {
				writer.Set(Space{}, encodeKey(number*runCount+run), []byte("a value of 20 bytes."))
			}
		}))
	}
	for _, step := range []struct{ readCount, expectedRunCount int }{{1000, 3}, {3000, 2}, {5000, 2}, {5000, 1}} {
		for range step.readCount {
			_, _, _, err := db.Get(Space{}, encodeKey(0))
			require.NoError(t, err)
		}
		db.StartDueMerges()
		db.background.Wait()
		require.Len(t, db.getSpace(Space{}).runs, step.expectedRunCount)
	}
}

// openWithBlockedMerges returns a database whose merges wait until unblock is closed.
func openWithBlockedMerges(t *testing.T) (db *DB, unblock chan struct{}) {
	unblock = make(chan struct{})
	return openDB(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "merge-") {
			<-unblock
		}
		return nil
	})), "index", 0), unblock
}

func TestMergeDoesNotRestoreADroppedSpace(t *testing.T) {
	db, unblock := openWithBlockedMerges(t)
	commitKeys := func(key string) {
		require.NoError(t, db.Commit(0, func(writer *Writer) {
			for number := range byte(3) {
				writer.Set(Space{number}, []byte(key), nil)
			}
		}))
	}
	commitKeys("a")
	commitKeys("b")
	require.NoError(t, db.DropSpaces([]Space{{0}, {1}, {2}}))
	require.NoError(t, db.Commit(0, func(writer *Writer) { writer.Set(Space{}, []byte("c"), nil) }))
	close(unblock)
	db.background.Wait()
	require.Equal(t, model{string(make([]byte, len(Space{}))) + "c": ""}, readModel(t, db))
	requireNoSurplusFiles(t, db)
}

type limitedFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (disk *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: disk.availableBytes.Load(), TotalBytes: 1 << 30}, nil
}

func TestLargeMergeWaitsForFreeSpace(t *testing.T) {
	const runCount = 3
	disk := &limitedFS{FS: vfs.Default}
	disk.availableBytes.Store(largeMergeBytes)
	db, value := openDB(t, disk, t.TempDir(), 0), make([]byte, largeMergeBytes/runCount+1)
	for range runCount {
		require.NoError(t, db.Commit(0, func(writer *Writer) { writer.Set(Space{}, nil, value) }))
	}
	db.background.Wait()
	require.Len(t, db.getSpace(Space{}).runs, runCount)
	disk.availableBytes.Store(2 * largeMergeBytes)
	db.StartDueMerges()
	db.background.Wait()
	require.Len(t, db.getSpace(Space{}).runs, 1)
}

func TestCommitWaitsForMergesOnlyAtTheLimit(t *testing.T) {
	db, unblock := openWithBlockedMerges(t)
	commitKey := func() error { return db.Commit(0, func(writer *Writer) { writer.Set(Space{}, nil, nil) }) }
	for range maxRunCount {
		require.NoError(t, commitKey())
	}
	result := make(chan error)
	go func() { result <- commitKey() }()
	require.Eventually(t, func() bool {
		db.viewMutex.Lock()
		defer db.viewMutex.Unlock()
		return db.merges.finished != nil
	}, time.Minute, time.Millisecond)
	require.Len(t, db.getSpace(Space{}).runs, maxRunCount)
	close(unblock)
	require.NoError(t, <-result)
}

func TestCommitAsksWhetherToPause(t *testing.T) {
	db, callCount := openDB(t, vfs.NewMem(), "index", 0), 0
	db.options.CanPause = func() bool { callCount++; return false }
	require.NoError(t, db.Commit(1, func(writer *Writer) { writer.Set(Space{1}, nil, nil) }))
	require.Positive(t, callCount)
}

func TestOpenDistinguishesDamageFromFailedIO(t *testing.T) {
	// An empty content removes the file.
	for _, damage := range []struct{ name, content string }{{"000001.run", ""}, {"000001.run", "short"}, {manifestName, ""}, {manifestName, "short"}} {
		disk := vfs.NewMem()
		db, err := Open(buildOptions(disk, "index"))
		require.NoError(t, err)
		require.NoError(t, db.Commit(1, func(writer *Writer) { writer.Set(Space{1}, []byte("key"), nil) }))
		require.NoError(t, errors.Join(db.Close(), disk.Remove("index/"+damage.name)))
		if damage.content != "" {
			require.NoError(t, durable.WriteFile(disk, "index/"+damage.name, []byte(damage.content)))
		}
		_, err = Open(buildOptions(disk, "index"))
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
		_, err := Open(buildOptions(disk, "index"))
		require.Error(t, err)
		require.NotErrorIs(t, err, durable.ErrCorrupt)
	}
}

func TestReadsFailAfterClose(t *testing.T) {
	db, err := Open(buildOptions(vfs.NewMem(), "index"))
	require.NoError(t, err)
	require.NoError(t, db.Close())
	require.False(t, db.IsKnownAbsent(Space{}, nil) || db.IsKnownEmpty(Space{}, nil, nil) || db.IsPrefixKnownAbsent(Space{}, nil, 1))
	_, _, _, err = db.Get(Space{}, nil)
	require.ErrorIs(t, err, ErrClosed)
}

func FuzzManifest(f *testing.F) {
	db := openDB(f, vfs.NewMem(), "index", 0)
	_, err := commitRandomChanges(db, rand.New(rand.NewPCG(1, 2)), model{})
	require.NoError(f, err)
	valid, err := manifestFormat.ReadFile(db.options.FS, db.getPath(manifestName))
	require.NoError(f, err)
	f.Add(valid)
	f.Add(canon.AppendUvarint(nil, uint64(1<<60)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if runs, _, _, err := decodeManifest(encoded); err == nil {
			for _, run := range slices.Concat(slices.Collect(maps.Values(runs))...) {
				require.LessOrEqual(t, uint64(run.Offset)+run.Length, run.file.length)
			}
		}
	})
}

// Files whose runs could not move would keep the count above the limit, and all other runs would be rewritten without end.
func TestSmallRunsOfEndedBasesShareFiles(t *testing.T) {
	options := buildOptions(vfs.NewMem(), "index")
	options.MovesToBase, options.SeparatesBases = func(space Space) bool { return space[0] > 0 }, true
	db, err := Open(options)
	require.NoError(t, err)
	const spaceCount = maxSmallFileCount + 3
	db.SetCurrentBase(1)
	for number := range byte(spaceCount) {
		require.NoError(t, db.Commit(0, func(writer *Writer) {
			writer.SetBase(0)
			writer.Set(Space{number}, nil, []byte{number})
		}))
	}
	db.background.Wait()
	require.LessOrEqual(t, len(db.current.Load().usedBytes), maxSmallFileCount)
	require.Len(t, readModel(t, db), spaceCount)
	require.NoError(t, db.Close())
}

// A VerifyProgress names a file by its number, and outlasts a restart.
func TestFileNumberIsNotReusedAfterRestart(t *testing.T) {
	disk := vfs.NewMem()
	var numbers []uint64
	for range 2 {
		db, err := Open(buildOptions(disk, "index"))
		require.NoError(t, err)
		require.NoError(t, db.Commit(0, func(writer *Writer) { writer.Set(Space{1}, nil, []byte("value")) }))
		numbers = append(numbers, db.current.Load().listFiles()[0].number)
		require.NoError(t, db.DropSpaces([]Space{{1}}))
		require.NoError(t, db.Close())
	}
	require.Greater(t, numbers[1], numbers[0])
}
