package sortedrun

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSortAgreesWithAComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sorter Sorter
	for round := range 200 {
		var buffer Buffer
		common, alphabetSize, expected := strings.Repeat("k", random.IntN(20)), 1<<random.IntN(9), make([]string, random.IntN(2000))
		for index := range expected {
			key := []byte(common)
			for range random.IntN(12) {
				key = append(key, byte(random.IntN(alphabetSize)))
			}
			if index == 5 && round%10 == 0 {
				key = append(key, make([]byte, 2*maxBufferChunkBytes)...)
			}
			expected[index] = string(key)
			buffer.Add(key, uint64(index))
		}
		keys, actual := slices.Clone(expected), expected[:0:0]
		var previousVersion uint64
		for key, version := range sorter.Sort(&buffer) {
			if keys[version] != string(key) || len(actual) > 0 && actual[len(actual)-1] == string(key) && version <= previousVersion {
				t.Fatalf("key=%x has version=%d after version=%d", key, version, previousVersion)
			}
			actual, previousVersion = append(actual, string(key)), version
		}
		slices.Sort(expected)
		require.Equal(t, expected, actual)
	}
}

func TestMergeSortsMoreRunsThanItOpens(t *testing.T) {
	fileSystem, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	var paths []string
	expected, actual := map[string]uint64{}, map[string]uint64{}
	for run := range uint64(2*maxOpenRuns + 3) {
		var buffer Buffer
		// The keys differ before, at and after the end of the prefix, and some only by trailing zeros.
		for range random.IntN(4) + 5000*max(0, 1-int(run)) {
			key := strings.Repeat("\x00", random.IntN(20)) + strings.Repeat(fmt.Sprint(random.IntN(100)), random.IntN(2))
			if version, exists := expected[key]; !exists || version != run {
				buffer.Add([]byte(key), run)
				expected[key] = run
			}
		}
		paths = append(paths, fmt.Sprint("/", run))
		require.NoError(t, buffer.WriteRun(fileSystem, paths[run], new(Sorter)))
	}
	var keys []string
	require.NoError(t, MergeFiles(fileSystem, paths, func(entry *Entry) error {
		keys, actual[string(entry.Key)] = append(keys, string(entry.Key)), entry.Version
		return nil
	}))
	require.Equal(t, slices.Sorted(maps.Keys(expected)), keys)
	require.Equal(t, expected, actual)
}
