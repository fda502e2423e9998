// Package offheap keeps large data without pointers outside the Go heap, where it does not raise the collector's target.
// It lowers the heap's default limit instead.
package offheap

import (
	"errors"
	"fmt"
	"runtime"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
)

// minMappedBytes keeps small regions on the heap, because a process can have only about 65,000 mappings.
const minMappedBytes = 256 << 10

// Region is unmapped once it is unreachable. Slices of Bytes do not keep it reachable, so their user must call runtime.KeepAlive.
type Region struct{ Bytes []byte }

func mapRegion(descriptor, length, protection, flags int) (*Region, error) {
	mapped, err := unix.Mmap(descriptor, 0, length, protection, flags)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", length, err)
	}
	region := &Region{mapped}
	memorybudget.AddMappedBytes(length)
	runtime.AddCleanup(region, func(mapped []byte) {
		_ = unix.Munmap(mapped)
		memorybudget.AddMappedBytes(-len(mapped))
	}, mapped)
	return region, nil
}

// Allocate returns count zeroed elements, and the region that holds them. T must have no pointers.
func Allocate[T any](count int) (_ []T, _ *Region, err error) {
	length := count * int(unsafe.Sizeof(*new(T)))
	if length < minMappedBytes {
		return make([]T, count), nil, nil
	}
	region, err := mapRegion(-1, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, nil, err
	}
	adviseHugePages(region)
	return unsafe.Slice((*T)(unsafe.Pointer(&region.Bytes[0])), count), region, nil
}

// MapFile returns the content of a file, which may be deleted but must not change. The result is read-only.
func MapFile(fileSystem vfs.FS, path string) (_ *Region, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() >= minMappedBytes && file.Fd() != vfs.InvalidFd {
		return mapRegion(int(file.Fd()), int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	}
	region := &Region{make([]byte, info.Size())}
	return region, durable.ReadAt(file, region.Bytes, 0)
}
