package offheap

import "golang.org/x/sys/unix"

// adviseHugePages saves random reads the misses of the TLB. The region works without them.
func adviseHugePages(region *Region) { _ = unix.Madvise(region.Bytes, unix.MADV_HUGEPAGE) }
