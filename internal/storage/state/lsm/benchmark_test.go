package lsm

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func readWrittenBytes() int64 {
	const blockBytes = 512
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Oublock * blockBytes
}

// BenchmarkSyncPoints commits 500,000 entries per iteration: a quarter with random keys, the others
// in three indexes that grow at 120 points with 5% uniform keys. Run it with -benchtime 80x.
func BenchmarkSyncPoints(b *testing.B) {
	const spaceCount, keysPerSpace, lookupCount = 4, 125_000, 100_000
	random, db := rand.New(rand.NewPCG(1, 2)), openDB(b, vfs.Default, b.TempDir(), 64<<20)
	var commitTime time.Duration
	var samples []uint64
	var sequence uint64
	var runCount int
	firstWrittenBytes := readWrittenBytes()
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
					writer.Put(Space{byte(space)}, &sortedrun.Entry{Key: key[:], Version: sequence/16 - number%keysPerSpace})
				}
			}
		}))
		db.background.Wait()
		runCount += len(db.getSpace(Space{1}).runs)
		commitTime += readCPUTime() - start
	}
	b.ReportMetric(float64(commitTime)/float64(b.N*spaceCount*keysPerSpace), "cpu-ns/entry")
	b.ReportMetric(float64(runCount)/float64(b.N), "runs/space")
	var storedBytes uint64
	for file := range db.current.Load().usedBytes {
		storedBytes += file.length
	}
	b.ReportMetric(float64(storedBytes)/float64(b.N*spaceCount*keysPerSpace), "stored-bytes/entry")
	b.ReportMetric(float64(readWrittenBytes()-firstWrittenBytes)/float64(storedBytes), "written/stored")
	measureLookups := func(unit string, space Space, getNumber func() uint64) {
		start, key := readCPUTime(), make([]byte, 14)
		for range lookupCount {
			binary.BigEndian.PutUint64(key, getNumber())
			if _, _, _, err := db.Get(space, key); err != nil {
				b.Fatal(err)
			}
		}
		db.background.Wait()
		b.ReportMetric(float64(readCPUTime()-start)/lookupCount, unit)
	}
	measureLookups("cpu-ns/present-key", Space{1}, func() uint64 { return samples[random.IntN(len(samples))] })
	start := readCPUTime()
	for range lookupCount {
		number := samples[random.IntN(len(samples))]
		require.NoError(b, db.VisitRange(Space{2}, encodeKey(number), encodeKey(number+100), func(_, _ []byte) {}))
	}
	b.ReportMetric(float64(readCPUTime()-start)/lookupCount, "cpu-ns/short-scan")
	for range 2 { // The first round builds the filter.
		measureLookups("cpu-ns/absent-key", Space{0}, random.Uint64)
	}
}
