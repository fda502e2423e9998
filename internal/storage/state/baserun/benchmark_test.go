package baserun

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// writeSpreadRun writes uniform keys below 2^keyBits, with versions in random order.
func writeSpreadRun(b *testing.B, storage *Storage, span keyrun.Span, entryCount int64) *Run {
	const keyBits = 62
	random, stride := rand.New(rand.NewPCG(span.FirstBase, 0)), int64(1)<<keyBits/max(entryCount, 1)
	run, err := storage.Write(b.Context(), span, proof.Height(span.LastBase+1), newFastPacer(), func(writer *Writer) error {
		entry, index := sortedrun.Entry{IsNew: true}, int64(0)
		return writer.WriteSection(testSection, WholeKeys, func() *sortedrun.Entry {
			if index == entryCount {
				return nil
			}
			entry.Key = integerType.AppendKeyValue(entry.Key[:0], table.NewInt(index*stride+random.Int64N(stride)))
			entry.Version, index = random.Uint64N(uint64(max(int64(b.N), entryCount))), index+1
			return &entry
		})
	})
	require.NoError(b, err)
	return run
}

// BenchmarkScheduledRuns spreads b.N random keys over the ten runs that precede a merge of all of them. It needs -benchtime with a count.
func BenchmarkScheduledRuns(b *testing.B) {
	const baseCount, proofCount = 285, 100
	if b.N < baseCount {
		return
	}
	storage, start := newTestStorage(b, vfs.Default, b.TempDir()), time.Now()
	reportDuration := func(unit string, divisor int) {
		b.ReportMetric(float64(time.Since(start))/float64(divisor), unit)
		start = time.Now()
	}
	var runs []*Run
	for _, span := range keyrun.ListSpans(baseCount) {
		runs = append(runs, writeSpreadRun(b, storage, span, int64(span.LastBase+1-span.FirstBase)*int64(b.N)/baseCount))
	}
	reportDuration("write-ns/entry", b.N)

	random, hashCount := rand.New(rand.NewPCG(0, 1)), 0
	for index := range proofCount {
		key, remainingBytes := encodeKey(random.Int64N(1<<62)), 1<<20
		for _, run := range runs {
			proven, err := run.ProveRange(testSection.SectionID, key, append(key, 0), &remainingBytes)
			require.NoError(b, err)
			hashCount += len(proven.Ranges[0].BlockPath)
		}
		if index == 0 {
			reportDuration("first-proof-ms", int(time.Millisecond))
		}
	}
	reportDuration("proof-ms", (proofCount-1)*int(time.Millisecond))
	b.ReportMetric(float64(hashCount*len(proof.Hash{}))/proofCount, "path-B/proof")

	merged, err := storage.Merge(b.Context(), runs, newFastPacer())
	require.NoError(b, err)
	reportDuration("merge-ns/entry", b.N)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys>>20), "peak-heap-MiB")
	b.ReportMetric(float64(merged.ByteCount)/float64(b.N), "archive-B/entry")
	b.ReportMetric(float64(len(merged.directory))/float64(b.N), "directory-B/entry")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkExcludesKey looks up absent keys in the ten runs of 100 million random ones.
func BenchmarkExcludesKey(b *testing.B) {
	const baseCount, entryCount = 500, 100_000_000
	storage := newTestStorage(b, vfs.Default, b.TempDir())
	var runs []*Run
	for _, span := range keyrun.ListSpans(baseCount) {
		runs = append(runs, writeSpreadRun(b, storage, span, int64(span.LastBase+1-span.FirstBase)*entryCount/baseCount))
	}
	index, random, passedCount := ListIndexes(runs)[testSection], rand.New(rand.NewPCG(0, 1)), 0
	require.NoError(b, index.LoadFilters(b.Context(), nil))
	var key []byte
	for b.Loop() {
		if key = integerType.AppendKeyValue(key[:0], table.NewInt(random.Int64N(1<<62))); !index.ExcludesKey(key, WholeKeys) {
			passedCount++
		}
	}
	b.ReportMetric(100*float64(passedCount)/float64(b.N), "passed-%")
}
