package keyindex

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/keyrun"
)

var testSection = keyrun.SectionID{Table: 64}

func newTestStorage(fileSystem vfs.FS, directory string, sortBytes int) *storage {
	return &storage{Options: Options{FS: fileSystem, Directory: directory, Logger: slog.Default(), InlineRunBytes: 64 << 10, SortBytes: sortBytes}}
}

// buildTestRun adds each key to testSection, and one key to each neighboring section.
func buildTestRun(t testing.TB, storage *storage, keys [][]byte) *run {
	sorter := &sorter{storage: storage, firstHeight: 1, lastHeight: 1, sections: map[keyrun.SectionID]*unsortedSection{}}
	defer sorter.close()
	for _, id := range []keyrun.SectionID{{Table: 63}, {Table: 64, Index: 1}} {
		require.NoError(t, sorter.addEntry(sorter.getSection(id), []byte{1}, 1))
	}
	section := sorter.getSection(testSection)
	for _, key := range keys {
		if err := sorter.addEntry(section, key, 1); err != nil {
			t.Fatal(err)
		}
	}
	built, err := sorter.finish(t.Context())
	require.NoError(t, err)
	return built
}

func encodeNumber(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }

func TestRangesVerifyAtEveryTreeShape(t *testing.T) {
	const blockEntries = 32
	for _, boundary := range []int{1, blockEntries, blockEntries * fanout, blockEntries * fanout * fanout, 2 * blockEntries * fanout * fanout} {
		for keyCount := boundary - 1; keyCount <= boundary+1; keyCount++ {
			random := rand.New(rand.NewPCG(uint64(keyCount), 0))
			var keys [][]byte
			for _, number := range random.Perm(keyCount) {
				keys = append(keys, encodeNumber(2*number+1))
			}
			built := buildTestRun(t, newTestStorage(vfs.NewMem(), "", 1<<30), keys)
			spilled := buildTestRun(t, newTestStorage(vfs.NewMem(), "", 100+5*keyCount), append(keys, keys[:keyCount/2]...))
			require.Equal(t, built.Run, spilled.Run, "neither spilling nor duplicates may change the root")

			for _, lower := range []int{0, 2*blockEntries - 1, 2 * blockEntries, random.IntN(2*keyCount + 1), max(0, 2*keyCount-1), 2 * keyCount} {
				for _, width := range []int{1, 100} {
					var expected [][]byte
					for number := lower | 1; number < min(lower+width, 2*keyCount); number += 2 {
						expected = append(expected, encodeNumber(number))
					}
					selection := keyrun.Range{SectionID: testSection, Lower: encodeNumber(lower), Upper: encodeNumber(lower + width), Height: 1}
					rangeProof, err := (&Anchor{layout: &layout{levels: [][]*run{{spilled}}}}).ProveRange(t.Context(), selection, 1<<10)
					require.NoError(t, err)
					actual, err := rangeProof.Verify(keyrun.HashRuns(nil, []keyrun.Run{built.Run}), selection)
					require.NoError(t, err)
					require.Equal(t, expected, actual.Keys, "keyCount=%d lower=%d", keyCount, lower)
				}
			}
		}
	}
}

func FuzzManifestDecoding(f *testing.F) {
	storage := newTestStorage(vfs.NewMem(), "", 1<<20)
	stored := buildTestRun(f, storage, nil)
	f.Add(manifest{&layout{1 << 40, 2, [][]*run{{stored}}, []backfill{{testSection, 1 << 33, 1 << 34}}, []keyrun.BaseRun{{LastHeight: 9}}}, map[int]*run{0: stored}}.encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := storage.decodeManifest(input); err == nil {
			require.Equal(t, input, decoded.encode())
		}
	})
}

func BenchmarkEntry(b *testing.B) {
	const entriesPerRun = 12_500
	random := rand.New(rand.NewPCG(1, 0))
	for name, generateKey := range map[string]func(int) []byte{
		"ascending": encodeNumber,
		"random":    func(int) []byte { return fmt.Appendf(nil, "%016x", random.Uint64()) },
	} {
		storage := newTestStorage(vfs.Default, b.TempDir(), 64<<20)
		var inputs []*run
		keys := make([][]byte, entriesPerRun)
		for runIndex := range mergeWidth {
			for index := range keys {
				keys[index] = generateKey(runIndex*entriesPerRun + index)
			}
			inputs = append(inputs, buildTestRun(b, storage, keys))
		}
		b.Run("build/"+name, func(b *testing.B) {
			for b.Loop() {
				releaseRuns(buildTestRun(b, storage, keys))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entriesPerRun), "ns/entry")
		})
		b.Run("merge/"+name, func(b *testing.B) {
			for b.Loop() {
				merged, err := storage.mergeRuns(b.Context(), inputs)
				require.NoError(b, err)
				releaseRuns(merged)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entriesPerRun*mergeWidth), "ns/entry")
		})
		releaseRuns(inputs...)
	}
}
