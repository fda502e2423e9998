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
	for range 200 {
		var buffer Buffer
		common, alphabetSize, expected := strings.Repeat("k", random.IntN(20)), 1<<random.IntN(9), make([]string, random.IntN(2000))
		for index := range expected {
			key := []byte(common)
			for range random.IntN(12) {
				key = append(key, byte(random.IntN(alphabetSize)))
			}
			expected[index] = string(key)
			buffer.Add(key, uint64(index))
		}
		buffer.sortEntries()
		actual := make([]string, len(expected))
		for index, entry := range buffer.entries {
			actual[index] = expected[entry.version]
		}
		slices.Sort(expected)
		require.Equal(t, expected, actual)
	}
}

func TestMergeSortsMoreRunsThanItOpens(t *testing.T) {
	fileSystem, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	var paths []string
	var buffer Buffer
	expected, actual := map[string]uint64{}, map[string]uint64{}
	for run := range uint64(2*maxOpenRuns + 3) {
		buffer.Reset()
		// The keys differ before, at and after the end of the prefix, and some only by trailing zeros.
		for range random.IntN(4) + 5000*max(0, 1-int(run)) {
			key := strings.Repeat("\x00", random.IntN(20)) + strings.Repeat(fmt.Sprint(random.IntN(100)), random.IntN(2))
			if version, exists := expected[key]; !exists || version != run {
				buffer.Add([]byte(key), run)
				expected[key] = run
			}
		}
		paths = append(paths, fmt.Sprint("/", run))
		require.NoError(t, buffer.WriteRun(fileSystem, paths[run]))
	}
	var keys []string
	require.NoError(t, MergeFiles(fileSystem, paths, func(entry *Entry) error {
		keys, actual[string(entry.Key)] = append(keys, string(entry.Key)), entry.Version
		return nil
	}))
	require.Equal(t, slices.Sorted(maps.Keys(expected)), keys)
	require.Equal(t, expected, actual)
}
