package hashindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchEqualsBisectionAndReadsFewPages(t *testing.T) {
	const searchCount = 2000
	random, prefixes := rand.New(rand.NewPCG(1, 2)), make([]uint64, DefaultRunLength)
	// The second distribution is skewed and has duplicates.
	for shift, maxMeanPageCount := range map[int]float64{0: 2.5, 48: 15} {
		for index := range prefixes {
			prefixes[index] = random.Uint64() >> shift
		}
		slices.Sort(prefixes)
		pageCount := 0
		for range searchCount {
			prefix, pages := prefixes[random.IntN(len(prefixes))]+random.Uint64N(2), map[int]bool{}
			expected, _ := slices.BinarySearch(prefixes, prefix)
			require.Equal(t, expected, searchRun(len(prefixes), prefix, func(offset int) entry {
				pages[offset*entrySize/4096] = true
				return entry{hashPrefix: prefixes[offset]}
			}))
			pageCount += len(pages)
		}
		require.Less(t, float64(pageCount)/searchCount, maxMeanPageCount, "shift=%d", shift)
	}
}
