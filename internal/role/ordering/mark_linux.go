package ordering

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// prepareMemoryBackedDirectory creates directory and checks that it is on tmpfs and that no other user
// can create a mark in it.
func prepareMemoryBackedDirectory(directory string) error {
	if err := os.Mkdir(directory, 0o700); err != nil && !os.IsExist(err) {
		return err
	}
	var info unix.Stat_t
	if err := unix.Lstat(directory, &info); err != nil {
		return fmt.Errorf("stat %s: %w", directory, err)
	}
	if info.Mode != unix.S_IFDIR|0o700 || int(info.Uid) != os.Getuid() {
		return fmt.Errorf("%s has mode=%o and uid=%d, expected a directory with mode 700 and uid=%d", directory, info.Mode, info.Uid, os.Getuid())
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return fmt.Errorf("statfs %s: %w", directory, err)
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not on tmpfs", directory)
	}
	return nil
}
