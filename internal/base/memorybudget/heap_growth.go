package memorybudget

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// A collection's cost follows the bytes with pointers, but Go lets the heap grow with all live bytes, most of which are
// caches without pointers. The first use of each added page costs a VM up to 2 ns per byte, and takes it from the page cache.
// journal/lagging-nodes.md has the gain.
const (
	garbagePerScannedByte = 16
	minGarbageBytes       = 256 << 20
	// growthPercentStep is also the least growth. Each change stops the world.
	growthPercentStep = 25
)

func chooseGrowthPercent(liveBytes, scannedBytes uint64) int {
	percent := 100 * max(garbagePerScannedByte*scannedBytes, minGarbageBytes) / max(liveBytes, 1)
	return int(min((percent/growthPercentStep+1)*growthPercentStep, heapGrowthPercent))
}

// LimitHeapGrowth trades more frequent collections for a smaller heap, unless GOGC is set. It suits a process that no commit
// waits for. Call it once, after ConfigureHeap.
func (budget Budget) LimitHeapGrowth() {
	if budget > 0 && os.Getenv("GOGC") == "" {
		adjustGrowth(heapGrowthPercent)
	}
}

// adjustGrowth runs again after the next collection.
func adjustGrowth(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	percent := chooseGrowthPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), adjustGrowth, percent)
}
