package memorybudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGrowthFollowsTheScannedBytes(t *testing.T) {
	for _, test := range []struct {
		liveMiB, scannedMiB uint64
		expected            int
	}{{0, 0, 200}, {100, 5, 200}, {400, 5, 75}, {1000, 40, 75}, {4000, 40, 25}, {4000, 1000, 200}} {
		require.Equal(t, test.expected, chooseGrowthPercent(test.liveMiB<<20, test.scannedMiB<<20), "%+v", test)
	}
}
