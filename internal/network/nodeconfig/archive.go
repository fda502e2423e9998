package nodeconfig

import (
	"errors"
	"fmt"
	"net/url"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
)

const (
	archiveDirectoryName = "archive"
	// The archive's frames take up to 1/frameCacheDivisor of storage.cache_mib, in addition.
	frameCacheDivisor, minFrameCacheBytes = 8, 32 << 20
	// MinLocalMiB and maxLocalMiB bound storage.max_local_mib.
	MinLocalMiB, maxLocalMiB = 64, 1 << 40
)

func (storage *StorageConfig) validateLocalLimit() error {
	switch {
	case storage.MaxLocalMiB == 0:
	case storage.MaxLocalMiB < MinLocalMiB || storage.MaxLocalMiB > maxLocalMiB:
		return fmt.Errorf("storage.max_local_mib=%d, expected 0 for no limit, or %d to %d", storage.MaxLocalMiB, MinLocalMiB, maxLocalMiB)
	case storage.getArchiveURL() == "":
		return errors.New("storage.max_local_mib needs storage.archive_url, to which the other data moves")
	}
	return nil
}

func (storage *StorageConfig) getArchiveURL() string {
	if storage.ArchiveURL != "" || storage.ArchiveDirectory == "" {
		return storage.ArchiveURL
	}
	return (&url.URL{Scheme: "file", Path: storage.ArchiveDirectory}).String()
}

// NewArchive returns the archive of the configured data directory. getUrgency may be nil.
func (config *Config) NewArchive(fileSystem vfs.FS, getUrgency func() float64) (*archive.Archive, error) {
	directory := fileSystem.PathJoin(config.DataDirectory, archiveDirectoryName)
	return archive.New(archive.Options{
		FS: fileSystem, Directory: directory, URL: config.Storage.getArchiveURL(),
		CacheBytes: max(int64(config.Storage.CacheMiB)<<20/frameCacheDivisor, minFrameCacheBytes), GetUrgency: getUrgency,
	})
}
