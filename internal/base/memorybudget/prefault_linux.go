//go:build !race

package memorybudget

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// A growing heap reaches new pages only at the end of a collection cycle, and then at the whole allocation
// rate. Where a hypervisor backs memory on its first use, each huge page stalls a goroutine for milliseconds.
// Prefaulting spreads those faults over the cycle, on a goroutine for which nothing waits.
// journal/background-work.md has the gain.
const (
	hugePageBytes = 2 << 20
	// maxPrefaultedCycle excludes a heap that grows slowly, which the periodic collection keeps below its goal.
	maxPrefaultedCycle = time.Minute

	busyPollInterval = 20 * time.Millisecond
	idlePollInterval = time.Second
)

// heapSample holds byte counts. used includes garbage, and overhead is stacks and fragmentation.
type heapSample struct{ allocated, used, overhead, goal int64 }

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(min(samples[index].Value.Uint64(), 1<<60)) }
	return heapSample{getValue(0), getValue(1), getValue(2) + getValue(3), getValue(4)}
}

// planPrefault returns the heap offsets to fault in, given that those below faulted are. It advances in step
// with allocation and ends a little before the cycle, so it adds no page that the heap would not reach.
func planPrefault(faulted int64, previous, current heapSample, elapsed time.Duration) (begin, end int64) {
	const leadFactor = 1.25
	peak := current.goal + current.overhead
	begin = max(min(faulted, peak), current.used+current.overhead)
	allocatedBytes := float64(current.allocated - previous.allocated)
	if begin >= peak || allocatedBytes/elapsed.Seconds()*maxPrefaultedCycle.Seconds() < float64(current.goal) {
		return begin, begin
	}
	share := min(1, leadFactor*allocatedBytes/float64(current.goal-current.used))
	return begin, begin + int64(share*float64(peak-begin))
}

// prefaultHeap returns only if the kernel cannot prefault, which is the case before Linux 5.14. It relies on
// the runtime preferring the lowest free addresses.
func (region heapRegion) prefaultHeap() {
	var faulted int64
	previous, previousTime := readHeapSample(), time.Now()
	for interval := idlePollInterval; ; {
		time.Sleep(interval)
		current, now := readHeapSample(), time.Now()
		begin, end := planPrefault(faulted, previous, current, now.Sub(previousTime))
		if region.prefaultRange(begin, end) != nil {
			return
		}
		if interval = min(2*interval, idlePollInterval); begin < end {
			interval = busyPollInterval
		}
		faulted, previous, previousTime = end, current, now
	}
}

// prefaultRange changes no content. It takes one huge page at a time, because each call blocks the process's
// changes to its mappings.
func (region heapRegion) prefaultRange(begin, end int64) error {
	for page := begin / hugePageBytes; page < min(end, int64(region.size))/hugePageBytes; page++ {
		address := region.address + uintptr(page)*hugePageBytes
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_POPULATE_WRITE); errno != 0 && errno != unix.EINTR {
			return errno
		}
	}
	return nil
}
