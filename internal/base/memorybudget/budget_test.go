package memorybudget

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheIsAQuarterOfTheBudgetWithinBounds(t *testing.T) {
	for budget, expected := range map[Budget]int{0: 256, 64 << 20: 32, 2 << 30: 512, 16 << 30: 4096, 1 << 40: 4096} {
		require.Equal(t, expected, budget.ChooseCacheMiB(), "budget=%d", budget)
	}
}

func TestLimitHeapKeepsAnExistingLimitAndLeavesRoomForMappings(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	defer func() { heap.budget = 0 }()
	for _, budget := range []Budget{0, 16 << 30, 32 << 30} {
		budget.limitHeap()
	}
	require.EqualValues(t, 12<<30, debug.SetMemoryLimit(-1))
	for _, step := range []struct{ addedMiB, expectedMiB int }{{100, 12 << 10}, {3000, 9 << 10}, {6000, 8 << 10}, {-9100, 12 << 10}} {
		AddMappedBytes(step.addedMiB << 20)
		require.EqualValues(t, step.expectedMiB<<20, debug.SetMemoryLimit(-1))
		require.Equal(t, detectMachine(), Detect())
	}
}

func TestSQLPoolFollowsMemoryAndCaches(t *testing.T) {
	for budget, expected := range map[Budget]int64{0: 2 << 30, 1 << 30: 192 << 20, 2 << 30: 256 << 20, 4 << 30: 512 << 20, 16 << 30: 2 << 30, 128 << 30: 2 << 30} {
		require.Equal(t, expected, budget.ChooseSQLPoolBytes(budget.ChooseCacheMiB()), "budget=%d", budget)
	}
	require.Equal(t, int64(1<<30), Budget(16<<30).ChooseSQLPoolBytes(8192))
	require.Equal(t, int64(256<<20), Budget(4<<30).ChooseSQLPoolBytes(3072))
}

func TestDetectFollowsOnlyALowerHeapLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	machine := Detect()
	for limit, expected := range map[int64]Budget{96 << 20: 128 << 20, machine.getHeapLimit(): machine, 1 << 60: machine} {
		debug.SetMemoryLimit(limit)
		require.Equal(t, expected, Detect(), "limit=%d", limit)
	}
}
