package state

import "golang.org/x/sys/unix"

// readFromPageCache reports whether it has filled destination without waiting for a device. Some file systems never do.
func readFromPageCache(descriptor uintptr, destination []byte, offset int64) bool {
	length, err := unix.Preadv2(int(descriptor), [][]byte{destination}, offset, unix.RWF_NOWAIT)
	return err == nil && length == len(destination)
}
