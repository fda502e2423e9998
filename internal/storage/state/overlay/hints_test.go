package overlay_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
)

func TestHintTableKeepsTheNewestVersionOfEachKeyWhileItGrows(t *testing.T) {
	const firstVersion, putCount, keysPerHash = 1 << 40, 50_000, 3
	random := rand.New(rand.NewPCG(1, 2))
	hashKey := func(key int) uint32 { return -uint32(key/keysPerHash) * 0x9e3779b1 }
	keys := make([]int, putCount)
	for index := range keys {
		keys[index] = random.IntN(putCount / 2)
	}
	var hints overlay.HintTable
	var finishedCount atomic.Int64
	var reader sync.WaitGroup
	reader.Go(func() {
		for count := int64(0); count < putCount; count = finishedCount.Load() {
			key := keys[count/2]
			assert.True(t, count == 0 || slices.ContainsFunc(slices.Collect(hints.ListCandidates(hashKey(key))), func(version uint64) bool {
				return keys[version-firstVersion] == key && version >= firstVersion+uint64(count/2)
			}))
		}
	})
	newest := map[int]uint64{}
	for index, key := range keys {
		version := firstVersion + uint64(index)
		hints.Put(hashKey(key), version, cmp.Or(newest[key], uint64(key%2)*version)) // A first version has no previous one, or an old one.
		newest[key] = version
		finishedCount.Add(1)
	}
	reader.Wait()
	for firstKey := 0; firstKey < putCount; firstKey += keysPerHash {
		expected := slices.DeleteFunc([]uint64{newest[firstKey], newest[firstKey+1], newest[firstKey+2]}, func(version uint64) bool { return version == 0 })
		require.ElementsMatch(t, expected, slices.Collect(hints.ListCandidates(hashKey(firstKey))))
	}
}

func TestKeyHashesAreComparedInFull(t *testing.T) {
	var hints overlay.HintTable
	for number := range uint64(1000) {
		hints.AddKeyHash(number%7<<60 + 4*number)
	}
	for number := range uint64(1000) {
		require.True(t, hints.HasKeyHash(number%7<<60+4*number))
		require.False(t, hints.HasKeyHash(number%7<<60+4*number+2))
	}
}
