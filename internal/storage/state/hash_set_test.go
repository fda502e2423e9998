package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashSetAgreesWithAMap(t *testing.T) {
	var set hashSet
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{0, 5000, 3, 100, 100} {
		expected := map[uint64]bool{}
		for range count {
			hash := 2*random.Uint64N(10_000) + random.Uint64N(3)<<61
			require.Equal(t, expected[hash], set.hasHash(hash))
			set.addHash(hash)
			expected[hash] = true
			require.True(t, set.hasHash(hash))
		}
		require.Len(t, expected, set.count)
		set.reset()
	}
}
