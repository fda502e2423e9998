//go:build !race

package memorybudget

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// heapRegion is the address range into which the heap grows.
type heapRegion struct {
	address uintptr
	size    int
}

// prepareHeapGrowth makes the next size bytes of heap growth use huge pages, which a goroutine prefaults.
func prepareHeapGrowth(size int) error {
	region, err := adviseHugePages(size)
	if err == nil {
		go region.prefaultHeap()
	}
	return err
}

// adviseHugePages asks the kernel to back the next size bytes of heap growth with transparent huge
// pages. Many distributions provide them only on request, and the Go runtime makes none for its heap.
// journal/end-to-end-throughput.md has the gain.
//
// The allocation stays unused, so it only makes the runtime map the addresses. The advice stays
// with that mapping, which the runtime reuses before it maps more.
func adviseHugePages(size int) (heapRegion, error) {
	// The runtime aborts the process if the kernel refuses a mapping, so try one of the same size first.
	probe, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return heapRegion{}, err
	}
	if err := unix.Munmap(probe); err != nil {
		return heapRegion{}, err
	}
	defer debug.FreeOSMemory()
	// Unlike make, a Builder never clears its allocation.
	var allocation strings.Builder
	allocation.Grow(size)
	allocation.WriteByte(0)
	start := unsafe.StringData(allocation.String())
	return heapRegion{uintptr(unsafe.Pointer(start)), size}, unix.Madvise(unsafe.Slice(start, size), unix.MADV_HUGEPAGE)
}
