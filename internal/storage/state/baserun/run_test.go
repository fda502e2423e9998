package baserun

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	testSection = keyrun.BaseSectionID{SectionID: keyrun.SectionID{Table: 64, Index: 1}}
	integerType = table.Type{Kind: table.TypeBigInt}
)

func newTestStorage(t testing.TB, fileSystem vfs.FS, directory string) *Storage {
	objects, err := archive.New(archive.Options{FS: fileSystem, Directory: fileSystem.PathJoin(directory, "archive"), CacheBytes: 64 << 20})
	require.NoError(t, err)
	storage := NewStorage(Options{FS: fileSystem, Directory: fileSystem.PathJoin(directory, "runs"), Archive: objects})
	t.Cleanup(func() { storage.Close(); objects.Close() })
	return storage
}

func newFastPacer() *pacing.Pacer { return &pacing.Pacer{CanPause: func() bool { return false }} }

func encodeKey(values ...int64) (key []byte) {
	for _, value := range values {
		key = integerType.AppendKeyValue(key, table.NewInt(value))
	}
	return key
}

type entryMap map[string]sortedrun.Entry

func (entries entryMap) listSorted() []sortedrun.Entry {
	return slices.SortedFunc(maps.Values(entries), func(left, right sortedrun.Entry) int { return bytes.Compare(left.Key, right.Key) })
}

func writeRun(t testing.TB, storage *Storage, base uint64, filtering Filtering, entries []sortedrun.Entry) *Run {
	run, err := storage.Write(t.Context(), keyrun.Span{FirstBase: base, LastBase: base}, proof.Height(base+1), newFastPacer(), func(writer *Writer) error {
		return writer.WriteSection(testSection, filtering, func() (entry *sortedrun.Entry) {
			if len(entries) > 0 {
				entry, entries = &entries[0], entries[1:]
			}
			return entry
		})
	})
	require.NoError(t, err)
	return run
}

// writeRandomRuns returns runs whose keys are pairs of numbers, and their union. One first number spans several pages.
func writeRandomRuns(t testing.TB, storage *Storage, random *rand.Rand, filtering Filtering, entryCounts ...int) (runs []*Run, union entryMap) {
	union, version := entryMap{}, uint64(0)
	for base, entryCount := range entryCounts {
		changes := entryMap{}
		for len(changes) < entryCount {
			key := encodeKey(max(random.Int64N(20_000), 6000), random.Int64N(2))
			if key[len(key)-2] == encodeKey(6000, 0)[len(key)-2] && random.IntN(2) == 0 {
				key = encodeKey(6000, random.Int64N(1<<40))
			}
			old, exists := union[string(key)]
			if _, isChanged := changes[string(key)]; !isChanged {
				version++
				exists = exists && !old.IsRemoved
				changes[string(key)] = sortedrun.Entry{Key: key, Version: version, IsRemoved: exists && random.IntN(2) == 0, IsNew: !exists}
			}
		}
		runs = append(runs, writeRun(t, storage, uint64(base), filtering, changes.listSorted()))
		maps.Copy(union, changes)
	}
	return runs, union
}

func describeEntry(entry *sortedrun.Entry) string {
	return fmt.Sprintf("%x %d %t", entry.Key, entry.Version, entry.IsRemoved)
}

func requireSelection(t *testing.T, reader *Reader, sorted []sortedrun.Entry, selection sortedrun.Selection) {
	var expected, actual []string
	for index := range sorted {
		if entry := &sorted[index]; bytes.Compare(entry.Key, selection.Lower) >= 0 && (selection.Upper == nil || bytes.Compare(entry.Key, selection.Upper) < 0) && entry.Version >= selection.MinVersion {
			expected = append(expected, describeEntry(entry))
		}
	}
	if selection.IsReverse {
		slices.Reverse(expected)
	}
	reader.Select(selection)
	for entry := reader.Next(); entry != nil; entry = reader.Next() {
		actual = append(actual, describeEntry(entry))
	}
	require.NoError(t, reader.Err())
	require.True(t, slices.Equal(expected, actual), "%+v: expected %d entries, actual %d", selection, len(expected), len(actual))
}

func TestReadsMatchTheUnionOfTheRuns(t *testing.T) {
	for _, filtering := range []Filtering{Unfiltered, WholeKeys, FilterValues(1)} {
		random := rand.New(rand.NewPCG(1, uint64(filtering)))
		runs, union := writeRandomRuns(t, newTestStorage(t, vfs.NewMem(), ""), random, filtering, 12_000, 2048, 3000, 1)
		index, sorted := ListIndexes(runs)[testSection], union.listSorted()
		reader, excludedCount := index.NewReader(), 0
		chooseKey := func() []byte {
			section := runs[random.IntN(len(runs))].Sections[0]
			return [][]byte{
				nil, encodeKey(random.Int64N(21_000)), encodeKey(random.Int64N(21_000), 1), sorted[random.IntN(len(sorted))].Key,
				bytes.Clone(section.getFirstKey(random.IntN(len(section.pages)))), section.lastKey,
			}[random.IntN(6)]
		}
		require.NoError(t, index.LoadFilters(t.Context(), nil))
		for range 60 {
			minVersion := []uint64{0, 0, random.Uint64N(18_000), 17_000}[random.IntN(4)]
			requireSelection(t, reader, sorted, sortedrun.Selection{Lower: chooseKey(), Upper: chooseKey(), MinVersion: minVersion, IsReverse: random.IntN(2) == 0})
		}
		for round := range 2000 {
			key := chooseKey()
			position, found := slices.BinarySearchFunc(sorted, key, func(entry sortedrun.Entry, key []byte) int { return bytes.Compare(entry.Key, key) })
			actual := reader.Find(key)
			require.Equal(t, found, actual != nil)
			require.True(t, !found || describeEntry(&sorted[position]) == describeEntry(actual) && !index.ExcludesKey(key, WholeKeys))
			next, err := reader.FindNextKey(key)
			require.NoError(t, err)
			require.Equal(t, append(sorted[position:len(sorted):len(sorted)][:min(1, len(sorted)-position):min(1, len(sorted)-position)], sortedrun.Entry{})[0].Key, next)
			if prefix, _, err := table.SplitKey(key, 1); err == nil {
				first, _ := slices.BinarySearchFunc(sorted, prefix, func(entry sortedrun.Entry, key []byte) int { return bytes.Compare(entry.Key, key) })
				if index.ExcludesKey(prefix, FilterValues(1)) || index.ExcludesKey(key, WholeKeys) && filtering == WholeKeys {
					excludedCount++
					require.True(t, filtering == WholeKeys || first == len(sorted) || !bytes.HasPrefix(sorted[first].Key, prefix))
				}
				if round%10 == 0 {
					requireSelection(t, reader, sorted, sortedrun.Selection{Lower: prefix, Upper: table.AppendPrefixEnd(bytes.Clone(prefix)), IsReverse: round%20 == 0})
				}
			}
		}
		require.Positive(t, excludedCount)
	}
}

func TestMergeOmitsRemovalsThatOverrideNothing(t *testing.T) {
	storage := newTestStorage(t, vfs.NewMem(), "")
	runs, union := writeRandomRuns(t, storage, rand.New(rand.NewPCG(2, 2)), WholeKeys, 6000, 5000, 5000)
	newer, err := storage.Merge(t.Context(), runs[1:], newFastPacer())
	require.NoError(t, err)
	direct, err := storage.Merge(t.Context(), runs, newFastPacer())
	require.NoError(t, err)
	stepwise, err := storage.Merge(t.Context(), []*Run{runs[0], newer}, newFastPacer())
	require.NoError(t, err)
	require.Equal(t, direct.BaseRun, stepwise.BaseRun)
	maps.DeleteFunc(union, func(_ string, entry sortedrun.Entry) bool { return entry.IsRemoved })
	requireSelection(t, ListIndexes([]*Run{direct})[testSection].NewReader(), union.listSorted(), sortedrun.Selection{})
}

// The run has several objects of leaves and filters, a mapped directory, and a tree above upperLevel.
func TestLargeRun(t *testing.T) {
	const entryCount = 2_600_000
	storage, random, ordinal := newTestStorage(t, vfs.Default, t.TempDir()), rand.New(rand.NewPCG(3, 3)), int64(0)
	var entry sortedrun.Entry
	written, err := storage.Write(t.Context(), keyrun.Span{}, 1, newFastPacer(), func(writer *Writer) error {
		return writer.WriteSection(testSection, WholeKeys, func() *sortedrun.Entry {
			if ordinal++; ordinal > entryCount {
				return nil
			}
			entry.Key, entry.Version = append(integerType.AppendKeyValue(entry.Key[:0], table.NewInt(2*ordinal)), "suffix of each key"...), uint64(ordinal)
			return &entry
		})
	})
	require.NoError(t, err)
	require.NoError(t, storage.RemoveFiles(func(string, bool) bool { return true }))
	run, err := storage.Open(t.Context(), written.BaseRun)
	require.NoError(t, err)
	require.Greater(t, min(len(run.leafObjects), len(run.packs)), 2)
	index := ListIndexes([]*Run{run})[testSection]
	require.NoError(t, index.LoadFilters(t.Context(), nil))
	reader, passedCount := index.NewReader(), 0
	for round := range 20_000 {
		ordinal := 1 + random.Int64N(entryCount)
		present, absent := append(encodeKey(2*ordinal), "suffix of each key"...), append(encodeKey(2*ordinal+1), "suffix of each key"...)
		require.False(t, index.ExcludesKey(present, WholeKeys))
		if !index.ExcludesKey(absent, WholeKeys) {
			passedCount++
		}
		if round%200 > 0 {
			continue
		}
		require.Equal(t, uint64(ordinal), reader.Find(present).Version)
		selection, budget := keyrun.Range{SectionID: testSection.SectionID, Lower: encodeKey(2 * ordinal), Upper: encodeKey(2 * (ordinal + int64(round/10))), Height: 1}, 1<<20
		runProof, err := run.ProveRange(selection.SectionID, selection.Lower, selection.Upper, &budget)
		require.NoError(t, err)
		rangeProof := keyrun.RangeProof{BaseRuns: []keyrun.BaseRun{run.BaseRun}, BaseRunProofs: []keyrun.BaseRunProof{runProof}}
		candidates, err := rangeProof.Verify(keyrun.HashRuns(rangeProof.BaseRuns, nil), selection)
		require.NoError(t, err)
		require.Len(t, candidates.Keys, int(min(int64(round/10), entryCount+1-ordinal)))
	}
	require.Less(t, passedCount, 30, "about 0.05% of the absent keys pass")
	merged, err := storage.Merge(t.Context(), []*Run{run}, newFastPacer())
	require.NoError(t, err)
	require.Equal(t, run.BaseRun, merged.BaseRun)
}

func TestDamagedLocalFilesAreFetchedAgain(t *testing.T) {
	disk := vfs.NewMem()
	storage := newTestStorage(t, disk, "")
	runs, union := writeRandomRuns(t, storage, rand.New(rand.NewPCG(4, 4)), WholeKeys, 3000)
	require.NoError(t, ListIndexes(runs)[testSection].LoadFilters(t.Context(), nil))
	for _, path := range []string{"runs/0-0.directory", "runs/0-0.filters-0"} {
		valid, err := durable.ReadFile(disk, path)
		require.NoError(t, err)
		for offset := 0; offset < len(valid); offset += 1 + len(valid)/50 {
			for _, damaged := range [][]byte{valid[:offset], slices.Concat(valid[:offset], []byte{^valid[offset]}, valid[offset+1:])} {
				require.NoError(t, durable.WriteFile(disk, path, damaged))
				run, err := storage.Open(t.Context(), runs[0].BaseRun)
				require.NoError(t, err)
				index := ListIndexes([]*Run{run})[testSection]
				require.NoError(t, index.LoadFilters(t.Context(), nil))
				actual, err := durable.ReadFile(disk, path)
				require.NoError(t, err)
				require.True(t, bytes.Equal(valid, actual))
				require.NotNil(t, index.NewReader().Find(union.listSorted()[offset%3000].Key))
			}
		}
	}
}

func TestEvictedFiltersAreLoadedAgainAfterMisses(t *testing.T) {
	const path = "runs/0-0.filters-0"
	disk := vfs.NewMem()
	runs, union := writeRandomRuns(t, newTestStorage(t, disk, ""), rand.New(rand.NewPCG(5, 5)), WholeKeys, 3000)
	index, absent := ListIndexes(runs)[testSection], encodeKey(10_000, 2)
	require.NoError(t, index.LoadFilters(t.Context(), nil))
	require.NoError(t, EvictFilters([]*Index{index}, []*Index{index}))
	require.True(t, index.ExcludesKey(absent, WholeKeys))

	require.NoError(t, EvictFilters([]*Index{index}, nil))
	_, err := disk.Stat(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.False(t, index.ExcludesKey(absent, WholeKeys))
	require.NoError(t, runs[0].VerifyFiles(func() error { return nil }))
	reader := index.NewReader()
	require.NotNil(t, reader.Find(union.listSorted()[0].Key))
	for range missesBeforeLoad {
		require.Nil(t, reader.Find(absent))
	}
	runs[0].storage.background.Wait()
	require.True(t, index.ExcludesKey(absent, WholeKeys))
}

func TestCanceledLoadOfFiltersDoesNotWaitForOtherLoads(t *testing.T) {
	storage := newTestStorage(t, vfs.NewMem(), "")
	runs, _ := writeRandomRuns(t, storage, rand.New(rand.NewPCG(5, 5)), WholeKeys, 40)
	for range cap(storage.loadSlots) {
		storage.loadSlots <- struct{}{}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, ListIndexes(runs)[testSection].LoadFilters(ctx, nil), context.DeadlineExceeded)
}

// A quorum can put any directory and pages under a root. They may give wrong answers, but must not crash a node.
func FuzzDirectoryAndPage(f *testing.F) {
	runs, _ := writeRandomRuns(f, newTestStorage(f, vfs.NewMem(), ""), rand.New(rand.NewPCG(5, 5)), FilterValues(1), 40)
	page, err := runs[0].Sections[0].readPage(0)
	require.NoError(f, err)
	f.Add(runs[0].directory, page, uint8(3))
	f.Add(runs[0].directory[1:], page[:len(page)-1], uint8(200))
	f.Fuzz(func(t *testing.T, directory, page []byte, leafCount uint8) {
		_ = verifyPage(page, proof.Hash{})
		described := keyrun.BaseSection{BaseSectionID: testSection, LeafCount: uint64(leafCount), DirectoryLength: uint64(len(directory)), DirectoryHash: sha256.Sum256(directory)}
		run, err := new(Storage).newRun(keyrun.BaseRun{}, []keyrun.BaseSection{described}, directory, nil)
		if err != nil {
			require.ErrorIs(t, err, durable.ErrCorrupt)
			return
		}
		for _, pack := range run.packs {
			pack.missCount.Store(missesBeforeLoad)
		}
		for _, key := range [][]byte{nil, encodeKey(6000), encodeKey(10_000, 1), run.Sections[0].lastKey} {
			for _, isReverse := range []bool{false, true} {
				source := cursor{section: run.Sections[0], readPage: func(*Section, int) ([]byte, error) { return page, nil }}
				source.Find(key, 0)
				for isValid := source.SeekFirst(&sortedrun.Selection{Lower: key, IsReverse: isReverse}); isValid; isValid = source.Next() {
				}
			}
		}
	})
}

func TestMergedRunLoadsOnlyTheFiltersInUse(t *testing.T) {
	const entryCount = 700_000
	storage := newTestStorage(t, vfs.NewMem(), "")
	buildKey := func(value int64) []byte { return append(encodeKey(value), "a suffix that fills the pages early"...) }
	var runs []*Run
	var previous *Index
	for base := range int64(2) {
		entries := make([]sortedrun.Entry, entryCount)
		for ordinal := range entries {
			entries[ordinal] = sortedrun.Entry{Key: buildKey(2 * (base*entryCount + int64(ordinal))), IsNew: true}
		}
		runs = append(runs, writeRun(t, storage, uint64(base), WholeKeys, entries))
		require.NoError(t, ListIndexes(runs[base:])[testSection].LoadFilters(t.Context(), previous))
		previous = ListIndexes(runs)[testSection]
	}
	for range maxIdleSwitches {
		storage.RecordSwitch()
	}
	used, unused := buildKey(2*entryCount+1001), buildKey(1001)
	require.True(t, previous.ExcludesKey(used, WholeKeys))

	merged, err := storage.Merge(t.Context(), runs, newFastPacer())
	require.NoError(t, err)
	index := ListIndexes([]*Run{merged})[testSection]
	require.NoError(t, index.LoadFilters(t.Context(), previous))
	require.True(t, index.ExcludesKey(used, WholeKeys))
	require.False(t, index.ExcludesKey(unused, WholeKeys))
}
