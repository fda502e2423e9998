//go:build !race

package memorybudget

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// readMappingFlags returns the kernel's flags of the mapping that contains address.
func readMappingFlags(t *testing.T, address uintptr) []string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var containsAddress bool
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			containsAddress = start <= address && address < end
		} else if flags, isFound := strings.CutPrefix(line, "VmFlags:"); isFound && containsAddress {
			return strings.Fields(flags)
		}
	}
	return nil
}

// This fails if a Go release starts to remap freed heap addresses.
func TestLaterAllocationsKeepTheHugePageAdvice(t *testing.T) {
	_, err := adviseHugePages(512 << 20)
	if errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel has no transparent huge pages")
	}
	require.NoError(t, err)
	later := make([]byte, 256<<20)
	require.Contains(t, readMappingFlags(t, uintptr(unsafe.Pointer(&later[len(later)/2]))), "hg")
}

// The second call reuses the addresses of the first, which is when make would clear them.
func TestAdviceTouchesNoMemory(t *testing.T) {
	const size = 1 << 30
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	for range 2 {
		_, _ = adviseHugePages(size) // The kernel may have no huge pages.
	}
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.Less(t, int(after.Maxrss-before.Maxrss)<<10, size/4)
}

func TestRefusedMappingIsAnError(t *testing.T) {
	_, err := adviseHugePages(1 << 60)
	require.ErrorIs(t, err, unix.ENOMEM)
}
