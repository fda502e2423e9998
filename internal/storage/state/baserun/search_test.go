package baserun

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

func writeSection(t testing.TB, keys [][]byte) *Section {
	slices.SortFunc(keys, bytes.Compare)
	var entries []sortedrun.Entry
	for _, key := range slices.CompactFunc(slices.Clone(keys), bytes.Equal) {
		entries = append(entries, sortedrun.Entry{Key: key, Version: 1})
	}
	return writeRun(t, newTestStorage(t, vfs.NewMem(), "runs"), 0, WholeKeys, entries).Sections[0]
}

func TestPageSearchEqualsComparingWholeKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, maxRepeatCount := range []int{1, 5, 12, 150} {
		generateKey := func() (key []byte) {
			for range 4 + random.IntN(12) {
				key = append(key, bytes.Repeat([]byte{[]byte{0, 1, 255}[random.IntN(3)]}, 1+random.IntN(2)*maxRepeatCount)...)
			}
			return key
		}
		keys := make([][]byte, 16*1024)
		for index := range keys {
			keys[index] = generateKey()
		}
		section := writeSection(t, keys)
		require.Greater(t, len(section.pages), 10)
		for page := 1; page < len(section.pages); page++ {
			firstKey := section.getFirstKey(page)
			for length := range len(firstKey) + 1 {
				prefix := slices.Clip(firstKey[:length])
				for _, key := range [][]byte{prefix, append(prefix, 0), append(prefix, 2), append(prefix, generateKey()...)} {
					expected := sort.Search(len(section.pages), func(index int) bool { return bytes.Compare(section.getFirstKey(index), key) > 0 })
					require.Equal(t, max(expected-1, 0), section.findPage(key))
					require.Equal(t, bytes.HasPrefix(firstKey, key), section.startsWithPrefix(page, key))
				}
			}
		}
	}
}

// BenchmarkFindPage has the references of the trade workload: ascending numbers after each of many prefixes.
func BenchmarkFindPage(b *testing.B) {
	random, keys := rand.New(rand.NewPCG(1, 2)), make([][]byte, 1<<20)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "%013X-%08d", random.IntN(4096), index)
	}
	keys[0] = []byte("9")
	section := writeSection(b, keys)
	key := []byte("0000000000000-99999999")
	for b.Loop() {
		for digit := 10; digit < 13; digit++ {
			key[digit] = "0123456789ABCDEF"[random.IntN(16)]
		}
		section.findPage(key)
	}
}
