package overlay_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
)

func TestHintTableReturnsTheLastVersionWhileItGrows(t *testing.T) {
	const firstVersion, putCount = 1 << 40, 50_000
	random, hashes := rand.New(rand.NewPCG(1, 2)), []uint32{0, 1<<32 - 1, 1<<32 - 2}
	for len(hashes) < putCount {
		hashes = append(hashes, random.Uint32(), hashes[random.IntN(len(hashes))])
	}
	var hints overlay.HintTable
	var finishedCount atomic.Int64
	var reader sync.WaitGroup
	reader.Go(func() {
		for count := int64(0); count < int64(len(hashes)); count = finishedCount.Load() {
			if version, found := hints.Get(hashes[count/2]); count > 0 {
				assert.True(t, found && version >= firstVersion+uint64(count/2))
			}
		}
	})
	expected := map[uint32]uint64{}
	for index, hash := range hashes {
		expected[hash] = firstVersion + uint64(index)
		hints.Put(hash, expected[hash])
		finishedCount.Add(1)
	}
	reader.Wait()
	for _, stored := range hashes {
		for _, hash := range []uint32{stored, stored + 1} {
			actual, found := hints.Get(hash)
			require.True(t, found && actual == expected[hash] || !found && expected[hash] == 0, "hash=%d", hash)
		}
	}
}
