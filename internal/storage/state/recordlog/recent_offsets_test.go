package recordlog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecentOffsetsAreExactOrUnknown(t *testing.T) {
	t.Parallel()
	const firstIndex, endIndex, hugeIndex = 1000, 40*offsetPageLength + 7, 30*offsetPageLength + 5
	computeOffset := func(index uint64) uint64 {
		if index > hugeIndex {
			return 100*index + math.MaxUint32
		}
		return 100 * index
	}
	var recent recentOffsets
	for index := uint64(firstIndex); index < endIndex; index++ {
		recent.addRecord(index, computeOffset(index))
	}
	for index := range uint64(endIndex) {
		offset, isKnown := recent.findPage(index).getOffset(index)
		isEvicted, isTooFar := index/offsetPageLength+offsetPageCount <= endIndex/offsetPageLength, index > hugeIndex && index/offsetPageLength == hugeIndex/offsetPageLength
		if isKnown == (isEvicted || isTooFar) || isKnown && offset != computeOffset(index) {
			require.Failf(t, "wrong offset", "index=%d offset=%d isKnown=%t", index, offset, isKnown)
		}
	}
}
