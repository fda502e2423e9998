//go:build !race

package memorybudget

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPrefaultSpreadsGrowthOverTheCycle(t *testing.T) {
	const liveBytes, previousPeak, goal = 1000 << 20, 2500 << 20, 3000 << 20
	for stepBytes, expectsPrefault := range map[int64]bool{4 << 20: true, 64 << 10: false} {
		faulted, sample := int64(previousPeak), heapSample{used: liveBytes, goal: goal}
		for sample.used < goal-stepBytes {
			previous := sample
			sample.allocated, sample.used = sample.allocated+stepBytes, sample.used+stepBytes
			begin, end := planPrefault(faulted, previous, sample, busyPollInterval)
			if expectsPrefault {
				require.Equal(t, faulted, begin, "the heap has overtaken the prefault")
				require.True(t, end-begin < stepBytes/2 && end <= goal)
			} else {
				require.Equal(t, begin, end)
			}
			faulted = end
		}
	}
}

func TestPrefaultKeepsContentAndStaysInItsRegion(t *testing.T) {
	const size = 16 * hugePageBytes
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	mapping[0] = 7
	region := heapRegion{uintptr(unsafe.Pointer(&mapping[0])), size / 2}
	if err = region.prefaultRange(0, size); errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel has no MADV_POPULATE_WRITE")
	}
	require.NoError(t, err)
	residency := make([]byte, size/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, region.address, size, uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	require.InDelta(t, region.size, bytes.Count(residency, []byte{1})*os.Getpagesize(), hugePageBytes)
	require.EqualValues(t, 7, mapping[0])
}
